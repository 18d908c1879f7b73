package wold.simulation.read;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.RESOLVE;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scenario.VOTE_REPORT;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.history.Condition;
import wold.history.Mutation;
import wold.item.Digest;
import wold.metadata.distribution.MetadataClient;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.simulation.ItemModel;
import wold.simulation.RecordingClient;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.transaction.backup.SnapshotClient;
import wold.transaction.backup.SnapshotHost;
import wold.transaction.backup.SnapshotResult;
import wold.transaction.backup.SnapshotResult.Failure;
import wold.transaction.protocol.Result;
import wold.transaction.replica.AppliedSnapshot;

/** Transactions on two shards while only one of them has cut its log, which random schedules rarely produce. */
class SnapshotTest {
    private static final Digest TOKEN = RecordingClient.computeDigest("snapshot");
    private static final int LEASE_MILLIS = 30_000;
    private static final int SHARD_COUNT = 5;

    // Neither shard shares a node with the coordinator, so network filters see all their messages.
    private static final int CUT_SHARD = 3;
    private static final int UNCUT_SHARD = 4;

    private final Scenario scenario = new Scenario(SHARD_COUNT);
    private final String cutKey = scenario.createKey(CUT_SHARD);
    private final String uncutKey = scenario.createKey(UNCUT_SHARD);
    private final Write first = scenario.createTransaction(cutKey, uncutKey);
    private final Write second = scenario.createTransaction(cutKey, uncutKey);

    @BeforeEach
    void commitFirstTransaction() {
        scenario.commitWrite(SITE_A, first);
        scenario.scheduler.runFor(SECOND);
    }

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesATransactionWithOneVoteAfterTheCutAndItsSuccessor(boolean beginsBeforeCut) {
        scheduleCut(beginsBeforeCut);
        scenario.commitWrite(SITE_B, second);
        scenario.scheduler.runFor(SECOND);
        scenario.commitWrite(SITE_B, scenario.createPlainWrite(uncutKey));
        assertSnapshotHolds(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesATransactionThatANewCoordinatorDecides(boolean beginsBeforeCut) {
        scheduleCut(beginsBeforeCut);
        scenario.sendUntilFault(SITE_A, second, "coordinator.afterVotesDurable", Scenario::killMachine);
        scenario.assertApplied(uncutKey, first, second);
        assertSnapshotHolds(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesATransactionThatANewCoordinatorFinalizes(boolean beginsBeforeCut) {
        scheduleCut(beginsBeforeCut);
        Runnable passResolves = scenario.dropMessages(RESOLVE);
        scenario.commitWrite(SITE_A, second);
        scenario.scheduler.runFor(SECOND);
        Scenario.killMachine(scenario.getLeader(Scenario.COORDINATOR_SHARD));
        passResolves.run();
        scenario.assertApplied(uncutKey, first, second);
        assertSnapshotHolds(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesATransactionThatARecordInstalls(boolean beginsBeforeCut) {
        makeKeyHot(uncutKey);
        scheduleCut(beginsBeforeCut);
        scenario.sendUntilFault(
                SITE_A, second, "participant.afterRecordEvaluated", _ -> scenario.dropMessages(RESOLVE));
        scenario.assertApplied(uncutKey, first, second);
        assertSnapshotHolds(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesATransactionThatALastAgentInstalls(boolean beginsBeforeCut) {
        String hotKey = scenario.createHotKey(scenario.createPipelinedTable(), UNCUT_SHARD);
        Write transaction = scenario.createTransaction(cutKey, hotKey);
        scheduleCut(beginsBeforeCut);
        scenario.sendUntilFault(SITE_A, transaction, "participant.afterFinalInstall", _ -> {});
        scenario.assertApplied(hotKey, transaction);
        assertSnapshotHolds(first);
        assertThat(((SnapshotResult.Page) readPartition(hotKey)).items()).isEmpty();
    }

    /** Both attempts begin before any cut, and are recorded before that of one shard. */
    @Test
    void excludesTheSuccessorOfARecordWhosePeerFollowsTheCut() {
        makeKeyHot(cutKey);
        makeKeyHot(uncutKey);
        String otherKey = scenario.createKey(UNCUT_SHARD);
        Write successor = scenario.createTransaction(uncutKey, otherKey);
        long successorNanos = scenario.scheduler.getNanos() + 30 * MILLISECOND;
        scenario.cluster.network.addFilter((_, _, type, _) ->
                type == Scenario.PREPARE && Math.abs(scenario.scheduler.getNanos() - successorNanos) < 15 * MILLISECOND
                        ? 380 * MILLISECOND
                        : SimulatedNetwork.MessageFilter.PASS);
        cutOtherShardsBeforeTheNextVotes();
        scenario.startWrite(SITE_A, second, _ -> {});
        scenario.scheduler.runFor(25 * MILLISECOND);

        scenario.sendUntilFault(SITE_A, successor, "participant.afterRecordRaised", _ -> {});

        scenario.commitWrite(SITE_A, successor);
        scenario.assertApplied(uncutKey, first, second, successor);
        assertSnapshotHolds(first);
        assertThat(((SnapshotResult.Page) readPartition(otherKey)).items()).isEmpty();
    }

    @Test
    void excludesAWriteThatStartsAfterAnExcludedOneWasConfirmed() {
        cutOtherShards();
        scenario.commitWrite(SITE_B, scenario.createPlainWrite(cutKey));
        scenario.commitWrite(SITE_C, scenario.createPlainWrite(uncutKey));
        assertSnapshotHolds(first);
    }

    @Test
    void excludesATransactionThatStartsAfterAnExcludedOneWasConfirmed() {
        cutOtherShards();
        scenario.commitWrite(SITE_B, scenario.createTransaction(cutKey));
        scenario.commitWrite(SITE_C, scenario.createTransaction(uncutKey));
        assertSnapshotHolds(first);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void excludesAnOverlappingWriteThatAReaderSawAfterAnExcludedOne(boolean readsBothShards) {
        SimulatedMachine uncutLeader = scenario.getLeader(UNCUT_SHARD);
        var lastShardRequestCount = new AtomicInteger();
        List<Result> results = new ArrayList<>();
        Write overlapping = scenario.createPlainWrite(uncutKey);
        var answerNanos = new AtomicLong();
        scenario.cluster.network.addFilter((sender, receiver, type, address) -> {
            long nowNanos = scenario.scheduler.getNanos();
            boolean isRequest = type == SnapshotHost.FIRST_MESSAGE_TYPE;
            // The first request renews, and the second opens shard 0. The write learns late that this was still closed.
            if (isRequest && sender.site == SITE_B && address == 0 && lastShardRequestCount.incrementAndGet() == 2) {
                answerNanos.set(nowNanos + 800 * MILLISECOND);
                scenario.startWrite(SITE_A, overlapping, results::add);
                return 100 * MILLISECOND;
            }
            if (type == SnapshotHost.FIRST_MESSAGE_TYPE + 1 && receiver.equals(uncutLeader)) {
                return Math.max(0, answerNanos.get() - nowNanos);
            }
            return isRequest && address == UNCUT_SHARD && answerNanos.get() > 0
                    ? SimulatedNetwork.MessageFilter.DROP
                    : SimulatedNetwork.MessageFilter.PASS;
        });
        startSnapshotAndCommitExcludedWrite();
        assertThat(results).isEmpty();
        assertThat(scenario.readItems(SITE_A, readsBothShards ? List.of(cutKey, uncutKey) : List.of(uncutKey), false))
                .isInstanceOf(Result.Items.class);
        List<Long> readWriteIds = scenario.client.getLastSeen(uncutKey).writeIds();
        scenario.waitUntil("the overlapping write has an answer", () -> !results.isEmpty());

        scenario.cluster.network.filters.clear();
        assertThat(createSnapshot(TOKEN)).isEqualTo(new SnapshotResult.Created(1));
        assertThat(readSnapshotWriteIds(cutKey)).containsExactly(first.request().id());
        assertThat(readSnapshotWriteIds(uncutKey)).isSubsetOf(readWriteIds);
    }

    @Test
    void showsAnIncludedTransactionWithAnUnreportedVoteToAPageAfterTheCut() {
        SimulatedMachine uncutLeader = scenario.getLeader(UNCUT_SHARD);
        var lastShardRequestCount = new AtomicInteger();
        var replicationNanos = new AtomicLong();
        Write overlapping = scenario.createTransaction(uncutKey);
        scenario.cluster.network.addFilter((sender, _, type, address) -> {
            long nowNanos = scenario.scheduler.getNanos();
            if (type == SnapshotHost.FIRST_MESSAGE_TYPE
                    && sender.site == SITE_B
                    && address == 0
                    && lastShardRequestCount.incrementAndGet() == 2) {
                replicationNanos.set(nowNanos + 550 * MILLISECOND);
                scenario.startWrite(SITE_A, overlapping, _ -> {});
                return 60 * MILLISECOND;
            }
            return Scenario.isRaftMessage(type) && sender.equals(uncutLeader) && address == UNCUT_SHARD
                    ? Math.max(0, replicationNanos.get() - nowNanos)
                    : SimulatedNetwork.MessageFilter.PASS;
        });
        startSnapshotAndCommitExcludedWrite();
        scenario.cluster.<Result>awaitResult(
                () -> "the page has no answer",
                answer -> scenario.cluster.connectClient(
                        0,
                        Scenario.selectSite(SITE_A),
                        loop -> scenario.client.readRange(
                                loop, scenario.client.model.createPartitionRange(uncutKey), false, 10, answer)));
        List<Long> readWriteIds = scenario.client.getLastSeen(uncutKey).writeIds();

        assertThat(createSnapshot(TOKEN)).isEqualTo(new SnapshotResult.Created(1));
        assertThat(readSnapshotWriteIds(cutKey)).containsExactly(first.request().id());
        assertThat(readSnapshotWriteIds(uncutKey))
                .contains(overlapping.request().id())
                .isEqualTo(readWriteIds);
    }

    private void startSnapshotAndCommitExcludedWrite() {
        scenario.cluster.faultPoints.armFault((_, name, _) -> name.equals("snapshot.afterCutAppended"), _ -> {});
        scenario.cluster.connectClient(
                0,
                Scenario.selectSite(SITE_B),
                loop -> startCall(
                        loop, (snapshots, answer) -> snapshots.createSnapshot(TOKEN, LEASE_MILLIS, answer), _ -> {}));
        scenario.waitUntil("a shard cuts its log", () -> !scenario.cluster.faultPoints.isArmed());
        scenario.scheduler.runFor(20 * MILLISECOND);
        scenario.commitWrite(SITE_A, scenario.createPlainWrite(cutKey));
    }

    private List<Long> readSnapshotWriteIds(String key) {
        return ItemModel.decodeItem(
                        ((SnapshotResult.Page) readPartition(key)).items().getFirst())
                .writeIds();
    }

    @Test
    void abortsTheSnapshotIfAWriteCannotLearnWhetherItIsOutside() {
        cutOtherShards();
        scenario.dropMessages(SnapshotHost.FIRST_MESSAGE_TYPE);
        scenario.commitWrite(SITE_B, scenario.createPlainWrite(uncutKey));
        scenario.cluster.network.filters.clear();
        assertThat(createSnapshot(TOKEN)).isEqualTo(Failure.CLOSED);
        assertThat(readPartition(cutKey)).as("the lease has not ended").isInstanceOf(SnapshotResult.Page.class);
    }

    /** A failover can undo the abort, and the next coordinator then sends the epoch to the other participants. */
    @Test
    void excludesATransactionAfterItsCoordinatorsLeaseHasEnded() {
        cutOtherShards();
        scenario.cluster.network.filters.clear();
        scenario.cluster.network.addFilter((_, _, type, address) ->
                type == SnapshotHost.FIRST_MESSAGE_TYPE && address == Scenario.COORDINATOR_SHARD
                        ? SimulatedNetwork.MessageFilter.DROP
                        : SimulatedNetwork.MessageFilter.PASS);
        scenario.scheduler.runFor(15 * SECOND);
        assertThat(callOnce((snapshots, answer) -> snapshots.createSnapshot(TOKEN, LEASE_MILLIS, answer)))
                .as("a renewal that misses the coordinator")
                .isEqualTo(Failure.UNAVAILABLE);
        scenario.scheduler.runFor(18 * SECOND);

        scenario.cluster.faultPoints.armFault((_, name, _) -> name.equals("snapshot.afterExclusionAppended"), _ -> {});
        scenario.commitWrite(SITE_A, scenario.createTransaction(uncutKey));
        scenario.waitUntil("the participant excludes the write", () -> !scenario.cluster.faultPoints.isArmed());
    }

    /** A shard that opens epoch 2 no longer reports epoch 1 to the shards on which that snapshot is open. */
    @Test
    void opensNoSnapshotOnStatesFromBeforeThePreviousOne() {
        scenario.cluster.network.addFilter((sender, _, type, address) ->
                type == SnapshotHost.FIRST_MESSAGE_TYPE && sender.site == SITE_B && address == 1
                        ? SimulatedNetwork.MessageFilter.DROP
                        : SimulatedNetwork.MessageFilter.PASS);
        Digest otherToken = RecordingClient.computeDigest("other");
        List<SnapshotResult> results = new ArrayList<>();
        scenario.cluster.connectClient(
                0,
                Scenario.selectSite(SITE_B),
                loop -> startCall(
                        loop,
                        (snapshots, answer) -> snapshots.createSnapshot(otherToken, LEASE_MILLIS, answer),
                        results::add));
        assertThat(createSnapshot(TOKEN)).isEqualTo(new SnapshotResult.Created(1));
        assertThat(callOnce((snapshots, answer) -> snapshots.releaseShards(TOKEN, 1, 1, answer)))
                .isEqualTo(new SnapshotResult.Released());

        scenario.cluster.network.filters.clear();
        scenario.waitUntil("the other call has an answer", () -> !results.isEmpty());

        assertThat(results).containsExactly(Failure.BUSY);
        assertThat(createSnapshot(TOKEN)).isEqualTo(new SnapshotResult.Created(1));
    }

    @Test
    void createsOneOfTwoSimultaneousSnapshots() {
        List<SnapshotResult> results = new ArrayList<>();
        scenario.cluster.network.inSiteDelayNanos = 10 * MILLISECOND;
        for (int shard : List.of(Scenario.COORDINATOR_SHARD, UNCUT_SHARD)) {
            Digest token = RecordingClient.computeDigest("snapshot-" + shard);
            scenario.cluster.connectClient(
                    0,
                    scenario.getLeader(shard)::equals,
                    loop -> startCall(
                            loop,
                            (snapshots, answer) -> snapshots.createSnapshot(token, LEASE_MILLIS, answer),
                            results::add));
        }
        scenario.waitUntil("both calls have an answer", () -> results.size() == 2);
        assertThat(results).containsExactlyInAnyOrder(new SnapshotResult.Created(1), Failure.BUSY);
    }

    @Test
    void includesACommitThatANoticeReportedBeforeAnyInstall() {
        var results = new ArrayList<Result>();
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("coordinator.afterNotice"), _ -> scenario.dropMessages(VOTE_REPORT));
        scenario.startWrite(SITE_B, second, results::add);
        scenario.waitUntil("the client has an answer", () -> !results.isEmpty());
        assertThat(results).containsExactly(new Result.Committed());
        assertThat(scenario.getMarkCount()).isEqualTo(2);
        assertThat(callOnce((snapshots, answer) -> snapshots.createSnapshot(TOKEN, LEASE_MILLIS, answer)))
                .isEqualTo(Failure.UNAVAILABLE);
        assertSnapshotHolds(first, second);
    }

    @Test
    void survivesARestartOfEveryNode() {
        createSnapshot(TOKEN);
        scenario.commitWrite(SITE_A, second);
        scenario.cluster.machines.forEach(Scenario::killMachine);
        scenario.cluster.machines.forEach(SimulatedMachine::startProcess);
        scenario.assertApplied(uncutKey, first, second);
        assertSnapshotHolds(first);
    }

    @Test
    void discardsTheBeforeImagesOfAnAbandonedSnapshot() {
        Digest otherToken = RecordingClient.computeDigest("other");
        assertThat(createSnapshot(TOKEN)).isEqualTo(new SnapshotResult.Created(1));
        assertThat(createSnapshot(otherToken)).isEqualTo(Failure.BUSY);
        scenario.commitWrite(SITE_A, second);
        scenario.scheduler.runFor(SECOND);
        assertThat(scanBeforeImages()).hasSize(1);

        scenario.scheduler.runFor(LEASE_MILLIS * MILLISECOND + 2 * SECOND);
        assertThat(readPartition(uncutKey)).isEqualTo(Failure.CLOSED);
        assertThat(createSnapshot(TOKEN)).isEqualTo(Failure.CLOSED);
        scenario.commitWrite(SITE_A, scenario.createPlainWrite(scenario.createKey(UNCUT_SHARD)));
        // Rows are deleted at a checkpoint, which starts every 60 s.
        scenario.scheduler.runFor(70 * SECOND);
        assertThat(scanBeforeImages()).isEmpty();
        assertThat(createSnapshot(otherToken)).isEqualTo(new SnapshotResult.Created(2));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsTheLeaseAcrossChangesOfLeadersUnlessItIsRenewed(boolean isRenewed) {
        createSnapshot(TOKEN);
        for (int count = 0; count < 7; count++) {
            scenario.scheduler.runFor(LEASE_MILLIS / 3 * MILLISECOND);
            if (isRenewed) {
                repeatCall((snapshots, answer) -> snapshots.renewLease(TOKEN, answer));
            }
            SimulatedMachine leader = scenario.getLeader(UNCUT_SHARD);
            Scenario.killMachine(leader);
            leader.startProcess();
        }
        scenario.scheduler.runFor(5 * SECOND);
        assertThat(readPartition(uncutKey))
                .matches(result -> isRenewed ? result instanceof SnapshotResult.Page : result == Failure.CLOSED);
    }

    /** The second table is created after the cut of the data shards, and before the request that cuts the metadata group. */
    @Test
    void excludesATableThatIsCreatedAfterTheCutOfAnotherShard() {
        int metadataShard = scenario.cluster.ranges.getMetadataShard();
        scenario.simulation.createTable("earlier");
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("snapshot.afterAllShardsOpened"),
                _ -> scenario.cluster.network.addFilter(
                        (_, _, type, address) -> type == SnapshotHost.FIRST_MESSAGE_TYPE && address == metadataShard
                                ? 2 * SECOND
                                : SimulatedNetwork.MessageFilter.PASS));
        scenario.cluster.connectClient(
                0,
                Scenario.selectSite(SITE_C),
                loop -> startCall(
                        loop, (snapshots, answer) -> snapshots.createSnapshot(TOKEN, LEASE_MILLIS, answer), _ -> {}));
        scenario.waitUntil("the shards open", () -> !scenario.cluster.network.filters.isEmpty());
        scenario.simulation.createTable("later");
        assertSnapshotHolds(first);
        Scenario.killMachine(scenario.getLeader(metadataShard));
        var page = (SnapshotResult.Page) repeatCall(
                (snapshots, answer) -> snapshots.readMetadata(TOKEN, MetadataClient.createMapRange(), answer));
        assertThat(MetadataClient.decodeItem(page.items().getFirst()).tables())
                .containsKey("earlier")
                .doesNotContainKey("later");
    }

    private void makeKeyHot(String key) {
        scenario.cluster.network.inSiteDelayNanos = 4 * MILLISECOND;
        for (int count = 0; count < 8; count++) {
            Mutation check = Mutation.createCheck(
                    key, new Condition.LastWriteIs(first.request().id()));
            scenario.startWrite(SITE_A, scenario.createTransaction(List.of(check)), _ -> {});
        }
        scenario.scheduler.runFor(SECOND);
    }

    private void scheduleCut(boolean beginsBeforeCut) {
        if (beginsBeforeCut) {
            cutOtherShardsBeforeTheNextVotes();
        } else {
            cutOtherShards();
        }
    }

    /** The next attempt begins before the snapshot, so only its vote on {@link #CUT_SHARD} has the epoch. */
    private void cutOtherShardsBeforeTheNextVotes() {
        var voteNanos = new AtomicLong();
        var uncutRequestCount = new AtomicInteger();
        scenario.cluster.network.addFilter((_, _, type, address) -> {
            long nowNanos = scenario.scheduler.getNanos();
            if (type == Scenario.PREPARE && voteNanos.compareAndSet(0, nowNanos + 380 * MILLISECOND)) {
                scenario.cluster.connectClient(
                        0,
                        scenario.getLeader(Scenario.COORDINATOR_SHARD)::equals,
                        loop -> startCall(
                                loop,
                                (snapshots, answer) -> snapshots.createSnapshot(TOKEN, LEASE_MILLIS, answer),
                                _ -> {}));
            }
            if (type == Scenario.PREPARE && nowNanos < voteNanos.get()) {
                return voteNanos.get() - nowNanos;
            }
            // The first two requests renew and open.
            return type == SnapshotHost.FIRST_MESSAGE_TYPE
                            && address == UNCUT_SHARD
                            && uncutRequestCount.incrementAndGet() > 2
                    ? SimulatedNetwork.MessageFilter.DROP
                    : SimulatedNetwork.MessageFilter.PASS;
        });
    }

    private void cutOtherShards() {
        scenario.cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("snapshot.afterAllShardsOpened"),
                _ -> scenario.cluster.network.addFilter(
                        (_, _, type, address) -> type == SnapshotHost.FIRST_MESSAGE_TYPE && address == UNCUT_SHARD
                                ? SimulatedNetwork.MessageFilter.DROP
                                : SimulatedNetwork.MessageFilter.PASS));
        assertThat(callOnce((snapshots, answer) -> snapshots.createSnapshot(TOKEN, LEASE_MILLIS, answer)))
                .isEqualTo(Failure.UNAVAILABLE);
    }

    private void assertSnapshotHolds(Write... writes) {
        scenario.cluster.network.filters.clear();
        assertThat(createSnapshot(TOKEN)).isEqualTo(new SnapshotResult.Created(1));
        for (String key : List.of(cutKey, uncutKey)) {
            assertThat(((SnapshotResult.Page) readPartition(key)).items())
                    .map(item -> ItemModel.decodeItem(item).writeIds())
                    .containsExactly(
                            Stream.of(writes).map(write -> write.request().id()).toList());
        }
    }

    /** The two clusters have equal logs, as one cluster can have before and after a rollback, but their own random numbers. */
    @Test
    void distinguishesSnapshotsWithEqualTokensAndLogIndexes() {
        var other = new SnapshotTest();
        other.commitFirstTransaction();
        other.scenario
                .cluster
                .listLoops()
                .forEach(loop -> loop.getNodeLoop().getContext().random().nextLong());

        assertThat(createAndDescribeSnapshot()).isNotEqualTo(other.createAndDescribeSnapshot());
    }

    private SnapshotResult.Described createAndDescribeSnapshot() {
        assertThat(createSnapshot(TOKEN)).isEqualTo(new SnapshotResult.Created(1));
        return (SnapshotResult.Described) repeatCall((snapshots, answer) -> snapshots.describeSnapshot(TOKEN, answer));
    }

    private SnapshotResult createSnapshot(Digest token) {
        return repeatCall((snapshots, answer) -> snapshots.createSnapshot(token, LEASE_MILLIS, answer));
    }

    private SnapshotResult readPartition(String key) {
        KeyRange range = scenario.client.model.createPartitionRange(key);
        return repeatCall((snapshots, answer) -> snapshots.readPage(1, range, 100, answer));
    }

    private List<Row> scanBeforeImages() {
        SimulatedLoop loop = scenario.simulation
                .inspector
                .listReplicas(UNCUT_SHARD)
                .getLast()
                .loop();
        return scenario.cluster.awaitResult(
                () -> "the scan did not end",
                callback -> loop.process.runTask(() -> loop.getNodeLoop()
                        .getStorage()
                        .getStore(UNCUT_SHARD)
                        .scan(AppliedSnapshot.createBeforeImageRange(), false, 100, Integer.MAX_VALUE, callback)));
    }

    private SnapshotResult repeatCall(BiConsumer<SnapshotClient, Consumer<SnapshotResult>> call) {
        return scenario.cluster.awaitResult(
                () -> "every call was answered with UNAVAILABLE",
                callback -> scenario.cluster.<SnapshotResult>repeatCall(
                        Scenario.selectSite(SITE_C),
                        (loop, answer) -> startCall(loop, call, answer),
                        result -> result != Failure.UNAVAILABLE,
                        callback));
    }

    private SnapshotResult callOnce(BiConsumer<SnapshotClient, Consumer<SnapshotResult>> call) {
        return scenario.cluster.awaitResult(
                () -> "the call has no answer",
                callback -> scenario.cluster.connectClient(
                        0, Scenario.selectSite(SITE_C), loop -> startCall(loop, call, callback)));
    }

    private static void startCall(
            SimulatedLoop loop,
            BiConsumer<SnapshotClient, Consumer<SnapshotResult>> call,
            Consumer<SnapshotResult> callback) {
        loop.<SnapshotResult>startCall(
                answer -> call.accept(loop.getNodeLoop().getTransactions().getSnapshots(), answer),
                Failure.UNAVAILABLE,
                callback);
    }
}
