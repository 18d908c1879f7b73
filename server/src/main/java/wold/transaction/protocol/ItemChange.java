package wold.transaction.protocol;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.KeyLayout;
import wold.runtime.ShardStore;

/**
 * The evaluated effect of an operation: a check unless {@code isWrite}, and a delete if {@code value} is null.
 *
 * @param writeUnits its capacity units if its transaction reports them, and otherwise 1
 */
public record ItemChange(byte[] key, boolean isWrite, byte @Nullable [] value, int writeUnits) {
    public static final byte[] NO_CHANGES = new byte[0];

    public ItemChange(byte[] key, boolean isWrite, byte @Nullable [] value) {
        this(key, isWrite, value, 1);
    }

    /** Returns the units of each change, or none if all have 1. */
    public static List<Integer> listWriteUnits(List<ItemChange> changes) {
        return changes.stream().allMatch(change -> change.writeUnits == 1)
                ? List.of()
                : changes.stream().map(ItemChange::writeUnits).toList();
    }

    public static byte[] encodeAll(List<ItemChange> changes, ByteWriter scratch) {
        scratch.truncate(0);
        changes.forEach(change -> change.writeTo(scratch));
        return scratch.toByteArray();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeBytes(key)
                .writeVarint((writeUnits - 1) << 1 | (isWrite ? 1 : 0))
                .writeNullableBytes(value);
    }

    public static List<ItemChange> decodeAll(ByteReader reader) {
        List<ItemChange> changes = new ArrayList<>();
        while (reader.hasRemaining()) {
            byte[] key = reader.readBytes();
            int unitsAndFlag = reader.readVarint();
            changes.add(
                    new ItemChange(key, (unitsAndFlag & 1) != 0, reader.readNullableBytes(), (unitsAndFlag >>> 1) + 1));
        }
        return changes;
    }

    /** Copies the writes straight from their encoding into {@code store}. */
    public static void installAll(ByteReader reader, ShardStore store, IntHashSet droppedTableIds) {
        byte[] encoded = reader.getArray();
        while (reader.hasRemaining()) {
            int keyLength = reader.readVarint();
            int keyOffset = reader.skip(keyLength);
            boolean isWrite = (reader.readVarint() & 1) != 0;
            int valueLength = reader.readVarint() - 1;
            int valueOffset = reader.skip(Math.max(0, valueLength));
            if (!isWrite) {
                store.recordLeaderRead(encoded, keyOffset, keyLength);
            } else if (droppedTableIds.isEmpty()
                    || !droppedTableIds.contains(KeyLayout.getTableId(encoded, keyOffset))) {
                store.put(encoded, keyOffset, keyLength, valueOffset, valueLength);
            }
        }
    }
}
