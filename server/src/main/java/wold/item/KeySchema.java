package wold.item;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.KeyRange;

/**
 * Validates and encodes the keys of one table. A key is the {@link KeyLayout} prefix, the partition key's payload after
 * its varint length, and the sort key's payload, so the keys of a partition are adjacent and in sort key order.
 */
public final class KeySchema implements KeySpace {
    static final int MAX_PARTITION_KEY_BYTES = 2048;
    static final int MAX_SORT_KEY_BYTES = 1024;

    /** Determines where stored items are, so it can never change. */
    private static final Hasher64 PARTITION_HASHER = Hashing.xxh3_64();

    /** A key attribute with its name encoded. */
    public record Attribute(Value name, ValueType type) {}

    private final TableDefinition table;
    private final Attribute partitionKey;
    private final @Nullable Attribute sortKey;
    private final List<Attribute> rowKeys;
    private final List<IndexSchema> indexes;
    private final byte @Nullable [] encodedIndexes;

    public KeySchema(TableDefinition table) {
        this.table = table;
        this.partitionKey = createAttribute(table.partitionKey());
        this.sortKey = table.sortKey() == null ? null : createAttribute(table.sortKey());
        rowKeys = sortKey == null ? List.of(partitionKey) : List.of(partitionKey, sortKey);
        encodedIndexes = table.indexes().isEmpty() ? null : IndexCodec.encodeIndexes(table);
        indexes = table.indexes().stream()
                .map(index -> new IndexSchema(this, index))
                .toList();
    }

    static Attribute createAttribute(TableDefinition.KeyAttribute attribute) {
        return new Attribute(
                Value.ofString(attribute.name()),
                ValueType.valueOf(attribute.type().name()));
    }

    public TableDefinition getTable() {
        return table;
    }

    public Attribute getPartitionKey() {
        return partitionKey;
    }

    public @Nullable Attribute getSortKey() {
        return sortKey;
    }

    public List<IndexSchema> getIndexes() {
        return indexes;
    }

    /** Returns the input of {@link IndexCodec#decodeIndexes}, or null if the table has no index. */
    public byte @Nullable [] getEncodedIndexes() {
        return encodedIndexes;
    }

    public IndexSchema resolveIndex(String indexName) {
        return indexes.stream()
                .filter(index -> index.getDefinition().name().equals(indexName))
                .findFirst()
                .orElseThrow(
                        () -> new ValidationException("The table does not have the specified index: " + indexName));
    }

    @Override
    public int getKeySpaceId() {
        return table.id();
    }

    @Override
    public List<Attribute> getPartitionKeys() {
        return rowKeys.subList(0, 1);
    }

    @Override
    public List<Attribute> getSortKeys() {
        return rowKeys.subList(1, rowKeys.size());
    }

    @Override
    public List<Attribute> getRowKeys() {
        return rowKeys;
    }

    @Override
    public boolean isKeyAttribute(Value name) {
        return partitionKey.name().equals(name)
                || (sortKey != null && sortKey.name().equals(name));
    }

    @Override
    public byte[] encodeKey(byte[] keyAttributes) {
        Value map = Value.wrap(keyAttributes);
        if (map.countElements() != (sortKey == null ? 1 : 2)) {
            throw createMismatchError();
        }
        return encodeKey(getKeyValue(map, partitionKey), sortKey == null ? null : getKeyValue(map, sortKey));
    }

    public byte[] encodeKeyOfItem(byte[] item) {
        Value map = Value.wrap(item);
        return encodeKey(getItemKeyValue(map, partitionKey), sortKey == null ? null : getItemKeyValue(map, sortKey));
    }

    /** Returns the map of key attributes that {@code key} of this table was encoded from. */
    public byte[] decodeKey(byte[] key) {
        return decodeKey(key, sortKey);
    }

    /** Like {@link #decodeKey}, without the sort key. So {@code key} can also be a bound within a partition. */
    public byte[] decodePartitionKey(byte[] key) {
        return decodeKey(key, null);
    }

    private byte[] decodeKey(byte[] key, @Nullable Attribute decodedSortKey) {
        ByteReader reader = new ByteReader(key);
        reader.skip(KeyLayout.PREFIX_BYTES);
        int partitionLength = reader.readVarint();
        ItemWriter writer = new ItemWriter(key.length + partitionKey.name().getEncodedLength())
                .beginContainer(ValueType.M)
                .writeValue(partitionKey.name())
                .writeScalar(partitionKey.type(), key, reader.skip(partitionLength), partitionLength);
        if (decodedSortKey == null) {
            return writer.endSortedContainer().toByteArray();
        }
        writer.writeValue(decodedSortKey.name())
                .writeScalar(decodedSortKey.type(), key, reader.getPosition(), reader.getRemaining());
        return writer.endContainer().toByteArray();
    }

    /** Returns the keys of all items whose partition key is {@code partitionValue}. */
    public KeyRange createPartitionRange(Value partitionValue) {
        // The last byte of the varint length is below 0x80, so the carry never reaches the hash.
        return KeyRange.createForPrefix(encodeKey(partitionValue, null));
    }

    @Override
    public KeyRange createEqualRange(List<Value> values) {
        if (values.size() == 1) {
            return createPartitionRange(values.getFirst());
        }
        byte[] key = encodeKey(values.getFirst(), values.getLast());
        return new KeyRange(key, KeyRange.getSuccessor(key));
    }

    @Override
    public KeyRange createPrefixRange(List<Value> values) {
        return KeyRange.createForPrefix(encodeKey(values.getFirst(), values.getLast()));
    }

    /** Returns the hash in the {@link KeyLayout} prefix, given the payload of a partition key's value. */
    public static int hashPartitionKey(byte[] source, int offset, int length) {
        return (int) (PARTITION_HASHER.hashBytesToLong(source, offset, length) >>> Integer.SIZE);
    }

    /** Encodes key values of the right types. Without {@code sortValue}, returns the lowest bound of the partition. */
    public byte[] encodeKey(Value partitionValue, @Nullable Value sortValue) {
        checkNotEmpty(partitionKey, partitionValue);
        int partitionLength = partitionValue.getPayloadLength();
        if (partitionLength > MAX_PARTITION_KEY_BYTES) {
            throw ValidationException.createForParameter(
                    "Size of hashkey has exceeded the maximum size limit of " + MAX_PARTITION_KEY_BYTES + " bytes");
        }
        int sortLength = 0;
        if (sortKey != null && sortValue != null) {
            checkNotEmpty(sortKey, sortValue);
            sortLength = sortValue.getPayloadLength();
            if (sortLength > MAX_SORT_KEY_BYTES) {
                throw ValidationException.createForParameter("Aggregated size of all range keys has exceeded the size "
                        + "limit of " + MAX_SORT_KEY_BYTES + " bytes");
            }
        }
        byte[] source = partitionValue.getArray();

        int lengthBytes = partitionLength < 0x80 ? 1 : 2;
        ByteWriter key = new ByteWriter(KeyLayout.PREFIX_BYTES + lengthBytes + partitionLength + sortLength)
                .writeInt(table.id())
                .writeInt(hashPartitionKey(source, partitionValue.getPayloadOffset(), partitionLength));
        if (lengthBytes == 1) {
            key.writeByte(partitionLength);
        } else {
            key.writeByte(partitionLength | 0x80).writeByte(partitionLength >>> 7);
        }
        key.writeRaw(source, partitionValue.getPayloadOffset(), partitionLength);
        if (sortValue != null) {
            key.writeRaw(sortValue.getArray(), sortValue.getPayloadOffset(), sortLength);
        }
        return key.getArray();
    }

    private static Value getKeyValue(Value keyAttributes, Attribute attribute) {
        Value value = keyAttributes.findMember(attribute.name());
        if (value == null || value.getType() != attribute.type()) {
            throw createMismatchError();
        }
        return value;
    }

    static Value getItemKeyValue(Value item, Attribute attribute) {
        Value value = item.findMember(attribute.name());
        if (value == null) {
            throw new KeySchemaException(ValidationException.INVALID_PARAMETER + "Missing the key "
                    + attribute.name().getString() + " in the item");
        }
        if (value.getType() != attribute.type()) {
            throw new KeySchemaException(ValidationException.INVALID_PARAMETER + "Type mismatch for key "
                    + attribute.name().getString() + " expected: " + attribute.type() + " actual: " + value.getType());
        }
        return value;
    }

    private static void checkNotEmpty(Attribute attribute, Value value) {
        if (value.getPayloadLength() == 0) {
            throw new ValidationException("One or more parameter values are not valid. The AttributeValue for a key "
                    + "attribute cannot contain an empty " + (attribute.type() == ValueType.S ? "string" : "binary")
                    + " value. Key: " + attribute.name().getString());
        }
    }

    public static KeySchemaException createMismatchError() {
        return new KeySchemaException("The provided key element does not match the schema");
    }
}
