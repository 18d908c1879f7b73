package wold.transaction.participant;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.runtime.LoopContext;
import wold.transaction.contention.ConflictModes;
import wold.transaction.contention.ConflictWindows;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;

/** A participant's choices for contended items: which Prepares are recorded, and when a rejected writer should retry. */
public final class HotItemPolicy {
    /** Assumed for a gateway that has not yet measured a transaction. */
    private static final int DEFAULT_ROUND_TRIP_MILLIS = 80;

    private final LoopContext context;
    private final ContentionTracker contention;
    private final ConflictWindows windows;
    private final ConflictModes conflictModes;
    private final TailItems items;

    public HotItemPolicy(
            LoopContext context,
            ContentionTracker contention,
            ConflictWindows windows,
            ConflictModes conflictModes,
            TailItems items) {
        this.context = context;
        this.contention = contention;
        this.windows = windows;
        this.conflictModes = conflictModes;
        this.items = items;
    }

    /** Returns the request to vote after all other participants, and opens its conflict windows; or null to vote now. */
    Message.@Nullable DelegationRequest requestDelegation(ShardLeader leader, Message.Prepare prepare) {
        if (prepare.kind() == Message.Prepare.Kind.MUST_VOTE) {
            return null;
        }
        int weight = 0;
        for (int index = 0; index < prepare.operations().size(); index++) {
            weight = Math.max(weight, countRequest(leader, prepare.operations().get(index)));
        }
        if (weight == 0 || hasExclusiveConflict(leader, prepare)) {
            return null;
        }
        for (Operation operation : prepare.operations()) {
            if (!conflictModes.isPipelined(operation.key()) && !KeyLayout.isGlobalEntry(operation.key())) {
                windows.openWindow(operation.key(), prepare.attempt());
            }
            if (items.findConflictingMark(leader, operation) instanceof Vote holder && holder.record != null) {
                holder.record.laterAttempts.add(prepare.attempt());
            }
        }
        return new Message.DelegationRequest(
                prepare.attempt(), leader.getTailPosition(), weight, hasRecordedItem(leader, prepare.operations()));
    }

    /** Returns whether the final {@code prepare} is recorded. Otherwise its participant votes at once, without peers as a last agent. */
    boolean needsRecord(ShardLeader leader, Message.Prepare prepare) {
        Message.Delegation delegation = prepare.delegation();
        if (delegation == null || !leader.retainsVotesAfter(delegation.requestPosition())) {
            return false;
        }
        return prepare.hasPeers()
                ? delegation.peers().orderKey() > RecordQueue.findLastOrderKey(leader, prepare.operations())
                : hasRecordedItem(leader, prepare.operations());
    }

    /** An inherited record shows that cluster version 6 is active, even before this node's map does. */
    private boolean hasRecordedItem(ShardLeader leader, List<Operation> operations) {
        return operations.stream()
                .map(Operation::key)
                .anyMatch(key -> leader.hasRecord(key)
                        || (!conflictModes.isPipelined(key)
                                && contention.findHotItem(key) != null
                                && leader.isVersion6Active()));
    }

    /** Keeps the items hot whose unresolved records the record of {@code operations} is about to follow. */
    void recordAvoidedConflicts(ShardLeader leader, List<Operation> operations) {
        for (Operation operation : operations) {
            Contention hotItem = leader.hasRecord(operation.key()) ? contention.findHotItem(operation.key()) : null;
            if (hotItem != null) {
                contention.recordAvoidedConflict(hotItem);
            }
        }
    }

    /** Keeps the items hot whose uncommitted writes the last agent's {@code vote} follows. */
    void recordFinalVote(Vote vote, List<Operation> operations) {
        for (Operation operation : operations) {
            Contention hotItem = contention.findHotItem(operation.key());
            if (hotItem != null && !vote.leader.isCommitted(hotItem.pipelined.replaceFinalVoteIndex(vote.index))) {
                contention.recordAvoidedConflict(hotItem);
            }
        }
    }

    /** Records the conflicts among {@code reasons}, and returns the delay until the retry of {@code prepare}; 0 without a conflict. */
    int planRetry(ShardLeader leader, Message.Prepare prepare, List<Reason> reasons) {
        boolean takesMarks = prepare.kind() == Message.Prepare.Kind.MUST_VOTE && !prepare.released();
        int delayMillis = 0;
        for (int index = 0; index < reasons.size(); index++) {
            if (reasons.get(index).code() == Reason.Code.CONFLICT) {
                delayMillis = Math.max(
                        delayMillis,
                        planRetry(leader, prepare.operations().get(index), prepare.retryLatencyMillis(), takesMarks));
            }
        }
        return delayMillis;
    }

    /**
     * Records the conflict of {@code operation}, and returns the delay from its evaluation to its retry's.
     *
     * @param measuredMillis 0, or the time that its gateway's transactions usually take, which is also about the duration of a mark
     * @param takesMarks whether its retry will mark the item even if that is hot
     */
    int planRetry(ShardLeader leader, Operation operation, int measuredMillis, boolean takesMarks) {
        int roundTripMillis = measuredMillis == 0 ? DEFAULT_ROUND_TRIP_MILLIS : measuredMillis;
        byte[] key = operation.key();
        boolean isPipelined = conflictModes.isPipelined(key);
        if (isPipelined && WritePrograms.isWrite(operation.program()) && items.hasSharedMark(leader, key)) {
            // A check beside a last agent holds its mark for two round trips.
            contention.reserveForWriter(key, 4 * roundTripMillis);
            context.reachFaultPoint("participant.afterReservation");
            return contention.planRetry(key, 2 * roundTripMillis, 0);
        }
        if (windows.findHolder(key) != null) {
            context.reachFaultPoint("participant.afterWindowConflict");
        }
        int spacingMillis = isPipelined ? 0 : 2 * ConflictWindows.WINDOW_MILLIS;
        return contention.planRetry(
                key, roundTripMillis, takesMarks || operation.entryDigest() != 0 ? roundTripMillis : spacingMillis);
    }

    /** Returns the number of recent requests that a mark of {@code operation} would reject, or 0 if it should take that mark. */
    private int countRequest(ShardLeader leader, Operation operation) {
        byte[] key = operation.key();
        Contention hotItem = contention.findHotItem(key);
        // The predicted index entries of a write would be stale behind a predecessor.
        int weight = hotItem == null || operation.entryDigest() != 0 || KeyLayout.isGlobalEntry(key)
                ? 0
                : hotItem.pipelined.countRequest(
                        WritePrograms.isWrite(operation.program()) || !conflictModes.isPipelined(key));
        return weight == 0 && leader.hasRecord(key) ? 1 : weight;
    }

    /** A writer that overlaps another on an item of an exclusive table is rejected at once. The mark of a record should end long before the writer's own record is evaluated. */
    private boolean hasExclusiveConflict(ShardLeader leader, Message.Prepare prepare) {
        for (Operation operation : prepare.operations()) {
            Position holder = windows.findHolder(operation.key());
            Mark mark = items.findConflictingMark(leader, operation);
            if ((holder != null && !holder.equals(prepare.attempt()))
                    || (mark != null && !mark.isRecorded() && !conflictModes.isPipelined(operation.key()))) {
                return true;
            }
        }
        return false;
    }
}
