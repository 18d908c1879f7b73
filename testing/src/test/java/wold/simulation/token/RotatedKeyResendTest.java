package wold.simulation.token;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.item.ShardRanges;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedProcess;
import wold.simulation.fault.UpgradeDriver;
import wold.simulation.index.MemberTable;
import wold.transaction.protocol.ResendContext;

/** An SDK signs each attempt of a call with its current access key. */
class RotatedKeyResendTest {
    private static final List<String> KEY_IDS = List.of("WOLD0000000000000001", "WOLD0000000000000002");
    private static final String INCREMENT = MemberTable.formatIncrement("member");

    private MemberTable table;

    /** With the index, the write is an attempt, and the second request arrives while it runs. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesAnUpdateOnce(boolean hasIndex) {
        createTable(6, hasIndex);

        selectKey(0);
        var _ = table.startRequest("UpdateItem", INCREMENT);
        table.scenario.scheduler.runFor(10 * MILLISECOND);
        selectKey(1);
        table.sendSuccessfulRequest("UpdateItem", INCREMENT);
        table.scenario.scheduler.runFor(SECOND);
        table.sendSuccessfulRequest("UpdateItem", INCREMENT);

        assertThat(readTier()).isOne();
    }

    @Test
    void keepsALaterWriteAfterTheRetryOfABatch() {
        createTable(6, false);
        String batch = "{'RequestItems':{'members':[{'PutRequest':{" + MemberTable.formatPut("member", "b") + "}}]}}";
        selectKey(0);
        table.api.sendSuccessfulRequest("BatchWriteItem", batch);
        table.api.invocationId = "later";
        table.sendSuccessfulRequest("UpdateItem", INCREMENT);

        selectKey(1);
        table.api.sendSuccessfulRequest("BatchWriteItem", batch);

        assertThat(readTier()).isOne();
    }

    @Test
    void confirmsTheRetryOfACreation() {
        createTable(6, false);
        selectKey(0);
        table.api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));

        selectKey(1);

        assertThat(SimulatedApi.getErrorType(
                        table.api.sendRequest("CreateTable", SimulatedApi.formatDefinition("orders"))))
                .isEmpty();
    }

    /** A retry every 10 ms meets each combination of gateways and leaders that know of the finalization. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesAnUpdateOnceAcrossTheFinalization(boolean hasIndex) {
        createTable(5, hasIndex);
        selectKey(0);
        table.sendSuccessfulRequest("UpdateItem", INCREMENT);
        for (int index = 1; index <= 100; index++) {
            table.scenario.scheduler.scheduleTask(index * 10L * MILLISECOND, () -> {
                var _ = table.startRequest("UpdateItem", INCREMENT);
            });
        }

        UpgradeDriver.finalizeUpgrade(table.scenario.cluster);
        table.scenario.scheduler.runFor(5 * SECOND);
        table.sendSuccessfulRequest("UpdateItem", INCREMENT);

        assertThat(readTier()).isOne();
    }

    private void createTable(int clusterVersion, boolean hasIndex) {
        table = new MemberTable(new Scenario(ShardRanges.createEqual(3), clusterVersion));
        KEY_IDS.forEach(id ->
                table.api.sendSuccessfulRequest("CreateAccessKey", "{'AccessKeyId':'" + id + "','Rights':['all']}"));
        if (hasIndex) {
            table.createWithIndex(false);
        } else {
            table.createWithoutIndex();
        }
        table.putMember("member", "a");
    }

    private void selectKey(int keyIndex) {
        table.api.accessKeyId = KEY_IDS.get(keyIndex);
        table.api.invocationId = "call";
        table.api.resendContext = new ResendContext(
                SimulatedProcess.WALL_EPOCH_MILLIS / 1000 + table.scenario.scheduler.getNanos() / SECOND);
    }

    private int readTier() {
        return table.sendSuccessfulRequest("GetItem", MemberTable.formatKey("member"))
                .at("/Item/tier/N")
                .asInt(0);
    }
}
