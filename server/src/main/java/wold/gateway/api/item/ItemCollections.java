package wold.gateway.api.item;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.Call;
import wold.gateway.json.Json;
import wold.item.KeySchema;
import wold.item.KeySpace;
import wold.item.Value;
import wold.transaction.client.Database;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.IndexResult;
import wold.transaction.protocol.Result;

/** The ItemCollectionMetrics of one write request. The leaders estimate the sizes while the writes run. */
final class ItemCollections {
    private static final String MEMBER_NAME = "ItemCollectionMetrics";
    private static final int GIGABYTE_BITS = 30;

    private final Call call;

    /** By table name, and then by the map of the partition key. A size is null unless its leader has answered. */
    private final Map<String, Map<Value, @Nullable Long>> byteCountsByTable = new LinkedHashMap<>();

    private int pendingCount;
    private @Nullable Runnable onMeasured;

    ItemCollections(Call call) {
        this.call = call;
    }

    /** Only a table with a local index has item collections. */
    void measureCollection(KeySchema schema, String tableName, byte[] itemKey) {
        if (schema.getIndexes().stream().allMatch(index -> index.getDefinition().isGlobal())) {
            return;
        }
        Value partition = Value.wrap(KeySpace.extractAttributes(schema.decodeKey(itemKey), schema.getPartitionKeys()));
        Map<Value, @Nullable Long> byteCounts =
                byteCountsByTable.computeIfAbsent(tableName, _ -> new LinkedHashMap<>());
        if (byteCounts.containsKey(partition)) {
            return;
        }
        byteCounts.put(partition, null);
        pendingCount++;
        Database database = call.getDatabase();
        database.sendIndexRequest(
                new IndexRequest.MeasureCollection(itemKey),
                database.getRanges().getShardOfKey(itemKey),
                result -> {
                    if (result instanceof Result.Index(IndexResult.CollectionSize(long byteCount))) {
                        byteCounts.put(partition, byteCount);
                    }
                    if (--pendingCount == 0 && onMeasured != null) {
                        onMeasured.run();
                    }
                });
    }

    /** Runs {@code action} once every estimate of {@code collections} has ended, or at once if that is null. */
    static void awaitSizes(@Nullable ItemCollections collections, Runnable action) {
        if (collections == null || collections.pendingCount == 0) {
            action.run();
        } else {
            collections.onMeasured = action;
        }
    }

    /** Writes the member for a write of one item. */
    void writeObject(JsonGenerator json) {
        byteCountsByTable
                .values()
                .forEach(byteCounts -> byteCounts.forEach(
                        (partition, byteCount) -> writeCollection(json.writeName(MEMBER_NAME), partition, byteCount)));
    }

    /** Writes the member for a batch or a transaction. */
    void writeMap(JsonGenerator json) {
        json.writeObjectPropertyStart(MEMBER_NAME);
        byteCountsByTable.forEach((tableName, byteCounts) -> {
            json.writeArrayPropertyStart(tableName);
            byteCounts.forEach((partition, byteCount) -> writeCollection(json, partition, byteCount));
            json.writeEndArray();
        });
        json.writeEndObject();
    }

    private static void writeCollection(JsonGenerator json, Value partition, @Nullable Long byteCount) {
        Json.writeItemMember(json.writeStartObject(), "ItemCollectionKey", partition.toByteArray());
        if (byteCount != null) {
            double gigabytes = (double) (byteCount >> GIGABYTE_BITS);
            json.writeArrayPropertyStart("SizeEstimateRangeGB")
                    .writeNumber(gigabytes)
                    .writeNumber(gigabytes + 1)
                    .writeEndArray();
        }
        json.writeEndObject();
    }
}
