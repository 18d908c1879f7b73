package wold.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.ShardRanges;
import wold.item.ShardSplit.Phase;
import wold.node.NodeSettings;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.fault.SplitDriver;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;
import wold.transaction.replica.ShardState;

/** The only data shard splits while its ledger holds the records of plain writes. */
class SplitLedgerTest {
    private static final int PARENT = 0;
    private static final int CHILD = 2;
    private static final Digest SNAPSHOT_TOKEN = RecordingClient.computeDigest("snapshot");

    private final ExpressionCompiler compiler = new ExpressionCompiler();
    private final List<Result> results = new ArrayList<>();
    private Scenario scenario;
    private SimulatedCluster cluster;
    private KeySchema schema;
    private int requestCount;

    @Test
    void copiesOnlyTheRecordsOfTheChildsItems() {
        startCluster();
        List<Operation> puts = writeItems(400);

        startSplit();
        waitForPhase(Phase.FINISHED);

        assertThat(findState(CHILD).getLedger().getRecordCount())
                .isEqualTo(puts.stream().filter(this::isInChild).count())
                .isBetween(100L, 300L);
    }

    @Test
    void abandonsASplitWhoseRecordsWouldFillTheLedger() {
        startCluster();
        for (SimulatedMachine machine : cluster.machines) {
            machine.adjustSettings = settings -> new NodeSettings(
                    settings.transport(),
                    settings.forwarding(),
                    settings.storage(),
                    settings.raft(),
                    settings.transaction().withMemoryLimits(400_000, 2L << 30),
                    settings.placement());
            machine.killProcess(SECOND);
        }
        scenario.scheduler.runFor(20 * SECOND);
        writeItems(5_400);

        startSplit();
        scenario.scheduler.runFor(40 * SECOND);

        assertThat(getRanges().isAbandoned(CHILD)).isTrue();
        writeItems(1);
    }

    @Test
    void boundsTheLastBatchAfterABacklogOfLargeOutcomes() {
        startCluster();
        int itemCount = 8;
        IntStream.range(0, itemCount).forEach(index -> sendWrite(0, createPut(index, 300_000)));
        scenario.scheduler.runFor(3 * SECOND);
        SimulatedLoop gateway = cluster.listLoops().getFirst();
        var snapshots = gateway.getNodeLoop().getTransactions().getSnapshots();
        gateway.execute(() -> snapshots.createSnapshot(SNAPSHOT_TOKEN, 60_000, _ -> {}));
        scenario.scheduler.runFor(SECOND);
        startSplit();
        scenario.scheduler.runFor(4 * SECOND);

        Runnable resumeCopy = dropChildReplication();
        for (int count = 0; count < 80; count++) {
            WriteAction put = createPut(count % itemCount, 0)
                    .setCondition("attribute_not_exists(pk)")
                    .setReturnOldOnConditionFailure(true);
            sendWrite(count * 50L * MILLISECOND, put);
        }
        scenario.scheduler.runFor(5 * SECOND);
        assertThat(results).filteredOn(Result.Cancelled.class::isInstance).hasSize(80);
        gateway.execute(() -> snapshots.releaseShards(SNAPSHOT_TOKEN, 0, 1, _ -> {}));
        scenario.scheduler.runFor(SECOND);
        resumeCopy.run();

        scenario.waitUntil(
                "the parent has applied Split",
                () -> findState(PARENT).getSplits().getHandover() != null);
        assertThat(findState(PARENT).getSplits().getHandover().getByteCount()).isLessThan(1 << 20);
        waitForPhase(Phase.FINISHED);
    }

    @Test
    void abandonsASplitWhoseCopyTheLargeOutcomesOutpace() {
        startCluster();
        int index = IntStream.iterate(0, next -> next + 1)
                .filter(next -> (int) KeyLayout.getPrefix(createPut(next, 0).encodeKey(schema)) < 0)
                .findFirst()
                .orElseThrow();
        Operation largePut = sendWrite(0, createPut(index, 200_000));
        // The refusals add 1.3 MB of outcomes per second to the child's half, and the copy moves about half as much.
        for (int count = 0; count < 300; count++) {
            sendWrite(
                    SECOND + count * 150L * MILLISECOND,
                    createPut(index, 0).setCondition("attribute_not_exists(pk)").setReturnOldOnConditionFailure(true));
        }
        scenario.scheduler.runFor(3 * SECOND);
        assertThat(Integer.toUnsignedLong((int) KeyLayout.getPrefix(largePut.key())))
                .isGreaterThanOrEqualTo(getRanges().getRange(PARENT).computeSplitHash());
        cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("split.afterBatchAppended"),
                _ -> cluster.network.addFilter((_, _, type, address) ->
                        address == CHILD && Scenario.isRaftMessage(type) ? 400 * MILLISECOND : MessageFilter.PASS));

        startSplit();
        scenario.scheduler.runFor(15 * SECOND);
        assertThat(findState(CHILD).getLedger().getRecordCount()).isGreaterThan(20);
        scenario.scheduler.runFor(25 * SECOND);

        assertThat(getRanges().isAbandoned(CHILD)).isTrue();
    }

    @Test
    void finishesACopiedSplitOnFullDisks() {
        startCluster();
        writeItems(10);
        cluster.faultPoints.armFault((_, name, _) -> name.equals("split.afterDrainStart"), machine -> {
            for (SimulatedMachine other : cluster.machines) {
                other.disk.space = SimulatedDisk.Space.LOW;
                other.disk.lowFreeBytes = SimulatedDisk.RESERVE_BYTES * 3 / 4;
                other.killProcess(SECOND);
            }
        });

        startSplit();

        waitForPhase(Phase.FINISHED);
        assertThat(cluster.faultPoints.isArmed()).isFalse();
    }

    private void startCluster() {
        scenario = new Scenario(ShardRanges.createEqual(1));
        cluster = scenario.cluster;
        schema = new KeySchema(scenario.simulation.createTable("plain"));
    }

    private List<Operation> writeItems(int itemCount) {
        results.clear();
        List<Operation> puts = IntStream.range(0, itemCount)
                .mapToObj(index -> sendWrite(index * MILLISECOND, createPut(index, 0)))
                .toList();
        scenario.scheduler.runFor(itemCount * MILLISECOND + 2 * SECOND);
        assertThat(results).hasSize(itemCount).hasOnlyElementsOfType(Result.Written.class);
        return puts;
    }

    private static WriteAction createPut(int index, int paddingLength) {
        return WriteAction.createPut(
                Items.encode(Map.of("pk", "item-" + index, "sk", "0", "padding", "x".repeat(paddingLength))));
    }

    private Operation sendWrite(long delayNanos, WriteAction action) {
        var operation = new Operation(action.encodeKey(schema), compiler.compileWrite(schema, action));
        var id = new WriteId(RecordingClient.computeDigest("plain-" + requestCount++), 0);
        cluster.connectClient(
                delayNanos,
                Scenario.selectSite(SITE_A),
                loop -> loop.getDatabase().writeItem(id, operation, results::add));
        return operation;
    }

    private Runnable dropChildReplication() {
        return cluster.network.addFilter((_, _, type, address) ->
                address == CHILD && Scenario.isRaftMessage(type) ? MessageFilter.DROP : MessageFilter.PASS);
    }

    private boolean isInChild(Operation operation) {
        return getRanges().getShardOfKey(operation.key()) == CHILD;
    }

    private ShardState findState(int shard) {
        return scenario.simulation.inspector.listReplicas(shard).stream()
                .filter(replica -> replica.getMachine().site == SITE_A)
                .map(replica -> replica.loop().getNodeLoop().getTransactions().findState(shard))
                .findFirst()
                .orElseThrow();
    }

    private ShardRanges getRanges() {
        return SplitDriver.findNewestRanges(cluster);
    }

    private void startSplit() {
        SplitDriver.startSplit(cluster.listLoops().getFirst(), PARENT);
    }

    private void waitForPhase(Phase phase) {
        scenario.waitUntil(
                "the split reaches phase=" + phase,
                () -> getRanges().getSplits().stream().anyMatch(split -> split.phase() == phase));
    }
}
