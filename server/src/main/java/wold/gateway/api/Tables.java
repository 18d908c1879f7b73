package wold.gateway.api;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.catalog.Catalog;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.gateway.log.AccessRecord;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.metadata.DeletedTables;

/** Resolves table names and ARNs to key schemas through the catalog's cache. */
public final class Tables {
    private static final Pattern ARN_PREFIX = Pattern.compile("arn:[^:]*:dynamodb:([^:]*):([^:]*):table/");
    private static final Pattern NAME = Pattern.compile("[a-zA-Z0-9_.-]+");
    private static final int MIN_NAME_CHARS = 3;
    private static final int MAX_NAME_CHARS = 255;
    private static final int MAX_CACHE_ENTRIES = 4096;

    private final Catalog catalog;
    private final ArnScope scope;
    private final Map<String, KeySchema> schemas = new HashMap<>();

    private int useCount;
    private @Nullable Call call;

    Tables(Catalog catalog, ArnScope scope) {
        this.scope = scope;
        this.catalog = catalog;
    }

    /** Sets the call that is being prepared. Only then can a table be resolved, so that none escapes its key's limit and its log line. */
    void setCall(@Nullable Call newCall) {
        call = newCall;
    }

    private void authorizeTable(String name, @Nullable TableDefinition table) {
        Call current = Objects.requireNonNull(call, "a table can be resolved only while a call is prepared");
        AccessRecord accessRecord = current.getAccessRecord();
        accessRecord.addTable(name);
        if (table == null ? wasLoggedBeforeDeletion(name) : table.options().logsAccess()) {
            accessRecord.enableLogging();
        }
        if (!current.getAccessKey().rights().coversTable(name)) {
            throw new AccessDeniedException(current.getAccessKey(), "access table " + name);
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
            throw createNotFoundError(parseName(nameOrArn));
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

    /** Returns the name of the table of this cluster that {@code nameOrArn} denotes. The table need not exist. */
    public String resolveName(@Nullable String nameOrArn) {
        String name = parseNameInScope(nameOrArn);
        authorizeTable(name, catalog.getTable(name));
        return name;
    }

    /** Checks the syntax, and the region and account of an ARN, but not the key's tables. */
    public String parseNameInScope(@Nullable String nameOrArn) {
        String name = parseName(nameOrArn);
        Matcher prefix = ARN_PREFIX.matcher(Objects.requireNonNull(nameOrArn));
        if (prefix.lookingAt()) {
            scope.checkArn(nameOrArn, prefix.group(1), prefix.group(2));
        }
        return name;
    }

    /** Checks only the syntax. A request that acts on the table needs {@link #resolveName}. */
    public static String parseName(@Nullable String nameOrArn) {
        String name = Parameters.require(nameOrArn, "TableName");
        Matcher prefix = ARN_PREFIX.matcher(name);
        if (prefix.lookingAt()) {
            name = name.substring(prefix.end());
        }
        if (name.length() < MIN_NAME_CHARS || name.length() > MAX_NAME_CHARS) {
            // DynamoDB first checks a name against the minimum length of an ARN, which is 1.
            int minimum = name.isEmpty() ? 1 : MIN_NAME_CHARS;
            throw Violations.createError(
                    "TableName", name, Violations.formatLengthConstraint(name.length(), minimum, MAX_NAME_CHARS));
        }
        if (!NAME.matcher(name).matches()) {
            throw Violations.createError("TableName", name, "satisfy regular expression pattern: " + NAME);
        }
        return name;
    }

    /** Records a violation unless the current string has the syntax of a table's name. */
    public static String readIndexName(JsonReader json) {
        int offset = json.findNextToken();
        String name = json.readSymbol();
        if (!NAME.matcher(name).matches()) {
            json.addViolation(offset, name, "satisfy regular expression pattern: " + NAME);
        }
        int charCount = name.codePointCount(0, name.length());
        if (charCount < MIN_NAME_CHARS || charCount > MAX_NAME_CHARS) {
            json.addViolation(
                    offset, name, Violations.formatLengthConstraint(charCount, MIN_NAME_CHARS, MAX_NAME_CHARS));
        }
        return name;
    }

    public String getRegion() {
        return scope.region();
    }

    public String formatArn(String name) {
        return scope.formatTableArn(name);
    }

    static ApiException createNotFoundError(String name) {
        return new ApiException(
                ApiError.RESOURCE_NOT_FOUND, "Requested resource not found: Table: " + name + " not found");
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
