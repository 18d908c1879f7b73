package wold.gateway.api.parameter;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.item.IndexSchema;
import wold.item.Items;
import wold.item.KeySchema;

/** The capacity units of one request by DynamoDB's rules, for each table. They are reported, and limit nothing. */
public final class ConsumedCapacity {
    private static final String MEMBER_NAME = "ConsumedCapacity";
    private static final int READ_UNIT_BYTES = 4096;

    private final Detail detail;

    /** The member in which a transaction repeats its units, or null for another operation. */
    private final @Nullable String transactionUnitsName;

    private final Map<String, Double> unitsByTable = new LinkedHashMap<>();

    /** The index that a Query or Scan has read, and its share of the table's units. */
    private @Nullable String indexName;

    private double indexUnits;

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
        indexName = index.getDefinition().name();
        indexUnits = computeReadUnits(byteCount, isConsistent);
        return addUnits(index.getTableSchema(), indexUnits);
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
            writeUnits(json.writeStartObject().writeStringProperty("TableName", tableName), units);
            if (detail == Detail.INDEXES) {
                writeUnits(json.writeObjectPropertyStart("Table"), units - indexUnits);
                json.writeEndObject();
                if (indexName != null) {
                    writeUnits(
                            json.writeObjectPropertyStart("LocalSecondaryIndexes")
                                    .writeObjectPropertyStart(indexName),
                            indexUnits);
                    json.writeEndObject().writeEndObject();
                }
            }
            json.writeEndObject();
        });
    }

    private void writeUnits(JsonGenerator json, double units) {
        json.writeNumberProperty("CapacityUnits", units);
        if (transactionUnitsName != null) {
            json.writeNumberProperty(transactionUnitsName, units);
        }
    }
}
