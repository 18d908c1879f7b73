package wold.transaction.read;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.item.IndexSchema;
import wold.item.KeyLayout;
import wold.runtime.KeyRange;
import wold.transaction.participant.Mark;
import wold.transaction.participant.TailItems;
import wold.transaction.protocol.Request;
import wold.transaction.read.PageContents.RowWrite;
import wold.transaction.replica.ShardLeader;

/**
 * What a leader's tail state adds to the stored rows of a selection. If that fetches the items of an index, only deletions are taken from the
 * entries. The other rows are derived from the items, because a write of an unprojected attribute does not touch the entry.
 */
final class RangeTail {
    /** The write {@code mark} on {@code markedKey} would give the row with {@code key} this {@code value}. */
    record MarkedRow(byte[] key, byte @Nullable [] value, byte[] markedKey, Mark mark) {}

    final List<RowWrite> unappliedWrites = new ArrayList<>();
    final List<MarkedRow> markedRows = new ArrayList<>();
    private final Request.Range selection;

    RangeTail(TailItems items, ShardLeader leader, Request.Range selection) {
        this.selection = selection;
        addDifferences(items, leader, selection.range());
        if (selection.fetchedIndex() != null) {
            addDifferences(items, leader, KeyLayout.getItemKeys(selection.range()));
        }
    }

    private void addDifferences(TailItems items, ShardLeader leader, KeyRange keys) {
        for (TailItems.Difference difference : items.listDifferences(leader, keys)) {
            if (difference.unappliedWrite() != null) {
                byte[] value = difference.unappliedWrite().value();
                byte[] rowKey = findRowKey(difference.key(), value);
                if (rowKey != null) {
                    unappliedWrites.add(new RowWrite(rowKey, value));
                }
            }
            if (difference.writeMark() != null) {
                byte[] value = items.getPendingValue(leader, difference.key());
                byte[] rowKey = findRowKey(difference.key(), value);
                if (rowKey != null) {
                    markedRows.add(new MarkedRow(rowKey, value, difference.key(), difference.writeMark()));
                }
            }
        }
    }

    /** Returns the key of the selected row that gets {@code value} when {@code writtenKey} does, or null if there is none. */
    private byte @Nullable [] findRowKey(byte[] writtenKey, byte @Nullable [] value) {
        IndexSchema index = selection.fetchedIndex();
        if (index == null) {
            return writtenKey;
        }
        if (KeyLayout.isIndexEntry(writtenKey)) {
            return value == null ? writtenKey : null;
        }
        byte[] entryKey = index.findEntryKey(value);
        return entryKey != null && selection.range().contains(entryKey) ? entryKey : null;
    }
}
