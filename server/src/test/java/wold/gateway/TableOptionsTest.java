package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.parseJson;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

class TableOptionsTest {
    private static final String ARN = "'ResourceArn':'arn:aws:dynamodb:wold-1:000000000000:table/accounts'";

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void addsOverwritesAndRemovesTags() {
        addTags("{'Key':'b','Value':'1'},{'Key':'B','Value':''},{'Key':'c','Value':'3'}");
        addTags("{'Key':'b','Value':'é 2'}");
        fixture.call("UntagResource", "{" + ARN + ",'TagKeys':['c','absent']}");

        assertThat(listTags()).isEqualTo(parseJson("[{'Key':'B','Value':''},{'Key':'b','Value':'é 2'}]"));
    }

    @Test
    void refusesAWholeRequestThatWouldExceed50Tags() {
        addTags(IntStream.range(0, 50)
                .mapToObj("{'Key':'%d','Value':'old'}"::formatted)
                .collect(Collectors.joining(",")));

        assertThat(addTags("{'Key':'0','Value':'new'},{'Key':'50','Value':'new'}"))
                .contains("exceed the current limit");
        assertThat(listTags().findValuesAsString("Value")).hasSize(50).containsOnly("old");
        assertThat(addTags("{'Key':'0','Value':'new'}")).isEqualTo("{}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            TagResource | $A,'Tags':[] | at least one
            TagResource | $A,'Tags':[{'Key':'','Value':''}] | greater than or equal to 1
            TagResource | $A,'Tags':[{'Key':'$Lx','Value':''}] | less than or equal to 128
            TagResource | $A,'Tags':[{'Key':'$L','Value':'$L$Lx'}] | less than or equal to 256
            TagResource | $A,'Tags':[{'Key':'a<','Value':''}] | regular expression
            TagResource | $A,'Tags':[{'Key':'aws:a','Value':''}] | cannot be prefixed
            TagResource | $A,'Tags':[{'Key':'a','Value':''},{'Key':'a','Value':'b'}] | Duplicate Tag Key found a
            TagResource | $A,'Tags':[{'Key':'a'}] | must not be null
            UntagResource | $A | must not be null
            ListTagsOfResource | 'ResourceArn':'accounts' | Invalid TableArn
            ListTagsOfResource | 'ResourceArn':'arn:aws:dynamodb:wold-1:000000000000:table/absent' | ResourceNotFoundException
            """)
    void refusesInvalidTagRequests(String operation, String members, String expectedError) {
        String body = "{" + members.replace("$A", ARN).replace("$L", "x".repeat(128)) + "}";

        assertThat(fixture.call(operation, body).getText()).contains(expectedError);
        assertThat(listTags()).isEmpty();
    }

    @Test
    void describesTheBillingModeAndOnlyItsThroughput() {
        JsonNode table = updateTable(
                "'OnDemandThroughput':{'MaxWriteRequestUnits':7},'TableClass':'STANDARD_INFREQUENT_ACCESS'");
        assertThat(table.get("OnDemandThroughput"))
                .isEqualTo(parseJson("{'MaxReadRequestUnits':-1,'MaxWriteRequestUnits':7}"));

        table = updateTable(
                "'BillingMode':'PROVISIONED','ProvisionedThroughput':{'ReadCapacityUnits':3,'WriteCapacityUnits':4}");
        assertThat(table.at("/BillingModeSummary/BillingMode").asString()).isEqualTo("PROVISIONED");
        assertThat(table.get("ProvisionedThroughput"))
                .isEqualTo(parseJson("{'ReadCapacityUnits':3,'WriteCapacityUnits':4,'NumberOfDecreasesToday':0}"));
        assertThat(table.has("OnDemandThroughput")).isFalse();

        table = updateTable("'BillingMode':'PAY_PER_REQUEST','OnDemandThroughput':{'MaxWriteRequestUnits':-1}");
        assertThat(table.at("/BillingModeSummary/BillingMode").asString()).isEqualTo("PAY_PER_REQUEST");
        assertThat(table.at("/ProvisionedThroughput/ReadCapacityUnits").asInt(-1))
                .isZero();
        assertThat(table.has("OnDemandThroughput")).isFalse();
        assertThat(table.at("/TableClassSummary/TableClass").asString()).isEqualTo("STANDARD_INFREQUENT_ACCESS");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'BillingMode':'PROVISIONED' | must both be specified
            'ProvisionedThroughput':{'ReadCapacityUnits':0,'WriteCapacityUnits':1} | must both be specified
            'BillingMode':'PAY_PER_REQUEST','ProvisionedThroughput':{'ReadCapacityUnits':1,'WriteCapacityUnits':1} | Neither
            'TableClass':'standard' | Invalid table-class
            'SSESpecification':{'Enabled':true} | no master_key_file
            'SSESpecification':{'Enabled':true,'KMSMasterKeyId':'alias/a'} | KMSMasterKeyId is not supported
            """)
    void refusesSettingsThatCouldNotBeDescribedTruthfully(String members, String expectedError) {
        assertThat(fixture.call("UpdateTable", "{'TableName':'accounts'," + members + "}")
                        .getText())
                .contains("ValidationException", expectedError);
    }

    private JsonNode updateTable(String members) {
        return fixture.call("UpdateTable", "{'TableName':'accounts'," + members + "}")
                .getJson()
                .required("TableDescription");
    }

    @Test
    void returnsTheConfiguredWarmThroughput() {
        fixture.call("UpdateTable", "{'TableName':'accounts','WarmThroughput':{'WriteUnitsPerSecond':9000}}");

        assertThat(fixture.call("DescribeTable", "{'TableName':'accounts'}")
                        .getJson()
                        .at("/Table/WarmThroughput"))
                .isEqualTo(parseJson("{'ReadUnitsPerSecond':12000,'WriteUnitsPerSecond':9000,'Status':'ACTIVE'}"));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PutItem | {'TableName':'accounts','Item':$K}
            UpdateItem | {'TableName':'accounts','Key':$K}
            DeleteItem | {'TableName':'accounts','Key':$K}
            BatchWriteItem | {'RequestItems':{'accounts':[{'PutRequest':{'Item':$K}}]}}
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K}}]$T}
            """)
    void refusesWritesWithoutAnIdOnceTheTableRequiresOne(String operation, String template) {
        String body = template.replace("$K", "{'member_id':{'S':'m'}}");
        // The repetitions make the gateway learn the request's pattern.
        for (int count = 0; count < 100; count++) {
            assertThat(fixture.call(operation, body.replace("$T", "")).getErrorType())
                    .isEmpty();
        }
        fixture.call("UpdateTable", "{'TableName':'accounts','InvocationIdRequired':true}");

        assertThat(fixture.call(operation, body.replace("$T", "")).getText())
                .contains("ValidationException", "InvocationIdRequired");
        fixture.invocationId = "call-1";
        assertThat(fixture.call(operation, body.replace("$T", ",'ClientRequestToken':'t'"))
                        .getErrorType())
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | SET a = :n, m.b = :n
            true  | SET m.b = if_not_exists(m.b, :n) REMOVE a, m.c
            true  | ADD a :s DELETE b :s
            false | SET a = a + :n
            false | SET a = :n, b = if_not_exists(b, :n) - :n
            false | ADD a :s, b :n
            false | SET l = list_append(l, :l)
            false | SET l[1] = :n
            false | REMOVE a, l[0]
            false | SET a = b
            false | SET a = if_not_exists(b, :n)
            false | SET m.a = if_not_exists(a, :n)
            false | SET a = if_not_exists(a, b)
            """)
    void refusesAnUnsafeUpdateWithoutAnIdInANewTable(boolean isSafe, String expression) {
        createOrdersTable();
        String update = """
                {'TableName':'orders','Key':{'k':{'S':'a'}},'UpdateExpression':'%s',
                 'ConditionExpression':'k IN (:n, :s, :l)',
                 'ExpressionAttributeValues':{':n':{'N':'1'},':s':{'NS':['1']},':l':{'L':[]}}}""".formatted(expression);
        String transaction = "{'TransactItems':[{'Update':" + update + "}]%s}";
        // The repetitions make the gateway learn the request's pattern.
        for (int count = 0; count < 70; count++) {
            assertThat(isRefused("UpdateItem", update)).isEqualTo(!isSafe);
            assertThat(isRefused("TransactWriteItems", transaction.formatted("")))
                    .isEqualTo(!isSafe);
        }
        assertThat(isRefused("TransactWriteItems", transaction.formatted(",'ClientRequestToken':'t'")))
                .isFalse();
        fixture.invocationId = "call-1";
        assertThat(isRefused("UpdateItem", update)).isFalse();
        assertThat(isRefused("TransactWriteItems", transaction.formatted("")))
                .as("an invocation id does not deduplicate a transaction")
                .isEqualTo(!isSafe);
        fixture.invocationId = null;
        fixture.call("UpdateTable", "{'TableName':'orders','IdempotencyRequired':false}");
        assertThat(isRefused("UpdateItem", update)).isFalse();
    }

    /** The first two are those of PynamoDB, whose release 5 sends no invocation id. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | v = :old                                   | SET a = a + :old ADD v :one
            true  | attribute_not_exists(v)                    | SET v = :one ADD a :old
            true  | (size(a) BETWEEN :one AND :old) AND :old = v | SET v = v + :one, l = list_append(l, l)
            true  | v = :old AND (NOT a IN (:one, b.c[0]) OR begins_with(a, b)) | SET v = :next ADD a :one
            false | v = :old                                   | ADD a :one
            false | v = :old                                   | SET v = :old ADD a :one
            false | v = :old                                   | SET v = a + :one
            false | v = :old                                   | SET v = v - :one
            false | v = :old                                   | ADD v :old
            false | v = :old                                   | ADD m.v :one
            false | v = a                                      | ADD v :one
            false | v.a = :old                                 | ADD v :one
            false | size(v) = :old                             | ADD v :one
            false | v >= :old                                  | ADD v :one
            false | v = :old OR v = :next                      | ADD v :one
            false | NOT (v = :old AND a = :old)                | ADD v :one
            false | attribute_exists(v)                        | ADD v :one
            false | attribute_not_exists(v)                    | SET v = :old ADD a :one
            """)
    void acceptsAnUpdateWithoutAnIdThatChecksAndIncrementsAVersion(
            boolean isSafe, String condition, String expression) {
        createOrdersTable();
        String values = Map.of(":one", 1, ":old", 7, ":next", 8).entrySet().stream()
                .filter(value -> (condition + expression).contains(value.getKey()))
                .map(value -> "'%s':{'N':'%d'}".formatted(value.getKey(), value.getValue()))
                .collect(Collectors.joining(","));
        String update = """
                {'TableName':'orders','Key':{'k':{'S':'a'}},'UpdateExpression':'%s',
                 'ConditionExpression':'attribute_exists(k) AND (%s)','ExpressionAttributeValues':{%s}}""".formatted(expression, condition, values);

        assertThat(isRefused("UpdateItem", update)).isEqualTo(!isSafe);
        assertThat(isRefused("TransactWriteItems", "{'TransactItems':[{'Update':" + update + "}]}"))
                .isEqualTo(!isSafe);
    }

    private String createOrdersTable() {
        return fixture.call("CreateTable", """
                {'TableName':'orders','KeySchema':[{'AttributeName':'k','KeyType':'HASH'}],
                 'AttributeDefinitions':[{'AttributeName':'k','AttributeType':'S'}]}""").getText();
    }

    /** An accepted update reaches its item, where its condition fails. */
    private boolean isRefused(String operation, String body) {
        String response = fixture.call(operation, body).getText();
        assertThat(response).containsAnyOf("has IdempotencyRequired", "ConditionalCheckFailed");
        return response.contains("#ValidationException");
    }

    @Test
    void reportsThatATableHasNoContinuousBackups() {
        assertThat(fixture.call("DescribeContinuousBackups", "{'TableName':'accounts'}")
                        .getJson()
                        .get("ContinuousBackupsDescription"))
                .isEqualTo(
                        parseJson(
                                "{'ContinuousBackupsStatus':'DISABLED','PointInTimeRecoveryDescription':{'PointInTimeRecoveryStatus':'DISABLED'}}"));
        assertThat(fixture.call("DescribeContinuousBackups", "{'TableName':'absent'}")
                        .getErrorType())
                .isEqualTo("TableNotFoundException");
    }

    private String addTags(String tags) {
        return fixture.call("TagResource", "{" + ARN + ",'Tags':[" + tags + "]}")
                .getText();
    }

    private JsonNode listTags() {
        return fixture.call("ListTagsOfResource", "{" + ARN + "}").getJson().required("Tags");
    }
}
