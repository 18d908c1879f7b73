package wold.gateway.api.parameter;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.catalog.Catalog;
import wold.gateway.api.TableNames;
import wold.item.IndexDefinition;
import wold.item.IndexSchema;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.transaction.protocol.Result;

/** The capacity units of one request by DynamoDB's rules, for each table. They are reported, and limit nothing. */
public final class ConsumedCapacity {
    private static final String MEMBER_NAME = "ConsumedCapacity";
    private static final int READ_UNIT_BYTES = 4096;

    private final Detail detail;

    /** The member in which a transaction repeats its units, or null for another operation. */
    private final @Nullable String transactionUnitsName;

    private final Map<String, Double> unitsByTable = new LinkedHashMap<>();
    private final Map<String, String> requestedNameByTable = new HashMap<>();

    /** The share of each index in its table's units. */
    private final Map<IndexName, Double> unitsByIndex = new LinkedHashMap<>();

    private record IndexName(String tableName, boolean isGlobal, String name) {}

    /** The values of ReturnConsumedCapacity. */
    public enum Detail {
        INDEXES,
        TOTAL,
        NONE;

        public boolean isRequested() {
            return this != NONE;
        }
    }

    public ConsumedCapacity(Detail detail) {
        this(detail, null);
    }

    private ConsumedCapacity(Detail detail, @Nullable String transactionUnitsName) {
        this.detail = detail;
        this.transactionUnitsName = transactionUnitsName;
    }

    public static ConsumedCapacity createForReadTransaction(Detail detail) {
        return new ConsumedCapacity(detail, "ReadCapacityUnits");
    }

    public static ConsumedCapacity createForWriteTransaction(Detail detail) {
        return new ConsumedCapacity(detail, "WriteCapacityUnits");
    }

    /** {@code storedItem} is null if the item does not exist. */
    public ConsumedCapacity addItemRead(KeySchema schema, byte @Nullable [] storedItem, boolean isConsistent) {
        return addRead(schema, storedItem == null ? 0 : Items.getSize(storedItem), isConsistent);
    }

    public ConsumedCapacity addRead(KeySchema schema, int byteCount, boolean isConsistent) {
        return addUnits(schema, computeReadUnits(byteCount, isConsistent));
    }

    public ConsumedCapacity setIndexRead(IndexSchema index, int byteCount, boolean isConsistent) {
        IndexDefinition definition = index.getDefinition();
        return addIndexUnits(
                new IndexName(index.getTableSchema().getTable().name(), definition.isGlobal(), definition.name()),
                computeReadUnits(byteCount, isConsistent));
    }

    public ConsumedCapacity addWrite(Catalog catalog, String tableName, Result.Written written) {
        return addUnits(tableName, written.writeUnits()).addIndexWrites(catalog, tableName, written.indexUnits());
    }

    /** Adds those of {@link Result.Written#indexUnits} that belong to a current or deleted index of a table with {@code tableName}. */
    public ConsumedCapacity addIndexWrites(Catalog catalog, String tableName, List<Integer> indexUnits) {
        if (indexUnits.isEmpty()) {
            return this;
        }
        Map<Integer, IndexName> indexesByKeySpace = new HashMap<>();
        TableDefinition table = catalog.getTable(tableName);
        if (table != null) {
            table.indexes()
                    .forEach(index -> indexesByKeySpace.put(
                            index.getKeySpaceId(table.id()), new IndexName(tableName, index.isGlobal(), index.name())));
        }
        catalog.getTableDeletions()
                .removedIndexes()
                .listEntries(tableName)
                .forEach(index -> indexesByKeySpace.put(
                        index.keySpaceId(), new IndexName(tableName, index.isGlobal(), index.name())));
        for (int offset = 0; offset < indexUnits.size(); offset += 2) {
            IndexName index = indexesByKeySpace.get(indexUnits.get(offset));
            if (index != null && indexUnits.get(offset + 1) > 0) {
                addIndexUnits(index, indexUnits.get(offset + 1));
            }
        }
        return this;
    }

    private ConsumedCapacity addIndexUnits(IndexName index, double units) {
        unitsByIndex.merge(index, transactionUnitsName == null ? units : 2 * units, Double::sum);
        return addUnits(index.tableName(), units);
    }

    private static double computeReadUnits(int byteCount, boolean isConsistent) {
        return Math.max(1, Math.ceilDiv(byteCount, READ_UNIT_BYTES)) * (isConsistent ? 1 : 0.5);
    }

    /** Adds {@code units}, or twice as many in a transaction. */
    public ConsumedCapacity addUnits(KeySchema schema, double units) {
        return addUnits(schema.getTable().name(), units);
    }

    public ConsumedCapacity addUnits(String tableName, double units) {
        unitsByTable.merge(tableName, transactionUnitsName == null ? units : 2 * units, Double::sum);
        return this;
    }

    /** Makes the result name a table by its ARN if the request has. */
    @CanIgnoreReturnValue
    public ConsumedCapacity addRequestedName(@Nullable String nameOrArn) {
        if (nameOrArn != null) {
            requestedNameByTable.putIfAbsent(TableNames.extractName(nameOrArn), nameOrArn);
        }
        return this;
    }

    /** Writes the member of an operation on one table. */
    public void writeObject(JsonGenerator json) {
        writeTables(json.writeName(MEMBER_NAME));
    }

    /** Writes the member of a batch or transaction. */
    public void writeArray(JsonGenerator json) {
        writeTables(json.writeArrayPropertyStart(MEMBER_NAME));
        json.writeEndArray();
    }

    private void writeTables(JsonGenerator json) {
        unitsByTable.forEach((tableName, units) -> {
            writeUnits(
                    json.writeStartObject()
                            .writeStringProperty("TableName", requestedNameByTable.getOrDefault(tableName, tableName)),
                    units);
            if (detail == Detail.INDEXES) {
                double indexUnits = writeIndexes(json, tableName, false) + writeIndexes(json, tableName, true);
                writeUnits(json.writeObjectPropertyStart("Table"), units - indexUnits);
                json.writeEndObject();
            }
            json.writeEndObject();
        });
    }

    /** Returns the sum of the units that it has written. */
    private double writeIndexes(JsonGenerator json, String tableName, boolean isGlobal) {
        var entries = unitsByIndex.entrySet().stream()
                .filter(entry -> entry.getKey().tableName.equals(tableName) && entry.getKey().isGlobal == isGlobal)
                .toList();
        if (!entries.isEmpty()) {
            json.writeObjectPropertyStart(isGlobal ? "GlobalSecondaryIndexes" : "LocalSecondaryIndexes");
            for (var entry : entries) {
                writeUnits(json.writeObjectPropertyStart(entry.getKey().name), entry.getValue());
                json.writeEndObject();
            }
            json.writeEndObject();
        }
        return entries.stream().mapToDouble(Map.Entry::getValue).sum();
    }

    private void writeUnits(JsonGenerator json, double units) {
        json.writeNumberProperty("CapacityUnits", units);
        if (transactionUnitsName != null) {
            json.writeNumberProperty(transactionUnitsName, units);
        }
    }
}
