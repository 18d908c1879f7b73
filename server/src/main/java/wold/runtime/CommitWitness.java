package wold.runtime;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * For each shard, a committed log position that this node has synced. It is stored outside the data directory, so it
 * proves that a disk with a shorter log has lost entries. A stale or missing position proves less, and is never wrong.
 * Any thread may call it.
 */
public final class CommitWitness {
    /** Term, index, 12 reserved bytes and a checksum. A power of two, so that no record spans two disk sectors. */
    private static final int RECORD_BYTES = 32;

    private static final int CHECKSUM_OFFSET = RECORD_BYTES - Integer.BYTES;

    /** The checksum is inverted from this data format on, so that an earlier release skips the record after a rollback. */
    private static final int INVERTED_CHECKSUM_FORMAT = 3;

    /** Both components are 0 if nothing is recorded. */
    public record Position(long term, long index) {}

    private final long[] terms;
    private final long[] indexes;

    /** {@code groupCount} is the number of data shards plus one for the metadata group. */
    public CommitWitness(int groupCount) {
        terms = new long[groupCount];
        indexes = new long[groupCount];
    }

    /** Returns the highest data format that has written a record of {@code encoded}, or 0. */
    public static int findDataFormat(byte[] encoded) {
        return IntStream.range(0, encoded.length / RECORD_BYTES)
                .map(shard -> findRecordFormat(encoded, shard * RECORD_BYTES))
                .max()
                .orElse(0);
    }

    /** Skips the records of {@code encoded} that are damaged or missing. */
    public static CommitWitness decodeRecords(int groupCount, byte[] encoded) {
        var witness = new CommitWitness(groupCount);
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        for (int shard = 0; shard < Math.min(groupCount, encoded.length / RECORD_BYTES); shard++) {
            int offset = shard * RECORD_BYTES;
            if (findRecordFormat(encoded, offset) != 0) {
                witness.recordPosition(shard, buffer.getLong(offset), buffer.getLong(offset + Long.BYTES));
            }
        }
        return witness;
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
        ByteBuffer buffer = ByteBuffer.allocate(terms.length * RECORD_BYTES);
        synchronized (this) {
            for (int shard = 0; shard < terms.length; shard++) {
                buffer.position(shard * RECORD_BYTES).putLong(terms[shard]).putLong(indexes[shard]);
            }
        }
        for (int offset = 0; offset < buffer.capacity(); offset += RECORD_BYTES) {
            buffer.putInt(offset + CHECKSUM_OFFSET, ~computeChecksum(buffer.array(), offset));
        }
        return buffer.array();
    }

    /** Returns 0 for a damaged record. */
    private static int findRecordFormat(byte[] encoded, int offset) {
        return switch (ByteBuffer.wrap(encoded).getInt(offset + CHECKSUM_OFFSET) ^ computeChecksum(encoded, offset)) {
            case ~0 -> INVERTED_CHECKSUM_FORMAT;
            case 0 -> INVERTED_CHECKSUM_FORMAT - 1;
            default -> 0;
        };
    }

    private static int computeChecksum(byte[] encoded, int offset) {
        var checksum = new CRC32C();
        checksum.update(encoded, offset, CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }
}
