package wold.node.monitoring;

import java.util.HexFormat;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.rights.Right;
import wold.trace.TracedKeys;

/** Shows stored keys to {@code caller}, which sees only its own tables, and their keys only if it may read their items. */
public record KeyFormatter(ClusterMap map, AccessKey caller) {
    /** {@code key} is users' data. */
    public record Item(String table, String key) {}

    public static String formatKey(KeySchema schema, byte[] key) {
        return formatAttributes(schema.decodeKey(key));
    }

    public Optional<Item> describeItem(byte[] key) {
        return describeKey(key, KeySchema::decodeKey);
    }

    public Optional<Item> describePartition(byte[] key) {
        return describeKey(key, KeySchema::decodePartitionKey);
    }

    private Optional<Item> describeKey(byte[] key, BiFunction<KeySchema, byte[], byte[]> decodeAttributes) {
        return map.tables().values().stream()
                .filter(table -> table.id() == KeyLayout.getTableId(key))
                .filter(table -> caller.rights().coversTable(table.name()))
                .findFirst()
                .map(table -> {
                    if (!caller.isUnlimitedAdmin() && !caller.rights().hasRight(Right.GET)) {
                        return new Item(table.name(), "(hidden)");
                    }
                    return new Item(
                            table.name(),
                            key.length == KeyLayout.PREFIX_BYTES
                                    ? "(over " + TracedKeys.MAX_KEY_BYTES + " bytes)"
                                    : formatAttributes(decodeAttributes.apply(new KeySchema(table), key)));
                });
    }

    private static String formatAttributes(byte[] attributes) {
        return Items.decode(attributes).entrySet().stream()
                .map(attribute -> attribute.getKey() + " = "
                        + (attribute.getValue() instanceof byte[] bytes
                                ? "0x" + HexFormat.of().formatHex(bytes)
                                : attribute.getValue()))
                .collect(Collectors.joining(", "));
    }
}
