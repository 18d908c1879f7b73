package wold.tools.bench;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.security.SecureRandom;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.item.ConflictMode;
import wold.tools.bench.audit.Audit;
import wold.tools.bench.audit.AuditScanner;
import wold.tools.bench.audit.StreamAudit;
import wold.tools.bench.driver.LoadPlan;
import wold.tools.bench.driver.LoadRun;
import wold.tools.bench.http.BlockingClient;
import wold.tools.bench.operations.HotReaders;
import wold.tools.bench.report.Figures;
import wold.tools.bench.report.Measurements;
import wold.tools.bench.report.Report;
import wold.tools.bench.report.ResourceUsage;
import wold.tools.bench.report.RunResult;
import wold.tools.bench.workload.Schedule;
import wold.tools.cluster.ClusterFile;

/** The phases of one generator's run: load, common start, purchases, audit scan, exchange of results. */
final class BenchRun {
    private static final int SAMPLE_INTERVAL_MILLIS = 1000;
    private static final int PROGRESS_LINE_COUNT = 20;

    private final Target target;
    private final LoadPlan plan;
    private final GeneratorOptions options;
    private final Generator generator;
    private final ProgressPrinter progress;
    private final ControlTable controlTable;
    private final Rendezvous rendezvous;
    private final Loader loader;
    private long startWallMillis;
    private @Nullable StreamAudit streamAudit;

    @Nullable
    EventIndex eventIndex;

    BenchRun(Target target, LoadPlan plan, GeneratorOptions options, ProgressPrinter progress) {
        this.target = target;
        this.plan = plan;
        this.options = options;
        this.progress = progress;
        generator = options.getGenerator();
        controlTable = new ControlTable(target.getClient(), plan.dataset().tablePrefix());
        loader = new Loader(target, controlTable, plan.dataset());
        rendezvous = new Rendezvous(
                controlTable, Objects.requireNonNullElse(options.runId, ""), generator, options.barrierSeconds);
    }

    /** Joins the other generators and loads the tables. Precedes a run. */
    void loadTables(ConflictMode conflictMode) {
        rendezvous.joinRun(plan + ", " + conflictMode + ", load only " + options.loadOnly);
        try {
            loader.loadDataset(rendezvous, generator, options.loadConcurrency, conflictMode, progress);

        } catch (BenchException e) {
            rendezvous.reportFailure(e);
            throw e;
        }
    }

    /** Returns the result of all generators on generator 0, and this generator's part on the others. */
    RunResult runPurchases() {
        return runPhases(() -> () -> {});
    }

    /** Runs the purchases beside readers of the hot items, whose figures it adds to {@code report}. */
    RunResult runWithHotReaders(Report report, int readerCount) {
        return runPhases(() -> {
            var readers = new HotReaders(target.getClient(), plan, readerCount);
            return () -> readers.stopReaders(report);
        });
    }

    /** Runs the purchases beside a consumer of their streams, whose figures it adds to {@code report}. */
    RunResult runWithStreams(Report report, ClusterFile cluster) {
        try (var audit = new StreamAudit(cluster, plan.dataset())) {
            streamAudit = audit;
            RunResult result = runPurchases();
            audit.addFigures(report);
            return result;
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new BenchException("interrupted while opening the streams", e);
        }
    }

    long getStartWallMillis() {
        return startWallMillis;
    }

    /** {@code sideLoad} starts further load for the measured period, and returns the action that stops it. */
    private RunResult runPhases(Supplier<Runnable> sideLoad) {
        try {
            int runTag = agreeOnStart();
            if (streamAudit != null) {
                streamAudit.startConsumer(
                        runTag, startWallMillis + plan.schedule().warmupMillis());
            }
            RunResult result = rendezvous.gatherResults("measurements", generateLoad(runTag, sideLoad));
            if (generator.index() == 0 && generator.count() > 1) {
                // The scan of a large cluster can fail, and these figures would be lost with it.
                var report = new Report();
                Figures.addPhases(report, result.measurements().timeline(), plan.schedule(), options.phaseEndSeconds);
                report.formatText().lines().forEach(line -> progress.printLine("not yet audited: " + line));
            }
            rendezvous.awaitAll("drained");
            return result.merge(rendezvous.gatherResults("scan", scanTables(runTag)));
        } catch (BenchException e) {
            rendezvous.reportFailure(e);
            throw e;
        }
    }

    private RunResult scanTables(int runTag) {
        try (ShardClients shards = target.connectToReplicas(ShardClients.Role.LEADER);
                ProgressPrinter.Step step = progress.startStep("scan")) {
            int concurrency = Math.ceilDiv(options.loadConcurrency, 8);
            if (streamAudit != null) {
                streamAudit.awaitConsumer();
            }
            Audit scanned =
                    AuditScanner.scanTables(shards, plan.dataset(), runTag, concurrency, step::addItems, streamAudit);
            if (streamAudit != null) {
                streamAudit.compareScan(scanned);
            }
            if (eventIndex != null && eventIndex.awaitBackfill()) {
                AuditScanner.compareEventIndex(shards, plan.dataset(), runTag, concurrency, EventIndex.NAME, scanned);
            }
            return new RunResult(
                    Measurements.createEmpty(target.listSites().size()), scanned, new ResourceUsage(Map.of(), 0, 0, 0));
        }
    }

    /** Sets the start time, no earlier than any generator's {@code --start-at}, and returns the common run tag. */
    private int agreeOnStart() {
        long leadMillis = generator.count() > 1 ? 2000 + 4L * rendezvous.getPollMillis() : 100;
        String[] decision = rendezvous
                .agreeOnValue("ready", Long.toString(1000 * options.startAtSeconds), earliestTimes -> {
                    long earliestMillis = earliestTimes.stream()
                            .mapToLong(Long::parseLong)
                            .max()
                            .orElseThrow();
                    return Math.max(earliestMillis, System.currentTimeMillis() + leadMillis) + " "
                            + new SecureRandom().nextInt(1 << 24);
                })
                .split(" ", -1);
        startWallMillis = Long.parseLong(decision[0]);
        return Integer.parseInt(decision[1]);
    }

    private RunResult generateLoad(int runTag, Supplier<Runnable> sideLoad) {
        Schedule schedule = plan.schedule();
        long startNanos = System.nanoTime() + MILLISECONDS.toNanos(startWallMillis - System.currentTimeMillis());
        progress.printLine("run: warm-up from unix_ms=%d, measurement from unix_ms=%d"
                .formatted(startWallMillis, startWallMillis + schedule.warmupMillis()));
        Measurements measurements = Measurements.createEmpty(target.listSites().size());
        Audit audit = Audit.createEmpty();
        try (var load = new LoadRun(target.getLoadSource(), plan, runTag, startNanos)) {
            ResourceMonitor monitor = target.createMonitor();
            // The first sample opens connections and loads classes, so it is taken early and discarded.
            monitor.takeSample();
            followLoad(load, startNanos, 0, schedule.warmupMillis(), () -> {});
            monitor.startPeriod();
            Runnable stopSideLoad = sideLoad.get();
            if (eventIndex != null) {
                eventIndex.startMeasurement();
            }
            followLoad(load, startNanos, schedule.warmupMillis(), schedule.getEndMillis(), monitor::takeSample);
            ResourceUsage usage = monitor.getUsage();
            stopSideLoad.run();
            load.collectResults(options.waitSeconds, measurements, audit);
            return new RunResult(measurements, audit, usage);
        }
    }

    /** Prints progress, and calls {@code sampler} at the end of each second, until {@code endMillis}. */
    private void followLoad(LoadRun load, long startNanos, long startMillis, long endMillis, Runnable sampler) {
        long lineMillis = 1000 * Math.max(2, plan.schedule().getEndMillis() / 1000 / PROGRESS_LINE_COUNT);
        sleepUntil(startNanos, startMillis);
        for (long timeMillis = startMillis + SAMPLE_INTERVAL_MILLIS;
                timeMillis <= endMillis;
                timeMillis += SAMPLE_INTERVAL_MILLIS) {
            sleepUntil(startNanos, timeMillis);
            sampler.run();
            if ((timeMillis - startMillis) % lineMillis == 0) {
                progress.printLine("%s %d s: %s"
                        .formatted(
                                endMillis == plan.schedule().getEndMillis() ? "run" : "warm-up",
                                (timeMillis - startMillis) / 1000,
                                load.describeProgress(timeMillis - lineMillis, timeMillis)));
            }
        }
    }

    private static void sleepUntil(long startNanos, long timeMillis) {
        BlockingClient.sleepMillis(Math.max(0, timeMillis - NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }
}
