package wold.transaction.participant;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.runtime.LoopContext;
import wold.transaction.contention.ConflictModes;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.contention.DeferredPrepares;
import wold.transaction.contention.ItemKey;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;

/**
 * A participant's choices for contended items: when to vote later, and when a rejected writer should retry. No safety
 * rule depends on them.
 */
public final class HotItemPolicy {
    private final LoopContext context;
    private final BatchClock markClock;
    private final ContentionTracker contention;
    private final DeferredPrepares deferrals;
    private final RequestMemory memory;
    private final ConflictModes conflictModes;
    private final TailItems items;
    /** For how long the Prepare that is being evaluated was deferred. */
    private double deferralMillis;

    public HotItemPolicy(
            LoopContext context,
            BatchClock markClock,
            ContentionTracker contention,
            DeferredPrepares deferrals,
            RequestMemory memory,
            ConflictModes conflictModes,
            TailItems items) {
        this.context = context;
        this.markClock = markClock;
        this.contention = contention;
        this.deferrals = deferrals;
        this.memory = memory;
        this.conflictModes = conflictModes;
        this.items = items;
    }

    @Nullable
    Contention findFirstHotItem(Message.Prepare prepare) {
        Contention hotItem = null;
        for (int index = 0; hotItem == null && index < prepare.operations().size(); index++) {
            hotItem = contention.findHotItem(prepare.operations().get(index).key());
        }
        return hotItem;
    }

    /** Returns the answer to send instead of a vote, or null to vote now. */
    Message.@Nullable ParticipantMessage createAnswerWithoutVote(ShardLeader leader, Message.Prepare prepare) {
        if (prepare.kind() == Message.Prepare.Kind.MUST_VOTE) {
            return null;
        }
        int weight = 0;

        for (Operation operation : prepare.operations()) {
            Contention hotItem = contention.findHotItem(operation.key());
            if (hotItem != null && isPipelined(operation)) {
                weight = Math.max(weight, hotItem.pipelined.countRequest(WritePrograms.isWrite(operation.program())));
            }
        }
        return weight == 0 || hasExclusiveConflict(leader, prepare)
                ? null
                : new Message.DelegationRequest(prepare.attempt(), leader.getTailPosition(), weight);
    }

    /** Returns false if {@code prepare} is to be evaluated now. Otherwise it runs {@code evaluate} later. */
    boolean deferPrepare(ShardLeader leader, Message.Prepare prepare, Runnable evaluate) {
        Operation operation = findDeferrableOperation(prepare);
        if (operation == null) {
            return false;
        }
        Contention hotItem = Objects.requireNonNull(contention.findHotItem(operation.key()));
        Mark mark = items.findConflictingMark(leader, operation);
        long delayNanos = contention.computeDeferralNanos(
                hotItem, prepare.writerId(), mark == null ? OptionalLong.empty() : OptionalLong.of(mark.createdNanos));
        int requestBytes = PayloadSizes.getOperationBytes(prepare.operations());
        if (delayNanos == 0 || memory.getWriteBudget(requestBytes).isExhausted()) {
            return false;
        }
        memory.reserveWrite(requestBytes);
        long arrivalNanos = markClock.getNanos();
        deferrals.addPrepare(delayNanos, contention.hasBacklog(hotItem, delayNanos), () -> {
            memory.releaseWrite(requestBytes);
            deferralMillis = (markClock.getNanos() - arrivalNanos) / 1e6;
            evaluate.run();
            deferralMillis = 0;
        });
        context.reachFaultPoint("participant.afterDeferral");
        return true;
    }

    /** Returns whether the coordinator needs the tentative {@code vote} for a ConditionalCommit. */
    boolean awaitsConditionalCommit(Vote vote, Message.Prepare prepare) {
        return vote.hotItem != null && findDeferrableOperation(prepare) != null;
    }

    /** Returns the first operation of a first Prepare on a hot item of an exclusive table. */
    private @Nullable Operation findDeferrableOperation(Message.Prepare prepare) {
        List<Operation> operations = prepare.operations();
        for (int index = 0; prepare.kind() == Message.Prepare.Kind.FIRST && index < operations.size(); index++) {
            byte[] key = operations.get(index).key();
            if (contention.findHotItem(key) != null && !isPipelined(operations.get(index))) {
                return operations.get(index);
            }
        }
        return null;
    }

    /** Updates the estimates with the new {@code vote}, and sets its retry delay if it reports a conflict. */
    void recordVote(Vote vote, Message.Prepare prepare) {
        if (vote.isPending() && awaitsConditionalCommit(vote, prepare)) {
            Contention markedItem = Objects.requireNonNull(vote.hotItem);
            vote.leader.awaitCommit(vote.index, contention.trackMark(markedItem, vote.createdNanos));
        }
        if (vote.hotItem != null && vote.isPending()) {
            contention.requestPriority(vote.leader.shard, vote.hotItem);
            context.reachFaultPoint("participant.afterPriorityRequest");
        }
        for (int index = 0; index < vote.reasons.size(); index++) {
            if (vote.reasons.get(index).code() == Reason.Code.CONFLICT) {
                var writer = new RejectedWriter(
                        prepare.writerId(),
                        prepare.retryLatencyMillis(),
                        deferralMillis,
                        prepare.kind() == Message.Prepare.Kind.MUST_VOTE && !prepare.released(),
                        vote.hotItem);
                vote.slotDelayMillis = Math.max(
                        vote.slotDelayMillis,
                        planRetry(vote.leader, prepare.operations().get(index), writer));
            }
        }
        for (int index = 0; vote.installedAtOnce && index < prepare.operations().size(); index++) {
            Contention hotItem =
                    contention.findHotItem(prepare.operations().get(index).key());
            if (hotItem != null && !vote.leader.isCommitted(hotItem.pipelined.replaceFinalVoteIndex(vote.index))) {
                contention.recordAvoidedConflict(hotItem);
            }
        }
    }

    /** Records the conflict of a plain write, and returns the delay from its evaluation to its retry's. */
    int planPlainRetry(ShardLeader leader, Request.Write write) {
        Operation operation = write.operation();
        return planRetry(
                leader,
                operation,
                new RejectedWriter(Arrays.hashCode(operation.program()), write.roundTripMillis(), 0, false, null));
    }

    /**
     * The sender of an operation that met a conflict.
     *
     * @param marksPipelinedItems whether its retry will mark a hot pipelined item, because that is not at its last agent
     */
    private record RejectedWriter(
            int id,
            int retryLatencyMillis,
            double deferralMillis,
            boolean marksPipelinedItems,
            @Nullable Contention hotItem) {}

    /** Records the conflict of {@code operation}, and returns the delay from its evaluation to its retry's. */
    private int planRetry(ShardLeader leader, Operation operation, RejectedWriter writer) {
        var key = new ItemKey(operation.key());
        // A reservation rejects an operation without a mark.
        Mark mark = items.findConflictingMark(leader, operation);
        long markNanos = mark == null ? markClock.getNanos() : mark.createdNanos;
        boolean needsSlot = !isPipelined(operation);
        if (conflictModes.isPipelined(operation.key()) && WritePrograms.isWrite(operation.program())) {
            needsSlot |= writer.marksPipelinedItems;
            if (items.hasSharedMark(leader, operation.key())) {
                contention.reserveForWriter(key, writer.retryLatencyMillis);
                context.reachFaultPoint("participant.afterReservation");
            }
        }
        return needsSlot
                ? contention.assignSlot(
                        key, markNanos, writer.retryLatencyMillis, writer.id, writer.deferralMillis, writer.hotItem)
                : contention.planRetryAfterMark(key, markNanos);
    }

    /** A write that changes a global index takes the exclusive path in any table. */
    private boolean isPipelined(Operation operation) {
        return conflictModes.isPipelined(operation.key()) && operation.entryDigest() == 0;
    }

    /** A writer that overlaps another on an item of an exclusive table is rejected at once, not one round trip later. */
    private boolean hasExclusiveConflict(ShardLeader leader, Message.Prepare prepare) {
        for (Operation operation : prepare.operations()) {
            if (!conflictModes.isPipelined(operation.key()) && items.findConflictingMark(leader, operation) != null) {
                return true;
            }
        }
        return false;
    }
}
