package wold.item;

import java.nio.charset.StandardCharsets;
import java.util.List;
import wold.item.KeySchema.Attribute;
import wold.runtime.KeyRange;

/** The ordered rows that a Query or Scan reads: the items of a table, or the entries of an index. */
public sealed interface KeySpace permits KeySchema, IndexSchema {
    /** See {@link KeyLayout#getKeySpaceId(int, int)}. */
    int getKeySpaceId();

    List<Attribute> getPartitionKeys();

    List<Attribute> getSortKeys();

    /** Returns the attributes that identify a row, which a pagination key has. */
    List<Attribute> getRowKeys();

    /** Returns whether {@code name} is one of the partition keys or sort keys. */
    boolean isKeyAttribute(Value name);

    /** Returns the key for a map that must have the {@link #getRowKeys} and no other attributes. */
    byte[] encodeKey(byte[] keyAttributes);

    /** Returns the keys of the rows with these {@code values} of all partition keys and of the leading sort keys. */
    KeyRange createEqualRange(List<Value> values);

    /** Like {@link #createEqualRange}, but the last of {@code values} is a prefix of its sort key. */
    KeyRange createPrefixRange(List<Value> values);

    /** Returns a map of the {@link #getRowKeys} of a stored row. */
    default byte[] extractKeyAttributes(byte[] row) {
        return extractAttributes(row, getRowKeys());
    }

    static byte[] extractAttributes(byte[] row, List<Attribute> attributes) {
        Value map = Value.wrap(row);
        ItemWriter writer = new ItemWriter(128).beginContainer(ValueType.M);
        for (Attribute attribute : attributes) {
            writer.writeValue(attribute.name()).writeValue(KeySchema.getItemKeyValue(map, attribute));
        }
        return writer.endContainer().toByteArray();
    }

    /** Returns a map of the {@link #getRowKeys}, each of which is {@code number} or its decimal digits. */
    default byte[] createNumericKey(int number) {
        ItemWriter writer = new ItemWriter(128).beginContainer(ValueType.M);
        for (Attribute attribute : getRowKeys()) {
            writer.writeValue(attribute.name());
            if (attribute.type() == ValueType.N) {
                writer.writeNumber(Integer.toString(number));
            } else {
                byte[] digits = Integer.toString(number).getBytes(StandardCharsets.US_ASCII);
                writer.writeScalar(attribute.type(), digits, 0, digits.length);
            }
        }
        return writer.endContainer().toByteArray();
    }
}
