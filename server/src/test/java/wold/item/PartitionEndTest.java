package wold.item;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

class PartitionEndTest {
    @ParameterizedTest
    @EnumSource
    void createsAValidKeyAfterTheRowsOfAPartition(KeyType sortType) {
        var schema = new KeySchema(new TableDefinition(
                2,
                "events",
                new KeyAttribute("k", KeyType.S),
                new KeyAttribute("s", sortType),
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE));
        Object sortValue = switch (sortType) {
            case S -> Character.toString(Character.MAX_CODE_POINT).repeat(255) + "zzzz";
            case N -> new BigDecimal("9." + "9".repeat(36) + "8E+125");
            case B -> HexFormat.of().parseHex("ff".repeat(1023) + "fe");
        };
        byte[] item = Items.encode(Map.of("k", "member", "s", sortValue));

        byte[] lastKey = schema.encodeKey(schema.createLastKeyOfPartition(item));

        assertThat(Arrays.compareUnsigned(lastKey, schema.encodeKeyOfItem(item)))
                .isPositive();
        assertThat(schema.createPartitionRange(Value.ofString("member")).contains(lastKey))
                .isTrue();
    }
}
