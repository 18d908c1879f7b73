package wold.gateway.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.catalog.Catalog;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.Violations;
import wold.gateway.log.AccessRecord;
import wold.item.KeySchema;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.DeletedTables;
import wold.metadata.TablePredecessors;

/** Resolves table names and ARNs to key schemas through the catalog's cache. */
public final class Tables {

    private static final int MAX_CACHE_ENTRIES = 4096;

    private final Catalog catalog;
    private final ArnScope scope;
    private final Map<String, KeySchema> schemas = new HashMap<>();

    /** Parts of {@link #cachedPredecessors}. */
    private final Map<String, List<TablePredecessors.Entry>> predecessorsByName = new HashMap<>();

    private TablePredecessors cachedPredecessors = TablePredecessors.NONE;
    private int useCount;
    private boolean hasSeveralTables;
    private @Nullable Call call;

    Tables(Catalog catalog, ArnScope scope) {
        this.scope = scope;
        this.catalog = catalog;
    }

    /** Sets the call that is being prepared. Only then can a table be resolved, so that none escapes its key's limit and its log line. */
    void setCall(@Nullable Call newCall) {
        call = newCall;
        hasSeveralTables = false;
    }

    private Call getCall() {
        return Objects.requireNonNull(call, "a table can be resolved only while a call is prepared");
    }

    private void authorizeTable(String name, @Nullable TableDefinition table) {
        recordAccess(name, table);
        if (!getCall().getAccessKey().rights().coversTable(name)) {
            throw new AccessDeniedException(getCall().getAccessKey(), "access table " + name);
        }
    }

    private void recordAccess(String name, @Nullable TableDefinition table) {
        AccessRecord accessRecord = getCall().getAccessRecord();
        accessRecord.addTable(name);
        if (table == null ? wasLoggedBeforeDeletion(name) : table.options().logsAccess()) {
            accessRecord.enableLogging();
        }
    }

    /** Records a table that the request names, whether or not its preparation has resolved it. */
    void recordName(String nameOrArn) {
        if (listViolations(nameOrArn, false).isEmpty() && scope.findOtherAccountId(nameOrArn) == null) {
            String name = TableNames.extractName(nameOrArn);
            recordAccess(name, catalog.getTable(name));
        }
    }

    /** The replay of a token can return an item of a deleted table. */
    private boolean wasLoggedBeforeDeletion(String name) {
        return catalog.getDeletedTables().entries().stream()
                .anyMatch(entry -> entry.table().name().equals(name)
                        && entry.table().options().logsAccess());
    }

    /** Enables logging if {@code accessRecord} covers a logged table, live or deleted. It visits every table. */
    public void applyLogSettings(AccessRecord accessRecord) {
        if (Stream.concat(
                        catalog.getTables().stream(),
                        catalog.getDeletedTables().entries().stream().map(DeletedTables.Entry::table))
                .anyMatch(table -> table.options().logsAccess() && accessRecord.coversTable(table.name()))) {
            accessRecord.enableLogging();
        }
    }

    /** Returns a counter that changes whenever a request obtains a schema, which may be outdated. */
    int getUseCount() {
        return useCount;
    }

    /** Throws {@link ApiError#RESOURCE_NOT_FOUND} unless the cache has the table, and {@link ApiError#UNAVAILABLE} during its deletion. */
    @SuppressWarnings("ReferenceEquality")
    public // Another instance only costs a new schema.
    KeySchema resolveTable(@Nullable String nameOrArn) {
        TableDefinition table = nameOrArn == null ? null : catalog.getTable(nameOrArn);
        if (table == null) {
            table = catalog.getTable(resolveName(nameOrArn));
        }
        if (table == null) {
            throw new ApiException(
                    ApiError.RESOURCE_NOT_FOUND,
                    "Requested resource not found"
                            + (hasSeveralTables ? ": Table: " + resolveName(nameOrArn) + " not found" : ""));
        }
        authorizeTable(table.name(), table);
        if (!table.isActive()) {
            // Until every shard has dropped the table, a gateway with an older map can still use it.
            throw new ApiException(ApiError.UNAVAILABLE, describeInactiveTable(table));
        }
        KeySchema schema = schemas.get(table.name());
        if (schema == null || schema.getTable() != table) {
            if (schemas.size() >= MAX_CACHE_ENTRIES) {
                schemas.clear();
            }
            schema = new KeySchema(table);
            schemas.put(table.name(), schema);
        }
        useCount++;
        return schema;
    }

    /** Returns whether {@link #resolveTable} would return an equal schema. */
    @SuppressWarnings("ReferenceEquality")
    public // Another instance only costs a new schema.
    boolean isCurrent(KeySchema schema) {
        useCount++;
        TableDefinition table = catalog.getTable(schema.getTable().name());
        authorizeTable(schema.getTable().name(), table);
        return table == schema.getTable();
    }

    /** Returns the recently deleted tables that may have had {@code name}. */
    @SuppressWarnings("ReferenceEquality")
    public List<TablePredecessors.Entry> listPredecessors(String name) {
        TablePredecessors predecessors = catalog.getTableDeletions().predecessors();
        if (predecessors.entries().isEmpty()) {
            return List.of();
        }
        if (predecessors != cachedPredecessors || predecessorsByName.size() >= MAX_CACHE_ENTRIES) {
            cachedPredecessors = predecessors;
            predecessorsByName.clear();
        }
        return predecessorsByName.computeIfAbsent(name, predecessors::listEntries);
    }

    /** Returns the restore points of the tables with these names, in any state, and of their predecessors. */
    List<RestorePoint> listRestorePoints(List<String> names) {
        List<RestorePoint> restorePoints = new ArrayList<>();
        for (String name : names) {
            // A table that is deleted after this lookup is among the predecessors.
            TableDefinition table = catalog.getTable(name);
            if (table != null) {
                restorePoints.add(table.history().restorePoint());
            }
            listPredecessors(name).forEach(entry -> restorePoints.add(entry.restorePoint()));
        }
        return restorePoints;
    }

    public List<RestorePoint> listAllRestorePoints() {
        return Stream.concat(
                        catalog.getTables().stream()
                                .map(table -> table.history().restorePoint()),
                        catalog.getTableDeletions().predecessors().entries().stream()
                                .map(TablePredecessors.Entry::restorePoint))
                .filter(RestorePoint::mayRevertWrites)
                .toList();
    }

    /** Returns the name of the table of this cluster that {@code nameOrArn} denotes. The table need not exist. */
    public String resolveName(@Nullable String nameOrArn) {
        String name = parseNameInScope(nameOrArn);
        authorizeTable(name, catalog.getTable(name));
        return name;
    }

    /** Checks the syntax, and the region and account of an ARN, but not the key's tables. */
    public String parseNameInScope(@Nullable String nameOrArn) {
        String text = Parameters.require(nameOrArn, "TableName");
        List<String> violations = listViolations(text, false);
        if (!violations.isEmpty()) {
            throw Violations.createError(
                    "TableName",
                    text,
                    violations.stream()
                            .map(clause -> clause.startsWith("Invalid") ? clause + " in '" + text + "'" : clause)
                            .toList());
        }
        if (scope.findOtherAccountId(text) != null) {
            throw new ApiException(
                    ApiError.ACCESS_DENIED,
                    "The ARN '" + text + "' names another account than this cluster's account_id " + scope.accountId());
        }
        return TableNames.extractName(text);
    }

    /** See {@link TableNames#listViolations}. */
    public List<String> listViolations(String nameOrArn, boolean countsCodePoints) {
        return catalog.getTable(nameOrArn) == null
                ? TableNames.listViolations(nameOrArn, scope, countsCodePoints)
                : List.of();
    }

    /** Takes all tables of a batch or transaction before they are resolved. If there are several, an error names the missing one. */
    public void checkTablesTogether(Stream<@Nullable String> namesOrArns) {
        List<String> names = namesOrArns.filter(Objects::nonNull).distinct().toList();
        hasSeveralTables = names.size() > 1;
        // A rejection can end the request before a later table is resolved.
        names.forEach(this::recordName);
        if (names.stream().map(scope::findOtherAccountId).distinct().count() > 1) {
            throw new ValidationException("Invalid request! All tables in the request must be from a single account.");
        }
    }

    public String getRegion() {
        return scope.region();
    }

    public String formatArn(String name) {
        return scope.formatTableArn(name);
    }

    public static String describeInactiveTable(TableDefinition table) {
        return "Table " + table.name() + " is being "
                + switch (table.state()) {
                    case CREATING -> "created";
                    case UNDELETING -> "undeleted";
                    case REPLACING -> "replaced";
                    case ACTIVE, DELETING, PURGING -> "deleted";
                };
    }
}
