package wold.transaction;

import wold.time.TimerWheel;
import wold.transaction.coordinator.Coordinator;
import wold.transaction.participant.Participant;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/**
 * Sweeps the marks and attempts of each leader that has any.
 */
final class ShardSweeper {
    /** Two sweep intervals are long enough for a transaction's last entries to be committed and applied. */
    static final int SWEEP_MILLIS = 100;

    private final TimerWheel timers;
    private final RequestMemory memory;
    private final Participant participant;
    private final Coordinator coordinator;

    ShardSweeper(TimerWheel timers, RequestMemory memory, Participant participant, Coordinator coordinator) {
        this.timers = timers;
        this.memory = memory;
        this.participant = participant;
        this.coordinator = coordinator;
    }

    void scheduleSweep(ShardLeader leader, int delayMillis) {
        timers.scheduleTask(delayMillis, () -> sweepShard(leader));
    }

    private void sweepShard(ShardLeader leader) {
        if (memory.isLargeWriteBudgetScarce()) {
            // Large marks are few, so visiting each one repeatedly costs little, and releases its memory earlier.
            leader.marks.markAllAged();
        }
        participant.getSweeper().sweepMarks(leader);
        coordinator.sweepAttempts(leader);
        leader.isSweepScheduled = false;
        if (leader.marks.getElementCount() + leader.attempts.getElementCount() > 0) {
            leader.requestSweep();
        }
    }
}
