package wold.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.NEIGHBOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;

import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import wold.history.WriteRequest;
import wold.item.Digest;
import wold.item.HashRange;
import wold.item.KeyLayout;
import wold.item.ShardRanges;
import wold.runtime.KeyRange;
import wold.simulation.ItemModel;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.fault.RandomRanges;
import wold.transaction.backup.SnapshotClient;
import wold.transaction.backup.SnapshotResult;
import wold.transaction.protocol.Result;

/** A node with a wrong range table addresses each role. Site a leads, so site c is only a gateway. */
@ParameterizedClass
@MethodSource("listWrongTables")
class OwnershipTest {
    private static final int FIRST_SHARD = 4;
    private static final int METADATA_SHARD = 3;
    private static final long[] START_HASHES = {0, 1L << 29, 1L << 30, 3L << 30};
    private static final int[] SHARDS = {FIRST_SHARD, 2, 0, 1};

    private final Scenario scenario = new Scenario(new ShardRanges(START_HASHES, SHARDS, METADATA_SHARD));
    private final String key = scenario.createKey(REMOTE_SHARD);
    private final List<String> keys = List.of(scenario.createKey(FIRST_SHARD), key, scenario.createKey(NEIGHBOR_SHARD));
    private final Write transaction = scenario.createTransaction(keys.toArray(String[]::new));
    private final int tableId = KeyLayout.getTableId(scenario.client.model.getEncodedKey(key));
    private final ShardRanges wrongTable;

    OwnershipTest(ShardRanges wrongTable) {
        this.wrongTable = wrongTable;
    }

    /** In the first table one shard has nearly all hashes, as before splits. In the second, every owner is wrong. */
    static List<ShardRanges> listWrongTables() {
        long endHash = HashRange.HASH_COUNT;
        return List.of(
                new ShardRanges(new long[] {0, endHash - 3, endHash - 2, endHash - 1}, SHARDS, METADATA_SHARD),
                new ShardRanges(START_HASHES, new int[] {2, 0, 1, FIRST_SHARD}, METADATA_SHARD));
    }

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @Test
    void appliesAResentTransactionOnce() {
        scenario.commitWrite(SITE_B, transaction);
        installWrongTable(SITE_C);
        assertThat(scenario.sendOnce(SITE_C, transaction)).isInstanceOf(Result.Committed.class);
        scenario.assertApplied(key, transaction);
    }

    @Test
    void keepsTheLoggedRangeUnderALeaderWithAWrongTable() {
        scenario.commitWrite(SITE_B, transaction);
        installWrongTable(SITE_B);
        // Without the metadata group, no new map replaces the wrong table before the election.
        Runnable restoreMetadata = scenario.cluster.network.addFilter((_, _, type, address) ->
                address == METADATA_SHARD && Scenario.isRaftMessage(type) ? MessageFilter.DROP : MessageFilter.PASS);
        scenario.cluster.listSite(SITE_A).forEach(Scenario::killMachine);
        scenario.scheduler.runFor(3_000 * MILLISECOND);
        scenario.commitWrite(SITE_B, transaction);
        restoreMetadata.run();
        scenario.assertApplied(key, transaction);
    }

    @Test
    void describesATokenAtItsOwner() {
        scenario.commitWrite(SITE_B, transaction);
        installWrongTable(SITE_C);
        assertThat(lookUpToken(false)).isInstanceOf(Result.Committed.class);
    }

    @Test
    void revokesATokenAtItsOwner() {
        installWrongTable(SITE_C);
        assertThat(lookUpToken(true)).isInstanceOf(Result.Revoked.class);
        assertThat(scenario.sendOnce(SITE_B, transaction)).isInstanceOf(Result.Revoked.class);
    }

    @Test
    void commitsAtTheOwnersIfTheCoordinatorHasAWrongTable() {
        installWrongTable(SITE_A);
        long startNanos = scenario.scheduler.getNanos();
        assertThat(scenario.sendOnce(SITE_B, transaction)).isInstanceOf(Result.Committed.class);
        assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(500 * MILLISECOND);
        keys.forEach(writtenKey -> scenario.assertApplied(writtenKey, transaction));
    }

    @Test
    void appliesAPlainWriteAndItsResendOnceAtTheOwner() {
        Write write = scenario.createPlainWrite(key);
        for (int sendCount = 0; sendCount < 2; sendCount++) {
            installWrongTable(SITE_C);
            assertThat(scenario.sendOnce(SITE_C, write)).isInstanceOf(Result.Written.class);
            scenario.assertApplied(key, write);
        }
    }

    @Test
    void reroutesAPlainWriteWithoutARequestId() {
        Write write =
                scenario.client.compileWrite(new WriteRequest(1_000, null, List.of(Scenario.createAppend(key))), true);
        installWrongTable(SITE_C);
        assertThat(scenario.sendOnce(SITE_C, write)).isInstanceOf(Result.Written.class);
        scenario.assertApplied(key, write);
    }

    /** The gateway selects the first shard of a read, and that shard's leader selects the others. */
    @Test
    void readsKeysAtTheirOwners() {
        scenario.commitWrite(SITE_B, transaction);
        for (int site : List.of(SITE_C, SITE_A)) {
            for (List<String> readKeys : List.of(List.of(key), keys)) {
                installWrongTable(site);
                assertThat(scenario.readItems(SITE_C, readKeys, false))
                        .isInstanceOfSatisfying(
                                Result.Items.class,
                                result -> assertThat(result.items())
                                        .hasSameSizeAs(readKeys)
                                        .doesNotContainNull());
            }
        }
    }

    @Test
    void queriesAndScansAtTheOwners() {
        scenario.commitWrite(SITE_B, transaction);
        for (int site : List.of(SITE_C, SITE_A)) {
            installWrongTable(site);
            assertThat(readPage(scenario.client.model.createPartitionRange(key)).rows())
                    .hasSize(1);
            installWrongTable(site);
            assertThat(readPage(ItemModel.createTableRange(tableId)).rows()).hasSameSizeAs(keys);
        }
    }

    @Test
    void backsUpEachShardWithItsOwnRange() {
        scenario.commitWrite(SITE_B, transaction);
        installWrongTable(SITE_C);
        var created = (SnapshotResult.Created) this.<SnapshotResult>callGateway(
                (loop, answer) -> getSnapshots(loop).createSnapshot(new Digest(1, 1), 5_000, answer));
        BiConsumer<SimulatedLoop, Consumer<SnapshotResult>> readShard = (loop, answer) -> getSnapshots(loop)
                .readPage(created.epoch(), getSnapshots(loop).createKeyRange(tableId, REMOTE_SHARD), 10, answer);

        installWrongTable(SITE_C);
        assertThat(callGateway(readShard)).isEqualTo(SnapshotResult.Failure.UNAVAILABLE);
        scenario.scheduler.runFor(200 * MILLISECOND);
        assertThat(callGateway(readShard))
                .isInstanceOfSatisfying(
                        SnapshotResult.Page.class,
                        page -> assertThat(page.items()).hasSize(1));
    }

    private void installWrongTable(int site) {
        scenario.scheduler.runFor(500 * MILLISECOND);
        listLoops(site).forEach(loop -> RandomRanges.setRanges(loop, wrongTable));
        scenario.scheduler.runFor(10 * MILLISECOND);
        assertThat(listLoops(site))
                .allMatch(loop -> loop.getNodeLoop().getRouter().getRanges().equals(wrongTable));
    }

    private List<SimulatedLoop> listLoops(int site) {
        return scenario.cluster.listSite(site).stream()
                .flatMap(machine -> Objects.requireNonNull(machine.getProcess()).loops.stream())
                .toList();
    }

    private Result lookUpToken(boolean revokes) {
        return callGateway((loop, answer) ->
                scenario.client.sendLookup(loop, transaction.request().token(), revokes, answer));
    }

    private Result.Page readPage(KeyRange range) {
        return (Result.Page) this.<Result>callGateway(
                (loop, answer) -> loop.getNodeLoop().getDatabase().readRange(range, false, 10, answer));
    }

    private static SnapshotClient getSnapshots(SimulatedLoop loop) {
        return loop.getNodeLoop().getTransactions().getSnapshots();
    }

    private <T> T callGateway(BiConsumer<SimulatedLoop, Consumer<T>> call) {
        SimulatedLoop loop = listLoops(SITE_C).getFirst();
        return scenario.cluster.awaitResult(
                () -> "no answer from " + loop, answer -> loop.execute(() -> call.accept(loop, answer)));
    }
}
