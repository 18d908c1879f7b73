package wold.node.warmup;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import wold.gateway.signature.SignatureHeaders;
import wold.item.ConflictMode;

/** Random API requests with the common forms of keys, conditions and updates. Some conflict or fail a condition. */
final class ShadowRequests {
    private static final String HASH_KEY = "{'AttributeName':'id','KeyType':'HASH'}";
    private static final String HASH_TYPE = "{'AttributeName':'id','AttributeType':'S'}";
    private static final int RECORD_COUNT = 3000;
    private static final int HOT_RECORD_COUNT = 4;
    private static final int ENTRIES_PER_RECORD = 3;
    private static final int MAX_OPERATION_COUNT = 24;
    private static final int LARGE_TRANSACTION_COUNT = 8;
    private static final String BASE64_TEXT = "d2FybS11cCB2YWx1".repeat(12);

    /** One call: the value of {@code x-amz-target}, and the body. {@code token} is empty unless it is a transaction. */
    record Request(String target, byte[] body, String token) {}

    private final SplittableRandom random;

    ShadowRequests(SplittableRandom random) {
        this.random = random;
    }

    static List<Request> listTableRequests() {
        return List.of(
                createTableRequest("records", HASH_KEY, HASH_TYPE),
                createTableRequest(
                        "entries",
                        HASH_KEY + ",{'AttributeName':'sequence','KeyType':'RANGE'}",
                        HASH_TYPE + ",{'AttributeName':'sequence','AttributeType':'S'}"));
    }

    /** Returns the creation of a table that no other request uses, which changes the cluster map. */
    static Request createMapChangeRequest(int tableIndex) {
        return createTableRequest("unused-" + tableIndex, HASH_KEY, HASH_TYPE);
    }

    static Request createConflictModeRequest(ConflictMode mode) {
        return createRequest("UpdateTable", "{'TableName':'records','ConflictMode':'" + mode.name() + "'}", "");
    }

    /** Returns a DescribeTransaction or a CancelTransaction. */
    Request createTokenRequest(String token) {
        String operation = random.nextBoolean() ? "DescribeTransaction" : "CancelTransaction";
        return createRequest(operation, "{'ClientRequestToken':'" + token + "'}", "");
    }

    Request createRandomRequest() {
        int record = random.nextInt(100) < 2 ? random.nextInt(HOT_RECORD_COUNT) : random.nextInt(RECORD_COUNT);
        int permille = random.nextInt(1000);
        if (permille < 880) {
            return createTransaction(record, createToken());
        } else if (permille < 980) {
            String projection = random.nextBoolean() ? "" : ",'ProjectionExpression':'#n'," + formatNames("n");
            return createRequest("GetItem", "{" + formatKey(record) + ",'ConsistentRead':true" + projection + "}", "");
        } else if (permille < 990) {
            return createRequest("PutItem", formatRecordPut(record), "");
        } else if (permille < 996) {
            return createRequest("UpdateItem", formatUpdate(record), "");
        } else if (permille < 998) {
            return createRequest(
                    "TransactGetItems",
                    "{'TransactItems':[{'Get':{" + formatKey(record) + "}},{'Get':{" + formatKey(record + 1) + "}}]}",
                    "");
        }
        return createRequest(
                "Query",
                "{'TableName':'entries','KeyConditionExpression':'id = :id','ExpressionAttributeValues':{':id':"
                        + formatId(record) + "}}",
                "");
    }

    /** Consecutive records keep the keys distinct. Each has up to two operations, which share a participant. */
    private Request createTransaction(int firstRecord, String token) {
        int operationCount = 2 + random.nextInt(random.nextInt(10) == 0 ? MAX_OPERATION_COUNT - 2 : 4);
        var operations = new StringJoiner(",");
        int record = firstRecord;
        for (int index = 0; index < operationCount; index++) {
            if (index % 3 == 1) {
                operations.add(formatEntryOperation(record));
                continue;
            }
            record += index == 0 ? 0 : 1 + random.nextInt(RECORD_COUNT / MAX_OPERATION_COUNT);
            operations.add(formatRecordOperation(record));
        }
        return createTransactionRequest(operations, token);
    }

    /** Returns a transaction whose token satisfies {@code isSuitable}. */
    Request createTransaction(Predicate<String> isSuitable) {
        String token = Stream.generate(this::createToken)
                .filter(isSuitable)
                .findFirst()
                .orElseThrow();
        return createTransaction(random.nextInt(RECORD_COUNT), token);
    }

    /** Returns transactions that put about 600 KB under one partition key. */
    List<Request> listLargeTransactions() {
        List<Request> requests = new ArrayList<>();
        for (int transaction = 0; transaction < LARGE_TRANSACTION_COUNT; transaction++) {
            var operations = new StringJoiner(",");
            for (int index = 0; index < MAX_OPERATION_COUNT; index++) {
                operations.add("{'Put':{'TableName':'entries','Item':{'id':{'S':'large'},'sequence':{'S':'"
                        + transaction + "-" + index + "'},'data':{'S':'" + BASE64_TEXT.repeat(16) + "'}}}}");
            }
            requests.add(createTransactionRequest(operations, createToken()));
        }
        return requests;
    }

    private String createToken() {
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private Request createTransactionRequest(StringJoiner operations, String token) {
        String body = "{'TransactItems':[" + operations + "],'ClientRequestToken':'" + token + "'}";
        return createRequest("TransactWriteItems", body, token);
    }

    private String formatRecordOperation(int record) {
        int percent = random.nextInt(100);
        if (percent < 65) {
            return "{'Update':" + formatUpdate(record) + "}";
        } else if (percent < 75) {
            return "{'Put':" + formatRecordPut(record) + "}";
        }
        return "{'ConditionCheck':{" + formatKey(record) + ",'ConditionExpression':'#state = :state',"
                + formatNames("state") + ",'ExpressionAttributeValues':{':state':{'S':'enabled'}}}}";
    }

    /** A bounded set of keys, with as many deletions as insertions, keeps the shadow disks small. */
    private String formatEntryOperation(int record) {
        String key = "{'id':" + formatId(record) + ",'sequence':{'S':'"
                + new UUID(record, random.nextInt(ENTRIES_PER_RECORD)) + "'}";
        if (random.nextInt(3) == 0) {
            return "{'Delete':{'TableName':'entries','Key':" + key + "}}}";
        }
        String condition =
                random.nextInt(4) == 0 ? ",'ConditionExpression':'attribute_not_exists(#id)'," + formatNames("id") : "";
        return "{'Put':{'TableName':'entries','Item':" + key + ",'n':" + formatNumber() + ",'data':" + formatBinary()
                + "}" + condition + "}}";
    }

    private String formatUpdate(int record) {
        String expressions = switch (random.nextInt(8)) {
            case 0 -> "'SET #n = #n + :n, #time = :time'";
            case 1 -> "'SET #n = if_not_exists(#n, :n), #time = :time'";
            case 2, 3, 4 -> "'ADD #n :n, #time :time'";
            default -> "'SET #n = #n - :n, #time = :time','ConditionExpression':'#n >= :n'";
        };
        return "{" + formatKey(record) + ",'UpdateExpression':" + expressions
                + ",'ExpressionAttributeNames':{'#n':'n','#time':'time'},'ExpressionAttributeValues':{':n':"
                + formatNumber() + ",':time':{'N':'" + random.nextLong(1L << random.nextInt(1, 44)) + "'}}}";
    }

    /** Returns a PutItem that creates a record, on which the other requests then mostly succeed. */
    Request createRecordRequest(int record) {
        return createRequest("PutItem", formatRecordPut(record), "");
    }

    static int getRecordCount() {
        return RECORD_COUNT;
    }

    private String formatRecordPut(int record) {
        return "{'TableName':'records','Item':{'id':" + formatId(record) + ",'n':{'N':'" + random.nextInt(1_000_000)
                + "'},'state':{'S':'" + (random.nextInt(100) == 0 ? "off" : "enabled") + "'},'data':" + formatBinary()
                + "}}";
    }

    private String formatNumber() {
        return "{'N':'" + (random.nextInt(1 << random.nextInt(1, 14)) - random.nextInt(2)) + "'}";
    }

    private String formatBinary() {
        return "{'B':'" + BASE64_TEXT.substring(0, 4 * random.nextInt(1, 32)) + "AA=='}";
    }

    private static String formatKey(int record) {
        return "'TableName':'records','Key':{'id':" + formatId(record) + "}";
    }

    /** The lengths vary, because hash functions and comparisons branch on them. */
    private static String formatId(int record) {
        int index = record % RECORD_COUNT;
        return "{'S':'" + BASE64_TEXT.substring(0, index % 24) + "-" + index + "'}";
    }

    private static String formatNames(String name) {
        return "'ExpressionAttributeNames':{'#" + name + "':'" + name + "'}";
    }

    private static Request createTableRequest(String name, String keySchema, String attributes) {
        return createRequest(
                "CreateTable",
                "{'TableName':'" + name + "','BillingMode':'PAY_PER_REQUEST','KeySchema':[" + keySchema
                        + "],'AttributeDefinitions':[" + attributes + "]}",
                "");
    }

    private static Request createRequest(String operation, String body, String token) {
        return new Request(
                SignatureHeaders.TARGET_PREFIX + operation,
                body.replace('\'', '"').getBytes(StandardCharsets.UTF_8),
                token);
    }
}
