package wold.metadata;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.StreamDefinition;

/**
 * The records of a stream whose positions have at least {@code startTimestamp}, up to the next segment. Flink sees new shards for each
 * segment (docs/contributors/streams.md).
 *
 * @param creationMillis exceeds that of the stream's previous segment
 */
public record StreamSegment(int streamId, long creationMillis, long startTimestamp) {
    /** The start of a segment that awaits its timestamp. Meanwhile, the end of the previous one is unknown. */
    public static final long PENDING = Long.MAX_VALUE;

    /** For one stream. It bounds the response of DescribeStream. */
    public static final int MAX_COUNT = 50;

    public static StreamSegment createFirst(StreamDefinition stream) {
        return new StreamSegment(stream.id(), stream.creationMillis(), 0);
    }

    public boolean isPending() {
        return startTimestamp == PENDING;
    }

    static void writeTo(ByteWriter writer, StreamSegment segment) {
        writer.writeVarint(segment.streamId).writeVarint(segment.creationMillis).writeVarint(segment.startTimestamp);
    }

    static StreamSegment readFrom(ByteReader reader) {
        return new StreamSegment(reader.readVarint(), reader.readVarlong(), reader.readVarlong());
    }
}
