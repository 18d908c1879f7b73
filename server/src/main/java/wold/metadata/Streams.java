package wold.metadata;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.item.TableDefinition;
import wold.time.TimestampClock;

/**
 * The cluster's streams, oldest first. They share one retention, since they share their files.
 *
 * @param minRetainedTimestamp records below it may have expired under an earlier retention or before a recovery. It is 0 before cluster version 5
 * @param segments oldest first. It has none of a stream that has only its first, and none before cluster version 6
 */
public record Streams(
        int retentionSeconds,
        List<StreamDefinition> entries,
        ArchiveStatus archive,
        long minRetainedTimestamp,
        List<StreamSegment> segments) {
    public static final int MIN_RETENTION_SECONDS = 60;
    public static final int MAX_RETENTION_SECONDS = 7 * 24 * 3600;
    public static final Streams NONE = new Streams(24 * 3600, List.of(), ArchiveStatus.NONE, 0, List.of());

    /** The time that a consumer has for starting at the oldest records. It also covers the difference between the nodes' clocks. */
    private static final long RETENTION_MARGIN_MICROS = 30_000_000;

    /** Precedes {@code minRetainedTimestamp}, if that is set. No retention has this value. */
    private static final int MIN_RETAINED_TAG = 0;

    /** Precedes {@code segments}, unless that is empty. No retention has this value. */
    private static final int SEGMENTS_TAG = 1;

    /** Precedes a stream's state if it has a layout. No state has this ordinal. */
    private static final int LAYOUT_TAG = 0x7f;

    public Optional<StreamDefinition> findStream(int streamId) {
        return entries.stream().filter(stream -> stream.id() == streamId).findFirst();
    }

    public Optional<StreamDefinition> findLatestStream(int tableId) {
        return entries.reversed().stream()
                .filter(stream -> stream.table().id() == tableId)
                .findFirst();
    }

    /** Returns why the table's stream cannot be enabled or disabled, given that it cannot. */
    public MapStatus getRefusalStatus(int tableId) {
        return findLatestStream(tableId).filter(StreamDefinition::isChanging).isPresent()
                ? MapStatus.IN_TRANSITION
                : MapStatus.STREAM_UNCHANGED;
    }

    /** Adds {@code stream}, or replaces the one with its id. */
    public Streams withStream(StreamDefinition stream) {
        return new Streams(
                retentionSeconds,
                Stream.concat(entries.stream().filter(other -> other.id() != stream.id()), Stream.of(stream))
                        .sorted(Comparator.comparingInt(StreamDefinition::id))
                        .toList(),
                archive,
                minRetainedTimestamp,
                segments);
    }

    /** Makes the splits after the first {@code dataShardCount} shards invisible in the streams from before cluster version 5. */
    public Streams withBoundedLayouts(int dataShardCount) {
        return new Streams(
                retentionSeconds,
                entries.stream()
                        .map(stream -> stream.layout().equals(StreamDefinition.Layout.UNBOUNDED)
                                ? stream.withLayout(new StreamDefinition.Layout(dataShardCount, true))
                                : stream)
                        .toList(),
                archive,
                minRetainedTimestamp,
                segments);
    }

    /** Returns the timestamp below which records have expired. A recovery restarts the retention of all records. */
    public long computeExpiryTimestamp(long nowTimestamp) {
        // The clock can have jumped by its lead since a record was written.
        long ageMicros = retentionSeconds * 1_000_000L + TimestampClock.MAX_LEAD_MICROS;
        return TimestampClock.getElapsedMillis(0, nowTimestamp) < ageMicros / 1_000 ? 0 : nowTimestamp - ageMicros;
    }

    /** Returns a timestamp above which all records stay readable for at least 30 s. */
    public long computeRetainedTimestamp(long nowTimestamp) {
        return Math.max(minRetainedTimestamp, computeExpiryTimestamp(nowTimestamp + RETENTION_MARGIN_MICROS));
    }

    /** Records that the records below {@code timestamp} may have expired. */
    public Streams withMinRetainedTimestamp(long timestamp) {
        return new Streams(retentionSeconds, entries, archive, Math.max(minRetainedTimestamp, timestamp), segments);
    }

    public Streams withRetention(int newRetentionSeconds) {
        return new Streams(newRetentionSeconds, entries, archive, minRetainedTimestamp, segments);
    }

    public Streams withArchive(ArchiveStatus newArchive) {
        return new Streams(retentionSeconds, entries, newArchive, minRetainedTimestamp, segments);
    }

    /** Returns the unexpired segments of {@code stream}, oldest first. There is at least one, and only the last can be pending. */
    public List<StreamSegment> listSegments(StreamDefinition stream) {
        List<StreamSegment> stored = segments.stream()
                .filter(segment -> segment.streamId() == stream.id())
                .toList();
        return stored.isEmpty() ? List.of(StreamSegment.createFirst(stream)) : stored;
    }

    public Streams withSegments(int streamId, List<StreamSegment> newSegments) {
        return new Streams(
                retentionSeconds,
                entries,
                archive,
                minRetainedTimestamp,
                Stream.concat(segments.stream().filter(other -> other.streamId() != streamId), newSegments.stream())
                        .toList());
    }

    /** Removes the disabled streams and the segments whose records have all expired. */
    public Streams withoutExpired(long nowTimestamp) {
        long expiryTimestamp = computeExpiryTimestamp(nowTimestamp);
        List<StreamDefinition> keptStreams = entries.stream()
                .filter(stream -> stream.bounds().lastTimestamp() >= expiryTimestamp)
                .toList();
        Map<Integer, Long> minStartByStreamId = segments.stream()
                .filter(segment -> segment.startTimestamp() <= expiryTimestamp)
                .collect(Collectors.toMap(StreamSegment::streamId, StreamSegment::startTimestamp, Math::max));
        return new Streams(
                retentionSeconds,
                keptStreams,
                archive,
                minRetainedTimestamp,
                segments.stream()
                        .filter(segment ->
                                segment.startTimestamp() >= minStartByStreamId.getOrDefault(segment.streamId(), 0L)
                                        && keptStreams.stream().anyMatch(stream -> stream.id() == segment.streamId()))
                        .toList());
    }

    void writeTo(ByteWriter writer) {
        if (!segments.isEmpty()) {
            ClusterMapCodec.writeList(writer.writeVarint(SEGMENTS_TAG), segments, StreamSegment::writeTo);
        }
        if (minRetainedTimestamp != 0) {
            writer.writeVarint(MIN_RETAINED_TAG).writeVarint(minRetainedTimestamp);
        }
        ClusterMapCodec.writeList(writer.writeVarint(retentionSeconds), entries, (target, stream) -> {
            ClusterMapCodec.writeTable(target.writeVarint(stream.id()), stream.table());
            target.writeByte(stream.view().ordinal()).writeVarint(stream.creationMillis());
            if (!stream.layout().equals(StreamDefinition.Layout.UNBOUNDED)) {
                target.writeByte(LAYOUT_TAG)
                        .writeVarint(stream.layout().dataShardCount())
                        .writeBoolean(stream.layout().hasLineage());
            }
            target.writeByte(stream.state().ordinal());
            writeBounds(target, stream.bounds());
        });
        archive.writeTo(writer);
    }

    static Streams readFrom(ByteReader reader) {
        int firstValue = reader.readVarint();
        List<StreamSegment> segments = List.of();
        if (firstValue == SEGMENTS_TAG) {
            segments = ClusterMapCodec.readList(reader, StreamSegment::readFrom);
            firstValue = reader.readVarint();
        }
        long minRetainedTimestamp = firstValue == MIN_RETAINED_TAG ? reader.readVarlong() : 0;
        return new Streams(
                firstValue == MIN_RETAINED_TAG ? reader.readVarint() : firstValue,
                ClusterMapCodec.readList(reader, Streams::readStream),
                ArchiveStatus.readFrom(reader),
                minRetainedTimestamp,
                segments);
    }

    private static StreamDefinition readStream(ByteReader reader) {
        int id = reader.readVarint();
        TableDefinition table = ClusterMapCodec.readTable(reader);
        StreamView view = reader.readEnum(StreamView.values());
        long creationMillis = reader.readVarlong();
        StreamDefinition.Layout layout = StreamDefinition.Layout.UNBOUNDED;
        if (reader.hasRemaining() && reader.getArray()[reader.getPosition()] == LAYOUT_TAG) {
            reader.readByte();
            layout = new StreamDefinition.Layout(reader.readVarint(), reader.readBoolean());
        }
        return new StreamDefinition(
                id,
                table,
                view,
                creationMillis,
                reader.readEnum(StreamDefinition.State.values()),
                readBounds(reader),
                layout);
    }

    static void writeBounds(ByteWriter writer, StreamDefinition.Bounds bounds) {
        writer.writeLong(bounds.startTimestamp())
                .writeLong(bounds.endTimestamp())
                .writeLong(bounds.lastTimestamp());
    }

    static StreamDefinition.Bounds readBounds(ByteReader reader) {
        return new StreamDefinition.Bounds(reader.readLong(), reader.readLong(), reader.readLong());
    }
}
