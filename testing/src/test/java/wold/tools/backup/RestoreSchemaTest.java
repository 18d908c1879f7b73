package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores of tables that have the same items, and other indexes or settings. */
class RestoreSchemaTest extends BackupTestBase {
    @Test
    void refusesTheStagingTableOfABackupWithOtherSettings() throws IOException {
        stageEarlierBackup("settings");

        assertThat(runRestore(directory.resolve("later"), "--skip-token-wait").requireFailure())
                .contains("incomplete restore from another backup");

        assertThat(listTables()).doesNotContain("settings");
        runRestore(directory.resolve("earlier"), "--skip-token-wait").requireSuccess();
        assertThat(requiresInvocationId("settings")).isFalse();
    }

    @Test
    void publishesNoStagingTableWhoseSchemaIsNotRecorded() throws IOException {
        stageEarlierBackup("legacy");
        // The state gets the entries of release 0.4.0.
        var state = new StateTable(new ClusterClient(client), "legacy.restoring");
        String keyName = RestoreTables.STATE_KEY.name();
        for (var item : scanTable(state.name())) {
            String key = item.path(keyName).path("S").asString();
            if (key.equals("schema") || key.startsWith("staging/")) {
                state.cluster()
                        .callOperation(
                                "DeleteItem",
                                Map.of("TableName", state.name(), "Key", Map.of(keyName, item.path(keyName))));
            }
            if (key.startsWith("staging/")) {
                var _ = state.insertValue("staging/0", item.at("/value/S").asString());
            }
        }

        runRestore(directory.resolve("later"), "--skip-token-wait").requireSuccess();

        assertThat(requiresInvocationId("legacy")).isTrue();
        assertThat(scanTable("legacy")).hasSize(3);
        assertThat(listTables()).noneMatch(name -> name.startsWith("legacy."));
    }

    @Test
    @ExpectedToFail(
            value = "the state of release 0.4.0 does not show the definition that its run has published",
            withExceptions = AssertionError.class)
    void acceptsNoPublicationWhoseSchemaIsNotRecorded() throws IOException {
        stageEarlierBackup("published");
        runThroughProxy(
                directory.resolve("earlier"),
                "--skip-token-wait",
                (operation, _) -> InterceptingProxy.refuseIf(operation.equals("DeleteTable")));
        client.callCluster(
                "DeleteItem",
                Map.of(
                        "TableName",
                        "published.restoring",
                        "Key",
                        Map.of(RestoreTables.STATE_KEY.name(), Map.of("S", "schema"))));

        Run run = runRestore(directory.resolve("later"), "--skip-token-wait");

        assertThat(run.exitCode() != 0 || requiresInvocationId("published"))
                .as(run.output())
                .isTrue();
    }

    @Test
    void namesAReplacedIndexThatTheBackupDefinesDifferently() {
        createTable("members");
        createIndex("uniqueness", "card", false);
        createIndex("attribute", "city", true);
        createIndex("unchanged", "account", true);
        runBackup(directory.resolve("backup"), "--table members").requireSuccess();
        for (String indexName : List.of("uniqueness", "attribute")) {
            updateIndex(
                    Map.of("GlobalSecondaryIndexUpdates", List.of(Map.of("Delete", Map.of("IndexName", indexName)))));
            while (client.callCluster("DescribeTable", Map.of("TableName", "members"))
                    .findValuesAsString("IndexName")
                    .contains(indexName)) {
                Throttle.sleepFor(Duration.ofMillis(100));
            }
            createIndex(indexName, "card", true);
        }

        assertThat(runRestore(directory.resolve("backup"), "--replace --skip-token-wait")
                        .requireSuccess())
                .contains("lacks the index uniqueness", "lacks the index attribute")
                .doesNotContain("unchanged");
    }

    @Test
    void keepsTheDefinitionOfATableThatAnExportReplaces() throws IOException {
        TableSchema expected = createDefinedTable("orders");

        runImport(writeExport("orders", createOrders("c1", "c2")), "--replace").requireSuccess();

        requireDefinition(expected);
        for (String indexName : List.of("local-day", "unique-card")) {
            assertThat(client.callCluster("Scan", Map.of("TableName", "orders", "IndexName", indexName))
                            .path("Items"))
                    .as(indexName)
                    .hasSize(2);
        }
    }

    @Test
    void keepsTheDefinitionOfATableThatWasCreatedAfterTheExportWasStaged() throws IOException {
        Path export = writeExport("staged", createOrders("c1", "c2"));
        runImport(export, "--stage-only").requireSuccess();
        TableSchema expected = createDefinedTable("staged");

        runImport(export, "--replace").requireSuccess();

        requireDefinition(expected);
        assertThat(scanTable("staged")).hasSize(2);
        assertThat(listTables()).noneMatch(name -> name.startsWith("staged."));
    }

    @Test
    void keepsASettingThatChangesDuringTheLoad() throws IOException {
        var _ = createDefinedTable("changed");
        Path export = writeExport("changed", createOrders("c1"));
        String options = "--partition-key id:S --sort-key rank:N --skip-token-wait --replace";

        Run run = runThroughProxy(export, options, (operation, _) -> {
            if (operation.equals("FenceShards")) {
                new ClusterClient(client)
                        .callOperation("UpdateTable", Map.of("TableName", "changed", "ConflictMode", "EXCLUSIVE"));
            }
            return InterceptingProxy.refuseIf(false);
        });

        assertThat(run.requireFailure()).contains("table changed has changed during the restore");
        TableSchema expected = fetchSchema("changed");
        runRestore(export, options).requireSuccess();
        requireDefinition(expected);
    }

    @Test
    void replacesNoTableWhoseIndexesAnExportCannotHave() throws IOException {
        TableSchema expected = createDefinedTable("cards");
        Path export = writeExport("cards", createOrders("c1", "c1"));

        assertThat(runRestore(export, "--partition-key rank:N --skip-token-wait --replace")
                        .requireFailure())
                .contains("other keys", "local-day", "unique-card");
        assertThat(runImport(export, "--replace").requireFailure()).contains("violate the unique index unique-card");

        assertThat(fetchSchema("cards")).isEqualTo(expected);
    }

    private static List<String> createOrders(String... cards) {
        return IntStream.range(0, cards.length)
                .mapToObj(index -> """
                        {"id":{"S":"m"},"rank":{"N":"%d"},"day":{"S":"monday"},"card":{"S":"%s"}}\
                        """.formatted(index, cards[index]))
                .toList();
    }

    /** No setting of the table has its default value. */
    private TableSchema createDefinedTable(String name) {
        var retrying = new ClusterClient(client);
        retrying.callOperation("CreateTable", JsonFiles.MAPPER.readTree("""
                {"TableName": "%s", "Tags": [{"Key": "team", "Value": "loyalty"}], "IdempotencyRequired": false,
                 "BillingMode": "PAY_PER_REQUEST", "TableClass": "STANDARD_INFREQUENT_ACCESS",
                 "KeySchema": [{"AttributeName": "id", "KeyType": "HASH"}, {"AttributeName": "rank", "KeyType": "RANGE"}],
                 "AttributeDefinitions": [
                   {"AttributeName": "id", "AttributeType": "S"}, {"AttributeName": "rank", "AttributeType": "N"},
                   {"AttributeName": "day", "AttributeType": "S"}, {"AttributeName": "card", "AttributeType": "S"}],
                 "LocalSecondaryIndexes": [{"IndexName": "local-day", "Projection": {"ProjectionType": "ALL"}, "KeySchema": [
                   {"AttributeName": "id", "KeyType": "HASH"}, {"AttributeName": "day", "KeyType": "RANGE"}]}],
                 "GlobalSecondaryIndexes": [{"IndexName": "unique-card", "Unique": true, "Projection": {"ProjectionType": "KEYS_ONLY"},
                   "KeySchema": [{"AttributeName": "card", "KeyType": "HASH"}]}]}
                """.formatted(name)));
        retrying.callOperation("UpdateTable", Map.of("TableName", name, "ConflictMode", "PIPELINED"));
        retrying.callOperation(
                "UpdateTimeToLive",
                Map.of(
                        "TableName",
                        name,
                        "TimeToLiveSpecification",
                        Map.of("Enabled", true, "AttributeName", "expires_at")));
        return fetchSchema(name);
    }

    private void requireDefinition(TableSchema expected) {
        TableSchema actual = fetchSchema(expected.name());
        assertThat(actual.tableId()).isNotEqualTo(expected.tableId());
        assertThat(actual.timeToLiveAttribute()).isEqualTo("expires_at");
        assertThat(actual.conflictMode()).isEqualTo(expected.conflictMode());
        assertThat(actual.getIndexDefinitions()).hasSize(2).isEqualTo(expected.getIndexDefinitions());
        assertThat(actual.withoutTimeToLiveAndGlobalIndexes().options())
                .isEqualTo(expected.withoutTimeToLiveAndGlobalIndexes().options());
    }

    private TableSchema fetchSchema(String name) {
        return TableSchema.fetchSchema(new ClusterClient(client), name).orElseThrow();
    }

    private void createIndex(String indexName, String attributeName, boolean isUnique) {
        updateIndex(Map.of(
                "AttributeDefinitions",
                List.of(Map.of("AttributeName", attributeName, "AttributeType", "S")),
                "GlobalSecondaryIndexUpdates",
                List.of(Map.of(
                        "Create",
                        Map.of(
                                "IndexName",
                                indexName,
                                "KeySchema",
                                List.of(Map.of("AttributeName", attributeName, "KeyType", "HASH")),
                                "Projection",
                                Map.of("ProjectionType", "ALL"),
                                "Unique",
                                isUnique)))));
        GlobalIndexes.awaitBackfills(new ClusterClient(client), "members", new PrintWriter(Writer.nullWriter()));
    }

    private void updateIndex(Map<String, Object> members) {
        Map<String, Object> request = new HashMap<>(members);
        request.put("TableName", "members");
        new ClusterClient(client).callOperation("UpdateTable", request);
    }

    private void stageEarlierBackup(String name) throws IOException {
        importTable(name, createItems(3));
        runBackup(directory.resolve("earlier"), "--table " + name).requireSuccess();
        client.callCluster("UpdateTable", Map.of("TableName", name, "InvocationIdRequired", true));
        runBackup(directory.resolve("later"), "--table " + name).requireSuccess();
        client.callCluster("DeleteTable", Map.of("TableName", name));
        runRestore(directory.resolve("earlier"), "--stage-only").requireSuccess();
    }

    private boolean requiresInvocationId(String name) {
        return client.callCluster("DescribeTable", Map.of("TableName", name))
                .requiredAt("/Table/InvocationIdRequired")
                .asBoolean();
    }
}
