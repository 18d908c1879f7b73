package wold.storage.file;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
    private static final int EBADF = 9;

    @Test
    void passesTheDescriptorOfTheChannel(@TempDir Path root) throws IOException {
        FileChannel channel = FileChannel.open(Files.write(root.resolve("file"), new byte[100]));
        try (channel) {
            assertThat(ReadAhead.startRead(channel, 0, 100)).isZero();
        }
        assertThat(ReadAhead.startRead(channel, 0, 100)).isEqualTo(EBADF);
    }
}
