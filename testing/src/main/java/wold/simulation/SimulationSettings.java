package wold.simulation;

import static wold.simulation.Scheduler.MICROSECOND;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.Collections;
import java.util.List;
import wold.metadata.PlacementSettings;
import wold.node.NodeLoop;
import wold.node.NodeSettings;
import wold.raft.RaftSettings;
import wold.routing.ForwardingSettings;
import wold.storage.environment.StorageSettings;
import wold.transaction.support.TransactionSettings;
import wold.transport.TransportSettings;

/**
 * The topology and timing of one simulated cluster.
 *
 * @param gatewaysPerSite how many of each site's founders hold no shards
 * @param siteDelayNanos the one-way delays between sites a and b, a and c, b and c
 * @param maxLoopDelayNanos the longest time from posting a task until its loop runs
 * @param preemptionProbability the chance that a background task blocks in a disk operation while all else runs on
 * @param hasSmallLimits whether each process draws tiny caches, logs and messages, so that rare paths run
 */
public record SimulationSettings(
        List<Integer> nodeCountBySite,
        int gatewaysPerSite,
        int shardCount,
        int replicaCount,
        int maxLoopCount,
        List<Long> siteDelayNanos,
        long tickNanos,
        long maxLoopDelayNanos,
        double preemptionProbability,
        boolean hasSmallLimits,
        TransactionSettings transaction,
        ForwardingSettings forwarding,
        long replacementDelayNanos) {
    static final long NEVER_NANOS = 24 * 3600 * SECOND;

    /** Clocks drift by less than the margin that the token retention adds to the promised window. */
    static final double MAX_CLOCK_DRIFT = 0.005;

    private static final int SHORT_RETENTION_MILLIS = 7_000;

    /** Returns the production timeouts, and the round trips of 40, 60 and 80 ms. */
    public static SimulationSettings createStandard(int nodesPerSite, int shardCount) {
        return createStandard(nodesPerSite, shardCount, 1);
    }

    static SimulationSettings createStandard(int nodesPerSite, int shardCount, int siteDelayFactor) {
        return createStandard(nodesPerSite, shardCount, siteDelayFactor, 2);
    }

    public static SimulationSettings createStandard(
            int nodesPerSite, int shardCount, int siteDelayFactor, int maxLoopCount) {
        long unitNanos = siteDelayFactor * MILLISECOND;
        return new SimulationSettings(
                List.of(nodesPerSite, nodesPerSite, nodesPerSite),
                0,
                shardCount,
                3,
                maxLoopCount,
                List.of(20 * unitNanos, 30 * unitNanos, 40 * unitNanos),
                NodeLoop.TICK_INTERVAL_NANOS,
                200 * MICROSECOND,
                0,
                false,
                TransactionSettings.DEFAULT,
                ForwardingSettings.DEFAULT,
                NEVER_NANOS);
    }

    /** Returns these settings with direct messages at any site size, so that a network filter sees the type of each. */
    public SimulationSettings withoutForwarding() {
        return new SimulationSettings(
                nodeCountBySite,
                gatewaysPerSite,
                shardCount,
                replicaCount,
                maxLoopCount,
                siteDelayNanos,
                tickNanos,
                maxLoopDelayNanos,
                preemptionProbability,
                hasSmallLimits,
                transaction,
                new ForwardingSettings(Integer.MAX_VALUE, forwarding.maxLinkCount()),
                replacementDelayNanos);
    }

    /** Returns settings for small nodes, which have one loop and tick rarely, and for the production repair delay. */
    public static SimulationSettings createLarge(int nodesPerSite, int gatewaysPerSite, int shardCount) {
        SimulationSettings standard = createStandard(nodesPerSite, shardCount);
        return new SimulationSettings(
                standard.nodeCountBySite,
                gatewaysPerSite,
                shardCount,
                standard.replicaCount,
                1,
                standard.siteDelayNanos,
                20 * MILLISECOND,
                standard.maxLoopDelayNanos,
                0,
                false,
                standard.transaction,
                standard.forwarding,
                PlacementSettings.DEFAULT.replacementDelayNanos());
    }

    static SimulationSettings drawSettings(Scheduler scheduler, boolean replacesDeadNodes) {
        int replicaCount = scheduler.drawChance(0.1) ? 5 : 3;
        int minNodeCount = replicaCount == 5 ? 2 : 1;
        int maxNodeCount = Math.max(minNodeCount, scheduler.drawElement(List.of(1, 2, 2, 3)));
        TransactionSettings transaction = drawTransactionSettings(scheduler);
        long maxDelayNanos = scheduler.drawElement(List.of(2L, 10L, 40L, 40L, 80L)) * MILLISECOND;
        return new SimulationSettings(
                scheduler.random.ints(3, minNodeCount, maxNodeCount + 1).boxed().toList(),
                0,
                scheduler.drawElement(List.of(1, 2, 2, 3, 3, 4, 6)),
                replicaCount,
                scheduler.random.nextInt(1, 4),
                scheduler
                        .random
                        .longs(3, maxDelayNanos / 2, maxDelayNanos)
                        .boxed()
                        .toList(),
                scheduler.drawElement(List.of(5L, 10L, 20L, 20L)) * MILLISECOND,
                scheduler.drawLogUniform(20 * MICROSECOND, 4 * MILLISECOND),
                scheduler.drawElement(List.of(0.0, 0.02, 0.3)),
                scheduler.drawChance(0.8),
                transaction,
                drawForwardingSettings(scheduler, transaction),
                replacesDeadNodes ? scheduler.drawLogUniform(SECOND, 4 * SECOND) : NEVER_NANOS);
    }

    public long getTokenWindowNanos() {
        return (long) (transaction.tokenRetentionMillis() * MILLISECOND / (1 + MAX_CLOCK_DRIFT));
    }

    public boolean hasShortTokenWindow() {
        return transaction.tokenRetentionMillis() == SHORT_RETENTION_MILLIS;
    }

    /** Returns for how long after its first use a token can be sent, and still arrive within the window. */
    public long getResendWindowNanos() {
        return getTokenWindowNanos()
                - transaction.requestTimeoutMillis() * MILLISECOND
                - 2 * SimulatedNetwork.MAX_FRAME_AGE_NANOS;
    }

    /** Draws the settings of one process. They differ between nodes and between starts. */
    NodeSettings drawNodeSettings(Scheduler scheduler) {
        PlacementSettings placement = PlacementSettings.DEFAULT;
        if (!hasSmallLimits) {
            var storage = new StorageSettings(
                    1 << 20, 1 << 20, 60 * SECOND, 256 << 10, 64, SimulatedDisk.RESERVE_BYTES, false);
            return new NodeSettings(
                    TransportSettings.DEFAULT,
                    forwarding,
                    storage,
                    RaftSettings.DEFAULT,
                    transaction,
                    placement.withReplacementDelayNanos(replacementDelayNanos));
        }
        return new NodeSettings(
                TransportSettings.DEFAULT,
                forwarding,
                drawStorageSettings(scheduler),
                drawRaftSettings(scheduler),
                transaction,
                new PlacementSettings(
                        placement.gossipIntervalNanos(),
                        placement.heartbeatIntervalNanos(),
                        placement.controlIntervalNanos(),
                        placement.updateTimeoutNanos(),
                        replacementDelayNanos,
                        scheduler.drawLogUniform(500 * MILLISECOND, placement.leaderSiteDelayNanos()),
                        shardCount == 6 ? 2 : 1,
                        scheduler.random.nextInt(1, 4),
                        placement.expiryRowsPerSecond(),
                        scheduler.drawLogUniform(50 * MILLISECOND, SECOND)));
    }

    /** The short token window allows for the delay of one hop only. */
    private static ForwardingSettings drawForwardingSettings(Scheduler scheduler, TransactionSettings transaction) {
        return transaction.tokenRetentionMillis() != SHORT_RETENTION_MILLIS && scheduler.drawChance(0.3)
                ? new ForwardingSettings(2, scheduler.random.nextInt(3))
                : ForwardingSettings.DEFAULT;
    }

    private static TransactionSettings drawTransactionSettings(Scheduler scheduler) {
        TransactionSettings standard = TransactionSettings.DEFAULT;
        boolean expiring = scheduler.drawChance(0.15);
        return new TransactionSettings(
                expiring ? SHORT_RETENTION_MILLIS : standard.tokenRetentionMillis(),
                standard.clientTimeoutMillis(),
                expiring || scheduler.drawChance(0.5) ? 1_000 : standard.requestTimeoutMillis(),
                scheduler.drawElement(List.of(60, 200, standard.resendMillis())),
                scheduler.drawElement(List.of(300, standard.voteTimeoutMillis(), 5_000)),
                scheduler.drawElement(List.of(20, standard.markWaitMillis())),
                standard.maxLedgerBytes(),
                drawRequestBytes(scheduler),
                scheduler.drawElement(List.of(0, 1, 1, standard.hotConflictCount())));
    }

    /** The minimum admits only a few concurrent writes, so that leaders often refuse. */
    private static long drawRequestBytes(Scheduler scheduler) {
        int minBytes = 32 << 10;
        boolean isMinimal = scheduler.drawChance(0.1);
        long drawnBytes = scheduler.drawChance(0.25)
                ? scheduler.drawLogUniform(minBytes, 1 << 20)
                : TransactionSettings.DEFAULT.maxRequestBytes();
        return isMinimal ? minBytes : drawnBytes;
    }

    private static StorageSettings drawStorageSettings(Scheduler scheduler) {
        return new StorageSettings(
                scheduler.drawLogUniform(4 << 10, 256 << 10),
                scheduler.drawLogUniform(2 << 10, 128 << 10),
                scheduler.drawLogUniform(200 * MILLISECOND, 20 * SECOND),
                (int) scheduler.drawLogUniform(2 << 10, 64 << 10),
                Math.max(SimulatedDisk.SECTOR_BYTES, 8 << scheduler.random.nextInt(5)),
                SimulatedDisk.RESERVE_BYTES,
                false);
    }

    private RaftSettings drawRaftSettings(Scheduler scheduler) {
        RaftSettings standard = RaftSettings.DEFAULT;
        long heartbeatNanos = 100 * MILLISECOND + 2 * Collections.max(siteDelayNanos);
        return new RaftSettings(
                scheduler.drawLogUniform(MILLISECOND, 100 * MILLISECOND),
                scheduler.drawLogUniform(10 * MILLISECOND, 2 * standard.applyIntervalNanos()),
                standard.retryNanos(),
                heartbeatNanos,
                scheduler.drawLogUniform(4 * heartbeatNanos, standard.electionTimeoutNanos()),
                scheduler.drawLogUniform(4 << 10, 1 << 20),
                (int) scheduler.drawLogUniform(2 << 10, 1 << 20),
                (int) scheduler.drawLogUniform(8, 16 << 10),
                (int) scheduler.drawLogUniform(1 << 10, 64 << 10),
                (int) scheduler.drawLogUniform(256, 16 << 10),
                scheduler.random.nextInt(1, 5),
                scheduler.random.nextInt(1, 4));
    }
}
