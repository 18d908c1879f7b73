package wold.tools.archive;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;
import wold.tools.backup.ClusterClient;
import wold.tools.backup.TableSchema;

/** Follows the cluster's tables, and fetches a schema only if it has changed. */
final class CatalogWatcher {
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** {@code tables} has the schema of every table of {@code description}, by its number. */
    record Catalog(ArchiveDescription description, Map<Integer, TableSchema> tables) {}

    private final ClusterClient cluster;
    private final Map<JsonNode, TableSchema> schemaByEntry = new HashMap<>();

    CatalogWatcher(ClusterClient cluster) {
        this.cluster = cluster;
    }

    /** Waits while a table is neither active nor in {@code previous}, since a checkpoint must omit none. */
    Catalog fetchCatalog(Map<Integer, TableSchema> previous) throws InterruptedException {
        while (true) {
            ArchiveDescription description = ArchiveDescription.fetchDescription(cluster);
            Map<Integer, TableSchema> tables = fetchTables(description, previous);
            if (tables.size() == description.json().path("Tables").size()) {
                return new Catalog(description, tables);
            }
            Thread.sleep(RETRY_DELAY);
        }
    }

    private Map<Integer, TableSchema> fetchTables(ArchiveDescription description, Map<Integer, TableSchema> previous) {
        Set<JsonNode> entries = description.json().path("Tables").valueStream().collect(Collectors.toSet());
        schemaByEntry.keySet().retainAll(entries);
        Map<Integer, TableSchema> tables = new TreeMap<>();
        for (JsonNode entry : entries) {
            int number = entry.path("TableNumber").asInt();
            Optional.ofNullable(schemaByEntry.get(entry))
                    .or(() -> fetchSchema(entry))
                    .or(() -> Optional.ofNullable(previous.get(number)).filter(table -> describesTable(entry, table)))
                    .ifPresent(schema -> tables.put(number, schema));
        }
        return tables;
    }

    private static boolean describesTable(JsonNode entry, TableSchema table) {
        return entry.path("TableId").asString().equals(table.tableId())
                && entry.path("TableName").asString().equals(table.name());
    }

    private Optional<TableSchema> fetchSchema(JsonNode entry) {
        Optional<TableSchema> schema = TableSchema.fetchSchema(
                        cluster, entry.path("TableName").asString())
                .filter(table -> describesTable(entry, table));
        schema.ifPresent(table -> schemaByEntry.put(entry, table));
        return schema;
    }
}
