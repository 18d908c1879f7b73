package wold.check;

import static wold.tools.bench.http.BlockingClient.sleepMillis;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterOptions;

/** Exits with 1 if a promise is violated or the run did not exercise one that it should have. */
@Command(
        name = "wold check",
        showDefaultValues = true,
        sortOptions = false,
        description = "Records clients under load while real nodes fail, and checks the record against every promise.")
public final class CheckCommand implements Callable<Integer> {
    private enum Schedule {
        RANDOM,
        OLD_DISK,
        EMPTY_DISK,
        COORDINATOR_CRASH,
        FULL_RESTART;

        /** Returns the name on the command line, which picocli also accepts. */
        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT).replace('_', '-');
        }
    }

    private interface Steps {
        void runSteps() throws InterruptedException;
    }

    private static final int WARMUP_MILLIS = 2000;
    private static final int MAX_RATE = 100_000;
    private static final int NODE_MEMORY_MIB = 1024;
    private static final int PORT_COUNT = 100;

    @Option(names = "--schedule", description = "The faults: ${COMPLETION-CANDIDATES}.")
    private Schedule schedule = Schedule.RANDOM;

    @Option(names = "--seed", description = "Fixes the order and targets of the random schedule.")
    private long seed = 1;

    @Option(names = "--seconds", description = "The duration of the random schedule, or of the load with --cluster.")
    private int durationSeconds = 120;

    @Option(names = "--rate", description = "Operations started per second.")
    private int ratePerSecond = 500;

    @Option(
            names = "--conflict-mode",
            description = "${COMPLETION-CANDIDATES}. mixed: one table is exclusive, and the other changes under load.")
    private ConflictModeChanger.Plan conflictModePlan = ConflictModeChanger.Plan.MIXED;

    @Option(names = "--cluster", description = "The cluster.json of a running cluster. No faults are injected.")
    private @Nullable Path clusterFile;

    @Option(names = "--replay-age", description = "Resends every tenth token at this age in seconds; 0 for none.")
    private int replayAgeSeconds;

    @Option(
            names = "--recovery-timeout",
            description = "The seconds to wait for the cluster to recover. Default: 90, or 900 with --cluster.")
    private @Nullable Integer recoveryTimeoutSeconds;

    @Option(names = "--nodes-per-site", description = "The size of the local cluster.")
    private int nodesPerSite = 2;

    @Option(names = "--loops", description = "Event loops per local node.")
    private int loopCount = 2;

    @Option(
            names = "--shards",
            description = "The initial shards of the local cluster. The random schedule splits some.")
    private int shardCount = 64;

    @Option(names = "--base-port", description = "The first port of the local cluster. Default: a free range.")
    private @Nullable Integer basePort;

    @Option(names = "--directory", description = "Where to create the run's directory, which a failed run keeps.")
    private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    @SuppressWarnings("UnusedVariable") // Read by picocli.
    private boolean showsHelp;

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    private CommandSpec spec;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new CheckCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        validateOptions();
        try {
            ClusterFile cluster = clusterFile == null ? null : ClusterFile.read(clusterFile);
            if (cluster != null && cluster.nodes().isEmpty()) {
                throw new CommandException(clusterFile + " lists no nodes");
            }
            Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), "wold-check-");
            if (cluster == null ? checkLocalCluster(directory) : checkRunningCluster(cluster, directory)) {
                ClusterFaultInjector.deleteTree(directory);
                return 0;
            }
            spec.commandLine().getOut().println("evidence: " + directory);
        } catch (CommandException exception) {
            spec.commandLine().getErr().println("wold: " + exception.getMessage());
        }
        return 1;
    }

    private void validateOptions() {
        String problem = null;
        if (durationSeconds < 1
                || nodesPerSite < 1
                || loopCount < 1
                || getRecoveryTimeout().toSeconds() < 1) {
            problem = "--seconds, --nodes-per-site, --loops and --recovery-timeout must be positive";
        } else if (ratePerSecond < 1 || ratePerSecond > MAX_RATE) {
            problem = "--rate must be from 1 to " + MAX_RATE + ", got " + ratePerSecond;
        } else if (replayAgeSeconds < 0 || replayAgeSeconds >= TrackedWrite.MAX_RESEND_AGE_SECONDS) {
            problem = "--replay-age must be from 0 to %d, got %d"
                    .formatted(TrackedWrite.MAX_RESEND_AGE_SECONDS - 1, replayAgeSeconds);
        } else if (clusterFile != null && spec.commandLine().getParseResult().hasMatchedOption("--schedule")) {
            problem = "--schedule needs a local cluster, so it cannot be combined with --cluster";
        }
        if (problem != null) {
            throw new ParameterException(spec.commandLine(), problem);
        }
    }

    private boolean checkRunningCluster(ClusterFile cluster, Path directory) throws IOException, InterruptedException {
        try (CheckRun run = createRun(cluster)) {
            run.startLoad(ratePerSecond, conflictModePlan);
            run.globalIndexes.startChanges();
            recordFailure(run, () -> {
                Thread.sleep(Duration.ofSeconds(durationSeconds));
                run.finishLoad();
            });
            return reportRun(run, directory);
        }
    }

    private boolean checkLocalCluster(Path directory) throws IOException, InterruptedException {
        LocalClusterOptions options = LocalClusterOptions.DEFAULT
                .withBasePort(basePort == null ? FreePorts.findRange(PORT_COUNT) : basePort)
                .withNodesPerSite(nodesPerSite)
                .withLoopCount(loopCount)
                .withShardCount(shardCount)
                .withMemoryMib(NODE_MEMORY_MIB);
        LocalCluster cluster = LocalCluster.create(directory, options);
        // The nodes run in their own sessions, so they would outlive an interrupted command.
        var shutdownHook = new Thread(cluster::close);
        Runtime.getRuntime().addShutdownHook(shutdownHook);
        try (cluster;
                CheckRun run = createRun(cluster.getClusterFile())) {
            cluster.startNodes(false);
            var inspector = new NodeInspector(cluster, run);
            recordFailure(
                    run, () -> runSchedule(new NamedSchedules(run, new ClusterFaultInjector(cluster, run), inspector)));
            cluster.stop();
            inspector.checkLogs();
            return reportRun(run, directory);
        } finally {
            Runtime.getRuntime().removeShutdownHook(shutdownHook);
        }
    }

    private void runSchedule(NamedSchedules schedules) throws InterruptedException {
        CheckRun run = schedules.run();
        schedules.inspector().waitUntilRecovered();
        run.startLoad(ratePerSecond, conflictModePlan);
        sleepMillis(WARMUP_MILLIS);
        switch (schedule) {
            case RANDOM -> {
                run.globalIndexes.startChanges();
                new RandomSchedule(schedules, seed).runEpisodes(Duration.ofSeconds(durationSeconds));
            }
            case OLD_DISK -> schedules.runStaleMajority(false);
            case EMPTY_DISK -> schedules.runStaleMajority(true);
            case COORDINATOR_CRASH -> schedules.runCoordinatorCrash();
            case FULL_RESTART -> schedules.runFullRestart();
        }
        schedules.inspector().waitUntilRecovered();
        run.finishLoad();
        schedules.inspector().waitUntilNothingPending();
        // Leaders answer all reads, so only a failover shows what the other replicas hold.
        schedules.faults().killNodes("a");
        run.audit.readAllItems(run.recoveryTimeout);
    }

    private CheckRun createRun(ClusterFile cluster) {
        return new CheckRun(
                cluster,
                Duration.ofSeconds(replayAgeSeconds),
                getRecoveryTimeout(),
                spec.commandLine().getErr());
    }

    private Duration getRecoveryTimeout() {
        int defaultSeconds = clusterFile == null ? 90 : 900;
        return Duration.ofSeconds(recoveryTimeoutSeconds == null ? defaultSeconds : recoveryTimeoutSeconds);
    }

    /** Turns a failed step into a violation, so that the history up to it is still checked. */
    private static void recordFailure(CheckRun run, Steps steps) throws InterruptedException {
        try {
            steps.runSteps();
        } catch (FatalViolationException exception) {
            run.findings.addViolation(exception.promise, String.valueOf(exception.getMessage()));
        } catch (CommandException | UncheckedIOException exception) {
            run.findings.addViolation(Promise.NO_ERROR, "a step failed: " + exception.getMessage());
        }
    }

    private boolean reportRun(CheckRun run, Path directory) throws IOException {
        spec.commandLine().getOut().append(run.checkHistory()).flush();
        if (!run.findings.isPassed()) {
            run.writeEvidence(directory);
        }
        return run.findings.isPassed();
    }
}
