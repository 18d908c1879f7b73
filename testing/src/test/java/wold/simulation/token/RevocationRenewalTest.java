package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeySchema;
import wold.simulation.RecordingClient;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedMachine;
import wold.simulation.Simulation;
import wold.simulation.SimulationSettings;
import wold.transaction.client.Database;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;

/** A cancellation holds for ten minutes from the reply, however old the token's record is. */
class RevocationRenewalTest {
    private static final Digest TOKEN = RecordingClient.computeDigest("payment");

    private final Simulation simulation =
            new Simulation(new Scheduler(1, null), SimulationSettings.createStandard(1, 1));
    private final KeySchema schema = new KeySchema(simulation.startCluster());

    /** The longer text makes the ledger spill the outcome. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2000})
    void renewsDecline(int textLength) {
        putItem(Map.of("pk", "item", "sk", "0", "t", "x".repeat(textLength)));
        Result decline = sendPayment();
        assertThat(decline).isInstanceOf(Result.Cancelled.class);
        putItem(Map.of("pk", "item", "sk", "0"));
        assertRenewed(decline);
    }

    @Test
    void renewsRevocation() {
        assertThat(cancelPayment()).isEqualTo(new Result.Revoked());
        assertRenewed(new Result.Revoked());
    }

    @Test
    void throttlesConcurrentRenewalsOfALargeOutcome() {
        putItem(Map.of("pk", "item", "sk", "0", "t", "x".repeat(390_000)));
        sendPayment();
        simulation.scheduler.runFor(2 * SECOND);
        assertBurstIsThrottled(0, (database, answer) -> database.cancelTransaction(TOKEN, answer));
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator.afterBeginAppended", "coordinator.afterDecisionAppended"})
    void throttlesCopiesOfAnAttemptsLargeOutcome(String faultPoint) {
        putItem(Map.of("pk", "item", "sk", "0", "t", "x".repeat(390_000)));
        simulation.scheduler.runFor(SECOND);
        simulation.cluster.faultPoints.armFault((_, name, _) -> name.equals(faultPoint), _ -> {});
        simulation.cluster.connectClient(
                SECOND,
                getLeaderSite(),
                loop -> loop.getDatabase().writeTransaction(TOKEN, TOKEN, compileAction(createPayment()), _ -> {}));
        simulation.scheduler.runUntil(
                5 * SECOND, () -> !simulation.cluster.faultPoints.isArmed(), () -> "no node reached " + faultPoint);
        assertBurstIsThrottled(0, (database, answer) -> database.describeTransaction(TOKEN, answer));
    }

    @Test
    void throttlesCopiesOfAnUncommittedRenewal() {
        putItem(Map.of("pk", "item", "sk", "0", "t", "x".repeat(390_000)));
        sendPayment();
        simulation.cluster.connectClient(
                2 * SECOND, getLeaderSite(), loop -> loop.getDatabase().cancelTransaction(TOKEN, _ -> {}));
        assertBurstIsThrottled(
                2 * SECOND + 15 * Scheduler.MILLISECOND,
                (database, answer) -> database.describeTransaction(TOKEN, answer));
    }

    /** Makes 100 calls within 20 ms, whose results would have 39 MB. */
    private void assertBurstIsThrottled(long delayNanos, BiConsumer<Database, Consumer<Result>> call) {
        List<Class<?>> resultTypes = new ArrayList<>();
        for (int index = 0; index < 100; index++) {
            simulation.cluster.connectClient(
                    delayNanos + index * 200_000L,
                    getLeaderSite(),
                    loop -> call.accept(loop.getDatabase(), result -> resultTypes.add(result.getClass())));
        }
        simulation.scheduler.runUntil(10 * SECOND, () -> resultTypes.size() == 100, () -> "a call has no answer");
        assertThat(resultTypes).containsOnly(Result.Cancelled.class, Result.Refused.class);
        assertThat(Collections.frequency(resultTypes, Result.Cancelled.class)).isLessThan(40);
    }

    private Predicate<SimulatedMachine> getLeaderSite() {
        return Scenario.selectSite(simulation.inspector.findLeader(0).site);
    }

    private void assertRenewed(Result expected) {
        simulation.scheduler.runFor(590 * SECOND);
        assertThat(cancelPayment())
                .hasSameClassAs(expected)
                .usingRecursiveComparison()
                .isEqualTo(expected);
        simulation.scheduler.runFor(600 * SECOND);
        assertThat(sendPayment())
                .hasSameClassAs(expected)
                .usingRecursiveComparison()
                .isEqualTo(expected);
        simulation.scheduler.runFor(100 * SECOND);
        assertThat(sendPayment()).isEqualTo(new Result.Committed());
    }

    private void putItem(Map<String, Object> item) {
        assertThat(sendTransaction(
                        RecordingClient.computeDigest("put-" + item.size()), WriteAction.createPut(Items.encode(item))))
                .isEqualTo(new Result.Committed());
    }

    private Result sendPayment() {
        return sendTransaction(TOKEN, createPayment());
    }

    private static WriteAction createPayment() {
        return WriteAction.createConditionCheck(Items.encode(Map.of("pk", "item", "sk", "0")))
                .setCondition("attribute_not_exists(t)")
                .setReturnOldOnConditionFailure(true);
    }

    private Result cancelPayment() {
        return callDatabase((database, answer) -> database.cancelTransaction(TOKEN, answer));
    }

    private List<Operation> compileAction(WriteAction action) {
        return List.of(new Operation(action.encodeKey(schema), new ExpressionCompiler().compileWrite(schema, action)));
    }

    private Result sendTransaction(Digest token, WriteAction action) {
        return callDatabase(
                (database, answer) -> database.writeTransaction(token, token, compileAction(action), answer));
    }

    private Result callDatabase(BiConsumer<Database, Consumer<Result>> call) {
        return simulation.cluster.awaitResult(
                () -> "no answer from the database",
                callback -> simulation.cluster.connectClient(
                        SECOND,
                        SimulatedCluster.ANY_MACHINE,
                        loop -> loop.<Result>startCall(
                                answer -> call.accept(loop.getDatabase(), answer), new Result.Unknown(), callback)));
    }
}
