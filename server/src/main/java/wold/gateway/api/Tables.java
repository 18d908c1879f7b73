package wold.gateway.api;

import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.placement.catalog.Catalog;

/** Resolves table names and ARNs to key schemas through the catalog's cache. */
final class Tables {
    private static final Pattern NAME_OR_ARN =
            Pattern.compile("(?:arn:[^:]*:dynamodb:[^:]*:[^:]*:table/)?([A-Za-z0-9_.-]{3,255})");
    private static final int MAX_CACHE_ENTRIES = 4096;

    private final Catalog catalog;
    private final Map<String, KeySchema> schemas = new HashMap<>();

    Tables(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Throws {@link ApiError#RESOURCE_NOT_FOUND} unless the cache has the table and it accepts requests. */
    @SuppressWarnings("ReferenceEquality") // Another instance only costs a new schema.
    KeySchema resolveTable(@Nullable String nameOrArn) {
        TableDefinition table = nameOrArn == null ? null : catalog.getTable(nameOrArn);
        if (table == null) {
            table = catalog.getTable(parseName(nameOrArn));
        }
        if (table == null || table.deleting()) {
            throw createNotFoundError(parseName(nameOrArn));
        }
        KeySchema schema = schemas.get(table.name());
        if (schema == null || schema.getTable() != table) {
            if (schemas.size() >= MAX_CACHE_ENTRIES) {
                schemas.clear();
            }
            schema = new KeySchema(table);
            schemas.put(table.name(), schema);
        }
        return schema;
    }

    /** Returns whether {@link #resolveTable} would return an equal schema. */
    @SuppressWarnings("ReferenceEquality") // Another instance only costs a new schema.
    boolean isCurrent(KeySchema schema) {
        return catalog.getTable(schema.getTable().name()) == schema.getTable();
    }

    static String parseName(@Nullable String nameOrArn) {
        Matcher matcher = NAME_OR_ARN.matcher(Parameters.require(nameOrArn, "TableName"));
        if (!matcher.matches()) {
            throw new ValidationException(
                    "TableName must have 3 to 255 characters of [A-Za-z0-9_.-], got '" + nameOrArn + "'");
        }
        return matcher.group(1);
    }

    static String formatArn(String region, String name) {
        return "arn:aws:dynamodb:" + region + ":000000000000:table/" + name;
    }

    static ApiException createNotFoundError(String name) {
        return new ApiException(
                ApiError.RESOURCE_NOT_FOUND, "Requested resource not found: Table: " + name + " not found");
    }
}
