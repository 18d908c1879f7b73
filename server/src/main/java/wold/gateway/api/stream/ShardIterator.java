package wold.gateway.api.stream;

import java.util.Base64;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.item.Digest;
import wold.item.ValidationException;
import wold.time.TimestampClock;
import wold.transaction.changelog.StreamCursor;

/**
 * A consumer's whole state, so that any node can continue its read.
 *
 * @param creationMillis that of the stream, which tells it from another cluster's stream with the same id
 * @param segmentTimestamp the start of the shard's {@link wold.metadata.StreamSegment}, which is 0 before cluster version 6
 */
record ShardIterator(
        int streamId, long creationMillis, int shard, StreamCursor cursor, long issueTimestamp, long segmentTimestamp) {
    private static final long VALID_MILLIS = 15 * 60_000;
    private static final int MAX_CHARS = 2048;

    static ShardIterator parseText(String text) {
        try {
            var reader = new ByteReader(Base64.getUrlDecoder().decode(text.length() > MAX_CHARS ? "" : text));
            var iterator = new ShardIterator(
                    reader.readVarint(),
                    reader.readVarlong(),
                    reader.readVarint(),
                    StreamCursor.readFrom(reader),
                    reader.readVarlong(),
                    reader.getArray().length - reader.getPosition() > Long.BYTES ? reader.readVarlong() : 0);
            if (iterator.formatText().equals(text)) {
                return iterator;
            }
        } catch (IllegalArgumentException | DecodingException _) {
            // It has the same error as a wrong checksum.
        }
        throw new ValidationException("Invalid ShardIterator");
    }

    String formatText() {
        ByteWriter writer = cursor.writeTo(new ByteWriter(64)
                        .writeVarint(streamId)
                        .writeVarint(creationMillis)
                        .writeVarint(shard))
                .writeVarint(issueTimestamp);
        if (segmentTimestamp != 0) {
            writer.writeVarint(segmentTimestamp);
        }
        writer.writeLong(
                Digest.compute(writer.getArray(), 0, writer.getLength()).high());
        return Base64.getUrlEncoder().withoutPadding().encodeToString(writer.toByteArray());
    }

    boolean isExpired(long nowTimestamp) {
        return TimestampClock.getElapsedMillis(issueTimestamp, nowTimestamp) > VALID_MILLIS;
    }

    ShardIterator withCursor(StreamCursor newCursor, long nowTimestamp) {
        return new ShardIterator(
                streamId, creationMillis, shard, newCursor, Math.max(issueTimestamp, nowTimestamp), segmentTimestamp);
    }
}
