package wold.tools.archive;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import wold.tools.backup.BackupOptions;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;

class BaseWriterTest {
    /** Without a cluster, the first attempt fails, and its log line then throws the error. */
    @Test
    @Timeout(60)
    void failsOnceAnErrorHasEndedItsThread(@TempDir Path directory) throws Exception {
        var writerThread = new CompletableFuture<Thread>();
        var log = new PrintWriter(Writer.nullWriter()) {
            @Override
            public PrintWriter printf(String format, Object... arguments) {
                writerThread.complete(Thread.currentThread());
                throw new OutOfMemoryError("Java heap space");
            }
        };
        try (var writer = new BaseWriter(
                new ArchiveOptions(),
                new BackupOptions(),
                null,
                new ArchiveDirectory(new FileLocation(directory)),
                log)) {
            writer.ensureBase(
                    new Period(new FileLocation(directory), FileCipher.PLAINTEXT, "archive", null), ArchiveLock.NONE);
            writerThread.get().join();

            assertThatThrownBy(() -> writer.requireProgress(true)).hasMessageContaining("OutOfMemoryError");
        }
    }
}
