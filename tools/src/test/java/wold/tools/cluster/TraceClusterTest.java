package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import wold.node.admin.OperatorApi;
import wold.tools.Main;

/** {@code wold trace} on real node processes. */
class TraceClusterTest {
    /** It has a terminal's escape sequence. */
    private static final String MEMBER = "member\u001b[2J";

    private static final String PRINTED_KEY = "\"id = member\\u001B[2J\"";

    @TempDir
    static Path directory;

    private static LocalCluster cluster;
    private static AdminClient client;
    private static Path adminFile;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = LocalCluster.start(directory, LocalClusterTest.OPTIONS.withBasePort(FreePorts.findRange(6)));
        client = new AdminClient(cluster.getClusterFile());
        adminFile = directory.resolve("cluster.json");
        for (String table : List.of("accounts", "other")) {
            client.callCluster(
                    "CreateTable",
                    Map.of(
                            "TableName", table,
                            "KeySchema", List.of(Map.of("AttributeName", "id", "KeyType", "HASH")),
                            "AttributeDefinitions", List.of(Map.of("AttributeName", "id", "AttributeType", "S"))));
        }
        sendCheck("committed", "attribute_not_exists(id)").requireSuccess();
        assertThat(sendCheck("declined", "attribute_exists(id)").getErrorType())
                .isEqualTo("TransactionCanceledException");
    }

    @AfterAll
    static void stopCluster() {
        client.close();
        cluster.close();
    }

    @Test
    void showsStagesOfACommit() {
        assertThat(runTrace(adminFile, "committed"))
                .contains("at a0: committed after")
                .containsPattern("(?m)^  (replication|sync|reply) +[0-9.]+ ms  [abc]0$")
                .doesNotContain("unrecorded");
    }

    @Test
    void labelsAReplay() throws Exception {
        sendCheck("resent", "attribute_not_exists(id)").requireSuccess();
        sendCheck("resent", "attribute_not_exists(id)").requireSuccess();

        assertThat(runTrace(adminFile, "resent"))
                .containsOnlyOnce("at a0: committed after")
                .containsOnlyOnce("at a0: replayed the outcome committed after");
    }

    @Test
    void showsKeyAndNodeOfACancellation() {
        assertThat(runTrace(adminFile, "declined"))
                .contains("action 0: condition_failed on accounts " + PRINTED_KEY + ", in shard ")
                .containsPattern("in shard [0-9]+ at [abc]0")
                .doesNotContain("\u001b");
    }

    @Test
    void hidesWhatTheKeyMayNotRead() {
        assertThat(runTrace(createKeyFile(Map.of("Rights", List.of("monitor"))), "declined"))
                .contains("AccessDeniedException", "describe-transaction");
        assertThat(runTrace(createKeyFile(Map.of("Rights", List.of("monitor", "describe-transaction"))), "declined"))
                .contains("condition_failed on accounts \"(hidden)\"");
        assertThat(runTrace(
                        createKeyFile(Map.of(
                                "Rights",
                                List.of("monitor", "describe-transaction", "get"),
                                "TableNames",
                                List.of("other"))),
                        "declined"))
                .contains("inaccessible table")
                .doesNotContain("accounts", "member");
    }

    @Test
    void namesUnknownAndInvalidTokens() {
        assertThat(runTrace(adminFile, "never-sent")).contains("no gateway has a trace of this token");
        assertThat(runTrace(adminFile, "x".repeat(37))).contains("ValidationException", "36");
    }

    @Test
    void showsLatenciesAndBusyKeysOfTheCallersTables() {
        Path limitedFile = createKeyFile(Map.of("Rights", List.of("monitor", "get"), "TableNames", List.of("other")));
        var isReading = new AtomicBoolean(true);
        var reads = CompletableFuture.runAsync(() -> {
            while (isReading.get()) {
                client.callCluster(
                        "GetItem", Map.of("TableName", "accounts", "Key", Map.of("id", Map.of("S", MEMBER))));
            }
        });
        try {
            // The busy keys are those of the last complete window, so one of the next two has the reads.
            assertThat(IntStream.range(0, 30)
                            .mapToObj(_ -> runTrace(adminFile, "--seconds=1"))
                            .filter(output -> output.contains("accounts " + PRINTED_KEY))
                            .findFirst()
                            .orElseThrow())
                    .containsPattern("(?m)^GetItem +[0-9. ]+ accounts$");
            assertThat(runTrace(limitedFile, "--seconds=1"))
                    .contains("OPERATION")
                    .doesNotContain("accounts");
        } finally {
            isReading.set(false);
            reads.join();
        }
    }

    private static AdminClient.Response sendCheck(String token, String condition) throws Exception {
        var check = Map.of(
                "TableName", "accounts", "Key", Map.of("id", Map.of("S", MEMBER)), "ConditionExpression", condition);
        return client.sendRequest(
                cluster.getClusterFile().nodes().getFirst(),
                "TransactWriteItems",
                OperatorApi.MAPPER.writeValueAsBytes(
                        Map.of("ClientRequestToken", token, "TransactItems", List.of(Map.of("ConditionCheck", check)))),
                Duration.ofSeconds(8));
    }

    private static Path createKeyFile(Map<String, ?> request) {
        JsonNode key = client.callCluster("CreateAccessKey", request);
        String id = key.get("AccessKeyId").asString();
        Path path = directory.resolve(id + "/cluster.json");
        ClusterFile file = cluster.getClusterFile();
        new ClusterFile(
                        id,
                        key.get("SecretAccessKey").asString(),
                        file.region(),
                        file.caFile(),
                        null,
                        file.nodes(),
                        List.of())
                .write(path);
        return path;
    }

    private static String runTrace(Path clusterFile, String argument) {
        var output = new StringWriter();
        var writer = new PrintWriter(output, true);
        Main.createCommandLine().setOut(writer).setErr(writer).execute("trace", "--cluster=" + clusterFile, argument);
        return output.toString();
    }
}
