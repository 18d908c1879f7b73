package wold.client.stream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.protocols.jsoncore.JsonNode;

/** Reads a mock in which some records were installed long after their commit. Shard 2 continues shard 1. */
@Timeout(300)
class PendingVoteBacklogTest {
    private static final String ARN = "table/events/stream/1";
    private static final StreamPosition START = new StreamPosition(new UUID(0, 0), 0, StreamPosition.LAST_ID);
    private static final long END_TIMESTAMP = 100_000_000;

    /** The commit timestamps of each shard's records, which are also their transactions' ids. */
    private final long[][] commitTimestamps = new long[3][];

    /** The install timestamp of each shard's first record. Each further one adds 1. */
    private final long[] firstInstallTimestamps = new long[3];

    /** The resolved timestamp of a page, by its shard and the index of the next record. */
    private final long[][] resolvedTimestamps = new long[3][];

    private final AtomicInteger rereadCount = new AtomicInteger();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Object pageMonitor = new Object();
    private volatile int maxPageSize = 1000;
    private volatile int emptyRereadIndex = -1;
    private volatile boolean changesRereadRecords;

    /** Whether shard 0 has no further record yet. */
    private volatile boolean isVotePending;

    private HttpServer server;

    @BeforeEach
    void startServer() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(executor);
        server.createContext("/", this::handleRequest);
        server.start();
    }

    @AfterEach
    void stopServer() {
        server.stop(0);
        executor.shutdownNow();
    }

    @Test
    void deliversABacklogWhoseEntriesExceedTheHeap() throws IOException, InterruptedException {
        createShards(1_500_000, new Random(1), 0);
        Process process = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-Xmx512m",
                        "-XX:+UseG1GC",
                        "-XX:+ExitOnOutOfMemoryError",
                        "-cp",
                        System.getProperty("java.class.path"),
                        ReaderProcess.class.getName(),
                        Integer.toString(server.getAddress().getPort()))
                .redirectErrorStream(true)
                .start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);

            assertThat(process.waitFor()).as(output).isZero();
            assertThat(output).contains("recordCount=3000000");
        } finally {
            process.destroyForcibly();
        }
    }

    static final class ReaderProcess {
        private ReaderProcess() {}

        public static void main(String[] arguments) throws InterruptedException {
            long recordCount = 0;
            long previousTimestamp = 0;
            try (var reader = TransactionReader.openReaderAfter(
                    createConnection(Integer.parseInt(arguments[0])), List.of(ARN), 0)) {
                while (!reader.isEnded()) {
                    for (StreamTransaction transaction : reader.pollTransactions(Duration.ofSeconds(10))) {
                        if (transaction.position().commitTimestamp() <= previousTimestamp) {
                            throw new AssertionError(transaction.position() + " follows " + previousTimestamp);
                        }
                        previousTimestamp = transaction.position().commitTimestamp();
                        recordCount += transaction.records().size();
                    }
                }
            }
            System.out.println("recordCount=" + recordCount);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 700, 2500})
    void deliversTheSameTransactionsAndPositionsFromRanges(int maxEntryCount) throws InterruptedException {
        var random = new Random(maxEntryCount);
        createShards(3000, random, 20);
        maxPageSize = 400;
        List<String> expected = readAll(START, Integer.MAX_VALUE);
        assertThat(expected.stream()
                        .mapToInt(line -> line.split(" ", -1).length - 1)
                        .sum())
                .isEqualTo(6000);
        assertThat(rereadCount).hasValue(0);
        emptyRereadIndex = random.nextInt(4);

        assertThat(readAll(START, maxEntryCount)).isEqualTo(expected);

        assertThat(rereadCount).hasValueGreaterThan(emptyRereadIndex);
        int index = random.nextInt(expected.size());
        assertThat(readAll(StreamPosition.parseText(expected.get(index).split(" ", 2)[0]), maxEntryCount))
                .isEqualTo(expected.subList(index + 1, expected.size()));
    }

    /** No position passes the start before the last record of shard 0, which has one record per page. */
    @Test
    void distinguishesABacklogFromAVoteThatIsStillPending() throws InterruptedException {
        createShards(1_000_000, new Random(1), 0);
        maxPageSize = 1;
        try (var reader = TransactionReader.openReaderAfter(
                createConnection(server.getAddress().getPort()), List.of(ARN), 0)) {
            for (int pollCount = 0; pollCount < 10; pollCount++) {
                assertThat(reader.pollTransactions(Duration.ofMillis(100))).isEmpty();
                assertThat(reader.isReadingBacklog()).isTrue();
            }

            isVotePending = true;
            while (reader.isReadingBacklog()) {
                assertThat(reader.pollTransactions(Duration.ofMillis(100))).isEmpty();
            }

            assertThat(reader.getPosition().commitTimestamp()).isZero();
        }
    }

    @Test
    void readsABacklogUntilTheFirstPagesHaveArrived() throws InterruptedException {
        createShards(100, new Random(1), 0);
        // The mock formats no page meanwhile.
        synchronized (pageMonitor) {
            try (var reader = TransactionReader.openReaderAfter(
                    createConnection(server.getAddress().getPort()), List.of(ARN), 0)) {
                assertThat(reader.pollTransactions(Duration.ofMillis(100))).isEmpty();
                assertThat(reader.isReadingBacklog()).isTrue();
            }
        }
    }

    /** With {@code maxLaterBytes} of 0, each interval reads the later records again. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1 << 30})
    void deliversEachRecordInTheIntervalOfItsCommitTimestamp(long maxLaterBytes) throws InterruptedException {
        createShards(3_000, new Random(2), 20);
        var reader = new IntervalReader(createConnection(server.getAddress().getPort()), ARN, 0, maxLaterBytes);
        long startTimestamp = 0;
        for (long endTimestamp : new long[] {5, 700, 1_509, 1_510, 2_900, 3_010}) {
            var delivered = new ConcurrentLinkedQueue<Long>();
            assertThat(reader.readThrough(
                            endTimestamp,
                            records -> records.forEach(record -> delivered.add(record.commitTimestamp)),
                            (_, _) -> {}))
                    .isTrue();
            long minTimestamp = startTimestamp + 1;
            assertThat(delivered.stream().sorted())
                    .isNotEmpty()
                    .containsExactlyElementsOf(Arrays.stream(commitTimestamps)
                            .flatMapToLong(Arrays::stream)
                            .filter(timestamp -> minTimestamp <= timestamp && timestamp <= endTimestamp)
                            .sorted()
                            .boxed()
                            .toList());
            startTimestamp = endTimestamp;
        }
        assertThat(reader.readThrough(END_TIMESTAMP + 1, _ -> {}, (_, _) -> {})).isFalse();
    }

    @Test
    void failsIfTheRecordsOfARangeHaveChanged() {
        createShards(100, new Random(1), 0);
        changesRereadRecords = true;

        assertThatThrownBy(() -> readAll(START, 0)).hasMessageContaining("no longer has the same");
    }

    /** Shard 0 and the other two have {@code recordCount} records each. The last one of shard 0 has the earliest commit timestamp. */
    private void createShards(int recordCount, Random random, int lateRecordCount) {
        for (int shard = 0; shard < 3; shard++) {
            long firstTimestamp = shard == 2 ? 10 + recordCount / 2 : 10;
            firstInstallTimestamps[shard] = firstTimestamp;
            commitTimestamps[shard] = IntStream.range(0, shard == 0 ? recordCount : recordCount / 2)
                    .mapToLong(index -> firstTimestamp + index)
                    .toArray();
            for (int count = 0; count < lateRecordCount; count++) {
                int index = random.nextInt(commitTimestamps[shard].length);
                commitTimestamps[shard][index] = 2L + random.nextInt((int) firstTimestamp + index - 2);
            }
        }
        commitTimestamps[0][recordCount - 1] = 1;
        for (int shard = 2; shard >= 0; shard--) {
            long[] timestamps = new long[commitTimestamps[shard].length + 1];
            timestamps[timestamps.length - 1] = shard == 1 ? resolvedTimestamps[2][0] : END_TIMESTAMP;
            for (int index = timestamps.length - 2; index >= 0; index--) {
                timestamps[index] = Math.min(timestamps[index + 1], commitTimestamps[shard][index] - 1);
            }
            resolvedTimestamps[shard] = timestamps;
        }
    }

    /** Returns a line for each transaction, with its position and the sequence numbers of its records. */
    private List<String> readAll(StreamPosition position, int maxEntryCount) throws InterruptedException {
        TableStream stream =
                TableStream.describeStream(createConnection(server.getAddress().getPort()), ARN);
        List<String> lines = new ArrayList<>();
        try (var reader = new TransactionReader(List.of(stream), position, maxEntryCount)) {
            while (!reader.isEnded()) {
                for (StreamTransaction transaction : reader.pollTransactions(Duration.ofMillis(100))) {
                    var line = new StringJoiner(" ").add(transaction.position().toString());
                    transaction.records().stream()
                            .map(record -> record.sequenceNumber)
                            .sorted(Comparator.naturalOrder())
                            .forEach(line::add);
                    lines.add(line.toString());
                }
            }
        }
        return lines;
    }

    private static StreamConnection createConnection(int port) {
        return new StreamConnection(
                List.of(List.of(URI.create("http://127.0.0.1:" + port))),
                "us-east-1",
                StaticCredentialsProvider.create(AwsBasicCredentials.create("id", "secret")),
                HttpClient.newHttpClient());
    }

    /** An iterator has a shard, the index of a record, and the kind of read. */
    private void handleRequest(HttpExchange exchange) throws IOException {
        Map<String, JsonNode> request =
                JsonNode.parser().parse(exchange.getRequestBody()).asObject();
        String response;
        if (request.containsKey("ShardIterators")) {
            StringJoiner pages;
            synchronized (pageMonitor) {
                pages = new StringJoiner(",", "{'Pages':[", "]}");
            }
            int limit =
                    Math.min(maxPageSize, Integer.parseInt(request.get("Limit").text()));
            request.get("ShardIterators").asArray().forEach(iterator -> pages.add(formatPage(iterator.text(), limit)));
            response = pages.toString();
        } else if (request.containsKey("ShardId")) {
            int shard = Integer.parseInt(request.get("ShardId").text());
            boolean isReread = request.containsKey("SequenceNumber");
            long timestamp = isReread
                    ? Long.parseLong(request.get("SequenceNumber").text(), 1, 20, 10)
                            + (request.get("ShardIteratorType").text().startsWith("AFTER") ? 1 : 0)
                    : Long.parseLong(request.get("CommitTimestamp").text());
            response = "{'ShardIterator':'%d/%d/%s'}"
                    .formatted(
                            shard,
                            Math.max(0, timestamp - firstInstallTimestamps[shard]),
                            isReread ? "reread" : "read");
        } else {
            response = """
                    {'StreamDescription':{'StreamArn':'%s','TableName':'events','StartTimestamp':'0','CurrentTimestamp':'0',
                    'RetainedTimestamp':'0','Shards':[{'ShardId':'0'},{'ShardId':'1'},{'ShardId':'2','ParentShardId':'1'}]}}""".formatted(ARN);
        }
        byte[] body = response.replace('\'', '"').getBytes(UTF_8);
        // On a reused connection, the body would wait 40 ms for the acknowledgment of the headers.
        exchange.getResponseHeaders().set("Connection", "close");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private String formatPage(String iterator, int limit) {
        String[] parts = iterator.split("/", -1);
        int shard = Integer.parseInt(parts[0]);
        int startIndex = Integer.parseInt(parts[1]);
        boolean isReread = parts[2].equals("reread");
        boolean isEmpty = isReread && rereadCount.getAndIncrement() == emptyRereadIndex;
        if (shard == 0 && isVotePending) {
            return "{'Records':[],'ResolvedTimestamp':'0','NextShardIterator':'" + iterator + "'}";
        }
        long[] timestamps = commitTimestamps[shard];
        int endIndex = Math.min(timestamps.length, startIndex + (isEmpty ? 0 : limit));
        var records = new StringJoiner(",");
        for (int index = startIndex; index < endIndex; index++) {
            String paddedTimestamp = Long.toString(1_000_000_000 + firstInstallTimestamps[shard] + index);
            records.add("{'dynamodb':{'SequenceNumber':'10000000000" + paddedTimestamp.substring(1)
                    + "000000000000000" + shard + "'},'transaction':{'Id':'"
                    + (isReread && changesRereadRecords ? 0 : timestamps[index]) + "','CommitTimestamp':'"
                    + timestamps[index] + "'}}");
        }
        long resolvedTimestamp = resolvedTimestamps[shard][endIndex];
        return "{'Records':[" + records + "],'ResolvedTimestamp':'" + resolvedTimestamp + "'"
                + (endIndex < timestamps.length
                        ? ",'HasMoreRecords':true,'NextShardIterator':'" + shard + "/" + endIndex + "/read'}"
                        : "}");
    }
}
