package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValidationOrderTest {
    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void reportsConstraintViolationsTogether() {
        assertThat(getMessage("Scan", "{'TableName':'absent', 'Limit' : 0, 'ReturnConsumedCapacity':'ALL'}"))
                .isEqualTo(
                        "2 validation errors detected: "
                                + "Value '0' at 'limit' failed to satisfy constraint: Member must have value greater than or equal to 1; "
                                + "Value 'ALL' at 'returnConsumedCapacity' failed to satisfy constraint: Member must satisfy enum value set: [INDEXES, TOTAL, NONE]");
        assertThat(getMessage("Scan", "{" + "'Limit':0,".repeat(1000) + "'TableName':'events'}"))
                .startsWith("10 validation errors");
        assertThat(fixture.call("Scan", "{'TableName':'events'}").response().status())
                .isEqualTo(200);
    }

    @Test
    void truncatesQuotedValueBetweenCodePoints() {
        String name = "x" + Character.toString(0x1F600).repeat(300);
        assertThat(getMessage("Scan", "{'TableName':'" + name + "'}")).contains(name.substring(0, 511) + "...");
    }

    /** The repeats would make the loop learn a pattern from a request that it took for valid. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PutItem | {'ReturnValues':'X','TableName':'a b c','Item':{}} | 1 validation error detected: Value 'a b c' at 'tableName'
            PutItem | {'ReturnValues':'X','TableName':'accounts','Item':{'a':{'SS':[]}}} | at 'returnValues'
            PutItem | {'TableName':'accounts','Item':$K,'ReturnConsumedCapacity':'X'} | at 'returnConsumedCapacity'
            PutItem | {'TableName':'absent','Item':{'a':{'BS':[]}}} | were invalid: Binary sets should not be empty
            PutItem | {'TableName':'absent','Item':$K,'ConditionExpression':'a ='} | Invalid ConditionExpression
            PutItem | {'ExpressionAttributeValues':{':a':{}}} | ExpressionAttributeValues contains invalid value: Supplied
            GetItem | {'TableName':'absent','Key':$K,'ProjectionExpression':'a,a'} | Invalid ProjectionExpression
            BatchGetItem | {'RequestItems':{'Absent':{'Keys':[]}}} | Value '[]' at 'requestItems.Absent.member.keys'
            BatchWriteItem | {'RequestItems':{'accounts':[{'DeleteRequest':{'Key':$K}}],'events':[]}} | Value '[]' at 'requestItems.events.member'
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K}}],'ReturnConsumedCapacity':'X'} | at 'returnConsumedCapacity'
            TransactWriteItems | {'TransactItems':[{'Put':{}},{'Put':{'ReturnValuesOnConditionCheckFailure':'é'}}]} | at 'transactItems.2.member.put.returnValuesOnConditionCheckFailure'
            CreateTable | {'TableName':'orders','KeySchema':[{'AttributeName':'é','KeyType':'X'}]} | at 'keySchema.1.member.keyType'
            CreateTable | {'KeySchema':[],'AttributeDefinitions':[],'TableName':''} | at 'tableName'
            UpdateTimeToLive | {'TableName':'accounts','TimeToLiveSpecification':{'Enabled':true,'AttributeName':''}} | at 'timeToLiveSpecification.attributeName'
            """)
    void reportsTheFirstStageThatFails(String operation, String body, String expectedText) {
        for (int repeat = 0; repeat < 100; repeat++) {
            assertThat(getMessage(operation, body.replace("$K", "{'member_id':{'S':'m'}}")))
                    .contains(expectedText);
        }
        assertThat(fixture.database.operations).isEmpty();
    }

    @Test
    void reportsViolationAfterTheLongestAttributeName() {
        assertThat(getMessage("PutItem", "{'Item':{'" + "a".repeat(65_535) + "':{'N':'1'}},'ReturnValues':'X'}"))
                .startsWith("1 validation error detected: Value 'X'");
    }

    private String getMessage(String operation, String body) {
        return fixture.call(operation, body).getJson().path("message").asString();
    }
}
