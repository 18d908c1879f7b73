package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.COORDINATOR_SHARD;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.node.NodeLoop;
import wold.node.recovery.ResetPlan;
import wold.node.recovery.ShardReset;
import wold.placement.MapReset;
import wold.placement.PlacementHost;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.index.MemberTable;
import wold.transaction.backup.SnapshotResult;
import wold.transaction.protocol.Result;

/** Site c misses some commits, the other sites lose disks, and an operator resets the affected shards. */
class LostHistoryTest {
    private static final AccessKey KEY = new AccessKey("revoked", "secret", true, true);
    private static final long TOKEN_WINDOW_NANOS = 600 * SECOND;

    private final Scenario scenario = new Scenario();
    private final SimulatedCluster cluster = scenario.cluster;
    private final ResetDriver driver = new ResetDriver(cluster);
    private final List<Runnable> remountActions = new ArrayList<>();
    private final String lostKey = scenario.createKey(COORDINATOR_SHARD);
    private final String survivingKey = scenario.createKey(REMOTE_SHARD);

    @Test
    void doesNotReviveAKeyWhoseRevocationIsLost() {
        addKey();
        loseHistory(this::revokeKey, 0, 1);
        assertThat(getKeyIds(cluster.machines.getFirst())).contains(KEY.id());

        driver.executePlan(driver.createPlan());

        assertThat(cluster.machines)
                .allSatisfy(machine -> assertThat(getKeyIds(machine)).containsExactly("simulation"));
    }

    @Test
    void fencesTheMapOfARevokedKeyAgain() {
        addKey();
        long versionWithKey =
                cluster.machines.getFirst().getProcess().getNode().getMap().version();
        loseHistory(this::revokeKey, 0);

        resetShards();

        Result result = callLoop((loop, answer) -> loop.getDatabase()
                .bindMapVersion(() -> versionWithKey)
                .readItems(List.of(scenario.client.model.getEncodedKey(lostKey)), false, answer));
        assertThat(result).isInstanceOf(Result.Refused.class);
        assertThat(readItem(lostKey)).isNull();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void refusesTheOrdersOfARevokedKeyThatTheSourceHasCached(int nodeIndex) {
        addKey();
        SimulatedMachine source = cluster.listSite(SITE_C).get(nodeIndex);
        Runnable resumeGossip = cluster.network.addFilter(
                (_, target, type, _) -> target.equals(source) && type >= PlacementHost.FIRST_MESSAGE_TYPE
                        ? MessageFilter.DROP
                        : MessageFilter.PASS);
        loseHistory(this::revokeKey, nodeIndex);
        List<ResetOrder> orders = List.of(driver.createPlan().orders().getLast());
        assertThat(getKeyIds(source)).contains(KEY.id());
        scenario.scheduler.scheduleTask(3 * SECOND, resumeGossip);

        assertThat(driver.sendOrders(source, orders, new ShardReset(KEY, MapReset.DEFAULT)))
                .containsExactly(ResetResult.KEY_REVOKED);
    }

    @Test
    void doesNotReuseTheEpochOfALostSnapshot() {
        var lostEpoch = new AtomicInteger();
        loseHistory(() -> lostEpoch.set(createSnapshot()), 0, 1);
        resetShards();

        // This is the renewal of the lease by a backup that is still running.
        int epoch = createSnapshot();
        scenario.scheduler.runFor(SECOND);

        assertThat(readPage(lostEpoch.get())).isEqualTo(SnapshotResult.Failure.CLOSED);
        assertThat(readPage(epoch)).isInstanceOf(SnapshotResult.Page.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void rebuildsAGlobalIndexWhoseItemsOrEntriesAreLost(int nodeIndex) {
        var table = new MemberTable(scenario);
        table.createWithIndex(true);
        int oldIndexId = table.getDefinition().indexes().getFirst().id();
        loseHistory(() -> table.putMembers(50), nodeIndex);
        resetShards();

        assertThat(table.awaitBackfill().at("/BackfillSummary/IndexedItemCount").asInt())
                .isBetween(1, 49);
        table.assertIndexMatchesTable();
        assertThat(table.listStoredIndexIds()).hasSize(1).doesNotContain(oldIndexId);
    }

    @Test
    void acceptsWritesAfterTheLossOfAnIndexDeletion() {
        var table = new MemberTable(scenario);
        table.createWithoutIndex();
        table.putMembers(50);
        table.startBackfill(false);
        table.awaitBackfill();
        loseHistory(table::deleteIndex, 0);
        resetShards();

        table.putMembers(50);
        assertThat(table.listStoredIndexIds()).isEmpty();
    }

    @Test
    void startsFromTheMapOfTheMetadataReplicaIfTheMapFilesAreLost() {
        createTable("accounts");
        createTable("payments");
        scenario.scheduler.runFor(SECOND);
        ClusterMap map = cluster.machines.getFirst().getProcess().getNode().getMap();
        for (SimulatedMachine machine : cluster.machines) {
            machine.killProcess(MILLISECOND);
            SimulatedDisk.Image image = machine.disk.createImage();
            image.files().keySet().removeIf(name -> name.startsWith("cluster-map-"));
            machine.disk.restoreImage(image);
            if (machine.site != SITE_C) {
                machine.disk.eraseContents();
            }
        }
        scenario.scheduler.runFor(5 * SECOND);

        resetShards();

        assertThat(cluster.machines)
                .allSatisfy(machine -> assertThat(
                                machine.getProcess().getNode().getMap().tables())
                        .containsOnlyKeys(map.tables().keySet()));
    }

    @Test
    void dropsATableWhosePurgeIsLost() {
        int tableId = createTable("cards");
        UUID uuid = cluster.machines
                .getFirst()
                .getProcess()
                .getNode()
                .getMap()
                .tables()
                .get("cards")
                .computeUuid();
        scenario.scheduler.runFor(SECOND);
        loseHistory(
                () -> {
                    for (MapCommand command : List.of(
                            new MapCommand.DeleteTable("cards", uuid), new MapCommand.PurgeTable("cards", uuid))) {
                        MapStatus status =
                                callLoop((loop, answer) -> loop.getMembership().sendCommand(null, command, answer));
                        assertThat(status).isEqualTo(MapStatus.OK);
                        scenario.scheduler.runFor(25 * SECOND);
                    }
                },
                0);

        driver.executePlan(driver.createPlan());

        scenario.waitUntil(
                "a serving leader", () -> scenario.simulation.inspector.findLeader(COORDINATOR_SHARD) != null);
        scenario.scheduler.runFor(SECOND);
        assertThat(scenario.simulation.inspector.listReplicas(COORDINATOR_SHARD))
                .hasSize(3)
                .allMatch(replica -> replica.loop()
                        .getNodeLoop()
                        .getTransactions()
                        .findState(COORDINATOR_SHARD)
                        .isTableDropped(tableId));
    }

    @Test
    void doesNotReuseTheIdOfALostTable() {
        var lostId = new AtomicInteger();
        loseHistory(() -> lostId.set(createTable("sessions")), 0, 1);
        resetShards();

        assertThat(createTable("accounts")).isGreaterThan(lostId.get());
    }

    @ParameterizedTest
    @CsvSource({"PutItem,Item", "DeleteItem,Key", "GetItem,Key"})
    void refusesARequestThatWasBoundToALostTable(String operation, String member) {
        var api = new SimulatedApi(cluster);
        var lostMap = new AtomicReference<ClusterMap>();
        loseHistory(
                () -> {
                    api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("sessions"));
                    scenario.scheduler.runFor(SECOND);
                    lostMap.set(
                            cluster.machines.getFirst().getProcess().getNode().getMap());
                },
                0,
                1);
        resetShards();
        api.staleTables.putAll(lostMap.get().tables());
        api.staleVersion = lostMap.get().version();
        String body = "{'TableName':'sessions','" + member + "':{'k':{'S':'key'}}}";
        assertThat(SimulatedApi.getErrorType(api.sendRequest(operation, body))).isEqualTo("ServiceUnavailable");
        api.staleTables.clear();
        assertThat(SimulatedApi.getErrorType(api.sendRequest(operation, body))).isEqualTo("ResourceNotFoundException");
    }

    @Test
    void deletesATableWhoseActivationFollowsTheRecoveredClusterTime() {
        var api = new SimulatedApi(cluster);
        Runnable resumeReplication = cluster.network.addFilter((_, target, type, _) ->
                target.site == SITE_C && Scenario.isRaftMessage(type) ? MessageFilter.DROP : MessageFilter.PASS);
        scenario.scheduler.runFor(90 * SECOND);
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));
        scenario.scheduler.runFor(3 * SECOND);
        cluster.machines.forEach(Scenario::killMachine);
        for (int site : List.of(SITE_A, SITE_B)) {
            cluster.listSite(site).forEach(machine -> machine.unmountDisk(true, SimulatedMachine.UNTIL_STARTED));
        }
        // A ping in flight would carry cluster time to the new processes.
        scenario.scheduler.runFor(SECOND);
        resumeReplication.run();
        cluster.machines.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(10 * SECOND);
        resetShards();

        assertThat(SimulatedApi.getErrorType(api.sendRequest("DeleteTable", "{'TableName':'orders'}")))
                .isEmpty();
    }

    @Test
    void obsoleteDiskServesNoSnapshot() {
        var lostEpoch = new AtomicInteger();
        loseHistory(
                () -> {
                    lostEpoch.set(createSnapshot());
                    // A checkpoint stores the open snapshot.
                    scenario.scheduler.runFor(130 * SECOND);
                },
                0,
                1);
        resetShards();

        remountActions.getFirst().run();
        scenario.scheduler.runFor(5 * SECOND);

        assertThat(readPage(lostEpoch.get())).isInstanceOf(SnapshotResult.Failure.class);
    }

    /** A resend leaves within ten minutes, and a proxy can delay it for as long as its signature is valid. */
    @ParameterizedTest
    @ValueSource(ints = {0, 660})
    void doesNotApplyAForgottenTokenAgainWithinTenMinutes(int delaySeconds) {
        var write = scenario.createTransaction(survivingKey);
        loseHistory(() -> scenario.commitWrite(SITE_A, write), 0);
        long endNanos = scenario.scheduler.getNanos() + TOKEN_WINDOW_NANOS + delaySeconds * SECOND;
        byte[] expectedItem = readItem(survivingKey);

        ResetPlan plan = driver.createPlan();
        assertThat(scenario.sendOnce(SITE_A, write)).isNotInstanceOf(Result.Committed.class);
        scenario.scheduler.runFor(plan.tokenWaitMillis() * MILLISECOND);
        driver.executePlan(plan);
        if (scenario.scheduler.getNanos() < endNanos) {
            scenario.resolveWrite(SITE_A, write);
        }

        assertThat(readItem(survivingKey)).isNotNull().isEqualTo(expectedItem);
    }

    @Test
    @ExpectedToFail(
            value = "L12: an intact shard keeps its part of a transaction whose other part is lost",
            withExceptions = AssertionError.class)
    void keepsAllOrNoneOfATransaction() {
        loseHistory(() -> scenario.commitWrite(SITE_A, scenario.createTransaction(lostKey, survivingKey)), 0);

        resetShards();

        assertThat(readItem(lostKey) == null).isEqualTo(readItem(survivingKey) == null);
    }

    /** The vote of the intact shard is dropped, and a running replica discards its entries. */
    @Test
    void reportsATimeThatSeparatesTheCompleteTransactionsFromAPartialOne() {
        scenario.commitWrite(SITE_A, scenario.createTransaction(lostKey, survivingKey));
        long completeMillis = callLoop(
                (loop, answer) -> answer.accept(loop.getContext().clock().getWallMillis()));
        scenario.scheduler.runFor(3 * SECOND);
        long partialMillis = callLoop(
                (loop, answer) -> answer.accept(loop.getContext().clock().getWallMillis()));
        loseHistory(() -> scenario.commitWrite(SITE_A, scenario.createTransaction(lostKey, survivingKey)), 0);

        assertThat(driver.auditTransactions(driver.createPlan()).completeMillis())
                .isBetween(completeMillis, partialMillis);
    }

    /** The survivor has no checkpoint, or one that is far older than its log. */
    @ParameterizedTest
    @ValueSource(ints = {0, 90})
    void reportsATimeIfTheSurvivorHasRestarted(int uptimeSeconds) {
        scenario.scheduler.runFor(uptimeSeconds * SECOND);
        assertTimeSeparatesTransactions(0, true);
    }

    @Test
    void reportsATimeAfterACompletedRecovery() {
        loseHistory(() -> {}, 0, 1);
        driver.executePlan(driver.createPlan());
        scenario.simulation.waitUntilQuiescent();
        assertTimeSeparatesTransactions(1, false);
    }

    /** The deposed leader has logged its clock after its successor committed a write that is lost. */
    @Test
    void reportsNoTimeFromTheUncommittedEntriesOfARestartedLeader() {
        scenario.scheduler.runFor(5 * SECOND);
        SimulatedMachine leader = scenario.getLeader(COORDINATOR_SHARD);
        long isolationMillis = readWallMillis();
        long isolationIndex = scenario.getStatus(leader, COORDINATOR_SHARD).lastIndex();
        Runnable endIsolation = cluster.isolateSite(leader.site);
        scenario.scheduler.runFor(10 * SECOND);
        assertThat(scenario.getStatus(leader, COORDINATOR_SHARD).lastIndex()).isGreaterThan(isolationIndex);
        leader.killProcess(MILLISECOND);
        for (int site = 0; site < 3; site++) {
            if (site != leader.site) {
                cluster.listSite(site).getFirst().unmountDisk(true, MILLISECOND);
            }
        }
        scenario.scheduler.runFor(SECOND);
        endIsolation.run();
        scenario.scheduler.runFor(5 * SECOND);

        assertThat(driver.auditTransactions(driver.createPlan()).completeMillis())
                .isLessThanOrEqualTo(isolationMillis);
    }

    private void assertTimeSeparatesTransactions(int completedGeneration, boolean restartsSurvivor) {
        scenario.commitWrite(SITE_A, scenario.createTransaction(lostKey, survivingKey));
        long completeMillis = readWallMillis();
        scenario.scheduler.runFor(3 * SECOND);
        long partialMillis = readWallMillis();
        loseHistory(
                () -> {
                    if (restartsSurvivor) {
                        cluster.listSite(SITE_C).getFirst().killProcess(MILLISECOND);
                    }
                    scenario.commitWrite(SITE_A, scenario.createTransaction(lostKey, survivingKey));
                },
                0);

        assertThat(driver.auditTransactions(driver.createPlan(), completedGeneration)
                        .completeMillis())
                .isBetween(completeMillis, partialMillis);
    }

    private long readWallMillis() {
        return callLoop(
                (loop, answer) -> answer.accept(loop.getContext().clock().getWallMillis()));
    }

    /** The shard of the interrupted run may have lost earlier commits than the remaining one. */
    @Test
    void reportsNoTimeAfterAnInterruptedRecovery() {
        scenario.commitWrite(SITE_A, scenario.createTransaction(lostKey, survivingKey));
        scenario.scheduler.runFor(3 * SECOND);
        loseHistory(() -> {}, 0);
        assertThat(driver.auditTransactions(driver.createPlan()).completeMillis())
                .isNotNull();

        driver.executePlan(driver.createPlan().selectShards(Set.of(0)));
        scenario.scheduler.runFor(5 * SECOND);

        assertThat(driver.createPlan().orders()).isNotEmpty();
        assertThat(driver.auditTransactions(driver.createPlan()).completeMillis())
                .isNull();
    }

    /** It may complete an interrupted recovery that has reset the sources of all shards. */
    @Test
    void reportsNoTimeInARecoveryAfterAResetOfAllShards() {
        loseHistory(() -> {}, 0, 1);
        driver.executePlan(driver.createPlan());
        scenario.simulation.waitUntilQuiescent();
        scenario.commitWrite(SITE_A, scenario.createTransaction(lostKey, survivingKey));
        scenario.scheduler.runFor(3 * SECOND);
        loseHistory(() -> {}, 0);

        assertThat(driver.auditTransactions(driver.createPlan()).completeMillis())
                .isNull();
    }

    @Test
    void reportsNoTimeIfAShardRestartsEmpty() {
        cluster.listSite(SITE_C).getFirst().unmountDisk(true, MILLISECOND);
        loseHistory(() -> {}, 0, 1);

        assertThat(driver.auditTransactions(driver.createPlan()).completeMillis())
                .isNull();
    }

    /** Node 0 of a site holds shards 0 and 1, and node 1 holds shard 2 and the metadata group. */
    private void loseHistory(Runnable lostActions, int... nodeIndexes) {
        Runnable endIsolation = cluster.isolateSite(SITE_C);
        lostActions.run();
        scenario.scheduler.runFor(3 * SECOND);
        for (int nodeIndex : nodeIndexes) {
            for (int site : List.of(SITE_A, SITE_B)) {
                remountActions.add(cluster.listSite(site).get(nodeIndex).unmountDisk(true, MILLISECOND));
            }
        }
        scenario.scheduler.runFor(SECOND);
        endIsolation.run();
        scenario.scheduler.runFor(5 * SECOND);
    }

    private void resetShards() {
        driver.executePlan(driver.createPlan());
        scenario.scheduler.runFor(10 * SECOND);
    }

    private int createTable(String name) {
        var key = new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.S);
        var table = new TableDefinition(0, name, key, null, 0, false, null, false, ConflictMode.EXCLUSIVE);
        return callLoop((loop, answer) -> loop.getCatalog()
                .createTable(
                        table,
                        _ -> answer.accept(loop.getCatalog().getTable(name).id())));
    }

    private void addKey() {
        this.<MapStatus>callLoop((loop, answer) -> loop.getCatalog().addAccessKey(KEY, answer));
        scenario.scheduler.runFor(SECOND);
    }

    private void revokeKey() {
        MapStatus status = callLoop((loop, answer) -> loop.getCatalog()
                .revokeAccessKey(KEY.id(), _ -> loop.getCatalog().fenceShards(answer)));
        assertThat(status).isEqualTo(MapStatus.OK);
    }

    private static Set<String> getKeyIds(SimulatedMachine machine) {
        return machine.getProcess().getNode().getMap().accessKeys().keySet();
    }

    private int createSnapshot() {
        SnapshotResult result = callLoop((loop, answer) -> loop.getTransactions()
                .getSnapshots()
                .createSnapshot(RecordingClient.computeDigest("backup"), 600_000, answer));
        return ((SnapshotResult.Created) result).epoch();
    }

    private SnapshotResult readPage(int epoch) {
        return callLoop((loop, answer) -> loop.getTransactions()
                .getSnapshots()
                .readPage(epoch, scenario.client.model.createPartitionRange(lostKey), 1, answer));
    }

    private byte[] readItem(String key) {
        Result result = callLoop((loop, answer) ->
                loop.getDatabase().readItems(List.of(scenario.client.model.getEncodedKey(key)), false, answer));
        return ((Result.Items) result).items().getFirst();
    }

    private <T> T callLoop(BiConsumer<NodeLoop, Consumer<T>> call) {
        return cluster.awaitResult(
                () -> "no answer in site a",
                answer -> cluster.connectClient(
                        0, Scenario.selectSite(SITE_A), loop -> call.accept(loop.getNodeLoop(), answer)));
    }
}
