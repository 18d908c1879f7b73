package wold.simulation.commit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.expression.ExpressionCompiler;
import wold.expression.ReturnValues;
import wold.expression.WriteAction;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeySchema;
import wold.load.Refusal;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.simulation.load.FullDiskTest;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/** Writes that return a 100 KB item, on nodes whose ledger memory could hold three of them. */
class LargeOutcomeTest {
    private static final int MAX_LEDGER_BYTES = 300_000;
    private static final Result THROTTLED = new Result.Cancelled(List.of(Reason.THROTTLED), -1);
    private static final byte[] KEY = Items.encode(Map.of("pk", "large", "sk", "0"));

    private final Simulation simulation = new Simulation(new Scheduler(1, null), createSettings());
    private final KeySchema schema = new KeySchema(simulation.startCluster());
    private Predicate<SimulatedMachine> gatewayFilter = SimulatedCluster.ANY_MACHINE;
    private long requestCount;

    @Test
    void throttlesOnlyRequestsThatReturnLargeItemsUntilThoseExpire() {
        sendWrite(
                WriteAction.createPut(Items.encode(Map.of("pk", "large", "sk", "0", "t", "x".repeat(100_000)))), false);
        for (int count = 0; count < 20; count++) {
            assertThat(sendWrite(createIncrement(ReturnValues.UPDATED_NEW), false))
                    .isInstanceOf(Result.Written.class);
        }
        for (int count = 0; count < 6; count++) {
            assertThat(sendWrite(createIncrement(ReturnValues.ALL_OLD), false)).isInstanceOf(Result.Written.class);
        }
        assertThat(sendWrite(createIncrement(ReturnValues.ALL_OLD), false))
                .isEqualTo(new Result.Refused(Refusal.OUTCOME_STORAGE));
        WriteAction check = WriteAction.createConditionCheck(KEY)
                .setCondition("attribute_not_exists(t)")
                .setReturnOldOnConditionFailure(true);
        assertThat(sendWrite(check, true)).isEqualTo(THROTTLED);
        assertThat(sendWrite(createIncrement(ReturnValues.NONE), true)).isEqualTo(new Result.Committed());

        simulation.scheduler.runFor(11 * 60 * Scheduler.SECOND);
        var written = (Result.Written) sendWrite(createIncrement(ReturnValues.ALL_OLD), false);
        assertThat(Items.getLong(written.oldItem(), "n")).isEqualTo(27);
    }

    @ParameterizedTest
    @ValueSource(longs = {SimulatedDisk.RESERVE_BYTES * 3 / 8, FullDiskTest.MOST_OF_RESERVE_BYTES})
    void expiresOutcomesOnAFullFollower(long freeBytes) {
        sendWrite(
                WriteAction.createPut(Items.encode(Map.of("pk", "large", "sk", "0", "t", "x".repeat(20_000)))), false);
        for (int count = 0; count < 20; count++) {
            assertThat(sendWrite(createIncrement(ReturnValues.ALL_OLD), false)).isInstanceOf(Result.Written.class);
        }
        for (SimulatedMachine machine : simulation.cluster.listMachines(Scenario.selectSite(Scenario.SITE_C))) {
            machine.disk.lowFreeBytes = freeBytes;
            machine.disk.space = SimulatedDisk.Space.LOW;
        }
        simulation.scheduler.runFor(5 * 60 * Scheduler.SECOND);
        assertThat(hasLaggingReplica()).isTrue();

        simulation.scheduler.runFor(7 * 60 * Scheduler.SECOND);
        assertThat(hasLaggingReplica()).isFalse();
    }

    /** Every entry but those that only advance the timestamp has its own ledger clock. */
    private boolean hasLaggingReplica() {
        return IntStream.range(0, simulation.cluster.settings.shardCount())
                .anyMatch(shard -> simulation.inspector.listReplicas(shard).stream()
                                .map(replica -> replica.loop()
                                        .getNodeLoop()
                                        .getTransactions()
                                        .findState(shard)
                                        .getLedger()
                                        .getClockMillis())
                                .distinct()
                                .count()
                        > 1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsCancellationsWithManySmallDetailsWithinTheBudget(boolean returnsItems) {
        List<Operation> operations = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            sendWrite(
                    WriteAction.createPut(Items.encode(Map.of("pk", "small", "sk", "" + index, "n", "x".repeat(200)))),
                    false);
            WriteAction action = WriteAction.createUpdate(Items.encode(Map.of("pk", "small", "sk", "" + index)))
                    .setUpdate("SET n = n + n");
            operations.add(compileOperation(
                    returnsItems
                            ? action.setCondition("attribute_not_exists(n)").setReturnOldOnConditionFailure(true)
                            : action));
        }
        long detailBytes = 0;
        while (detailBytes <= 4.1 * MAX_LEDGER_BYTES) {
            Digest token = RecordingClient.computeDigest("request-" + ++requestCount);
            var cancelled = simulation.repeatUntil(
                    Result.Cancelled.class,
                    gatewayFilter,
                    (loop, answer) -> loop.getDatabase().writeTransaction(token, token, operations, answer));
            if (cancelled.reasons().contains(Reason.THROTTLED)) {
                break;
            }
            detailBytes += cancelled.reasons().stream()
                    .mapToInt(reason -> reason.detail().length)
                    .sum();
            simulation.scheduler.runFor(300 * Scheduler.MILLISECOND);
        }
        assertThat((double) detailBytes / MAX_LEDGER_BYTES).isBetween(3.5, 4.1);
        assertThat(sendWrite(createIncrement(ReturnValues.ALL_NEW), false)).isInstanceOf(Result.Written.class);
        assertThat(sendWrite(createIncrement(ReturnValues.NONE), true)).isEqualTo(new Result.Committed());
    }

    @Test
    void keepsOverlappingRenewalsWithinTheBudgetOfLargeOutcomes() {
        sendWrite(
                WriteAction.createPut(Items.encode(Map.of("pk", "large", "sk", "0", "t", "x".repeat(20_000)))), false);
        sendWrite(
                WriteAction.createConditionCheck(KEY)
                        .setCondition("attribute_not_exists(t)")
                        .setReturnOldOnConditionFailure(true),
                true);
        Digest token = RecordingClient.computeDigest("request-" + requestCount);
        List<Class<?>> resultTypes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            simulation.cluster.connectClient(
                    index * 10L * Scheduler.MILLISECOND,
                    Scenario.selectSite(Scenario.SITE_A),
                    loop -> loop.getDatabase().cancelTransaction(token, result -> resultTypes.add(result.getClass())));
        }
        simulation.scheduler.runFor(5 * Scheduler.SECOND);
        // The budget holds 30 outcomes, and does not count those of the last 200 ms, which may be unapplied.
        assertThat(resultTypes).filteredOn(Result.Cancelled.class::equals).hasSizeBetween(29, 50);
    }

    @Test
    void drainsAFullLedgerAlthoughNoLeaderServesForTenSeconds() {
        sendWrite(
                WriteAction.createPut(Items.encode(Map.of("pk", "large", "sk", "0", "t", "x".repeat(100_000)))), false);
        for (int count = 0; count < 6; count++) {
            sendWrite(createIncrement(ReturnValues.ALL_OLD), false);
        }
        assertThat(sendWrite(createIncrement(ReturnValues.ALL_OLD), false))
                .isEqualTo(new Result.Refused(Refusal.OUTCOME_STORAGE));
        for (int failoverCount = 0; failoverCount < 100; failoverCount++) {
            SimulatedMachine leader = simulation.inspector.findLeader(0);
            leader.killProcess(2 * Scheduler.SECOND);
            simulation.scheduler.runFor(9 * Scheduler.SECOND);
            simulation.scheduler.runUntil(
                    10 * Scheduler.SECOND,
                    () -> simulation.inspector.findLeader(0) != null,
                    () -> "shard 0 has no leader");
        }
        assertThat(sendWrite(createIncrement(ReturnValues.ALL_OLD), false)).isInstanceOf(Result.Written.class);
    }

    @Test
    void reportsWriteWhoseSecondTransmissionAppliesAfterTheFirstWasThrottled() {
        gatewayFilter = Scenario.selectSite(Scenario.SITE_C);
        sendWrite(
                WriteAction.createPut(Items.encode(Map.of("pk", "large", "sk", "0", "t", "x".repeat(100_000)))), false);
        for (int count = 0; count < 6; count++) {
            sendWrite(createIncrement(ReturnValues.ALL_OLD), false);
        }
        WriteAction debit = createIncrement(ReturnValues.NONE)
                .setCondition("attribute_exists(credit)")
                .setReturnOldOnConditionFailure(true);
        assertThat(sendWrite(debit, false)).isNotInstanceOf(Result.Written.class);

        // The credit applies after the first transmission, whose refusal reaches the gateway after its resend.
        simulation.cluster.network.addFilter((_, _, type, _) ->
                type == Scenario.REPLY || type == Scenario.NOTICE ? 600 * Scheduler.MILLISECOND : MessageFilter.PASS);
        WriteAction credit = createIncrement(ReturnValues.NONE).setUpdate("ADD credit :one");
        startWrite(credit, false, 1_200 * Scheduler.MILLISECOND, _ -> {});
        Result result = sendWrite(debit, false);

        var written = (Result.Written) sendWrite(createIncrement(ReturnValues.UPDATED_OLD), false);
        assertThat(Items.getLong(written.oldItem(), "n"))
                .as("the debit has applied")
                .isEqualTo(7);
        assertThat(result).isInstanceOf(Result.Written.class);
    }

    private static WriteAction createIncrement(ReturnValues returnValues) {
        return WriteAction.createUpdate(KEY)
                .setUpdate("ADD n :one")
                .setValues(Items.encode(Map.of(":one", 1)))
                .setReturnValues(returnValues);
    }

    /** Waits first, so that every earlier outcome is applied and counted. */
    private Result sendWrite(WriteAction action, boolean isTransaction) {
        return simulation.cluster.awaitResult(
                () -> "no answer for requestCount=" + requestCount,
                callback -> startWrite(action, isTransaction, Scheduler.SECOND, callback));
    }

    private void startWrite(WriteAction action, boolean isTransaction, long delayNanos, Consumer<Result> callback) {
        Operation operation = compileOperation(action);
        Digest id = RecordingClient.computeDigest("request-" + ++requestCount);
        simulation.cluster.connectClient(
                delayNanos,
                gatewayFilter,
                loop -> loop.<Result>startCall(
                        answer -> {
                            if (isTransaction) {
                                loop.getDatabase().writeTransaction(id, id, List.of(operation), answer);
                            } else {
                                loop.getDatabase().writeItem(new WriteId(id, 0), operation, answer);
                            }
                        },
                        new Result.Unknown(),
                        callback));
    }

    private Operation compileOperation(WriteAction action) {
        return new Operation(action.encodeKey(schema), new ExpressionCompiler().compileWrite(schema, action));
    }

    private static SimulationSettings createSettings() {
        SimulationSettings standard = SimulationSettings.createStandard(1, 1);
        return new SimulationSettings(
                standard.nodeCountBySite(),
                standard.gatewaysPerSite(),
                standard.shardCount(),
                standard.replicaCount(),
                standard.maxLoopCount(),
                standard.siteDelayNanos(),
                standard.tickNanos(),
                standard.maxLoopDelayNanos(),
                standard.preemptionProbability(),
                standard.hasSmallLimits(),
                standard.transaction()
                        .withMemoryLimits(
                                MAX_LEDGER_BYTES, standard.transaction().maxRequestBytes()),
                standard.forwarding(),
                standard.replacementDelayNanos());
    }
}
