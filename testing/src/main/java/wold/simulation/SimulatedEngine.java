package wold.simulation;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.KeyValueEngine;
import wold.runtime.Row;
import wold.runtime.StorageException;

/** The key-value engine as a sorted map, with the weakest durability that its interface allows. */
final class SimulatedEngine implements KeyValueEngine {
    /** An unsynced change of {@code range}, and the rows that it replaced. */
    private record Change(KeyRange range, List<Row> previousRows) {}

    private static final double FALSE_POSITIVE_PROBABILITY = 0.2;

    private final SimulatedDisk disk;
    private final SplittableRandom random;
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private final List<Change> unsyncedChanges = new ArrayList<>();

    /** The key whose block fails its checksum. */
    private byte @Nullable [] corruptKey;

    SimulatedEngine(SimulatedDisk disk, SplittableRandom random) {
        this.disk = disk;
        this.random = random;
    }

    @Override
    public boolean mayContain(byte[] key, int keyLength) {
        return rows.containsKey(Arrays.copyOf(key, keyLength)) || random.nextDouble() < FALSE_POSITIVE_PROBABILITY;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        byte[] value = rows.get(key);
        disk.reachOperation("engine.get");
        verifyChecksum(key);
        return value == null ? null : value.clone();
    }

    @Override
    public Cursor openCursor(KeyRange range, boolean descending) {
        List<Row> snapshot = copyRows(range);
        Iterator<Row> iterator = (descending ? snapshot.reversed() : snapshot).iterator();
        return new Cursor() {
            @Override
            public @Nullable Row readRow() {
                if (!iterator.hasNext()) {
                    return null;
                }
                Row row = iterator.next();
                verifyChecksum(row.key());
                return new Row(row.key().clone(), row.value().clone());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void put(byte[] key, byte[] value) {
        deleteRange(new KeyRange(key, KeyRange.getSuccessor(key)));
        rows.put(key.clone(), value.clone());
    }

    @Override
    public void deleteRange(KeyRange range) {
        disk.reachOperation("engine.write");
        disk.checkFreeSpace();
        unsyncedChanges.add(
                new Change(new KeyRange(range.start().clone(), range.end().clone()), copyRows(range)));
        rows.subMap(range.start(), range.end()).clear();
    }

    @Override
    public void sync() {
        disk.reachSync("engine.sync");
        unsyncedChanges.clear();
    }

    @Override
    public BulkWriter beginBulkWrite() {
        return new SimulatedBulkWriter();
    }

    @Override
    public void close() {}

    /** Keeps a random prefix of the unsynced changes. */
    void loseUnsyncedChanges() {
        for (int lostCount = random.nextInt(unsyncedChanges.size() + 1); lostCount > 0; lostCount--) {
            Change change = unsyncedChanges.removeLast();
            rows.subMap(change.range().start(), change.range().end()).clear();
            change.previousRows().forEach(row -> rows.put(row.key(), row.value()));
        }
        unsyncedChanges.clear();
    }

    void corruptRow() {
        if (!rows.isEmpty()) {
            corruptKey = List.copyOf(rows.keySet()).get(random.nextInt(rows.size()));
        }
    }

    SimulatedEngine createCopy() {
        var copy = new SimulatedEngine(disk, random);
        copy.rows.putAll(rows);
        copy.unsyncedChanges.addAll(unsyncedChanges);
        copy.corruptKey = corruptKey;
        return copy;
    }

    private List<Row> copyRows(KeyRange range) {
        var copy = new ArrayList<Row>();
        if (Arrays.compareUnsigned(range.start(), range.end()) < 0) {
            rows.subMap(range.start(), range.end()).forEach((key, value) -> copy.add(new Row(key, value)));
        }
        return copy;
    }

    private void verifyChecksum(byte[] key) {
        if (Arrays.equals(key, corruptKey)) {
            throw disk.createFault(StorageException.Kind.CORRUPT);
        }
    }

    private final class SimulatedBulkWriter implements BulkWriter {
        private final List<byte[]> keys = new ArrayList<>();
        private final List<byte @Nullable []> values = new ArrayList<>();

        @Override
        public void put(MemorySegment source, long keyOffset, int keyLength, int valueLength) {
            byte[] keyBytes = source.asSlice(keyOffset, keyLength).toArray(JAVA_BYTE);
            if (!keys.isEmpty() && Arrays.compareUnsigned(keys.getLast(), keyBytes) >= 0) {
                throw new SimulationFailure("bulk key=" + Arrays.toString(keyBytes) + " is not ascending");
            }
            disk.checkFreeSpace();
            keys.add(keyBytes);
            values.add(
                    valueLength < 0
                            ? null
                            : source.asSlice(keyOffset + keyLength, valueLength).toArray(JAVA_BYTE));
        }

        @Override
        public void commit() {
            disk.reachSync("engine.beforeBulkCommit");
            disk.checkFreeSpace();
            for (int index = 0; index < keys.size(); index++) {
                byte[] key = keys.get(index);
                // An earlier change of the same row cannot be lost once this one is durable.
                if (unsyncedChanges.stream().anyMatch(change -> change.range().contains(key))) {
                    unsyncedChanges.clear();
                }
                byte[] value = values.get(index);
                if (value == null) {
                    rows.remove(key);
                } else {
                    rows.put(key, value);
                }
            }
            disk.reachOperation("engine.afterBulkCommit");
        }

        @Override
        public void close() {}
    }
}
