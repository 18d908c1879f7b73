package wold.tools.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.agrona.IoUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.crypto.MasterKey;
import wold.tools.backup.JsonFiles;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.ManifestSignature;
import wold.tools.location.FileLocation;
import wold.tools.location.Location;

/** Changes an encrypted archive without its key. Each period has four checkpoints, 10 s apart. */
class ArchiveAuthenticationTest {
    private static final FileCipher CIPHER = new FileCipher(List.of(MasterKey.generateKey(new Random(1))));

    @TempDir
    Path directory;

    private ArchiveDirectory archive;

    @BeforeEach
    void createArchive() throws IOException {
        archive = new ArchiveDirectory(new FileLocation(directory), CIPHER);
        archive.openForWriting(true).close();
    }

    @Test
    void acceptsItsOwnLinesAndAHeadThatLags() throws IOException {
        writePeriod(0, true);
        Period period = writePeriod(30, true);
        period.appendCheckpoint(createCheckpoint(70), createCheckpoint(60));

        assertThat(createCut(null).formatId()).endsWith(" 70000000");
        assertThat(createCut(15).listWarnings()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"remove", "swap", "change", "append", "unsign", "copy"})
    void refusesChangedLines(String change) throws IOException {
        Period first = writePeriod(0, true);
        Period second = writePeriod(30, true);
        String otherLine = readLines(first).getLast();

        editLines(second, lines -> {
            switch (change) {
                case "remove" -> lines.remove(1);
                case "swap" -> Collections.swap(lines, 1, 2);
                case "change" -> lines.set(3, lines.get(3).replace("\"wallMillis\":60000", "\"wallMillis\":90000"));
                case "append" -> lines.add(JsonFiles.MAPPER.writeValueAsString(createCheckpoint(100)));
                case "unsign" -> lines.set(3, removeSignature(lines.get(3)));
                default -> lines.set(0, otherLine);
            }
        });

        assertThatThrownBy(() -> createCut(null)).hasMessageContaining("fails authentication");
        assertThatThrownBy(() -> createCut(55)).hasMessageContaining("fails authentication");
        assertThat(createCut(15).formatId()).endsWith(" 15000000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"line", "period", "base.json", "head.json"})
    void refusesTheLatestTimeAfterARemovalAtTheEnd(String removed) throws IOException {
        writePeriod(0, true);
        Period afterGap = writePeriod(100, true);

        switch (removed) {
            case "line" -> editLines(afterGap, List::removeLast);
            case "period" -> afterGap.deleteFiles();
            case "base.json" -> Files.delete(getPath(afterGap.path()).resolve(removed));
            default -> Files.delete(directory.resolve(removed));
        }

        assertThatThrownBy(() -> createCut(null)).hasMessageContaining("fails authentication");
        assertThat(createCut(15).formatId()).endsWith(" 15000000");
    }

    @ParameterizedTest
    @ValueSource(strings = {"period.json", "base.json", "base/backup.json"})
    void refusesTheFileOfAnotherPeriod(String name) throws IOException {
        Period first = writePeriod(0, true);
        Period second = writePeriod(30, true);
        assertThat(createCut(55).writeExports(Set.of(), directory)).isEmpty();

        Files.copy(
                getPath(first.path()).resolve(name),
                getPath(second.path()).resolve(name),
                StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> createCut(55).writeExports(Set.of(), directory))
                .hasMessageContaining("fails authentication");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAPeriodWhoseSignaturesWereRemoved(boolean removesDataFiles) throws IOException {
        Period period = writePeriod(0, true);

        removeSignatures(period);
        if (removesDataFiles) {
            IoUtil.delete(getPath(period.path()).resolve("data").toFile(), false);
            editLines(period, lines -> lines.replaceAll(line -> line.replaceAll("\"files\":\\[.*?]", "\"files\":[]")));
        }

        assertThatThrownBy(() -> createCut(null)).hasMessageContaining("fails authentication");
        assertThat(UnsignedPeriods.hasUnsignedHistory(archive)).isFalse();
    }

    @Test
    void acceptsOnlyThePeriodsFromBeforeVersion5WithoutSignatures() throws IOException {
        writePeriod(0, false);
        assertThat(createCut(null).formatId()).endsWith(" 30000000");
        Period signed = writePeriod(30, true);
        assertThat(createCut(15).listWarnings()).singleElement().asString().contains("not authenticated");
        assertThat(createCut(null).listWarnings()).isEmpty();

        removeSignatures(signed);

        assertThatThrownBy(() -> createCut(null)).hasMessageContaining("signatures of a period were removed");
    }

    /** Release 0.4.0 ignores signatures, and would append unsigned lines. It reads only lines that start with their checksum. */
    @Test
    void startsASignedIndexWithALineThatThePreviousReleaseRefuses() throws IOException {
        assertThat(Files.readString(getPath(writePeriod(0, false).path()).resolve("index")))
                .matches("(?s)[0-9a-f]+ .*");
        assertThat(Files.readString(getPath(writePeriod(30, true).path()).resolve("index")))
                .startsWith("+");
    }

    @Test
    void needsTheKeyOfAPeriodWithoutItemsToResume() throws IOException {
        Period period = writePeriod(0, true);
        IoUtil.delete(getPath(period.path()).resolve("data").toFile(), false);
        IoUtil.delete(getPath(period.getBaseDirectory("")).toFile(), false);
        var otherCipher = new FileCipher(List.of(MasterKey.generateKey(new Random(2))));

        assertThatThrownBy(new ArchiveDirectory(new FileLocation(directory), otherCipher)::requireKeysOfLastBase)
                .hasMessageContaining("needs the keys");
    }

    private ArchiveCut createCut(Integer seconds) throws IOException {
        return new ArchiveCut(
                new FileLocation(directory), seconds == null ? null : Instant.ofEpochSecond(seconds), CIPHER);
    }

    private Period writePeriod(long startSeconds, boolean isSigned) throws IOException {
        Checkpoint last = createCheckpoint(startSeconds);
        Period period = archive.createPeriod(
                archive.findNextPeriodNumber(),
                new Period.Header("arn", 2, isSigned ? new Period.Signing(last.timestamp(), false) : null),
                last);
        for (long seconds = startSeconds + 10; seconds <= startSeconds + 30; seconds += 10) {
            try (var writer = new ChangeWriter(period, last.timestamp(), period.getWritingCipher(), "")) {
                writer.addLines(List.of("{}".getBytes(UTF_8)));
                var next = new Checkpoint(
                        seconds * 1_000_000,
                        seconds * 1_000,
                        writer.finishFiles(),
                        0,
                        Map.of(),
                        null,
                        null,
                        null,
                        null);
                period.appendCheckpoint(next, last);
                last = next;
            }
        }
        String manifest = "{'version':1,'name':'%d','epoch':1,'startTime':'%s','snapshotTime':'%s','tables':[]}\n"
                .formatted(startSeconds, Instant.EPOCH, Instant.EPOCH);
        Files.write(
                Files.createDirectory(getPath(period.getBaseDirectory(""))).resolve("backup.json"),
                ManifestSignature.addSignature(manifest.replace('\'', '"').getBytes(UTF_8), period.getWritingCipher()));
        period.writeBaseEnd(new Period.BaseEnd(
                (startSeconds + 1) * 1_000_000,
                (startSeconds + 1) * 1_000,
                Map.of(),
                2,
                Period.computeManifestMd5(period.getBaseDirectory("")),
                null));
        if (isSigned) {
            new ArchiveHead(period.getNumber(), last.timestamp()).writeHead(archive);
        }
        return period;
    }

    private void removeSignatures(Period period) throws IOException {
        editLines(period, lines -> lines.replaceAll(ArchiveAuthenticationTest::removeSignature));
        for (String name : List.of("period.json", "base.json", "base/backup.json")) {
            Path file = getPath(period.path()).resolve(name);
            Files.writeString(file, removeSignature(Files.readString(file)).replaceAll(",\"signing\":\\{.*?}", ""));
        }
        Files.delete(directory.resolve("head.json"));
    }

    private static String removeSignature(String json) {
        return json.replaceAll(",\"woldHmac\":\"[^\"]*\"", "");
    }

    private static List<String> readLines(Period period) throws IOException {
        return Files.readAllLines(getPath(period.path()).resolve("index")).stream()
                .map(line -> line.split(" ", 2)[1])
                .toList();
    }

    /** {@code edit} changes the JSON of the lines, which then get valid checksums. */
    private static void editLines(Period period, Consumer<List<String>> edit) throws IOException {
        List<String> lines = new ArrayList<>(readLines(period));
        edit.accept(lines);
        var index = new StringBuilder();
        for (String json : lines) {
            var checksum = new CRC32C();
            checksum.update((index.length() + json).getBytes(UTF_8));
            index.append(Long.toHexString(checksum.getValue()) + " " + json + "\n");
        }
        Files.writeString(getPath(period.path()).resolve("index"), index);
    }

    private static Checkpoint createCheckpoint(long seconds) {
        return new Checkpoint(seconds * 1_000_000, seconds * 1_000, List.of(), 0, Map.of(), null, null, null, null);
    }

    private static Path getPath(Location location) {
        return ((FileLocation) location).path();
    }
}
