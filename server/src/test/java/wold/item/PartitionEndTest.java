package wold.item;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

class PartitionEndTest {
    @ParameterizedTest
    @EnumSource
    void createsAValidKeyAfterTheRowsOfAPartition(KeyType sortType) {
        var schema = createSchema(sortType);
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

    @ParameterizedTest
    @CsvSource({"-5.5, 2147483647", "1800000000000, 9007199254740991", "1800000000000000000, 9223372036854775807"})
    void keepsANumberInTheRangeThatTheClientAlreadyDecodes(BigDecimal last, long expected) {
        byte[] key = createSchema(KeyType.N).createLastKeyOfPartition(Items.encode(Map.of("k", "member", "s", last)));
        assertThat(Items.getLong(key, "s")).isEqualTo(expected);
    }

    private static KeySchema createSchema(KeyType sortType) {
        return new KeySchema(new TableDefinition(
                2,
                "events",
                new KeyAttribute("k", KeyType.S),
                new KeyAttribute("s", sortType),
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE));
    }
}
