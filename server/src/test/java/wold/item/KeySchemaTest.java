package wold.item;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

class KeySchemaTest {
    private final KeySchema schema = createSchema(2, KeyType.S, KeyType.S);

    @Property(seed = "1")
    void ordersBinarySortKeysAsUnsignedBytes(
            @ForAll @Size(min = 1, max = 4) byte[] left, @ForAll @Size(min = 1, max = 4) byte[] right) {
        KeySchema binarySchema = createSchema(2, KeyType.S, KeyType.B);
        int order = Arrays.compareUnsigned(encodeKey(binarySchema, "p", left), encodeKey(binarySchema, "p", right));
        assertThat(Integer.signum(order)).isEqualTo(Integer.signum(Arrays.compareUnsigned(left, right)));
    }

    @Property(seed = "2")
    void keepsEachPartitionInItsOwnRange(
            @ForAll @Size(min = 1, max = 200) byte[] partition, @ForAll @Size(min = 1, max = 4) byte[] suffix) {
        KeySchema binarySchema = createSchema(2, KeyType.B, KeyType.B);
        var range = binarySchema.createPartitionRange(Items.getAttribute(Items.encode(Map.of("p", partition)), "p"));
        assertThat(range.contains(encodeKey(binarySchema, partition, suffix))).isTrue();
        assertThat(range.contains(encodeKey(binarySchema, Arrays.copyOf(partition, partition.length + 1), suffix)))
                .isFalse();
        assertThat(ShardRanges.createEqual(1024).getShardOfKey(range.end()))
                .isEqualTo(ShardRanges.createEqual(1024).getShardOfKey(range.start()));
    }

    @Test
    void ordersStringsByUtf8() {
        assertThat(Arrays.compareUnsigned(encodeKey(schema, "p", "\uFF5E"), encodeKey(schema, "p", "\uD83D\uDE00")))
                .isNegative();
    }

    @Test
    void hashesOnlyThePartitionValueWithXxh3() {
        // XXH3_64bits("abc") is 0x78af5f94892f3950.
        assertThat(HexFormat.of().formatHex(encodeKey(schema, "abc", "z"))).isEqualTo("0000000278af5f94036162637a");
        assertThat(HexFormat.of().formatHex(encodeKey(createSchema(3, KeyType.S, KeyType.N), "abc", 1)))
                .isEqualTo("0000000378af5f9403616263c102");
    }

    @Test
    void derivesTheSameKeyFromAnItemAndFromItsKeyAttributes() {
        byte[] item = Items.encode(Map.of("a", 1, "p", "x", "s", "y"));
        assertThat(schema.extractKeyAttributes(item)).isEqualTo(Items.encode(Map.of("p", "x", "s", "y")));
        assertThat(schema.encodeKeyOfItem(item)).isEqualTo(encodeKey(schema, "x", "y"));
    }

    @Property(seed = "3")
    void decodesKeyToItsAttributes(@ForAll @Size(min = 1, max = 200) byte[] partition, @ForAll long sortValue) {
        KeySchema mixedSchema = createSchema(2, KeyType.B, KeyType.N);
        byte[] attributes = Items.encode(Map.of("p", partition, "s", sortValue));
        assertThat(mixedSchema.decodeKey(mixedSchema.encodeKey(attributes))).isEqualTo(attributes);
    }

    @Test
    void rejectsKeysThatDoNotMatchTheSchema() {
        assertThatThrownBy(() -> encodeKey(schema, 1, "y")).isInstanceOf(KeySchemaException.class);
        assertThatThrownBy(() -> schema.encodeKey(Items.encode(Map.of("p", "x", "s", "y", "a", 1))))
                .hasMessage("The provided key element does not match the schema");
        assertThatThrownBy(() -> schema.encodeKeyOfItem(Items.encode(Map.of("p", "x"))))
                .hasMessageContaining("Missing the key s in the item");
        assertThatThrownBy(() -> schema.encodeKeyOfItem(Items.encode(Map.of("p", "x", "s", 1))))
                .hasMessageContaining("Type mismatch for key s expected: S actual: N");
    }

    @Test
    void enforcesKeyLengths() {
        assertThat(encodeKey(schema, "x".repeat(2048), "y".repeat(1024))).hasSize(8 + 2 + 2048 + 1024);
        assertThatThrownBy(() -> encodeKey(schema, "x".repeat(2049), "y")).hasMessageContaining("2048 bytes");
        assertThatThrownBy(() -> encodeKey(schema, "x", "y".repeat(1025))).hasMessageContaining("1024 bytes");
        assertThatThrownBy(() -> encodeKey(schema, "x", ""))
                .isExactlyInstanceOf(ValidationException.class)
                .hasMessageContaining("empty string value. Key: s");
    }

    private static KeySchema createSchema(int tableId, KeyType partitionType, KeyType sortType) {
        KeyAttribute partitionKey = new KeyAttribute("p", partitionType);
        KeyAttribute sortKey = new KeyAttribute("s", sortType);
        return new KeySchema(new TableDefinition(
                tableId, "table", partitionKey, sortKey, 0, false, null, false, ConflictMode.EXCLUSIVE));
    }

    private static byte[] encodeKey(KeySchema keySchema, Object partitionValue, Object sortValue) {
        return keySchema.encodeKey(Items.encode(Map.of("p", partitionValue, "s", sortValue)));
    }
}
