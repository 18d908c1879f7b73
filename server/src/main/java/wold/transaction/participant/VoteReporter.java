package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import wold.runtime.LoopContext;
import wold.runtime.SyncHistory;
import wold.time.TimerWheel;
import wold.trace.Span;
import wold.trace.SpanRecorder;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;

/**
 * Reports votes to their coordinators. A vote is cold in the CPU cache when it becomes durable, so those of one loop
 * iteration are read together, before the iteration's messages leave.
 */
public final class VoteReporter {
    private final LoopContext context;
    private final TimerWheel timers;
    private final MessageSender sender;
    private final SpanRecorder spans;
    private final SyncHistory syncs;
    private final List<ShardLeader> dueLeaders = new ArrayList<>();

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public VoteReporter(
            LoopContext context, TimerWheel timers, MessageSender sender, SpanRecorder spans, SyncHistory syncs) {
        this.spans = spans;
        this.syncs = syncs;
        this.context = context;
        this.timers = timers;
        this.sender = sender;
    }

    void sendReport(Vote vote, boolean durable) {
        if (durable) {
            vote.durableReportNanos = Math.min(vote.durableReportNanos, timers.getNowMillis() * 1_000_000);
        }
        sender.sendMessage(
                vote.coordinatorId,
                vote.attemptShard,
                new Message.VoteReport(
                        vote.getAttempt(),
                        vote.getId(),
                        durable,
                        vote.reasons,
                        vote.writeUnits,
                        vote.retryDelayMillis,
                        vote.getEpoch(),
                        vote.timestamp,
                        vote.recordCount));
    }

    /** Reports the vote of a record, which is durable from its evaluation. */
    void reportRecordedVote(Vote vote) {
        if (vote.term == vote.leader.term) {
            recordSpan(vote, context.clock().getNanos());
        }
        sendReport(vote, true);
    }

    public void onProgress(ShardLeader leader) {
        if (leader.isCommitted(leader.firstTentativeIndex)) {
            dueLeaders.add(leader);
        }
    }

    /** Returns whether any report was due. */
    public boolean sendDueReports() {
        if (dueLeaders.isEmpty()) {
            return false;
        }
        long sum = 0;
        for (int index = 0; index < dueLeaders.size(); index++) {
            ShardLeader leader = dueLeaders.get(index);
            // A sweep may have removed some of them. At worst, an older vote is then reported again.
            leader.tentativeMarkCount = Math.min(leader.tentativeMarkCount, leader.marks.getElementCount());
            sum += leader.tentativeMarkCount == 0
                    ? 0
                    : getFirstTentativeMark(leader).prefetchFields();
        }
        prefetchSum += sum;
        long nowNanos = context.clock().getNanos();
        for (int index = 0; index < dueLeaders.size(); index++) {
            reportDurableVotes(dueLeaders.get(index), nowNanos);
        }
        dueLeaders.clear();
        return true;
    }

    private void reportDurableVotes(ShardLeader leader, long nowNanos) {
        prefetchDurableMarks(leader);
        leader.firstTentativeIndex = Long.MAX_VALUE;
        for (; leader.isServing() && leader.tentativeMarkCount > 0; leader.tentativeMarkCount--) {
            Mark mark = getFirstTentativeMark(leader);
            if (!leader.isCommitted(mark.index)) {
                leader.firstTentativeIndex = mark.index;
                return;
            }
            if (mark instanceof Vote vote && !vote.isRecorded()) {
                context.reachFaultPoint("participant.afterVoteCommitted");
                recordSpan(vote, nowNanos);
                sendReport(vote, true);
            }
        }
    }

    private void recordSpan(Vote vote, long nowNanos) {
        long startNanos = vote.requestNanos;
        var span = new Span.Participant(
                vote.getAttempt().computeTraceId(),
                vote.leader.shard,
                SpanRecorder.computeMicros(startNanos, vote.createdNanos),
                SpanRecorder.computeMicros(startNanos, syncs.findSyncNanos(vote.createdNanos)),
                SpanRecorder.computeMicros(startNanos, nowNanos));
        spans.recordSpan(vote.writerId, nowNanos, span);
    }

    private void prefetchDurableMarks(ShardLeader leader) {
        int endIndex = leader.marks.getElementCount();
        long sum = 0;
        for (int index = endIndex - leader.tentativeMarkCount;
                index < endIndex && leader.isCommitted(leader.marks.getElement(index).index);
                index++) {
            sum += leader.marks.getElement(index).prefetchFields();
        }
        prefetchSum += sum;
    }

    private static Mark getFirstTentativeMark(ShardLeader leader) {
        return leader.marks.getElement(leader.marks.getElementCount() - leader.tentativeMarkCount);
    }
}
