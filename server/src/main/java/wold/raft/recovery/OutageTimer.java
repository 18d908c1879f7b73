package wold.raft.recovery;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.log.Outage;

/**
 * Measures an absence of voters that began before this process, which would otherwise wait a whole timeout for its {@link QuorumPin}
 * again. A wrong wall clock only changes when the replica pins.
 */
final class OutageTimer {
    private final RaftLoop loop;
    private final RaftGroup group;

    /** Whether this process has written the stored outage, so that its monotonic clock measures the whole absence. */
    private boolean hasWrittenOutage;

    OutageTimer(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
    }

    /** Stores that only {@code remainingIds} have been reachable since the last other voter was suspected, unless that list is empty. */
    void storeOutage(List<Integer> remainingIds) {
        if (!remainingIds.isEmpty()) {
            long absenceMillis = NANOSECONDS.toMillis(group.getConfiguration().voters().stream()
                    .filter(id -> !remainingIds.contains(id))
                    .mapToLong(id -> loop.getPeer(id).getAbsenceNanos())
                    .min()
                    .orElse(0));
            group.storage.writeOutage(
                    new Outage(remainingIds, loop.context.clock().getWallMillis() - absenceMillis));
            hasWrittenOutage = true;
        }
    }

    void discardOutage() {
        if (!group.storage.getOutage().equals(Outage.NONE)) {
            group.storage.writeOutage(Outage.NONE);
        }
    }

    /** Returns whether an earlier process has seen only {@code remainingIds} remain, over the timeout of a pin ago. */
    boolean hasOldOutage(List<Integer> remainingIds) {
        Outage outage = group.storage.getOutage();
        return !hasWrittenOutage
                && outage.remainingIds().equals(remainingIds)
                && loop.context.clock().getWallMillis() - outage.startWallMillis()
                        >= NANOSECONDS.toMillis(QuorumPin.getTimeoutNanos(loop.settings));
    }
}
