package wold.transaction.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.item.HashRange;
import wold.item.StreamView;
import wold.ledger.RecordOrigin;
import wold.runtime.IdRuns;
import wold.time.TimestampClock;

/**
 * A log entry. The leader has evaluated it against its tail state, so replicas apply it without any check, and it
 * refers to an earlier entry of the same log by index alone. An entry that installs no item, or is of data formats 1 to 3, has {@link
 * TimestampClock#NO_TIMESTAMP}.
 */
public sealed interface Command {
    /** Starts an attempt whose operations, in request order, belong to {@code operationShards}. */
    record Begin(
            Digest token,
            Digest payload,
            int[] operationShards,
            long[] keyLocators,
            RecordOrigin origin,
            @Nullable EntryPlan entryPlan)
            implements Command {}

    /** {@code outcome} is an encoded {@link Outcome}; a commit has the term and index of each vote, in participant order. */
    record Decision(
            long beginIndex,
            long clockMillis,
            byte[] outcome,
            byte[] voteIds,
            int epoch,
            long timestamp,
            int recordCount)
            implements Command {}

    record End(long[] beginIndexes) implements Command {}

    /** A no vote has reasons; a yes vote has the encoded {@link ItemChange} of every item that it marks, of which {@code recordCount} have a {@link Capture}. {@code writeUnits} are those of the changes, from cluster version 5 on. */
    record Vote(
            Position attempt,
            List<Reason> reasons,
            long timestamp,
            int recordCount,
            List<Integer> writeUnits,
            byte[] changes)
            implements Command {
        public Vote(Position attempt, List<Reason> reasons, long timestamp, int recordCount, byte[] changes) {
            this(attempt, reasons, timestamp, recordCount, List.of(), changes);
        }
    }

    /** Resolves a vote, unless it is resolved already, and with {@code drop} removes it. The commit timestamp exceeds that of the vote by {@code timestampDelta}. The attempt has {@code recordCount} stream records on all shards. */
    record Resolve(long voteIndex, Resolution resolution, boolean drop, long timestampDelta, int recordCount)
            implements Command {}

    /** Marks nothing, and is pending like a yes vote until its {@link ResolveRecord}. Needs cluster version 6. */
    record RecordOperations(OperationRecord record) implements Command {}

    /**
     * Replaces the record at {@code recordIndex} by its {@code result}: a Write, a RecordOutcome, or a Vote whose id is the position of the
     * record. The changes of that vote are installed at once, and later entries refer to it by the index of this one.
     *
     * @param epoch that of the vote
     * @param recordCount as in {@link Resolve}
     */
    record ResolveRecord(long recordTerm, long recordIndex, int epoch, int recordCount, Command result)
            implements Command {}

    /** Raises the timestamp and the snapshot epoch of an unresolved record. It precedes the ResolveRecord of the predecessor that causes this. */
    record RaiseRecord(long recordIndex, long timestamp, int epoch) implements Command {}

    /** Removes resolved votes. */
    record DropVotes(long[] voteIndexes) implements Command {}

    /** A plain write's encoded {@link ItemChange}, if it has one. */
    record Write(long timestamp, byte[] changes) implements Command {
        /** Writes rows that are not items of a table. */
        public Write(byte[] changes) {
            this(TimestampClock.NO_TIMESTAMP, changes);
        }
    }

    /** A ledger entry without an attempt, for a plain write with a request id or a revoked token. */
    record RecordOutcome(
            Digest token,
            Digest payload,
            long clockMillis,
            byte[] outcome,
            byte[] changes,
            RecordOrigin origin,
            long timestamp)
            implements Command {}

    record Fence(int coordinatorShard, long term) implements Command {}

    record AdvanceClock(long clockMillis) implements Command {}

    /** Cluster time is at least the shard's clock plus {@code offsetMillis}. */
    record SetClockOffset(long offsetMillis) implements Command {}

    /** See {@link wold.ledger.DateFloor#getLimitSeconds}. */
    record SetDateLimit(long limitSeconds, long maxDateSeconds) implements Command {}

    /** Every later vote and plain write exceeds {@code timestamp}, at which the leader's wall clock read {@code wallMillis}. */
    record AdvanceTimestamp(long timestamp, long wallMillis) implements Command {}

    /** {@code tableId} can be the id of a global index. */
    record DropTable(int tableId) implements Command {}

    /** Drops all tables, global indexes and streams with these ids, which the cluster map has assigned and no longer lists. Needs cluster version 5. */
    record RetireIds(IdRuns ids) implements Command {}

    record SetIndex(AddedIndex index) implements Command {}

    /** Drops every global index with an id below {@code minIndexId}, including those that a recovery has lost from the map. */
    record DropIndexes(int minIndexId) implements Command {}

    /** A hidden table keeps its rows, but is rejected like a dropped one. The entry with the highest {@code mapVersion} decides. */
    record SetTableHidden(int tableId, boolean isHidden, long mapVersion) implements Command {}

    /**
     * Opens or closes a stream, each at most once. The votes and plain writes above {@code timestamp} follow this entry, so they have
     * a {@link Capture} exactly if it opens.
     */
    record SetStream(int streamId, int tableId, StreamView view, boolean isOpen, long timestamp) implements Command {
        public SetStream withTimestamp(long newTimestamp) {
            return new SetStream(streamId, tableId, view, isOpen, newTimestamp);
        }
    }

    record FenceMap(long minMapVersion) implements Command {}

    record SetSnapshot(SnapshotState state) implements Command {}

    /** The hashes of the keys and tokens that the shard owns from this entry on. */
    record SetRange(HashRange range) implements Command {}

    /** The shard gives {@code childRange} to {@code child}, which lacks only {@code lastBatch}. It has such rows in {@code keySpaceIds}. */
    record Split(int child, HashRange childRange, long timestamp, List<Integer> keySpaceIds, SplitBatch lastBatch)
            implements Command {}

    record Import(SplitBatch batch) implements Command {}

    /** The parent of {@code child} deletes the rows that it has given up, and {@code child} resumes the expiry of its tokens. */
    record FinishSplit(int child) implements Command {}

    /** The state of a vote. It leaves PENDING once. */
    enum Resolution {
        PENDING,
        INSTALLED,
        RELEASED
    }
}
