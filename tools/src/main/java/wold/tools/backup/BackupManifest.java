package wold.tools.backup;

import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import wold.tools.cluster.CommandException;

/**
 * The content of {@code backup.json}, which is written last, and of the file that each worker writes for its part.
 *
 * @param snapshotTime a wall-clock time after the snapshot was created
 */
record BackupManifest(
        int version, String name, int epoch, Instant startTime, Instant snapshotTime, List<Table> tables) {
    static final int VERSION = 1;

    /** {@code files} are in shard order. A shard without items has none. */
    record Table(TableSchema schema, List<DataFile> files) {}

    /** Throws unless the parts are of one snapshot and have the same tables. */
    static BackupManifest mergeParts(List<BackupManifest> parts) {
        BackupManifest first = parts.getFirst();
        for (BackupManifest part : parts) {
            if (!part.describeIdentity().equals(first.describeIdentity())) {
                throw new CommandException("the parts belong to different backups: " + first.describeIdentity()
                        + " and " + part.describeIdentity());
            }
        }
        List<Table> tables = IntStream.range(0, first.tables.size())
                .mapToObj(index -> new Table(
                        first.tables.get(index).schema(),
                        parts.stream()
                                .flatMap(part -> part.tables.get(index).files().stream())
                                .sorted(Comparator.comparing(DataFile::dataFileS3Key))
                                .toList()))
                .toList();
        return new BackupManifest(
                VERSION,
                first.name,
                first.epoch,
                Collections.min(parts.stream().map(BackupManifest::startTime).toList()),
                Collections.min(parts.stream().map(BackupManifest::snapshotTime).toList()),
                tables);
    }

    private String describeIdentity() {
        return "name=%s, epoch=%d, tables=%s"
                .formatted(
                        name,
                        epoch,
                        tables.stream()
                                .map(table -> table.schema().name() + "@"
                                        + table.schema().creationTime())
                                .toList());
    }
}
