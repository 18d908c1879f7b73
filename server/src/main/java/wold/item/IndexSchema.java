package wold.item;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.IndexDefinition.Projection;
import wold.item.KeySchema.Attribute;
import wold.runtime.KeyRange;

/**
 * Derives the entries of one index from items. An entry's value is the projection of its item. Its key is the {@link KeyLayout}
 * prefix, each partition key's payload after its varint length, and then the sort keys and the table's remaining keys, each escaped and
 * terminated. So entries sort by their attributes in that order, and no two items share one. A unique index omits the table's keys.
 */
public final class IndexSchema implements KeySpace {
    /** Follows each zero byte of a payload. Two zero bytes end the payload. */
    private static final int ESCAPE = 0xFF;

    private static final int TERMINATOR_BYTES = 2;

    private final KeySchema table;
    private final IndexDefinition definition;
    private final List<Attribute> partitionKeys;
    private final List<Attribute> sortKeys;
    private final List<Attribute> rowKeys;

    /** In the order of an item's members. For {@link Projection#ALL}, only those of the keys. */
    private final List<Value> projectedNames;

    /** The position of each of {@link #rowKeys} in {@link #projectedNames}. */
    private final int[] keyPositions;

    public record Entry(byte[] key, byte[] value) {}

    IndexSchema(KeySchema table, IndexDefinition definition) {
        this.table = table;
        this.definition = definition;
        partitionKeys = definition.partitionKeys().stream()
                .map(KeySchema::createAttribute)
                .toList();
        sortKeys =
                definition.sortKeys().stream().map(KeySchema::createAttribute).toList();
        rowKeys = Stream.of(partitionKeys, sortKeys, table.getRowKeys())
                .flatMap(List::stream)
                .distinct()
                .toList();
        projectedNames = Stream.concat(
                        rowKeys.stream().map(Attribute::name),
                        definition.includedAttributes().stream().map(Value::ofString))
                .distinct()
                .sorted(Value::comparePayload)
                .toList();
        keyPositions = rowKeys.stream()
                .map(Attribute::name)
                .mapToInt(projectedNames::indexOf)
                .toArray();
    }

    public KeySchema getTableSchema() {
        return table;
    }

    public IndexDefinition getDefinition() {
        return definition;
    }

    @Override
    public int getKeySpaceId() {
        return definition.getKeySpaceId(table.getTable().id());
    }

    @Override
    public List<Attribute> getPartitionKeys() {
        return partitionKeys;
    }

    @Override
    public List<Attribute> getSortKeys() {
        return sortKeys;
    }

    @Override
    public List<Attribute> getRowKeys() {
        return rowKeys;
    }

    @Override
    public boolean isKeyAttribute(Value name) {
        return Stream.concat(partitionKeys.stream(), sortKeys.stream())
                .anyMatch(key -> key.name().equals(name));
    }

    public boolean projectsAllAttributes() {
        return definition.projection() == Projection.ALL;
    }

    public boolean projectsAttribute(Value name) {
        return projectsAllAttributes() || projectedNames.contains(name);
    }

    /** Returns whether an update of the attributes with {@code names}, which may create its item, can change an entry. */
    public boolean mayChangeWith(Set<Value> names) {
        return rowKeys.size() == table.getRowKeys().size() || names.stream().anyMatch(this::projectsAttribute);
    }

    /** Like {@link #mayChangeWith}, for an entry's key. */
    public boolean mayChangeKeyWith(Set<Value> names) {
        return rowKeys.size() == table.getRowKeys().size() || names.stream().anyMatch(this::isKeyAttribute);
    }

    /** Returns whether {@code item} has every key attribute, valid or not. */
    public boolean hasAllKeys(byte[] item) {
        return rowKeys.stream().allMatch(key -> Value.wrap(item).findMember(key.name()) != null);
    }

    /** Returns a map of the partition keys and sort keys of {@code item}, which must have an entry. */
    public byte[] extractIndexKey(byte[] item) {
        return KeySpace.extractAttributes(item, rowKeys.subList(0, getKeyCount()));
    }

    private int getKeyCount() {
        return partitionKeys.size() + sortKeys.size();
    }

    /** Returns the key of the entry of {@code item}, or null if the item is absent, or a key attribute is missing or invalid. */
    public byte @Nullable [] findEntryKey(byte @Nullable [] item) {
        return item == null ? null : encodeEntryKey(Value.wrap(item).findMembers(projectedNames));
    }

    /** Returns {@link #findEntryKey} and {@link #projectItem} together, or null if the item has no entry. */
    public @Nullable Entry findEntry(byte @Nullable [] item) {
        if (item == null) {
            return null;
        }
        @Nullable Value[] members = Value.wrap(item).findMembers(projectedNames);
        byte[] key = encodeEntryKey(members);
        return key == null ? null : new Entry(key, projectsAllAttributes() ? item : encodeProjection(members));
    }

    private byte @Nullable [] encodeEntryKey(@Nullable Value[] members) {
        List<Value> values = new ArrayList<>(rowKeys.size());
        int remainingBytes = KeySchema.MAX_PARTITION_KEY_BYTES;
        for (int keyIndex = 0; keyIndex < keyPositions.length; keyIndex++) {
            Value value = members[keyPositions[keyIndex]];
            if (value == null || value.getType() != rowKeys.get(keyIndex).type()) {
                return null;
            }
            remainingBytes = (values.size() == partitionKeys.size() ? KeySchema.MAX_SORT_KEY_BYTES : remainingBytes)
                    - value.getPayloadLength();
            if (values.size() < getKeyCount() && (value.getPayloadLength() == 0 || remainingBytes < 0)) {
                return null;
            }
            values.add(value);
        }
        return encodeValues(definition.isUnique() ? values.subList(0, getKeyCount()) : values)
                .toByteArray();
    }

    /** Returns the value of the entry of {@code item}. */
    public byte[] projectItem(byte[] item) {
        return projectsAllAttributes()
                ? item
                : encodeProjection(Value.wrap(item).findMembers(projectedNames));
    }

    private byte[] encodeProjection(@Nullable Value[] members) {
        ItemWriter writer = new ItemWriter(192).beginContainer(ValueType.M);
        for (int index = 0; index < members.length; index++) {
            Value value = members[index];
            if (value != null) {
                writer.writeValue(projectedNames.get(index)).writeValue(value);
            }
        }
        return writer.endSortedContainer().toByteArray();
    }

    /** Like {@link #checkItem}. In an item that a backfill has skipped, only the changed attributes must be valid. */
    public void checkChange(byte @Nullable [] oldItem, byte[] newItem) {
        if (!definition.isGlobal() || oldItem == null) {
            checkItem(newItem);
        } else {
            checkChangedKeys(
                    Value.wrap(oldItem), Value.wrap(newItem), partitionKeys, KeySchema.MAX_PARTITION_KEY_BYTES);
            checkChangedKeys(Value.wrap(oldItem), Value.wrap(newItem), sortKeys, KeySchema.MAX_SORT_KEY_BYTES);
        }
    }

    private void checkChangedKeys(Value oldItem, Value newItem, List<Attribute> keys, int maxBytes) {
        List<Attribute> changedKeys = keys.stream()
                .filter(key -> !Objects.equals(oldItem.findMember(key.name()), newItem.findMember(key.name())))
                .toList();
        if (!changedKeys.isEmpty()) {
            checkKeys(newItem, hasValidKeys(oldItem, keys, maxBytes) ? keys : changedKeys, maxBytes);
        }
    }

    private boolean hasValidKeys(Value item, List<Attribute> keys, int maxBytes) {
        try {
            checkKeys(item, keys, maxBytes);
            return true;
        } catch (ValidationException _) {
            return false;
        }
    }

    /** Throws {@link ValidationException} if {@code item} has an invalid key of this index, or is too large together with its local entry. */
    public void checkItem(byte[] item) {
        Value map = Value.wrap(item);
        checkKeys(map, partitionKeys, KeySchema.MAX_PARTITION_KEY_BYTES);
        checkKeys(map, sortKeys, KeySchema.MAX_SORT_KEY_BYTES);
        if (!definition.isGlobal()
                && 2 * item.length > Items.MAX_ITEM_BYTES / Items.MAX_SIZE_RATIO
                && findEntryKey(item) != null) {
            int byteCount = Items.getSize(item) + Items.getSize(projectItem(item));
            if (byteCount > Items.MAX_ITEM_BYTES) {
                throw new ValidationException(
                        "%s: the item and its entry in the index %s have %d bytes together, and the limit is %d"
                                .formatted(Items.ITEM_TOO_LARGE, definition.name(), byteCount, Items.MAX_ITEM_BYTES));
            }
        }
    }

    /** Throws {@link ValidationException} if {@code name} is a key of this index with the type of {@code emptyValue}. */
    public void checkEmptyAssignment(Value name, Value emptyValue) {
        if (rowKeys.contains(new Attribute(name, emptyValue.getType())) && emptyValue.getType() != ValueType.N) {
            throw new ValidationException(
                    "One or more parameter values are not valid. The update expression attempted to update a secondary index key to a value that is not supported. The AttributeValue for a key attribute cannot contain an empty %s value."
                            .formatted(emptyValue.getType() == ValueType.S ? "string" : "binary"));
        }
    }

    @Override
    public byte[] encodeKey(byte[] keyAttributes) {
        Value map = Value.wrap(keyAttributes);
        if (map.countElements() != rowKeys.size()
                || !rowKeys.stream().allMatch(key -> hasType(map.findMember(key.name()), key))) {
            throw KeySchema.createMismatchError();
        }
        var _ = table.encodeKeyOfItem(keyAttributes);
        checkItem(keyAttributes);
        return Objects.requireNonNull(findEntryKey(keyAttributes));
    }

    @Override
    public KeyRange createEqualRange(List<Value> values) {
        return KeyRange.createForPrefix(encodeBound(values).toByteArray());
    }

    @Override
    public KeyRange createPrefixRange(List<Value> values) {
        ByteWriter key = encodeBound(values);
        return KeyRange.createForPrefix(
                key.truncate(key.getLength() - TERMINATOR_BYTES).toByteArray());
    }

    private static boolean hasType(@Nullable Value value, Attribute key) {
        return value != null && value.getType() == key.type();
    }

    private ByteWriter encodeBound(List<Value> values) {
        for (int index = 0; index < values.size(); index++) {
            checkValue(
                    rowKeys.get(index),
                    values.get(index),
                    index < partitionKeys.size() ? KeySchema.MAX_PARTITION_KEY_BYTES : KeySchema.MAX_SORT_KEY_BYTES);
        }
        return encodeValues(values);
    }

    /** {@code values} are those of the leading {@link #rowKeys}, and include all partition keys. */
    private ByteWriter encodeValues(List<Value> values) {
        ByteWriter key = new ByteWriter(96).writeInt(getKeySpaceId()).writeInt(0);
        int hashedOffset = 0;
        for (int index = 0; index < partitionKeys.size(); index++) {
            Value value = values.get(index);
            key.writeVarint(value.getPayloadLength());
            // A single partition key hashes as in a table, so that a local index shares its items' shards.
            hashedOffset = index == 0 ? key.getLength() : hashedOffset;
            key.writeRaw(value.getArray(), value.getPayloadOffset(), value.getPayloadLength());
        }
        key.overwriteInt(
                Integer.BYTES,
                KeySchema.hashPartitionKey(key.getArray(), hashedOffset, key.getLength() - hashedOffset));
        for (int index = partitionKeys.size(); index < values.size(); index++) {
            Value value = values.get(index);
            byte[] source = value.getArray();
            int startOffset = value.getPayloadOffset();
            for (int offset = startOffset; offset < value.getEnd(); offset++) {
                if (source[offset] == 0) {
                    key.writeRaw(source, startOffset, offset + 1 - startOffset).writeByte(ESCAPE);
                    startOffset = offset + 1;
                }
            }
            key.writeRaw(source, startOffset, value.getEnd() - startOffset)
                    .writeByte(0)
                    .writeByte(0);
        }
        return key;
    }

    /** {@code maxBytes} limits the values of all {@code keys} together. */
    private void checkKeys(Value item, List<Attribute> keys, int maxBytes) {
        int remainingBytes = maxBytes;
        for (Attribute key : keys) {
            Value value = item.findMember(key.name());
            if (value != null) {
                checkValue(key, value, remainingBytes);
                remainingBytes -= value.getPayloadLength();
            }
        }
    }

    private void checkValue(Attribute key, Value value, int maxBytes) {
        if (value.getType() != key.type()) {
            throw new KeySchemaException(
                    true,
                    ValidationException.INVALID_PARAMETER
                            + "Type mismatch for Index Key %s Expected: %s Actual: %s IndexName: %s"
                                    .formatted(key.name().getString(), key.type(), value.getType(), definition.name()));
        }
        if (value.getPayloadLength() == 0) {
            throw new ValidationException(
                    ("One or more parameter values are not valid. A value specified for a secondary index key is not "
                                    + "supported. The AttributeValue for a key attribute cannot contain an empty %s value. IndexName: %s, IndexKey: %s")
                            .formatted(
                                    key.type() == ValueType.S ? "string" : "binary",
                                    definition.name(),
                                    key.name().getString()));
        }
        if (value.getPayloadLength() > maxBytes) {
            throw ValidationException.createForParameter(
                    "Size limit exceeded for Index Key %s Actual Size: %d bytes Max Size: %d bytes IndexName: %s"
                            .formatted(key.name().getString(), value.getPayloadLength(), maxBytes, definition.name()));
        }
    }
}
