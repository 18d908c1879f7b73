package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.parseJson;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.gateway.GatewayFixture.Reply;
import wold.transaction.protocol.Result;

class LegacyParametersTest {
    private static final String KEY = "{'member_id':{'S':'m'}}";

    private final GatewayFixture fixture = new GatewayFixture();

    @BeforeEach
    void putAccount() {
        fixture.call(
                "PutItem",
                "{'TableName':'accounts','Item':{'member_id':{'S':'m'},'n':{'N':'5'},'a.b':{'S':'gold'},'set':{'SS':['x','y']},'l':{'L':[{'N':'1'}]}}}");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            n | EQ | {'N':'5.0'} | true
            set | EQ | {'SS':['y','x']} | true
            n | NE | {'N':'5'} | false
            absent | NE | {'N':'5'} | true
            n | LT | {'N':'5'} | false
            n | LT | {'N':'6'} | true
            n | LE | {'N':'5'} | true
            n | LE | {'N':'4'} | false
            n | GT | {'N':'5'} | false
            n | GT | {'N':'4'} | true
            n | GE | {'N':'5'} | true
            n | GE | {'N':'6'} | false
            n | BETWEEN | {'N':'5'},{'N':'6'} | true
            n | BETWEEN | {'N':'1'},{'N':'4'} | false
            n | IN | {'N':'1'},{'N':'5'} | true
            set | IN | {'S':'x'} | false
            n | NULL | "" | false
            n | NOT_NULL | "" | true
            a.b | BEGINS_WITH | {'S':'go'} | true
            a.b | BEGINS_WITH | {'S':'ol'} | false
            a.b | CONTAINS | {'S':'ol'} | true
            l | CONTAINS | {'N':'2'} | false
            set | NOT_CONTAINS | {'S':'z'} | true
            set | NOT_CONTAINS | {'S':'x'} | false
            absent | NOT_CONTAINS | {'S':'z'} | false
            """)
    void evaluatesOperatorInConditionAndFilter(String name, String operator, String operands, boolean expectedMatch) {
        String conditions = "{" + formatCondition(name, operator, operands) + "}";
        assertThat(callOnAccount("UpdateItem", "'Expected':" + conditions).getErrorType())
                .isEqualTo(expectedMatch ? "" : "ConditionalCheckFailedException");
        assertThat(fixture.call("Scan", "{'TableName':'accounts','ScanFilter':" + conditions + "}")
                        .getJson()
                        .get("Count")
                        .asInt())
                .isEqualTo(expectedMatch ? 1 : 0);
    }

    @Test
    void joinsConditionsWithConditionalOperator() {
        String expected = "'Expected':{'n':{'Value':{'N':'5'}},'l':{'Exists':false},"
                + formatCondition("set", "NOT_CONTAINS", "{'S':'x'}") + "}";
        assertThat(callOnAccount("DeleteItem", expected).getErrorType()).isEqualTo("ConditionalCheckFailedException");
        assertThat(callOnAccount("DeleteItem", expected + ",'ConditionalOperator':'OR'")
                        .getText())
                .isEqualTo("{}");
    }

    @Test
    void appliesEveryUpdateAction() {
        Reply reply = callOnAccount("UpdateItem", """
                'ReturnValues':'ALL_NEW','Expected':{},'AttributeUpdates':{'status':{'Value':{'L':[]}},'a.b':{'Action':'DELETE'},
                'n':{'Action':'ADD','Value':{'N':'2'}},'set':{'Action':'DELETE','Value':{'SS':['x']}},
                'l':{'Action':'ADD','Value':{'L':[{'N':'2'}]}},'new':{'Action':'ADD','Value':{'L':[{'N':'3'}]}}}
                """);
        assertThat(reply.getJson().get("Attributes")).isEqualTo(parseJson("""
                {'member_id':{'S':'m'},'status':{'L':[]},'n':{'N':'7'},'set':{'SS':['y']},
                'l':{'L':[{'N':'1'},{'N':'2'}]},'new':{'L':[{'N':'3'}]}}
                """));
    }

    @Test
    void bindsValuesOfLearnedPattern() {
        String members =
                "'Expected':{'n':{'Value':{'N':'%d'}}},'AttributeUpdates':{'n':{'Value':{'N':'%d'}}},'ReturnValues':'UPDATED_NEW'";
        for (int version = 5; version < 200; version++) {
            assertThat(callOnAccount("UpdateItem", members.formatted(version, version + 1))
                            .getJson()
                            .at("/Attributes/n/N")
                            .asString())
                    .isEqualTo(Integer.toString(version + 1));
        }
        assertThat(callOnAccount("UpdateItem", members.formatted(5, 6)).getErrorType())
                .isEqualTo("ConditionalCheckFailedException");
    }

    @Test
    void compilesOneProgramForAnyMemberOrder() {
        callOnAccount("UpdateItem", "'AttributeUpdates':{'x':{'Value':{'N':'1'}},'y':{'Value':{'N':'2'}}}");
        callOnAccount("UpdateItem", "'AttributeUpdates':{'y':{'Value':{'N':'2'}},'x':{'Value':{'N':'1'}}}");
        assertThat(fixture.database.operations.get(2).program())
                .isEqualTo(fixture.database.operations.get(1).program());
    }

    @Test
    void queriesWithKeyConditionsFilterAndProjection() {
        for (int index = 0; index < 5; index++) {
            fixture.call(
                    "PutItem",
                    "{'TableName':'events','Item':{'member_id':{'S':'m'},'event_id':{'S':'e%d'},'n':{'N':'%d'}}}"
                            .formatted(index, index));
        }
        String query =
                "{'TableName':'events','KeyConditions':{%s,%s},'QueryFilter':{%s,%s},'ConditionalOperator':'OR','AttributesToGet':['n']}"
                        .formatted(
                                formatCondition("member_id", "EQ", "{'S':'m'}"),
                                        formatCondition("event_id", "GT", "{'S':'e1'}"),
                                formatCondition("n", "NE", "{'N':'3'}"), formatCondition("absent", "NOT_NULL", ""));
        assertThat(fixture.call("Query", query).getJson())
                .isEqualTo(parseJson("{'Items':[{'n':{'N':'2'}},{'n':{'N':'4'}}],'Count':2,'ScannedCount':3}"));
        assertThat(fixture.call("Query", query.replace("GT", "CONTAINS")).getText())
                .contains("not an indexable operation");
    }

    @Test
    void combinesKeyConditionsWithExpressions() {
        for (int index = 0; index < 2; index++) {
            fixture.call(
                    "PutItem",
                    "{'TableName':'events','Item':{'member_id':{'S':'m'},'event_id':{'S':'e%1$d'},'n':{'N':'%1$d'}}}"
                            .formatted(index));
        }
        String query = """
                {'TableName':'events','KeyConditions':{%s},'FilterExpression':'#0 > :0','ProjectionExpression':'#0',
                 'ExpressionAttributeNames':{'#0':'n'},'ExpressionAttributeValues':{':0':{'N':'0'}}}""".formatted(formatCondition("member_id", "EQ", "{'S':'m'}"));

        assertThat(fixture.call("Query", query).getJson())
                .isEqualTo(parseJson("{'Items':[{'n':{'N':'1'}}],'Count':1,'ScannedCount':2}"));
        assertThat(fixture.call("Query", query.replace("FilterExpression", "KeyConditionExpression"))
                        .getText())
                .contains("Can not use both");
        assertThat(fixture.call("Query", query.replace("#0", "#KeyConditions_0"))
                        .getText())
                .contains("no placeholder may start");
    }

    @Test
    void repeatsAttributesToGetInUnprocessedKeys() {
        fixture.database.scriptedResults.add(
                new Result.Items(Arrays.asList(null, null), BitSet.valueOf(new long[] {2})));
        Reply reply = fixture.call(
                "BatchGetItem",
                "{'RequestItems':{'accounts':{'Keys':[{'member_id':{'S':'x'}}," + KEY
                        + "],'AttributesToGet':['a.b']}}}");
        assertThat(fixture.call(
                                "BatchGetItem",
                                "{'RequestItems':" + reply.getJson().get("UnprocessedKeys") + "}")
                        .getJson()
                        .get("Responses"))
                .isEqualTo(parseJson("{'accounts':[{'a.b':{'S':'gold'}}]}"));
    }

    @ParameterizedTest
    @CsvSource({"500, {}", "1000, the limit is 4096", "1001, over 1000"})
    void limitsAttributeCount(int attributeCount, String expectedText) {
        String updates = IntStream.range(0, attributeCount)
                .mapToObj(index -> "'a" + index + "':{'Value':{'N':'1'}}")
                .collect(Collectors.joining(",", "'AttributeUpdates':{", "}"));
        assertThat(callOnAccount("UpdateItem", updates).getText()).contains(expectedText);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            UpdateItem | 'Expected':{},'UpdateExpression':'REMOVE n' | Non-expression parameters: {Expected} Expression parameters: {UpdateExpression}
            UpdateItem | 'Expected':{},'ExpressionAttributeNames':{'#0':'n'} | only be specified when using expressions
            UpdateItem | 'ConditionalOperator':'OR' | cannot be used without
            UpdateItem | 'Expected':{'n':{}} | Value must be provided when Exists is null for Attribute: n
            UpdateItem | 'Expected':{'n':{'Exists':false,'Value':{'N':'1'}}} | Value cannot be used when Exists is false
            UpdateItem | 'Expected':{'n':{'Exists':true,'ComparisonOperator':'NULL'}} | Exists and ComparisonOperator cannot
            UpdateItem | 'Expected':{'n':{'AttributeValueList':[]}} | only be used with a ComparisonOperator
            UpdateItem | 'Expected':{'n':{'AttributeValueList':[],'Value':{'N':'1'}}} | Value and AttributeValueList cannot
            UpdateItem | 'Expected':{'n':{'ComparisonOperator':'EQ'}} | must be used with ComparisonOperator: EQ
            UpdateItem | 'Expected':{'N':{'ComparisonOperator':'eq'}} | Value 'eq' at 'expected.N.member.comparisonOperator'
            UpdateItem | 'Expected':{'n':{'ComparisonOperator':'LT','Value':{'L':[]}}} | LT is not valid for L
            UpdateItem | 'Expected':{'n':{'ComparisonOperator':'IN','AttributeValueList':[{'N':'1'},{'S':'1'}]}} | same type
            UpdateItem | 'Expected':{'n':{'ComparisonOperator':'BETWEEN','AttributeValueList':[{'N':'2'},{'N':'1'}]}} | upper bound
            UpdateItem | 'Expected':{'n':{'Exists':false},'n':{'Exists':false}} | Duplicate value in attribute name: n
            UpdateItem | 'AttributeUpdates':{'n':{}} | Only DELETE action
            UpdateItem | 'AttributeUpdates':{'n':{'Action':'ADD','Value':{'S':'1'}}} | ADD action is not supported for the type S
            UpdateItem | 'AttributeUpdates':{'n':{'Action':'DELETE','Value':{'L':[]}}} | not supported for the type L
            UpdateItem | 'AttributeUpdates':{'member_id':{'Action':'DELETE'}} | part of the key
            DeleteItem | 'AttributeUpdates':{} | AttributeUpdates is not supported
            GetItem | 'AttributesToGet':[] | Value '[]' at 'attributesToGet'
            GetItem | 'AttributesToGet':['n','n'] | Duplicate value in attribute name: n
            """)
    void refusesInvalidParameters(String operation, String members, String expectedText) {
        Reply reply = callOnAccount(operation, members);
        assertThat(reply.getErrorType()).isEqualTo("ValidationException");
        assertThat(reply.getText()).contains(expectedText);
    }

    @ParameterizedTest
    @CsvSource({
        "NULL, 0",
        "NOT_NULL, 0",
        "EQ, 1",
        "BEGINS_WITH, 1",
        "CONTAINS, 1",
        "NOT_CONTAINS, 1",
        "BETWEEN, 2",
        "IN, 100"
    })
    void accepts150ComparisonsOfAnyOperator(String operator, int operandCount) {
        String operands = String.join(",", Collections.nCopies(operandCount, "{'S':'x'}"));
        String conditions = IntStream.range(0, 150)
                .mapToObj(index -> formatCondition("absent" + index, operator, operands))
                .collect(Collectors.joining(","));
        boolean isTrue = operator.equals("NULL");

        assertThat(fixture.call("Scan", "{'TableName':'accounts','ScanFilter':{" + conditions + "}}")
                        .getText())
                .contains("\"Count\":" + (isTrue ? 1 : 0));
        assertThat(callOnAccount("UpdateItem", "'Expected':{" + conditions + "}")
                        .getErrorType())
                .isEqualTo(isTrue ? "" : "ConditionalCheckFailedException");
        assertThat(callOnAccount("UpdateItem", "'Expected':{'z':{'Exists':false}," + conditions + "}")
                        .getText())
                .contains("Expected has too many elements: over 150");
    }

    private Reply callOnAccount(String operation, String members) {
        return fixture.call(operation, "{'TableName':'accounts','Key':" + KEY + "," + members + "}");
    }

    private static String formatCondition(String name, String operator, String operands) {
        return "'%s':{'ComparisonOperator':'%s','AttributeValueList':[%s]}".formatted(name, operator, operands);
    }
}
