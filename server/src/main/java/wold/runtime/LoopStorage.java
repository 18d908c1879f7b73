package wold.runtime;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;

/** One loop's view of the node's write-ahead log and item store. Only that loop calls it, and no method blocks. */
public interface LoopStorage {
    /** Below this {@link #getReservePercent}, deletions of items are refused too. */
    int LOW_RESERVE_PERCENT = 50;

    /** A snapshot or a large backlog leaves this share of the reserve for elections, table deletions and compactions. */
    int MIN_RESERVE_PERCENT = 12;

    /** The share of the reserve that even a small backlog, or a snapshot that a quorum needs, leaves for checkpoints. */
    int CHECKPOINT_RESERVE_PERCENT = 2;

    /**
     * Replays this loop's records to {@code listener} in order, from a point at or before the start of the last
     * completed checkpoint. Called once, before any record is written; the only method that may block.
     */
    void start(Listener listener);

    /**
     * Returns the identity of the disk, never 0. It is replaced, durably and before {@link #start}, whenever the node
     * cannot prove that the disk holds everything that it has ever acknowledged.
     */
    long getDiskIdentity();

    /** Starts a log record, whose body the caller appends to the returned writer before {@link #endRecord}. */
    ByteWriter beginRecord(int shard);

    /** Ends the record and returns the number of its batch. Batch numbers start at 1 and increase. */
    long endRecord();

    /** Hands the open batch, if it has records, to the group commit. The loop calls it once per iteration. */
    void flush();

    default SyncHistory getSyncHistory() {
        return new SyncHistory();
    }

    /** Returns the store of {@code shard}, which is empty if it was never written. */
    ShardStore getStore(int shard);

    ScratchFile getScratchFile();

    /** Returns the cipher that seals everything in the node's files. */
    default RecordCipher getCipher() {
        return RecordCipher.createPlaintextCipher();
    }

    /** Returns native memory for random access, which is valid while it is referenced and this storage is open. The row cache shrinks by it for good. */
    default MemorySegment allocateMemory(int byteCount) {
        return Arena.ofAuto().allocate(byteCount, Long.BYTES);
    }

    /** Returns whether the node should admit new writes. Records and applied rows are accepted regardless. */
    Pressure getPressure();

    /** Returns the free disk space below which the pressure is {@link Pressure#DISK_FULL}. */
    default long getReserveBytes() {
        return 0;
    }

    /** Returns whether writes have used half of the space that the checkpoint has released to them. */
    default boolean isCheckpointUrgent() {
        return false;
    }

    /** Returns the share of the disk's reserve that will be free after a checkpoint, from 0 to 100. */
    default int getReservePercent() {
        return 100;
    }

    /**
     * Returns whether the log is in its last segment, and a checkpoint may lack the space to recycle another. Periodic
     * records must then stop, because a full log ends elections and reads.
     */
    default boolean isLogSpaceLow() {
        return getReservePercent() < CHECKPOINT_RESERVE_PERCENT;
    }

    /** Returns how long the oldest unfinished {@link ShardStore#load} of this loop has waited, or 0 without one. */
    long getLoadDelayNanos();

    /** Returns the size of the log batches that are on the heap until their sync. */
    default long getUnsyncedBytes() {
        return 0;
    }

    /** Returns how long the oldest running disk operation of the node has blocked. */
    default long getStallNanos() {
        return 0;
    }

    /** Returns false while the write buffers are full and the checkpoint that empties them waits for another task. */
    default boolean canAcceptEntries() {
        return true;
    }

    /** Why new writes should be refused. */
    enum Pressure {
        NONE,
        CHECKPOINT_BACKLOG,
        DISK_FULL
    }

    /** The owner of the records. Every method runs on the loop. */
    interface Listener {
        /** {@code body} is valid only during the call. */
        void replayRecord(int shard, ByteReader body);

        /** Every batch up to {@code batch} is durable and covered by the marker. */
        void onSynced(long batch);

        /**
         * A checkpoint starts. The listener puts its in-memory state into the stores and writes again every record that
         * it still needs. The stores' rows as they are when this returns become durable, no earlier than those records;
         * records from before this call can then be deleted.
         */
        void prepareCheckpoint();

        /** Repeated during a key rotation until the scratch file is deleted. Applied records must enter no newer file. */
        default void preparePurge() {}
    }
}
