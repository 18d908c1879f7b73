package wold.transaction.participant;

import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.contention.ItemKey;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;

/**
 * A participant's choices for contended items: when to vote later, and when a rejected writer should retry. No safety
 * rule depends on them.
 */
final class HotItemPolicy {
    private static final int CLOCK_MICROS_MASK = (1 << 28) - 1;
    /** A longer deferral was measured across a pause, or by another leader's clock. */
    private static final int MAX_DEFERRAL_MICROS = 500_000;

    private final LoopServices services;
    private final TailItems items;

    HotItemPolicy(LoopServices services, TailItems items) {
        this.services = services;
        this.items = items;
    }

    @Nullable
    Contention findFirstHotItem(Message.Prepare prepare) {
        Contention hotItem = null;
        for (int index = 0; hotItem == null && index < prepare.operations().size(); index++) {
            hotItem = services.contention.findHotItem(
                    prepare.operations().get(index).key());
        }
        return hotItem;
    }

    /** Returns the answer to send instead of a vote, or null to vote now. */
    Message.@Nullable ParticipantMessage createAnswerWithoutVote(ShardLeader leader, Message.Prepare prepare) {
        if (prepare.kind() == Message.Prepare.Kind.MUST_VOTE) {
            return null;
        }
        int weight = 0;
        Contention exclusiveItem = null;
        Mark exclusiveItemMark = null;
        for (Operation operation : prepare.operations()) {
            Contention hotItem = services.contention.findHotItem(operation.key());
            if (hotItem != null && services.conflictModes.isPipelined(operation.key())) {
                weight = Math.max(weight, hotItem.pipelined.countRequest(WritePrograms.isWrite(operation.program())));
            } else if (hotItem != null && exclusiveItem == null) {
                exclusiveItem = hotItem;
                exclusiveItemMark = items.findConflictingMark(leader, operation);
            }
        }
        if (weight > 0) {
            return hasExclusiveConflict(leader, prepare)
                    ? null
                    : new Message.DelegationRequest(prepare.attempt(), leader.getTailPosition(), weight);
        }
        boolean defers = exclusiveItem != null
                && prepare.kind() == Message.Prepare.Kind.FIRST
                && !(exclusiveItemMark == null && services.contention.isUrgent(exclusiveItem, prepare.writerId()))
                && services.contention.shouldDefer(
                        exclusiveItem,
                        exclusiveItemMark == null
                                ? OptionalLong.empty()
                                : OptionalLong.of(exclusiveItemMark.createdNanos));
        return defers ? new Message.Deferral(prepare.attempt(), leader.shard, getClockMicros()) : null;
    }

    /** Updates the estimates with the new {@code vote}, and sets its retry delay if it reports a conflict. */
    void recordVote(Vote vote, Message.Prepare prepare) {
        double deferralMillis = vote.hotItem == null ? 0 : measureDeferralMillis(prepare);
        if (deferralMillis > 0) {
            services.contention.recordDeferral(deferralMillis);
        }
        if (vote.hotItem != null && vote.isPending() && services.contention.hasBacklog(vote.hotItem)) {
            services.priorityPath.accept(vote.leader.shard);
            services.reachFaultPoint("participant.afterPriorityRequest");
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
        for (int index = 0; vote.installedAtOnce && index < vote.itemCount; index++) {
            Contention hotItem = services.contention.findHotItem(
                    prepare.operations().get(index).key());
            if (hotItem != null && !vote.leader.isCommitted(hotItem.pipelined.replaceFinalVoteIndex(vote.index))) {
                services.contention.recordAvoidedConflict(hotItem);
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
        long markNanos = mark == null ? services.markClock.getNanos() : mark.createdNanos;
        boolean needsSlot = !services.conflictModes.isPipelined(operation.key());
        if (!needsSlot && WritePrograms.isWrite(operation.program())) {
            needsSlot = writer.marksPipelinedItems;
            if (items.hasSharedMark(leader, operation.key())) {
                services.contention.reserveForWriter(key, writer.retryLatencyMillis);
                services.reachFaultPoint("participant.afterReservation");
            }
        }
        return needsSlot
                ? services.contention.assignSlot(
                        key, markNanos, writer.retryLatencyMillis, writer.id, writer.deferralMillis, writer.hotItem)
                : services.contention.planRetryAfterMark(key, markNanos);
    }

    /** A writer that overlaps another on an item of an exclusive table is rejected at once, not one round trip later. */
    private boolean hasExclusiveConflict(ShardLeader leader, Message.Prepare prepare) {
        for (Operation operation : prepare.operations()) {
            if (!services.conflictModes.isPipelined(operation.key())
                    && items.findConflictingMark(leader, operation) != null) {
                return true;
            }
        }
        return false;
    }

    /** Never returns 0. */
    private int getClockMicros() {
        return ((int) (services.markClock.getNanos() / 1_000) & CLOCK_MICROS_MASK) | 1;
    }

    /** Returns 0 if {@code prepare} answers no Deferral. */
    private double measureDeferralMillis(Message.Prepare prepare) {
        int micros = (getClockMicros() - prepare.deferralMicros()) & CLOCK_MICROS_MASK;
        return prepare.deferralMicros() != 0 && micros <= MAX_DEFERRAL_MICROS ? micros / 1e3 : 0;
    }
}
