package wold.transaction.split;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.ShardStore;

class OverlayStoreTest {
    @Test
    void scansAsAStoreWithTheSameWrites() {
        var random = new SplittableRandom(1);
        for (int round = 0; round < 2000; round++) {
            NavigableMap<byte[], byte[]> baseRows = new TreeMap<>(Arrays::compareUnsigned);
            random.ints(random.nextInt(30), 0, 40)
                    .forEach(key -> baseRows.put(new byte[] {(byte) key}, createValue(random)));
            NavigableMap<byte[], byte[]> expectedRows = new TreeMap<>(baseRows);
            var store = new OverlayStore(createStore(baseRows), () -> true);
            for (int count = random.nextInt(40); count > 0; count--) {
                byte[] key = {(byte) random.nextInt(40)};
                byte[] value = random.nextBoolean() ? null : createValue(random);
                store.put(key, value);
                expectedRows.compute(key, (_, _) -> value);
            }
            var range =
                    new KeyRange(new byte[] {(byte) random.nextInt(20)}, new byte[] {(byte) random.nextInt(20, 41)});
            int maxRows = random.nextInt(1, 12);
            int maxBytes = random.nextInt(1, 30);
            List<List<Row>> results = new ArrayList<>();

            store.scan(range, false, maxRows, maxBytes, results::add);

            assertThat(results)
                    .usingRecursiveComparison()
                    .isEqualTo(List.of(scanRows(expectedRows, range, maxRows, maxBytes)));
        }
    }

    private static byte[] createValue(SplittableRandom random) {
        byte[] value = new byte[random.nextInt(6)];
        random.nextBytes(value);
        return value;
    }

    /** The result supports only {@code scan}. */
    @SuppressWarnings("unchecked")
    private static ShardStore createStore(NavigableMap<byte[], byte[]> rows) {
        return (ShardStore) Proxy.newProxyInstance(
                ShardStore.class.getClassLoader(), new Class<?>[] {ShardStore.class}, (_, _, arguments) -> {
                    ((Consumer<List<Row>>) arguments[arguments.length - 1])
                            .accept(scanRows(rows, (KeyRange) arguments[0], (int) arguments[2], (int) arguments[3]));
                    return null;
                });
    }

    private static List<Row> scanRows(NavigableMap<byte[], byte[]> rows, KeyRange range, int maxRows, int maxBytes) {
        List<Row> result = new ArrayList<>();
        rows.subMap(range.start(), range.end()).forEach((key, value) -> {
            if (result.size() < maxRows
                    && result.stream().mapToInt(row -> row.value().length).sum() < maxBytes) {
                result.add(new Row(key, value));
            }
        });
        return result;
    }
}
