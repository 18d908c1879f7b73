package wold.simulation.fault;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.Arrays;
import java.util.List;
import wold.simulation.Scheduler;

/**
 * Which faults one seed injects, and how often. Each seed enables a random subset, because a few kinds of fault repeated
 * many times reach deeper states than all kinds at once.
 *
 * @param faultPointProbability the chance that a fault waits for a named protocol step and hits the node that takes it
 * @param faultPointPrefix selects the fault points that a fault may wait for
 * @param hasDuplicates whether the network repeats the messages that a sender may resend
 * @param losesMachines whether machines are destroyed permanently. A replica that cannot trust its disk then waits for
 *     them forever, by design, so such a seed keeps the other sites' markers and disks intact, and orders no pin of a quorum
 * @param losesSite whether a whole site is destroyed at the end of the safety phase
 */
public record FaultPlan(
        List<Fault> faults,
        long safetyPhaseNanos,
        long meanGapNanos,
        long maxDurationNanos,
        double faultPointProbability,
        String faultPointPrefix,
        boolean hasDuplicates,
        boolean losesMachines,
        boolean losesSite,
        boolean changesMembers) {
    /** The kinds of fault. */
    public enum Fault {
        KILL,
        GRACEFUL_STOP,
        POWER_LOSS,
        PAUSE,
        REPEATED_PAUSE,
        STARVED_CPU,
        ISOLATE_SITE,
        PARTITION,
        ONE_WAY_PARTITION,
        LINK_FAILURES,
        NETWORK_NOISE,
        PACKET_LOSS,
        MESSAGE_TYPE_FILTER,
        SHARD_FILTER,
        STALE_LEADER,
        ELECTION_STORM,
        QUORUM_SWITCH,
        PINNED_OUTAGE,
        SLOW_DISK,
        CRASH_WITH_UNSYNCED_LOG,
        FULL_DISK,
        FAILED_SYNC,
        OLD_DISK,
        EMPTY_DISK,
        CORRUPT_DISK,
        UNMOUNTED_DISKS,
        UNMOUNTED_DISKS_WITHOUT_WITNESSES,
        CLOCK_JUMP,
        CLOCK_SLEW,
        SUSPEND,
        ADD_NODE,
        REMOVE_NODE,
        REPLACE_NODE
    }

    public static FaultPlan drawPlan(Scheduler scheduler) {
        boolean changesMembers = scheduler.drawChance(0.25);
        boolean losesMachines = scheduler.drawChance(changesMembers ? 0.3 : 0.15);
        double enabledShare = scheduler.drawElement(List.of(0.15, 0.3, 0.6, 1.0));
        List<Fault> faults = Arrays.stream(Fault.values())
                .filter(fault -> switch (fault) {
                    case ADD_NODE, REMOVE_NODE -> changesMembers;
                    case REPLACE_NODE -> changesMembers && losesMachines;
                    default -> scheduler.drawChance(enabledShare);
                })
                .toList();
        return new FaultPlan(
                faults,
                scheduler.drawLogUniform(3 * SECOND, 10 * SECOND),
                scheduler.drawLogUniform(80 * MILLISECOND, SECOND),
                scheduler.drawLogUniform(300 * MILLISECOND, 4 * SECOND),
                scheduler.drawElement(List.of(0.0, 0.5, 0.9)),
                scheduler.drawElement(
                        List.of("", "", "raft.", "coordinator.", "participant.", "storage.", "client.", "split.")),
                scheduler.drawChance(0.6),
                losesMachines,
                losesMachines && !changesMembers,
                changesMembers);
    }
}
