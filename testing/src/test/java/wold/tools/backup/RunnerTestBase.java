package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.errorprone.annotations.FormatMethod;
import com.google.errorprone.annotations.FormatString;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import tools.jackson.databind.JsonNode;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.Polling;

/** The requests of the tests of the backups that a cluster runs itself. Their JSON has single quotes. */
abstract class RunnerTestBase extends BackupTestBase {
    @FormatMethod
    AdminClient.Response sendRequest(String operation, @FormatString String format, Object... arguments) {
        return sendRequest(client, operation, format.formatted(arguments));
    }

    static AdminClient.Response sendRequest(AdminClient sender, String operation, String body) {
        var retrying = new ClusterClient(sender);
        return retrying.sendRequest(operation, JsonFiles.MAPPER.readTree(body.replace('\'', '"')), retrying.getNodes());
    }

    @CanIgnoreReturnValue
    @FormatMethod
    JsonNode callOperation(String operation, @FormatString String format, Object... arguments) {
        return sendRequest(operation, format, arguments).requireSuccess().parseBody();
    }

    void putItem(String tableName, String id) {
        callOperation(
                "TransactWriteItems",
                "{'ClientRequestToken':'%s','TransactItems':[{'Put':{'TableName':'%s','Item':{'id':{'S':'%s'},'tier':{'S':'gold'}}}}]}",
                UUID.randomUUID(),
                tableName,
                id);
    }

    List<String> scanIds(String tableName) {
        return scanTable(tableName).stream()
                .map(item -> item.at("/id/S").asString())
                .sorted()
                .toList();
    }

    void enableRecovery(String tableName) {
        callOperation(
                "UpdateContinuousBackups",
                "{'TableName':'%s','PointInTimeRecoverySpecification':{'PointInTimeRecoveryEnabled':true}}",
                tableName);
        waitUntil("a restorable time", () -> describeRecovery(tableName).has("LatestRestorableDateTime"));
    }

    JsonNode describeRecovery(String tableName) {
        return callOperation("DescribeContinuousBackups", "{'TableName':'%s'}", tableName)
                .findPath("PointInTimeRecoveryDescription");
    }

    /** Returns a restorable time, in seconds, that follows every earlier write and precedes every later one. */
    String awaitRestorableTime(String tableName) throws InterruptedException {
        Thread.sleep(500);
        long timeMillis = System.currentTimeMillis();
        Thread.sleep(500);
        waitUntil(
                "a later checkpoint",
                () -> describeRecovery(tableName)
                                        .path("LatestRestorableDateTime")
                                        .asDouble(0)
                                * 1e3
                        > timeMillis);
        return BigDecimal.valueOf(timeMillis, 3).toPlainString();
    }

    JsonNode awaitTable(String name) {
        waitUntil(
                "table " + name,
                () -> !describeTable(name).path("TableStatus").asString().equals("CREATING"));
        return describeTable(name);
    }

    JsonNode describeTable(String name) {
        return callOperation("DescribeTable", "{'TableName':'%s'}", name).path("Table");
    }

    void waitUntil(String description, BooleanSupplier condition) {
        assertThat(Polling.waitUntil(Duration.ofMinutes(2), Duration.ofMillis(100), condition))
                .as(() -> "waiting for " + description + ":\n"
                        + runCommand("backups list --cluster %s", cluster.getClusterFilePath())
                                .output()
                        + ClusterStatus.fetchStatus(client).formatText())
                .isTrue();
    }
}
