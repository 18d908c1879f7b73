package wold.transaction.participant;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.routing.Router;
import wold.runtime.Generations;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.time.TimerWheel;
import wold.transaction.contention.ConflictWindows;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.Watermarks;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;

/**
 * A client can have an outcome, and its next write can arrive, before Resolve has cleared the marks. So a conflict with
 * such a mark is reported only if a query proves that no client had the outcome when the write was sent. No safety rule depends
 * on this.
 */
public final class OutcomeQueries {
    /** Covers the coordinator's round trip to a gateway in another site. */
    private static final int TIMEOUT_MILLIS = 100;

    /** The result of {@link #checkConflicts}. */
    enum Status {
        /** The writer overlaps a holder of each marked item. */
        PROVEN,
        /** The writer is evaluated again after its queries. */
        QUERIED,
        /** A holder may have been reported, so the writer must get neither an outcome nor a mark. */
        UNKNOWN
    }

    private record Writer(int queryId, long sendNanos, Runnable answerHandler) {}

    /** The queries about one vote. */
    static final class State {
        private final List<Writer> writers = new ArrayList<>();
        private int lastQueryId;

        /** The latest time at which no client had the outcome, according to the answers. */
        private long unreportedNanos = Long.MIN_VALUE;
    }

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final BatchClock markClock;
    private final Admission admission;
    private final Watermarks watermarks;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final TailItems items;
    private final ConflictWindows windows;

    /** By coordinator shard, the highest qualified index of an attempt that is finished, or may have finished under an earlier leader. */
    private final Long2LongHashMap finishedIndexByShard = new Long2LongHashMap(0);

    /** The send time of the writer that is evaluated after all its queries have ended. */
    private @Nullable Long retrySendNanos;

    public OutcomeQueries(
            LoopContext context,
            Router router,
            TimerWheel timers,
            BatchClock markClock,
            Admission admission,
            Watermarks watermarks,
            RequestMemory memory,
            MessageSender sender,
            TailItems items,
            ConflictWindows windows) {
        this.windows = windows;
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.markClock = markClock;
        this.admission = admission;
        this.watermarks = watermarks;
        this.memory = memory;
        this.sender = sender;
        this.items = items;
    }

    /** A delayed copy of the attempt's Prepare can mark its items again, before any watermark covers it. */
    void recordFinishedAttempt(Position attempt) {
        long index = Generations.qualifyIndex(attempt.term(), attempt.index());
        if (index > finishedIndexByShard.get(attempt.shard())) {
            finishedIndexByShard.put(attempt.shard(), index);
        }
    }

    /** If {@code prepare} was sent before the leader's term, the messages that finished its attempt may have gone to an earlier leader. */
    void recordPrepare(ShardLeader leader, Message.Prepare prepare) {
        if (prepare.abandonedAttempt() != null) {
            recordFinishedAttempt(prepare.abandonedAttempt());
        }
        if (prepare.sendMillis() == 0 || leader.hasBegunAfter(prepare.sendMillis(), timers)) {
            recordFinishedAttempt(prepare.attempt());
        }
    }

    /** Returns a lower bound of the delay on the path between this node, {@code coordinatorId} and {@code gatewayId}, if any. */
    long computePathDelayNanos(int coordinatorId, int gatewayId) {
        long coordinatorNanos = router.getSiteDelayNanos(coordinatorId);
        // The triangle inequality bounds the delay between the two other nodes.
        return gatewayId == PeerStatus.NO_NODE
                ? coordinatorNanos
                : coordinatorNanos + Math.abs(router.getSiteDelayNanos(gatewayId) - coordinatorNanos);
    }

    /**
     * Checks the marks that reject {@code operations}. It runs {@code retry} later if it returns {@link Status#QUERIED}.
     *
     * @param minAgeNanos a lower bound of the time since the client sent the request
     */
    Status checkConflicts(ShardLeader leader, List<Operation> operations, long minAgeNanos, Runnable retry) {
        for (Operation operation : operations) {
            Position holder = windows.findHolder(operation.key());
            if (holder != null && mayHaveFinished(holder)) {
                return Status.UNKNOWN;
            }
        }
        long sendNanos = retrySendNanos == null ? markClock.getNanos() - minAgeNanos : retrySendNanos;
        List<Vote> votes = listQueriedVotes(leader, operations, sendNanos);
        if (votes.isEmpty()) {
            return Status.PROVEN;
        }
        int requestBytes = PayloadSizes.getOperationBytes(operations);
        if (retrySendNanos != null || admission.checkVoteMemory(memory.getWriteBudget(requestBytes)) != null) {
            return Status.UNKNOWN;
        }
        memory.reserveWrite(requestBytes);
        int[] unansweredCount = {votes.size()};
        Runnable answerHandler = () -> {
            if (--unansweredCount[0] == 0) {
                memory.releaseWrite(requestBytes);
                retrySendNanos = sendNanos;
                retry.run();
                retrySendNanos = null;
            }
        };
        for (Vote vote : votes) {
            queryVote(vote, sendNanos, answerHandler);
        }
        return Status.QUERIED;
    }

    private void queryVote(Vote vote, long sendNanos, Runnable answerHandler) {
        State state = vote.queries == null ? createState(vote) : vote.queries;
        var query = new Message.OutcomeQuery(
                vote.getAttempt(), vote.getId(), ++state.lastQueryId, markClock.getNanos() - sendNanos);
        int coordinatorId = sender.sendToShard(vote.attemptShard, query);
        state.writers.add(new Writer(query.queryId(), sendNanos, answerHandler));
        long roundTripMillis = 2 * router.getSiteDelayNanos(coordinatorId) / 1_000_000;
        timers.scheduleTask(
                roundTripMillis + TIMEOUT_MILLIS,
                () -> resumeWriters(state, writer -> writer.queryId == query.queryId()));
    }

    void handleOutcomePending(ShardLeader leader, Message.OutcomeQuery query) {
        Vote vote = VoteTable.findVote(leader, query.attempt());
        State state = vote != null && vote.getId().equals(query.voteId()) ? vote.queries : null;
        if (state == null) {
            return;
        }
        // An earlier query can be for a write that was sent later, from a nearer site.
        for (Writer writer : state.writers) {
            if (writer.queryId == query.queryId()) {
                state.unreportedNanos = Math.max(state.unreportedNanos, writer.sendNanos);
            }
        }
        resumeWriters(state, writer -> writer.sendNanos <= state.unreportedNanos);
    }

    private State createState(Vote vote) {
        var state = new State();
        vote.queries = state;
        Runnable resume = () -> context.executor().execute(() -> resumeWriters(state, _ -> true));
        if (vote.isPending()) {
            vote.addReader(resume);
        } else {
            // A last agent's install rejects writers until it has committed.
            vote.leader.awaitCommit(vote.index, resume);
        }
        return state;
    }

    private static void resumeWriters(State state, Predicate<Writer> isDue) {
        List<Writer> dueWriters = state.writers.stream().filter(isDue).toList();
        state.writers.removeIf(isDue);
        dueWriters.forEach(writer -> writer.answerHandler.run());
    }

    /** One certain conflict cancels the writer, but the reasons of its other items need their queries too. */
    private List<Vote> listQueriedVotes(ShardLeader leader, List<Operation> operations, long sendNanos) {
        Set<Vote> votes = new LinkedHashSet<>();
        for (Operation operation : operations) {
            if (items.findConflictingMark(leader, operation) instanceof Vote newest && needsQuery(newest, sendNanos)) {
                List<Vote> holders =
                        ItemMarks.listSharedMarks(leader.marks, operation.key(), items.hashKey(operation.key()))
                                .stream()
                                .map(Vote.class::cast)
                                .toList();
                // One certain conflict among the item's shared marks makes the queries about the others useless.
                if (holders.stream().allMatch(holder -> needsQuery(holder, sendNanos))) {
                    votes.add(newest);
                    votes.addAll(holders);
                }
            }
        }
        return List.copyOf(votes);
    }

    private boolean needsQuery(Vote vote, long sendNanos) {
        return (vote.queries == null || sendNanos > vote.queries.unreportedNanos) && mayBeReportedBy(vote, sendNanos);
    }

    /** An outcome needs the durable report of the vote at the coordinator, or a notice with its tentative one at the gateway. */
    private boolean mayBeReportedBy(Vote vote, long sendNanos) {
        return vote.term < vote.leader.term
                || mayHaveFinished(vote.getAttempt())
                || sendNanos - router.getSiteDelayNanos(vote.coordinatorId) >= vote.durableReportNanos
                || (vote.noticeNodeId != PeerStatus.NO_NODE
                        && vote.reportedTentative
                        && sendNanos - computePathDelayNanos(vote.coordinatorId, vote.noticeNodeId)
                                >= vote.createdNanos);
    }

    /** Returns whether a Prepare of {@code attempt} may be a delayed copy. */
    private boolean mayHaveFinished(Position attempt) {
        long index = Generations.qualifyIndex(attempt.term(), attempt.index());
        return index <= watermarks.getDecidedIndex(attempt.shard())
                || index <= finishedIndexByShard.get(attempt.shard());
    }
}
