package wold.gateway;

import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import wold.item.KeyLayout;
import wold.item.TableDefinition;
import wold.placement.catalog.Catalog;
import wold.placement.map.AccessKey;

/** A catalog whose cache follows its stored state only at a refresh or at a change through this instance. */
final class InMemoryCatalog implements Catalog {
    final Map<String, AccessKey> storedKeys = new TreeMap<>();
    final Map<String, TableDefinition> storedTables = new TreeMap<>();
    boolean available = true;
    int refreshCount;

    private Map<String, AccessKey> cachedKeys = Map.of();
    private Map<String, TableDefinition> cachedTables = Map.of();
    private int nextTableId = KeyLayout.FIRST_USER_TABLE_ID;

    /** Creates or replaces a table as another node would. */
    void storeTable(TableDefinition table) {
        storedTables.put(
                table.name(),
                new TableDefinition(
                        nextTableId++,
                        table.name(),
                        table.partitionKey(),
                        table.sortKey(),
                        table.creationMillis(),
                        table.deletionProtected(),
                        null,
                        false));
    }

    @Override
    public TableDefinition getTable(String name) {
        return cachedTables.get(name);
    }

    @Override
    public Collection<TableDefinition> getTables() {
        return cachedTables.values();
    }

    @Override
    public AccessKey getAccessKey(String id) {
        return cachedKeys.get(id);
    }

    @Override
    public Collection<AccessKey> getAccessKeys() {
        return cachedKeys.values();
    }

    @Override
    public void refresh(Consumer<Status> callback) {
        refreshCount++;
        finish(available ? Status.OK : Status.UNAVAILABLE, callback);
    }

    @Override
    public void createTable(TableDefinition definition, Consumer<Status> callback) {
        boolean exists = storedTables.containsKey(definition.name());
        if (!exists) {
            storeTable(definition);
        }
        finish(exists ? Status.ALREADY_EXISTS : Status.OK, callback);
    }

    @Override
    public void updateTable(String name, UnaryOperator<TableDefinition> change, Consumer<Status> callback) {
        finish(
                storedTables.computeIfPresent(name, (_, table) -> change.apply(table)) == null
                        ? Status.NOT_FOUND
                        : Status.OK,
                callback);
    }

    @Override
    public void deleteTable(String name, Consumer<Status> callback) {
        if (storedTables.get(name).deletionProtected()) {
            finish(Status.PROTECTED, callback);
        } else {
            storedTables.remove(name);
            finish(Status.OK, callback);
        }
    }

    @Override
    public void addAccessKey(AccessKey accessKey, Consumer<Status> callback) {
        storedKeys.put(accessKey.id(), accessKey);
        finish(Status.OK, callback);
    }

    @Override
    public void revokeAccessKey(String id, Consumer<Status> callback) {
        finish(storedKeys.remove(id) == null ? Status.NOT_FOUND : Status.OK, callback);
    }

    private void finish(Status status, Consumer<Status> callback) {
        if (status != Status.UNAVAILABLE) {
            cachedKeys = new TreeMap<>(storedKeys);
            cachedTables = new TreeMap<>(storedTables);
        }
        callback.accept(status);
    }
}
