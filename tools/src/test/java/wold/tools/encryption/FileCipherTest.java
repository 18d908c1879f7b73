package wold.tools.encryption;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.crypto.MasterKey;
import wold.crypto.RecordCipher;
import wold.tools.location.FileLocation;

class FileCipherTest {
    private final SplittableRandom random = new SplittableRandom(1);
    private final FileCipher cipher = new FileCipher(List.of(MasterKey.generateKey(random)));

    @TempDir
    Path directory;

    /** 65,496 bytes fill a record. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 65_495, 65_496, 65_497, 200_000})
    void readsCompleteFileAndRefusesTruncatedOne(int byteCount) throws IOException {
        byte[] plaintext = new byte[byteCount];
        random.nextBytes(plaintext);
        var file = new ByteArrayOutputStream();
        try (var output = cipher.createOutput(file)) {
            output.write(plaintext);
        }

        assertThat(decryptFile(file.toByteArray())).isEqualTo(plaintext);
        assertThatThrownBy(
                        () -> decryptFile(Arrays.copyOf(file.toByteArray(), file.size() - RecordCipher.OVERHEAD_BYTES)))
                .hasMessageContaining("damaged or truncated");
    }

    private byte[] decryptFile(byte[] content) throws IOException {
        try (var input = cipher.openInput(new FileLocation(Files.write(directory.resolve("file"), content)))) {
            return input.readAllBytes();
        }
    }
}
