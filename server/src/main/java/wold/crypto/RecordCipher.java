package wold.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import java.util.random.RandomGenerator;
import java.util.zip.CRC32C;
import javax.crypto.SecretKey;
import org.jspecify.annotations.Nullable;

/**
 * Seals and opens stored records, in place. Any thread may call it.
 *
 * <p>A record is a key version (4 bytes), a salt (16), a counter (4), the payload and a tag (16). Its AES key is derived from
 * the data key and the salt, and its nonce is the counter and the caller's {@code context}. Each process draws new salts, so
 * no nonce repeats when a file is overwritten or a disk is restored. Under a data key without a secret, the payload is
 * plaintext and the tag is a checksum.
 */
public final class RecordCipher {
    public static final int HEADER_BYTES = 24;
    public static final int TAG_BYTES = AesGcm.TAG_BYTES;
    public static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

    private static final int SALT_OFFSET = Integer.BYTES;
    private static final int COUNTER_OFFSET = HEADER_BYTES - Integer.BYTES;

    /** Below the limit of AES-GCM in TLS 1.3, and too few for 2^31 records. */
    private static final long MAX_BYTES_PER_SALT = 1L << 36;

    private final RandomGenerator random;
    private final Map<Salt, SecretKey> aesKeyBySalt = new ConcurrentHashMap<>();
    private final List<Map.Entry<String, IntSupplier>> keyHolders = new CopyOnWriteArrayList<>();
    private final List<IntSupplier> rewriters = new CopyOnWriteArrayList<>();
    private volatile List<DataKey> keys;
    private @Nullable Salt currentSalt;
    private int recordCount;
    private long sealedBytes;

    private record Salt(int keyVersion, long high, long low) {}

    /** {@code random} is cryptographically strong in production. The last of {@code keys} seals. */
    public RecordCipher(List<DataKey> keys, RandomGenerator random) {
        this.keys = List.copyOf(keys);
        this.random = random;
    }

    public static RecordCipher createPlaintextCipher() {
        return new RecordCipher(List.of(DataKey.INITIAL), () -> 0);
    }

    public List<DataKey> getKeys() {
        return keys;
    }

    public synchronized void replaceKeys(List<DataKey> newKeys) {
        keys = List.copyOf(newKeys);
        currentSalt = null;
        aesKeyBySalt.clear();
    }

    /** Returns a lower bound of the key version of every record that is sealed after this call. */
    public int getKeyVersion() {
        return keys.getLast().version();
    }

    /**
     * Keeps the keys from {@code oldestKeyVersion} on, for files that the caller manages. Call it before the node's first tick.
     * Any thread may call the supplier, which returns {@link Integer#MAX_VALUE} without a file. Operators see {@code name}.
     */
    public void addKeyHolder(String name, IntSupplier oldestKeyVersion) {
        keyHolders.add(Map.entry(name, oldestKeyVersion));
    }

    /** Like {@link #addKeyHolder}, for files that the caller rewrites soon after each new key. A rotation waits for them. */
    public void addRewriter(IntSupplier oldestKeyVersion) {
        rewriters.add(oldestKeyVersion);
    }

    public boolean hasOutdatedRewriter() {
        return rewriters.stream().anyMatch(rewriter -> rewriter.getAsInt() < getKeyVersion());
    }

    /** Returns the oldest key version of each holder, by its name. */
    public SortedMap<String, Integer> listHeldVersions() {
        SortedMap<String, Integer> versionByName = new TreeMap<>();
        keyHolders.forEach(
                holder -> versionByName.merge(holder.getKey(), holder.getValue().getAsInt(), Math::min));
        return versionByName;
    }

    /**
     * Seals the {@code recordBytes} at {@code offset}: room for the header, the plaintext, and room for the tag. The record
     * opens only with the same {@code context}, which should identify its position. Returns the key version.
     */
    public int sealRecord(byte[] array, int offset, int recordBytes, long context) {
        DataKey key;
        Salt salt;
        int counter;
        synchronized (this) {
            key = keys.getLast();
            if (currentSalt == null || sealedBytes > MAX_BYTES_PER_SALT) {
                currentSalt = new Salt(key.version(), random.nextLong(), random.nextLong());
                recordCount = 0;
                sealedBytes = 0;
            }
            salt = currentSalt;
            counter = recordCount++;
            sealedBytes += recordBytes;
        }
        ByteBuffer buffer = ByteBuffer.wrap(array, offset, recordBytes);
        buffer.putInt(key.version()).putLong(salt.high()).putLong(salt.low()).putInt(counter);
        if (key.isEncrypting()) {
            SecretKey aesKey = aesKeyBySalt.computeIfAbsent(salt, _ -> key.deriveAesKey(salt.high(), salt.low()));
            AesGcm.encryptInPlace(aesKey, counter, context, array, offset + HEADER_BYTES, recordBytes - OVERHEAD_BYTES);
        } else {
            buffer.position(buffer.limit() - TAG_BYTES)
                    .putLong(context)
                    .putLong(computeChecksum(array, offset, recordBytes));
        }
        return key.version();
    }

    /**
     * Leaves the plaintext at {@code offset + HEADER_BYTES}. Returns false if the record is damaged, or has another
     * {@code context} or an unknown key version.
     */
    public boolean openRecord(byte[] array, int offset, int recordBytes, long context) {
        DataKey key = recordBytes < OVERHEAD_BYTES ? null : findKey(readKeyVersion(array, offset));
        if (key == null) {
            return false;
        }
        ByteBuffer buffer = ByteBuffer.wrap(array, offset, recordBytes);
        if (!key.isEncrypting()) {
            return buffer.position(buffer.limit() - TAG_BYTES).getLong() == context
                    && buffer.getLong() == computeChecksum(array, offset, recordBytes);
        }
        Salt salt =
                new Salt(key.version(), buffer.position(offset + SALT_OFFSET).getLong(), buffer.getLong());
        SecretKey aesKey = aesKeyBySalt.computeIfAbsent(salt, _ -> key.deriveAesKey(salt.high(), salt.low()));
        return AesGcm.decryptInPlace(
                aesKey,
                buffer.getInt(offset + COUNTER_OFFSET),
                context,
                array,
                offset + HEADER_BYTES,
                recordBytes - HEADER_BYTES);
    }

    /** Returns a new record, which is {@link #OVERHEAD_BYTES} longer than {@code plaintext}. */
    public byte[] sealCopy(byte[] plaintext, long context) {
        byte[] record = new byte[plaintext.length + OVERHEAD_BYTES];
        System.arraycopy(plaintext, 0, record, HEADER_BYTES, plaintext.length);
        sealRecord(record, 0, record.length, context);
        return record;
    }

    /** Returns the plaintext, or null if {@link #openRecord} fails. Overwrites {@code record}. */
    public byte @Nullable [] openCopy(byte[] record, long context) {
        return openRecord(record, 0, record.length, context)
                ? Arrays.copyOfRange(record, HEADER_BYTES, record.length - TAG_BYTES)
                : null;
    }

    public static int readKeyVersion(byte[] array, int recordOffset) {
        return ByteBuffer.wrap(array).getInt(recordOffset);
    }

    /** Returns whether files of data format 3 or earlier, which have no records, may still exist. */
    public boolean acceptsUnsealedFiles() {
        return keys.getFirst().version() == DataKey.INITIAL.version();
    }

    private @Nullable DataKey findKey(int version) {
        for (DataKey key : keys) {
            if (key.version() == version) {
                return key;
            }
        }
        return null;
    }

    private static long computeChecksum(byte[] array, int offset, int recordBytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(array, offset, recordBytes - TAG_BYTES);
        return checksum.getValue();
    }
}
