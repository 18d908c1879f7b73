package wold.node.monitoring;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(30)
class AccessLogFilesTest {
    @TempDir
    Path directory;

    @Test
    void reportsTheLinesThatAFullDiskDropsAndThenResumes() throws Exception {
        Path currentFile = Files.createSymbolicLink(directory.resolve("access-0.jsonl"), Path.of("/dev/full"));
        var files = AccessLogFiles.startWriter(directory, 80);
        var dropped = new CountDownLatch(1);
        files.writeLines("lost\n".getBytes(US_ASCII), dropped::countDown);
        dropped.await();

        Files.delete(currentFile);
        files.writeLines("fills a whole file\n".getBytes(US_ASCII), () -> {});
        files.writeLines("next\n".getBytes(US_ASCII), () -> {});
        while (currentFile.toFile().length() != "next\n".length()) {
            Thread.sleep(10);
        }

        assertThat(directory.resolve("access-1.jsonl")).hasContent("\nfills a whole file\n");
    }
}
