package wold.storage.format;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The seeded hash of an engine key, which the write buffers, the row cache and the key filter share. */
public final class KeyHasher {
    private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

    private final Hasher64 hasher;

    public KeyHasher(long seed) {
        hasher = Hashing.komihash5_0(seed);
    }

    public long hashEngineKey(byte[] source, int offset, int length) {
        return hashKey(
                EngineLayout.packPrefix(source, offset),
                source,
                offset + EngineLayout.PREFIX_BYTES,
                length - EngineLayout.PREFIX_BYTES);
    }

    /** Hashes {@code source} in place, since loading bytes that were just copied stalls the processor. */
    public long hashKey(long packedPrefix, byte[] source, int offset, int length) {
        return hasher.hashBytesToLong(source, offset, length) + packedPrefix * GOLDEN_RATIO;
    }
}
