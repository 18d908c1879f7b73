package wold.raft.log;

import java.nio.ByteBuffer;
import java.util.Arrays;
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

    /** This byte of a position record is 1 from data format 4 on. It is 0 in every earlier record. */
    private static final int POSITION_TAG_OFFSET = 59;

    /** A {@link Position} and a checksum. */
    private static final int FORMAT_2_RECORD_BYTES = 32;

    /** Both components are 0 if nothing is recorded. */
    public record Position(long term, long index) {}

    private long[] terms;
    private long[] indexes;

    /** {@code groupCount} is that of the bootstrap map, since a witness is read before the stored map. It grows with later groups. */
    public CommitWitness(int groupCount) {
        terms = new long[groupCount];
        indexes = new long[groupCount];
    }

    /** Skips the records of {@code encoded} that are damaged or missing, and the revocations that release 0.3.0 appended. */
    public static CommitWitness decodeRecords(int groupCount, byte[] encoded) {
        var witness = new CommitWitness(groupCount);
        for (int shard = 0; shard < encoded.length / RECORD_BYTES; shard++) {
            ByteBuffer record = openRecord(encoded, shard, RECORD_BYTES);
            if (record != null && (shard < groupCount || record.get(POSITION_TAG_OFFSET) == 1)) {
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
        return shard < terms.length ? new Position(terms[shard], indexes[shard]) : new Position(0, 0);
    }

    /** Ignores a position before the recorded one. */
    public synchronized void recordPosition(int shard, long term, long index) {
        if (shard >= terms.length) {
            terms = Arrays.copyOf(terms, shard + 1);
            indexes = Arrays.copyOf(indexes, shard + 1);
        }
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
                buffer.put(shard * RECORD_BYTES + POSITION_TAG_OFFSET, (byte) 1);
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
