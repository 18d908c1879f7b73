package wold.simulation;

import java.io.PrintWriter;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a range of seeds, and exits with 1 if any of them fails. */
@Command(
        name = "simulate",
        mixinStandardHelpOptions = true,
        showDefaultValues = true,
        description =
                "Runs the production node under simulated faults, and checks every promise. A seed replays exactly.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int MAX_SUMMARY_LENGTH = 240;
    private static final long PROGRESS_INTERVAL = 10_000;

    @Option(names = "--first-seed", description = "The first seed.")
    private long firstSeed = 1;

    @Option(names = "--seeds", description = "The number of consecutive seeds.")
    private long seedCount = 1;

    @Option(names = "--threads", description = "The number of seeds that run at once.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--max-failures", description = "Starts no further seed after this many failures.")
    private int maxFailureCount = 100;

    @Option(names = "--trace", description = "Prints every message, fault and client call of a single seed.")
    private boolean tracing;

    @Option(names = "--no-coverage", description = "Omits the coverage counts.")
    private boolean omitsCoverage;

    @Spec
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    private CommandSpec spec;

    private final AtomicLong startedCount = new AtomicLong();
    private final Map<String, Long> coverage = new TreeMap<>();
    private long finishedCount;
    private long failureCount;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws InterruptedException, ExecutionException {
        if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1 || (tracing && seedCount > 1)) {
            throw new ParameterException(
                    spec.commandLine(),
                    "--seeds, --threads and --max-failures must be positive, and --trace needs --seeds 1");
        }
        System.setProperty("org.slf4j.simpleLogger.log.wold", tracing ? "debug" : "off");
        System.setProperty("org.slf4j.simpleLogger.log.Audit", "off");
        System.setProperty("org.slf4j.simpleLogger.logFile", "System.out");
        long startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            for (Future<?> worker : Stream.generate(() -> executor.submit(this::runSeeds))
                    .limit(threadCount)
                    .toList()) {
                worker.get();
            }
        }
        PrintWriter output = spec.commandLine().getOut();
        if (!omitsCoverage) {
            coverage.forEach((name, count) -> output.printf("%,14d %s%n", count, name));
        }
        output.printf(
                "%d seeds, %d failed, %.1f s%n", finishedCount, failureCount, (System.nanoTime() - startNanos) / 1e9);
        return failureCount == 0 ? 0 : 1;
    }

    private void runSeeds() {
        long offset = startedCount.getAndIncrement();
        while (offset < seedCount
                && recordReport(SeedRunner.runSeed(firstSeed + offset, tracing ? System.out : null))) {
            offset = startedCount.getAndIncrement();
        }
    }

    /** Returns whether to go on. */
    private synchronized boolean recordReport(SeedRunner.Report report) {
        PrintWriter output = spec.commandLine().getOut();
        report.coverage().forEach((name, count) -> coverage.merge(name, count, Long::sum));
        Throwable failure = report.failure();
        if (failure != null) {
            failureCount++;
            String summary = String.valueOf(failure.getMessage()).replace('\n', ' ');
            output.printf("seed %d failed: %." + MAX_SUMMARY_LENGTH + "s%n", report.seed(), summary);
            if (seedCount == 1) {
                failure.printStackTrace(output);
            }
        }
        if (++finishedCount % PROGRESS_INTERVAL == 0) {
            output.printf("%d of %d seeds done%n", finishedCount, seedCount);
        }
        return failureCount < maxFailureCount;
    }
}
