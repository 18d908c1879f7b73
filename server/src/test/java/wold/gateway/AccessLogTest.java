package wold.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.gateway.log.AccessLog;
import wold.gateway.signature.RequestSigner;
import wold.metadata.AccessKey;

@Timeout(60)
class AccessLogTest {
    private static final String GET_ACCOUNT = "{'TableName':'accounts','Key':{'member_id':{'S':'4111-1111'}}}";

    @AutoClose
    private final TestServer server = new TestServer(GatewaySettings.DEFAULT);

    @BeforeEach
    void enableLogging() {
        server.runOnLoop(() -> server.fixture.call("UpdateTable", "{'TableName':'accounts','AccessLogEnabled':true}"));
    }

    /** The later requests match a learned pattern. */
    @Test
    void logsEveryTransactionOfATableWithoutItsValues() throws IOException {
        String put = "{'Put':{'TableName':'%s','Item':{'%s':{'S':'4111-1111'}}}}";
        String body = "{'ClientRequestToken':'a\\'}\\né','TransactItems':[" + put.formatted("merchants", "merchant_id")
                + "," + put.formatted("accounts", "member_id") + "]}";
        String response = "";
        for (int i = 0; i < 100; i++) {
            response = sendRequest("TransactWriteItems", body);
        }

        List<JsonNode> lines = readLines();
        assertThat(lines).hasSize(100).allSatisfy(line -> {
            assertThat(line.get("key").asString()).isEqualTo(GatewayFixture.ROOT_KEY.id());
            assertThat(line.get("operation").asString()).isEqualTo("TransactWriteItems");
            assertThat(line.get("tables")).hasToString("[\"merchants\",\"accounts\"]");
            assertThat(line.get("token").asString()).isEqualTo("a\"}\né");
            assertThat(line.get("outcome").asString()).isEqualTo("OK");
        });
        assertThat(response)
                .contains(
                        "x-amzn-requestid: " + lines.getLast().get("request_id").asString());
        assertThat(server.fixture.accessLog).doesNotContain("4111-1111");
    }

    @Test
    void logsOtherTablesOnlyInBackupsAndTokenLookups() throws IOException {
        sendRequest("Scan", "{'TableName':'events'}");
        sendRequest("Scan", "{'TableName':'arn:aws:dynamodb:wold-1:000000000000:table/accounts'}");
        sendRequest("BatchGetItem", "{'RequestItems':{'accounts':{'Keys':[{'member_id':{'S':'a'}}]}}}");
        sendRequest("ReadSnapshot", "{'TableName':'events'}");
        sendRequest("DescribeTransaction", "{'ClientRequestToken':'order'}");

        assertThat(readLines())
                .extracting(line -> line.get("operation").asString() + line.get("tables"))
                .containsExactly(
                        "Scan[\"accounts\"]",
                        "BatchGetItem[\"accounts\"]",
                        "ReadSnapshot[\"events\"]",
                        "DescribeTransaction[]");
    }

    @Test
    void logsATableThatFollowsAMissingOneOrOnlyFiltersAList() throws IOException {
        String get = "{'Get':{'TableName':'%s','Key':{'member_id':{'S':'a'}}}}";
        String keys = "{'Keys':[{'member_id':{'S':'a'}}]}";
        String deletes = "[{'DeleteRequest':{'Key':{'member_id':{'S':'a'}}}}]";
        sendRequest(
                "TransactGetItems",
                "{'TransactItems':[" + get.formatted("absent") + "," + get.formatted("accounts") + "]}");
        sendRequest("BatchGetItem", "{'RequestItems':{'absent':" + keys + ",'accounts':" + keys + "}}");
        sendRequest("BatchWriteItem", "{'RequestItems':{'absent':" + deletes + ",'accounts':" + deletes + "}}");
        sendRequest("ListStreams", "{'TableName':'accounts'}");

        assertThat(readLines())
                .hasSize(4)
                .allMatch(line -> line.get("tables").toString().contains("accounts"));
    }

    @Test
    void logsInvalidRequestsThatNameTheTable() throws IOException {
        sendRequest("PutItem", "{'Unknown':1,'Item':{'TableName':'accounts'},'TableName':'absent'}");
        sendRequest("GetItem", "{'TableName':'accounts'}");
        sendRequest("Scan", "{'Limit':0,'TableName':'accounts'}");
        sendRequest("PutItem", "{'Item':{'member_id':{'N':'x'}},'TableName':'accounts'}");
        sendRequest("BatchGetItem", "{'Unknown':[{}],'RequestItems':{'absent':{},'accounts':{}}}");
        sendRequest("TransactGetItems", "{'TransactItems':[{'Get':{'Key':1}},{'Get':{'TableName':'accounts'}}]}");
        sendRequest("Query", "{'TableName':'accounts',");

        assertThat(readLines())
                .hasSize(6)
                .allMatch(line -> line.get("tables").toString().contains("accounts"));
    }

    @Test
    void countsTheLinesForWhichAStopWaits() throws IOException {
        sendRequest("GetItem", GET_ACCOUNT);
        var unfinishedCounts = new CopyOnWriteArrayList<Integer>();

        server.runOnLoop(() -> unfinishedCounts.add(server.gateway.countUnfinishedLogLines()));
        assertThat(readLines()).hasSize(1);
        server.runOnLoop(() -> unfinishedCounts.add(server.gateway.countUnfinishedLogLines()));

        assertThat(unfinishedCounts).containsExactly(1, 0);
    }

    @Test
    void answersAndLogsAnExceptionOfAnOperatorsOperation() throws IOException {
        assertThat(sendRequest("Throw", "{}")).startsWith("HTTP/1.1 500");
        assertThat(readLines()).singleElement().asString().contains("InternalServerError");
    }

    @Test
    void measuresTheLatencyOnlyOfDataOperations() throws IOException {
        sendRequest("GetItem", GET_ACCOUNT);
        sendRequest("ListTables", "{}");
        sendRequest("ListAccessKeys", "{}");

        assertThat(server.getStatistics().latencyMicros().getTotalCount()).isOne();
    }

    @Test
    void limitsBadSignaturesWithoutHidingDenials() throws IOException {
        server.signer = new RequestSigner(GatewayFixture.ROOT_KEY.id(), "wrong", GatewayFixture.REGION);
        for (int i = 0; i < AccessLog.MAX_DENIALS_PER_SECOND + 7; i++) {
            sendRequest("GetItem", GET_ACCOUNT);
        }
        server.runOnLoop(
                () -> server.fixture.catalog.addAccessKey(new AccessKey("admin", "secret", false, true), _ -> {}));
        server.signer = new RequestSigner("admin", "secret", GatewayFixture.REGION);
        sendRequest("Scan", "{'TableName':'events'}");

        List<JsonNode> lines = readLines().reversed();
        assertThat(lines).hasSize(AccessLog.MAX_DENIALS_PER_SECOND + 2);
        assertThat(lines.get(2).toString()).contains("InvalidSignatureException", GatewayFixture.ROOT_KEY.id());
        assertThat(lines.get(1).toString()).contains("AccessDeniedException", "\"key\":\"admin\"", "127.0.0.1:");
        assertThat(lines.get(0).get("dropped_lines").asInt()).isEqualTo(7);
        assertThat(server.getStatistics().droppedLogLineTotal()).isEqualTo(7);
    }

    @Test
    void omitsASecretThatIsSentAsTheKeyId() throws IOException {
        String accessKeyId = GatewayFixture.ROOT_KEY.secret();
        server.signer = new RequestSigner(accessKeyId, "unused-secret", GatewayFixture.REGION);
        sendRequest("GetItem", GET_ACCOUNT);

        assertThat(readLines())
                .singleElement()
                .asString()
                .contains("UnrecognizedClientException")
                .doesNotContain("\"key\"");
    }

    private List<JsonNode> readLines() {
        server.advanceClock(Duration.ofSeconds(1));
        return server.fixture
                .accessLog
                .toString()
                .lines()
                .map(JsonMapper.shared()::readTree)
                .toList();
    }

    private String sendRequest(String operation, String singleQuotedBody) throws IOException {
        byte[] body = GatewayFixture.encodeJson(singleQuotedBody);
        var head = new StringBuilder("POST / HTTP/1.1\r\nhost: " + TestServer.HOST
                + "\r\nconnection: close\r\ncontent-length: " + body.length + "\r\n");
        server.sign(operation, body).forEach((name, value) -> head.append(name + ": " + value + "\r\n"));
        try (var socket = new Socket(server.address.getAddress(), server.address.getPort())) {
            socket.getOutputStream().write((head + "\r\n" + new String(body, UTF_8)).getBytes(UTF_8));
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }
}
