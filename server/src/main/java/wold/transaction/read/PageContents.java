package wold.transaction.read;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.transaction.protocol.ItemVersions.PendingWrite;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/** The first rows of a range at one moment: stored rows, the leader's unapplied writes, and its write marks. */
final class PageContents {
    /** A null value deletes the row. */
    record RowWrite(byte[] key, byte @Nullable [] value) {}

    /** A write mark whose vote was disclosed at that moment. The attempts of all other marks had not taken effect. */
    record PendingRow(byte[] key, byte[] markedKey, PendingWrite write) {}

    private final Request.Range selection;
    private final Comparator<byte[]> order;
    private final List<Row> storedRows;
    private final boolean storeExhausted;
    private final List<RowWrite> writes;
    private final List<PendingRow> pendingRows;
    private final Result.Page unmarkedPage;

    PageContents(
            Request.Range selection,
            List<Row> storedRows,
            boolean storeExhausted,
            List<RowWrite> writes,
            List<PendingRow> pendingRows) {
        Comparator<byte[]> ascending = Arrays::compareUnsigned;
        order = selection.descending() ? ascending.reversed() : ascending;
        this.selection = selection;
        this.storedRows = storedRows;
        this.storeExhausted = storeExhausted;
        KeyRange coveredKeys = getCoveredKeys();
        this.writes = writes.stream()
                .filter(write -> coveredKeys.contains(write.key()))
                .toList();
        this.pendingRows = pendingRows.stream()
                .filter(row -> coveredKeys.contains(row.key()))
                .sorted(Comparator.comparing(PendingRow::key, order))
                .toList();
        unmarkedPage = createPage(List.of());
    }

    /** Returns the part of the range for which the store was read. */
    KeyRange getCoveredKeys() {
        if (storeExhausted) {
            return selection.range();
        }
        byte[] lastKey = storedRows.getLast().key();
        return selection.descending()
                ? new KeyRange(lastKey, selection.range().end())
                : new KeyRange(selection.range().start(), KeyRange.getSuccessor(lastKey));
    }

    Result.Page getUnmarkedPage() {
        return unmarkedPage;
    }

    /** Returns the marks on whose outcomes the page depends, in the order of the read. */
    List<PendingRow> listPendingRows() {
        if (pendingRows.isEmpty()) {
            return pendingRows;
        }
        return selection.isFilledBy(listRowsBeforeMarks()) ? List.of() : pendingRows;
    }

    /** Returns the page that ends before the first mark. It can be empty without being exhausted. */
    Result.Page createPrefixPage() {
        return pendingRows.isEmpty() ? unmarkedPage : new Result.Page(listRowsBeforeMarks(), false);
    }

    /** Returns the page in which exactly {@code installedRows} have taken effect. It can be empty without being exhausted. */
    Result.Page createPage(List<PendingRow> installedRows) {
        List<Row> rows = storedRows;
        if (!writes.isEmpty() || !installedRows.isEmpty()) {
            NavigableMap<byte[], Row> rowsByKey = new TreeMap<>(order);
            storedRows.forEach(row -> rowsByKey.put(row.key(), row));
            Stream.concat(
                            writes.stream(),
                            installedRows.stream()
                                    .map(row ->
                                            new RowWrite(row.key(), row.write().value())))
                    .forEach(write -> applyWrite(rowsByKey, write));
            rows = List.copyOf(rowsByKey.values());
        }
        List<Row> page = selection.limitRows(rows);
        return new Result.Page(page, storeExhausted && page.size() == rows.size());
    }

    int getByteCount() {
        return ShardReader.sumValueBytes(storedRows)
                + pendingRows.stream()
                        .mapToInt(row -> PayloadSizes.getItemBytes(row.write().value()))
                        .sum();
    }

    private List<Row> listRowsBeforeMarks() {
        return unmarkedPage.rows().stream()
                .takeWhile(
                        row -> order.compare(row.key(), pendingRows.getFirst().key()) < 0)
                .toList();
    }

    private static void applyWrite(NavigableMap<byte[], Row> rowsByKey, RowWrite write) {
        if (write.value() == null) {
            rowsByKey.remove(write.key());
        } else {
            rowsByKey.put(write.key(), new Row(write.key(), write.value()));
        }
    }
}
