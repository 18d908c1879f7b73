package wold.crypto;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RecordCipherTest {
    private static final byte[] PLAINTEXT = "4111111111111111".getBytes(ISO_8859_1);

    @ParameterizedTest
    @ValueSource(ints = {0, DataKey.SECRET_BYTES})
    void refusesEveryChangedBitTruncationAndOtherContext(int secretBytes) {
        byte[] record = createCipher(secretBytes).sealCopy(PLAINTEXT, 7);
        RecordCipher reader = createCipher(secretBytes);

        for (int bit = 0; bit < record.length * Byte.SIZE; bit++) {
            byte[] damaged = record.clone();
            damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
            assertThat(reader.openCopy(damaged, 7)).as("bit=%d", bit).isNull();
            assertThat(reader.openCopy(Arrays.copyOf(record, bit / Byte.SIZE), 7))
                    .isNull();
        }
        assertThat(reader.openCopy(new byte[record.length], 0)).isNull();
        assertThat(reader.openCopy(record.clone(), 8)).isNull();
        assertThat(reader.openCopy(record, 7)).isEqualTo(PLAINTEXT);
    }

    /** The second cipher is a process that starts on a restored disk. */
    @Test
    void repeatsNoKeyStreamAtTheSamePosition() {
        RecordCipher cipher = createCipher(DataKey.SECRET_BYTES);

        assertThat(Stream.of(cipher, cipher, createCipher(DataKey.SECRET_BYTES)))
                .map(writer -> HexFormat.of()
                        .formatHex(
                                writer.sealCopy(PLAINTEXT, 7),
                                RecordCipher.HEADER_BYTES,
                                RecordCipher.HEADER_BYTES + PLAINTEXT.length))
                .doesNotHaveDuplicates();
    }

    @Test
    void writesTheDocumentedFormatThatTheJdkDecrypts() throws Exception {
        byte[] record = createCipher(DataKey.SECRET_BYTES).sealCopy(PLAINTEXT, 7);
        Mac mac = Mac.getInstance("HmacSHA256");
        mac.init(new SecretKeySpec(new byte[DataKey.SECRET_BYTES], "HmacSHA256"));
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding", "SunJCE");
        cipher.init(
                Cipher.DECRYPT_MODE,
                new SecretKeySpec(mac.doFinal(Arrays.copyOfRange(record, 4, 20)), "AES"),
                new GCMParameterSpec(128, HexFormat.of().parseHex("000000000000000000000007")));

        assertThat(cipher.doFinal(record, 24, record.length - 24)).isEqualTo(PLAINTEXT);
    }

    @Test
    void refusesPlaintextRecordUnderAnEncryptingKey() {
        RecordCipher reader = createCipher(DataKey.SECRET_BYTES);

        assertThat(reader.openCopy(createCipher(0).sealCopy(PLAINTEXT, 7), 7)).isNull();
        assertThat(reader.openCopy(RecordCipher.createPlaintextCipher().sealCopy(PLAINTEXT, 7), 7))
                .isNull();
    }

    private static RecordCipher createCipher(int secretBytes) {
        return new RecordCipher(List.of(new DataKey(1, new byte[secretBytes])), new SecureRandom());
    }
}
