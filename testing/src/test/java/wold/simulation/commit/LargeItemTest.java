package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.selectSite;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.ConflictMode;
import wold.item.Digest;
import wold.item.HashRange;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.load.AdmissionQueue;
import wold.load.Refusal;
import wold.runtime.KeyRange;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.simulation.fault.SplitDriver;
import wold.transaction.backup.SnapshotClient;
import wold.transaction.backup.SnapshotResult;
import wold.transaction.client.Database;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.support.TransactionSettings;

/** Size limits and memory budgets with items of 400,000 bytes, in a table outside the recorded history. */
class LargeItemTest {
    private static final int ITEM_BYTES = 400_000;
    private static final int SHARD_COUNT = 3;
    private static final long MAX_REQUEST_BYTES = TransactionSettings.DEFAULT.maxRequestBytes();

    private final Scenario scenario = new Scenario();
    private final ExpressionCompiler compiler = new ExpressionCompiler();
    private KeySchema schema = createSchema(1000);
    private long lastTokenIndex;

    @AfterEach
    void auditCluster() {
        scenario.simulation.waitUntilQuiescent();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SHARD_COUNT})
    void endsPageWithItemThatReachesOneMegabyteDirectlyAfterCommit(int shardCount) {
        assertThat(commitTransaction(
                        listIds(10, shardCount).stream().map(this::createPut).toList()))
                .isInstanceOf(Result.Committed.class);
        var range = new KeyRange(
                KeyLayout.createBound(1000, 0, SHARD_COUNT), KeyLayout.createBound(1000, shardCount, SHARD_COUNT));

        var page = (Result.Page) callDatabase((database, answer) -> database.readRange(range, false, 100, answer));

        assertThat(page.rows().size()).isBetween(shardCount == 1 ? 3 : 1, 3);
        assertThat(page.exhausted()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SHARD_COUNT})
    void cancelsTransactionAboveFourMegabytesOfStoredItems(int shardCount) {
        List<Integer> ids = putItems(11, shardCount);
        List<Operation> updates = ids.stream().map(this::createIncrement).toList();

        assertThat(commitTransaction(updates))
                .isInstanceOfSatisfying(
                        Result.Cancelled.class,
                        cancelled -> assertThat(cancelled.reasons())
                                .extracting(Reason::code)
                                .containsOnly(
                                        shardCount == 1
                                                ? new Reason.Code[] {Reason.Code.INVALID}
                                                : new Reason.Code[] {Reason.Code.INVALID, Reason.Code.NONE}));
        scenario.simulation.waitUntilQuiescent();
        assertThat(commitTransaction(updates.subList(0, 10))).isInstanceOf(Result.Committed.class);

        assertThat(((Result.Items) readItems(ids.subList(0, 10), false)).items())
                .extracting(item -> Items.getLong(item, "n"))
                .containsOnly(1L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SHARD_COUNT})
    void commitsBlindWritesOverLargeItemsWhileASnapshotIsOpen(int shardCount) {
        List<Integer> ids = putItems(24, shardCount);
        assertThat(callSnapshots((snapshots, answer) -> snapshots.createSnapshot(createToken(), 20_000, answer)))
                .isEqualTo(new SnapshotResult.Created(1));
        assertThat(commitTransaction(ids.stream()
                        .map(id -> compileAction(WriteAction.createPut(Items.encode(Map.of("id", id)))))
                        .toList()))
                .isInstanceOf(Result.Committed.class);
        scenario.scheduler.runFor(Scheduler.SECOND);
        for (int id : ids) {
            var range = new KeyRange(encodeKey(id), KeyRange.getSuccessor(encodeKey(id)));
            var page = (SnapshotResult.Page)
                    callSnapshots((snapshots, answer) -> snapshots.readPage(1, range, 100, answer));
            assertThat(page.items().getFirst().length).isGreaterThan(ITEM_BYTES);
        }
    }

    private SnapshotResult callSnapshots(BiConsumer<SnapshotClient, Consumer<SnapshotResult>> call) {
        return scenario.cluster.awaitResult(
                () -> "the snapshot call has no answer",
                callback -> scenario.cluster.connectClient(
                        0,
                        selectSite(SITE_A),
                        loop -> call.accept(loop.getNodeLoop().getTransactions().getSnapshots(), callback)));
    }

    @Test
    void commitsWhenSizeReportAndVoteTogetherExceedTheVoteTimeout() {
        List<Integer> ids = putItems(SHARD_COUNT, SHARD_COUNT);
        scenario.delayPreparesAndAnswers(180 * Scheduler.MILLISECOND);

        assertThat(commitTransaction(ids.stream().map(this::createIncrement).toList()))
                .isInstanceOf(Result.Committed.class);
        assertThat(scenario.countAbandonedAttempts()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SHARD_COUNT})
    void readsAtMostFourMegabytes(int shardCount) {
        List<Integer> ids = putItems(13, shardCount);

        var batch = (Result.Items) readItems(ids, true);

        assertThat(batch.unread().stream()).containsExactly(10, 11, 12);
        assertThat(batch.items().subList(0, 10))
                .extracting(item -> (int) Items.getLong(item, "id"))
                .isEqualTo(ids.subList(0, 10));
        assertThat(readItems(ids, false)).isEqualTo(new Result.Refused(Result.Cause.TOO_LARGE));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, SHARD_COUNT})
    void delaysLargeReadsBeyondTheirBudget(int shardCount) {
        List<byte[]> keys =
                putItems(10, shardCount).stream().map(this::encodeKey).toList();

        Burst burst = runBurst(12, (database, answer) -> database.readItems(keys, true, answer));

        assertThat(burst.resultTypes()).containsOnly(Result.Items.class);
        assertThat(burst.peakBytes()).isBetween(MAX_REQUEST_BYTES / 4, MAX_REQUEST_BYTES / 8 * 3 + (8 << 20));
    }

    @Test
    void copiesNoItemToRefuseAReadThatAlsoNamesAbsentOnes() {
        List<Integer> ids = listIds(30, SHARD_COUNT);
        putItems(24, SHARD_COUNT);
        scenario.simulation.waitUntilQuiescent();
        assertThat(readItems(ids, false)).isEqualTo(new Result.Refused(Result.Cause.TOO_LARGE));
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        assertThat(readItems(ids, false)).isEqualTo(new Result.Refused(Result.Cause.TOO_LARGE));

        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(9L * ITEM_BYTES);
    }

    @Test
    void excludesReplacedValuesFromTheReadLimit() {
        List<Integer> ids = listIds(36, SHARD_COUNT).stream()
                .filter(id ->
                        ShardRanges.createEqual(SHARD_COUNT).getShardOfKey(encodeKey(id)) == Scenario.REMOTE_SHARD)
                .collect(Collectors.toCollection(ArrayList::new));
        commitTransaction(ids.subList(0, 6).stream().map(this::createPut).toList());
        scenario.simulation.waitUntilQuiescent();
        List<Operation> move =
                new ArrayList<>(ids.subList(6, 12).stream().map(this::createPut).toList());
        ids.subList(0, 6)
                .forEach(id -> move.add(compileAction(WriteAction.createDelete(Items.encode(Map.of("id", id))))));
        scenario.scheduler.scheduleTask(Scheduler.SECOND, scenario.dropMessages(Scenario.RESOLVE));
        assertThat(commitTransaction(move)).isInstanceOf(Result.Committed.class);
        ids.addAll(listIds(1, 1));

        assertThat(readItems(ids, false)).isInstanceOfSatisfying(Result.Items.class, result -> {
            assertThat(result.items().subList(0, 6)).containsOnlyNulls();
            assertThat(result.items().subList(6, 12)).doesNotContainNull();
        });
    }

    @Test
    void refusesNoReadForTheSizesOfItemsThatAReportedTransactionDeleted() {
        List<Integer> ids = listIds(11 * SHARD_COUNT, SHARD_COUNT).stream()
                .filter(id -> scenario.cluster.ranges.getShardOfKey(encodeKey(id)) == Scenario.REMOTE_SHARD)
                .collect(Collectors.toCollection(ArrayList::new));
        ids.forEach(id -> commitTransaction(List.of(createPut(id))));
        scenario.simulation.waitUntilQuiescent();
        scenario.scheduler.scheduleTask(300 * Scheduler.MILLISECOND, scenario.dropMessages(Scenario.RESOLVE));
        assertThat(commitTransaction(ids.stream()
                        .map(id -> compileAction(WriteAction.createDelete(Items.encode(Map.of("id", id)))))
                        .toList()))
                .isInstanceOf(Result.Committed.class);
        ids.addAll(listIds(1, 1));

        assertThat(readItems(ids, false))
                .isInstanceOfSatisfying(
                        Result.Items.class, result -> assertThat(result.items()).containsOnlyNulls());
    }

    /** The items have 3.6 MB. Two transactions that would add 4.8 MB lack a vote until they are abandoned. */
    @Test
    void refusesNoReadForTheSizesOfPendingValues() {
        List<Integer> allIds = listIds(11 * SHARD_COUNT, SHARD_COUNT);
        List<Integer> ids = allIds.stream()
                .filter(id -> scenario.cluster.ranges.getShardOfKey(encodeKey(id)) != Scenario.NEIGHBOR_SHARD)
                .limit(21)
                .toList();
        ids.subList(12, 21).forEach(id -> commitTransaction(List.of(createPut(id))));
        long maxAgeMillis = TransactionSettings.DEFAULT.getMaxRequestAgeMillis();
        // The arrivals below must not precede the start of the cluster.
        scenario.scheduler.runFor(maxAgeMillis * Scheduler.MILLISECOND);
        scenario.simulation.waitUntilQuiescent();
        Runnable resumeReplication =
                scenario.dropReplication(scenario.getLeader(Scenario.NEIGHBOR_SHARD), Scenario.NEIGHBOR_SHARD);
        for (int index = 0; index < 2; index++) {
            List<Operation> operations = new ArrayList<>(ids.subList(6 * index, 6 * index + 6).stream()
                    .map(this::createPut)
                    .toList());
            operations.add(createIncrement(allIds.get(SHARD_COUNT * index + Scenario.NEIGHBOR_SHARD)));
            Digest token = createToken();
            scenario.cluster.connectClient(
                    0,
                    selectSite(SITE_A),
                    // The request is stale by its abandonment, so no second attempt marks the items before the read's
                    // next round.
                    loop -> loop.getDatabase()
                            .bindArrival(loop.getDatabase().getClusterMillis() - maxAgeMillis + 400)
                            .writeTransaction(token, token, operations, _ -> {}));
        }
        scenario.scheduler.runFor(200 * Scheduler.MILLISECOND);

        assertThat(readItems(ids, false)).isInstanceOfSatisfying(Result.Items.class, result -> {
            assertThat(result.items().subList(0, 12)).containsOnlyNulls();
            assertThat(result.items().subList(12, 21)).doesNotContainNull();
        });
        assertThat(scenario.cluster.listLoops().stream()
                        .mapToLong(loop -> loop.getNodeLoop()
                                .getTransactions()
                                .getStatistics()
                                .abandonedCount())
                        .sum())
                .isEqualTo(2);
        resumeReplication.run();
    }

    /** The items always have 3.6 MB. Transactions move them to each shard just before a delayed first pass arrives there. */
    @Test
    void refusesNoReadForSizesOfDifferentMoments() {
        List<Integer> ids = listIds(9 * SHARD_COUNT, SHARD_COUNT).reversed();
        Map<Integer, List<Integer>> idsByShard =
                ids.stream().collect(Collectors.groupingBy(id -> scenario.cluster.ranges.getShardOfKey(encodeKey(id))));
        commitTransaction(idsByShard.get(Scenario.REMOTE_SHARD).stream()
                .map(this::createPut)
                .toList());
        scenario.simulation.waitUntilQuiescent();
        long startNanos = scenario.scheduler.getNanos();
        long stepNanos = 200 * Scheduler.MILLISECOND;
        SimulatedMachine reader = scenario.getLeader(Scenario.REMOTE_SHARD);
        // The rounds ask for the items, their cached sizes, and their loaded sizes.
        Map<Integer, Queue<Integer>> arrivalSteps = Map.of(
                Scenario.COORDINATOR_SHARD, new ArrayDeque<>(List.of(1, 2, 3)),
                Scenario.NEIGHBOR_SHARD, new ArrayDeque<>(List.of(2)));
        scenario.cluster.network.addFilter((sender, _, type, shard) -> {
            Integer step = sender.equals(reader) && type == Scenario.CALL
                    ? arrivalSteps.get(shard).poll()
                    : null;
            return step == null
                    ? SimulatedNetwork.MessageFilter.PASS
                    : Math.max(0, startNanos + step * stepNanos - scenario.scheduler.getNanos());
        });
        List<Integer> shards = List.of(
                Scenario.REMOTE_SHARD, Scenario.COORDINATOR_SHARD, Scenario.NEIGHBOR_SHARD, Scenario.COORDINATOR_SHARD);
        List<Result> moveResults = new ArrayList<>();
        for (int step = 0; step < 3; step++) {
            List<Operation> move = new ArrayList<>();
            idsByShard.get(shards.get(step + 1)).forEach(id -> move.add(createPut(id)));
            idsByShard
                    .get(shards.get(step))
                    .forEach(id -> move.add(compileAction(WriteAction.createDelete(Items.encode(Map.of("id", id))))));
            Digest token = createToken();
            scenario.cluster.connectClient(
                    step * stepNanos + 20 * Scheduler.MILLISECOND,
                    scenario.getLeader(Scenario.COORDINATOR_SHARD)::equals,
                    loop -> loop.getDatabase().writeTransaction(token, token, move, moveResults::add));
        }

        assertThat(readItems(ids, false))
                .isInstanceOfSatisfying(
                        Result.Items.class,
                        result -> assertThat(result.items())
                                .filteredOn(Objects::nonNull)
                                .hasSize(9));
        assertThat(moveResults).hasSize(3).hasOnlyElementsOfType(Result.Committed.class);
    }

    @Test
    void commitsPipelinedUpdatesThatEachEnlargeTheItem() {
        schema = createSchema(scenario.createPipelinedTable().id());
        int id = listIds(SHARD_COUNT, SHARD_COUNT).getLast();
        commitTransaction(List.of(
                compileAction(WriteAction.createPut(Items.encode(Map.of("id", id, "padding", new byte[9_000]))))));
        BiConsumer<Database, Consumer<Result>> enlarge = (database, answer) -> {
            Digest token = createToken();
            WriteAction update = WriteAction.createUpdate(Items.encode(Map.of("id", id)))
                    .setUpdate("SET attribute" + lastTokenIndex + " = :one")
                    .setValues(Items.encode(Map.of(":one", 1)));
            database.writeTransaction(token, token, List.of(compileAction(update)), answer);
        };
        assertThat(runBurst(8, enlarge).resultTypes()).contains(Result.Cancelled.class);
        scenario.cluster.network.inSiteDelayNanos = 10 * Scheduler.MILLISECOND;

        assertThat(runBurst(200, enlarge).resultTypes()).containsOnly(Result.Committed.class);
    }

    @Test
    void throttlesLargeUpdatesBeyondTheirBudget() {

        List<Operation> updates =
                putItems(9, SHARD_COUNT).stream().map(this::createIncrement).toList();

        Burst burst = runBurst(
                60, (database, answer) -> database.writeTransaction(createToken(), createToken(), updates, answer));

        assertThat(burst.resultTypes()).contains(Result.InProgress.class);
        assertThat(burst.peakBytes()).isBetween(MAX_REQUEST_BYTES / 8, MAX_REQUEST_BYTES / 4 + (4 << 20));
    }

    /** An attempt cannot time out after its final Prepare, so that must not wait for memory that such attempts hold. */
    @Test
    void finishesPipelinedUpdatesOfAnItemThatGrowsAfterTheirAdmission() {
        Burst burst = runPipelinedBurst(true);

        assertThat(burst.resultTypes()).contains(Result.Committed.class);
        assertThat(burst.peakBytes()).isLessThan(MAX_REQUEST_BYTES / 4 + 4 * ITEM_BYTES);
    }

    @Test
    void throttlesLargePipelinedUpdatesBeyondTheirBudget() {
        assertThat(runPipelinedBurst(false).peakBytes()).isLessThan(MAX_REQUEST_BYTES / 4 + 4 * ITEM_BYTES);
    }

    private Burst runPipelinedBurst(boolean growsAfterFirstPrepares) {
        schema = createSchema(scenario.createPipelinedTable().id());
        int id = listIds(1, 1).getFirst();
        BiConsumer<Database, Consumer<Result>> increment = (database, answer) ->
                database.writeTransaction(createToken(), createToken(), List.of(createIncrement(id)), answer);
        assertThat(runBurst(8, increment).resultTypes()).contains(Result.Cancelled.class);
        scenario.simulation.waitUntilQuiescent();
        if (growsAfterFirstPrepares) {
            scenario.cluster.connectClient(
                    20 * Scheduler.MILLISECOND,
                    selectSite(SITE_A),
                    loop -> loop.getNodeLoop().getDatabase().writeItem(null, createPut(id), _ -> {}));
        } else {
            assertThat(commitTransaction(List.of(createPut(id)))).isInstanceOf(Result.Committed.class);
        }

        Burst burst = runBurst(200, increment);

        scenario.simulation.waitUntilQuiescent();
        int commitCount = Collections.frequency(burst.resultTypes(), Result.Committed.class);
        assertThat(commitCount).isGreaterThan(10);
        assertThat(Items.getLong(
                        ((Result.Items) readItems(List.of(id), false)).items().getFirst(), "n"))
                .isBetween((long) commitCount, 200L);
        return burst;
    }

    @Test
    void throttlesLargePlainWritesBeyondTheirBudget() {
        List<Integer> ids = putItems(1, 1);
        Operation update = createIncrement(ids.getFirst());

        Burst burst = runBurst(200, (database, answer) -> database.writeItem(null, update, answer));

        assertThat(burst.peakBytes()).isBetween(MAX_REQUEST_BYTES / 8, MAX_REQUEST_BYTES / 8 + 2 * ITEM_BYTES);
        assertThat(burst.resultTypes()).containsOnly(Result.Written.class, Result.Refused.class);
        assertThat(Items.getLong(((Result.Items) readItems(ids, false)).items().getFirst(), "n"))
                .isEqualTo(Collections.frequency(burst.resultTypes(), Result.Written.class));
    }

    @Test
    void chargesAndBoundsLargeWritesInTheAdmissionQueue() {
        Operation put = createPut(listIds(1, 1).getFirst());

        List<AdmissionQueue> queues = scenario.cluster.listLoops().stream()
                .map(loop -> loop.getNodeLoop().getLoadControl().getQueue())
                .toList();

        Burst burst = runBurst(100, (database, answer) -> {
            // This closes the window even during a burst, so every new write waits.
            queues.forEach(queue -> queue.addUnfinished(1000));
            queues.forEach(AdmissionQueue::exhaustBurstCredit);
            database.writeItem(null, put, answer);
        });
        queues.forEach(queue -> queue.addUnfinished(-100 * 1000));

        assertThat(burst.peakBytes()).isBetween(MAX_REQUEST_BYTES / 8, MAX_REQUEST_BYTES / 8 + 2 * ITEM_BYTES);
        assertThat(burst.resultTypes()).contains(Result.Refused.class).doesNotContain(Result.Written.class);
    }

    /** A load ends at 4 MB, so one that included the dropped items would never reach the last item. */
    @Test
    void cancelsTransactionWhoseLargeItemsBelongToADroppedTable() {
        List<Operation> updates = new ArrayList<>(
                putItems(11, 1).stream().map(this::createIncrement).toList());
        schema = createSchema(1001);
        updates.add(createIncrement(putItems(1, 1).getFirst()));
        callDatabase((database, answer) -> database.dropTable(1000, 0, answer));

        Burst burst = runBurst(
                1, (database, answer) -> database.writeTransaction(createToken(), createToken(), updates, answer));

        assertThat(burst.resultTypes()).containsExactly(Result.Cancelled.class);
    }

    /** {@code peakBytes} is the highest charge of one node. */
    @Test
    void sendsNoCopyOfALargePrepareThatMayStillBeInTransit() {
        var prepareCount = scenario.countMessages(Scenario.PREPARE);
        scenario.cluster.network.addFilter(
                (_, _, type, _) -> type == Scenario.PREPARE ? Scheduler.SECOND : SimulatedNetwork.MessageFilter.PASS);
        List<Operation> operations =
                List.of(createPut(listIds(SHARD_COUNT, SHARD_COUNT).get(Scenario.REMOTE_SHARD)));
        var submitCount = scenario.countMessages(Scenario.CALL);
        Digest token = createToken();
        scenario.cluster.connectClient(
                0,
                selectSite(Scenario.SITE_B),
                loop -> loop.getDatabase().writeTransaction(token, token, operations, _ -> {}));
        scenario.scheduler.runFor(650 * Scheduler.MILLISECOND);
        assertThat(List.of(submitCount.get(), prepareCount.get())).containsExactly(1, 1);
        scenario.cluster.network.filters.clear();
    }

    /** The child starts at term 1, so its leader passes through terms in which it led the parent. */
    @Test
    void forgetsTheSizesThatItemsHadBeforeASplit() {
        HashRange parent = scenario.cluster.ranges.getRange(0);
        var child = new HashRange(parent.start() + parent.getLength() / 2, parent.end());
        List<Integer> ids = listIds(60, 1).stream()
                .filter(id -> child.containsHash((int) KeyLayout.getPrefix(encodeKey(id))))
                .limit(11)
                .toList();
        ids.forEach(id -> commitTransaction(List.of(createPut(id))));
        for (int count = 0; count < 3; count++) {
            restoreLeaderAfterPause(0);
            ids.forEach(id -> readItems(List.of(id), false));
        }
        SplitDriver.startSplit(scenario.cluster.listLoops().getFirst(), 0);
        scenario.scheduler.runFor(20 * Scheduler.SECOND);
        int childShard = SplitDriver.findNewestRanges(scenario.cluster).getShardOfKey(encodeKey(ids.getFirst()));
        assertThat(childShard).isNotZero();
        ids.forEach(id ->
                commitTransaction(List.of(compileAction(WriteAction.createPut(Items.encode(Map.of("id", id)))))));

        for (int count = 0; count < 4; count++) {
            restoreLeaderAfterPause(childShard);
            assertThat(commitTransaction(ids.stream().map(this::createIncrement).toList()))
                    .isInstanceOf(Result.Committed.class);
        }
    }

    @Test
    void commitsAnUpdateOfAnItemThatPlainWritesKeepEnlarging() {
        int id = listIds(SHARD_COUNT, SHARD_COUNT).getLast();
        scenario.delayPreparesAndAnswers(10 * Scheduler.MILLISECOND);
        for (int index = 0; index < 200; index++) {
            Operation put = compileAction(
                    WriteAction.createPut(Items.encode(Map.of("id", id, "padding", new byte[10_000 + index]))));
            scenario.cluster.connectClient(
                    index * 5L * Scheduler.MILLISECOND,
                    selectSite(SITE_A),
                    loop -> loop.getNodeLoop().getDatabase().writeItem(null, put, _ -> {}));
        }
        scenario.scheduler.runFor(200 * Scheduler.MILLISECOND);
        long startNanos = scenario.scheduler.getNanos();

        assertThat(commitTransaction(List.of(createIncrement(id)))).isInstanceOf(Result.Committed.class);
        assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(300 * Scheduler.MILLISECOND);
    }

    @ParameterizedTest
    @CsvSource({"false, true", "true, true", "true, false"})
    void refusesNothingForTheSizesOfADeposedLeader(boolean isRead, boolean includesOtherShard) {
        List<Integer> ids = listIds(11 * SHARD_COUNT, SHARD_COUNT).stream()
                .filter(id -> scenario.cluster.ranges.getShardOfKey(encodeKey(id)) == Scenario.REMOTE_SHARD)
                .collect(Collectors.toCollection(ArrayList::new));
        ids.forEach(id -> commitTransaction(List.of(createPut(id))));
        scenario.simulation.waitUntilQuiescent();
        SimulatedMachine gateway = scenario.getLeader(Scenario.COORDINATOR_SHARD);
        scenario.electSuccessor(Scenario.REMOTE_SHARD, gateway);
        List<Result> results = new ArrayList<>();
        for (int id : ids) {
            Operation put = compileAction(WriteAction.createPut(Items.encode(Map.of("id", id))));
            scenario.cluster.connectClient(
                    0,
                    scenario.getLeader(Scenario.REMOTE_SHARD)::equals,
                    loop -> loop.getDatabase().writeItem(null, put, results::add));
        }
        scenario.waitUntil("the successor has shrunk the items", () -> results.size() == ids.size());
        assertThat(results).hasOnlyElementsOfType(Result.Written.class);
        scenario.scheduler.scheduleTask(200 * Scheduler.MILLISECOND, () -> {
            scenario.cluster.network.filters.clear();
            scenario.cluster.network.partitions.clear();
        });
        if (includesOtherShard) {
            ids.addFirst(listIds(1, 1).getFirst());
        }
        List<byte[]> keys = ids.stream().map(this::encodeKey).toList();
        List<Operation> updates = ids.stream().map(this::createIncrement).toList();
        Digest token = createToken();

        Result result = scenario.cluster.awaitResult(
                () -> "no final result",
                callback -> scenario.cluster.<Result>repeatCall(
                        gateway::equals,
                        (loop, answer) -> {
                            if (isRead) {
                                loop.getDatabase().readItems(keys, false, answer);
                            } else {
                                loop.getDatabase().writeTransaction(token, token, updates, answer);
                            }
                        },
                        answer -> !(answer instanceof Result.InProgress || answer instanceof Result.Unknown),
                        callback));

        assertThat(result).isInstanceOf(isRead ? Result.Items.class : Result.Committed.class);
    }

    @Test
    void forgetsTheSizesOfADroppedTable() {
        List<Integer> ids = putItems(11, 1);
        ids.forEach(id -> readItems(List.of(id), false));
        callDatabase((database, answer) -> database.dropTable(schema.getTable().id(), 0, answer));

        assertThat(commitTransaction(ids.stream().map(this::createIncrement).toList()))
                .isInstanceOfSatisfying(
                        Result.Cancelled.class,
                        cancelled -> assertThat(cancelled.hasDeletedTable()).isTrue());
    }

    private void restoreLeaderAfterPause(int shard) {
        SimulatedMachine leader = scenario.getLeader(shard);
        leader.getProcess().pauseFor(3 * Scheduler.SECOND);
        scenario.scheduler.runFor(4 * Scheduler.SECOND);
        scenario.waitUntil("the leader returns", () -> leader.equals(scenario.simulation.inspector.findLeader(shard)));
        scenario.scheduler.runFor(Scheduler.SECOND);
    }

    private record Burst(List<Class<?>> resultTypes, long peakBytes) {}

    private Burst runBurst(int callCount, BiConsumer<Database, Consumer<Result>> call) {
        scenario.simulation.waitUntilQuiescent();
        List<Class<?>> resultTypes = new ArrayList<>();
        for (int index = 0; index < callCount; index++) {
            scenario.cluster.connectClient(
                    0,
                    selectSite(SITE_A),
                    loop -> call.accept(
                            loop.getNodeLoop().getDatabase(), result -> resultTypes.add(result.getClass())));
        }
        var peakBytes = new AtomicLong();
        scenario.waitUntil("every call is answered", () -> {
            scenario.cluster.listLoops().stream()
                    .collect(Collectors.groupingBy(
                            loop -> loop.process,
                            Collectors.summingLong(
                                    loop -> loop.getNodeLoop().getTransactions().getRequestBytes())))
                    .values()
                    .forEach(nodeBytes -> peakBytes.accumulateAndGet(nodeBytes, Math::max));
            return resultTypes.size() == callCount;
        });
        return new Burst(resultTypes, peakBytes.get());
    }

    /** Returns ids that alternate between the first {@code shardCount} shards. */
    private List<Integer> listIds(int count, int shardCount) {
        List<Integer> ids = new ArrayList<>();
        for (int id = 0; ids.size() < count; id++) {
            if (ShardRanges.createEqual(SHARD_COUNT).getShardOfKey(encodeKey(id)) == ids.size() % shardCount) {
                ids.add(id);
            }
        }
        return ids;
    }

    private List<Integer> putItems(int count, int shardCount) {
        List<Integer> ids = listIds(count, shardCount);
        ids.forEach(id -> assertThat(commitTransaction(List.of(createPut(id)))).isInstanceOf(Result.Committed.class));
        scenario.simulation.waitUntilQuiescent();
        return ids;
    }

    private static KeySchema createSchema(int tableId) {
        return new KeySchema(new TableDefinition(
                tableId,
                "large",
                new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.N),
                null,
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE));
    }

    private byte[] encodeKey(int id) {
        return schema.encodeKey(Items.encode(Map.of("id", id)));
    }

    private Operation createPut(int id) {
        return compileAction(WriteAction.createPut(Items.encode(Map.of("id", id, "padding", new byte[ITEM_BYTES]))));
    }

    private Operation createIncrement(int id) {
        return compileAction(WriteAction.createUpdate(Items.encode(Map.of("id", id)))
                .setUpdate("ADD n :one")
                .setValues(Items.encode(Map.of(":one", 1))));
    }

    private Operation compileAction(WriteAction action) {
        return new Operation(action.encodeKey(schema), compiler.compileWrite(schema, action));
    }

    private Digest createToken() {
        return new Digest(0, ++lastTokenIndex);
    }

    private Result commitTransaction(List<Operation> operations) {
        Digest token = createToken();
        return callDatabase((database, answer) -> database.writeTransaction(token, token, operations, answer));
    }

    private Result readItems(List<Integer> ids, boolean allowSubset) {
        return callDatabase((database, answer) ->
                database.readItems(ids.stream().map(this::encodeKey).toList(), allowSubset, answer));
    }

    /** Repeats the call while it is throttled, in progress or has an unknown outcome. */
    private Result callDatabase(BiConsumer<Database, Consumer<Result>> call) {
        return scenario.cluster.awaitResult(
                () -> "no final result",
                callback -> scenario.cluster.<Result>repeatCall(
                        selectSite(SITE_A),
                        (loop, answer) -> call.accept(loop.getNodeLoop().getDatabase(), answer),
                        result -> !(result instanceof Result.InProgress
                                || result instanceof Result.Unknown
                                || (result instanceof Result.Refused(var _, Refusal refusal)
                                        && refusal != null
                                        && refusal.getEffect() == Refusal.Effect.THROTTLE_WITH_HINT)),
                        callback));
    }
}
