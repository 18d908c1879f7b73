package wold.tools.backup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@code backup.json}, which is written last.
 *
 * @param snapshotToken unique to the snapshot; null before release 0.3.0, and for several workers, whose token is the reusable {@code name}
 * @param snapshotTime a wall-clock time after the snapshot was created
 */
record BackupManifest(
        int version,
        String name,
        int epoch,
        @JsonSetter(nulls = Nulls.SET) @Nullable String snapshotToken,
        Instant startTime,
        Instant snapshotTime,
        List<Table> tables) {
    static final int VERSION = 1;

    /** {@code files} are in shard order. A shard without items has none. */
    record Table(TableSchema schema, List<DataFile> files) {}

    List<TableSchema> listSchemas() {
        return tables.stream().map(Table::schema).toList();
    }
}
