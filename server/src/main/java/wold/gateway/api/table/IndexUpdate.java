package wold.gateway.api.table;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.IndexDefinition;
import wold.item.IndexStatus;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.TableUpdate;
import wold.metadata.TableUpdate.IndexChange.Action;

/** An element of GlobalSecondaryIndexUpdates. Unless it creates the index, {@code specification} has no keys and no projection. */
record IndexUpdate(Action action, IndexSpecification specification) {
    /** Returns the creation or deletion, of which there is at most one, after the updates. */
    static List<IndexUpdate> readUpdates(JsonReader json) {
        List<IndexUpdate> updates = new ArrayList<>();
        json.beginArray();
        while (json.nextElement()) {
            IndexSpecification.checkCount(true, updates.size() + 1);
            updates.add(readUpdate(json, "GlobalSecondaryIndexUpdates." + (updates.size() + 1) + ".member."));
        }
        if (updates.stream().filter(update -> update.action != Action.UPDATE).count() > 1) {
            throw new ApiException(
                    ApiError.LIMIT_EXCEEDED,
                    "Subscriber limit exceeded: Only 1 online index can be created or deleted simultaneously per table");
        }
        updates.sort(Comparator.comparing(update -> update.action != Action.UPDATE));
        return updates;
    }

    private static IndexUpdate readUpdate(JsonReader json, String pathPrefix) {
        return Parameters.readUnion(
                json, "A GlobalSecondaryIndexUpdate can only contain one of Create, Update or Delete", name -> {
                    Action action = switch (name) {
                        case "Create" -> Action.CREATE;
                        case "Update" -> Action.UPDATE;
                        case "Delete" -> Action.DELETE;
                        default -> throw json.createUnsupportedError();
                    };
                    return new IndexUpdate(
                            action,
                            IndexSpecification.readIndex(
                                    json,
                                    pathPrefix + name.toLowerCase(Locale.ROOT) + ".",
                                    true,
                                    action == Action.CREATE));
                });
    }

    /** Throws {@link ValidationException} or {@link ApiException} if an update does not fit {@code table}. */
    static TableUpdate resolveUpdates(
            List<IndexUpdate> updates,
            TableDefinition table,
            List<KeyDefinitions.Attribute<TableDefinition.KeyType>> types,
            TableUpdate settings) {
        TableUpdate combined = settings;
        for (IndexUpdate update : updates) {
            IndexDefinition index = update.action == Action.CREATE
                    ? update.resolveCreation(settings.applyTo(table), types)
                    : update.resolveExisting(table);
            combined = new TableUpdate.IndexChange(update.action, index, table.listStorageIds(), combined);
        }
        return combined;
    }

    private IndexDefinition resolveExisting(TableDefinition table) {
        IndexDefinition index = table.findIndex(specification.name());
        if (index == null || !index.isGlobal()) {
            throw new ApiException(
                    ApiError.RESOURCE_NOT_FOUND,
                    "Requested resource not found: Index " + specification.name() + " for table " + table.name());
        }
        return index.withProvisioning(specification.provisioning());
    }

    private IndexDefinition resolveCreation(
            TableDefinition table, List<KeyDefinitions.Attribute<TableDefinition.KeyType>> types) {
        String name = specification.name();
        IndexDefinition existing = table.findIndex(name);
        if (existing != null && existing.status().state() == IndexStatus.State.BACKFILLING) {
            throw new ApiException(
                    ApiError.RESOURCE_IN_USE,
                    "Attempt to change a resource which is still in use: Index is being created.  Table: %s Index: %s"
                            .formatted(table.name(), name));
        }
        if (existing != null) {
            throw new ValidationException("Attempting to create an index which already exists");
        }
        boolean hasUnits = specification.provisioning().hasCapacityUnits();
        if (hasUnits != table.options().provisioning().hasCapacityUnits()) {
            throw ValidationException.createForParameter(
                    hasUnits
                            ? "Neither ReadCapacityUnits nor WriteCapacityUnits can be specified for index: " + name
                                    + " when BillingMode is PAY_PER_REQUEST"
                            : "Both ReadCapacityUnits and WriteCapacityUnits must be specified for index: " + name);
        }
        KeyDefinitions.requireDistinctTypes(types);
        IndexDefinition index = specification.resolveIndex(0, table.listKeys(), types);
        IndexSpecification.checkIndexes(
                table.listKeys(),
                Stream.concat(table.indexes().stream(), Stream.of(index)).toList());
        return index;
    }
}
