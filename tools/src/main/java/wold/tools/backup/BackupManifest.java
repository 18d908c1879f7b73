package wold.tools.backup;

import java.time.Instant;
import java.util.List;

/**
 * The content of {@code backup.json}, which is written last.
 *
 * @param snapshotTime a wall-clock time after the snapshot was created
 */
record BackupManifest(
        int version, String name, int epoch, Instant startTime, Instant snapshotTime, List<Table> tables) {
    static final int VERSION = 1;

    /** {@code files} are in shard order. A shard without items has none. */
    record Table(TableSchema schema, List<DataFile> files) {}

    List<TableSchema> listSchemas() {
        return tables.stream().map(Table::schema).toList();
    }
}
