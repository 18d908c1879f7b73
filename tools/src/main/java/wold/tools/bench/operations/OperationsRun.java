package wold.tools.bench.operations;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import wold.tools.bench.ProgressPrinter;
import wold.tools.bench.ResourceMonitor;
import wold.tools.bench.TableSetup;
import wold.tools.bench.Target;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.operations.ClosedLoop.Operation;
import wold.tools.bench.operations.SampleTable.IndexKind;
import wold.tools.bench.report.Report;

/** Measures each API operation alone, on temporary tables of small and of large items. */
public final class OperationsRun implements AutoCloseable {
    private static final int WARMUP_MILLIS = 2000;
    private static final int TABLE_READ_MILLIS = 500;
    private static final int TABLE_READ_CLIENT_COUNT = 16;
    private static final int FILL_CONCURRENCY = 256;
    private static final int TABLE_CHANGE_COUNT = 5;

    /** Large items saturate the nodes with fewer clients. */
    private static final int LARGE_CLIENT_DIVISOR = 16;

    private final Target target;
    private final BlockingClient client;
    private final ProgressPrinter progress;
    private final Pattern lineFilter;
    private final String namePrefix;
    private final SampleTable smallTable;
    private final SampleTable largeTable;
    private final List<SampleTable> indexedTables;

    /** Measures the throughput of an operation only if the name of its line contains a match of {@code lineFilter}. */
    public OperationsRun(Target target, String tablePrefix, Pattern lineFilter, ProgressPrinter progress) {
        this.lineFilter = lineFilter;
        this.target = target;
        this.progress = progress;
        client = target.getClient();
        namePrefix = tablePrefix + "bench_" + UUID.randomUUID().toString().substring(0, 8);
        smallTable = new SampleTable(namePrefix + "_small", "small", 200_000, 100, 4, IndexKind.NONE);
        indexedTables = List.of(
                new SampleTable(namePrefix + "_indexed", "indexed", 200_000, 100, 4, IndexKind.LOCAL),
                new SampleTable(namePrefix + "_global", "global", 200_000, 100, 4, IndexKind.GLOBAL));
        largeTable = new SampleTable(namePrefix + "_large", "large", 10_000, 16_384, 25, IndexKind.NONE);
    }

    /** Each operation starts with a share of {@code clientCount}, which a {@link ClientCountController} then adjusts. */
    public void measureOperations(Report report, int clientCount, int seconds) {
        int largeClientCount = Math.ceilDiv(clientCount, LARGE_CLIENT_DIVISOR);
        progress.printLine("operations: filling the tables " + namePrefix + "_*");
        smallTable.fillTable(client, FILL_CONCURRENCY);
        indexedTables.forEach(table -> table.fillTable(client, FILL_CONCURRENCY));
        largeTable.fillTable(client, FILL_CONCURRENCY / LARGE_CLIENT_DIVISOR);
        ResourceMonitor monitor = target.createMonitor();
        // Discarded, so that the first operation does not pay for the fill's checkpoints and for compiling shared code.
        measureOperation(new Report(), monitor, smallTable.listOperations().getFirst(), clientCount, 1);
        for (Operation operation : smallTable.listOperations()) {
            measureOperation(
                    report,
                    monitor,
                    operation,
                    Math.ceilDiv(clientCount, smallTable.getRequestWeight(operation)),
                    seconds);
        }
        for (SampleTable indexedTable : indexedTables) {
            for (Operation operation : indexedTable.listIndexOperations()) {
                measureOperation(
                        report,
                        monitor,
                        operation,
                        Math.ceilDiv(clientCount, indexedTable.getRequestWeight(operation)),
                        seconds);
            }
        }
        for (Operation operation : largeTable.listOperations()) {
            measureOperation(
                    report,
                    monitor,
                    operation,
                    Math.ceilDiv(largeClientCount, largeTable.getRequestWeight(operation)),
                    seconds);
        }
        for (String name : List.of("DescribeTransaction", "CancelTransaction")) {
            var operation = new Operation(
                    name,
                    "token",
                    _ -> Map.of("ClientRequestToken", UUID.randomUUID().toString()),
                    _ -> 0);
            measureOperation(report, monitor, operation, clientCount, seconds);
        }
        for (String name : List.of("DescribeTable", "DescribeTimeToLive", "ListTables")) {
            Object request = name.equals("ListTables") ? Map.of() : Map.of("TableName", smallTable.name());
            measureTableRead(report, new Operation(name, "table", _ -> request, _ -> 0));
        }
        measureTableChanges(report);
        monitor.startPeriod();
        BlockingClient.sleepMillis(1000);
        monitor.takeSample();
        report.addLine("op_idle").addDecimal("cores", monitor.getUsage().sumCpuSeconds(), 2);
    }

    private void measureOperation(
            Report report, ResourceMonitor monitor, Operation operation, int clientCount, int seconds) {
        if (!lineFilter.matcher(formatLineName(operation)).find()) {
            return;
        }
        progress.printLine("operations: " + operation.name() + ", " + operation.size());
        var loop = new ClosedLoop(client, operation, clientCount);
        var controller = new ClientCountController(clientCount);
        controlClients(loop, controller, WARMUP_MILLIS);
        monitor.startPeriod();
        loop.endWarmup();
        long startNanos = System.nanoTime();
        controlClients(loop, controller, 1000 * seconds);
        monitor.takeSample();
        double elapsedSeconds = (System.nanoTime() - startNanos) / 1e9;
        Report.Line line = report.addLine(formatLineName(operation));
        long successCount = loop.addFigures(line);
        double cpuSeconds = monitor.getUsage().sumCpuSeconds();
        line.addDecimal("cores", cpuSeconds / elapsedSeconds, 2)
                .addDecimal("cpu_us_per_request", 1e6 * cpuSeconds / successCount, 1);
        loop.stopClients();
    }

    private static String formatLineName(Operation operation) {
        return "op_" + operation.name() + "_" + operation.size();
    }

    private static void controlClients(ClosedLoop loop, ClientCountController controller, int durationMillis) {
        for (int millis = 0; millis < durationMillis; millis += ClientCountController.STEP_MILLIS) {
            BlockingClient.sleepMillis(ClientCountController.STEP_MILLIS);
            loop.setClientCount(controller.adjustClientCount(loop.endStep()));
        }
    }

    /** Applications seldom read table definitions, so only the latency is measured. */
    private void measureTableRead(Report report, Operation operation) {
        var loop = new ClosedLoop(client, operation, TABLE_READ_CLIENT_COUNT);
        BlockingClient.sleepMillis(TABLE_READ_MILLIS);
        loop.addFigures(report.addLine(formatLineName(operation)));
        loop.stopClients();
    }

    /** Table changes are rare and serialized, so only their latency is measured. */
    private void measureTableChanges(Report report) {
        var createMicros = new Histogram(3);
        var deleteMicros = new Histogram(3);
        for (int index = 0; index < TABLE_CHANGE_COUNT; index++) {
            String name = namePrefix + "_" + index;
            long startNanos = System.nanoTime();
            TableSetup.createTable(client, name, List.of("pk"), "S");
            long createdNanos = System.nanoTime();
            client.call("DeleteTable", Map.of("TableName", name));
            createMicros.recordValue((createdNanos - startNanos) / 1000);
            deleteMicros.recordValue((System.nanoTime() - createdNanos) / 1000);
        }
        report.addLine("op_CreateTable").addLatencies(createMicros);
        report.addLine("op_DeleteTable").addLatencies(deleteMicros);
    }

    @Override
    public void close() {
        for (SampleTable table : Stream.concat(Stream.of(smallTable, largeTable), indexedTables.stream())
                .toList()) {
            if (TableSetup.hasTable(client, table.name())) {
                client.call("DeleteTable", Map.of("TableName", table.name()));
            }
        }
    }
}
