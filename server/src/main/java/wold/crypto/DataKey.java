package wold.crypto;

import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** One version of the key of a set of files. An empty {@code secret} means that they are plaintext. */
@SuppressWarnings("ArrayRecordComponent")
public record DataKey(int version, byte[] secret) {
    public static final int SECRET_BYTES = 32;

    /** The key of the files that precede a data directory's first keyring. */
    public static final DataKey INITIAL = new DataKey(0, new byte[0]);

    public static DataKey generateKey(int version, RandomGenerator random) {
        byte[] secret = new byte[SECRET_BYTES];
        random.nextBytes(secret);
        return new DataKey(version, secret);
    }

    public boolean isEncrypting() {
        return secret.length > 0;
    }

    SecretKey deriveAesKey(long highSalt, long lowSalt) {
        byte[] salt = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(highSalt)
                .putLong(lowSalt)
                .array();
        return new SecretKeySpec(AesGcm.computeHmac(secret, salt), "AES");
    }
}
