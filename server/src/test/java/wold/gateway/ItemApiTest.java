package wold.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.gateway.GatewayFixture.parseJson;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.gateway.GatewayFixture.Reply;
import wold.load.Refusal;
import wold.metadata.AccessKey;
import wold.metadata.TableDeletions;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;

class ItemApiTest {
    private static final String KEY = "{'member_id':{'S':'m'}}";
    private static final String GET = "{'TableName':'accounts','Key':" + KEY + "}";
    private static final String PUT = "{'TableName':'accounts','Item':" + KEY + "}";
    private static final String TWO_PUTS =
            "{'RequestItems':{'accounts':[{'PutRequest':{'Item':{'member_id':{'S':'a'}}}},{'PutRequest':{'Item':{'member_id':{'S':'b'}}}}]}}";
    private static final Result CONFLICT = new Result.Cancelled(List.of(Reason.CONFLICT), 17);

    private final GatewayFixture fixture = new GatewayFixture();

    @Test
    void returnsEveryAttributeTypeAsStored() {
        String item =
                "{'member_id':{'S':'m'},'é😀':{'S':'a\\n\\u0000é😀\\\\'},'n':{'N':'-1.5'},'b':{'B':'AP8='},'t':{'BOOL':false},"
                        + "'z':{'NULL':true},'ss':{'SS':['','a']},'ns':{'NS':['1','2']},'bs':{'BS':['AA==']},'l':{'L':[{'M':{'x':{'L':[]}}}]}}";
        fixture.call(
                "PutItem",
                "{'Item':" + item
                        + ",'TableName':'arn:aws:dynamodb:wold-1:000000000000:table/accounts','Expected':null}");
        assertThat(fixture.call("GetItem", GET).getJson().get("Item")).isEqualTo(parseJson(item));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            PutItem | {'TableName':'accounts','Item':$K,'UpdateExpression':'a'} | ValidationException | UpdateExpression
            PutItem | {'TableName':'accounts','Item':$K,'ReturnValues':'ALL_NEW'} | ValidationException | ReturnValues
            PutItem | {'TableName':'accounts'} | ValidationException | Value null at 'item'
            PutItem | {'TableName':'a','Item':$K} | ValidationException | greater than or equal to 3
            PutItem | {'TableName':'absent','Item':$K} | ResourceNotFoundException | Requested resource not found
            PutItem | {'TableName':'accounts','Item':{'a':{'N':1}}} | SerializationException | expected a string
            PutItem | {'TableName':'accounts','Item':{'a':{'B':'AA'}}} | SerializationException | padding
            PutItem | {'TableName':'accounts','Item':{'a':{}}} | ValidationException | is empty
            PutItem | {'TableName':'accounts','Item':{'a':{'S':'','N':'1'}}} | ValidationException | more than one
            PutItem | {'TableName':'accounts','Item':{'a':{'NULL':false}}} | ValidationException | value of true
            PutItem | {'TableName':'accounts','Item':$K} {} | SerializationException | after the request
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K}},{'Update':{'TableName':'accounts','Key':$K}}]} | ValidationException | Value null at 'transactItems.2.member.update.updateExpression'
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts'}}]} | ValidationException | Value null at 'transactItems.1.member.put.item'
            TransactWriteItems | {'TransactItems':[{'Delete':{'Key':$K}}]} | ValidationException | Value null at 'transactItems.1.member.delete.tableName'
            TransactWriteItems | {'TransactItems':[{'ConditionCheck':{'TableName':'accounts','Key':$K}}]} | ValidationException | Value null at 'transactItems.1.member.conditionCheck.conditionExpression'
            PutItem | [] | SerializationException | expected an object
            GetItem | {'TableName':'events','Key':$K} | ValidationException | does not match the schema
            Query | {'TableName':'events'} | ValidationException | KeyConditionExpression
            Query | {'TableName':'events','IndexName':'x'} | ValidationException | indexName
            Scan | {'TableName':'events','Limit':0} | ValidationException | at 'Limit'
            Scan | {'TableName':'events','Segment':1} | ValidationException | TotalSegments
            Scan | {'TableName':'events','Segment':2,'TotalSegments':2} | ValidationException | less than
            Scan | {'TableName':'events','Select':'SPECIFIC_ATTRIBUTES'} | ValidationException | ProjectionExpression
            BatchGetItem | {'RequestItems':{'accounts':{'Keys':[$K,$K]}}} | ValidationException | duplicates
            BatchWriteItem | {'RequestItems':{}} | ValidationException | at 'RequestItems'
            BatchWriteItem | {'RequestItems':{'accounts':[{'PutRequest':{'Item':$K}},{'DeleteRequest':{'Key':$K}}]}} | ValidationException | duplicates
            TransactWriteItems | {'TransactItems':[]} | ValidationException | greater than or equal to 1
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K},'Delete':{}}]} | ValidationException | only contain one
            TransactWriteItems | {'TransactItems':[{'Update':{'TableName':'accounts','Key':$K}}]} | ValidationException | updateExpression
            TransactWriteItems | {'TransactItems':[{'Delete':{'TableName':'events','Key':$K}}]} | TransactionCanceledException | [ValidationError]
            TransactWriteItems | {'TransactItems':[{'Put':{'TableName':'accounts','Item':$K}}],'ClientRequestToken':''} | ValidationException | at 'clientRequestToken'
            ExecuteStatement | {} | UnknownOperationException | ExecuteStatement
            """)
    void refusesInvalidRequestAndNamesTheCause(String operation, String body, String type, String cause) {
        Reply reply = fixture.call(operation, body.replace("$K", KEY));
        assertThat(reply.getErrorType()).isEqualTo(type);
        assertThat(reply.getText()).contains(cause);
        assertThat(fixture.database.operations).isEmpty();
    }

    @Test
    void enforcesTransactionCountAndSizeLimits() {
        assertThat(callTransaction(100, 0).getText()).isEqualTo("{}");
        assertThat(callTransaction(101, 0).getText()).contains("less than or equal to 100");
        assertThat(callTransaction(10, 400_000).getText()).isEqualTo("{}");
        assertThat(callTransaction(11, 400_000).getText()).contains("4 MB");
    }

    private Reply callTransaction(int count, int valueBytes) {
        return fixture.call(
                "TransactWriteItems",
                IntStream.range(0, count)
                        .mapToObj(index ->
                                "{'Put':{'TableName':'accounts','Item':{'member_id':{'S':'m%d'},'v':{'S':'%s'}}}}"
                                        .formatted(index, "x".repeat(valueBytes)))
                        .collect(Collectors.joining(",", "{'TransactItems':[", "]}")));
    }

    @Test
    void refusesDeepNestingWithoutStackOverflow() {
        Reply reply = fixture.call("PutItem", "{'Item':{'a':" + "{'L':[".repeat(200_000));
        assertThat(reply.getErrorType()).isEqualTo("ValidationException");
        assertThat(reply.getText()).containsIgnoringCase("nesting");
    }

    @Test
    void namesTableAndKeyOfConflictAndPassesRetryHint() {
        fixture.database.scriptedResults.add(CONFLICT);
        Reply reply = callTransaction(1, 0);
        assertThat(reply.response().retryAfterMillis()).isEqualTo(17);
        assertThat(reply.getJson().at("/CancellationReasons/0/Message").asString())
                .contains("replay", "new token")
                .startsWith("Transaction is ongoing for the item (table accounts, key {\"member_id\":{\"S\":\"m0\"}})");
    }

    @Test
    void saysWhetherFailedRequestMayHaveApplied() {
        assertFailure(new Result.Refused(Refusal.WRITE_QUEUE), 400, "ThrottlingException");
        assertFailure(
                new Result.Refused(Result.Cause.NO_MAJORITY), 503, "not started: this node cannot reach a majority");
        assertFailure(new Result.Refused(Refusal.DISK_FULL), 503, "disk is full");
        assertFailure(new Result.Unknown(), 500, "may or may not apply");
        assertFailure(new Result.InProgress(), 400, "TransactionInProgressException");
        assertFailure(new Result.Mismatch(), 400, "IdempotentParameterMismatchException");
        assertFailure(new Result.Revoked(), 400, "CancelTransaction");
    }

    @Test
    void reportsAMismatchAfterAnOutdatedIndexList() {
        fixture.database.scriptedResults.add(new Result.Cancelled(List.of(Reason.TABLE_DELETED), -1));
        assertFailure(new Result.Mismatch(), 400, "IdempotentParameterMismatchException");
    }

    private void assertFailure(Result result, int status, String text) {
        fixture.database.scriptedResults.add(result);
        Reply reply = callTransaction(1, 0);
        assertThat(reply.response().status()).isEqualTo(status);
        assertThat(reply.getText()).contains(text);
    }

    @Test
    void derivesRequestIdFromAccessKeyInvocationAndItem() {
        fixture.call("PutItem", PUT);
        fixture.invocationId = "call-1";
        fixture.call("PutItem", PUT);
        fixture.call("PutItem", PUT);
        fixture.call("PutItem", PUT.replace("'m'", "'other'"));
        fixture.accessKey = new AccessKey("OTHER", "secret", true, false);
        fixture.call("PutItem", PUT);
        fixture.call("DescribeTransaction", "{'ClientRequestToken':'call-1'}");
        callTransaction(1, 0);
        callTransaction(1, 0);
        var ids = fixture.database.requestIds;
        assertThat(ids.get(0)).isNull();
        assertThat(ids.get(1)).isEqualTo(ids.get(2));
        assertThat(ids.subList(2, 8)).doesNotContainNull().doesNotHaveDuplicates();
    }

    @Test
    void refreshesCatalogOnceForUnknownTable() {
        fixture.catalog.storeTable(GatewayFixture.defineTable("fresh", "member_id", null));
        assertThat(fixture.call("PutItem", PUT.replace("accounts", "fresh")).getText())
                .isEqualTo("{}");
        fixture.call("PutItem", PUT.replace("accounts", "absent"));
        assertThat(fixture.catalog.refreshCount).isEqualTo(2);
        fixture.catalog.available = false;
        assertThat(fixture.call("PutItem", PUT.replace("accounts", "absent"))
                        .response()
                        .status())
                .isEqualTo(503);
    }

    @Test
    void scansEveryItemOnceWhenWorkLimitEndsPagesEarly() {
        for (int index = 0; index < 10; index++) {
            fixture.call(
                    "PutItem",
                    "{'TableName':'accounts','Item':{'member_id':{'S':'" + index + "'},'s':{'S':'" + "a".repeat(10_000)
                            + "'}}}");
        }
        String scan = "{'TableName':'accounts','ProjectionExpression':'member_id','FilterExpression':'"
                + "contains(s, :v) OR ".repeat(99)
                + "contains(s, :v)','ExpressionAttributeValues':{':v':{'S':'a'}},'ExclusiveStartKey':%s}";
        List<Integer> scannedCounts = new ArrayList<>();
        List<JsonNode> items = new ArrayList<>();
        JsonNode startKey = null;
        do {
            JsonNode page = fixture.call("Scan", scan.formatted(startKey)).getJson();
            scannedCounts.add(page.get("ScannedCount").asInt());
            page.get("Items").forEach(items::add);
            startKey = page.get("LastEvaluatedKey");
        } while (startKey != null);
        assertThat(scannedCounts).containsExactly(4, 4, 2);
        assertThat(items).hasSize(10).doesNotHaveDuplicates();
    }

    @Test
    void sharesWorkLimitAmongActionsOfTransaction() {
        fixture.call(
                "PutItem",
                "{'TableName':'accounts','Item':{'member_id':{'S':'m'},'s':{'S':'" + "a".repeat(400_000) + "'}}}");
        String check = "{'ConditionCheck':{'TableName':'accounts','Key':" + KEY + ",'ConditionExpression':'"
                + "contains(s, :v) OR ".repeat(7) + "contains(s, :v)','ExpressionAttributeValues':{':v':{'S':'a'}}}}";
        assertThat(fixture.call("TransactWriteItems", "{'TransactItems':[" + check + "]}")
                        .getText())
                .isEqualTo("{}");
        String put = "{'Put':{'TableName':'accounts','Item':{'member_id':{'S':'other'}}}}";
        assertThat(fixture.call("TransactWriteItems", "{'TransactItems':[" + check + "," + put + "]}")
                        .getText())
                .contains("[ValidationError, None]", "work limit");
    }

    @Test
    void validatesTransactionAgainstRecreatedTables() {
        var deleted = new Result.Cancelled(List.of(Reason.TABLE_DELETED, Reason.NONE), -1);
        String item = "{'member_id':{'S':'m'},'other':{'S':'o'}}";
        String transaction = "{'TransactItems':[{'Put':{'TableName':'accounts','Item':" + item
                + "}},{'Update':{'TableName':'merchants','Key':{'merchant_id':{'S':'x'}},"
                + "'UpdateExpression':'SET a = :a','ExpressionAttributeValues':{':a':{'N':'1'}}}}]}";
        fixture.catalog.storeTable(GatewayFixture.defineTable("accounts", "other", null));
        fixture.catalog.storeTable(GatewayFixture.defineTable("merchants", "merchant_id", null));
        fixture.database.scriptedResults.add(deleted);
        assertThat(fixture.call("TransactWriteItems", transaction).getText()).isEqualTo("{}");
        assertThat(fixture.call("GetItem", "{'TableName':'accounts','Key':{'other':{'S':'o'}}}")
                        .getJson()
                        .get("Item"))
                .isEqualTo(parseJson(item));
        assertThat(fixture.call("Scan", "{'TableName':'merchants'}").getJson().get("Items"))
                .isEqualTo(parseJson("[{'merchant_id':{'S':'x'},'a':{'N':'1'}}]"));

        fixture.catalog.storeTable(GatewayFixture.defineTable("merchants", "a", null));
        fixture.database.scriptedResults.add(deleted);
        assertThat(fixture.call("TransactWriteItems", transaction).getText())
                .contains("[None, ValidationError]", "does not match the schema");

        fixture.catalog.createTable(GatewayFixture.defineTable("temporary", "member_id", null), _ -> {});
        fixture.catalog.storedTables.remove("temporary");
        fixture.database.scriptedResults.add(deleted);
        assertThat(fixture.call(
                                "TransactWriteItems",
                                "{'TransactItems':[{'Put':{'TableName':'temporary','Item':" + item + "}}]}")
                        .getErrorType())
                .isEqualTo("ResourceNotFoundException");
    }

    @Test
    void replaysPlainWriteThatOnlyAnEarlierReleaseAccepts() {
        String update = "{'TableName':'accounts','Key':" + KEY
                + ",'UpdateExpression':'SET a = list_append(list_append(a, b), c)'}";
        fixture.invocationId = "call-1";
        assertThat(fixture.call("UpdateItem", update).getErrorType()).isEqualTo("ValidationException");

        fixture.database.scriptedResults.add(new Result.Written(null, null));
        assertThat(fixture.call("UpdateItem", update).getText()).isEqualTo("{}");
        assertThat(fixture.database.operations).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '"',
            value = {"\"\",1", "\"'ClientRequestToken':'order-1',\",2"})
    void reportsUnknownOutcomeIfTheTableOfAnAttemptWasDeleted(String tokenMember, int refusalCount) {
        fixture.catalog.storeTable(GatewayFixture.defineTable("accounts", "member_id", null));
        fixture.database.scriptedResults.addAll(
                Collections.nCopies(refusalCount, new Result.Refused(Result.Cause.TABLE_DELETED)));

        assertThat(fixture.call("TransactWriteItems", "{" + tokenMember + "'TransactItems':[{'Put':" + PUT + "}]}")
                        .getErrorType())
                .isEqualTo("InternalServerError");
        assertThat(fixture.call("GetItem", GET).getText()).isEqualTo("{}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsNoRefusalAfterTheTableOfAnAttemptWasDeleted(boolean isCatalogReadable) {
        fixture.catalog.storeTable(GatewayFixture.defineTable("accounts", "member_id", null));
        fixture.catalog.available = isCatalogReadable;
        fixture.database.scriptedResults.addAll(
                List.of(new Result.Refused(Result.Cause.TABLE_DELETED), new Result.Refused(Result.Cause.NO_MAJORITY)));

        assertThat(fixture.call(
                                "TransactWriteItems",
                                "{'ClientRequestToken':'order-1','TransactItems':[{'Put':" + PUT + "}]}")
                        .getErrorType())
                .isEqualTo("InternalServerError");
        assertThat(fixture.database.scriptedResults).hasSize(isCatalogReadable ? 0 : 1);
    }

    @Test
    void retriesWriteOnceUnderNewIdOfRecreatedTable() {
        var deleted = new Result.Cancelled(List.of(Reason.TABLE_DELETED), -1);
        fixture.catalog.storeTable(GatewayFixture.defineTable("accounts", "member_id", null));
        fixture.database.scriptedResults.add(deleted);
        assertThat(fixture.call("PutItem", PUT).getText()).isEqualTo("{}");
        assertThat(fixture.call("GetItem", GET).getJson().get("Item")).isEqualTo(parseJson(KEY));
        fixture.database.scriptedResults.addAll(List.of(deleted, deleted));
        assertThat(fixture.call("PutItem", PUT).getErrorType()).isEqualTo("ServiceUnavailable");
    }

    @Test
    void returnsOnlyWritesThatAppliedNothingAsUnprocessed() {
        String delete = "{'DeleteRequest':{'Key':" + KEY + "}}";
        String batch = "{'RequestItems':{'accounts':[" + delete + ",{'PutRequest':{'Item':{'member_id':{'S':'b'}}}}]}}";
        fixture.database.scriptedResults.add(CONFLICT);
        assertThat(fixture.call("BatchWriteItem", batch).getJson())
                .isEqualTo(parseJson("{'UnprocessedItems':{'accounts':[" + delete + "]}}"));
        fixture.database.scriptedResults.addAll(List.of(new Result.Unknown(), CONFLICT));
        assertThat(fixture.call("BatchWriteItem", batch).response().status()).isEqualTo(500);
        var refused = new Result.Refused(Refusal.WRITE_QUEUE);
        fixture.database.scriptedResults.addAll(List.of(refused, refused));
        assertThat(fixture.call("BatchWriteItem", batch).getErrorType()).isEqualTo("ThrottlingException");
    }

    /** boto3's batch writer resends only what it finds under its own key of RequestItems. */
    @Test
    void returnsUnprocessedWritesUnderTheArnOfTheRequest() {
        String arn = fixture.call("DescribeTable", "{'TableName':'accounts'}")
                .getJson()
                .requiredAt("/Table/TableArn")
                .asString();
        String items = "{'%s':[{'DeleteRequest':{'Key':%s}}]}".formatted(arn, KEY);
        fixture.database.scriptedResults.add(CONFLICT);

        assertThat(fixture.call("BatchWriteItem", "{'RequestItems':" + items + "}")
                        .getJson())
                .isEqualTo(parseJson("{'UnprocessedItems':" + items + "}"));
    }

    @Test
    void returnsNoRefusedWriteAsUnprocessedIfAnotherRequestCanHaveItsInvocationId() {
        String delete = "{'DeleteRequest':{'Key':" + KEY + "}}";
        String batch = "{'RequestItems':{'accounts':[" + delete + ",{'PutRequest':{'Item':{'member_id':{'S':'b'}}}}]}}";
        var unprocessed = parseJson("{'UnprocessedItems':{'accounts':[" + delete + "]}}");
        for (var refused :
                List.of(new Result.Refused(Refusal.WRITE_QUEUE), new Result.Refused(Result.Cause.NO_MAJORITY))) {
            fixture.invocationId = null;
            fixture.database.scriptedResults.add(refused);
            assertThat(fixture.call("BatchWriteItem", batch).getJson()).isEqualTo(unprocessed);
            fixture.invocationId = "call-1";
            fixture.database.scriptedResults.addAll(List.of(refused, new Result.Written(null, null)));
            if (refused.cause() == Result.Cause.CAPACITY) {
                fixture.database.scriptedResults.addAll(Collections.nCopies(16, refused));
            }
            assertThat(fixture.call("BatchWriteItem", batch).response().status())
                    .isEqualTo(500);
        }
        fixture.database.scriptedResults.add(CONFLICT);
        assertThat(fixture.call("BatchWriteItem", batch).getJson())
                .as("a recorded conflict")
                .isEqualTo(unprocessed);
    }

    @Test
    void rejectsABatchAsInvalidOnlyIfNoneOfItsWritesApplied() {
        var invalid = new Result.Cancelled(List.of(Reason.createInvalid("too large")), -1);
        fixture.database.scriptedResults.add(invalid);
        assertThat(fixture.call("BatchWriteItem", TWO_PUTS).getJson())
                .isEqualTo(parseJson(
                        "{'UnprocessedItems':{'accounts':[{'PutRequest':{'Item':{'member_id':{'S':'a'}}}}]}}"));

        fixture.database.scriptedResults.addAll(List.of(invalid, CONFLICT));
        assertThat(fixture.call("BatchWriteItem", TWO_PUTS).getErrorType()).isEqualTo("ValidationException");
    }

    /** The first write had two transmissions, of which one may apply after an undeletion. */
    @Test
    void refusesNoBatchWhoseWriteMayStillApply() {
        var deleted = new Result.Cancelled(List.of(Reason.TABLE_DELETED), -1);
        fixture.invocationId = "call-1";
        fixture.catalog.storedTables.remove("accounts");
        fixture.database.scriptedResults.addAll(List.of(new Result.Refused(Result.Cause.TABLE_DELETED), deleted));

        assertThat(fixture.call("BatchWriteItem", TWO_PUTS).getErrorType()).isEqualTo("InternalServerError");
    }

    @Test
    void repeatsAThrottledWriteWithTheDeletionCountOfItsTable() {
        fixture.invocationId = "call-1";
        fixture.database.scriptedResults.add(new Result.Refused(Refusal.WRITE_QUEUE));
        fixture.database.onResend = () ->
                fixture.catalog.tableDeletions = TableDeletions.NONE.withDeletion(fixture.catalog.getTable("accounts"));

        assertThat(fixture.call("BatchWriteItem", TWO_PUTS).response().status()).isEqualTo(200);
        assertThat(fixture.catalog.getDeletionCount()).isOne();
        assertThat(fixture.database.boundResendContext.deletionCount()).isZero();
    }

    @Test
    void resendsOnlyTheThrottledWriteOfABatchWithItsRequestId() {
        String batch = "{'RequestItems':{'accounts':[{'PutRequest':{'Item':" + KEY
                + "}},{'PutRequest':{'Item':{'member_id':{'S':'b'}}}}]}}";
        fixture.invocationId = "call-1";
        fixture.database.scriptedResults.add(new Result.Refused(Refusal.WRITE_MEMORY));
        assertThat(fixture.call("BatchWriteItem", batch).getJson()).isEqualTo(parseJson("{'UnprocessedItems':{}}"));
        assertThat(fixture.database.requestIds).hasSize(3).endsWith(fixture.database.requestIds.getFirst());
        assertThat(fixture.call("GetItem", GET).getJson().get("Item")).isEqualTo(parseJson(KEY));
    }

    @Test
    void returnsUnreadKeysWithTheirProjection() {
        fixture.database.scriptedResults.add(
                new Result.Items(Arrays.asList(null, null), BitSet.valueOf(new long[] {2})));
        String options = "],'ProjectionExpression':'#a','ExpressionAttributeNames':{'#a':'a'}}}";
        assertThat(fixture.call(
                                "BatchGetItem",
                                "{'RequestItems':{'accounts':{'Keys':[{'member_id':{'S':'b'}}," + KEY + options + "}")
                        .getJson())
                .isEqualTo(parseJson(
                        "{'Responses':{'accounts':[]},'UnprocessedKeys':{'accounts':{'Keys':[" + KEY + options + "}"));
    }

    @Test
    void paginatesQueryInBothDirectionsAndCoversTableWithSegments() {
        for (int index = 0; index < 24; index++) {
            fixture.call(
                    "PutItem",
                    "{'TableName':'events','Item':{'member_id':{'S':'m%d'},'event_id':{'S':'%d'}}}"
                            .formatted(index / 4, index));
        }
        String query =
                "'KeyConditionExpression':'member_id = :m','ExpressionAttributeValues':{':m':{'S':'m0'}},'ScanIndexForward':";
        assertThat(readEventIds("Query", query + true)).containsExactly(0, 1, 2, 3);
        assertThat(readEventIds("Query", query + false)).containsExactly(3, 2, 1, 0);
        List<Integer> scanned = new ArrayList<>();
        IntStream.range(0, 3)
                .forEach(segment -> scanned.addAll(readEventIds("Scan", "'TotalSegments':3,'Segment':" + segment)));
        assertThat(scanned).hasSize(24).doesNotHaveDuplicates();
        assertThat(fixture.call("Scan", "{'TableName':'events','Select':'COUNT'}")
                        .getJson())
                .isEqualTo(parseJson("{'Count':24,'ScannedCount':24}"));
        assertThat(fixture.call(
                                "Query",
                                "{'TableName':'events','ExclusiveStartKey':{'member_id':{'S':'m1'},'event_id':{'S':'4'}},"
                                        + query + "true}")
                        .getText())
                .contains("outside query boundaries");
    }

    @ParameterizedTest
    @CsvSource({"<=, true", ">=, false"})
    void endsQueryAtLastKeyThatTheConditionAllows(String comparator, boolean isForward) {
        for (int id = 1; id <= 3; id++) {
            fixture.call(
                    "PutItem", "{'TableName':'events','Item':{'member_id':{'S':'m'},'event_id':{'S':'" + id + "'}}}");
        }
        String query = "{'TableName':'events','KeyConditionExpression':'member_id = :m AND event_id " + comparator
                + " :e','ExpressionAttributeValues':{':m':{'S':'m'},':e':{'S':'2'}},'ScanIndexForward':" + isForward;
        assertThat(fixture.call("Query", query + ",'Limit':1}").getText()).contains("LastEvaluatedKey");
        assertThat(fixture.call("Query", query + ",'Limit':2}").getText())
                .contains("\"Count\":2")
                .doesNotContain("LastEvaluatedKey");
        assertThat(fixture.call("Query", query + ",'ExclusiveStartKey':{'member_id':{'S':'m'},'event_id':{'S':'2'}}}")
                        .getErrorType())
                .isEqualTo("ValidationException");
    }

    private List<Integer> readEventIds(String operation, String members) {
        List<Integer> ids = new ArrayList<>();
        JsonNode startKey = null;
        do {
            JsonNode page = fixture.call(
                            operation,
                            "{'TableName':'events','Limit':2,'ExclusiveStartKey':" + startKey + "," + members + "}")
                    .getJson();
            page.get("Items").forEach(item -> ids.add(item.at("/event_id/S").asInt()));
            startKey = page.get("LastEvaluatedKey");
        } while (startKey != null);
        return ids;
    }

    @Test
    void throttlesReadButNeverWriteWhoseResponseExceedsMemory() {
        fixture.maxResponseBytes = 1;
        assertThat(fixture.call("PutItem", PUT).getText()).isEqualTo("{}");
        assertThat(fixture.call("GetItem", GET).getErrorType()).isEqualTo("ThrottlingException");
    }
}
