package wold.tools.backup;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import wold.tools.cluster.CommandException;

/**
 * The file that a worker writes once it has exported its shards.
 *
 * @param tableNames the worker's {@code --table} options, sorted
 * @param precedesSnapshot whether the worker started before the snapshot was created
 * @param cutDigest distinguishes snapshots with one name and epoch, which a rollback of the disks makes possible
 */
record BackupPart(BackupManifest manifest, List<String> tableNames, boolean precedesSnapshot, String cutDigest) {
    /** Throws unless the parts are of one snapshot, which is not older than all their workers. */
    static BackupManifest mergeParts(List<BackupPart> parts) {
        BackupPart first = parts.getFirst();
        for (BackupPart part : parts) {
            if (!part.describeIdentity().equals(first.describeIdentity())) {
                throw new CommandException("the parts belong to different backups: " + first.describeIdentity()
                        + " and " + part.describeIdentity());
            }
        }
        List<BackupPart> earlyParts =
                parts.stream().filter(BackupPart::precedesSnapshot).toList();
        if (earlyParts.isEmpty()) {
            throw new CommandException("the snapshot is older than every worker, because an earlier backup had --name "
                    + first.manifest.name() + "; start again with a new --name");
        }
        // A table that a worker lists in addition was created after the snapshot.
        Map<String, List<BackupManifest.Table>> tablePartsById = groupCommonTables(parts);
        List<BackupManifest.Table> tables = groupCommonTables(earlyParts).entrySet().stream()
                .map(entry -> {
                    TableSchema schema = entry.getValue().getFirst().schema();
                    List<BackupManifest.Table> tableParts = tablePartsById.get(entry.getKey());
                    if (tableParts == null) {
                        throw new CommandException("table " + schema.name() + " was deleted during the backup");
                    }
                    return new BackupManifest.Table(
                            schema,
                            tableParts.stream()
                                    .flatMap(table -> table.files().stream())
                                    .sorted(Comparator.comparing(DataFile::dataFileS3Key))
                                    .toList());
                })
                .toList();
        return new BackupManifest(
                BackupManifest.VERSION,
                first.manifest.name(),
                first.manifest.epoch(),
                first.manifest.snapshotToken(),
                Collections.min(
                        parts.stream().map(part -> part.manifest.startTime()).toList()),
                Collections.min(
                        parts.stream().map(part -> part.manifest.snapshotTime()).toList()),
                tables);
    }

    /** Returns the entries of the tables that all {@code parts} have, by name and creation time. */
    private static Map<String, List<BackupManifest.Table>> groupCommonTables(List<BackupPart> parts) {
        Map<String, List<BackupManifest.Table>> tablePartsById = parts.stream()
                .flatMap(part -> part.manifest.tables().stream())
                .collect(Collectors.groupingBy(table -> table.schema().formatId(), TreeMap::new, Collectors.toList()));
        tablePartsById.values().removeIf(tableParts -> tableParts.size() < parts.size());
        return tablePartsById;
    }

    private String describeIdentity() {
        return "name=%s, epoch=%d, tables=%s, cutDigest=%s"
                .formatted(manifest.name(), manifest.epoch(), tableNames.isEmpty() ? "all" : tableNames, cutDigest);
    }
}
