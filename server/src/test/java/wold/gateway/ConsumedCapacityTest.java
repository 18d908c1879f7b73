package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.parseJson;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;
import wold.item.Digest;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

class ConsumedCapacityTest {
    private static final String KEY = "{'member_id':{'S':'m'},'event_id':{'S':'%s'}}";

    private final List<Digest> payloads = new ArrayList<>();
    private final GatewayFixture fixture = new GatewayFixture(new InMemoryDatabase() {
        @Override
        public void writeTransaction(
                Digest token, Digest payload, List<Operation> writes, long[] keyLocators, Consumer<Result> callback) {
            payloads.add(payload);
            super.writeTransaction(token, payload, writes, keyLocators, callback);
        }
    });

    @ParameterizedTest
    @CsvSource({"20, 1, 1", "1024, 1, 1", "1025, 2, 1", "4096, 4, 1", "4097, 5, 2", "409600, 400, 100"})
    void roundsItemSizeUp(int itemBytes, double writeUnits, double readUnits) {
        assertThat(getCapacity("PutItem", "'TableName':'events','Item':" + formatEvent("a", itemBytes)))
                .isEqualTo(parseJson("{'TableName':'events','CapacityUnits':" + writeUnits + "}"));
        assertThat(getCapacity("GetItem", "'TableName':'events','Key':$A,'ConsistentRead':true"))
                .isEqualTo(parseJson("{'TableName':'events','CapacityUnits':" + readUnits + "}"));
    }

    /** Items a and b have 5,000 bytes each, and c does not exist. The repeats make the loop learn a pattern. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            GetItem | 'TableName':'events','Key':$A,'ProjectionExpression':'event_id' | 1
            GetItem | 'TableName':'events','Key':$C | 0.5
            Scan | 'TableName':'events','ConsistentRead':true,'FilterExpression':'attribute_exists(x)' | 3
            Scan | 'TableName':'events','Limit':1,'Select':'COUNT' | 1
            Query | 'TableName':'events','KeyConditionExpression':'member_id=:m','ExpressionAttributeValues':{':m':{'S':'m'}} | 1.5
            BatchGetItem | 'RequestItems':{'events':{'Keys':[$A,$B,$C],'ConsistentRead':true}} | 5
            TransactGetItems | 'TransactItems':[{'Get':{'TableName':'events','Key':$A}},{'Get':{'TableName':'events','Key':$C}}] | 6
            UpdateItem | 'TableName':'events','Key':$A,'UpdateExpression':'REMOVE x' | 5
            DeleteItem | 'TableName':'events','Key':$C | 1
            """)
    void countsStoredItems(String operation, String members, double expectedUnits) {
        for (String eventId : List.of("a", "b")) {
            fixture.call("PutItem", "{'TableName':'events','Item':" + formatEvent(eventId, 5000) + "}");
        }
        for (int repeat = 0; repeat < 100; repeat++) {
            assertThat(getCapacity(operation, members)
                            .findValue("CapacityUnits")
                            .asDouble())
                    .isEqualTo(expectedUnits);
        }
    }

    @Test
    void reportsTransactionByTableWithoutChangingItsPayload() {
        String request = "{'TransactItems':[{'Put':{'TableName':'events','Item':" + formatEvent("a", 1500) + "}},"
                + "{'Delete':{'TableName':'accounts','Key':{'member_id':{'S':'m'}}}}],'ReturnConsumedCapacity':'%s'}";
        assertThat(fixture.call("TransactWriteItems", request.formatted("NONE")).getText())
                .isEqualTo("{}");
        assertThat(fixture.call("TransactWriteItems", request.formatted("INDEXES"))
                        .getJson())
                .isEqualTo(parseJson("""
                {'ConsumedCapacity':[
                {'TableName':'events','CapacityUnits':4.0,'WriteCapacityUnits':4.0,'Table':{'CapacityUnits':4.0,'WriteCapacityUnits':4.0}},
                {'TableName':'accounts','CapacityUnits':2.0,'WriteCapacityUnits':2.0,'Table':{'CapacityUnits':2.0,'WriteCapacityUnits':2.0}}]}
                """));
        assertThat(payloads.get(1)).isEqualTo(payloads.get(0));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PutItem | 'TableName':'events','Item':$A
            DeleteItem | 'TableName':'events','Key':$A
            BatchWriteItem | 'RequestItems':{'events':[{'DeleteRequest':{'Key':$A}}]}
            """)
    void countsItemThatUnconditionalWriteReplaces(String operation, String members) {
        fixture.call("PutItem", "{'TableName':'events','Item':" + formatEvent("a", 5000) + "}");

        assertThat(getCapacity(operation, members).findValue("CapacityUnits").asDouble())
                .isEqualTo(5);
    }

    @Test
    void countsStoredItemOfTransaction() {
        fixture.call("PutItem", "{'TableName':'events','Item':" + formatEvent("a", 5000) + "}");

        assertThat(getCapacity("TransactWriteItems", "'TransactItems':[{'Delete':{'TableName':'events','Key':$A}}]")
                        .findValue("CapacityUnits")
                        .asDouble())
                .isEqualTo(10);
    }

    @Test
    void countsNoUnprocessedElement() {
        JsonNode oneUnit = parseJson("[{'TableName':'events','CapacityUnits':1.0}]");
        fixture.database.scriptedResults.add(new Result.Cancelled(List.of(Reason.CONFLICT), -1));
        assertThat(getCapacity(
                        "BatchWriteItem",
                        "'RequestItems':{'events':[{'DeleteRequest':{'Key':$A}},{'DeleteRequest':{'Key':$B}}]}"))
                .isEqualTo(oneUnit);
        fixture.database.scriptedResults.add(
                new Result.Items(Arrays.asList(null, null), BitSet.valueOf(new long[] {2})));
        assertThat(getCapacity("BatchGetItem", "'RequestItems':{'events':{'Keys':[$A,$B],'ConsistentRead':true}}"))
                .isEqualTo(oneUnit);
    }

    private JsonNode getCapacity(String operation, String members) {
        String request = "{"
                + members.replace("$A", KEY.formatted("a"))
                        .replace("$B", KEY.formatted("b"))
                        .replace("$C", KEY.formatted("c"))
                + ",'ReturnConsumedCapacity':'TOTAL'}";
        return fixture.call(operation, request).getJson().get("ConsumedCapacity");
    }

    /** The names and the key's values take 20 bytes. */
    private static String formatEvent(String eventId, int itemBytes) {
        return "{'member_id':{'S':'m'},'event_id':{'S':'%s'},'v':{'S':'%s'}}"
                .formatted(eventId, "x".repeat(itemBytes - 20));
    }
}
