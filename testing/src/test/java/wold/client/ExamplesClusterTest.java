package wold.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.core.type.TypeReference;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.api.SmallCluster;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.AdminClient.Response;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.LocalCluster;

/** Runs the four purchase examples against three real nodes, through a proxy that injects faults. */
@Timeout(300)
class ExamplesClusterTest {
    private static final String CONFLICT = "{'__type':'TransactionConflictException','message':'ongoing'}";

    /** The request is forwarded too, like the first copy of a proxy that repeats it. */
    private static final String DUPLICATE = "{'__type':'DuplicateRequestException','message':'repeated'}";

    /**
     * Answers the next request of {@code operation}.
     *
     * @param error the body of a 400 response, with single quotes; null truncates the node's own response
     */
    private record Fault(String operation, String error) {}

    private static LocalCluster cluster;
    private static AdminClient admin;

    private final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
    private HttpServer proxy;
    private Path proxyFile;

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(directory, SmallCluster.createOptions());
        admin = new AdminClient(cluster.getClusterFile());
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
        admin.close();
    }

    @BeforeEach
    void startProxy(@TempDir Path directory) throws IOException {
        proxy = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::forwardRequest);
        proxy.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        proxy.start();
        proxyFile = directory.resolve("cluster.json");
    }

    private void routeThroughProxy(String... nodeNames) throws IOException {
        String json = Files.readString(cluster.getClusterFilePath());
        for (String name : nodeNames) {
            json = json.replace(
                    cluster.getClusterFile().getNode(name).endpoint(),
                    "http://127.0.0.1:" + proxy.getAddress().getPort());
        }
        Files.writeString(proxyFile, json);
    }

    @AfterEach
    void stopProxy() {
        proxy.stop(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"cli", "python", "javascript", "java"})
    void givesEachOrderOneOutcome(String language) throws Exception {
        routeThroughProxy("a0", "b0", "c0");
        faults.add(new Fault(language.equals("java") ? "UpdateItem" : "PutItem", CONFLICT));
        faults.add(createCancellation("TransactionConflict", "None"));
        faults.add(new Fault("TransactWriteItems", null));
        assertThat(runExample(language, language + "-paid")).isEqualTo("committed, balance 70");
        assertThat(runCommand("describe", language + "-paid")).contains("COMMITTED");

        // The last reply is a decline that another caller's commit has overtaken.
        faults.add(new Fault("TransactWriteItems", null));
        faults.add(createCancellation("ConditionalCheckFailed", "None"));
        assertThat(runExample(language, language + "-paid")).isEqualTo("committed, balance 70");
        faults.add(createCancellation("None", "ThrottlingError"));
        faults.add(new Fault("GetItem", null));
        assertThat(runExample(language, language + "-paid")).isEqualTo("committed, balance 70");

        assertThat(runCommand("cancel", language + "-cancelled")).contains("UNKNOWN");
        assertThat(runExample(language, language + "-cancelled")).isEqualTo("declined, balance 70");

        admin.callCluster(
                "PutItem",
                Map.of(
                        "TableName",
                        "example_payments",
                        "Item",
                        Map.of(
                                "idempotency_key",
                                Map.of("S", language + "-reused"),
                                "payload_digest",
                                Map.of("S", "other"))));
        assertThat(runExample(language, language + "-reused"))
                .startsWith("refused")
                .endsWith("balance 70");

        setBalance(language, "0");
        faults.add(new Fault(language.equals("java") ? "UpdateItem" : "PutItem", DUPLICATE));
        faults.add(new Fault("PutItem", DUPLICATE));
        assertThat(runExample(language, language + "-declined")).isEqualTo("declined, balance 0");
        setBalance(language, "100");
        assertThat(runExample(language, language + "-declined")).isEqualTo("declined, balance 100");
        assertThat(runCommand("describe", language + "-declined")).contains("CANCELLED", "ConditionalCheckFailed");

        // In release 0.1.0, only the Java example stored a digest with its payment.
        String orderId = language + "-without-digest";
        admin.callCluster(
                "PutItem",
                Map.of("TableName", "example_payments", "Item", Map.of("idempotency_key", Map.of("S", orderId))));
        assertThat(runExample(language, orderId))
                .startsWith(language.equals("java") ? "refused" : "committed")
                .endsWith("balance 100");
    }

    @ParameterizedTest
    @ValueSource(strings = {"cli", "javascript", "java"})
    void refusesOrderIdThatIsNotUtf8(String language) throws Exception {
        // ProcessBuilder cannot pass an invalid byte sequence.
        List<String> command = new ArrayList<>(List.of("bash", "-c", "exec \"$@\" $'M\\xfcller'", "bash"));
        command.addAll(createExampleCommand(language));
        command.add(cluster.getClusterFilePath().toString());
        Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("is not valid");
        assertThat(process.waitFor()).isNotZero();
    }

    @Test
    void failsOverInJavaExampleWhileFirstNodeIsDown() throws Exception {
        routeThroughProxy("a0");
        proxy.stop(0);
        assertThat(runExample("java", "failover")).isEqualTo("committed, balance 70");
        setBalance("java", "100");
    }

    @Test
    void savesNoStreamPositionBeyondTheStoredOutput(@TempDir Path directory) throws Exception {
        createStreamedTable("streamed");
        String clusterFile = cluster.getClusterFilePath().toString();
        Path positionFile = directory.resolve("position");
        Path outputFile = directory.resolve("output");
        Path traceFile = directory.resolve("trace");
        List<String> read = new ArrayList<>(List.of(
                "strace",
                "-f",
                "--seccomp-bpf",
                "-y",
                "-e",
                "trace=fsync,fdatasync,rename,renameat,renameat2",
                "-o",
                traceFile.toString()));
        read.addAll(createJavaCommand("wold.tools.Main"));
        Collections.addAll(
                read,
                "stream",
                "read",
                "--cluster=" + clusterFile,
                "--position-file=" + positionFile,
                "--idle-seconds=1",
                "streamed");

        assertThat(runWithOutput(read, outputFile)).isZero();

        assertThat(Files.readAllLines(traceFile).stream()
                        .filter(line -> line.contains(outputFile + ">") || line.contains(positionFile + "\""))
                        .map(line -> line.contains("rename") ? "save " : "sync ")
                        .collect(Collectors.joining()))
                .matches("(sync save )+");

        admin.callCluster("PutItem", Map.of("TableName", "streamed", "Item", Map.of("id", Map.of("S", "first"))));
        List<String> consume = new ArrayList<>(createJavaCommand("../examples/java/Consume.java"));
        Collections.addAll(consume, clusterFile, positionFile.toString(), "streamed");

        assertThat(runWithOutput(consume, Path.of("/dev/full"))).isNotZero();
        assertThat(runProgram(consume)).contains("INSERT streamed", "first");
    }

    @Test
    void excludesABlockedOutputFromTheIdleTimeOfStreamRead() throws Exception {
        createStreamedTable("blocked");
        // These lines exceed the pipe, and the rest fits into the command's buffer, so its flush blocks.
        for (int index = 0; index < 8; index++) {
            Map<String, ?> item = Map.of("id", Map.of("S", "early" + index), "value", Map.of("S", "v".repeat(10_000)));
            admin.callCluster("PutItem", Map.of("TableName", "blocked", "Item", item));
        }
        Process process = startStreamRead("blocked", 8);
        assertThat(process.getInputStream().read()).isEqualTo('{');

        assertThat(process.waitFor(10, TimeUnit.SECONDS)).isFalse();
        admin.callCluster("PutItem", Map.of("TableName", "blocked", "Item", Map.of("id", Map.of("S", "late"))));
        admin.callCluster(
                "UpdateTable", Map.of("TableName", "blocked", "StreamSpecification", Map.of("StreamEnabled", false)));

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)
                        .lines()
                        .count())
                .isEqualTo(9);
    }

    @Test
    void printsATransactionThatCommitsWhileStreamReadIsPausedPastItsIdleTime() throws Exception {
        createStreamedTable("paused");
        admin.callCluster("PutItem", Map.of("TableName", "paused", "Item", Map.of("id", Map.of("S", "early"))));
        Process process = startStreamRead("paused", 8);
        assertThat(process.getInputStream().read()).isEqualTo('{');

        runProgram(List.of("sh", "-c", "sleep 0.3; kill -STOP $0", "" + process.pid()));
        admin.callCluster("PutItem", Map.of("TableName", "paused", "Item", Map.of("id", Map.of("S", "late"))));
        runProgram(List.of("sh", "-c", "sleep 8; kill -CONT $0", "" + process.pid()));

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8).lines())
                .hasSize(2);
    }

    @Test
    void printsEveryTransactionThatWasConfirmedBeforeTheIdleTimeOfStreamReadEnds() throws Exception {
        createStreamedTable("confirmed");
        for (String id : List.of("first", "second")) {
            admin.callCluster("PutItem", Map.of("TableName", "confirmed", "Item", Map.of("id", Map.of("S", id))));
        }

        Process process = startStreamRead("confirmed", 0);

        assertThat(process.inputReader().lines()).hasSize(2);
        assertThat(process.waitFor()).isZero();
    }

    private Process startStreamRead(String tableName, int idleSeconds) throws IOException {
        List<String> read = new ArrayList<>(createJavaCommand("wold.tools.Main"));
        Collections.addAll(
                read,
                "stream",
                "read",
                "--cluster=" + cluster.getClusterFilePath(),
                "--idle-seconds=" + idleSeconds,
                tableName);
        return new ProcessBuilder(read)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    @Test
    void endsTheOutputOfStreamReadBetweenLines(@TempDir Path directory) throws Exception {
        createStreamedTable("interrupted");
        admin.callCluster(
                "PutItem",
                Map.of(
                        "TableName",
                        "interrupted",
                        "Item",
                        Map.of("id", Map.of("S", "large"), "value", Map.of("S", "v".repeat(390_000)))));
        // Each reader ends with the stream, however long it waits for the first record.
        admin.callCluster(
                "UpdateTable",
                Map.of("TableName", "interrupted", "StreamSpecification", Map.of("StreamEnabled", false)));
        List<String> read = new ArrayList<>(createJavaCommand("wold.tools.Main"));
        Collections.addAll(read, "stream", "read", "--cluster=" + cluster.getClusterFilePath(), "interrupted");
        Process process = new ProcessBuilder(read)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(process.getInputStream().read()).isEqualTo('{');

        // The line exceeds the pipe, so the process cannot finish it yet.
        process.toHandle().destroy();
        assertThat(process.waitFor(2, TimeUnit.SECONDS)).isFalse();
        String line = "{" + new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(line.substring(line.length() - 3)).isEqualTo("]}\n");

        Process blockedProcess = new ProcessBuilder(read)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        assertThat(blockedProcess.getInputStream().read()).isEqualTo('{');
        blockedProcess.toHandle().destroy();
        boolean hasExited = blockedProcess.waitFor(25, TimeUnit.SECONDS);
        blockedProcess.destroyForcibly();
        assertThat(hasExited).as("exits although its consumer does not read").isTrue();

        Path outputFile = Files.writeString(directory.resolve("output"), "{fragment");
        new ProcessBuilder(read)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(outputFile.toFile()))
                .start()
                .waitFor();
        assertThat(Files.readString(outputFile).equals("{fragment\n" + line)).isTrue();
    }

    @Test
    void settlesAKeyOnlyIfEveryIdempotencyTableIsExamined(@TempDir Path directory) throws Exception {
        admin.callCluster(
                "CreateTable", JsonMapper.shared().readValue("""
                {"TableName": "indexed_payments", "BillingMode": "PAY_PER_REQUEST", "KeySchema": [{"AttributeName": "idempotency_key", "KeyType": "HASH"}],
                 "AttributeDefinitions": [{"AttributeName": "day", "AttributeType": "N"}, {"AttributeName": "idempotency_key", "AttributeType": "S"}],
                 "GlobalSecondaryIndexes": [{"IndexName": "by_day", "KeySchema": [{"AttributeName": "day", "KeyType": "HASH"}], "Projection": {"ProjectionType": "ALL"}}]}""", new TypeReference<Map<String, Object>>() {}));
        admin.callCluster(
                "PutItem",
                Map.of(
                        "TableName",
                        "indexed_payments",
                        "Item",
                        Map.of("idempotency_key", Map.of("S", "indexed-order"))));

        assertThat(runCommand("describe", "indexed-order")).contains("COMMITTED");

        JsonNode key = admin.callCluster(
                "CreateAccessKey",
                Map.of(
                        "Rights",
                        List.of("get", "put", "describe-transaction", "cancel-transaction"),
                        "TableNames",
                        List.of("other")));
        ClusterFile file = cluster.getClusterFile();
        Path limitedFile = Files.writeString(
                directory.resolve("limited.json"),
                Files.readString(cluster.getClusterFilePath())
                        .replace(file.accessKeyId(), key.get("AccessKeyId").asString())
                        .replace(
                                file.secretAccessKey(),
                                key.get("SecretAccessKey").asString()));
        List<String> cancel = new ArrayList<>(createJavaCommand("wold.tools.Main"));
        Collections.addAll(cancel, "transaction", "cancel", "--cluster=" + limitedFile, "indexed-order");
        Process process = new ProcessBuilder(cancel).redirectErrorStream(true).start();

        assertThat(new String(process.getInputStream().readAllBytes(), UTF_8)).contains("--idempotency-table");
        assertThat(process.waitFor()).isOne();
        JsonNode tableId = admin.callCluster("DeleteTable", Map.of("TableName", "indexed_payments"))
                .at("/TableDescription/TableId");
        admin.callCluster("PurgeTable", Map.of("TableName", "indexed_payments", "TableId", tableId));
    }

    private static void createStreamedTable(String name) {
        admin.callCluster(
                "CreateTable",
                Map.of(
                        "TableName",
                        name,
                        "BillingMode",
                        "PAY_PER_REQUEST",
                        "KeySchema",
                        List.of(Map.of("AttributeName", "id", "KeyType", "HASH")),
                        "AttributeDefinitions",
                        List.of(Map.of("AttributeName", "id", "AttributeType", "S")),
                        "StreamSpecification",
                        Map.of("StreamEnabled", true, "StreamViewType", "NEW_IMAGE")));
    }

    private static int runWithOutput(List<String> command, Path outputFile) throws Exception {
        return new ProcessBuilder(command)
                .redirectOutput(outputFile.toFile())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start()
                .waitFor();
    }

    private static Fault createCancellation(String debitCode, String keyCode) {
        return new Fault(
                "TransactWriteItems",
                "{'__type':'TransactionCanceledException','Message':'[%1$s, %2$s]','CancellationReasons':[{'Code':'%1$s'},{'Code':'%2$s'}]}"
                        .formatted(debitCode, keyCode));
    }

    private void forwardRequest(HttpExchange exchange) throws IOException {
        String operation = exchange.getRequestHeaders().getFirst("X-Amz-Target").replaceFirst(".*\\.", "");
        byte[] request = exchange.getRequestBody().readAllBytes();
        Fault nextFault = faults.peek();
        Fault fault = nextFault != null && nextFault.operation.equals(operation) ? faults.poll() : null;
        if (fault != null && DUPLICATE.equals(fault.error)) {
            admin.sendRequest(
                    cluster.getClusterFile().getNode("a0"), operation, request, AdminClient.OPERATION_TIMEOUT);
        }
        Response response = fault != null && fault.error != null
                ? new Response(400, fault.error.replace('\'', '"').getBytes(UTF_8))
                : admin.sendRequest(
                        cluster.getClusterFile().getNode("a0"), operation, request, AdminClient.OPERATION_TIMEOUT);
        byte[] body = response.body();
        exchange.sendResponseHeaders(response.statusCode(), body.length);
        if (fault != null && fault.error == null) {
            exchange.getResponseBody().write(body, 0, body.length / 2);
            exchange.getResponseBody().flush();
            throw new IOException("closes the connection inside the response body");
        }
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    private static void setBalance(String language, String balance) {
        admin.callCluster(
                "PutItem",
                Map.of(
                        "TableName",
                        "example_accounts",
                        "Item",
                        Map.of("member_id", Map.of("S", language + "-member"), "balance", Map.of("N", balance))));
    }

    private static List<String> createExampleCommand(String language) {
        return switch (language) {
            case "cli" -> List.of("../examples/cli/purchase.sh");
            case "python" -> List.of("python3", "../examples/python/purchase.py");
            case "javascript" -> List.of("node", "../examples/javascript/purchase.mjs");
            default -> createJavaCommand("../examples/java/Purchase.java");
        };
    }

    /** Returns what the example prints after the order id. */
    private String runExample(String language, String orderId) throws Exception {
        String output = runProgram(createExampleCommand(language), proxyFile.toString(), orderId);
        assertThat(faults)
                .as("faults that no request met, with output=%s", output)
                .isEmpty();
        assertThat(output).startsWith(orderId + ": ");
        return output.substring(orderId.length() + 2).strip();
    }

    private String runCommand(String verb, String orderId) throws Exception {
        return runProgram(
                createJavaCommand("wold.tools.Main"),
                "transaction",
                verb,
                "--cluster=" + cluster.getClusterFilePath(),
                orderId);
    }

    private static List<String> createJavaCommand(String program) {
        return List.of(
                System.getProperty("java.home") + "/bin/java",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                System.getProperty("java.class.path"),
                program);
    }

    private String runProgram(List<String> program, String... arguments) throws Exception {
        List<String> command = new ArrayList<>(program);
        Collections.addAll(command, arguments);
        Path errorFile = proxyFile.resolveSibling("stderr.txt");
        Process process =
                new ProcessBuilder(command).redirectError(errorFile.toFile()).start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("exit status after %s%s", output, Files.readString(errorFile))
                .isZero();
        return output;
    }
}
