package wold.node.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.item.Digest;
import wold.metadata.AccessKey;
import wold.node.Node;
import wold.node.NodeIdentity;
import wold.node.config.NodeConfig;
import wold.routing.Topology;
import wold.runtime.Versions;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.transaction.backup.SnapshotClient;
import wold.transaction.backup.SnapshotResult;

/** The copies that a node reports to {@code wold purge}, which waits for them. */
class EncryptionApiTest {
    private static final AccessKey CALLER = new AccessKey("admin", "secret", true, true);

    private final Scenario scenario = new Scenario();
    private final SimulatedMachine machine =
            scenario.cluster.listSite(Scenario.SITE_C).getFirst();
    private final Node node = machine.getProcess().getNode();

    @TempDir
    Path dataDirectory;

    /** The data directory is empty, as between the deletion and its sync. */
    @Test
    void countsAQuarantinedStateUntilItsDeletionIsSynced() {
        node.getKeyRotation().setHasQuarantinedState(true);
        assertThat(createReport(machine).quarantinedStateCount()).isOne();

        node.getKeyRotation().setHasQuarantinedState(false);
        assertThat(createReport(machine).quarantinedStateCount()).isZero();
    }

    @Test
    void reportsAnotherIdentityForAnEmptiedDisk() {
        long identity = createReport(machine).diskIdentity();
        machine.killProcess(MILLISECOND);
        scenario.scheduler.runFor(5 * SECOND);
        assertThat(createReport(machine).diskIdentity()).isEqualTo(identity);

        var _ = machine.unmountDisk(true, MILLISECOND);
        scenario.scheduler.runFor(5 * SECOND);
        assertThat(createReport(machine).diskIdentity()).isNotEqualTo(identity);
    }

    /** The node gets the cluster map, but no Raft message, and so not the removal of its replica. */
    @Test
    void reportsAReplicaThatHasMovedAwayUntilItIsDeleted() {
        List<Integer> initialShards = listAssignedShards();
        assertThat(listOutdatedShards()).isEmpty();
        Runnable heal = scenario.cluster.network.addFilter((_, receiver, type, _) ->
                receiver.equals(machine) && Scenario.isRaftMessage(type) ? MessageFilter.DROP : MessageFilter.PASS);

        IntStream.range(0, 2)
                .forEach(_ -> scenario.cluster.addMachine(Scenario.SITE_C).startProcess());
        scenario.waitUntil(
                "a replica has moved away", () -> !listAssignedShards().containsAll(initialShards));

        assertThat(listOutdatedShards())
                .containsExactlyInAnyOrderElementsOf(initialShards.stream()
                        .filter(shard -> !listAssignedShards().contains(shard))
                        .toList());
        heal.run();
        scenario.waitUntil(
                "the node has deleted that replica", () -> listOutdatedShards().isEmpty());
    }

    @Test
    void reportsNoSnapshotOnceEveryDataShardIsReleased() {
        var token = new Digest(1, 1);
        callSnapshots((snapshots, callback) -> snapshots.createSnapshot(token, 60_000, callback));
        assertThat(hasBackupSnapshot()).isTrue();

        callSnapshots((snapshots, callback) -> snapshots.releaseShards(token, 0, snapshots.getShardCount(), callback));

        assertThat(hasBackupSnapshot()).isFalse();
    }

    private void callSnapshots(BiConsumer<SnapshotClient, Consumer<SnapshotResult>> call) {
        SnapshotResult result = scenario.cluster.awaitResult(
                () -> "a snapshot's call",
                callback -> scenario.cluster.connectClient(
                        0,
                        machine::equals,
                        loop -> call.accept(loop.getNodeLoop().getTransactions().getSnapshots(), callback)));
        assertThat(result).isNotInstanceOf(SnapshotResult.Failure.class);
        scenario.scheduler.runFor(SECOND);
    }

    private boolean hasBackupSnapshot() {
        return scenario.cluster.machines.stream()
                .flatMap(other -> createReport(other).replicas().stream())
                .anyMatch(EncryptionReport.Replica::hasBackupSnapshot);
    }

    private List<Integer> listAssignedShards() {
        Topology topology = node.getMap().topology();
        return IntStream.range(0, topology.getGroupCount())
                .filter(shard -> topology.isCandidate(shard, machine.getId()))
                .boxed()
                .toList();
    }

    private List<Integer> listOutdatedShards() {
        return createReport(machine).replicas().stream()
                .filter(EncryptionReport.Replica::isOutdated)
                .map(EncryptionReport.Replica::shard)
                .toList();
    }

    private EncryptionReport createReport(SimulatedMachine reporter) {
        var identity = new NodeIdentity(
                reporter.member,
                scenario.cluster.machines.stream().map(other -> other.member).toList(),
                List.of(),
                scenario.cluster.ranges,
                NodeIdentity.DEFAULT_REPLICA_COUNT,
                CALLER,
                Versions.SUPPORTED.max());
        var api = new EncryptionApi(
                reporter.getProcess().getNode(),
                new NodeConfig(
                        null,
                        null,
                        null,
                        identity,
                        null,
                        null,
                        dataDirectory,
                        null,
                        null,
                        null,
                        0,
                        null,
                        null,
                        false,
                        null,
                        List.of()));
        return api.createReport(
                CALLER,
                () -> reporter.getProcess().loops.stream()
                        .flatMap(loop -> api.describeReplicas(loop.getNodeLoop()).stream())
                        .toList());
    }
}
