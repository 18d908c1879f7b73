package wold.client.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.protocols.jsoncore.JsonNode;
import software.amazon.awssdk.services.dynamodb.model.DynamoDbException;

/** Reads a mock with two shards, whose iterators are the keys of {@link #pageByIterator}. */
class TransactionReaderTest {
    private static final List<String> TABLES = List.of("table/accounts/stream/1");
    private static final StaticCredentialsProvider CREDENTIALS =
            StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret"));
    private static final String CLOCK_REJECTION =
            "{'__type':'#InvalidSignatureException','message':'Signature expired: 20270110T000000Z is now earlier'}";

    private final Map<String, String> pageByIterator = new ConcurrentHashMap<>();
    private final Set<String> startTimestamps = ConcurrentHashMap.newKeySet();

    /** The records that were installed through it have expired. */
    private volatile long expiredTimestamp;

    private HttpServer server;
    private StreamConnection connection;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", this::handleRequest);
        server.start();
        connection = createConnection("/");
        pageByIterator.put("a", formatPage(5, "a2", formatRecord("3", 20), formatRecord("1", 10)));
        pageByIterator.put("a2", formatPage(30, "", formatRecord("2", 10), formatRecord("4", 35)));
        pageByIterator.put("b", formatPage(40, "", formatRecord("1", 10), formatRecord("3", 20)));
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
    }

    @Test
    void deliversWholeTransactionsInOrderUntilTheEarliestShardEnd() throws InterruptedException {
        assertThat(readAll(openReader()))
                .map(TransactionReaderTest::describeTransaction)
                .containsExactly("1:2", "2:1", "3:2");
    }

    @Test
    void resumesBetweenTransactionsWithEqualTimestamps() throws InterruptedException {
        var position =
                StreamPosition.parseText(readAll(openReader()).get(0).position().toString());

        assertThat(readAll(TransactionReader.resumeReader(connection, TABLES, position)))
                .map(TransactionReaderTest::describeTransaction)
                .containsExactly("2:1", "3:2");
        assertThatThrownBy(
                        () -> TransactionReader.resumeReader(connection, List.of("table/accounts/stream/2"), position))
                .hasMessageContaining("other streams");
    }

    /** Release 0.4.0 derives the id from the whole ARN, and must accept a new position after a rollback. */
    @Test
    void resumesAfterTheClustersAccountWasSet() throws InterruptedException {
        String arn = "arn:aws:dynamodb:wold-1:123456789012:" + TABLES.get(0);
        assertThat(readAll(TransactionReader.openReaderAfter(connection, List.of(arn), 0))
                        .get(0)
                        .position()
                        .streamsId())
                .isEqualTo(UUID.nameUUIDFromBytes(arn.getBytes(StandardCharsets.UTF_8)));
        for (String savedArn : List.of(arn.replace("123456789012", "000000000000"), arn)) {
            var position = StreamPosition.parseText(
                    UUID.nameUUIDFromBytes(savedArn.getBytes(StandardCharsets.UTF_8)) + "/10/1/10");

            assertThat(readAll(TransactionReader.resumeReader(connection, List.of(arn), position)))
                    .map(TransactionReaderTest::describeTransaction)
                    .containsExactly("2:1", "3:2");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAtANodeWithAnotherAccount(boolean alternatesNodes) throws InterruptedException {
        var requestCount = new AtomicInteger();
        StreamConnection mixedConnection = createConnectionWithAccounts(_ -> {
            int index = requestCount.getAndIncrement();
            return (alternatesNodes ? index % 2 : index) == 0 ? "000000000000" : "123456789012";
        });

        assertThat(readAll(TransactionReader.openReaderAfter(mixedConnection, List.of("accounts"), 0)))
                .hasSize(3);
    }

    @Test
    void identifiesItsStreamsWithOneAccountWhileTheNodesDiffer() {
        StreamConnection mixedConnection =
                createConnectionWithAccounts(request -> request.contains("orders") ? "000000000000" : "123456789012");
        String arns = formatArn("123456789012", "accounts") + " " + formatArn("123456789012", "orders");
        var position =
                StreamPosition.parseText(UUID.nameUUIDFromBytes(arns.getBytes(StandardCharsets.UTF_8)) + "/10/1/10");

        assertThatCode(() -> TransactionReader.resumeReader(mixedConnection, List.of("accounts", "orders"), position)
                        .close())
                .doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(
            value = "the position's id is a hash of ARNs with an account that the node does not know",
            withExceptions = IllegalArgumentException.class)
    void resumesAtANodeWithoutThePositionsAccount() throws InterruptedException {
        String arn = formatArn("123456789012", "accounts");
        var position =
                StreamPosition.parseText(UUID.nameUUIDFromBytes(arn.getBytes(StandardCharsets.UTF_8)) + "/10/1/10");

        assertThat(readAll(TransactionReader.resumeReader(
                        createConnectionWithAccounts(_ -> "000000000000"), List.of("accounts"), position)))
                .hasSize(2);
    }

    @Test
    void refusesTheCallersArnOfAnotherAccount() {
        StreamConnection uniformConnection = createConnectionWithAccounts(_ -> "123456789012");

        assertThatThrownBy(() -> TransactionReader.openReaderAfter(
                        uniformConnection, List.of(formatArn("999999999999", "accounts")), 0))
                .hasMessageContaining("names another account");
    }

    /** {@code selectAccountId} maps a request's body to the account_id of the node that answers it. */
    private StreamConnection createConnectionWithAccounts(UnaryOperator<String> selectAccountId) {
        server.createContext("/accounts", exchange -> {
            byte[] body = exchange.getRequestBody().readAllBytes();
            String accountId = selectAccountId.apply(new String(body, StandardCharsets.UTF_8));
            Map<String, JsonNode> request = JsonNode.parser().parse(body).asObject();
            if (request.containsKey("TableName")) {
                String arn = formatArn(accountId, request.get("TableName").text());
                sendResponse(exchange, "{'Streams':[{'StreamArn':'" + arn + "'}]}");
            } else if (request.containsKey("StreamArn")
                    && !request.get("StreamArn").text().contains(accountId)) {
                sendResponse(
                        exchange,
                        "{'__type':'#AccessDeniedException','message':'The ARN names another account than this"
                                + " cluster\\u0027s account_id " + accountId + "'}");
            } else {
                exchange.setStreams(new ByteArrayInputStream(body), null);
                handleRequest(exchange);
            }
        });
        return createConnection("/accounts");
    }

    private static String formatArn(String accountId, String tableName) {
        return "arn:aws:dynamodb:wold-1:%s:table/%s/stream/1".formatted(accountId, tableName);
    }

    @Test
    void resumesAfterTheRecordsOfDeliveredTransactions() throws InterruptedException {
        pageByIterator.put("a", formatPage(12, "a2", formatRecord("1", 10, 18), formatRecord("2", 11, 18)));
        pageByIterator.put("a2", formatPage(12, "a2"));
        pageByIterator.put("b", formatPage(50, "", formatRecord("3", 12, 12), formatRecord("4", 30, 31)));
        List<StreamPosition> positions;
        try (TransactionReader reader = openReader()) {
            assertThat(reader.pollTransactions(Duration.ofMillis(300))).isEmpty();
            pageByIterator.put("a2", formatPage(50, ""));
            positions =
                    readAll(reader).stream().map(StreamTransaction::position).toList();
        }

        List<String> resumedTimestamps = new ArrayList<>();
        for (StreamPosition position : positions) {
            startTimestamps.clear();
            var resumed =
                    TransactionReader.resumeReader(connection, TABLES, StreamPosition.parseText(position.toString()));
            assertThat(readAll(resumed))
                    .map(StreamTransaction::position)
                    .isEqualTo(positions.subList(positions.indexOf(position) + 1, positions.size()));
            resumedTimestamps.addAll(startTimestamps);
        }
        assertThat(resumedTimestamps).containsExactly("11", "12", "19", "32");
    }

    @Test
    void replacesAnExpiredIteratorAfterItsLastRecord() throws InterruptedException {
        pageByIterator.put(
                "a after " + formatSequenceNumber(10, "1"),
                pageByIterator.put("a2", "{'__type':'#ExpiredIteratorException'}"));

        assertThat(readAll(openReader()))
                .map(TransactionReaderTest::describeTransaction)
                .containsExactly("1:2", "2:1", "3:2");
    }

    @Test
    void failsAtExpiredRecords() {
        pageByIterator.put("a2", "{'__type':'#TrimmedDataAccessException','message':'trimmed'}");

        assertThatThrownBy(() -> readAll(openReader())).hasMessageContaining("trimmed");
    }

    @Test
    void deliversAnAttributeNameOf65535Bytes() throws InterruptedException {
        String name = "n".repeat(65_535);
        pageByIterator.put(
                "b",
                formatPage(
                        40,
                        "",
                        formatRecord("5", 25).replace("'Keys'", "'NewImage':{'" + name + "':{'N':'1'}},'Keys'")));

        assertThat(readAll(openReader()).get(3).records().get(0).findNewImage().orElseThrow())
                .containsOnlyKeys(name);
    }

    @Test
    void usesAnotherSiteAfterAClockRejection() throws InterruptedException {
        server.createContext("/ahead", exchange -> sendResponse(exchange, CLOCK_REJECTION));
        connection = createConnection("/ahead", "/");

        assertThat(readAll(openReader())).hasSize(3);
    }

    @Test
    void usesAnotherSiteAfterAProxysRequestTimeout() throws InterruptedException {
        server.createContext("/proxy", exchange -> {
            exchange.getRequestBody().readAllBytes();
            exchange.sendResponseHeaders(408, -1);
            exchange.close();
        });
        connection = createConnection("/proxy", "/");

        assertThat(readAll(openReader())).hasSize(3);
    }

    @Test
    void signsWithTheClockOfANodeThatRejectedTheLocalOne() throws IOException, InterruptedException {
        try (var node = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            connection = new StreamConnection(
                    List.of(List.of(URI.create("http://127.0.0.1:" + node.getLocalPort()))),
                    "us-east-1",
                    CREDENTIALS,
                    HttpClient.newHttpClient());
            var call = new FutureTask<>(() -> connection.callOperation("ListStreams", Map.of()));
            new Thread(call).start();
            node.setSoTimeout(30_000);

            answerRequest(node, 400, CLOCK_REJECTION.replace('\'', '"'));

            assertThat(answerRequest(node, 200, "{}")).containsIgnoringCase("X-Amz-Date: 20010203T1");
            assertThat(call).succeedsWithin(Duration.ofSeconds(30));
        }
    }

    @Test
    void waitsForAResponseThatKeepsArriving() {
        server.createContext("/slow", exchange -> {
            exchange.sendResponseHeaders(200, 5);
            for (int index = 0; index < 5; index++) {
                LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                exchange.getResponseBody().write(' ');
                exchange.getResponseBody().flush();
            }
            exchange.close();
        });
        var call = new FutureTask<>(() -> createConnection("/slow").callOperation("GetRecords", Map.of()).length);
        new Thread(call).start();

        assertThat(call).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(5);
    }

    @Test
    void lengthensTheTimeoutUntilASilentResponseArrives() {
        server.createContext("/silent", exchange -> {
            exchange.sendResponseHeaders(200, 2);
            // The server's only thread stays free for the next attempt.
            CompletableFuture.delayedExecutor(500, TimeUnit.MILLISECONDS).execute(() -> {
                try (exchange) {
                    exchange.getResponseBody().write("{}".getBytes(StandardCharsets.UTF_8));
                } catch (IOException e) {
                    // The client has ended this attempt.
                }
            });
        });
        connection = new StreamConnection(
                List.of(List.of(
                        URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/silent"))),
                "us-east-1",
                CREDENTIALS,
                HttpClient.newHttpClient(),
                Duration.ofMillis(200),
                System::nanoTime);
        var call = new FutureTask<>(() -> connection.callOperation("GetRecords", Map.of()).length);
        new Thread(call).start();

        assertThat(call).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(2);
    }

    @Test
    void retriesThrottledRequestsBeyondTheRetryPeriod() throws InterruptedException {
        assertThat(callAfterErrors("{'__type':'#ThrottlingException'}", 5, Duration.ofSeconds(40)))
                .asString()
                .isEqualTo("{}");
    }

    @Test
    void endsItsRetriesAfterTheRetryPeriod() {
        assertThatThrownBy(() -> callAfterErrors(CLOCK_REJECTION, 5, Duration.ofSeconds(40)))
                .hasMessageContaining("Signature expired");
    }

    @Test
    void keepsRetryingAfterAPauseOfItsProcess() throws InterruptedException {
        assertThat(callAfterErrors(CLOCK_REJECTION, 2, Duration.ofHours(1)))
                .asString()
                .isEqualTo("{}");
    }

    /** Each of the first {@code errorCount} attempts takes {@code attemptDuration} on the retry clock. The timeout is 40 s. */
    private byte[] callAfterErrors(String error, int errorCount, Duration attemptDuration) throws InterruptedException {
        var attemptCount = new AtomicInteger();
        server.createContext(
                "/failing",
                exchange -> sendResponse(exchange, attemptCount.getAndIncrement() < errorCount ? error : "{}"));
        return new StreamConnection(
                        List.of(List.of(URI.create(
                                "http://127.0.0.1:" + server.getAddress().getPort() + "/failing"))),
                        "us-east-1",
                        CREDENTIALS,
                        HttpClient.newHttpClient(),
                        Duration.ofSeconds(40),
                        () -> attemptCount.get() * attemptDuration.toNanos())
                .callOperation("GetRecords", Map.of());
    }

    /** Only the position's own record, which was installed at timestamp 18, has expired. */
    @Test
    void resumesAfterItsOwnRecordHasExpired() throws InterruptedException {
        assertResumesAfterExpiry("/10/1/18");
    }

    @Test
    @ExpectedToFail(
            value = "a position of 0.4.0 does not show whether the expired record belongs to a delivered transaction",
            withExceptions = DynamoDbException.class)
    void resumesAPositionWithoutItsFourthPartAfterItsOwnRecordHasExpired() throws InterruptedException {
        assertResumesAfterExpiry("/10/1");
    }

    private void assertResumesAfterExpiry(String positionSuffix) throws InterruptedException {
        UUID streamsId = readAll(openReader()).get(0).position().streamsId();
        expiredTimestamp = 18;
        pageByIterator.put("a", formatPage(50, "", formatRecord("2", 30)));
        pageByIterator.put("b", formatPage(50, ""));

        assertThat(readAll(TransactionReader.resumeReader(
                        connection, TABLES, StreamPosition.parseText(streamsId + positionSuffix))))
                .map(TransactionReaderTest::describeTransaction)
                .containsExactly("2:1");
    }

    @Test
    void deliversAttributeNamesWithEqualHashes() throws InterruptedException {
        // Jackson adds a name's four-byte groups after the third, so their order does not change its hash.
        Stream<String> names = Stream.of("same-prefix-");
        for (char letter = 'a'; letter <= 'g'; letter++) {
            String group = String.valueOf(letter).repeat(4);
            names = names.flatMap(name -> IntStream.rangeClosed(3, name.length() / 4)
                    .mapToObj(index ->
                            new StringBuilder(name).insert(4 * index, group).toString()));
        }
        String image =
                names.map(name -> "'" + name + "':{'N':'1'}").collect(Collectors.joining(",", "'NewImage':{", "},"));
        pageByIterator.put("b", formatPage(40, "", formatRecord("5", 25).replace("'Keys'", image + "'Keys'")));

        assertThat(readAll(openReader()).get(3).records().get(0).findNewImage().orElseThrow())
                .hasSize(5040);
    }

    /** Returns the request. The JDK's HTTP server would replace the Date header. */
    private static String answerRequest(ServerSocket node, int status, String body) throws IOException {
        try (Socket socket = node.accept()) {
            var request = new StringBuilder();
            while (request.indexOf("\r\n\r\n{}") < 0) {
                request.append((char) socket.getInputStream().read());
            }
            socket.getOutputStream()
                    .write(("HTTP/1.1 " + status
                                    + " \r\nDate: Sat, 03 Feb 2001 12:00:00 GMT\r\nConnection: close\r\nContent-Length: "
                                    + body.length() + "\r\n\r\n" + body)
                            .getBytes(StandardCharsets.UTF_8));
            return request.toString();
        }
    }

    private StreamConnection createConnection(String... pathBySite) {
        return new StreamConnection(
                Stream.of(pathBySite)
                        .map(path -> List.of(URI.create(
                                "http://127.0.0.1:" + server.getAddress().getPort() + path)))
                        .toList(),
                "us-east-1",
                CREDENTIALS,
                HttpClient.newHttpClient());
    }

    private TransactionReader openReader() throws InterruptedException {
        return TransactionReader.openReader(connection, TABLES, TransactionReader.Start.OLDEST);
    }

    private static List<StreamTransaction> readAll(TransactionReader reader) throws InterruptedException {
        try (reader) {
            List<StreamTransaction> transactions = new ArrayList<>();
            for (int pollCount = 0; pollCount < 10 && !reader.isEnded(); pollCount++) {
                transactions.addAll(reader.pollTransactions(Duration.ofSeconds(10)));
            }
            assertThat(reader.isEnded()).isTrue();
            return transactions;
        }
    }

    private static String describeTransaction(StreamTransaction transaction) {
        return transaction.records().get(0).getKeys().get("id").n() + ":"
                + transaction.records().size();
    }

    private static String formatRecord(String id, long timestamp) {
        return formatRecord(id, timestamp, timestamp);
    }

    static String formatSequenceNumber(long installTimestamp, String ordinal) {
        return "1%019d%016d".formatted(installTimestamp, Long.parseLong(ordinal));
    }

    private static String formatRecord(String id, long timestamp, long installTimestamp) {
        return "{'dynamodb':{'SequenceNumber':'%s','Keys':{'id':{'N':'%s'}}},'transaction':{'Id':'%s','CommitTimestamp':'%d'}}"
                .formatted(formatSequenceNumber(installTimestamp, id), id, id, timestamp);
    }

    private static String formatPage(long resolvedTimestamp, String nextIterator, String... records) {
        return "{'Records':[%s],'ResolvedTimestamp':'%d'%s}"
                .formatted(
                        String.join(",", records),
                        resolvedTimestamp,
                        nextIterator.isEmpty() ? "" : ",'NextShardIterator':'" + nextIterator + "'");
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        Map<String, JsonNode> request =
                JsonNode.parser().parse(exchange.getRequestBody()).asObject();
        String response;
        if (request.containsKey("ShardIterators")) {
            List<String> pages = request.get("ShardIterators").asArray().stream()
                    .map(iterator -> pageByIterator.get(iterator.text()))
                    .toList();
            response = pages.stream()
                    .filter(page -> page.contains("__type"))
                    .findFirst()
                    .orElse("{'Pages':[" + String.join(",", pages) + "]}");
        } else if (request.containsKey("CommitTimestamp")
                && Long.parseLong(request.get("CommitTimestamp").text()) <= expiredTimestamp) {
            response = "{'__type':'#TrimmedDataAccessException','message':'trimmed'}";
        } else if (request.containsKey("ShardId")) {
            if (request.containsKey("CommitTimestamp")) {
                startTimestamps.add(request.get("CommitTimestamp").text());
            }
            response = "{'ShardIterator':'%s%s'}"
                    .formatted(
                            request.get("ShardId").text(),
                            request.containsKey("SequenceNumber")
                                    ? " after " + request.get("SequenceNumber").text()
                                    : "");
        } else {
            response = """
                    {'StreamDescription':{'StreamArn':'%s','TableName':'accounts','StartTimestamp':'0','CurrentTimestamp':'4503599627370596',
                    'RetainedTimestamp':'0','Shards':[{'ShardId':'a'},{'ShardId':'b'}]}}""".formatted(request.get("StreamArn").text());
        }
        sendResponse(exchange, response);
    }

    private static void sendResponse(HttpExchange exchange, String response) throws IOException {
        exchange.sendResponseHeaders(response.contains("__type") ? 400 : 200, response.length());
        exchange.getResponseBody().write(response.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
        exchange.close();
    }
}
