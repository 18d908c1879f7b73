package wold.transaction.participant;

import wold.runtime.LoopContext;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;

/** Installs or releases each vote once, as its coordinator directs. */
public final class VoteResolver {
    private final LoopContext context;

    private final MessageSender sender;
    private final TailItems items;
    private final RecordScheduler records;

    public VoteResolver(LoopContext context, MessageSender sender, TailItems items, RecordScheduler records) {
        this.records = records;
        this.context = context;

        this.sender = sender;
        this.items = items;
    }

    void handleResolve(ShardLeader leader, int senderId, Message.Resolve resolve) {
        Position attempt = resolve.attempt();
        Vote vote = VoteTable.findVote(leader, attempt);
        if (vote != null) {
            vote.coordinatorId = senderId;
            // A vote under another id came from a duplicate Prepare after the committed vote was dropped.
            if (vote.getId().equals(resolve.voteId())) {
                installVote(vote, resolve.epoch(), resolve.timestamp(), resolve.recordCount(), resolve.drop());
            } else {
                resolveVote(vote, Resolution.RELEASED, resolve.drop());
            }
            context.reachFaultPoint(
                    resolve.drop() ? "participant.afterFinalizeAppended" : "participant.afterResolveAppended");
        }
        if (resolve.drop() && resolve.voteId() != null) {
            if (vote == null) {
                // A deposed leader may lack the vote. It cannot commit this entry, so it cannot acknowledge.
                leader.appendCommand(new Command.AdvanceClock(leader.getClockMillis()), false);
            }
            leader.awaitCommit(() -> sender.sendMessage(
                    senderId, attempt.shard(), new Message.FinalizeAcknowledgement(attempt, leader.shard)));
        }
    }

    void handleOrphanRelease(ShardLeader leader, Message.OrphanRelease release) {
        Vote vote = VoteTable.findVote(leader, release.attempt());
        if (vote != null && vote.getId().equals(release.voteId())) {
            context.reachFaultPoint("participant.beforeOrphanRelease");
            resolveVote(vote, Resolution.RELEASED, true);
        }
    }

    /** Installs a last agent's new yes vote before its commit, which is the commit point of the attempt. */
    void installFinalVote(Vote vote, int recordCount) {
        vote.installedAtOnce = true;
        resolveVote(vote, Resolution.INSTALLED, false, 0, recordCount);
        context.reachFaultPoint("participant.afterFinalInstall");
    }

    void releaseVote(Vote vote) {
        resolveVote(vote, Resolution.RELEASED, false);
    }

    /** {@code epoch} is the highest snapshot epoch among the attempt's votes. */
    private void installVote(Vote vote, int epoch, long commitTimestamp, int recordCount, boolean drop) {
        if (vote.record != null) {
            records.resolveRecord(vote.record, new RecordResolver.Commit(epoch, commitTimestamp, recordCount));
        }
        if (epoch != 0 && vote.isPending()) {
            vote.leader.snapshot.prepareInstall(vote.index, vote.getChanges(), epoch);
        }
        vote.leader.timestamps.advanceTo(commitTimestamp);
        resolveVote(vote, Resolution.INSTALLED, drop, commitTimestamp - vote.timestamp, recordCount);
    }

    private void resolveVote(Vote vote, Resolution resolution, boolean drop) {
        resolveVote(vote, resolution, drop, 0, 0);
    }

    private void resolveVote(Vote vote, Resolution resolution, boolean drop, long timestampDelta, int recordCount) {
        if (vote.record != null) {
            records.resolveRecord(vote.record, null);
        }
        boolean wasPending = vote.isPending();
        if (vote.dropped || (!wasPending && !drop)) {
            return;
        }
        long index = vote.leader.appendCommand(
                new Command.Resolve(vote.entryIndex, resolution, drop, timestampDelta, recordCount), false);
        if (drop) {
            VoteTable.dropVote(vote);
        }
        if (wasPending) {

            items.resolveMark(vote, resolution, index);
        }
    }
}
