package wold.transaction.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.ledger.RecordOrigin;
import wold.load.Refusal;
import wold.runtime.Invariants;
import wold.time.TimestampClock;
import wold.trace.Span;
import wold.trace.SpanRecorder;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.EntryPlan;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.RequestMemory;

/**
 * A coordinator's knowledge of one attempt. It is its own timer task while it is undecided. Each method that changes its
 * phase or its promises checks the protocol's preconditions, and stops the node if they do not hold.
 *
 * <pre>
 * VOTING (at the leader that appended Begin) -> DECIDED -> FINALIZING
 * RECOVERING (at a later leader)             -> DECIDED -> FINALIZING
 * </pre>
 */
public final class Attempt extends ChainedTable.Entry<Attempt> implements Runnable {
    enum Phase {
        VOTING,
        RECOVERING,
        /** Decision is appended. */
        DECIDED,
        /** Decision has committed, and Finalize was sent. Most attempts end without this phase. */
        FINALIZING
    }

    /**
     * The outcomes that the messages sent so far still permit.
     *
     * <pre>
     * OPEN -> RELEASED -> CANCELLING
     * OPEN -> NOTIFIED -> DELEGATED -> CANCELLING, where one of the two middle states can be skipped
     * </pre>
     */
    private enum Commitment {
        OPEN,
        /** A Release was sent, so the attempt never commits. It can still time out. */
        RELEASED,
        /** A notice has promised a commit if certain votes are durable. */
        NOTIFIED,
        /** A final Prepare lets a participant install its vote without a Commit. */
        DELEGATED,
        /** Like RELEASED, but a notice or a delegation forbids a timeout. */
        CANCELLING
    }

    private static final long NO_NOTICE = Long.MIN_VALUE;

    final ShardLeader leader;
    /** The position of the Begin. */
    final long term;

    final long index;
    // The token and the payload digest, without objects that the garbage collector would have to copy.
    private final long tokenHigh;
    private final long tokenLow;
    private final long payloadHigh;
    private final long payloadLow;
    /** False once the ledger or a later attempt answers for the token. */
    boolean ownsToken = true;

    final long startMillis;

    long noticeNanos = NO_NOTICE;
    /** When it sent its first Prepares. */
    long startNanos;
    /** When it last sent a request for a vote that had waited for other votes; initially {@link #startNanos}. */
    long lastRoundNanos;
    /** The shard of the durable vote that arrived last. */
    int lastVoteShard;
    /** The start of the vote timeout: when the coordinator last sent a Prepare that it had delayed itself. */
    long voteTimerStartMillis;
    /** In shard order. */
    final Part[] parts;

    final int[] operationShards;
    private final long[] keyLocators;

    /** Null unless some operations change global index entries. */
    final @Nullable EntryPlan entryPlan;

    private final long originWord;
    private final Consumer<Attempt> check;
    /** The request that started the attempt, until it is answered. */
    @Nullable
    Caller firstCaller;

    List<Caller> otherCallers = List.of();
    /** They have sent this token with another payload, and wait for the Decision. */
    List<Caller> otherPayloadCallers = List.of();
    /** False if an earlier attempt has bound the token, or may have, as for a recovered one. */
    boolean mayFreeToken;
    /** Reads that wait for its votes or its outcome; each returns whether it is answered. Null if there never was one. */
    @Nullable
    List<BooleanSupplier> inspections;

    /** Null unless the phase is VOTING. */
    @Nullable
    OperationList operations;

    /** 0 if an earlier leader appended the Decision. */
    long decisionIndex;

    int timerId;
    boolean watermarkQueued;

    /** Whether it counts toward the window of unfinished writes of its loop. */
    private boolean isInWindow;

    int retryLatencyMillis;
    private Phase phase;

    @Nullable
    Position abandonedAttempt;
    /** Set with the Decision. */
    @Nullable
    Outcome outcome;

    /** Whether it was aborted because it exceeds the size limit with a dropped index. */
    boolean hasDroppedIndex;

    /** That of the request which started it, or the lowest one if it was recovered. */
    long mapVersion = Long.MIN_VALUE;

    boolean reportsTentative;
    private Commitment commitment = Commitment.OPEN;
    /** Null unless a participant has sent a DelegationRequest. */
    @Nullable
    Delegates delegates;

    int retryDelayMillis;
    /** The charge for its operations and the items in its outcome, until it is decided. */
    int reservedBytes;
    /** Null unless it was aborted for a lack of memory or disk space. */
    @Nullable
    Refusal refusal;

    Attempt(ShardLeader leader, Position id, Command.Begin begin, long startMillis, Consumer<Attempt> check) {

        super(hashId(id));
        this.leader = leader;
        term = id.term();
        index = id.index();
        tokenHigh = begin.token().high();
        tokenLow = begin.token().low();
        payloadHigh = begin.payload().high();
        payloadLow = begin.payload().low();
        operationShards = begin.operationShards();
        keyLocators = begin.keyLocators();
        entryPlan = begin.entryPlan();
        originWord = begin.origin().word();
        this.startMillis = startMillis;
        voteTimerStartMillis = startMillis;
        this.check = check;
        phase = term == leader.term ? Phase.VOTING : Phase.RECOVERING;

        parts = createParts(operationShards);
    }

    /** An insertion sort, because the code of {@code Arrays.sort} is cold in the CPU cache and far longer. */
    private static Part[] createParts(int[] operationShards) {
        int[] shards = new int[operationShards.length];
        int partCount = 0;
        for (int shard : operationShards) {
            int insertedShard = shard;
            int partIndex = 0;
            for (; partIndex < partCount && shards[partIndex] != shard; partIndex++) {
                int presentShard = shards[partIndex];
                shards[partIndex] = Math.min(presentShard, insertedShard);
                insertedShard = Math.max(presentShard, insertedShard);
            }
            if (partIndex == partCount) {
                shards[partCount++] = insertedShard;
            }
        }
        Part[] parts = new Part[partCount];
        for (int partIndex = 0; partIndex < partCount; partIndex++) {
            parts[partIndex] = new Part(shards[partIndex]);
        }
        return parts;
    }

    public static int hashId(Position id) {
        // The attempts of a shard get neighbouring slots, which share cache lines.
        return ChainedTable.mixBits(id.shard()) + (int) id.index();
    }

    @Override
    public void run() {
        check.accept(this);
    }

    Position getId() {
        return new Position(leader.shard, term, index);
    }

    void setInWindow(Admission admission, boolean newIsInWindow) {
        if (newIsInWindow != isInWindow) {
            isInWindow = newIsInWindow;
            admission.addUndecided(isInWindow ? 1 : -1);
        }
    }

    boolean hasToken(Digest token) {
        return token.high() == tokenHigh && token.low() == tokenLow;
    }

    /** Call it with the Decision. An attempt that an earlier leader started has no span. */
    void recordSpan(SpanRecorder spans, Outcome decided, long nowNanos) {
        Caller caller = firstCaller;
        if (caller == null) {
            return;
        }
        int awaitedShard = lastVoteShard;
        for (Part part : parts) {
            awaitedShard = part.isDurable() || isPrepareWithheld(part) ? awaitedShard : part.shard;
        }
        Span.Status status = decided instanceof Outcome.Abandoned
                ? Span.Status.ABANDONED
                : decided.isCommitted() ? Span.Status.COMMITTED : Span.Status.CANCELLED;
        long arrivalNanos = caller.arrivalNanos();
        spans.recordSpan(
                tokenHigh,
                (int) payloadLow,
                nowNanos,
                new Span.Coordinator(
                        caller.nodeId(),
                        caller.requestId(),
                        caller.sendCount(),
                        getId().computeTraceId(),
                        status,
                        awaitedShard,
                        SpanRecorder.computeMicros(arrivalNanos, startNanos),
                        SpanRecorder.computeMicros(arrivalNanos, lastRoundNanos),
                        SpanRecorder.computeMicros(arrivalNanos, noticeNanos),
                        SpanRecorder.computeMicros(arrivalNanos, nowNanos)));
    }

    Digest getPayload() {
        return new Digest(payloadHigh, payloadLow);
    }

    boolean isCommitted() {
        return outcome != null && outcome.isCommitted();
    }

    boolean hasCommittedDecision() {
        return outcome != null && leader.isCommitted(decisionIndex);
    }

    /** Reads fields from every cache line of this object. */
    long prefetchFields() {
        return hash + term + payloadLow + (refusal == null ? 0 : 1);
    }

    /** Reads up to three parts, without a loop whose mispredicted exit would keep the cache misses from overlapping. */
    long prefetchParts() {
        return parts[0].prefetchFields()
                + parts[parts.length / 2].prefetchFields()
                + parts[parts.length - 1].prefetchFields();
    }

    /** Returns whether the token is free for another attempt. */
    boolean isAbandoned() {
        return outcome instanceof Outcome.Abandoned && hasCommittedDecision();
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

    /** Call it once the Decision is appended. */
    void answerOtherPayload(Caller caller) {
        if (Objects.requireNonNull(outcome).leavesTokenFree()) {
            leader.awaitCommit(() -> leader.requestRetry(caller, false));
        } else {
            leader.replyAfterCommit(caller, new Result.Mismatch());
        }
    }

    void answerOtherPayloads() {
        if (!otherPayloadCallers.isEmpty()) {
            otherPayloadCallers.forEach(this::answerOtherPayload);
            otherPayloadCallers.clear();
        }
    }

    void answerInspections() {
        if (inspections != null) {
            inspections.removeIf(BooleanSupplier::getAsBoolean);
        }
    }

    /** An outcome that durable votes fixed in this term is final at once; any other, with its Decision. */
    boolean hasFinalOutcome() {
        return (term == leader.term && outcome instanceof Outcome.Final) || hasCommittedDecision();
    }

    /** Returns the participant of {@code shard}, which must be one. */
    Part getPart(int shard) {
        return parts[findPartIndex(shard)];
    }

    OperationList getOperations(Part part) {
        return Objects.requireNonNull(operations).selectShard(operationShards, part.shard);
    }

    Phase getPhase() {
        return phase;
    }

    boolean isReleased() {
        return commitment == Commitment.RELEASED || commitment == Commitment.CANCELLING;
    }

    boolean isNoticeSent() {
        return noticeNanos != NO_NOTICE;
    }

    boolean isDelegated() {
        return commitment == Commitment.DELEGATED;
    }

    private boolean isCommitPromised() {
        return commitment == Commitment.NOTIFIED || isDelegated();
    }

    /** Returns whether a no vote permits a Release. A tentative one can still be lost and replaced by a yes. */
    boolean mayReleaseOn(boolean isVoteDurable) {
        return !isReleased() && (isVoteDurable || !isCommitPromised());
    }

    /** Returns whether the coordinator may still stop waiting for a vote. */
    boolean mayTimeOut() {
        return phase == Phase.VOTING
                && (commitment == Commitment.OPEN || commitment == Commitment.RELEASED)
                && !hasAllDurableVotes();
    }

    void recordVote(Part part, Message.VoteReport report) {
        checkTransition("record a vote", phase == Phase.VOTING && !part.isDurable());
        part.setVoteId(report.voteId());
        part.reasons = report.reasons();
        part.writeUnits = report.writeUnits();
        part.epoch = report.epoch();
        part.timestamp = report.timestamp();
        part.recordCount = report.recordCount();
        lastVoteShard = report.durable() ? part.shard : lastVoteShard;
        part.state = report.durable() ? Part.State.DURABLE : Part.State.TENTATIVE;
        retryDelayMillis = Math.max(retryDelayMillis, report.retryDelayMillis());
    }

    void recordQueryAnswer(Part part, Message.QueryAnswer answer) {
        checkTransition("record the answer to a Query", phase == Phase.RECOVERING && !part.isDurable());
        part.setVoteId(answer.voteId());
        part.reasons = answer.reasons();
        part.writeUnits = answer.writeUnits();
        part.epoch = answer.epoch();
        part.timestamp = answer.timestamp();
        part.recordCount = answer.recordCount();
        part.state = Part.State.DURABLE;
        if (answer.released()) {
            commitment = Commitment.RELEASED;
        }
    }

    void recordRelease() {
        checkTransition("release", phase == Phase.VOTING && (!isCommitPromised() || hasDurableNo()));
        commitment = isNoticeSent() || isDelegated() ? Commitment.CANCELLING : Commitment.RELEASED;
    }

    void recordNotice(boolean isCommit, long nowNanos) {
        checkTransition(
                "send a notice",
                phase == Phase.VOTING && !isNoticeSent() && (isCommit ? !isReleased() : commitment != Commitment.OPEN));
        noticeNanos = nowNanos;
        if (!isDelegated()) {
            commitment = isCommit ? Commitment.NOTIFIED : Commitment.CANCELLING;
        }
    }

    /** From here on, the attempt commits if each delegate casts a durable yes. */
    void recordDelegation() {
        checkTransition(
                "delegate the decision",
                phase == Phase.VOTING
                        && !isReleased()
                        && leader.isCommitted(index)
                        && hasDurableYesVotesExceptDelegates());
        commitment = Commitment.DELEGATED;
    }

    void recordDecision(Outcome newOutcome, long newDecisionIndex) {
        boolean isFixedByVotes = hasAllDurableVotes() && leader.isCommitted(index);
        boolean isPermitted = newOutcome instanceof Outcome.Abandoned
                ? isFixedByVotes || (isReleased() && mayTimeOut())
                : isFixedByVotes
                        && (newOutcome.isCommitted()
                                ? !isReleased() && hasDurableYesVotesExceptDelegates()
                                : hasDurableNo());
        checkTransition("decide", outcome == null && isPermitted);
        enterDecidedPhase(newOutcome, newDecisionIndex);
    }

    /** Adopts the Decision of an earlier leader. */
    void restoreDecision(Command.Decision decision) {
        checkTransition("restore a Decision", phase == Phase.RECOVERING);
        enterDecidedPhase(Outcome.decode(decision.outcome()), 0);
        restoreVotes(decision);
    }

    void startFinalizing() {
        checkTransition("send Finalize", hasCommittedDecision());
        phase = Phase.FINALIZING;
    }

    private void enterDecidedPhase(Outcome newOutcome, long newDecisionIndex) {
        outcome = newOutcome;
        decisionIndex = newDecisionIndex;
        phase = Phase.DECIDED;
        operations = null;
        delegates = null;
    }

    private void checkTransition(String action, boolean isLegal) {
        if (!isLegal) {
            throw Invariants.createViolation(
                    "attempt=%s cannot %s: phase=%s, beginCommitted=%b, commitment=%s, voteIds=%s, allDurable=%b",
                    getId(), action, phase, leader.isCommitted(index), commitment, listVoteIds(), hasAllDurableVotes());
        }
    }

    /** Returns whether every participant has cast a durable yes, or awaits its final Prepare. */
    boolean hasDurableYesVotesExceptDelegates() {
        for (Part part : parts) {
            if (!awaitsFinalPrepare(part) && !(part.isDurable() && part.voteIndex != 0 && part.reasons.isEmpty())) {
                return false;
            }
        }
        return true;
    }

    private boolean hasDurableNo() {
        for (Part part : parts) {
            if (part.isDurable() && !part.reasons.isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code part} has no vote, and its next Prepare waits for the votes of others. */
    boolean isPrepareWithheld(Part part) {
        return part.state == Part.State.WITHHELD || awaitsFinalPrepare(part);
    }

    private boolean awaitsFinalPrepare(Part part) {
        return delegates != null && delegates.awaitsFinalPrepare(part);
    }

    /** Returns the origin of Begin with the highest epoch, because only the ledger record has the final one. */
    RecordOrigin getOrigin() {
        return new RecordOrigin(originWord).withEpoch(Integer.MAX_VALUE);
    }

    /** Returns the highest snapshot epoch of Begin and the votes held now. Every message that lets a vote install carries it. */
    int getEpoch() {
        int epoch = leader.getEpoch(index);
        for (Part part : parts) {
            epoch = Math.max(epoch, part.epoch);
        }
        return epoch;
    }

    /** Returns the highest timestamp of the votes held now, which is the commit timestamp if they commit. */
    long getTimestamp() {
        long timestamp = TimestampClock.NO_TIMESTAMP;
        for (Part part : parts) {
            timestamp = Math.max(timestamp, part.timestamp);
        }
        return timestamp;
    }

    /** Returns the number of stream records of the votes held now. */
    int getRecordCount() {
        int recordCount = 0;
        for (Part part : parts) {
            recordCount += part.recordCount;
        }
        return recordCount;
    }

    boolean hasAllDurableVotes() {
        for (Part part : parts) {
            if (!part.isDurable()) {
                return false;
            }
        }
        return true;
    }

    /** Returns the outcome that the votes held now give if they are durable. */
    Outcome computeOutcome() {
        boolean rejected = false;
        boolean hasUnits = false;
        for (Part part : parts) {
            if (part.voteIndex == 0 || part.reasons.contains(Reason.WRONG_SHARD)) {
                return createAbandonment();
            }
            rejected |= !part.reasons.isEmpty();
            hasUnits |= !part.writeUnits.isEmpty();
        }
        if (rejected) {
            var cancelled = new Result.Cancelled(mergeReasons(), -1);
            // The id of a dropped table may come from an outdated catalog, which must not decide the token.
            // The vote of a released attempt can be a no without a reason.
            return cancelled.reasons().stream().allMatch(Reason.NONE::equals)
                            || cancelled.hasDeletedTable()
                            || cancelled.hasCode(Reason.Code.STALE_ENTRIES)
                    ? createAbandonment()
                    : new Outcome.Final(cancelled);
        }
        if (isReleased()) {
            return createAbandonment();
        }
        if (entryPlan != null && entryPlan.plainResult() != null) {
            return new Outcome.Final(entryPlan.plainResult());
        }
        return hasUnits ? new Outcome.Final(new Result.Committed(mergeWriteUnits())) : Outcome.Final.COMMITTED;
    }

    Outcome createAbandonment() {
        return new Outcome.Abandoned(
                getId(),
                !mayFreeToken
                        || (!hasDroppedIndex
                                && Arrays.stream(parts)
                                        .noneMatch(part -> part.reasons.contains(Reason.TABLE_DELETED))));
    }

    private List<Integer> mergeWriteUnits() {
        List<Integer> units = new ArrayList<>();
        int[] nextIndexes = new int[parts.length];
        int actionCount = operationShards.length
                - (entryPlan == null ? 0 : entryPlan.actionIndexes().size());
        for (int actionIndex = 0; actionIndex < actionCount; actionIndex++) {
            int partIndex = findPartIndex(operationShards[actionIndex]);
            List<Integer> partUnits = parts[partIndex].writeUnits;
            units.add(partUnits.isEmpty() ? 1 : partUnits.get(nextIndexes[partIndex]++));
        }
        for (int partIndex = 0; partIndex < parts.length; partIndex++) {
            parts[partIndex].writeUnits.stream().skip(nextIndexes[partIndex]).forEach(units::add);
        }
        return units;
    }

    /** Returns the vote ids held now, in participant order. */
    List<Position> listVoteIds() {
        List<Position> voteIds = new ArrayList<>(parts.length + 1);
        for (Part part : parts) {
            if (part.voteIndex != 0) {
                voteIds.add(new Position(part.shard, part.voteTerm, part.voteIndex));
            }
        }
        return voteIds;
    }

    /** Returns the vote ids as a Decision stores them: none unless {@code isCommit}. */
    byte[] encodeVoteIds(boolean isCommit, ByteWriter scratch) {
        scratch.truncate(0);
        for (int partIndex = 0; isCommit && partIndex < parts.length; partIndex++) {
            scratch.writeVarint(parts[partIndex].voteTerm).writeVarint(parts[partIndex].voteIndex);
        }
        return scratch.toByteArray();
    }

    private void restoreVotes(Command.Decision decision) {
        ByteReader reader = new ByteReader(decision.voteIds());
        for (int partIndex = 0; reader.hasRemaining(); partIndex++) {
            parts[partIndex].voteTerm = reader.readVarlong();
            parts[partIndex].voteIndex = reader.readVarlong();
            parts[partIndex].epoch = decision.epoch();
            parts[partIndex].timestamp = decision.timestamp();
            parts[partIndex].recordCount = partIndex == 0 ? decision.recordCount() : 0;
        }
    }

    /** Adds the retry delay, which belongs to this attempt's first reply and not to the ledger. */
    Result addRetryDelay(Result result) {
        return retryDelayMillis > 0 && result instanceof Result.Cancelled cancelled
                ? new Result.Cancelled(cancelled.reasons(), retryDelayMillis)
                : result;
    }

    List<Reason> mergeReasons() {
        List<Reason> reasons = new ArrayList<>();
        int[] nextReasonIndexes = new int[parts.length];
        for (int shard : operationShards) {
            int partIndex = findPartIndex(shard);
            List<Reason> partReasons = parts[partIndex].reasons;
            reasons.add(partReasons.isEmpty() ? Reason.NONE : partReasons.get(nextReasonIndexes[partIndex]++));
        }
        if (entryPlan != null || reasons.contains(Reason.STALE_ENTRIES)) {
            reasons =
                    Objects.requireNonNullElse(entryPlan, EntryPlan.NO_ENTRIES).foldReasons(reasons);
        }
        for (int actionIndex = 0; actionIndex < keyLocators.length; actionIndex++) {
            if (reasons.get(actionIndex).code() != Reason.Code.NONE) {
                reasons.set(actionIndex, reasons.get(actionIndex).withKeyLocator(keyLocators[actionIndex]));
            }
        }
        return reasons;
    }

    /** A later leader does not know the item of a plain write, so a split copies that record regardless of its range. */
    byte[] encodeOutcome(Outcome outcome) {
        if (entryPlan == null || entryPlan.plainResult() == null) {
            return outcome instanceof Outcome.Final(Result.Committed _)
                    ? outcome.encode()
                    : leader.encodeOutcome(outcome, KeyLayout.getTokenHash(new Digest(tokenHigh, tokenLow)));
        }
        return operations == null ? outcome.encode() : leader.encodeOutcome(outcome, (int) operations.getKeyPrefix(0));
    }

    private int findPartIndex(int shard) {
        int partIndex = 0;
        while (parts[partIndex].shard != shard) {
            partIndex++;
        }
        return partIndex;
    }

    long sumReportedBytes() {
        long byteCount = 0;
        for (Part part : parts) {
            byteCount += part.reportedBytes;
        }
        return byteCount;
    }

    void setReservedBytes(RequestMemory memory, int byteCount) {
        memory.releaseWrite(reservedBytes);
        memory.reserveWrite(byteCount);
        reservedBytes = byteCount;
    }
}
