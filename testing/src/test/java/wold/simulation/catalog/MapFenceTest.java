package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.catalog.Catalog;
import wold.item.Digest;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.node.NodeLoop;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.transaction.protocol.Result;

/** Requests that an older cluster map authorized, and changes of the map whose requester is revoked or stale. */
class MapFenceTest {
    private static final AccessKey KEY = new AccessKey("second", "secret", true, true);

    private final Scenario scenario = new Scenario();

    @Test
    void refusesRequestsOfAnOlderMapAlsoAfterARestartOfAllNodes() {
        String name = scenario.createKey(0);
        List<byte[]> keys = List.of(
                scenario.client.model.getEncodedKey(name), scenario.client.model.getEncodedKey(scenario.createKey(2)));
        scenario.scheduler.runFor(SECOND);
        long version = this.<Long>callLoop(SITE_A, (loop, answer) -> {
            long fencedVersion = loop.getCatalog().getVersion();
            loop.getCatalog().fenceShards(_ -> answer.accept(fencedVersion));
        });
        assertThat(version).isPositive();
        scenario.scheduler.runFor(130 * SECOND);
        scenario.cluster.machines.forEach(Scenario::killMachine);
        scenario.cluster.machines.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(10 * SECOND);

        assertThat(readItems(keys, () -> version - 1)).isInstanceOf(Result.Refused.class);
        assertThat(readItems(keys.subList(0, 1), () -> version - 1)).isInstanceOf(Result.Refused.class);
        var append = scenario.client.model.createOperation(1, Scenario.createAppend(name), false);
        Result written = callLoop(
                SITE_C,
                (loop, answer) ->
                        loop.getDatabase().bindMapVersion(() -> version - 1).writeItem(null, append, answer));
        assertThat(written).isInstanceOf(Result.Refused.class);
        scenario.assertApplied(name);

        long updateNanos = scenario.scheduler.getNanos() + 200 * MILLISECOND;
        assertThat(readItems(keys, () -> scenario.scheduler.getNanos() < updateNanos ? version - 1 : version))
                .isInstanceOf(Result.Items.class);
    }

    @Test
    void confirmsAFenceOnlyAfterTheAttemptsThatPrecedeIt() {
        String key = scenario.createKey(Scenario.REMOTE_SHARD);
        var write = scenario.createTransaction(key);
        scenario.scheduler.scheduleTask(20 * MILLISECOND, scenario.delayPreparesAndAnswers(250 * MILLISECOND));
        scenario.startWrite(SITE_A, write, _ -> {});
        scenario.scheduler.runFor(20 * MILLISECOND);

        assertThat(this.<MapStatus>callLoop(
                        SITE_A, (loop, answer) -> loop.getCatalog().fenceShards(answer)))
                .isEqualTo(MapStatus.OK);

        scenario.assertApplied(key, write);
    }

    @Test
    void confirmsAFenceWithoutTheAttemptsOfTheCurrentMap() {
        assertFenceIgnoresASlowAttempt(0);
    }

    @Test
    void confirmsAFenceWithoutAnEarlierAttemptOfAValidKey() {
        assertFenceIgnoresASlowAttempt(1);
    }

    @Test
    void neverCommitsTheSlowTransactionOfARevokedKey() {
        long revokedVersion = callLoop(
                SITE_A, (loop, answer) -> answer.accept(loop.getCatalog().getVersion()));
        String key = scenario.createKey(Scenario.REMOTE_SHARD);
        List<Result> results = startSlowTransaction(key, _ -> revokedVersion);

        assertThat(fenceNewMap()).isLessThan(150 * MILLISECOND);
        scenario.scheduler.runFor(15 * SECOND);

        assertThat(results).isEmpty();
        scenario.assertApplied(key);
    }

    @Test
    void commitsASlowTransactionBetweenContinuousFences() {
        List<Result> results = startSlowTransaction(scenario.createKey(Scenario.REMOTE_SHARD), Catalog::getVersion);
        long deadlineNanos = scenario.scheduler.getNanos() + 15 * SECOND;

        while (results.isEmpty() && scenario.scheduler.getNanos() < deadlineNanos) {
            fenceNewMap();
            scenario.scheduler.runFor(200 * MILLISECOND);
        }

        assertThat(results).singleElement().isInstanceOf(Result.Committed.class);
    }

    @Test
    @ExpectedToFail(
            value = "an attempt does not name its key, and a fence that abandoned each one could starve a transaction",
            withExceptions = AssertionError.class)
    void confirmsASecondFenceWithoutTheSameSlowTransaction() {
        startSlowTransaction(scenario.createKey(Scenario.REMOTE_SHARD), Catalog::getVersion);
        fenceNewMap();
        scenario.scheduler.runFor(200 * MILLISECOND);

        assertThat(fenceNewMap()).isLessThan(150 * MILLISECOND);
    }

    /** Returns during the token's second attempt. The list receives the result once the transaction has committed. */
    private List<Result> startSlowTransaction(String key, ToLongFunction<Catalog> mapVersion) {
        var append = scenario.client.model.createOperation(1, Scenario.createAppend(key), false);
        var token = new Digest(1, 2);
        List<Result> results = new ArrayList<>();
        scenario.delayPreparesAndAnswers(SECOND);
        scenario.cluster.<Result>repeatCall(
                scenario.getLeader(Scenario.COORDINATOR_SHARD)::equals,
                (loop, answer) -> loop.getDatabase()
                        .bindMapVersion(
                                () -> mapVersion.applyAsLong(loop.getNodeLoop().getCatalog()))
                        .writeTransaction(token, token, List.of(append), answer),
                result -> result instanceof Result.Committed,
                results::add);
        scenario.scheduler.runFor(SECOND);
        assertThat(scenario.countAbandonedAttempts()).isOne();
        return results;
    }

    /** Changes the map, and returns the duration of its fence in nanoseconds. */
    private long fenceNewMap() {
        var key = new AccessKey("key-" + scenario.scheduler.getNanos(), "secret", true, true);
        return callLoop(
                SITE_A,
                (loop, answer) -> loop.getCatalog().addAccessKey(key, _ -> {
                    long startNanos = scenario.scheduler.getNanos();
                    loop.getCatalog().fenceShards(_ -> answer.accept(scenario.scheduler.getNanos() - startNanos));
                }));
    }

    /** The attempt's map is {@code versionLag} versions older than the fence. */
    private void assertFenceIgnoresASlowAttempt(int versionLag) {
        var append = scenario.client.model.createOperation(
                1, Scenario.createAppend(scenario.createKey(Scenario.REMOTE_SHARD)), false);
        var token = new Digest(1, 2);
        scenario.delayPreparesAndAnswers(250 * MILLISECOND);
        scenario.cluster.connectClient(
                0,
                scenario.getLeader(Scenario.COORDINATOR_SHARD)::equals,
                loop -> loop.getDatabase()
                        .bindMapVersion(() -> loop.getNodeLoop().getCatalog().getVersion() - versionLag)
                        .writeTransaction(token, token, List.of(append), _ -> {}));
        scenario.scheduler.runFor(20 * MILLISECOND);
        long startNanos = scenario.scheduler.getNanos();

        this.<MapStatus>callLoop(SITE_A, (loop, answer) -> loop.getCatalog().fenceShards(answer));

        assertThat(scenario.scheduler.getNanos() - startNanos).isLessThan(150 * MILLISECOND);
    }

    @Test
    void refusesChangesOfARevokedKey() {
        Requester requester = createRequester();
        this.<MapStatus>callLoop(SITE_A, (loop, answer) -> loop.getCatalog().revokeAccessKey(KEY.id(), answer));

        MapStatus creation = callLoop(
                SITE_C,
                (loop, answer) -> loop.getCatalog()
                        .bindRequester(requester)
                        .addAccessKey(new AccessKey("third", "secret", true, true), answer));
        MapStatus removal = callLoop(
                SITE_C,
                (loop, answer) -> loop.getMembership()
                        .removeNode(
                                requester,
                                scenario.cluster
                                        .listSite(SITE_B)
                                        .getFirst()
                                        .member
                                        .name(),
                                answer));

        assertThat(List.of(creation, removal)).containsOnly(MapStatus.UNAUTHORIZED);
    }

    @Test
    void refusesAChangeThatHasWaitedForOverFourSeconds() {
        TableDefinition table = scenario.simulation.createTable("orders");
        Requester requester = createRequester();
        scenario.scheduler.runFor(4_500 * MILLISECOND);

        MapStatus status = callLoop(
                SITE_C,
                (loop, answer) -> loop.getCatalog().bindRequester(requester).deleteTable(table, answer));

        assertThat(status).isEqualTo(MapStatus.UNAVAILABLE);
        assertTableExists(table);
    }

    @Test
    void deletesNoNewerTableOfTheSameName() {
        TableDefinition oldTable = scenario.simulation.createTable("orders");
        this.<MapStatus>callLoop(SITE_A, (loop, answer) -> loop.getCatalog().deleteTable(oldTable, answer));
        TableDefinition newTable = scenario.simulation.createTable("orders");

        MapStatus status = callLoop(SITE_C, (loop, answer) -> loop.getCatalog().deleteTable(oldTable, answer));

        assertThat(status).isEqualTo(MapStatus.NOT_FOUND);
        assertTableExists(newTable);
    }

    private void assertTableExists(TableDefinition table) {
        List<TableDefinition> tables = callLoop(
                SITE_A,
                (loop, answer) -> loop.getCatalog()
                        .refresh(
                                _ -> answer.accept(List.copyOf(loop.getCatalog().getTables()))));
        assertThat(tables).contains(table);
    }

    private Requester createRequester() {
        return callLoop(
                SITE_C,
                (loop, answer) -> loop.getCatalog()
                        .addAccessKey(
                                KEY,
                                _ -> answer.accept(new Requester(
                                        KEY,
                                        loop.getTransactions().getClusterClock().getMillis(),
                                        0,
                                        Requester.NO_CALL_ID,
                                        false))));
    }

    private Result readItems(List<byte[]> keys, LongSupplier mapVersion) {
        return callLoop(
                SITE_C,
                (loop, answer) -> loop.getDatabase().bindMapVersion(mapVersion).readItems(keys, false, answer));
    }

    private <T> T callLoop(int site, BiConsumer<NodeLoop, Consumer<T>> call) {
        return scenario.cluster.awaitResult(
                () -> "no answer in site=" + site,
                answer -> scenario.cluster.connectClient(
                        0, Scenario.selectSite(site), loop -> call.accept(loop.getNodeLoop(), answer)));
    }
}
