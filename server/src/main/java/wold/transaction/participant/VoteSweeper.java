package wold.transaction.participant;

import org.agrona.collections.LongArrayList;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;

/** A participant's cleanup: it removes applied marks, drops the votes of decided attempts and queries orphan votes. */
public final class VoteSweeper {
    private final LongArrayList droppedIndexes = new LongArrayList();
    private final LoopServices services;
    private final TailItems items;

    VoteSweeper(LoopServices services, TailItems items) {
        this.services = services;
        this.items = items;
    }

    /** Removes the marks that the store reflects, and drops the votes of decided attempts with one entry. */
    public void sweepMarks(ShardLeader leader) {
        long sum = 0;
        for (int index = 0; index < leader.marks.getAgedCount(); index++) {
            sum += leader.marks.getElement(index).prefetchFields();
        }
        services.prefetchSum += sum;
        leader.marks.sweepElements(this::removeIfFinished);
        if (!droppedIndexes.isEmpty()) {
            leader.appendCommand(new Command.DropVotes(droppedIndexes.toLongArray()), false);
            droppedIndexes.clear();
            services.reachFaultPoint("participant.afterDropAppended");
        }
    }

    /** The leader's term has ended. */
    public void discardMarks(ShardLeader leader) {
        leader.marks.markAllAged();
        leader.marks.sweepElements(mark -> {
            items.releaseChanges(mark);
            if (mark instanceof Vote vote) {
                VoteTable.dropVote(vote);
            }
            return true;
        });
    }

    private boolean removeIfFinished(Mark mark) {
        boolean isApplied = !mark.isPending() && mark.leader.isApplied(mark.resolvedIndex);
        if (isApplied) {
            items.releaseChanges(mark);
        }
        if (!(mark instanceof Vote vote)) {
            return isApplied;
        }
        if (isApplied && !vote.watermarkQueued) {
            vote.watermarkQueued = true;
            services.watermarkSender.queueReport(vote.coordinatorId);
        }
        if (vote.dropped) {
            return isApplied;
        }
        if (isApplied && vote.isAttemptDecided(services.watermarks)) {
            VoteTable.dropVote(vote);
            droppedIndexes.addLong(vote.index);
            return true;
        }
        queryIfOverdue(vote);
        return false;
    }

    /** Asks the coordinator shard about a vote that is held for long. An inherited mark may have lost its Begin. */
    private void queryIfOverdue(Vote vote) {
        long nowMillis = services.timers.getNowMillis();
        long createdMillis = vote.createdNanos / 1_000_000;
        boolean isOverdue = vote.isPending()
                ? vote.term < vote.leader.term || nowMillis - createdMillis >= services.settings.resendMillis()
                : nowMillis - createdMillis >= services.settings.getWatermarkWaitMillis();
        if (isOverdue
                && services.resends.isResendDue(
                        vote.attemptShard, vote.queryTargetId, createdMillis, vote.queryMillis)) {
            var query = new Message.OrphanQuery(vote.getAttempt(), vote.getId());
            vote.queryTargetId = services.sender.sendToShard(vote.attemptShard, query);
            vote.queryMillis = nowMillis;
        }
    }
}
