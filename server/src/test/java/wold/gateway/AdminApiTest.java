package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.parseJson;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import wold.metadata.AccessKey;
import wold.transaction.protocol.Result;

class AdminApiTest {
    private static final String CREATE =
            "{'TableName':'orders','KeySchema':[{'AttributeName':'p','KeyType':'HASH'},{'AttributeName':'s','KeyType':'RANGE'}],"
                    + "'AttributeDefinitions':[{'AttributeName':'p','AttributeType':'B'},{'AttributeName':'s','AttributeType':'N'}]}";
    private static final String ACCOUNTS = "{'TableName':'accounts'}";

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void describesCreatedTableAndRefusesItsNameAfterwards() {
        fixture.call("CreateTable", CREATE);
        var table = fixture.call("DescribeTable", "{'TableName':'orders'}")
                .getJson()
                .get("Table");
        parseJson(CREATE)
                .properties()
                .forEach(member -> assertThat(table.get(member.getKey())).isEqualTo(member.getValue()));
        assertThat(table.get("TableStatus").asString()).isEqualTo("ACTIVE");
        assertThat(fixture.call("CreateTable", CREATE).getErrorType()).isEqualTo("ResourceInUseException");
    }

    @Test
    void refusesInvalidKeySchemaAndIndexes() {
        assertThat(fixture.call("CreateTable", CREATE.replace("RANGE", "HASH")).getText())
                .contains("second KeySchemaElement is not a RANGE");
        assertThat(fixture.call("CreateTable", CREATE.replace("'s'", "'p'")).getText())
                .contains("same name");
        assertThat(fixture.call("CreateTable", CREATE.replaceFirst("'s'", "'x'"))
                        .getText())
                .contains("not defined in AttributeDefinitions. Keys: [x]");
        assertThat(fixture.call("CreateTable", CREATE.replace("]}", "],'GlobalSecondaryIndexes':[{}]}"))
                        .getText())
                .contains("globalSecondaryIndexes.1.member.indexName");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            StreamSpecification | {'StreamEnabled':false,'StreamViewType':''} | {'StreamEnabled':true}
            SSESpecification | {'Enabled':false} | {'Enabled':true}
            SSESpecification | {} | {'SSEType':'KMS'}
            LocalSecondaryIndexes | [] | [{}]
            OnDemandThroughput | {'MaxReadRequestUnits':-1} | {'MaxReadRequestUnits':-2}
            """)
    void acceptsSettingOnlyIfItRequestsNoFeature(String name, String acceptedValue, String refusedValue) {
        for (String operation : List.of("CreateTable", "UpdateTable")) {
            String request = "{'" + name + "':%s," + (operation.equals("CreateTable") ? CREATE : ACCOUNTS).substring(1);
            assertThat(fixture.call(operation, request.formatted(refusedValue)).getText())
                    .contains("ValidationException")
                    .containsIgnoringCase(name);
            assertThat(fixture.call(operation, request.formatted(acceptedValue)).getText())
                    .contains("ACTIVE");
        }
    }

    @Test
    void keepsTableIdUntilTheTableIsDeleted() {
        JsonNode tableId = fixture.call("CreateTable", CREATE).getJson().findValue("TableId");
        assertThat(fixture.call("DescribeTable", "{'TableName':'orders'}")
                        .getJson()
                        .findValue("TableId"))
                .isEqualTo(tableId);
        fixture.call("DeleteTable", "{'TableName':'orders'}");
        assertThat(fixture.call("CreateTable", CREATE).getJson().findValue("TableId"))
                .isNotNull()
                .isNotEqualTo(tableId);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "900, 0", "20000, 2000"})
    void estimatesTableSize(long itemCount, long tolerance) {
        for (int index = 0; index < itemCount; index++) {
            fixture.call("PutItem", "{'TableName':'accounts','Item':{'member_id':{'S':'%011d'}}}".formatted(index));
        }
        JsonNode table = fixture.call("DescribeTable", ACCOUNTS).getJson().get("Table");
        assertThat(table.get("ItemCount").asLong()).isBetween(itemCount - tolerance, itemCount + tolerance);
        assertThat(table.get("TableSizeBytes").asLong() / 20).isBetween(itemCount - tolerance, itemCount + tolerance);
    }

    @Test
    void estimatesSizeOfTableWithOneLargePartition() {
        for (int index = 0; index < 5000; index++) {
            fixture.call(
                    "PutItem",
                    "{'TableName':'events','Item':{'member_id':{'S':'m'},'event_id':{'S':'%d'}}}".formatted(index));
        }

        assertThat(fixture.call("DescribeTable", "{'TableName':'events'}")
                        .getJson()
                        .at("/Table/ItemCount")
                        .asLong())
                .isBetween(4500L, 5500L);
    }

    @Test
    void omitsUnknownSizeAndReusesRecentSize() {
        // A request samples before the refresh of the catalog, and again after it if that sample has failed.
        fixture.database.scriptedResults.addAll(Collections.nCopies(2, new Result.Refused(Result.Cause.NO_MAJORITY)));
        assertThat(fixture.call("DescribeTable", ACCOUNTS).getText())
                .contains("ACTIVE")
                .doesNotContain("ItemCount");
        assertThat(fixture.call("DescribeTable", ACCOUNTS).getText()).contains("\"ItemCount\":0");
        fixture.call("PutItem", "{'TableName':'accounts','Item':{'member_id':{'S':'m'}}}");
        assertThat(fixture.call("DescribeTable", ACCOUNTS).getText()).contains("\"ItemCount\":0");
        fixture.nanos += TimeUnit.SECONDS.toNanos(11);
        assertThat(fixture.call("DescribeTable", ACCOUNTS).getText()).contains("\"ItemCount\":1");
    }

    @Test
    void paginatesTableNames() {
        assertThat(fixture.call("ListTables", "{'Limit':2}").getJson())
                .isEqualTo(parseJson("{'TableNames':['accounts','events'],'LastEvaluatedTableName':'events'}"));
        assertThat(fixture.call("ListTables", "{'Limit':2,'ExclusiveStartTableName':'events'}")
                        .getJson())
                .isEqualTo(parseJson("{'TableNames':['merchant_counters','merchants']}"));
    }

    @Test
    void deletesTableOnlyWithoutProtection() {
        fixture.call("UpdateTable", "{'TableName':'accounts','DeletionProtectionEnabled':true}");
        assertThat(fixture.call("DeleteTable", ACCOUNTS).getText()).contains("deletion protection");
        fixture.call("UpdateTable", "{'TableName':'accounts','DeletionProtectionEnabled':false}");
        assertThat(fixture.call("DeleteTable", ACCOUNTS).getText()).contains("DELETING");
        assertThat(fixture.call("DescribeTable", ACCOUNTS).getErrorType()).isEqualTo("ResourceNotFoundException");
    }

    @Test
    void changesTimeToLiveOnlyForItsCurrentAttribute() {
        String update = "{'TableName':'accounts','TimeToLiveSpecification':{'Enabled':%s,'AttributeName':'%s'}}";
        fixture.call("UpdateTimeToLive", update.formatted(true, "expires"));
        assertThat(fixture.call("UpdateTimeToLive", update.formatted(true, "other"))
                        .getText())
                .contains("different AttributeName");
        assertThat(fixture.call("DescribeTimeToLive", ACCOUNTS).getText()).contains("ENABLED", "expires");
        fixture.call("UpdateTimeToLive", update.formatted(false, "expires"));
        assertThat(fixture.call("DescribeTimeToLive", ACCOUNTS).getText()).contains("DISABLED");
    }

    @Test
    void separatesDataRightsFromAdminRights() {
        fixture.accessKey = new AccessKey("DATA", "secret", true, false);
        assertThat(fixture.call("Scan", ACCOUNTS).response().status()).isEqualTo(200);
        assertThat(fixture.call("DeleteTable", ACCOUNTS).getErrorType()).isEqualTo("AccessDeniedException");
        assertThat(fixture.call("CreateAccessKey", "{}").getErrorType()).isEqualTo("AccessDeniedException");
        fixture.accessKey = new AccessKey("ADMIN", "secret", false, true);
        fixture.catalog.addAccessKey(fixture.accessKey, _ -> {});
        assertThat(fixture.call("Scan", ACCOUNTS).getErrorType()).isEqualTo("AccessDeniedException");
        assertThat(fixture.call("DescribeTable", ACCOUNTS).response().status()).isEqualTo(200);
    }

    @Test
    void deniesEveryChangeToReadOnlyKey() {
        String id = fixture.call("CreateAccessKey", "{'ReadOnly':true}")
                .getJson()
                .get("AccessKeyId")
                .asString();
        assertThat(fixture.call("CreateAccessKey", "{'ReadOnly':true,'AdminRights':true}")
                        .getErrorType())
                .isEqualTo("ValidationException");
        fixture.accessKey = fixture.catalog.getAccessKey(id);
        assertThat(fixture.call("Scan", ACCOUNTS).response().status()).isEqualTo(200);
        assertThat(fixture.call("DescribeTable", ACCOUNTS).response().status()).isEqualTo(200);
        assertThat(List.of(
                        "PutItem",
                        "UpdateItem",
                        "DeleteItem",
                        "BatchWriteItem",
                        "TransactWriteItems",
                        "CancelTransaction",
                        "CreateTable",
                        "UpdateTable",
                        "DeleteTable",
                        "UpdateTimeToLive",
                        "CreateAccessKey",
                        "ListAccessKeys",
                        "DeleteAccessKey"))
                .allMatch(operation ->
                        fixture.call(operation, "{}").getErrorType().equals("AccessDeniedException"));
    }

    @Test
    void revealsSecretOnlyAtCreation() {
        var key = fixture.call("CreateAccessKey", "{}").getJson();
        assertThat(key.get("AdminRights").asBoolean()).isFalse();
        assertThat(fixture.call("ListAccessKeys", "{}").getText())
                .contains(key.get("AccessKeyId").asString())
                .doesNotContain(key.get("SecretAccessKey").asString());
    }
}
