package wold.item;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.runtime.KeyRange;

class IndexSchemaTest {
    private static final KeyAttribute ID = new KeyAttribute("id", KeyType.S);
    private static final KeyAttribute TEXT = new KeyAttribute("text", KeyType.S);
    private static final KeyAttribute NUMBER = new KeyAttribute("number", KeyType.N);

    @Test
    void sortsEntriesByEachSortKeyAndThenByTheTableKey() {
        IndexSchema index = createIndex(List.of(new KeyAttribute("a", KeyType.S), new KeyAttribute("b", KeyType.S)));
        List<byte[]> keys = new ArrayList<>();
        for (String text : List.of("\0", "\0\0", "x", "x\0", "x\1", "xx")) {
            for (double number : List.of(-1.5, -1.0, 0.0, 1.0, 1.5, 100.0)) {
                for (String id : List.of("\0", "z")) {
                    keys.add(index.encodeKey(
                            Items.encode(Map.of("a", "a", "b", "b", "text", text, "number", number, "id", id))));
                }
            }
        }
        assertThat(keys).doesNotHaveDuplicates().isSortedAccordingTo(Arrays::compareUnsigned);

        List<Value> values = List.of(Value.ofString("a"), Value.ofString("b"), Value.ofString("x"));
        assertThat(keys).filteredOn(index.createEqualRange(values)::contains).isEqualTo(keys.subList(24, 36));
        assertThat(keys).filteredOn(index.createPrefixRange(values)::contains).isEqualTo(keys.subList(24, 72));
    }

    @Test
    void givesALocalEntryTheTableAndHashOfItsItem() {
        IndexSchema index = createIndex(List.of(ID));
        for (String id : List.of("a", "a".repeat(2048))) {
            byte[] item = Items.encode(Map.of("id", id, "text", "x", "number", 1));
            byte[] itemKey = index.getTableSchema().encodeKeyOfItem(item);
            KeyRange itemKeys = KeyLayout.getItemKeys(KeyRange.createForPrefix(index.encodeKey(item)));

            assertThat(KeyLayout.getPrefix(itemKeys.start())).isEqualTo(KeyLayout.getPrefix(itemKey));
            assertThat(itemKeys.contains(itemKey)).isTrue();
        }
    }

    private static IndexSchema createIndex(List<KeyAttribute> partitionKeys) {
        var index = new IndexDefinition(
                KeyLayout.MAX_INDEX_NUMBER,
                "index",
                partitionKeys,
                List.of(TEXT, NUMBER),
                IndexDefinition.Projection.KEYS_ONLY,
                List.of());
        var table = new TableDefinition(
                KeyLayout.MAX_TABLE_ID, "table", ID, null, 0, false, null, false, ConflictMode.EXCLUSIVE);
        return IndexCodec.decodeIndexes(IndexCodec.encodeIndexes(table.withIndexes(List.of(index))))
                .getFirst();
    }
}
