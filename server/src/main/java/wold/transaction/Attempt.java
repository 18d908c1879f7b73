package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.PeerStatus;

/**
 * A coordinator's knowledge of one attempt. It starts in VOTING at the leader that appended its Begin, or in RECOVERING
 * at a later one, and continues through DECIDED, FINALIZING and ENDING to ENDED.
 */
final class Attempt {
    enum Phase {
        VOTING,
        RECOVERING,
        /** Decision is appended. */
        DECIDED,
        /** Decision has committed. */
        FINALIZING,
        /** End is appended. */
        ENDING,
        ENDED
    }

    /** One participant. */
    static final class Part {
        final int shard;
        List<Operation> operations = List.of();

        @Nullable
        Position voteId;
        /** Empty for a yes vote. */
        List<Reason> reasons = List.of();
        /** Whether the answer that the current phase waits for has arrived. */
        boolean answered;
        /** Whether its Prepare waits for the tentative vote of an earlier participant with a hot item. */
        boolean deferred;

        int lastTargetId = PeerStatus.NO_NODE;
        long lastSendMillis;

        Part(int shard) {
            this.shard = shard;
        }
    }

    final Position id;
    final Command.Begin begin;
    final long startMillis;
    /** In shard order. */
    final List<Part> parts = new ArrayList<>(4);

    final List<Caller> callers = new ArrayList<>(1);
    Phase phase;

    @Nullable
    Position voidAttempt;
    /** Set with the Decision. */
    @Nullable
    Outcome outcome;

    boolean beginCommitted;
    boolean reportsTentative;
    /** Whether any Release was sent, after which the attempt never commits. */
    boolean released;

    boolean noticeSent;
    boolean committedNoticeSent;
    int slotDelayMillis;

    Attempt(Position id, Command.Begin begin, Phase phase, long startMillis) {
        this.id = id;
        this.begin = begin;
        this.phase = phase;
        this.startMillis = startMillis;
        for (int shard : begin.operationShards()) {
            int index = findInsertionIndex(shard);
            if (index == parts.size() || parts.get(index).shard != shard) {
                parts.add(index, new Part(shard));
            }
        }
    }

    /** Returns the participant of {@code shard}, which must be one. */
    Part getPart(int shard) {
        return parts.get(findInsertionIndex(shard));
    }

    void assignOperations(List<Operation> operations) {
        for (Part part : parts) {
            part.operations = new ArrayList<>(2);
        }
        for (int index = 0; index < operations.size(); index++) {
            getPart(begin.operationShards()[index]).operations.add(operations.get(index));
        }
    }

    /** Enters a phase that waits for a new answer from each participant. */
    void enterPhase(Phase nextPhase) {
        phase = nextPhase;
        for (Part part : parts) {
            part.answered = false;
            part.operations = List.of();
        }
    }

    boolean hasAllAnswers() {
        for (Part part : parts) {
            if (!part.answered) {
                return false;
            }
        }
        return true;
    }

    /** Returns the outcome that the votes held now give if they are durable. */
    Outcome computeOutcome() {
        boolean rejected = false;
        for (Part part : parts) {
            if (part.voteId == null) {
                return new Outcome.Voided(id);
            }
            rejected |= !part.reasons.isEmpty();
        }
        if (rejected) {
            return new Outcome.Final(new Result.Cancelled(mergeReasons(), -1));
        }
        return released ? new Outcome.Voided(id) : Outcome.Final.COMMITTED;
    }

    /** Returns the vote ids held now, in participant order. */
    List<Position> listVoteIds() {
        List<Position> voteIds = new ArrayList<>(parts.size() + 1);
        for (Part part : parts) {
            if (part.voteId != null) {
                voteIds.add(part.voteId);
            }
        }
        return voteIds;
    }

    /** Adds the retry slot, which belongs to this attempt's first reply and not to the ledger. */
    Result addRetrySlot(Result result) {
        return ProtocolSteps.STORM_CONTROL && slotDelayMillis > 0 && result instanceof Result.Cancelled cancelled
                ? new Result.Cancelled(cancelled.reasons(), slotDelayMillis)
                : result;
    }

    private List<Reason> mergeReasons() {
        List<Reason> reasons = new ArrayList<>();
        int[] nextReasonIndexes = new int[parts.size()];
        for (int shard : begin.operationShards()) {
            int partIndex = findInsertionIndex(shard);
            List<Reason> partReasons = parts.get(partIndex).reasons;
            reasons.add(partReasons.isEmpty() ? Reason.NONE : partReasons.get(nextReasonIndexes[partIndex]++));
        }
        return reasons;
    }

    private int findInsertionIndex(int shard) {
        int index = 0;
        while (index < parts.size() && parts.get(index).shard < shard) {
            index++;
        }
        return index;
    }
}
