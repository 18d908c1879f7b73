package wold.transaction.split;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.ShardStore;
import wold.runtime.SizeEstimate;

/** Keeps writes on the heap, above a store that it only reads. It supports what applying and exporting need: writes and ascending scans. */
final class OverlayStore implements ShardStore {
    private final ShardStore base;
    private final BooleanSupplier isValid;

    /** An empty value is a deletion. */
    private final NavigableMap<byte[], Optional<byte[]>> valueByKey = new TreeMap<>(Arrays::compareUnsigned);

    /** No scan completes once {@code isValid} is false, which it must be after any change of {@code base}. */
    OverlayStore(ShardStore base, BooleanSupplier isValid) {
        this.base = base;
        this.isValid = isValid;
    }

    @Override
    public void put(byte[] source, int keyOffset, int keyLength, int valueOffset, int valueLength) {
        valueByKey.put(
                Arrays.copyOfRange(source, keyOffset, keyOffset + keyLength),
                valueLength < 0
                        ? Optional.empty()
                        : Optional.of(Arrays.copyOfRange(source, valueOffset, valueOffset + valueLength)));
    }

    @Override
    public void put(byte[] key, byte @Nullable [] value) {
        valueByKey.put(key.clone(), Optional.ofNullable(value).map(byte[]::clone));
    }

    @Override
    public void appendSeriesRow(byte[] key, byte[] valueSource, int valueLength) {}

    /** The rows stay readable, which the export of a finished split needs. */
    @Override
    public void discardRange(KeyRange range) {}

    @Override
    public void discardTables(int firstId, int endId) {}

    @Override
    public void scan(
            KeyRange range,
            boolean descending,
            int maxRows,
            int maxBytes,
            @Nullable UnaryOperator<byte[]> getReferencedKey,
            Consumer<List<Row>> onRows) {
        if (descending || getReferencedKey != null) {
            throw new UnsupportedOperationException("expected an ascending scan without getReferencedKey");
        }
        appendRows(range, maxRows, maxBytes, new ArrayList<>(), onRows);
    }

    /** {@code maxRows} and {@code maxBytes} exclude the rows that are in {@code result} already. */
    private void appendRows(KeyRange range, int maxRows, int maxBytes, List<Row> result, Consumer<List<Row>> onRows) {
        if (!isValid.getAsBoolean()) {
            return;
        }
        base.scan(range, false, maxRows, maxBytes, baseRows -> {
            if (!isValid.getAsBoolean()) {
                return;
            }
            var page = new TreeMap<byte[], Optional<byte[]>>(Arrays::compareUnsigned);
            baseRows.forEach(row -> page.put(row.key(), Optional.of(row.value())));
            boolean isExhausted = baseRows.isEmpty()
                    || (baseRows.size() < maxRows
                            && baseRows.stream()
                                            .mapToLong(row -> row.value().length)
                                            .sum()
                                    < maxBytes);
            byte[] endKey = isExhausted ? range.end() : KeyRange.getSuccessor(page.lastKey());

            int remainingRows = maxRows;
            int remainingBytes = maxBytes;
            for (byte[] key = findNextKey(page, range.start());
                    key != null && Arrays.compareUnsigned(key, endKey) < 0;
                    key = findNextKey(page, KeyRange.getSuccessor(key))) {
                byte[] value = valueByKey
                        .getOrDefault(key, page.getOrDefault(key, Optional.empty()))
                        .orElse(null);
                if (value != null) {
                    result.add(new Row(key, value));
                    remainingBytes -= value.length;
                    if (--remainingRows == 0 || remainingBytes <= 0) {
                        onRows.accept(result);
                        return;
                    }
                }
            }
            if (isExhausted) {
                onRows.accept(result);
            } else {
                appendRows(new KeyRange(endKey, range.end()), remainingRows, remainingBytes, result, onRows);
            }
        });
    }

    private byte @Nullable [] findNextKey(NavigableMap<byte[], Optional<byte[]>> page, byte[] minKey) {
        byte[] pageKey = page.ceilingKey(minKey);
        byte[] writtenKey = valueByKey.ceilingKey(minKey);
        return pageKey == null || (writtenKey != null && Arrays.compareUnsigned(writtenKey, pageKey) < 0)
                ? writtenKey
                : pageKey;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void load(List<byte[]> keys, Runnable onLoaded) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void estimateSize(KeyRange range, SizeEstimate estimate, Runnable onEstimated) {
        throw new UnsupportedOperationException();
    }

    @Override
    public SnapshotReader openSnapshot() {
        throw new UnsupportedOperationException();
    }

    @Override
    public SnapshotWriter beginInstall() {
        throw new UnsupportedOperationException();
    }
}
