package wold.transaction;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.runtime.PeerStatus;

/**
 * A coordinator's knowledge of one attempt. It starts in VOTING at the leader that appended its Begin, or in RECOVERING
 * at a later one, and continues through DECIDED and FINALIZING to ENDED. It is its own timer task.
 */
final class Attempt extends ChainedTable.Entry<Attempt> implements Runnable {
    enum Phase {
        VOTING,
        RECOVERING,
        /** Decision is appended. */
        DECIDED,
        /** Decision has committed. */
        FINALIZING,
        /** End is appended. */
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

    /** The attempt as an element of the table by token. */
    static final class TokenEntry extends ChainedTable.Entry<TokenEntry> {
        final Digest token;
        final Attempt attempt;

        TokenEntry(int hash, Digest token, Attempt attempt) {
            super(hash);
            this.token = token;
            this.attempt = attempt;
        }
    }

    final ShardLeader leader;
    /** The position of the Begin. */
    final long term;

    final long index;
    final Digest payload;
    final TokenEntry tokenEntry;
    final long startMillis;
    /** In shard order. */
    final Part[] parts;

    private final int[] operationShards;
    private final Consumer<Attempt> check;
    /** The request that started the attempt, until it is answered. */
    @Nullable
    Caller firstCaller;

    List<Caller> otherCallers = List.of();
    long endIndex;

    int retryTravelMillis;
    Phase phase;

    @Nullable
    Position voidAttempt;
    /** Set with the Decision. */
    @Nullable
    Outcome outcome;

    boolean reportsTentative;
    /** Whether any Release was sent, after which the attempt never commits. */
    boolean released;

    boolean noticeSent;
    boolean committedNoticeSent;
    int slotDelayMillis;

    Attempt(
            ShardLeader leader,
            Position id,
            Command.Begin begin,
            int tokenHash,
            long startMillis,
            Consumer<Attempt> check) {
        super(hashId(id));
        this.leader = leader;
        term = id.term();
        index = id.index();
        payload = begin.payload();
        operationShards = begin.operationShards();
        this.startMillis = startMillis;
        this.check = check;
        phase = term == leader.term ? Phase.VOTING : Phase.RECOVERING;
        tokenEntry = new TokenEntry(tokenHash, begin.token(), this);
        int[] shards = operationShards.clone();
        Arrays.sort(shards);
        int partCount = 0;
        for (int shard : shards) {
            if (partCount == 0 || shards[partCount - 1] != shard) {
                shards[partCount++] = shard;
            }
        }
        parts = new Part[partCount];
        Arrays.setAll(parts, partIndex -> new Part(shards[partIndex]));
    }

    static int hashId(Position id) {
        return ChainedTable.mixBits(id.index() ^ (long) id.shard() << 32);
    }

    @Override
    public void run() {
        check.accept(this);
    }

    Position getId() {
        return new Position(leader.shard, term, index);
    }

    boolean isCommitted() {
        return outcome != null && outcome.isCommitted();
    }

    boolean hasCommittedDecision() {
        return phase == Phase.FINALIZING || phase == Phase.ENDED;
    }

    /** Returns whether the token is free for another attempt. */
    boolean isVoid() {
        return outcome instanceof Outcome.Voided && hasCommittedDecision();
    }

    /** Removes every waiting caller and passes it to {@code answer}. */
    void answerCallers(Consumer<Caller> answer) {
        if (firstCaller != null) {
            answer.accept(firstCaller);
            firstCaller = null;
        }
        otherCallers.forEach(answer);
        otherCallers = List.of();
    }

    /** Returns the participant of {@code shard}, which must be one. */
    Part getPart(int shard) {
        return parts[findPartIndex(shard)];
    }

    void assignOperations(List<Operation> operations) {
        for (Part part : parts) {
            part.operations = new ArrayList<>(2);
        }
        for (int operationIndex = 0; operationIndex < operations.size(); operationIndex++) {
            getPart(operationShards[operationIndex]).operations.add(operations.get(operationIndex));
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
                return new Outcome.Voided(getId());
            }
            rejected |= !part.reasons.isEmpty();
        }
        if (rejected) {
            return new Outcome.Final(new Result.Cancelled(mergeReasons(), -1));
        }
        return released ? new Outcome.Voided(getId()) : Outcome.Final.COMMITTED;
    }

    /** Returns the vote ids held now, in participant order. */
    List<Position> listVoteIds() {
        List<Position> voteIds = new ArrayList<>(parts.length + 1);
        for (Part part : parts) {
            if (part.voteId != null) {
                voteIds.add(part.voteId);
            }
        }
        return voteIds;
    }

    /** Adds the retry slot, which belongs to this attempt's first reply and not to the ledger. */
    Result addRetrySlot(Result result) {
        return slotDelayMillis > 0 && result instanceof Result.Cancelled cancelled
                ? new Result.Cancelled(cancelled.reasons(), slotDelayMillis)
                : result;
    }

    private List<Reason> mergeReasons() {
        List<Reason> reasons = new ArrayList<>();
        int[] nextReasonIndexes = new int[parts.length];
        for (int shard : operationShards) {
            int partIndex = findPartIndex(shard);
            List<Reason> partReasons = parts[partIndex].reasons;
            reasons.add(partReasons.isEmpty() ? Reason.NONE : partReasons.get(nextReasonIndexes[partIndex]++));
        }
        return reasons;
    }

    private int findPartIndex(int shard) {
        int partIndex = 0;
        while (parts[partIndex].shard != shard) {
            partIndex++;
        }
        return partIndex;
    }
}
