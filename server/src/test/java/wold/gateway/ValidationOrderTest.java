package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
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
                                + "Value at 'Limit' failed to satisfy constraint: Member must have value greater than or equal to 1; "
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
            PutItem | {'ExpressionAttributeValues':{':a':{}},'TableName':'accounts','Item':$K} | 1 validation error detected: Supplied
            PutItem | {'Item':{'a':{'N':'x'},'b':{'S':'}\\\\'}},'TableName':'accounts','ReturnValues':'X'} | at 'returnValues'
            PutItem | {'TableName':'accounts','Item':{'a':{'SS':['b','a','b']}}} | Input collection [
            UpdateItem | {'ReturnValues':'X','TableName':'a','ReturnConsumedCapacity':'X'} | 3 validation errors detected: Value 'X' at 'returnConsumedCapacity'
            DeleteItem | {'Key':{'a':$DEEP},'TableName':'a!'} | 2 validation errors detected: Value 'a!'
            DeleteItem | {'TableName':'accounts','Key':$K,'ExpressionAttributeValues':{':a':{'N':'1'},':b':$DEEP,':c':{}}} | supported limit for key :b
            BatchGetItem | {'RequestItems':{'absent':{'Keys':[$K,$K]}}} | contains duplicates
            BatchWriteItem | {'RequestItems':{'absent':[{'DeleteRequest':{'Key':$K}}]},'ReturnConsumedCapacity':'X'} | at 'returnConsumedCapacity'
            BatchWriteItem | {'RequestItems':{'a!':[{'DeleteRequest':{'Key':$K}}]}} | Map keys must satisfy
            BatchWriteItem | {'RequestItems':{'accounts':[{'DeleteRequest':{'Key':$K}}],'absent':[{'DeleteRequest':{'Key':$K}}]}} | Table: absent not found
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'absent','Item':$K}},{'Put':{'TableName':'accounts','Item':$K}}]} | Table: absent not found
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K,'ReturnValuesOnConditionCheckFailure':'X'}}]} | at 'transactItems.1.member.put.return
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':{'member_id':{'S':'m'},'a':{'NS':[]}}}}]} | may not be empty
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K,'ConditionExpression':'a ='}},{'Delete':{'TableName':'accounts','Key':{'a':$DEEP}}}]} | Invalid ConditionExpression
            TransactGetItems | {'TransactItems':[{'Get':{'TableName':'a!b','Key':$K}}]} | at 'transactItems.1.member.get.tableName'
            UpdateTimeToLive | {'TableName':'accounts','TimeToLiveSpecification':{}} | 2 validation errors
            GetItem | {'TableName':'absent','Key':$K,'ProjectionExpression':'a,a'} | Invalid ProjectionExpression
            BatchGetItem | {'RequestItems':{'Absent':{'Keys':[]}}} | Value at 'RequestItems.Absent.member.Keys'
            BatchWriteItem | {'RequestItems':{'accounts':[{'DeleteRequest':{'Key':$K}}],'events':[]}} | Value at 'RequestItems.events.member'
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K}}],'ReturnConsumedCapacity':'X'} | at 'returnConsumedCapacity'
            TransactWriteItems | {'TransactItems':[{'Put':{}},{'Put':{'ReturnValuesOnConditionCheckFailure':'é'}}]} | at 'transactItems.2.member.put.returnValuesOnConditionCheckFailure'
            CreateTable | {'TableName':'orders','LocalSecondaryIndexes':[{'IndexName':'l','KeySchema':[{'AttributeName':'a','KeyType':'HASH'}],'Projection':{'ProjectionType':'ALL'}}],'GlobalSecondaryIndexes':[{'IndexName':'g','KeySchema':[{'AttributeName':'a','KeyType':'HASH'}],'Projection':{'ProjectionType':'ALL'}}]} | detected: Value 'g'
            CreateTable | {'TableName':'orders','KeySchema':[{'AttributeName':'é','KeyType':'X'}]} | at 'keySchema.1.member.keyType'
            CreateTable | {'KeySchema':[],'AttributeDefinitions':[],'TableName':''} | at 'tableName'
            UpdateTimeToLive | {'TableName':'accounts','TimeToLiveSpecification':{'Enabled':true,'AttributeName':''}} | at 'timeToLiveSpecification.attributeName'
            """)
    void reportsTheFirstStageThatFails(String operation, String body, String expectedText) {
        for (int repeat = 0; repeat < 100; repeat++) {
            assertThat(getMessage(
                            operation,
                            body.replace("$K", "{'member_id':{'S':'m'}}")
                                    .replace("$DEEP", "{'L':[".repeat(70) + "]}".repeat(70))))
                    .contains(expectedText);
        }
        assertThat(fixture.database.operations).isEmpty();
    }

    @Test
    void reportsViolationAfterTheLongestAttributeName() {
        assertThat(getMessage(
                        "PutItem",
                        "{'TableName':'accounts','Item':{'" + "a".repeat(65_535) + "':{'N':'1'}},'ReturnValues':'X'}"))
                .startsWith("1 validation error detected: Value 'X'");
    }

    @Test
    void limitsTheValuesOfAnUpdateAtEachUseEvenAfterLearningItsPattern() {
        String update = IntStream.range(0, 20)
                .mapToObj("a%1$d = if_not_exists(member_id, :v)"::formatted)
                .collect(Collectors.joining(", "));
        String body = "{'TableName':'accounts','Key':{'member_id':{'S':'m'}},'UpdateExpression':'SET " + update
                + "','ExpressionAttributeValues':{':v':{'S':'%s'}}}";
        for (int repeat = 0; repeat < 100; repeat++) {
            assertThat(getMessage("UpdateItem", body.formatted("x".repeat(repeat))))
                    .isEmpty();
        }
        assertThat(getMessage("UpdateItem", body.formatted("x".repeat(20_477)))).isEmpty();
        assertThat(getMessage("UpdateItem", body.formatted("x".repeat(20_478)))).contains("Item size to update");
    }

    private String getMessage(String operation, String body) {
        return fixture.call(operation, body).getJson().path("message").asString();
    }
}
