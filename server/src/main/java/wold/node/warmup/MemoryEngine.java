package wold.node.warmup;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.KeyValueEngine;
import wold.runtime.Row;

/** The rows of a shadow node. It avoids {@code TreeMap}, whose type profile the server's own code depends on. */
final class MemoryEngine implements KeyValueEngine {
    private final NavigableMap<byte[], byte[]> rows = new ConcurrentSkipListMap<>(Arrays::compareUnsigned);

    @Override
    public boolean mayContain(byte[] key, int keyLength) {
        return rows.containsKey(Arrays.copyOf(key, keyLength));
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public Cursor openCursor(KeyRange range, boolean descending) {
        var snapshot = new ArrayDeque<Row>();
        rows.subMap(range.start(), range.end()).forEach((key, value) -> snapshot.add(new Row(key, value)));
        return new Cursor() {
            @Override
            public @Nullable Row readRow() {
                return descending ? snapshot.pollLast() : snapshot.pollFirst();
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void put(byte[] key, byte[] value) {
        rows.put(key.clone(), value.clone());
    }

    @Override
    public void deleteRange(KeyRange range) {
        rows.subMap(range.start(), range.end()).clear();
    }

    @Override
    public void sync() {}

    @Override
    public BulkWriter beginBulkWrite() {
        List<Runnable> changes = new ArrayList<>();
        return new BulkWriter() {
            @Override
            public void put(MemorySegment source, long keyOffset, int keyLength, int valueLength) {
                byte[] keyBytes = source.asSlice(keyOffset, keyLength).toArray(JAVA_BYTE);
                if (valueLength < 0) {
                    changes.add(() -> rows.remove(keyBytes));
                } else {
                    byte[] valueBytes =
                            source.asSlice(keyOffset + keyLength, valueLength).toArray(JAVA_BYTE);
                    changes.add(() -> rows.put(keyBytes, valueBytes));
                }
            }

            @Override
            public void commit() {
                changes.forEach(Runnable::run);
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void close() {}
}
