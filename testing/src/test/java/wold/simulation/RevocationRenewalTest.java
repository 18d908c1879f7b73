package wold.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeySchema;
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
        return sendTransaction(
                TOKEN,
                WriteAction.createConditionCheck(Items.encode(Map.of("pk", "item", "sk", "0")))
                        .setCondition("attribute_not_exists(t)")
                        .setReturnOldOnConditionFailure(true));
    }

    private Result cancelPayment() {
        return callDatabase((database, answer) -> database.cancelTransaction(TOKEN, answer));
    }

    private Result sendTransaction(Digest token, WriteAction action) {
        var operation = new Operation(action.encodeKey(schema), new ExpressionCompiler().compileWrite(schema, action));
        return callDatabase((database, answer) -> database.writeTransaction(token, token, List.of(operation), answer));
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
