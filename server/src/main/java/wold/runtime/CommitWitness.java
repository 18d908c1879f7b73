package wold.runtime;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.zip.CRC32C;

/**
 * For each shard, a committed log position that this node has synced. It is stored outside the data directory, so it
 * proves that a disk with a shorter log has lost entries. A stale or missing position proves less, and is never wrong.
 * Any thread may call it.
 */
public final class CommitWitness {
    /** Term, index, upgrade term, 4 reserved bytes and a checksum. A power of two, so that no record spans two disk sectors. */
    private static final int RECORD_BYTES = 32;

    private static final int CHECKSUM_OFFSET = RECORD_BYTES - Integer.BYTES;

    /** Both components are 0 if nothing is recorded. */
    public record Position(long term, long index) {}

    private final long[] terms;
    private final long[] indexes;

    /** The last term that each shard had under an earlier data format when it was converted, or 0 if unknown. */
    private final long[] upgradeTerms;

    /** The shards whose log has an earlier data format and has not been passed to {@link #recordLoadedLog}. */
    private final BitSet upgradingShards = new BitSet();

    /** {@code groupCount} is the number of data shards plus one for the metadata group. */
    public CommitWitness(int groupCount) {
        terms = new long[groupCount];
        indexes = new long[groupCount];
        upgradeTerms = new long[groupCount];
    }

    /** Skips the records of {@code encoded} that are damaged or missing. */
    public static CommitWitness decodeRecords(int groupCount, byte[] encoded) {
        var witness = new CommitWitness(groupCount);
        ByteBuffer buffer = ByteBuffer.wrap(encoded);
        for (int shard = 0; shard < Math.min(groupCount, encoded.length / RECORD_BYTES); shard++) {
            int offset = shard * RECORD_BYTES;
            if (hasValidChecksum(encoded, offset)) {
                witness.upgradeTerms[shard] = buffer.getLong(offset + 2 * Long.BYTES);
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

    /** Declares that the data directory has an earlier data format, which this start converts. */
    public synchronized void beginUpgrade() {
        upgradingShards.set(0, terms.length);
    }

    /**
     * Discards the position of {@code shard} if the cluster has rolled back the upgrade that recorded it. The proof is a
     * log of the earlier data format whose {@code lastTerm} exceeds that of the previous conversion, because a quorum
     * on the earlier release has then elected a leader. A copy from before the upgrade has no such term. Only a
     * shard's first call after {@link #beginUpgrade} has an effect.
     */
    public synchronized void recordLoadedLog(int shard, long lastTerm) {
        if (!upgradingShards.get(shard)) {
            return;
        }
        upgradingShards.clear(shard);
        if (upgradeTerms[shard] == 0) {
            upgradeTerms[shard] = Math.max(lastTerm, terms[shard]);
        } else if (lastTerm > upgradeTerms[shard]) {
            upgradeTerms[shard] = lastTerm;
            terms[shard] = 0;
            indexes[shard] = 0;
        }
    }

    public byte[] encodeRecords() {
        ByteBuffer buffer = ByteBuffer.allocate(terms.length * RECORD_BYTES);
        synchronized (this) {
            for (int shard = 0; shard < terms.length; shard++) {
                buffer.position(shard * RECORD_BYTES)
                        .putLong(terms[shard])
                        .putLong(indexes[shard])
                        .putLong(upgradeTerms[shard]);
            }
        }
        for (int offset = 0; offset < buffer.capacity(); offset += RECORD_BYTES) {
            buffer.putInt(offset + CHECKSUM_OFFSET, ~computeChecksum(buffer.array(), offset));
        }
        return buffer.array();
    }

    /** The checksum is inverted from data format 3 on, so that an earlier release skips the record after a rollback. */
    private static boolean hasValidChecksum(byte[] encoded, int offset) {
        int storedChecksum = ByteBuffer.wrap(encoded).getInt(offset + CHECKSUM_OFFSET);
        int expectedChecksum = computeChecksum(encoded, offset);
        return storedChecksum == expectedChecksum || storedChecksum == ~expectedChecksum;
    }

    private static int computeChecksum(byte[] encoded, int offset) {
        var checksum = new CRC32C();
        checksum.update(encoded, offset, CHECKSUM_OFFSET);
        return (int) checksum.getValue();
    }
}
