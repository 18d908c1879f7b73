package wold.transaction.protocol;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * What the stream record of an {@link ItemChange} needs beyond that change. The leader logs it, because a follower cannot
 * wait for the old item while it applies.
 *
 * @param isExpiry whether the change deletes an expired item
 * @param hasNewImage whether the stream's view includes the change's value
 */
public record Capture(
        int streamId, boolean isInsert, boolean isExpiry, boolean hasNewImage, byte @Nullable [] oldImage) {
    private static final int INSERT_FLAG = 1;
    private static final int EXPIRY_FLAG = 2;
    private static final int NEW_IMAGE_FLAG = 4;

    void writeTo(ByteWriter writer) {
        writer.writeVarint(streamId)
                .writeByte((isInsert ? INSERT_FLAG : 0)
                        | (isExpiry ? EXPIRY_FLAG : 0)
                        | (hasNewImage ? NEW_IMAGE_FLAG : 0))
                .writeNullableBytes(oldImage);
    }

    static Capture readFrom(ByteReader reader) {
        int streamId = reader.readVarint();
        int flags = reader.readByte();
        return new Capture(
                streamId,
                (flags & INSERT_FLAG) != 0,
                (flags & EXPIRY_FLAG) != 0,
                (flags & NEW_IMAGE_FLAG) != 0,
                reader.readNullableBytes());
    }

    static void skipCapture(ByteReader reader) {
        reader.readVarint();
        reader.readByte();
        reader.skip(Math.max(0, reader.readVarint() - 1));
    }
}
