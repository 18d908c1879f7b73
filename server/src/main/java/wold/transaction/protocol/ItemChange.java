package wold.transaction.protocol;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;
import wold.item.KeyLayout;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;
import wold.runtime.ShardStore;

/** The evaluated effect of an operation: a check unless {@code isWrite}, and a delete if {@code value} is null. */
public record ItemChange(byte[] key, boolean isWrite, byte @Nullable [] value) {
    public static final byte[] NO_CHANGES = new byte[0];

    public static byte[] encodeAll(List<ItemChange> changes, ByteWriter scratch) {
        writeAll(scratch.truncate(0), changes);
        return scratch.toByteArray();
    }

    public static void writeAll(ByteWriter writer, List<ItemChange> changes) {
        for (ItemChange change : changes) {
            writer.writeBytes(change.key).writeBoolean(change.isWrite).writeNullableBytes(change.value);
        }
    }

    public static List<ItemChange> decodeAll(byte[] encoded) {
        List<ItemChange> changes = new ArrayList<>();
        for (ByteReader reader = new ByteReader(encoded); reader.hasRemaining(); ) {
            changes.add(new ItemChange(reader.readBytes(), reader.readBoolean(), reader.readNullableBytes()));
        }
        return changes;
    }

    /** Copies the writes straight from their encoding into {@code store}. */
    public static void installAll(ByteReader reader, ShardStore store, IntHashSet droppedTableIds) {
        byte[] encoded = reader.getArray();
        while (reader.hasRemaining()) {
            int keyLength = reader.readVarint();
            int keyOffset = reader.skip(keyLength);
            boolean isWrite = reader.readBoolean();
            int valueLength = reader.readVarint() - 1;
            int valueOffset = reader.skip(Math.max(0, valueLength));
            if (isWrite
                    && (droppedTableIds.isEmpty()
                            || !droppedTableIds.contains(KeyLayout.getTableId(encoded, keyOffset)))) {
                store.put(encoded, keyOffset, keyLength, valueOffset, valueLength);
            }
        }
    }
}
