package wold.transaction.changelog;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * Selects the records of one shard that follow {@code position}.
 *
 * @param skipsExpired whether the reader starts at the oldest such record that is left; otherwise an expired one is an error
 * @param minWallMillis skips the records before the first one with at least this wall time
 */
public record StreamCursor(RecordPosition position, boolean skipsExpired, long minWallMillis) {
    public static final StreamCursor OLDEST = new StreamCursor(RecordPosition.START, true, 0);

    public StreamCursor(RecordPosition position) {
        this(position, false, 0);
    }

    public ByteWriter writeTo(ByteWriter writer) {
        return position.writeTo(writer).writeBoolean(skipsExpired).writeVarint(minWallMillis);
    }

    public static StreamCursor readFrom(ByteReader reader) {
        return new StreamCursor(RecordPosition.readFrom(reader), reader.readBoolean(), reader.readVarlong());
    }
}
