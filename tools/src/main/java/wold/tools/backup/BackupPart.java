package wold.tools.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.tools.cluster.CommandException;

/**
 * The file that a worker writes once it has exported its shards.
 *
 * @param tableNames the worker's {@code --table} options, sorted
 * @param precedesSnapshot whether the worker started before the snapshot was created
 * @param cutDigest distinguishes snapshots with one name and epoch, which a rollback of the disks makes possible
 * @param keyId that of the key that encrypts the data files; null if they are plaintext, and in a part of release 0.4.0
 */
record BackupPart(
        BackupManifest manifest,
        List<String> tableNames,
        boolean precedesSnapshot,
        String cutDigest,
        @JsonSetter(nulls = Nulls.SET) @Nullable String keyId) {
    private static final String WORKER_PREFIX = "worker-";

    /** Release 0.4.0 refuses parts whose {@code cutDigest} differs. It would otherwise complete the backup with unsigned manifests. */
    static String addWorkerPrefix(int workerIndex, String cutDigest) {
        return WORKER_PREFIX + workerIndex + ":" + cutDigest;
    }

    /** Throws unless the parts are of one snapshot, which is not older than all their workers. */
    static BackupManifest mergeParts(List<BackupPart> parts) {
        BackupPart first = parts.getFirst();
        for (BackupPart part : parts) {
            // A part of release 0.4.0 does not show its key.
            if (!part.cutDigest.startsWith(WORKER_PREFIX)) {
                throw new CommandException(
                        "the workers run different releases; delete the directory, and start again with this release for all");
            }
            if (!part.describeIdentity().equals(first.describeIdentity())) {
                throw new CommandException("the parts belong to different backups: " + first.describeIdentity()
                        + " and " + part.describeIdentity());
            }
            if (!Objects.equals(part.keyId, first.keyId)) {
                throw new CommandException(
                        "the workers differ in their encryption: %s and %s; delete the directory, and start again with the same --key-file or --key-command for all"
                                .formatted(first.describeEncryption(), part.describeEncryption()));
            }
            first.requireTablesIn(part);
            part.requireTablesIn(first);
        }
        if (parts.stream().noneMatch(BackupPart::precedesSnapshot)) {
            throw new CommandException("the snapshot is older than every worker, because an earlier backup had --name "
                    + first.manifest.name() + "; start again with a new --name");
        }
        Map<String, List<DataFile>> filesByName = new HashMap<>();
        parts.forEach(part -> part.manifest
                .tables()
                .forEach(table -> filesByName
                        .computeIfAbsent(table.schema().name(), _ -> new ArrayList<>())
                        .addAll(table.files())));
        List<BackupManifest.Table> tables = first.manifest.listSchemas().stream()
                .map(schema -> new BackupManifest.Table(
                        schema,
                        filesByName.getOrDefault(schema.name(), List.of()).stream()
                                .sorted(Comparator.comparing(DataFile::dataFileS3Key))
                                .toList()))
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

    /** All workers get the tables from the snapshot, but each only those that its access key covers. */
    private void requireTablesIn(BackupPart other) {
        Set<TableSchema> otherSchemas = new HashSet<>(other.manifest.listSchemas());
        for (TableSchema schema : manifest.listSchemas()) {
            if (!otherSchemas.contains(schema)) {
                throw new CommandException("only some workers have read table " + schema.name()
                        + "; start again with access keys that cover the same tables, and one release");
            }
        }
    }

    private String describeIdentity() {
        return "name=%s, epoch=%d, tables=%s, cutDigest=%s"
                .formatted(
                        manifest.name(),
                        manifest.epoch(),
                        tableNames.isEmpty() ? "all" : tableNames,
                        cutDigest.substring(cutDigest.indexOf(':') + 1));
    }

    private String describeEncryption() {
        return keyId == null ? "no key" : "the key with id=" + keyId;
    }
}
