package wold.item;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;

/** Items of a few tables and shapes, whose values often share a prefix and cross the limits of every length field. */
public final class RandomItems {
    private static final int[] TEXT_LENGTHS = {1, 2, 14, 15, 16, 110, 121, 122, 123, 127, 128, 129, 143, 260, 1000};

    private final SplittableRandom random;
    private String partitionKey = "first";

    public RandomItems(SplittableRandom random) {
        this.random = random;
    }

    /** A table with an odd id has a sort key. */
    public static KeySchema createSchema(int tableId) {
        return new KeySchema(new TableDefinition(
                tableId,
                "table" + tableId,
                new KeyAttribute("pk", KeyType.S),
                tableId % 2 == 0 ? null : new KeyAttribute("sk", KeyType.S),
                0,
                false,
                null,
                false,
                ConflictMode.EXCLUSIVE));
    }

    public Map<String, Object> createKey(int tableId) {
        partitionKey = random.nextBoolean() ? partitionKey : createText();
        return tableId % 2 == 0 ? Map.of("pk", partitionKey) : Map.of("pk", partitionKey, "sk", createText());
    }

    public Map<String, Object> createItem(Map<String, Object> key) {
        Map<String, Object> item = new HashMap<>(key);
        item.put("always", createValue());
        if (random.nextInt(4) == 0) {
            item.put(random.nextBoolean() ? "optional" : "z".repeat(20), createValue());
        }
        return item;
    }

    public Object createValue() {
        return switch (random.nextInt(8)) {
            case 0 -> "";
            case 1 -> partitionKey;
            case 2 -> random.nextBoolean();
            case 3 -> List.of(createText(), Map.of("nested", createText()));
            case 4 -> "x".repeat(random.nextInt(20_000));
            case 5 -> random.nextLong(1_000_000, 1_001_000);
            default -> createText();
        };
    }

    private String createText() {
        if (random.nextInt(3) == 0) {
            char[] text = ((random.nextBoolean() ? "" : "id#") + new UUID(random.nextLong(), random.nextLong()))
                    .toCharArray();
            if (random.nextInt(4) == 0) {
                text[random.nextInt(text.length)] = "-/:`gAFé".charAt(random.nextInt(8));
            }
            return new String(text);
        }
        char[] text = "a"
                .repeat(TEXT_LENGTHS[random.nextInt(random.nextBoolean() ? 3 : TEXT_LENGTHS.length)])
                .toCharArray();
        text[random.nextInt(text.length)] += (char) random.nextInt(3);
        return new String(text);
    }
}
