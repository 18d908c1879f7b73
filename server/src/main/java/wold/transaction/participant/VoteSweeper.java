package wold.transaction.participant;

import java.util.Arrays;
import java.util.function.Supplier;
import org.agrona.collections.LongArrayList;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.ResendPolicy;
import wold.transaction.loop.WatermarkSender;
import wold.transaction.loop.Watermarks;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.TransactionSettings;

/** A participant's cleanup: it removes applied marks, drops the votes of decided attempts and queries orphan votes. */
public final class VoteSweeper {
    private final LongArrayList droppedIndexes = new LongArrayList();
    private final LoopContext context;
    private final TimerWheel timers;
    private final Watermarks watermarks;
    private final WatermarkSender watermarkSender;
    private final MessageSender sender;
    private final ResendPolicy resends;
    private final Supplier<TransactionSettings> settings;
    private final TailItems items;

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public VoteSweeper(
            LoopContext context,
            TimerWheel timers,
            Watermarks watermarks,
            WatermarkSender watermarkSender,
            MessageSender sender,
            ResendPolicy resends,
            Supplier<TransactionSettings> settings,
            TailItems items) {
        this.context = context;
        this.timers = timers;
        this.watermarks = watermarks;
        this.watermarkSender = watermarkSender;
        this.sender = sender;
        this.resends = resends;
        this.settings = settings;
        this.items = items;
    }

    /** Removes the marks that the store reflects, and drops the votes of decided attempts with one entry. */
    public void sweepMarks(ShardLeader leader) {
        long sum = 0;
        for (int index = 0; index < leader.marks.getAgedCount(); index++) {
            sum += leader.marks.getElement(index).prefetchFields();
        }
        prefetchSum += sum;
        leader.marks.sweepElements(this::removeIfFinished);
        if (!droppedIndexes.isEmpty()) {
            long[] indexes = droppedIndexes.toLongArray();
            // Records with peers are not resolved in the order of their votes.
            Arrays.sort(indexes);
            leader.appendCommand(new Command.DropVotes(indexes), false);
            droppedIndexes.clear();
            context.reachFaultPoint("participant.afterDropAppended");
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
            watermarkSender.queueReport(vote.coordinatorId);
        }
        if (vote.dropped) {
            return isApplied;
        }
        if (isApplied && vote.isAttemptDecided(watermarks)) {
            VoteTable.dropVote(vote);
            droppedIndexes.addLong(vote.entryIndex);
            return true;
        }
        queryIfOverdue(vote);
        return false;
    }

    /** Asks the coordinator shard about a vote that is held for long. An inherited mark may have lost its Begin. */
    private void queryIfOverdue(Vote vote) {
        long nowMillis = timers.getNowMillis();
        long createdMillis = vote.createdNanos / 1_000_000;
        boolean isOverdue = vote.isPending()
                ? vote.term < vote.leader.term
                        || nowMillis - createdMillis >= settings.get().resendMillis()
                : nowMillis - createdMillis >= settings.get().getWatermarkWaitMillis();
        if (isOverdue && resends.isResendDue(vote.attemptShard, vote.queryTargetId, createdMillis, vote.queryMillis)) {
            var query = new Message.OrphanQuery(vote.getAttempt(), vote.getId());
            vote.queryTargetId = sender.sendToShard(vote.attemptShard, query);
            vote.queryMillis = nowMillis;
        }
    }
}
