package wold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.LocalCluster;

/** Requests of every item operation that expand in the node or in the response, at the smallest {@code memory_mib}. */
@Timeout(300)
class ExpandingRequestClusterTest {
    private static final long SEED = 1;
    private static final int CLIENT_COUNT = 16;
    private static final int COPY_COUNT = 4;
    private static final int ITEM_COUNT = 3;
    private static final String SUCCESS = "";
    private static final String INVALID = "ValidationException";
    private static final String TOKEN = "'ClientRequestToken':'order-1'";

    private static final String NUMBERS = "{'L':[" + joinElements(90_000, _ -> "{'N':'1E125'}") + "]}";

    private LocalCluster cluster;
    private AdminClient client;

    private record Request(String operation, byte[] body, String expectedErrorType) {}

    @BeforeEach
    @Timeout(120)
    void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory, SmallCluster.createOptions().withLoopCount(2).withMemoryMib(512));
        client = new AdminClient(cluster.getClusterFile());
    }

    @AfterEach
    void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void answersEveryRequestAndKeepsEveryNode() {
        sendUntilFinal(createRequest(
                "CreateTable",
                SUCCESS,
                "'TableName':'large','BillingMode':'PAY_PER_REQUEST','KeySchema':[{'AttributeName':'id','KeyType':'HASH'}],"
                        + "'AttributeDefinitions':[{'AttributeName':'id','AttributeType':'N'}]"));
        for (int id = 0; id < ITEM_COUNT; id++) {
            sendUntilFinal(createRequest("PutItem", SUCCESS, "'TableName':'large'," + formatItem(id, NUMBERS)));
        }
        String failingCheck =
                ",'ConditionExpression':'attribute_not_exists(id)','ReturnValuesOnConditionCheckFailure':'ALL_OLD'";
        Request cancelled = createRequest(
                "TransactWriteItems",
                "TransactionCanceledException",
                TOKEN + ",'TransactItems':["
                        + joinElements(ITEM_COUNT, id -> "{'ConditionCheck':{" + formatKey(id) + failingCheck + "}}")
                        + "]");
        sendUntilFinal(cancelled);

        List<Request> kinds = listRequests();
        List<Request> requests = new ArrayList<>(List.of(cancelled));
        Collections.nCopies(COPY_COUNT, kinds).forEach(requests::addAll);
        Collections.shuffle(requests, new Random(SEED));
        requests.stream()
                .gather(Gatherers.mapConcurrent(CLIENT_COUNT, request -> {
                    sendUntilFinal(request);
                    return request;
                }))
                .forEach(_ -> assertNodesRun());
    }

    private static List<Request> listRequests() {
        String unsortedSet = "{'SS':["
                + joinElements(100_000, index -> "'" + Integer.toString(index, Character.MAX_RADIX) + "'") + "]}";
        String oversizedSet = "{'SS':[" + joinElements(5_500_000, _ -> "''") + "]}";
        return List.of(
                createRequest("GetItem", SUCCESS, formatKey(0)),
                createRequest(
                        "GetItem",
                        INVALID,
                        formatKey(0) + ",'ProjectionExpression':'\u20ac" + "a".repeat(15 << 20) + "'"),
                createRequest("Scan", SUCCESS, "'TableName':'large'"),
                createRequest(
                        "Query",
                        SUCCESS,
                        "'TableName':'large','KeyConditionExpression':'id = :a','ExpressionAttributeValues':{':a':{'N':'1'}}"),
                createRequest(
                        "BatchGetItem",
                        SUCCESS,
                        "'RequestItems':{'large':{'Keys':[" + joinElements(ITEM_COUNT, "{'id':{'N':'%d'}}"::formatted)
                                + "]}}"),
                createRequest(
                        "TransactGetItems",
                        SUCCESS,
                        "'TransactItems':["
                                + joinElements(
                                        100,
                                        id -> "{'Get':{" + formatKey(id) + ",'ProjectionExpression':'" + formatPaths(id)
                                                + "'}}")
                                + "]"),
                createRequest(
                        "TransactWriteItems",
                        SUCCESS,
                        "'ClientRequestToken':'order-2','TransactItems':["
                                + joinElements(
                                        100,
                                        id -> "{'Update':{" + formatKey(100 + id) + ",'UpdateExpression':'REMOVE "
                                                + formatPaths(id) + "'}}")
                                + "]"),
                createRequest("DescribeTransaction", SUCCESS, TOKEN),
                createRequest("CancelTransaction", SUCCESS, TOKEN),
                createRequest("PutItem", INVALID, "'TableName':'large'," + formatItem(200, oversizedSet)),
                createRequest(
                        "PutItem",
                        SUCCESS,
                        "'TableName':'large','ReturnValues':'ALL_OLD'," + formatItem(200, unsortedSet)),
                createRequest(
                        "UpdateItem",
                        SUCCESS,
                        formatKey(201)
                                + ",'ReturnValues':'ALL_NEW','UpdateExpression':'SET v = :v','ExpressionAttributeValues':{':v':"
                                + NUMBERS + "}"),
                createRequest("DeleteItem", SUCCESS, formatKey(200) + ",'ReturnValues':'ALL_OLD'"),
                createRequest(
                        "BatchWriteItem",
                        SUCCESS,
                        "'RequestItems':{'large':["
                                + joinElements(20, id -> "{'PutRequest':{" + formatItem(300 + id, unsortedSet) + "}}")
                                + "]}"));
    }

    private void sendUntilFinal(Request request) {
        while (true) {
            try {
                AdminClient.Response response = client.sendRequest(
                        client.getClusterFile().getNode("c0"),
                        request.operation(),
                        request.body(),
                        Duration.ofSeconds(60));
                if (!response.isRetryable() && !response.getErrorType().equals("TransactionInProgressException")) {
                    assertThat(response.getErrorType())
                            .as("operation=%s seed=%d", request.operation(), SEED)
                            .isEqualTo(request.expectedErrorType());
                    return;
                }
            } catch (IOException _) {
                // A node closes the connection of a body that it refuses before its end.
            }
            assertNodesRun();
            assertThat(Thread.interrupted())
                    .as("operation=%s timed out", request.operation())
                    .isFalse();
            LockSupport.parkNanos(100_000_000);
        }
    }

    private void assertNodesRun() {
        for (ClusterFile.Node node : cluster.getClusterFile().nodes()) {
            assertThat(cluster.getLogFile(node.name())).content().doesNotContain("OutOfMemoryError");
            assertThat(cluster.isRunning(node.name())).as(node.name()).isTrue();
        }
    }

    /** {@code members} has single quotes in place of double quotes. */
    private static Request createRequest(String operation, String expectedErrorType, String members) {
        return new Request(operation, ("{" + members.replace('\'', '"') + "}").getBytes(UTF_8), expectedErrorType);
    }

    private static String formatKey(int id) {
        return "'TableName':'large','Key':{'id':{'N':'" + id + "'}}";
    }

    private static String formatItem(int id, String value) {
        return "'Item':{'id':{'N':'" + id + "'},'v':" + value + "}";
    }

    /** Returns almost 4,096 bytes of paths, with a step for every two. */
    private static String formatPaths(int id) {
        return joinElements(58, index -> "p" + id + "_" + index + ".a".repeat(31));
    }

    private static String joinElements(int count, IntFunction<String> formatElement) {
        return IntStream.range(0, count).mapToObj(formatElement).collect(Collectors.joining(","));
    }
}
