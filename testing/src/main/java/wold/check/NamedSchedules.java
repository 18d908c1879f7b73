package wold.check;

import static wold.tools.bench.http.BlockingClient.sleepMillis;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import wold.history.RecordedOutcome;
import wold.history.RecordedOutcome.Status;
import wold.tools.bench.Parallel;
import wold.tools.cluster.ClusterFile.Node;

/** Short schedules for the failures that matter most. Site a holds the leaders at the start of each. */
record NamedSchedules(CheckRun run, ClusterFaultInjector faults, NodeInspector inspector) {
    private static final int STEP_MILLIS = 1500;
    private static final int STALE_MAJORITY_MILLIS = 4000;
    private static final int CRASH_CLIENT_COUNT = 64;
    private static final int CRASH_ITEM_COUNT = 8;
    private static final int MAX_CRASH_COUNT = 5;

    /** Leaves the last commits on site a alone. Sites b and c are a majority, and must still wait for it. */
    void runStaleMajority(boolean wipesDisks) {
        run.findings.requireEvidence(Promise.MINORITY_REFUSES);
        faults.isolateNodes("c");
        faults.copyDisks("b");
        checkMajorityCommits();
        run.audit.waitUntil(
                Promise.MINORITY_REFUSES,
                run.recoveryTimeout,
                () -> "a refusal by site c",
                () -> run.findings.getEvidenceCount(Promise.MINORITY_REFUSES) > 0);
        sleepMillis(STEP_MILLIS);
        faults.killNodes("a");
        faults.killNodes("b");
        long outageNanos = System.nanoTime();
        if (wipesDisks) {
            faults.wipeDisks("b");
        } else {
            faults.restoreDisks("b");
        }
        faults.healNetwork();
        faults.startNodes("b");
        inspector.waitUntilAnswering(faults.listNodes("b"));
        sleepMillis(STALE_MAJORITY_MILLIS);
        if (run.recorder.commits.hasCommitSince(outageNanos)) {
            run.findings.addViolation(Promise.DURABILITY, "sites b and c committed without the data of site a");
        }
        faults.startNodes("a");
    }

    /**
     * Kills every coordinator while transactions are prepared. Their items must become writable while site a is down
     * and before any token is resent. A token that then reads as committed was decided by recovery.
     */
    void runCoordinatorCrash() {
        for (int crashCount = 0; crashCount < MAX_CRASH_COUNT; crashCount++) {
            List<TrackedWrite> interrupted = interruptTransactions();
            run.audit.checkNotPending(interrupted.stream()
                    .flatMap(write -> write.listKeys().stream())
                    .toList());
            long recoveredCount = interrupted.stream()
                    .gather(Gatherers.mapConcurrent(CRASH_CLIENT_COUNT, this::describeToken))
                    .filter(outcome -> outcome == Status.COMMITTED)
                    .count();
            run.logStep("recovery committed %d of %d interrupted transactions; resend all"
                    .formatted(recoveredCount, interrupted.size()));
            Parallel.runTasks(
                    interrupted.size(),
                    CRASH_CLIENT_COUNT,
                    index -> run.workload.resolveWrite(interrupted.get((int) index)));
            checkMajorityCommits();
            faults.endFaults();
            if (recoveredCount > 0) {
                return;
            }
            inspector.waitUntilRecovered();
        }
        throw new FatalViolationException(
                Promise.NO_PENDING_ITEM, MAX_CRASH_COUNT + " crashes left no prepared transaction to recover");
    }

    /** Kills every node twice: as a crash of the processes, then as a reboot of the machines. */
    void runFullRestart() {
        faults.killNodes(ClusterFaultInjector.ALL);
        faults.startNodes(ClusterFaultInjector.ALL);
        run.audit.waitForCommits(run.recoveryTimeout);
        sleepMillis(STEP_MILLIS);
        faults.killNodes(ClusterFaultInjector.ALL);
        faults.deleteMarkers(ClusterFaultInjector.ALL);
        faults.startNodes(ClusterFaultInjector.ALL);
    }

    /** Requires commits on shards all over the key space while a fault is confined to one site. */
    void checkMajorityCommits() {
        long startNanos = System.nanoTime();
        run.audit.waitForCommits(run.recoveryTimeout);
        run.logProgress("the probe transactions committed in %.2f s".formatted((System.nanoTime() - startNanos) / 1e9));
        run.findings.addEvidence(Promise.MAJORITY_COMMITS, 1);
    }

    /** Keeps clients busy at site a, kills it, and returns each client's transaction that got no answer. */
    private List<TrackedWrite> interruptTransactions() {
        List<Node> nodes = faults.listNodes("a");
        Queue<TrackedWrite> interrupted = new ConcurrentLinkedQueue<>();
        var killed = new AtomicBoolean();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < CRASH_CLIENT_COUNT; index++) {
                // Staggered starts spread the clients over the protocol's phases.
                sleepMillis(1);
                executor.execute(() -> {
                    TrackedWrite write;
                    do {
                        write = run.writes.createCredits(Stream.generate(run.keys::createFreshKey)
                                .limit(CRASH_ITEM_COUNT)
                                .toList());
                    } while (run.recorder
                                    .sendWrite(NodeClients.drawElement(nodes), write)
                                    .isFinal()
                            && !killed.get());
                    interrupted.add(write);
                });
            }
            try {
                sleepMillis(STEP_MILLIS / 3);
                faults.killNodes("a");
            } finally {
                killed.set(true);
            }
        }
        return interrupted.stream().filter(write -> !write.hasOutcome().get()).toList();
    }

    private RecordedOutcome describeToken(TrackedWrite write) {
        return run.recorder.sendLookup(faults.listNodes("b").getFirst(), write, false);
    }
}
