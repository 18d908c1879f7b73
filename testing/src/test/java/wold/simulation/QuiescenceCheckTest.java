package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.history.Mutation;
import wold.item.TableDefinition;
import wold.node.NodeSettings;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;

/** A replica needs a snapshot of about 2,000 rows, and gets one row per round trip. */
class QuiescenceCheckTest {
    private final Simulation simulation = createLaggingCluster(createLimits(4 << 10, 1 << 10, 1), 100, 20);
    private final QuiescenceCheck check = simulation.quiescence;
    private final long startNanos = simulation.scheduler.getNanos();

    @Test
    void failsAfterThePlainTimeoutByDefault() {
        assertThatThrownBy(check::waitUntilQuiescent).hasMessageStartingWith("timeout after 600");
    }

    @Test
    void reportsATransferThatNeedsItsAllowance() {
        check.allowsSlowTransfers = true;
        check.waitUntilQuiescent();

        assertThat(check.getFirstOverrunNanos()).isEqualTo(startNanos);
    }

    @Test
    void meetsThePlainTimeoutWithProductionLimits() {
        check.productionLimitsNanos = startNanos;
        check.waitUntilQuiescent();

        assertThat(check.getFirstOverrunNanos()).isEqualTo(QuiescenceCheck.NEVER_NANOS);
    }

    @Test
    void failsForAStalledTransferWithProductionLimits() {
        check.productionLimitsNanos = startNanos;
        simulation.cluster.network.addFilter((_, _, type, _) -> type == RaftMessage.SNAPSHOT_CHUNK
                ? SimulatedNetwork.MessageFilter.DROP
                : SimulatedNetwork.MessageFilter.PASS);

        assertThatThrownBy(check::waitUntilQuiescent).hasMessageStartingWith("timeout after 600");
    }

    static Simulation createLaggingCluster(RaftSettings limits, int transactionCount, int rowsPerTransaction) {
        SimulationSettings standard = SimulationSettings.createStandard(1, 1, 1, 1);
        var simulation = new Simulation(
                new Scheduler(1, null),
                new SimulationSettings(
                        standard.nodeCountBySite(),
                        0,
                        1,
                        standard.replicaCount(),
                        1,
                        standard.siteDelayNanos(),
                        standard.tickNanos(),
                        standard.maxLoopDelayNanos(),
                        0,
                        /* hasSmallLimits= */ true,
                        standard.transaction(),
                        standard.forwarding(),
                        standard.replacementDelayNanos()));
        simulation.cluster.machines.forEach(
                machine -> machine.adjustSettings = settings -> limitTransfers(settings, limits));
        TableDefinition table = simulation.startCluster();
        Runnable reconnectSite = simulation.cluster.isolateSite(Scenario.SITE_C);
        var requestIds = new AtomicLong();
        for (int batch = 0; batch < transactionCount; batch++) {
            String partition = "item-" + batch;
            List<Mutation> mutations = IntStream.range(0, rowsPerTransaction)
                    .mapToObj(index -> simulation.client.model.addKey(table, partition, index))
                    .map(Scenario::createAppend)
                    .toList();
            simulation.commitTransaction(Scenario.SITE_A, mutations, requestIds::incrementAndGet);
        }
        simulation.scheduler.runFor(10 * SECOND);
        reconnectSite.run();
        return simulation;
    }

    private static NodeSettings limitTransfers(NodeSettings settings, RaftSettings limits) {
        return new NodeSettings(
                settings.transport(),
                settings.forwarding(),
                settings.storage(),
                limits,
                settings.transaction(),
                settings.placement());
    }

    /** Each append has one entry, and each chunk one row. */
    static RaftSettings createLimits(int maxLogBytes, int windowBytes, int windowChunks) {
        RaftSettings raft = RaftSettings.DEFAULT;
        return new RaftSettings(
                raft.lazyDelayNanos(),
                raft.applyIntervalNanos(),
                raft.retryNanos(),
                raft.heartbeatNanos(),
                raft.electionTimeoutNanos(),
                maxLogBytes,
                raft.maxUncommittedBytes(),
                /* maxAppendBytes= */ 8,
                windowBytes,
                /* snapshotChunkBytes= */ 1,
                windowChunks,
                raft.maxSnapshotCount());
    }
}
