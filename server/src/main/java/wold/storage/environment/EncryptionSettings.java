package wold.storage.environment;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import wold.crypto.MasterKey;

/**
 * How a node encrypts its files.
 *
 * @param masterKeys the first one wraps the data keys, and any one may unwrap them; empty for plaintext files
 * @param random for keys and salts, on any thread; cryptographically strong in production
 * @param rotationIntervalMillis the highest age of a data key. With the time of a rewrite, it bounds that of deleted items
 */
public record EncryptionSettings(List<MasterKey> masterKeys, RandomGenerator random, long rotationIntervalMillis) {
    public static final long DEFAULT_ROTATION_INTERVAL_MILLIS = TimeUnit.HOURS.toMillis(18);
    public static final EncryptionSettings PLAINTEXT =
            new EncryptionSettings(List.of(), () -> 0, DEFAULT_ROTATION_INTERVAL_MILLIS);
}
