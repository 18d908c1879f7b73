package wold.transaction;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import wold.expression.Evaluation;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;

/** A leader's items in their tail state: the store, under the marks and the writes that are not yet applied. */
final class TailItems {
    /** An item with a write mark, an unapplied write, or both. */
    record Difference(
            byte[] key, @Nullable Mark writeMark, @Nullable ItemChange unappliedWrite) {}

    /** Exactly one of {@code change} and a reason other than NONE. */
    record Effect(@Nullable ItemChange change, Reason reason, byte @Nullable [] oldItem) {}

    private static final class TailItem {
        @Nullable
        Mark mark;

        boolean markedForWrite;

        @Nullable
        ItemChange unappliedWrite;
    }

    private final ShardStore store;
    private final LeaderLog log;
    private final Consumer<byte[]> writeListener;
    private final IntHashSet droppedTableIds = new IntHashSet();
    private final Map<ItemKey, TailItem> itemsByKey = new HashMap<>();
    private int markCount;

    TailItems(ShardState state, LeaderLog log, Consumer<byte[]> writeListener) {
        this.store = state.getStore();
        this.log = log;
        this.writeListener = writeListener;
        droppedTableIds.addAll(state.getDroppedTableIds());
    }

    int getMarkCount() {
        return markCount;
    }

    void dropTable(int tableId) {
        droppedTableIds.add(tableId);
    }

    boolean isTableDropped(byte[] key) {
        return !droppedTableIds.isEmpty() && droppedTableIds.contains(KeyLayout.getTableId(key));
    }

    @Nullable
    Mark findWriteMark(byte[] key) {
        TailItem item = itemsByKey.get(new ItemKey(key));
        return item != null && item.markedForWrite ? item.mark : null;
    }

    /** Returns the value without any pending write, null if there is none, or {@link ShardStore#NOT_CACHED}. */
    byte @Nullable [] getValue(byte[] key) {
        return getValue(key, itemsByKey.get(new ItemKey(key)));
    }

    /** Evaluates an operation against the tail. Returns null if the item must be loaded first. */
    @SuppressWarnings("ReferenceEquality")
    @Nullable
    Effect evaluate(Operation operation) {
        byte[] key = operation.key();
        if (isTableDropped(key)) {
            return new Effect(null, Reason.TABLE_DELETED, null);
        }
        TailItem item = itemsByKey.get(new ItemKey(key));
        if (item != null && item.mark != null) {
            return new Effect(null, Reason.CONFLICT, null);
        }
        byte[] value = WritePrograms.readsItem(operation.program()) ? getValue(key, item) : null;
        if (value == ShardStore.NOT_CACHED) {
            return null;
        }
        return switch (WritePrograms.evaluate(operation.program(), value)) {
            case Evaluation.Write write -> new Effect(new ItemChange(key, true, write.newItem()), Reason.NONE, value);
            case Evaluation.Unchanged _ -> new Effect(new ItemChange(key, false, null), Reason.NONE, value);
            case Evaluation.ConditionFailed failed ->
                new Effect(null, new Reason(Reason.Code.CONDITION_FAILED, failed.oldItem()), value);
            case Evaluation.Invalid invalid -> new Effect(null, Reason.createInvalid(invalid.message()), value);
        };
    }

    /** Runs {@code action} when {@code keys} are cached, unless the term has ended by then. */
    void loadItems(List<byte[]> keys, Runnable action) {
        store.load(keys, () -> {
            if (log.isServing()) {
                action.run();
            }
        });
    }

    Mark addMark(List<ItemChange> changes) {
        Mark mark = new Mark(changes);
        for (ItemChange change : changes) {
            TailItem item = getOrAddItem(change.key());
            if (item.mark != null) {
                throw Invariants.createViolation("shard=%d has two pending votes on one item", log.shard);
            }
            item.mark = mark;
            item.markedForWrite = change.isWrite();
        }
        markCount += changes.size();
        return mark;
    }

    /** Clears a mark whose resolving entry is the last one in the log. */
    void clearMark(Mark mark, boolean install) {
        for (ItemChange change : mark.changes) {
            TailItem item = getOrAddItem(change.key());
            item.mark = null;
            item.markedForWrite = false;
            if (install && change.isWrite()) {
                addWrite(item, change);
            } else {
                removeIfApplied(change.key(), item);
            }
        }
        markCount -= mark.changes.size();
        mark.resumeReaders();
    }

    /** Adds a write whose entry is the last one in the log. */
    void addWrite(ItemChange change) {
        addWrite(getOrAddItem(change.key()), change);
    }

    /** Returns, in no order, the items of {@code range} that a read cannot take from the store alone. */
    List<Difference> listDifferences(KeyRange range) {
        List<Difference> differences = new ArrayList<>();
        itemsByKey.forEach((key, item) -> {
            if ((item.markedForWrite || item.unappliedWrite != null) && range.contains(key.bytes())) {
                differences.add(
                        new Difference(key.bytes(), item.markedForWrite ? item.mark : null, item.unappliedWrite));
            }
        });
        return Collections.unmodifiableList(differences);
    }

    @SuppressWarnings("ReferenceEquality")
    private void addWrite(TailItem item, ItemChange change) {
        item.unappliedWrite = change;
        writeListener.accept(change.key());
        log.awaitApply(() -> {
            if (item.unappliedWrite == change) {
                item.unappliedWrite = null;
                removeIfApplied(change.key(), item);
            }
        });
    }

    private byte @Nullable [] getValue(byte[] key, @Nullable TailItem item) {
        return item != null && item.unappliedWrite != null ? item.unappliedWrite.value() : store.get(key);
    }

    private TailItem getOrAddItem(byte[] key) {
        return itemsByKey.computeIfAbsent(new ItemKey(key), _ -> new TailItem());
    }

    private void removeIfApplied(byte[] key, TailItem item) {
        if (item.mark == null && item.unappliedWrite == null) {
            itemsByKey.remove(new ItemKey(key));
        }
    }
}
