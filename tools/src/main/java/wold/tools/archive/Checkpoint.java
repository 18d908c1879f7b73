package wold.tools.archive;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.tools.backup.DataFile;
import wold.tools.backup.TableSchema;

/**
 * One line of a period's index. The period has every change through {@code timestamp}.
 *
 * @param wallMillis the median of the sites' clocks at {@code timestamp}
 * @param files the changes since the previous checkpoint
 * @param deletionCount the cluster's count of deleted tables, without staging tables
 * @param tables the cluster's tables by their numbers, or null if they equal those of the previous checkpoint
 */
record Checkpoint(
        long timestamp,
        long wallMillis,
        List<DataFile> files,
        int deletionCount,
        @JsonSetter(nulls = Nulls.SET) @Nullable Map<Integer, TableSchema> tables) {
    /** Valid for a checkpoint of {@link Period#readCheckpoints}. */
    Map<Integer, TableSchema> requireTables() {
        return Objects.requireNonNull(tables);
    }
}
