package wold.catalog;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.item.TableDefinition;
import wold.metadata.ArchiveStatus;
import wold.metadata.BackupCommand;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupJob;
import wold.metadata.BackupJob.State;
import wold.metadata.BackupRunner;
import wold.metadata.Backups;
import wold.metadata.Backups.Recovery;
import wold.metadata.BackupsBuilder;
import wold.metadata.ClusterMap;
import wold.metadata.DeletedTables;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapStatus;
import wold.metadata.Requester;

/** The rules for the backups that the cluster runs itself, as functions of the map. */
public final class BackupChanges {
    /** Every node decodes them with each version of the map. */
    public static final int MAX_BACKUP_COUNT = 1_000;

    /** That of DynamoDB for concurrent restores. */
    public static final int MAX_UNFINISHED_COUNT = 50;

    /** The finished jobs that stay listed, beside the completed backups. */
    static final int MAX_HISTORY_COUNT = 100;

    private BackupChanges() {}

    public static Outcome executeCommand(ClusterMap map, BackupCommand command, @Nullable Requester requester) {
        Backups backups = map.backups();
        BackupRunner runner = backups.runner();
        // A recovery can have returned the map to an earlier version.
        if (!map.versions().isVersion6Active()) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        return switch (command) {
            case BackupCommand.Configure(BackupConfiguration configuration) -> configureBackups(map, configuration);
            case BackupCommand.UpdateRecovery(Recovery recovery) -> updateRecovery(map, recovery);
            case BackupCommand.StartJob(BackupJob job) -> startJob(map, job);
            case BackupCommand.DeleteJob(String id) -> deleteJob(map, id);
            case BackupCommand.ClaimRunner claim -> claimRunner(map, claim);
            case BackupCommand.ReportRunner(String failure)
            when runner.isRequester(requester) ->
                acceptBackups(
                        map,
                        backups.withRunner(new BackupRunner(
                                runner.epoch(), runner.nodeId(), runner.secret(), runner.reportCount() + 1, failure)));
            case BackupCommand.UpdateJob update when runner.isRequester(requester) -> updateJob(map, update);
            case BackupCommand.ReportRunner _, BackupCommand.UpdateJob _ -> new Outcome(map, MapStatus.UNAUTHORIZED);
        };
    }

    /** Returns whether a command that is not the runner records the cluster's changes, so that the runner cannot. */
    public static boolean hasOtherArchiver(Backups backups, ArchiveStatus archive) {
        return backups.recoveries().isEmpty() && !archive.equals(ArchiveStatus.NONE);
    }

    /**
     * Returns null if the runner publishes {@code published} for a job that was cancelled. Otherwise it marks that job, so that no later runner
     * repeats it, and passes the point-in-time recovery of a {@code replaced} table on.
     */
    static @Nullable ClusterMap recordPublication(
            ClusterMap map,
            @Nullable Requester requester,
            TableDefinition published,
            @Nullable TableDefinition replaced) {
        Backups backups = map.backups();
        if (backups.runner().isRequester(requester)) {
            return backups.findReservation(published.name())
                    .filter(job -> job.state() == State.RUNNING)
                    .map(job -> map.withBackups(backups.withJob(job.withPublication(published.id()))))
                    .orElse(null);
        }
        Recovery recovery =
                replaced == null ? null : backups.findRecovery(replaced.id()).orElse(null);
        return recovery == null
                ? map
                : map.withBackups(backups.withRecoveries(Stream.concat(
                        backups.recoveries().stream(),
                        Stream.of(new Recovery(published.id(), recovery.periodDays(), recovery.enabledMillis())))));
    }

    /** The runner reads its configuration once, so a change ends its epoch. */
    private static Outcome configureBackups(ClusterMap map, BackupConfiguration configuration) {
        Backups backups = map.backups();
        if (configuration.equals(backups.configuration())) {
            return Outcome.accept(map);
        }
        boolean movesArchive = !backups.recoveries().isEmpty()
                && backups.findConfiguration(map.topology())
                        .filter(previous -> previous.destination().equals(configuration.destination()))
                        .isEmpty();
        return acceptBackups(
                movesArchive ? ArchiveChanges.stopArchive(map) : map,
                BackupsBuilder.builder(backups)
                        .configuration(configuration)
                        .runner(backups.runner().withoutProcess())
                        .build());
    }

    private static Outcome updateRecovery(ClusterMap map, Recovery requested) {
        Backups backups = map.backups();
        Recovery current = backups.findRecovery(requested.tableId()).orElse(null);
        if (map.tables().values().stream().noneMatch(table -> table.id() == requested.tableId())) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        if (requested.periodDays() == (current == null ? 0 : current.periodDays())) {
            return Outcome.accept(map);
        }
        if (hasOtherArchiver(backups, map.streams().archive())) {
            return new Outcome(map, MapStatus.ALREADY_EXISTS);
        }
        var changed = new Recovery(
                requested.tableId(),
                requested.periodDays(),
                Objects.requireNonNullElse(current, requested).enabledMillis());
        return acceptBackups(
                map,
                backups.withRecoveries(Stream.concat(
                        backups.recoveries().stream().filter(other -> other.tableId() != changed.tableId()),
                        Stream.of(changed).filter(_ -> changed.periodDays() > 0))));
    }

    private static Outcome startJob(ClusterMap map, BackupJob job) {
        Backups backups = map.backups();
        String name = job.table().name();
        if (backups.findJobByToken(job.kind(), job.token()).isPresent()) {
            return Outcome.accept(map);
        }
        if (job.kind().createsTable()
                && (map.tables().containsKey(name)
                        || map.tables().containsKey(name + TableDefinition.RESTORE_STATE_SUFFIX)
                        || backups.jobs().stream()
                                .anyMatch(other -> other.kind().createsTable()
                                        && !other.isFinished()
                                        && other.table().name().equals(name)))) {
            return new Outcome(map, MapStatus.ALREADY_EXISTS);
        }
        if (job.kind() == BackupJob.Kind.RESTORE_BACKUP
                && backups.findJob(job.getParameter(BackupJob.SOURCE_BACKUP_ID))
                        .filter(backup -> backup.state() == State.COMPLETED)
                        .isEmpty()) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        if (backups.jobs().stream().filter(other -> !other.isFinished()).count() >= MAX_UNFINISHED_COUNT
                || (job.kind() == BackupJob.Kind.BACKUP
                        && backups.jobs().stream()
                                        .filter(BackupChanges::hasFiles)
                                        .count()
                                >= MAX_BACKUP_COUNT)) {
            return new Outcome(map, MapStatus.LIMIT_EXCEEDED);
        }
        return Outcome.acceptIfSmallerThan(
                CatalogChanges.MAX_MAP_BYTES,
                map,
                map.withBackups(backups.withJobs(Stream.concat(backups.jobs().stream(), Stream.of(job)))));
    }

    private static Outcome deleteJob(ClusterMap map, String id) {
        Backups backups = map.backups();
        BackupJob job = backups.findJob(id).orElse(null);
        if (job == null || job.state() == State.DELETING) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        boolean isDeletable = job.kind() == BackupJob.Kind.BACKUP
                ? job.isFinished() && !backups.isBeingRestored(id)
                : job.reservesName();
        return isDeletable
                ? acceptBackups(map, backups.withJob(job.withState(State.DELETING)))
                : new Outcome(map, MapStatus.IN_TRANSITION);
    }

    private static Outcome claimRunner(ClusterMap map, BackupCommand.ClaimRunner claim) {
        BackupRunner runner = map.backups().runner();
        if (runner.epoch() != claim.epoch() || runner.reportCount() != claim.reportCount()) {
            return new Outcome(map, MapStatus.ALREADY_EXISTS);
        }
        String failure = runner.nodeId() != 0 && runner.reportCount() == 0
                ? "the runner on the node with id=" + runner.nodeId() + " has not started; see that node's log"
                : runner.failure();
        return acceptBackups(
                map,
                map.backups()
                        .withRunner(new BackupRunner(runner.epoch() + 1, claim.nodeId(), claim.secret(), 0, failure)));
    }

    private static Outcome updateJob(ClusterMap map, BackupCommand.UpdateJob update) {
        Backups backups = map.backups();
        BackupJob job = backups.findJob(update.id())
                .filter(found -> found.state() == update.expectedState())
                .orElse(null);
        if (job == null) {
            return new Outcome(map, MapStatus.NOT_FOUND);
        }
        return acceptBackups(
                map,
                job.state() == State.DELETING && update.state() == State.COMPLETED
                        ? backups.withJobs(backups.jobs().stream().filter(other -> !other.equals(job)))
                        : backups.withJob(job.withState(update.state()).withProgress(update.progress())));
    }

    /** Also drops the recoveries of purged tables and the oldest finished jobs, and ends the archive and the runner once nothing needs them. */
    private static Outcome acceptBackups(ClusterMap map, Backups changed) {
        Set<Integer> tableIds = Stream.concat(
                        map.tables().values().stream(),
                        map.deletedTables().entries().stream().map(DeletedTables.Entry::table))
                .map(TableDefinition::id)
                .collect(Collectors.toSet());
        List<String> history = changed.jobs().stream()
                .filter(job -> job.isFinished() && !hasFiles(job))
                .map(BackupJob::id)
                .toList();
        List<String> droppedIds = history.subList(0, Math.max(0, history.size() - MAX_HISTORY_COUNT));
        Backups kept = changed.withRecoveries(
                        changed.recoveries().stream().filter(recovery -> tableIds.contains(recovery.tableId())))
                .withJobs(changed.jobs().stream().filter(job -> !droppedIds.contains(job.id())));
        boolean endsArchive =
                kept.recoveries().isEmpty() && !map.backups().recoveries().isEmpty();
        // A runner that stays for a job must not start the archive again.
        boolean endsRunner = endsArchive || !kept.needsRunner();
        return Outcome.accept((endsArchive ? ArchiveChanges.stopArchive(map) : map)
                .withBackups(endsRunner ? kept.withRunner(kept.runner().withoutProcess()) : kept));
    }

    private static boolean hasFiles(BackupJob job) {
        return job.kind() == BackupJob.Kind.BACKUP
                && (job.state() != State.FAILED || !job.progress().directory().isEmpty());
    }
}
