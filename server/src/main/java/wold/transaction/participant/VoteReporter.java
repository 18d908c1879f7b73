package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;

/**
 * Reports votes to their coordinators. A vote is cold in the CPU cache when it becomes durable, so those of one loop
 * iteration are read together, before the iteration's messages leave.
 */
public final class VoteReporter {
    private final LoopServices services;
    private final List<ShardLeader> dueLeaders = new ArrayList<>();

    public VoteReporter(LoopServices services) {
        this.services = services;
    }

    void sendReport(Vote vote, boolean durable) {
        if (durable) {
            vote.durableReportNanos = Math.min(vote.durableReportNanos, services.timers.getNowMillis() * 1_000_000);
        }
        services.sender.sendMessage(
                vote.coordinatorId,
                vote.attemptShard,
                new Message.VoteReport(
                        vote.getAttempt(),
                        vote.getId(),
                        durable,
                        vote.reasons,
                        vote.writeUnits,
                        vote.slotDelayMillis,
                        vote.hotItem != null,
                        vote.leader.getEpoch(vote.index),
                        vote.timestamp,
                        vote.recordCount));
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
            leader.tentativeMarkCount = Math.min(leader.tentativeMarkCount, leader.marks.getSlotCount());
            sum += leader.marks.prefetchSlot(getFirstTentativeSlot(leader));
        }
        List<Mark> durableMarks = new ArrayList<>(4 * dueLeaders.size());
        for (int index = 0; index < dueLeaders.size(); index++) {
            collectDurableMarks(dueLeaders.get(index), durableMarks);
        }
        dueLeaders.clear();
        for (int index = 0; index < durableMarks.size(); index++) {
            sum += durableMarks.get(index).prefetchFields();
        }
        services.prefetchSum += sum;
        for (int index = 0; index < durableMarks.size(); index++) {
            if (durableMarks.get(index) instanceof Vote vote) {
                services.reachFaultPoint("participant.afterVoteCommitted");
                sendReport(vote, true);
            }
        }
        return true;
    }

    private static void collectDurableMarks(ShardLeader leader, List<Mark> durableMarks) {
        leader.firstTentativeIndex = Long.MAX_VALUE;
        for (; leader.isServing() && leader.tentativeMarkCount > 0; leader.tentativeMarkCount--) {
            int slot = getFirstTentativeSlot(leader);
            if (!leader.isCommitted(leader.marks.getLogIndex(slot))) {
                leader.firstTentativeIndex = leader.marks.getLogIndex(slot);
                return;
            }
            leader.marks.copyElement(slot, durableMarks);
        }
    }

    private static int getFirstTentativeSlot(ShardLeader leader) {
        return leader.marks.getSlotCount() - leader.tentativeMarkCount;
    }
}
