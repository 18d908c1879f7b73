package wold.transaction.protocol;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.KeyLayout;
import wold.runtime.ShardStore;

/**
 * The evaluated effect of an operation: a check unless {@code isWrite}, and a delete if {@code value} is null.
 *
 * @param writeUnits its capacity units if its transaction reports them, and otherwise 1. The units of an index entry are raised by 1, so that they differ from that default.
 * @param capture null unless the change has a stream record
 */
public record ItemChange(
        byte[] key,
        boolean isWrite,
        byte @Nullable [] value,
        int writeUnits,
        @Nullable Capture capture) {
    public static final byte[] NO_CHANGES = new byte[0];

    /** Above the units, in the varint that holds them. */
    private static final int CAPTURE_FLAG = 1 << 20;

    public ItemChange(byte[] key, boolean isWrite, byte @Nullable [] value) {
        this(key, isWrite, value, 1, null);
    }

    public ItemChange withWriteUnits(int newWriteUnits) {
        return new ItemChange(key, isWrite, value, newWriteUnits, capture);
    }

    /** Returns the units of {@code changes} as in {@link Result.Committed}. */
    public static List<Integer> listWriteUnits(List<ItemChange> changes) {
        if (changes.stream().allMatch(change -> change.writeUnits == 1)) {
            return List.of();
        }
        return Stream.concat(
                        changes.stream()
                                .filter(change -> !KeyLayout.isIndexEntry(change.key))
                                .map(ItemChange::writeUnits),
                        changes.stream()
                                .filter(change -> KeyLayout.isIndexEntry(change.key))
                                .flatMap(change ->
                                        Stream.of(KeyLayout.getKeySpaceId(change.key), change.writeUnits - 1)))
                .toList();
    }

    public static byte[] encodeAll(List<ItemChange> changes, ByteWriter scratch) {
        scratch.truncate(0);
        changes.forEach(change -> change.writeTo(scratch));
        return scratch.toByteArray();
    }

    public void writeTo(ByteWriter writer) {
        writer.writeBytes(key)
                .writeVarint((writeUnits - 1) << 1 | (isWrite ? 1 : 0) | (capture == null ? 0 : CAPTURE_FLAG))
                .writeNullableBytes(value);
        if (capture != null) {
            capture.writeTo(writer);
        }
    }

    public static List<ItemChange> decodeAll(ByteReader reader) {
        List<ItemChange> changes = new ArrayList<>();
        while (reader.hasRemaining()) {
            byte[] key = reader.readBytes();
            int unitsAndFlag = reader.readVarint();
            changes.add(new ItemChange(
                    key,
                    (unitsAndFlag & 1) != 0,
                    reader.readNullableBytes(),
                    ((unitsAndFlag & ~CAPTURE_FLAG) >>> 1) + 1,
                    (unitsAndFlag & CAPTURE_FLAG) == 0 ? null : Capture.readFrom(reader)));
        }
        return changes;
    }

    /** Advances past the capture, if any, of a change whose second field is {@code unitsAndFlag}. */
    public static void skipCapture(ByteReader reader, int unitsAndFlag) {
        if ((unitsAndFlag & CAPTURE_FLAG) != 0) {
            Capture.skipCapture(reader);
        }
    }

    /** Copies the writes straight from their encoding into {@code store}. Returns whether any has a capture. */
    public static boolean installAll(ByteReader reader, ShardStore store, IntPredicate isTableDropped) {
        byte[] encoded = reader.getArray();
        boolean hasCapture = false;
        while (reader.hasRemaining()) {
            int keyLength = reader.readVarint();
            int keyOffset = reader.skip(keyLength);
            int unitsAndFlag = reader.readVarint();
            boolean isWrite = (unitsAndFlag & 1) != 0;
            int valueLength = reader.readVarint() - 1;
            int valueOffset = reader.skip(Math.max(0, valueLength));
            if ((unitsAndFlag & CAPTURE_FLAG) != 0) {
                hasCapture = true;
                Capture.skipCapture(reader);
            }
            if (!isWrite) {
                store.recordLeaderRead(encoded, keyOffset, keyLength);
            } else if (!isTableDropped.test(KeyLayout.getTableId(encoded, keyOffset))) {
                store.put(encoded, keyOffset, keyLength, valueOffset, valueLength);
            }
        }
        return hasCapture;
    }
}
