package wold.transaction.changelog;

import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.HashRange;
import wold.load.Refusal;
import wold.transaction.protocol.FieldCodec;

/** The answer to a {@link StreamRequest}. */
public sealed interface StreamResult {
    /** The shard has opened or closed the stream at {@code changeTimestamp}. Its earlier votes are resolved, at or below {@code lastTimestamp}. */
    record Changed(long changeTimestamp, long lastTimestamp, HashRange range) implements StreamResult {}

    /**
     * Consecutive {@code values} of {@link AppliedStreams}, and the replica's state when it read them.
     *
     * @param resolvedTimestamp every record after {@code lastPosition} has a higher commit timestamp
     * @param isClosed whether no record will follow {@code lastPosition}
     */
    record Rows(
            List<byte[]> values,
            RecordPosition lastPosition,
            long resolvedTimestamp,
            boolean isClosed,
            List<Long> splitTimestamps)
            implements StreamResult {}

    /** {@code leaderId} is a node to ask instead, or {@code PeerStatus.NO_NODE}. */
    record Unavailable(int leaderId) implements StreamResult {}

    /** The replica has refused to read rows because of its load. */
    record Refused(Refusal refusal) implements StreamResult {}

    /** The first byte of the encoding. */
    enum Type {
        CHANGED,
        ROWS,
        UNAVAILABLE,
        REFUSED
    }

    default void writeTo(ByteWriter writer) {
        switch (this) {
            case Changed changed ->
                changed.range.writeTo(writer.writeByte(Type.CHANGED.ordinal())
                        .writeLong(changed.changeTimestamp)
                        .writeLong(changed.lastTimestamp));
            case Rows rows -> {
                FieldCodec.writeList(writer.writeByte(Type.ROWS.ordinal()), rows.values, ByteWriter::writeBytes);
                rows.lastPosition
                        .writeTo(writer)
                        .writeLong(rows.resolvedTimestamp)
                        .writeBoolean(rows.isClosed);
                FieldCodec.writeList(writer, rows.splitTimestamps, ByteWriter::writeLong);
            }
            case Refused refused -> writer.writeByte(Type.REFUSED.ordinal()).writeByte(refused.refusal.ordinal());
            case Unavailable unavailable ->
                writer.writeByte(Type.UNAVAILABLE.ordinal()).writeInt(unavailable.leaderId);
        }
    }

    static StreamResult readFrom(ByteReader reader) {
        return switch (reader.readEnum(Type.values())) {
            case CHANGED -> new Changed(reader.readLong(), reader.readLong(), HashRange.readFrom(reader));
            case ROWS ->
                new Rows(
                        FieldCodec.readList(reader, ByteReader::readBytes),
                        RecordPosition.readFrom(reader),
                        reader.readLong(),
                        reader.readBoolean(),
                        FieldCodec.readList(reader, ByteReader::readLong));
            case REFUSED -> new Refused(reader.readEnum(Refusal.values()));
            case UNAVAILABLE -> new Unavailable(reader.readInt());
        };
    }
}
