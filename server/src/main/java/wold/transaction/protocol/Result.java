package wold.transaction.protocol;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.load.Refusal;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/** The answer to a {@link Database} request. Any request can end in {@link Refused}. */
public sealed interface Result {
    /**
     * The transaction is durable on two sites.
     *
     * @param writeUnits the capacity units of each action, and then {@link Written#indexUnits}; empty if the programs do not ask for them, or all actions have 1 and change no entry
     */
    record Committed(List<Integer> writeUnits) implements Result {
        public Committed() {
            this(List.of());
        }
    }

    /**
     * Nothing was applied, and nothing will be under this token.
     *
     * @param reasons one for each operation or key, in request order
     * @param retryAfterMillis after a conflict, the delay until the caller's retry; -1 if there is none
     */
    record Cancelled(List<Reason> reasons, int retryAfterMillis) implements Result {
        /** For a transaction, such a result is no outcome of its token. */
        public boolean hasDeletedTable() {
            return hasCode(Reason.Code.TABLE_DELETED);
        }

        public boolean hasConflict() {
            return hasCode(Reason.Code.CONFLICT);
        }

        /** A stream would take several microseconds, because its code is cold in the CPU cache. */
        public boolean hasCode(Reason.Code code) {
            for (int index = 0; index < reasons.size(); index++) {
                if (reasons.get(index).code() == code) {
                    return true;
                }
            }
            return false;
        }
    }

    /** {@link Database#cancelTransaction} recorded a cancellation before the token had an outcome. */
    record Revoked() implements Result {}

    /**
     * The token is recorded with another payload digest.
     *
     * @param isLegacyRecord whether the record may be of release 0.1.0, whose digests depend on table ids
     */
    record Mismatch(boolean isLegacyRecord) implements Result {
        public Mismatch() {
            this(false);
        }
    }

    /**
     * The request has no effect, because the ledger has the outcome of an identical one. That outcome is not replayed, since
     * the request may be a separate call.
     *
     * @param hasApplied whether the identical request has applied
     * @param isExpired whether the record's replay window has ended; otherwise both requests declare a first attempt
     */
    record Duplicate(boolean hasApplied, boolean isExpired) implements Result {}

    /** The token has no outcome yet. The request may still apply; the caller sends the same token again. */
    record InProgress() implements Result {}

    /** The ledger has no outcome and no running attempt for the token. */
    record Absent() implements Result {}

    /**
     * A plain write is durable on two sites. Each item is present only if it exists and the program asks for it.
     *
     * @param writeUnits the capacity units of the larger of the item that the program read and the item that it wrote
     * @param indexUnits if the program asks for units, pairs of a key space id and the units of one changed entry
     */
    record Written(byte @Nullable [] oldItem, byte @Nullable [] newItem, int writeUnits, List<Integer> indexUnits)
            implements Result {
        public Written(byte @Nullable [] oldItem, byte @Nullable [] newItem, int writeUnits) {
            this(oldItem, newItem, writeUnits, List.of());
        }

        public Written(byte @Nullable [] oldItem, byte @Nullable [] newItem) {
            this(oldItem, newItem, 1);
        }
    }

    /**
     * An atomic read.
     *
     * @param items one for each key, in request order; null if the item is absent or was not read
     * @param unread the indexes of the keys that were not read
     */
    record Items(List<byte @Nullable []> items, BitSet unread) implements Result {}

    /**
     * An atomic page of a range.
     *
     * @param exhausted whether the range has no rows after these; if false, {@code rows} is not empty, or {@code endKey} is present
     * @param endKey if present, the range has no further rows below it. Only a scan that writes would starve, or that lacks time, gets one.
     */
    record Page(List<Row> rows, boolean exhausted, byte @Nullable [] endKey) implements Result {
        public Page(List<Row> rows, boolean exhausted) {
            this(rows, exhausted, null);
        }

        /** Returns the start of the next page of an ascending range that is not exhausted. */
        public byte[] getNextKey() {
            return endKey == null ? KeyRange.getSuccessor(rows.getLast().key()) : endKey;
        }
    }

    /**
     * This request started nothing. It says nothing about an earlier request with the same token.
     *
     * @param refusal present exactly if {@code cause} is {@link Cause#CAPACITY}
     */
    record Refused(Cause cause, @Nullable Refusal refusal) implements Result {
        public Refused(Cause cause) {
            this(cause, null);
        }

        public Refused(Refusal refusal) {
            this(Cause.CAPACITY, refusal);
        }
    }

    /** An estimate for a table, or one shard of it. {@code versionCount} includes the deletions and old values that are stored. */
    record TableSize(long itemCount, long byteCount, long versionCount) implements Result {}

    /** A write was sent and no answer arrived before the deadline. It may or may not apply. */
    record Unknown() implements Result {}

    /** Between nodes only: the first pass over keys, in request order. */
    record Versions(List<ItemVersions> items) implements Result {}

    /**
     * Between nodes only: the votes that a coordinator holds for an attempt.
     *
     * @param decided whether the outcome is final; it is a commit of exactly {@code voteIds}, unless there are none
     * @param requestPosition the position of the delegate's DelegationRequest, if its vote is missing
     */
    record Votes(
            List<Position> voteIds,
            boolean decided,
            @Nullable Position requestPosition) implements Result {}

    /**
     * Between nodes only: a first pass whose items exceed its {@code allowedBytes}.
     *
     * @param byteCounts one for a range; else one for each of the first keys, with 0 for an unknown length
     */
    record Sizes(List<Integer> byteCounts) implements Result {}

    /** Between nodes only: the state of a split's child after a {@link SplitBatch}. */
    enum Imported implements Result {
        APPLIED,
        /** Rows of an earlier session remain, so the opening batch must be repeated. */
        CLEARING,
        /** The child has another session, or lacks an earlier batch. */
        REJECTED,
        /** The child has its range. */
        ACTIVE,
        /** Like APPLIED, and every voter of the child has synced the earlier batches. */
        REPLICATED
    }
    /** Between nodes only. */
    record Index(IndexResult result) implements Result {}

    /** Why a request was refused. */
    enum Cause {
        /** A decision of {@link wold.load.AdmissionPolicy}. */
        CAPACITY,
        NO_MAJORITY,
        /** For a transaction: its token has an attempt or a commit, which this request may have started. */
        TABLE_DELETED,
        /** The items of an atomic read exceed the limit of a transaction. */
        TOO_LARGE,
        /** The request is too old for the ledger to prove that it has not applied. */
        STALE,
        /** The request is dated so early that its record may have been discarded. */
        DATE_BELOW_FLOOR,
        /** The request is dated too far ahead of the sites' median clock. */
        DATE_AHEAD,
        /** The write has applied, and a restore may have reverted it. */
        MAYBE_REVERTED,
        /** Between nodes only: the cluster map that authorized the request is older than the shard's fence. */
        OLD_MAP,
        /** A majority of the sites is reachable, but no leader answered the read or accepted the write in time. */
        TIMEOUT,
        /** Between nodes only: the shard does not own the token or a key, so the sender's range table is outdated. */
        WRONG_SHARD
    }
}
