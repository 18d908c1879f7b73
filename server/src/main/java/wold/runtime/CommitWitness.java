package wold.runtime;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * For each shard, a committed log position that this node has synced. It is stored outside the data directory, so it
 * proves that a disk with a shorter log has lost entries. A stale or missing position proves less, and is never wrong.
 * Any thread may call it.
 */
public final class CommitWitness {
    /** A {@link Position}, padding and a checksum. A power of two, so that no record spans two disk sectors. */
    private static final int RECORD_BYTES = 64;

    /** A {@link Position} and a checksum. */
    private static final int FORMAT_2_RECORD_BYTES = 32;

    /** Both components are 0 if nothing is recorded. */
    public record Position(long term, long index) {}

    private final long[] terms;
    private final long[] indexes;

    /** {@code groupCount} is the number of data shards plus one for the metadata group. */
    public CommitWitness(int groupCount) {
        terms = new long[groupCount];
        indexes = new long[groupCount];
    }

    /** Skips the records of {@code encoded} that are damaged or missing, and the revocations that release 0.3.0 appended. */
    public static CommitWitness decodeRecords(int groupCount, byte[] encoded) {
        var witness = new CommitWitness(groupCount);
        for (int shard = 0; shard < groupCount; shard++) {
            ByteBuffer record = openRecord(encoded, shard, RECORD_BYTES);
            if (record != null) {
                witness.recordPosition(shard, record.getLong(), record.getLong());
            }
        }
        return witness;
    }

    /** Records the positions in a witness file of data format 2. */
    public void importFormat2Records(byte[] encoded) {
        for (int shard = 0; shard < terms.length; shard++) {
            ByteBuffer record = openRecord(encoded, shard, FORMAT_2_RECORD_BYTES);
            if (record != null) {
                recordPosition(shard, record.getLong(), record.getLong());
            }
        }
    }

    public synchronized Position getPosition(int shard) {
        return new Position(terms[shard], indexes[shard]);
    }

    /** Ignores a position before the recorded one. */
    public synchronized void recordPosition(int shard, long term, long index) {
        if (term > terms[shard] || (term == terms[shard] && index > indexes[shard])) {
            terms[shard] = term;
            indexes[shard] = index;
        }
    }

    public byte[] encodeRecords() {
        ByteBuffer buffer;
        synchronized (this) {
            buffer = ByteBuffer.allocate(terms.length * RECORD_BYTES);
            for (int shard = 0; shard < terms.length; shard++) {
                buffer.position(shard * RECORD_BYTES).putLong(terms[shard]).putLong(indexes[shard]);
            }
        }
        int bodyBytes = RECORD_BYTES - Integer.BYTES;
        for (int offset = 0; offset < buffer.capacity(); offset += RECORD_BYTES) {
            buffer.putInt(offset + bodyBytes, computeChecksum(buffer.array(), offset, bodyBytes));
        }
        return buffer.array();
    }

    /** Returns null if the record is damaged or missing. */
    private static @Nullable ByteBuffer openRecord(byte[] encoded, int recordIndex, int recordBytes) {
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        int offset = recordIndex * recordBytes;
        int bodyBytes = recordBytes - Integer.BYTES;
        return offset + recordBytes <= encoded.length
                        && buffer.getInt(offset + bodyBytes) == computeChecksum(encoded, offset, bodyBytes)
                ? buffer.slice(offset, bodyBytes)
                : null;
    }

    private static int computeChecksum(byte[] encoded, int offset, int length) {
        var checksum = new CRC32C();
        checksum.update(encoded, offset, length);
        return (int) checksum.getValue();
    }
}
