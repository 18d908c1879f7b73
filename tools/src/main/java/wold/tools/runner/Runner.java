package wold.tools.runner;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import wold.gateway.api.backup.RunnerRequests;
import wold.metadata.BackupJob.State;
import wold.node.backup.RunnerStart;
import wold.tools.archive.ArchiveOptions;
import wold.tools.archive.Archiver;
import wold.tools.backup.ClusterClient;
import wold.tools.cluster.CommandException;

/** The process that runs a cluster's continuous backup and its jobs, each on a thread, until its access key is revoked. */
final class Runner {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(300);
    private static final Duration REPORT_INTERVAL = Duration.ofSeconds(2);
    private static final Duration ARCHIVE_RETRY_DELAY = Duration.ofSeconds(3);

    /** After this many failures of the archiver in a row, another node gets a turn. */
    private static final int MAX_FAILURE_COUNT = 3;

    /** {@code state} is that of the job when {@code thread} started. */
    private record Worker(State state, Thread thread) {}

    /** It uses only the runner's own node, so that its reports end if and only if that is cut off. */
    private final ClusterClient control;

    private final RunnerContext context;
    private final ArchiveOptions archiveOptions = new ArchiveOptions();
    private final Map<String, Worker> workerById = new HashMap<>();
    private boolean isArchiving;

    /** The archiver's last failure. It starts as that of the previous runner, which only a checkpoint disproves. */
    private volatile String failure;

    private volatile int failureCount;

    Runner(RunnerStart start) {
        control = new ClusterClient(
                RunnerContext.connectToNodes(start, List.of(start.nodes().getFirst())));
        JobList list = JobList.fetchUnfinished(control);
        if (list.configuration() == null) {
            throw new CommandException("the cluster has no destination for backups; run `wold backups configure`");
        }
        context = new RunnerContext(start, list.configuration());
        failure = list.recoveryPeriodInDays() > 0 ? list.failure() : "";
        archiveOptions.site = start.nodes().getFirst().site();
        if (list.configuration().baseIntervalSeconds() > 0) {
            archiveOptions.baseInterval =
                    Duration.ofSeconds(list.configuration().baseIntervalSeconds());
        }
    }

    /** Ends only with an exception. */
    void runTasks() {
        sendReport();
        context.deleteWorkDirectories();
        long reportNanos = System.nanoTime();
        while (true) {
            JobList list = JobList.fetchUnfinished(control);
            updateArchiver(list.recoveryPeriodInDays());
            updateWorkers(list);
            if (System.nanoTime() - reportNanos > REPORT_INTERVAL.toNanos()) {
                sendReport();
                reportNanos = System.nanoTime();
                if (failureCount >= MAX_FAILURE_COUNT && workerById.isEmpty()) {
                    throw new CommandException("the backup runner gives up: " + failure);
                }
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private void sendReport() {
        var _ = control.callOperation("UpdateBackupRunner", new RunnerRequests.Update("REPORT", failure, null));
    }

    /** The cluster revokes the runner's key when the last table's recovery ends. */
    private void updateArchiver(int periodDays) {
        if (periodDays == 0) {
            return;
        }
        archiveOptions.retention = Duration.ofDays(periodDays);
        if (!isArchiving) {
            isArchiving = true;
            Thread.ofPlatform().name("archiver").daemon().start(this::runArchiver);
        }
    }

    private void runArchiver() {
        var log = RunnerContext.createLog("archive", _ -> {});
        while (true) {
            try {
                new Archiver(
                                context.locateArchive(),
                                context.createArchiveCipher(),
                                archiveOptions,
                                context.createBackupOptions(),
                                context.client,
                                log)
                        .runAsRunner(() -> setFailure("", 0));
            } catch (RuntimeException exception) {
                setFailure(
                        RunnerContext.sanitizeMessage(CommandException.describeFailure(exception)), failureCount + 1);
                log.printf("%s%n", failure).flush();
            }
            LockSupport.parkNanos(ARCHIVE_RETRY_DELAY.toNanos());
        }
    }

    private void setFailure(String message, int count) {
        failure = message;
        failureCount = count;
    }

    private void updateWorkers(JobList list) {
        workerById.values().removeIf(worker -> !worker.thread.isAlive());
        for (JobList.Job job : list.jobs()) {
            Worker worker = workerById.get(job.id());
            if (worker == null && job.state() != State.COMPLETED) {
                var run = new JobRun(context, job, list);
                workerById.put(
                        job.id(),
                        new Worker(
                                job.state(),
                                Thread.ofPlatform().name(job.id()).daemon().start(run::runAttempts)));
            } else if (worker != null && job.state() == State.DELETING && worker.state != State.DELETING) {
                worker.thread.interrupt();
            }
        }
    }
}
