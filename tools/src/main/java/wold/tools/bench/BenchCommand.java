package wold.tools.bench;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;
import wold.item.ConflictMode;
import wold.tools.bench.driver.LoadPlan;
import wold.tools.bench.operations.HotReaders;
import wold.tools.bench.operations.OperationsRun;
import wold.tools.bench.report.Figures;
import wold.tools.bench.report.Report;
import wold.tools.bench.report.RunResult;
import wold.tools.cluster.ClusterFileOption;

/** The {@code bench} command: loads the tables, runs the purchase workload, audits it and prints the figures. */
@Command(
        name = "bench",
        description = "Run the purchase workload against a cluster and audit the result.",
        showDefaultValues = true,
        sortOptions = false)
@SuppressWarnings("NullAway.Init") // picocli assigns the fields.
public final class BenchCommand implements Callable<Integer> {
    @Mixin
    private ClusterFileOption cluster = new ClusterFileOption();

    @Mixin
    private WorkloadOptions workload = new WorkloadOptions();

    @Mixin
    private GeneratorOptions generator = new GeneratorOptions();

    @Option(
            names = "--conflict-mode",
            paramLabel = "exclusive|pipelined",
            defaultValue = "exclusive",
            description = "The conflict mode to set for the merchants' tables.")
    private ConflictMode conflictMode;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write a CSV row for every 100 ms.")
    private @Nullable Path timelineFile;

    @Option(names = "--label", paramLabel = "TEXT", description = "Conditions to print with the figures.")
    private @Nullable String label;

    @Option(names = "--json", description = "Print the report as one JSON object.")
    private boolean json;

    @Option(
            names = "--streams",
            description =
                    "Enable the streams of the accounts and events, consume them, and compare them with the tables.")
    private boolean hasStreams;

    @Option(
            names = "--index",
            paramLabel = "absent|active|backfill",
            description =
                    "The state of a global index of the events by merchant, which the audit compares with them. backfill adds it during the run.")
    private EventIndex.@Nullable Mode indexMode;

    @Spec
    private CommandSpec spec;

    @Override
    public Integer call() throws IOException {
        PrintWriter output = spec.commandLine().getOut();
        var progress = new ProgressPrinter(spec.commandLine().getErr());
        try {
            return runBenchmark(output, progress);
        } catch (BenchException e) {
            progress.printLine("bench: " + e.getMessage() + (e.getCause() == null ? "" : ": " + e.getCause()));
            return 1;
        } finally {
            output.flush();
        }
    }

    private int runBenchmark(PrintWriter output, ProgressPrinter progress) throws IOException {
        LoadPlan plan = workload.createPlan(generator.clientKind, generator.phaseEndSeconds);
        generator.checkOptions();
        if (hasStreams
                && (generator.getGenerator().count() > 1
                        || workload.variant == Variant.OPERATIONS
                        || workload.hotReaderCount > 0)) {
            throw new BenchException("--streams runs on one generator, without hot readers or --variant operations");
        }
        if (workload.variant == Variant.OPERATIONS && generator.getGenerator().count() > 1) {
            throw new BenchException("--variant operations runs on one generator");
        }
        if (indexMode != null
                && (generator.getGenerator().count() > 1 || plan.dataset().singleTable())) {
            throw new BenchException("--index runs on one generator, without --variant single-table");
        }
        if (timelineFile != null
                && !Files.isWritable(timelineFile.toAbsolutePath().resolveSibling(""))) {
            throw new BenchException("the directory of --timeline " + timelineFile + " is missing or not writable");
        }
        var report = new Report();
        try (var target = new Target(cluster.path, generator, plan.schedule().getPeakRate())) {
            addConditions(report, plan, target);
            var run = new BenchRun(target, plan, generator, progress);
            run.loadTables(conflictMode);
            if (indexMode != null) {
                run.eventIndex = new EventIndex(target.getClient(), plan.dataset(), indexMode);
            }
            if (generator.loadOnly) {
                return 0;
            }
            boolean isOperations = workload.variant == Variant.OPERATIONS;
            if (isOperations) {
                try (var operations =
                        new OperationsRun(target, workload.tablePrefix, workload.operationFilter, progress)) {
                    operations.measureOperations(report, workload.clientCount, workload.operationSeconds);
                }
            }
            int readerCount = isOperations && workload.hotReaderCount == 0
                    ? HotReaders.DEFAULT_CLIENT_COUNT
                    : workload.hotReaderCount;
            RunResult result = readerCount > 0
                    ? run.runWithHotReaders(report, readerCount)
                    : hasStreams ? run.runWithStreams(report, cluster.readFile()) : run.runPurchases();
            if (generator.getGenerator().index() > 0) {
                progress.printLine("bench: finished; generator 0 prints the audit and the figures");
                return 0;
            }
            List<String> failures = result.audit().listFailures(plan.dataset());
            if (!failures.isEmpty()) {
                output.println(formatFailures(failures));
                return 1;
            }
            if (run.eventIndex != null) {
                run.eventIndex.addFigures(report);
            }
            target.addDiskUsage(report.addLine("conditions"));

            if (!generator.phaseEndSeconds.isEmpty()) {
                Figures.addPhases(report, result.measurements().timeline(), plan.schedule(), generator.phaseEndSeconds);
            }
            Figures.addFigures(report, result, plan.schedule(), target.listSites());
            output.println(json ? report.formatJson() : report.formatText());
            if (timelineFile != null) {
                Files.writeString(
                        timelineFile,
                        result.measurements()
                                .timeline()
                                .formatCsv(
                                        run.getStartWallMillis(),
                                        plan.schedule().warmupMillis()));
            }
            return 0;
        }
    }

    private String formatFailures(List<String> failures) {
        return json
                ? JsonMapper.shared()
                        .writeValueAsString(Map.of("audit", Map.of("status", "failed", "failures", failures)))
                : "violation: " + String.join("\nviolation: ", failures) + "\naudit: status=failed";
    }

    private void addConditions(Report report, LoadPlan plan, Target target) {
        Report.Line line = report.addLine("conditions")
                .add("variant", workload.variant.toString())
                .add("seconds", workload.seconds)
                .add("conflict_mode", conflictMode.toString())
                .add("members", plan.dataset().memberCount())
                .add("merchants", plan.dataset().merchantCount())
                .add("hot_merchants", plan.mix().hotMerchantCount())
                .add("busy_merchant_rate", workload.busyPurchasesPerSecond)
                .add("key_type", workload.keyType.toString())
                .add("items", workload.fixedItemCount == 0 ? "mix" : workload.fixedItemCount)
                .add("item_bytes", workload.itemBytes == 0 ? "standard" : workload.itemBytes)
                .add("client", generator.clientKind.toString())
                .add("http", generator.isHttp2() ? "2" : "1.1")
                .add("generators", generator.getGenerator().count());
        target.addConditions(line);
        if (label != null) {
            line.add("label", label);
        }
    }
}
