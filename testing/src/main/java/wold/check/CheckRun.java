package wold.check;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import wold.history.HistoryChecker;
import wold.history.Violation;
import wold.tools.bench.BenchException;
import wold.tools.bench.Parallel;
import wold.tools.bench.TableSetup;
import wold.tools.bench.http.BlockingClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;

/** One run against any cluster: two new tables, the recorded load, the final audit and the summary. */
final class CheckRun implements AutoCloseable {
    private static final int CREATE_TABLE_ATTEMPTS = 20;
    private static final int REPLAY_CONCURRENCY = 64;
    private static final long MARK_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(5);

    final Findings findings = new Findings();
    final KeySpace keys = new KeySpace();
    final NodeClients clients;
    final Recorder recorder;
    final WriteFactory writes;
    final Workload workload;
    final GlobalIndexChanger globalIndexes;
    final FinalStateAudit audit;
    final Duration recoveryTimeout;

    private final ConflictModeChanger conflictModes;
    private final PrintWriter progress;
    private final long startNanos = System.nanoTime();
    private final NavigableMap<Long, String> stepByNanos = new TreeMap<>();
    private CommitTimeline.Gap longestGap = new CommitTimeline.Gap(startNanos, 0);
    private boolean hasFinalState;
    /** Someone else may inject faults into a cluster that this process did not start. */
    private long firstFaultNanos = startNanos;

    /** {@code replayAge} is zero for no timed replays. */
    CheckRun(ClusterFile cluster, Duration replayAge, Duration recoveryTimeout, PrintWriter progress) {
        this.recoveryTimeout = recoveryTimeout;
        this.progress = progress;
        clients = new NodeClients(cluster);
        recorder = new Recorder(clients, new Requests("check-" + UUID.randomUUID()), findings);
        writes = new WriteFactory(keys, recorder);
        globalIndexes = new GlobalIndexChanger(clients, recorder, findings, this::logProgress);
        workload = new Workload(clients, recorder, keys, writes, findings, globalIndexes, replayAge.toMillis());
        audit = new FinalStateAudit(clients, recorder, keys, writes, findings, this::logProgress);
        conflictModes = new ConflictModeChanger(clients, recorder.requests.listTableNames(), this::logProgress);
        if (!replayAge.isZero()) {
            findings.requireEvidence(Promise.TOKEN_WINDOW);
        }
        stepByNanos.put(startNanos, "start");
    }

    /** Prints a step, and remembers it as a possible cause of the longest gap. */
    synchronized void logStep(String step) {
        stepByNanos.put(System.nanoTime(), step);
        logProgress(step);
    }

    synchronized void expectLoggedFaults() {
        firstFaultNanos = Long.MAX_VALUE;
    }

    synchronized void logFault(String step) {
        firstFaultNanos = Math.min(firstFaultNanos, System.nanoTime());
        logStep(step);
    }

    /** Prints the time of day, which node logs share, and the monotonic time, which the history uses. */
    void logProgress(String text) {
        progress.printf(
                "%1$tT.%1$tL nanos=%2$d commits=%3$d %4$s%n",
                LocalTime.now(ZoneId.systemDefault()),
                System.nanoTime(),
                findings.getEvidenceCount(Promise.DURABILITY),
                text);
        progress.flush();
    }

    void startLoad(int ratePerSecond, ConflictModeChanger.Plan conflictModePlan) {
        recorder.requests.listTableNames().forEach(this::createTable);
        audit.waitForCommits(recoveryTimeout);
        conflictModes.startPlan(conflictModePlan);
        logStep("start the load on tables " + recorder.requests.listTableNames());
        recorder.commits.takeLongestGap(System.nanoTime());
        workload.startLoad(ratePerSecond);
    }

    /** Stops the load, waits for the cluster, and audits the final state. */
    void finishLoad() throws InterruptedException {
        audit.waitUntil(
                Promise.GLOBAL_INDEXES,
                recoveryTimeout,
                () -> "a backfill under load, and a read of its index",
                globalIndexes::finishBackfill);
        logStep("stop the load");
        workload.stopLoad();
        conflictModes.stopChanges();
        globalIndexes.stopChanges();
        longestGap = recorder.commits.takeLongestGap(System.nanoTime());
        if (!workload.awaitOperations(recoveryTimeout.toSeconds())) {
            throw new FatalViolationException(
                    Promise.MAJORITY_COMMITS, "tokens have no outcome after " + recoveryTimeout.toSeconds() + " s");
        }
        audit.waitForCommits(recoveryTimeout);
        logStep("audit");
        List<TrackedWrite> sample = workload.sampleWrites();
        Parallel.runTasks(sample.size(), REPLAY_CONCURRENCY, index -> workload.resolveWrite(sample.get((int) index)));
        audit.checkNotPending(keys.listKeys());
        audit.readAllItems(recoveryTimeout);
        for (int tableIndex = 0; tableIndex < KeySpace.TABLE_COUNT; tableIndex++) {
            audit.scanTable(tableIndex, recoveryTimeout);
        }
        hasFinalState = true;
    }

    /** Checks the history and returns the summary. */
    String checkHistory() {
        workload.close();
        long windowNanos = TimeUnit.SECONDS.toNanos(TrackedWrite.TOKEN_WINDOW_SECONDS);
        var limits = new HistoryChecker.Limits(windowNanos, _ -> MARK_RETENTION_NANOS, firstFaultNanos);
        for (var violation : HistoryChecker.findViolations(recorder.listEvents(), limits)) {
            // A run that ended early has already failed, and has not read back its last writes.
            if (hasFinalState || violation.rule() != Violation.Rule.NO_LOST_WRITE) {
                findings.addViolation(Promise.findByRule(violation.rule()), violation.message());
            }
        }
        String step = Objects.requireNonNull(
                        stepByNanos.floorEntry(longestGap.startNanos() + longestGap.lengthNanos() / 2))
                .getValue();
        return findings.formatSummary()
                + "longest gap without a commit: %.2f s, after \"%s\"%nresult: %s%n"
                        .formatted(longestGap.lengthNanos() / 1e9, step, findings.isPassed() ? "passed" : "FAILED");
    }

    void writeEvidence(Path directory) throws IOException {
        Files.write(directory.resolve("violations.txt"), findings.listViolations());
        try (var writer = new PrintWriter(Files.newBufferedWriter(directory.resolve("history.txt")))) {
            recorder.listEvents().forEach(writer::println);
        }
    }

    private void createTable(String name) {
        Map<String, Object> request = TableSetup.describeSchema(name, List.of("pk", "sk"), "S");
        boolean hasIndexes = recorder.requests.listTableNames().indexOf(name) == CheckedIndex.TABLE_INDEX;
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                BlockingClient client = clients.getClient(clients.drawNode());
                TableSetup.createTable(client, hasIndexes ? CheckedIndex.addIndexes(request) : request);
                TableSetup.allowUpdatesWithoutId(client, name);
                return;
            } catch (BenchException exception) {
                if (attemptCount == CREATE_TABLE_ATTEMPTS) {
                    throw new CommandException("cannot create the table: " + exception.getMessage(), exception);
                }
            }
        }
    }

    @Override
    public void close() {
        conflictModes.stopChanges();
        globalIndexes.stopChanges();
        workload.close();
        clients.close();
    }
}
