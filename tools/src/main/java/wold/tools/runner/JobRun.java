package wold.tools.runner;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.function.UnaryOperator;
import wold.gateway.api.backup.RunnerRequests;
import wold.metadata.BackupCommand;
import wold.metadata.BackupJob.Kind;
import wold.metadata.BackupJob.Progress;
import wold.metadata.BackupJob.State;
import wold.metadata.BackupJobProgressBuilder;
import wold.tools.backup.Restore;
import wold.tools.backup.SnapshotInUseException;
import wold.tools.cluster.CommandException;

/** Takes one job from its listed state to the next, and records that in the cluster. It ends as soon as the job has another state there. */
final class JobRun {
    private static final int MAX_ATTEMPT_COUNT = 4;
    private static final Duration FIRST_RETRY_DELAY = Duration.ofMillis(500);

    final RunnerContext context;
    final JobList.Job job;
    final PrintWriter log;

    private final JobList list;
    private Progress progress;

    /** The job was cancelled or published, or the list was outdated. */
    private static final class StateChangedException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }

    JobRun(RunnerContext context, JobList.Job job, JobList list) {
        this.context = context;
        this.job = job;
        this.list = list;
        progress = job.progress();
        log = RunnerContext.createLog(job.kind() + " " + job.id(), this::showMessage);
    }

    /** If the cluster does not answer, it just ends, and the runner starts another. */
    void runAttempts() {
        try {
            for (int failureCount = 0; ; ) {
                try {
                    confirmState(UnaryOperator.identity());
                    runAttempt();
                    return;
                } catch (SnapshotInUseException exception) {
                    log.printf("Waiting: %s%n", exception.getMessage()).flush();
                } catch (StateChangedException exception) {
                    throw exception;
                } catch (IOException | RuntimeException exception) {
                    String message = RunnerContext.sanitizeMessage(CommandException.describeFailure(exception));
                    log.printf("%s%n", message).flush();
                    if (++failureCount == MAX_ATTEMPT_COUNT) {
                        failJob(message);
                        return;
                    }
                    Thread.sleep(FIRST_RETRY_DELAY.multipliedBy(1L << failureCount));
                }
            }
        } catch (StateChangedException | InterruptedException _) {
            // The runner starts another worker for the new state.
        } catch (CommandException exception) {
            log.printf("%s%n", exception.getMessage()).flush();
        }
    }

    /** Stores the progress. Its success proves that this was still the runner, and the job in its state, when it was called. */
    synchronized void confirmState(UnaryOperator<BackupJobProgressBuilder> change) {
        progress = change.apply(BackupJobProgressBuilder.builder(progress)).build();
        sendUpdate(job.state(), job.state());
    }

    synchronized void finishJob(State expectedState, State state, UnaryOperator<BackupJobProgressBuilder> change) {
        progress = change.apply(BackupJobProgressBuilder.builder(progress).message(""))
                .endMillis(System.currentTimeMillis())
                .build();
        sendUpdate(expectedState, state);
    }

    /** Returns a commit timestamp from after every earlier write. */
    long fetchTimestamp() {
        return context.cluster.fenceTimestamps();
    }

    JobList.Job findJob(String id) {
        return list.jobs().stream()
                .filter(other -> other.id().equals(id))
                .findFirst()
                .orElseThrow(() -> new CommandException("the backup " + id + " was deleted"));
    }

    private void runAttempt() throws IOException, InterruptedException {
        switch (job.state()) {
            case RUNNING -> {
                switch (job.kind()) {
                    case BACKUP -> BackupTask.writeBackup(this);
                    case EXPORT -> TransferTasks.exportTable(this);
                    case IMPORT -> TransferTasks.importTable(this);
                    case RESTORE_BACKUP -> RestoreTasks.restoreBackup(this);
                    case RESTORE_TO_TIME -> RestoreTasks.restoreToTime(this);
                }
            }
            case PUBLISHED -> RestoreTasks.completePublication(this);
            case DELETING -> {
                deleteOutput();
                finishJob(State.DELETING, State.COMPLETED, UnaryOperator.identity());
            }
            case COMPLETED, FAILED -> throw new AssertionError("job " + job.id() + " has state=" + job.state());
        }
    }

    /** The cleanup precedes the new state, which frees a table's name. It can fail for the same reason as the job. */
    private void failJob(String message) {
        confirmState(UnaryOperator.identity());
        boolean hasRemainder = false;
        try {
            deleteOutput();
        } catch (CommandException | UncheckedIOException exception) {
            hasRemainder = true;
            log.printf("Cannot clean up: %s%n", CommandException.describeFailure(exception))
                    .flush();
        }
        // A backup with a directory stays listed until DeleteBackup succeeds.
        String directory = hasRemainder && job.kind() == Kind.BACKUP ? RunnerContext.formatBackupKey(job) : "";
        finishJob(job.state(), State.FAILED, failed -> failed.message(message).directory(directory));
    }

    /** What a failed export has written belongs to the bucket's owner, as in DynamoDB. */
    private void deleteOutput() {
        if (job.kind() == Kind.BACKUP) {
            BackupTask.deleteAttempts(this);
            if (job.state() == State.DELETING) {
                context.locateBackup(job).deleteTree();
            }
        } else if (job.kind().createsTable()) {
            Restore.discardState(context.cluster, job.tableName());
        }
    }

    private void showMessage(String message) {
        try {
            confirmState(current -> current.message(message));
        } catch (StateChangedException | CommandException _) {
            // The next step of the job meets the same error.
        }
    }

    private void sendUpdate(State expectedState, State state) {
        var update = new BackupCommand.UpdateJob(job.id(), expectedState, state, progress);
        if (context.cluster
                .callUnlessError(
                        "UpdateBackupRunner",
                        new RunnerRequests.Update(state == expectedState ? "REPORT" : "FINISH", "", update),
                        "ResourceNotFoundException")
                .isEmpty()) {
            throw new StateChangedException();
        }
    }
}
