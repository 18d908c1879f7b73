package wold.transaction;

import wold.transaction.coordinator.Coordinator;
import wold.transaction.loop.LoopServices;
import wold.transaction.participant.Participant;
import wold.transaction.replica.ShardLeader;

/**
 * Sweeps the marks and attempts of each leader that has any.
 */
final class ShardSweeper {
    /** Two sweep intervals are long enough for a transaction's last entries to be committed and applied. */
    static final int SWEEP_MILLIS = 100;

    private final LoopServices services;
    private final Participant participant;
    private final Coordinator coordinator;

    ShardSweeper(LoopServices services, Participant participant, Coordinator coordinator) {
        this.services = services;
        this.participant = participant;
        this.coordinator = coordinator;
    }

    void scheduleSweep(ShardLeader leader, int delayMillis) {
        services.timers.scheduleTask(delayMillis, () -> sweepShard(leader));
    }

    private void sweepShard(ShardLeader leader) {
        if (services.memory.isLargeWriteBudgetScarce()) {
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
