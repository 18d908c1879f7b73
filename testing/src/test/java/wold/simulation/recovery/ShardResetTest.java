package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.LIVENESS_TIMEOUT_NANOS;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.catalog.Catalog;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.metadata.MapStatus;
import wold.node.recovery.ResetPlan;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.simulation.workload.RandomWorkload;

/** Some shards lose a suffix of their logs under load, while the others remember its transactions. */
class ShardResetTest {
    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("wold.resetSeedCount", 10));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void finishesEveryRequestAndReleasesEveryMarkAfterAReset(long seed) {
        resetShardsUnderLoad(seed, ShardRanges.createEqual(3));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void recoversUnequalRangesWhoseMetadataGroupIsNotTheLast(long seed) {
        resetShardsUnderLoad(seed, new ShardRanges(new long[] {0, 1L << 29, 1L << 31}, new int[] {3, 0, 2}, 1));
    }

    /** The reset commits the deletion's entry from the deposed leader's log, and then replaces its map. */
    @ParameterizedTest
    @ValueSource(ints = {200, 400, 600, 800, 1000, 2000, 3000})
    void confirmsNoTableDeletionThatTheResetUndoes(int resetDelayMillis) {
        var scheduler = new Scheduler(1, null);
        var simulation = new Simulation(scheduler, SimulationSettings.createStandard(1, 3));
        SimulatedCluster cluster = simulation.cluster;
        TableDefinition table = simulation.startCluster();
        scheduler.runFor(3 * SECOND);
        Runnable endIsolation = cluster.isolateSite(0);
        List<MapStatus> statuses = new ArrayList<>();
        cluster.connectClient(
                0,
                machine -> machine.site == 0,
                loop -> loop.getNodeLoop().getCatalog().deleteTable(table, statuses::add));
        scheduler.runFor(100 * MILLISECOND);
        for (int site = 1; site < 3; site++) {
            var _ = cluster.listSite(site).getFirst().unmountDisk(true, MILLISECOND);
        }
        scheduler.runFor(100 * MILLISECOND);
        endIsolation.run();
        scheduler.runFor(resetDelayMillis * MILLISECOND);

        var driver = new ResetDriver(cluster);
        driver.executePlan(driver.createPlan());
        scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, () -> !statuses.isEmpty(), () -> "the deletion has no answer");

        boolean isDeleted = cluster.awaitResult(
                () -> "the map is unreadable",
                callback -> cluster.callCatalog(
                        Catalog::refresh, (catalog, _) -> callback.accept(catalog.getTable(table.name()) == null)));
        assertThat(isDeleted).isFalse();
        assertThat(statuses).containsExactly(MapStatus.UNAVAILABLE);
    }

    private static void resetShardsUnderLoad(long seed, ShardRanges ranges) {
        var scheduler = new Scheduler(seed, null);
        var simulation = new Simulation(scheduler, SimulationSettings.createStandard(2, 3), ranges);
        SimulatedCluster cluster = simulation.cluster;
        var workload = new RandomWorkload(cluster, simulation.client, List.of(simulation.startCluster()));
        int nodeIndex = scheduler.random.nextInt(2);
        int survivingSite = scheduler.random.nextInt(3);
        workload.startClients();
        scheduler.runFor(SECOND);

        Runnable endIsolation = cluster.isolateSite(survivingSite);
        scheduler.runFor(scheduler.drawLogUniform(10 * MILLISECOND, 3 * SECOND));
        for (int offset = 1; offset < 3; offset++) {
            var _ = cluster.listSite((survivingSite + offset) % 3)
                    .get(nodeIndex)
                    .unmountDisk(true, MILLISECOND);
        }
        endIsolation.run();
        scheduler.runFor(2 * SECOND);
        var driver = new ResetDriver(cluster);
        ResetPlan plan = driver.createPlan();
        assertThat(plan.orders()).hasSize(2);
        assertThat(plan.metadataShard()).isEqualTo(ranges.getMetadataShard());
        driver.executePlan(plan);
        scheduler.runFor(3 * SECOND);

        workload.stopClients();
        scheduler.runUntil(LIVENESS_TIMEOUT_NANOS, workload::isIdle, () -> "a request has no outcome");
        simulation.waitUntilQuiescent();
        assertThat(driver.createPlan().orders()).isEmpty();
    }
}
