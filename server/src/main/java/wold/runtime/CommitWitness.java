package wold.runtime;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * For each shard, a committed log position that this node has synced. It is stored outside the data directory, so it
 * proves that a disk with a shorter log has lost entries. A stale or missing position proves less, and is never wrong.
 * It also has the latest revocations of admin keys. Any thread may call it.
 */
public final class CommitWitness {
    /** A {@link Position}, a {@link ConversionHistory}, the upgrade flags and a checksum. A power of two, so that no record spans two disk sectors. */
    private static final int RECORD_BYTES = 64;

    /** A {@link Position} and a checksum. */
    private static final int FORMAT_2_RECORD_BYTES = 32;

    /** Their records follow those of the shards, and hold a key hash and a map version. */
    private static final int MAX_REVOCATIONS = 1024;

    /** The node has had a cluster map that this data format wrote. */
    private static final byte UPGRADED_FLAG = 1;

    /** The node was added after that map's upgrade, so no copy from before the upgrade exists. */
    private static final byte ADDED_NODE_FLAG = 2;

    /** Both components are 0 if nothing is recorded. */
    public record Position(long term, long index) {}

    /**
     * What an earlier release had left outside a data directory when that was converted to this data format.
     *
     * @param sequence exceeds that of each earlier conversion on this node
     * @param markerIdentity the disk identity in that release's marker, or 0
     * @param format2Records the content of that release's witness file
     */
    public record Conversion(long sequence, long markerIdentity, byte[] format2Records) {}

    /**
     * The conversions of one shard's replica.
     *
     * @param sequence that of the latest conversion
     * @param firstTerm the log's last term at the first conversion, or 0
     * @param maxTerm the highest last term at any conversion
     * @param diskIdentity the identity under which the replica was current at the latest conversion
     */
    private record ConversionHistory(long sequence, long firstTerm, long maxTerm, long diskIdentity) {}

    private final long[] terms;
    private final long[] indexes;
    private final ConversionHistory[] histories;
    private final SequencedMap<Long, Long> revocationVersionsByKeyHash = new LinkedHashMap<>();
    private final Semaphore revocationSignal = new Semaphore(0);
    private Conversion conversion = new Conversion(0, 0, new byte[0]);
    private int upgradeFlags;
    private boolean isConvertingAddedNode;

    /** {@code groupCount} is the number of data shards plus one for the metadata group. */
    public CommitWitness(int groupCount) {
        terms = new long[groupCount];
        indexes = new long[groupCount];
        histories = new ConversionHistory[groupCount];
        Arrays.fill(histories, new ConversionHistory(0, 0, 0, 0));
    }

    /** Skips the records of {@code encoded} that are damaged or missing. */
    public static CommitWitness decodeRecords(int groupCount, byte[] encoded) {
        var witness = new CommitWitness(groupCount);
        for (int shard = 0; shard < groupCount; shard++) {
            ByteBuffer record = openRecord(encoded, shard, RECORD_BYTES);
            if (record != null) {
                witness.recordPosition(shard, record.getLong(), record.getLong());
                witness.histories[shard] =
                        new ConversionHistory(record.getLong(), record.getLong(), record.getLong(), record.getLong());
                witness.upgradeFlags |= record.get();
            }
        }
        for (int recordIndex = groupCount; recordIndex < encoded.length / RECORD_BYTES; recordIndex++) {
            ByteBuffer record = openRecord(encoded, recordIndex, RECORD_BYTES);
            if (record != null) {
                witness.recordRevocation(record.getLong(), record.getLong());
            }
        }
        return witness;
    }

    /** Records the positions in a witness file of data format 2. */
    public void importFormat2Records(byte[] encoded) {
        for (int shard = 0; shard < terms.length; shard++) {
            Position position = decodeFormat2Position(encoded, shard);
            recordPosition(shard, position.term(), position.index());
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

    /** Records that the cluster map with {@code mapVersion} lacks a key of an earlier one. */
    public synchronized void recordRevocation(long keyHash, long mapVersion) {
        revocationVersionsByKeyHash.putLast(keyHash, Math.max(mapVersion, getRevocationVersion(keyHash)));
        if (revocationVersionsByKeyHash.size() > MAX_REVOCATIONS) {
            revocationVersionsByKeyHash.pollFirstEntry();
        }
        revocationSignal.release();
    }

    /** Returns whether a revocation was recorded since the previous call, and waits up to {@code timeoutNanos} for one. */
    public boolean waitForRevocation(long timeoutNanos) throws InterruptedException {
        if (!revocationSignal.tryAcquire(timeoutNanos, TimeUnit.NANOSECONDS)) {
            return false;
        }
        revocationSignal.drainPermits();
        return true;
    }

    /** Returns 0 if no revocation of the key is recorded. */
    public synchronized long getRevocationVersion(long keyHash) {
        return revocationVersionsByKeyHash.getOrDefault(keyHash, 0L);
    }

    /** Records that the node has a cluster map with an assigned upgrade id. */
    public synchronized void recordUpgrade(boolean isAddedNode) {
        upgradeFlags = UPGRADED_FLAG | (isAddedNode ? ADDED_NODE_FLAG : 0);
    }

    public synchronized boolean hasRecordedUpgrade() {
        return upgradeFlags != 0;
    }

    public synchronized long getNextConversionSequence() {
        return Arrays.stream(histories)
                        .mapToLong(ConversionHistory::sequence)
                        .max()
                        .orElse(0)
                + 1;
    }

    /** Names the conversion that created the data directory, which this start may have to complete. */
    public synchronized void setConversion(Conversion conversion) {
        this.conversion = conversion;
        isConvertingAddedNode =
                (upgradeFlags & ADDED_NODE_FLAG) != 0 && conversion.sequence() >= getNextConversionSequence();
    }

    /**
     * Discards the position of {@code shard} if the cluster has rolled back the upgrade that recorded it. The proof is
     * that the replica has had a leader on the earlier release since that upgrade, which needs every voter: its log has a
     * later term, or it has become current under a new disk identity. A copy has neither, even if the earlier release was
     * started on it. On a node that was added after the upgrade, any entry of the earlier release is the proof for all shards.
     * Only a shard's first call for each conversion has an effect.
     *
     * @param diskIdentity the identity under which the replica was last current; not positive if there is none
     */
    public synchronized void recordLoadedLog(int shard, long lastTerm, long diskIdentity) {
        ConversionHistory history = histories[shard];
        if (conversion.sequence() <= history.sequence()) {
            return;
        }
        if (isConvertingAddedNode && lastTerm > 0) {
            isConvertingAddedNode = false;
            upgradeFlags = UPGRADED_FLAG;
            for (int discardedShard = 0; discardedShard < terms.length; discardedShard++) {
                discardPosition(discardedShard);
            }
        }
        // Each upgrade erases the earlier release's marker. Its witness file proves nothing, since a copy can include
        // it.
        boolean hasNewIdentity = diskIdentity > 0
                && diskIdentity != history.diskIdentity()
                && diskIdentity == conversion.markerIdentity();
        if (history.firstTerm() == 0) {
            // Release 0.2.0 keeps the position of a removed replica, so this one is newer than the previous conversion.
            if (history.sequence() > 0
                    && hasNewIdentity
                    && decodeFormat2Position(conversion.format2Records(), shard).index() > 0) {
                discardPosition(shard);
            }
            long term = Math.max(lastTerm, terms[shard]);
            histories[shard] = new ConversionHistory(conversion.sequence(), term, term, diskIdentity);
            return;
        }
        if (lastTerm > (hasNewIdentity ? history.firstTerm() : history.maxTerm())) {
            discardPosition(shard);
        }
        histories[shard] = new ConversionHistory(
                conversion.sequence(), history.firstTerm(), Math.max(lastTerm, history.maxTerm()), diskIdentity);
    }

    public byte[] encodeRecords() {
        ByteBuffer buffer;
        synchronized (this) {
            buffer = ByteBuffer.allocate((terms.length + revocationVersionsByKeyHash.size()) * RECORD_BYTES);
            int recordIndex = terms.length;
            for (var entry : revocationVersionsByKeyHash.entrySet()) {
                buffer.position(recordIndex++ * RECORD_BYTES)
                        .putLong(entry.getKey())
                        .putLong(entry.getValue());
            }
            for (int shard = 0; shard < terms.length; shard++) {
                ConversionHistory history = histories[shard];
                buffer.position(shard * RECORD_BYTES)
                        .putLong(terms[shard])
                        .putLong(indexes[shard])
                        .putLong(history.sequence())
                        .putLong(history.firstTerm())
                        .putLong(history.maxTerm())
                        .putLong(history.diskIdentity())
                        .put((byte) upgradeFlags);
            }
        }
        int bodyBytes = RECORD_BYTES - Integer.BYTES;
        for (int offset = 0; offset < buffer.capacity(); offset += RECORD_BYTES) {
            buffer.putInt(offset + bodyBytes, computeChecksum(buffer.array(), offset, bodyBytes));
        }
        return buffer.array();
    }

    /** Keeps only what the earlier release has witnessed. */
    private void discardPosition(int shard) {
        Position format2Position = decodeFormat2Position(conversion.format2Records(), shard);
        terms[shard] = format2Position.term();
        indexes[shard] = format2Position.index();
    }

    private static Position decodeFormat2Position(byte[] encoded, int shard) {
        ByteBuffer record = openRecord(encoded, shard, FORMAT_2_RECORD_BYTES);
        return record == null ? new Position(0, 0) : new Position(record.getLong(), record.getLong());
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
