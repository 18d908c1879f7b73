package wold.transaction.participant;

import java.util.List;
import wold.codec.ByteReader;
import wold.runtime.LoopContext;
import wold.time.TimestampClock;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;

/**
 * A leader's role as the owner of items. It fences deposed coordinators, and passes the other messages to {@link Voter}
 * and {@link VoteResolver}. It never releases a vote on its own timer.
 */
public final class Participant {
    private final LoopContext context;
    private final BatchClock markClock;
    private final Admission admission;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final TailItems items;
    private final Voter voter;
    private final RecordScheduler records;
    private final VoteResolver resolver;
    private final VoteSweeper sweeper;
    private final OutcomeQueries outcomeQueries;

    public Participant(
            LoopContext context,
            BatchClock markClock,
            Admission admission,
            RequestMemory memory,
            MessageSender sender,
            TailItems items,
            VoteResolver resolver,
            Voter voter,
            RecordScheduler records,
            VoteSweeper sweeper,
            OutcomeQueries outcomeQueries) {
        this.context = context;
        this.markClock = markClock;
        this.admission = admission;
        this.memory = memory;
        this.sender = sender;
        this.items = items;
        this.resolver = resolver;
        this.voter = voter;
        this.records = records;
        this.sweeper = sweeper;
        this.outcomeQueries = outcomeQueries;
    }

    public VoteSweeper getSweeper() {
        return sweeper;
    }

    public void recoverVotes(ShardLeader leader) {

        long nowNanos = markClock.getNanos();
        for (ShardState.StoredVote stored : leader.state.listVotes()) {
            Vote vote = new Vote(
                    leader,
                    stored.vote().attempt(),
                    stored.term(),
                    stored.index(),
                    stored.vote().timestamp(),
                    stored.vote().reasons(),
                    nowNanos);
            vote.entryIndex = stored.entryIndex();
            vote.minEpoch = stored.minEpoch();
            vote.resolution = stored.resolution();
            vote.recordCount = stored.vote().recordCount();
            items.addInheritedMark(
                    vote, ItemChange.decodeAll(new ByteReader(stored.vote().changes())));
            // Before cluster version 5, only the changes of a pending vote have its units.
            vote.writeUnits = stored.vote().writeUnits().isEmpty()
                    ? ItemChange.listWriteUnits(vote.getChanges())
                    : stored.vote().writeUnits();
            VoteTable.addVote(leader, stored.vote().attempt());
        }
        // A repeated Prepare gets the report of an inherited vote.
        leader.tentativeMarkCount = 0;
        records.recoverRecords(leader);
    }

    /** The leader's term has ended. */
    public void discardVotes(ShardLeader leader) {
        records.discardRecords(leader);
        sweeper.discardMarks(leader);
    }

    public void handleMessage(ShardLeader leader, int senderId, Message.CoordinatorMessage message) {
        if (leader.isFenced(message.attempt().shard(), message.senderTerm())) {
            return;
        }
        if (leader.records != null
                && !(message instanceof Message.Prepare)
                && awaitRecord(leader, message.attempt(), () -> handleMessage(leader, senderId, message))) {
            return;
        }
        switch (message) {
            case Message.Prepare prepare -> handlePrepare(leader, senderId, prepare);
            case Message.Resolve resolve -> {
                if (resolve.drop()) {
                    outcomeQueries.recordFinishedAttempt(resolve.attempt());
                }
                resolver.handleResolve(leader, senderId, resolve);
            }

            case Message.Query query -> handleQuery(leader, senderId, query);
            case Message.OutcomePending pending -> outcomeQueries.handleOutcomePending(leader, pending.query());
        }
    }

    /** Returns whether the leader provably has cast no vote for {@code attempt} since its DelegationRequest. */
    public boolean lacksFinalVote(ShardLeader leader, Position attempt, Position requestPosition) {
        return leader.retainsVotesAfter(requestPosition)
                && VoteTable.findVote(leader, attempt) == null
                && !RecordQueue.hasDisclosedRecord(leader, attempt);
    }

    public void handleOrphanRelease(ShardLeader leader, Message.OrphanRelease release) {
        if (awaitRecord(leader, release.attempt(), () -> handleOrphanRelease(leader, release))) {
            return;
        }
        outcomeQueries.recordFinishedAttempt(release.attempt());
        if (RecordQueue.findByAttempt(leader, release.attempt()) == null) {
            resolver.handleOrphanRelease(leader, release);
        } else {
            // The attempt may have committed under a later leader. A deposed one would then evaluate the next record
            // without it.
            leader.awaitConfirmation(() -> resolver.handleOrphanRelease(leader, release));
        }
    }

    public void handlePeerVote(ShardLeader leader, Message.PeerVote vote) {
        records.handlePeerVote(leader, vote);
    }

    /** Returns whether {@code attempt} has a record without a vote. If so, {@code handler} runs once it has one. */
    private static boolean awaitRecord(ShardLeader leader, Position attempt, Runnable handler) {
        PendingRecord pending = RecordQueue.findByAttempt(leader, attempt);
        if (pending == null || pending.vote != null) {
            return false;
        }
        pending.addVoteListener(handler);
        return true;
    }

    /** A new vote waits for a starving page, because it could become durable before a distant coordinator answers. */
    private void handlePrepare(ShardLeader leader, int senderId, Message.Prepare prepare) {
        outcomeQueries.recordPrepare(leader, prepare);
        CollectedReads reads = leader.collectedReads;
        if (reads != null
                && reads.wouldFailStarvingPage(prepare)
                && VoteTable.findVote(leader, prepare.attempt()) == null) {
            int requestBytes = PayloadSizes.getOperationBytes(prepare.operations());
            if (admission.checkVoteMemory(memory.getWriteBudget(requestBytes)) == null) {
                memory.reserveWrite(requestBytes);
                leader.observer.onPrepareDelayed(prepare.attempt());
                reads.postponeForPage(prepare, () -> {
                    memory.releaseWrite(requestBytes);
                    if (leader.isServing() && !leader.isFenced(prepare.attempt().shard(), prepare.senderTerm())) {
                        voter.handlePrepare(leader, senderId, prepare);
                    }
                });
                return;
            }
        }
        voter.handlePrepare(leader, senderId, prepare);
    }

    private void handleQuery(ShardLeader leader, int senderId, Message.Query query) {
        Position attempt = query.attempt();
        // Appended for every query: its commit also proves that this leader was current when it looked for the vote.
        leader.appendCommand(new Command.Fence(attempt.shard(), query.senderTerm()), true);
        leader.addFence(attempt.shard(), query.senderTerm());
        context.reachFaultPoint("participant.afterFenceAppended");
        Vote vote = VoteTable.findVote(leader, attempt);
        var answer = vote == null
                ? new Message.QueryAnswer(
                        attempt,
                        leader.shard,
                        query.senderTerm(),
                        null,
                        List.of(),
                        List.of(),
                        false,
                        0,
                        TimestampClock.NO_TIMESTAMP,
                        0)
                : new Message.QueryAnswer(
                        attempt,
                        leader.shard,
                        query.senderTerm(),
                        vote.getId(),
                        vote.reasons,
                        vote.writeUnits,
                        vote.resolution == Resolution.RELEASED,
                        vote.getEpoch(),
                        vote.timestamp,
                        vote.recordCount);
        leader.awaitCommit(() -> sender.sendMessage(senderId, attempt.shard(), answer));
    }
}
