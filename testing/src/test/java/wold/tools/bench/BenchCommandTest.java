package wold.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import wold.api.SmallCluster;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.workload.Dataset;
import wold.tools.bench.workload.HistoryRow;
import wold.tools.bench.workload.KeyType;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.NetworkProfile;

/** Runs short benchmarks against three real nodes with TLS. Asserts on the audit and on counts, never on speed. */
class BenchCommandTest {
    private static LocalCluster cluster;

    private record Run(int exitCode, String output, String progress) {
        JsonNode requireReport() {
            assertThat(exitCode).as(output + progress).isZero();
            JsonNode report = JsonMapper.shared().readTree(output);
            assertThat(report.at("/audit/status").asString()).isEqualTo("passed");
            assertThat(report.at("/outcomes/other_errors").asLong())
                    .as(progress)
                    .isZero();
            return report;
        }
    }

    @BeforeAll
    static void startCluster(@TempDir Path directory) {
        cluster = LocalCluster.start(
                directory,
                SmallCluster.createOptions().withProfile(NetworkProfile.NONE).withTls(true));
    }

    @AfterAll
    static void stopCluster() {
        cluster.close();
    }

    private static Run runBench(String options) {
        var output = new StringWriter();
        var progress = new StringWriter();
        String common = "--rate 100 --seconds 1 --warmup-seconds 0 --members 500 --load-concurrency 128 --json ";
        int exitCode = new CommandLine(new BenchCommand())
                .setOverwrittenOptionsAllowed(true)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(progress))
                .execute(Stream.concat(
                                Stream.of(
                                        "--cluster",
                                        cluster.getClusterFilePath().toString()),
                                Stream.of((common + options).split(" ")))
                        .toArray(String[]::new));
        return new Run(exitCode, output.toString(), progress.toString());
    }

    private static void useApi(Consumer<BlockingClient> action) throws IOException {
        try (var target = new Target(cluster.getClusterFilePath(), new GeneratorOptions(), 1)) {
            action.accept(target.getClient());
        }
    }

    @ParameterizedTest
    @CsvSource({
        "--variant single-table --client stock",
        "--key-type number --items 25 --rate 20 --history-rows 3 --statement-rate 20",
        "--key-type binary --item-bytes 2048 --history-rows 1 --statement-rate 20",
        "--rate 100 --busy-merchant-rate 30",
        "--variant single-counter --clients 5"
    })
    void passesTheAuditInEachShape(String options) {
        assertThat(runBench(options).requireReport().at("/audit/events").asLong())
                .isPositive();
    }

    @Test
    void reusesTablesAndThenFindsAnAlteredBalance() throws IOException {
        runBench("--table-prefix altered_").requireReport();
        Run second = runBench("--table-prefix altered_");
        second.requireReport();
        assertThat(second.progress()).contains("load: skipped");
        assertThat(runBench("--table-prefix altered_ --members 600").progress())
                .contains("is loaded with --members 500");
        useApi(client -> TableSetup.allowUpdatesWithoutId(client, "altered_accounts"));
        useApi(client -> client.call(
                "UpdateItem",
                Map.of(
                        "TableName",
                        "altered_accounts",
                        "Key",
                        Map.of("member_id", Map.of("S", "member-0000000007")),
                        "UpdateExpression",
                        "ADD balance :points",
                        "ExpressionAttributeValues",
                        Map.of(":points", Map.of("N", "3")))));
        Run third = runBench("--table-prefix altered_");
        assertThat(third.exitCode()).isEqualTo(1);
        assertThat(third.output())
                .contains("member 7: balance minus event rows is +3")
                .doesNotContain("goodput");
    }

    @Test
    void refusesATableThatItDidNotCreate() throws IOException {
        useApi(client -> TableSetup.createTable(client, "foreign_accounts", List.of("member_id"), "S"));
        Run run = runBench("--table-prefix foreign_");
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(run.progress()).contains("table foreign_accounts exists and the benchmark did not create it");
    }

    @Test
    void mergesTheResultsOfTwoGenerators(@TempDir Path directory) throws IOException {
        String options = "--table-prefix shared_ --run-id merge --generator ";
        var second =
                CompletableFuture.supplyAsync(() -> runBench(options + "1/2 --site c"), Thread::startVirtualThread);
        Path timeline = directory.resolve("timeline.csv");
        JsonNode report =
                runBench(options + "0/2 --site a --timeline " + timeline).requireReport();
        assertThat(second.join().exitCode()).isZero();
        assertThat(report.at("/site_c/count").asLong()).isPositive();
        assertThat(report.has("site_b")).isFalse();
        assertThat(report.at("/server/sampled_nodes").asInt()).isEqualTo(3);
        assertThat(Files.readAllLines(timeline)).hasSizeGreaterThan(10);
        assertThat(runBench(options + "1/2").progress()).contains("has already run");
    }

    @Test
    void sumsResultsAndHistoryOverATreeOfGenerators() {
        String options = "--table-prefix tree_ --run-id tree --history-rows 6 --threads 1 --connections 1 --generator ";
        List<CompletableFuture<Run>> others = IntStream.range(1, 7)
                .mapToObj(index -> CompletableFuture.supplyAsync(
                        () -> runBench(options + index + "/7 --site " + (index == 6 ? "c" : "a")),
                        Thread::startVirtualThread))
                .toList();
        JsonNode report = runBench(options + "0/7 --site a").requireReport();
        assertThat(others)
                .allSatisfy(other -> assertThat(other.join().exitCode()).isZero());
        assertThat(report.at("/audit/history_rows").asLong()).isEqualTo(3000);
    }

    @Test
    void findsAnAlteredAndAMissingHistoryRow() throws IOException {
        String options = "--table-prefix history_ --history-rows 7";
        JsonNode report = runBench(options + " --statement-rate 100").requireReport();
        assertThat(report.at("/statements/count").asLong()).isPositive();

        var dataset = new Dataset("history_", 500, 500, false, KeyType.STRING, 0, 7);
        Map<String, Object> sampledTime = Map.of("N", Long.toString(HistoryRow.SAMPLE_START_MILLIS));
        useApi(client -> client.call(
                "UpdateItem",
                Map.of(
                        "TableName",
                        "history_events",
                        "Key",
                        createHistoryKey(dataset, 9),
                        "UpdateExpression",
                        "SET created_at = :time",
                        "ExpressionAttributeValues",
                        Map.of(":time", sampledTime))));
        assertThat(runBench(options).output()).contains("member 9 has a history row that was not loaded");

        useApi(client -> Parallel.runTasks(
                500,
                32,
                member -> client.call(
                        "DeleteItem",
                        Map.of("TableName", "history_events", "Key", createHistoryKey(dataset, (int) member)))));
        assertThat(runBench(options + " --statement-rate 100").output())
                .contains("expected 3500 history rows, found 3000", "has 6 history rows, expected 7");
    }

    private static Map<String, Object> createHistoryKey(Dataset dataset, int member) {
        HistoryRow row = HistoryRow.createRow(dataset, member, 0);
        return Map.of(
                "member_id",
                Map.of("S", "member-%010d".formatted(member)),
                "event_id",
                Map.of("S", new UUID(row.eventIdHigh(), row.eventIdLow()).toString()));
    }

    @ParameterizedTest
    @CsvSource({
        "--phases 5,--phases",
        "--rate 0,--rate must be",
        "--items 3,--items",
        "--statement-rate 101,--statement-rate",
        "--variant single-table --history-rows 1,has no event table",
        "--generator 2/2,--generator must be",
        "--generator 0/2,--run-id",
        "--site z,--site must be",
        "--http 3,--http must be",
        "--table-prefix a/b,--table-prefix must be"
    })
    void namesAnInvalidOption(String options, String expectedText) {
        Run run = runBench(options);
        assertThat(run.exitCode()).isEqualTo(1);
        assertThat(run.progress()).contains(expectedText);
    }
}
