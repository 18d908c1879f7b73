package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.parseJson;

import org.junit.jupiter.api.Test;
import wold.placement.map.AccessKey;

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
                .contains("must be RANGE");
        assertThat(fixture.call("CreateTable", CREATE.replace("'s'", "'p'")).getText())
                .contains("same name");
        assertThat(fixture.call("CreateTable", CREATE.replaceFirst("'s'", "'x'"))
                        .getText())
                .contains("x is not defined");
        assertThat(fixture.call("CreateTable", CREATE.replace("]}", "],'GlobalSecondaryIndexes':[]}"))
                        .getText())
                .contains("GlobalSecondaryIndexes");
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
        assertThat(fixture.call("Scan", ACCOUNTS).getErrorType()).isEqualTo("AccessDeniedException");
        assertThat(fixture.call("DescribeTable", ACCOUNTS).response().status()).isEqualTo(200);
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
