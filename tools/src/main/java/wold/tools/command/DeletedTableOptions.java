package wold.tools.command;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;

/** Selects a deleted table of a cluster. */
final class DeletedTableOptions {
    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Parameters(paramLabel = "TABLE", description = "The name of the deleted table.")
    String name = "";

    @Option(
            names = "--table-id",
            paramLabel = "ID",
            description = "Its TableId from list-deleted. Required if several deleted tables have that name.")
    @Nullable
    String tableId;

    void callOperation(String operation) {
        var _ = cluster.callCluster(
                operation, Map.of("TableName", name, "TableId", tableId == null ? findTableId() : tableId));
    }

    private String findTableId() {
        List<String> tableIds = cluster.callCluster("ListDeletedTables", Map.of())
                .path("DeletedTables")
                .valueStream()
                .filter(table -> table.path("TableName").asString().equals(name))
                .map(table -> table.path("TableId").asString())
                .toList();
        if (tableIds.isEmpty()) {
            throw new CommandException("there is no deleted table " + name + "; see `wold table list-deleted`");
        }
        if (tableIds.size() > 1) {
            throw new CommandException("several deleted tables have the name " + name
                    + "; select one with --table-id. Oldest first: " + String.join(", ", tableIds));
        }
        return tableIds.getFirst();
    }
}
