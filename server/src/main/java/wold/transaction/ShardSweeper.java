package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import wold.transaction.coordinator.Attempt;
import wold.transaction.coordinator.Coordinator;
import wold.transaction.loop.LoopServices;
import wold.transaction.participant.Mark;
import wold.transaction.participant.Participant;
import wold.transaction.replica.ShardLeader;

/**
 * Sweeps the marks and attempts of each leader that has any. Those are cold in the CPU cache and one shard has only a
 * few, so the shards that are due in one tick are prefetched together.
 */
final class ShardSweeper {
    /** Two of these are long enough for a transaction's last entries to be committed and applied. */
    static final int SWEEP_MILLIS = 100;

    /** Few enough that the first element is still in the cache when the last is swept. */
    private static final int MAX_GROUP_ELEMENTS = 400;

    private final LoopServices services;
    private final Participant participant;
    private final Coordinator coordinator;
    private final List<ShardLeader> dueLeaders = new ArrayList<>();

    ShardSweeper(LoopServices services, Participant participant, Coordinator coordinator) {
        this.services = services;
        this.participant = participant;
        this.coordinator = coordinator;
    }

    void scheduleSweep(ShardLeader leader, int delayMillis) {
        services.timers.scheduleTask(delayMillis, () -> dueLeaders.add(leader));
    }

    void sweepDueShards() {
        if (dueLeaders.isEmpty()) {
            return;
        }
        long sum = 0;
        for (ShardLeader leader : dueLeaders) {
            sum += leader.prefetchFields();
        }
        for (ShardLeader leader : dueLeaders) {
            sum += leader.marks.prefetchEnd() + leader.attempts.prefetchEnd() + (leader.isApplied(0) ? 1 : 0);
        }
        services.prefetchSum += sum;
        Mark[] agedMarks = new Mark[MAX_GROUP_ELEMENTS];
        Attempt[] agedAttempts = new Attempt[MAX_GROUP_ELEMENTS];
        for (int startIndex = 0, endIndex = 0; startIndex < dueLeaders.size(); ) {
            int markCount = 0;
            int attemptCount = 0;
            while (endIndex < dueLeaders.size() && markCount + attemptCount < MAX_GROUP_ELEMENTS / 2) {
                ShardLeader leader = dueLeaders.get(endIndex++);
                markCount = leader.marks.copyAgedElements(agedMarks, markCount);
                attemptCount = leader.attempts.copyAgedElements(agedAttempts, attemptCount);
            }
            services.prefetchSum += participant.getSweeper().prefetchRemoval(agedMarks, markCount)
                    + coordinator.getAttempts().prefetchRemoval(agedAttempts, attemptCount);
            while (startIndex < endIndex) {
                sweepShard(dueLeaders.get(startIndex++));
            }
        }
        dueLeaders.clear();
    }

    private void sweepShard(ShardLeader leader) {
        participant.getSweeper().sweepMarks(leader);
        coordinator.sweepAttempts(leader);
        leader.isSweepScheduled = false;
        if (leader.marks.getElementCount() + leader.attempts.getElementCount() > 0) {
            leader.requestSweep();
        }
    }
}
