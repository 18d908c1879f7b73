package wold.placement.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import wold.load.BackgroundQueue;
import wold.metadata.ControlMessage.LoopHealth;
import wold.metadata.Health;
import wold.metadata.distribution.ControlContext;
import wold.raft.ReplicaStatus;
import wold.routing.NodeEntry;
import wold.routing.Topology;
import wold.runtime.LeaderEligibility;
import wold.runtime.ResourceMeter;
import wold.runtime.ResourceMeter.DiskUsage;
import wold.runtime.ResourceMeter.ThreadTimes;

/**
 * Measures one loop's {@link Health} and tells the node's control loop, whose heartbeat carries that of all loops.
 * Only a shard's leader knows which sites could take over, and a broken link between other nodes does not change that.
 */
public final class HealthMonitor {
    /** Bounds the effect of a single pause. */
    private static final long MAX_COUNTED_TICK_NANOS = MILLISECONDS.toNanos(250);

    /** Queueing soon shows that a loop has no headroom, but harms clients less than leaders in two sites do. */
    private static final long MAX_QUICK_QUEUEING_NANOS = MILLISECONDS.toNanos(750);

    /** Beyond {@link #MAX_QUICK_QUEUEING_NANOS}, the time of a CPU-bound loop without refusals counts this many times less. */
    private static final int QUEUEING_DIVISOR = 8;

    private static final int MAX_LIGHT_LOAD_PERCENT = 80;

    private final ControlContext context;
    private final IntFunction<@Nullable ReplicaStatus> getLeaderStatus;

    private final Map<Integer, Health> healthByLoopIndex = new HashMap<>();
    private LeaderEligibility eligibility = LeaderEligibility.ELIGIBLE;
    private Health sentHealth = Health.IDLE;
    private ResourceMeter meter = ResourceMeter.NONE;
    private ThreadTimes reportedTimes = new ThreadTimes(0, 0);
    private long reportNanos;
    private long tickNanos;
    private long saturatedNanos;
    private long lagNanos;
    private int admittedPercent = Health.IDLE.admittedPercent();

    public HealthMonitor(ControlContext context, IntFunction<@Nullable ReplicaStatus> getLeaderStatus) {
        this.context = context;
        this.getLeaderStatus = getLeaderStatus;
        tickNanos = context.getNanos();
        reportNanos = tickNanos;
        context.schedulePeriodic(context.settings().heartbeatIntervalNanos(), this::reportChange);
    }

    public void setMeter(ResourceMeter newMeter) {
        meter = newMeter;
    }

    DiskUsage getDiskUsage() {
        return meter.getDiskUsage();
    }

    /** The first two arguments say whether new work queues for lack of the loop's own resources, and whether some is refused. */
    public void tick(
            boolean isQueueing,
            boolean isRefusing,
            long newLagNanos,
            int newAdmittedPercent,
            LeaderEligibility newEligibility) {
        eligibility = newEligibility;
        lagNanos = newLagNanos;
        admittedPercent = newAdmittedPercent;
        long nowNanos = context.getNanos();
        long elapsedNanos = Math.min(nowNanos - tickNanos, MAX_COUNTED_TICK_NANOS);
        boolean isTolerable = !isRefusing && sentHealth.isCpuBound() && saturatedNanos >= MAX_QUICK_QUEUEING_NANOS;
        long increaseNanos = isTolerable ? elapsedNanos / QUEUEING_DIVISOR : elapsedNanos;
        saturatedNanos = Math.clamp(
                saturatedNanos + (isQueueing ? increaseNanos : -elapsedNanos),
                0,
                MILLISECONDS.toNanos(Health.MAX_SATURATED_MILLIS));
        tickNanos = nowNanos;
    }

    /** Returns whether this loop has capacity for background work. A loop that batches is over 80% busy well below its capacity. */
    public boolean isLightlyLoaded() {
        return saturatedNanos == 0
                && (sentHealth.busyPercent() < MAX_LIGHT_LOAD_PERCENT || lagNanos <= BackgroundQueue.MAX_DELAY_NANOS);
    }

    public void handleReport(LoopHealth report) {
        healthByLoopIndex.put(report.loopIndex(), report.health());
    }

    /** Merges the health of all loops. Valid only on the control loop, which receives their reports. */
    Health getNodeHealth() {
        return healthByLoopIndex.values().stream().reduce(Health.IDLE, Health::mergeWith);
    }

    private void reportChange() {
        Health health = measureHealth();
        // A message within the node is never lost.
        if (!health.equals(sentHealth)) {
            sentHealth = health;
            context.sendMessage(
                    context.self().id(), new LoopHealth(context.loop().loopIndex(), health));
        }
    }

    private Health measureHealth() {
        Topology topology = context.getTopology();
        List<Integer> countBySite = new ArrayList<>(Health.IDLE.unreadyCountBySite());
        int leaderCount = 0;
        for (int shard = 0; shard < topology.getGroupCount(); shard++) {
            ReplicaStatus status = getLeaderStatus.apply(shard);
            leaderCount += status == null ? 0 : 1;
            for (int siteIndex = 0; status != null && siteIndex < Topology.SITE_COUNT; siteIndex++) {
                if (!isSiteReady(topology, topology.getSites().get(siteIndex), status)) {
                    countBySite.set(siteIndex, countBySite.get(siteIndex) + 1);
                }
            }
        }
        ThreadTimes times = meter.readThreadTimes();
        long elapsedNanos = Math.max(1, context.getNanos() - reportNanos);
        long cpuNanos = times.cpuNanos() - reportedTimes.cpuNanos();
        long busyNanos = Math.max(cpuNanos, times.busyNanos() - reportedTimes.busyNanos());
        reportedTimes = times;
        reportNanos += elapsedNanos;
        return new Health(
                countBySite,
                leaderCount,
                (int) NANOSECONDS.toMillis(saturatedNanos),
                smoothPercent(sentHealth.cpuPercent(), cpuNanos, elapsedNanos),
                smoothPercent(sentHealth.busyPercent(), busyNanos, elapsedNanos),
                eligibility,
                (sentHealth.lagMillis() + (int) NANOSECONDS.toMillis(lagNanos)) / 2,
                admittedPercent);
    }

    /** Rounds toward the new value, so that the result of a constant load does not depend on earlier samples. */
    private static int smoothPercent(int previousPercent, long usedNanos, long elapsedNanos) {
        int percent = Math.clamp(100 * usedNanos / elapsedNanos, 0, 100);
        return percent + (previousPercent - percent) / 2;
    }

    /** A node that is busy or warms up delays the return of its site, but is no reason to leave it. */
    private boolean isSiteReady(Topology topology, String site, ReplicaStatus status) {
        boolean isFirstSite = site.equals(topology.getLeaderSites().getFirst());
        for (int nodeId : isFirstSite ? status.caughtUpIds() : status.successorIds()) {
            NodeEntry node = topology.getNode(nodeId);
            if (node != null && node.getSite().equals(site)) {
                return true;
            }
        }
        return site.equals(context.self().site());
    }
}
