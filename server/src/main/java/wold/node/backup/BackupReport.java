package wold.node.backup;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.metadata.ArchiveStatus;
import wold.metadata.BackupJob;
import wold.metadata.Backups;
import wold.metadata.ClusterMap;
import wold.routing.NodeEntry;

/**
 * The health of the backups, by one node's cluster map and clock. It covers `wold backup --continuous` too.
 *
 * @param lagMillis the age of the latest restorable time, or of the request for a first one; null without a continuous backup
 * @param unrestorableTableCount the tables with point-in-time recovery that no base covers yet
 * @param runnerName the node of the runner, if any
 * @param failure the runner's, or empty
 * @param lastJobFailureMillis 0 if no listed job has failed
 */
public record BackupReport(
        @Nullable Long lagMillis,
        int unrestorableTableCount,
        @Nullable String runnerName,
        String failure,
        int unfinishedJobCount,
        long lastJobFailureMillis) {
    /** It exceeds a change of the runner. */
    private static final long MAX_HEALTHY_LAG_MILLIS = 60_000;

    public static BackupReport createFrom(ClusterMap map, long wallMillis) {
        Backups backups = map.backups();
        ArchiveStatus archive = map.streams().archive();
        long startMillis = backups.recoveries().stream()
                .mapToLong(Backups.Recovery::enabledMillis)
                .min()
                .orElse(wallMillis);
        NodeEntry runnerNode = map.topology().getNode(backups.runner().nodeId());
        return new BackupReport(
                backups.recoveries().isEmpty() && archive.equals(ArchiveStatus.NONE)
                        ? null
                        : Math.max(
                                0, wallMillis - (archive.latestMillis() == 0 ? startMillis : archive.latestMillis())),
                (int) map.tables().values().stream()
                        .filter(table -> backups.findRecovery(table.id()).isPresent()
                                && archive.findWindow(table.computeUuid()).isEmpty())
                        .count(),
                runnerNode == null ? null : runnerNode.member().name(),
                backups.runner().failure(),
                (int) backups.jobs().stream().filter(job -> !job.isFinished()).count(),
                backups.jobs().stream()
                        .filter(job -> job.state() == BackupJob.State.FAILED)
                        .mapToLong(job -> job.progress().endMillis())
                        .max()
                        .orElse(0));
    }

    public boolean needsOperator() {
        return !failure.isEmpty() || Objects.requireNonNullElse(lagMillis, 0L) > MAX_HEALTHY_LAG_MILLIS;
    }

    /** Returns no line if the cluster has nothing to back up. */
    public List<String> formatLines() {
        List<String> lines = new ArrayList<>();
        if (lagMillis != null) {
            lines.add("Continuous backup: " + lagMillis / 1_000 + " s behind"
                    + (unrestorableTableCount == 0
                            ? "."
                            : "; tables without a base yet: " + unrestorableTableCount + "."));
        }
        if (runnerName != null) {
            lines.add("Backup runner: on " + runnerName + ", with " + unfinishedJobCount + " unfinished jobs.");
        }
        if (!failure.isEmpty()) {
            lines.add("Backups fail: " + failure);
        }
        return lines;
    }
}
