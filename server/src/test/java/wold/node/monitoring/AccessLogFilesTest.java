package wold.node.monitoring;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.gateway.log.AccessLog;
import wold.runtime.ManualClock;

@Timeout(30)
class AccessLogFilesTest {
    @TempDir
    Path directory;

    @Test
    void reportsTheLinesThatAFullDiskDropsAndThenResumes() throws Exception {
        Path currentFile = Files.createSymbolicLink(directory.resolve("access-0.jsonl"), Path.of("/dev/full"));
        var files = AccessLogFiles.startWriter(directory, 80);
        var dropped = new CountDownLatch(1);
        files.writeLines("lost\n".getBytes(US_ASCII), countDrops(dropped));
        dropped.await();

        Files.delete(currentFile);
        files.writeLines("fills a whole file\n".getBytes(US_ASCII), _ -> {});
        files.writeLines("next\n".getBytes(US_ASCII), _ -> {});
        while (currentFile.toFile().length() != "next\n".length()) {
            Thread.sleep(10);
        }

        assertThat(directory.resolve("access-1.jsonl")).hasContent("fills a whole file\n");
    }

    @Test
    void closesEachFileWhoseWriteHasFailed() throws Exception {
        Files.createSymbolicLink(directory.resolve("access-0.jsonl"), Path.of("/dev/full"));
        var files = AccessLogFiles.startWriter(directory, 1 << 20);
        var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
        long initialCount = system.getOpenFileDescriptorCount();
        var dropped = new CountDownLatch(200);

        for (int index = 0; index < 200; index++) {
            files.writeLines("lost\n".getBytes(US_ASCII), countDrops(dropped));
        }
        dropped.await();

        assertThat(system.getOpenFileDescriptorCount()).isLessThan(initialCount + 20);
    }

    @Test
    void syncsTheParentOfEachCreatedDirectory() throws Exception {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            AccessLogFiles.startWriter(directory.resolve("node/access"), 1 << 20);
            recording.dump(recordingFile);
        }

        assertThat(RecordingFile.readAllEvents(recordingFile))
                .extracting(event -> event.getString("path"))
                .contains(directory.toString(), directory.resolve("node").toString());
    }

    @Test
    void syncsTheFileAndItsNameBeforeItConfirmsLines() throws Exception {
        var files = AccessLogFiles.startWriter(directory, 80);

        assertThat(recordSyncs(files, "fills the file\n", "starts the next\n"))
                .containsSubsequence(getFile(0), directory, getFile(0));
        assertThat(getFile(1)).hasContent("fills the file");
    }

    /** Only a descriptor that was open during a write is sure to report its failure. */
    @Test
    void syncsThroughTheDescriptorThatHasWritten() throws Exception {
        var files = AccessLogFiles.startWriter(directory, 1 << 20);
        Path movedFile = Files.move(getFile(0), directory.resolve("moved"));

        assertThat(recordSyncs(files, "line\n")).contains(getFile(0));
        assertThat(movedFile).hasContent("line");
    }

    @Test
    void keepsConfirmedLinesWhileRotationsFail() throws Exception {
        for (int index = 1; index < 8; index++) {
            Files.createDirectories(getFile(index).resolve("entry"));
        }
        var files = AccessLogFiles.startWriter(directory, 80);

        List<String> confirmedLines = Stream.of("line 1", "line 2", "line 3", "line 4", "line 5")
                .filter(line -> writeAndWait(files, line + "\n"))
                .toList();

        assertThat(Files.readAllLines(getFile(0))).isEqualTo(confirmedLines).hasSize(2);
        Files.delete(getFile(1).resolve("entry"));
        Files.delete(getFile(1));
        assertThat(writeAndWait(files, "line 6\n")).isTrue();
        assertThat(Files.readAllLines(getFile(1))).isEqualTo(confirmedLines);
        assertThat(getFile(0)).hasContent("line 6");
    }

    @Test
    void keepsTheNewestEightFiles() {
        var files = AccessLogFiles.startWriter(directory, 80);

        for (int index = 10; index >= 0; index--) {
            assertThat(writeAndWait(files, "fills file " + index + "\n")).isTrue();
        }

        assertThat(directory.toFile().list()).hasSize(8);
        for (int index = 0; index < 8; index++) {
            assertThat(getFile(index)).hasContent("fills file " + index);
        }
    }

    private Path getFile(int fileIndex) {
        return directory.resolve("access-" + fileIndex + ".jsonl");
    }

    private List<Path> recordSyncs(AccessLogFiles files, String... texts) throws Exception {
        Path recordingFile = directory.resolve("syncs.jfr");
        try (var recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            assertThat(texts).allMatch(text -> writeAndWait(files, text));
            recording.dump(recordingFile);
        }
        return RecordingFile.readAllEvents(recordingFile).stream()
                .map(event -> Path.of(event.getString("path")))
                .toList();
    }

    @Test
    void reportsAGapAfterEveryFileWasMovedAway() throws Exception {
        var files = AccessLogFiles.startWriter(directory, 1 << 20);
        var clock = new ManualClock();
        var log = new AccessLog(clock, files, files.openCounter(directory.resolve("counter")));

        clock.nowNanos += TimeUnit.SECONDS.toNanos(1);
        log.tick();
        assertThat(writeAndWait(files, "last\n")).isTrue();

        assertThat(directory.resolve("access-0.jsonl")).content().contains("\"gap\":true");
    }

    /** The counter's file is absent, as after a reboot. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsAGapOnItsOwnLineUnlessTheLogIsNew(boolean isNew) throws Exception {
        Path logDirectory = directory.resolve("access");
        Path file = logDirectory.resolve("access-0.jsonl");
        if (!isNew) {
            Files.createDirectory(logDirectory);
            Files.writeString(file, "{\"time\":\"20");
        }
        var files = AccessLogFiles.startWriter(logDirectory, 1 << 20);
        var clock = new ManualClock();
        var log = new AccessLog(clock, files, files.openCounter(directory.resolve("counter")));

        clock.nowNanos += TimeUnit.SECONDS.toNanos(1);
        log.tick();
        assertThat(writeAndWait(files, "last\n")).isTrue();

        assertThat(Files.readAllLines(file))
                .map(line -> line.replaceFirst("^\\{\"time\":\"[^\"]*\",", ""))
                .isEqualTo(
                        isNew
                                ? List.of("last")
                                : List.of("{\"time\":\"20", "\"dropped_lines\":0,\"gap\":true}", "last"));
    }

    private static boolean writeAndWait(AccessLogFiles files, String text) {
        var isStored = new CompletableFuture<Boolean>();
        files.writeLines(text.getBytes(US_ASCII), isStored::complete);
        return isStored.join();
    }

    private static AccessLog.WriteCallback countDrops(CountDownLatch dropped) {
        return isStored -> {
            if (!isStored) {
                dropped.countDown();
            }
        };
    }
}
