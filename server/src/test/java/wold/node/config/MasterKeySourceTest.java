package wold.node.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.crypto.MasterKey;
import wold.node.StartupException;

class MasterKeySourceTest {
    private static final String SECRET = "ab".repeat(32);

    @TempDir
    Path directory;

    @Test
    void readsHexadecimalAndBase64KeysFromFileAndCommand() throws IOException {
        Path file = Files.writeString(
                directory.resolve("keys"), "\uFEFF# keys\r\n " + SECRET + " # new\r\n\r\n" + "A".repeat(43) + "=");

        for (var source : new MasterKeySource[] {new MasterKeySource.KeyFile(file), createCommand("cat keys", 30)}) {
            assertThat(source.readKeys()).map(MasterKey::formatSecret).containsExactly(SECRET, "00".repeat(32));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "echo SECRET; exit 3, 30, exit status 3",
        "echo SECRET0, 30, line 1 is not a key",
        "true, 30, got none",
        "yes SECRET, 30, exceed 65536 bytes",
        "echo SECRET; sleep 20, 1, did not finish within 1 s"
    })
    void namesTheFailureOfACommandWithoutItsOutput(String command, int timeoutSeconds, String expectedMessage) {
        assertThatThrownBy(createCommand(command.replace("SECRET", SECRET), timeoutSeconds)::readKeys)
                .isInstanceOf(StartupException.class)
                .hasMessageContainingAll("master_key_command", expectedMessage)
                .hasMessageNotContaining(SECRET);
    }

    private MasterKeySource createCommand(String command, int timeoutSeconds) {
        return new MasterKeySource.KeyCommand(command, directory, Duration.ofSeconds(timeoutSeconds));
    }
}
