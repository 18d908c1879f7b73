package wold.tools.bench.operations;

import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.HdrHistogram.Histogram;
import wold.tools.bench.Progress;
import wold.tools.bench.ResourceMonitor;
import wold.tools.bench.Tables;
import wold.tools.bench.Target;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.operations.ClosedLoop.Operation;
import wold.tools.bench.report.Report;

/** Measures each API operation alone, on temporary tables of small and of large items. */
public final class OperationsRun implements AutoCloseable {
    private static final int WARMUP_MILLIS = 1500;
    private static final int TABLE_CHANGE_COUNT = 10;

    /** Fewer clients send large requests, which keeps the bytes in flight below what the nodes admit. */
    private static final int LARGE_CLIENT_DIVISOR = 16;

    private final Target target;
    private final BlockingClient client;
    private final Progress progress;
    private final String namePrefix;
    private final SampleTable smallTable;
    private final SampleTable largeTable;

    public OperationsRun(Target target, String tablePrefix, Progress progress) {
        this.target = target;
        this.progress = progress;
        client = target.getClient();
        namePrefix = tablePrefix + "bench_" + UUID.randomUUID().toString().substring(0, 8);
        smallTable = new SampleTable(namePrefix + "_small", "small", 200_000, 100, 4);
        largeTable = new SampleTable(namePrefix + "_large", "large", 10_000, 16_384, 25);
    }

    public void measureOperations(Report report, int clientCount, int seconds) {
        int largeClientCount = Math.ceilDiv(clientCount, LARGE_CLIENT_DIVISOR);
        progress.printLine("operations: filling the tables " + namePrefix + "_*");
        smallTable.fillTable(client, clientCount);
        largeTable.fillTable(client, largeClientCount);
        ResourceMonitor monitor = target.createMonitor();
        for (Operation operation : smallTable.listOperations()) {
            measureOperation(report, monitor, operation, clientCount, seconds);
        }
        for (Operation operation : largeTable.listOperations()) {
            measureOperation(report, monitor, operation, largeClientCount, seconds);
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
            measureOperation(
                    report, monitor, new Operation(name, "table", _ -> request, _ -> 0), largeClientCount, seconds);
        }
        measureTableChanges(report);
        monitor.startPeriod();
        BlockingClient.sleepMillis(1000L * seconds);
        monitor.takeSample();
        report.addLine("op_idle").addDecimal("cores", monitor.getUsage().sumCpuSeconds() / seconds, 2);
    }

    private void measureOperation(
            Report report, ResourceMonitor monitor, Operation operation, int clientCount, int seconds) {
        progress.printLine("operations: " + operation.name() + ", " + operation.size());
        var loop = new ClosedLoop(client, operation, clientCount);
        BlockingClient.sleepMillis(WARMUP_MILLIS);
        monitor.startPeriod();
        loop.endWarmup();
        BlockingClient.sleepMillis(1000L * seconds);
        monitor.takeSample();
        Report.Line line = report.addLine("op_" + operation.name() + "_" + operation.size());
        long successCount = loop.addFigures(line);
        line.addDecimal("cpu_us_per_request", 1e6 * monitor.getUsage().sumCpuSeconds() / successCount, 1);
        loop.stopClients();
    }

    /** Table changes are rare and serialized, so only their latency is measured. */
    private void measureTableChanges(Report report) {
        var createMicros = new Histogram(3);
        var deleteMicros = new Histogram(3);
        for (int index = 0; index < TABLE_CHANGE_COUNT; index++) {
            String name = namePrefix + "_" + index;
            long startNanos = System.nanoTime();
            Tables.createTable(client, name, List.of("pk"), "S");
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
        for (SampleTable table : List.of(smallTable, largeTable)) {
            if (Tables.hasTable(client, table.name())) {
                client.call("DeleteTable", Map.of("TableName", table.name()));
            }
        }
    }
}
