package wold.metadata;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.time.TimestampClock;

/** The cluster's streams, oldest first. They share one retention, since they share their files. */
public record Streams(int retentionSeconds, List<StreamDefinition> entries, ArchiveStatus archive) {
    public static final int MIN_RETENTION_SECONDS = 60;
    public static final int MAX_RETENTION_SECONDS = 7 * 24 * 3600;
    public static final Streams NONE = new Streams(24 * 3600, List.of(), ArchiveStatus.NONE);

    public Optional<StreamDefinition> findStream(int streamId) {
        return entries.stream().filter(stream -> stream.id() == streamId).findFirst();
    }

    public Optional<StreamDefinition> findLatestStream(int tableId) {
        return entries.reversed().stream()
                .filter(stream -> stream.table().id() == tableId)
                .findFirst();
    }

    /** Adds {@code stream}, or replaces the one with its id. */
    public Streams withStream(StreamDefinition stream) {
        return new Streams(
                retentionSeconds,
                Stream.concat(entries.stream().filter(other -> other.id() != stream.id()), Stream.of(stream))
                        .sorted(Comparator.comparingInt(StreamDefinition::id))
                        .toList(),
                archive);
    }

    /** Returns the timestamp below which records have expired. A recovery restarts the retention of all records. */
    public long computeExpiryTimestamp(long nowTimestamp) {
        return TimestampClock.getElapsedMillis(0, nowTimestamp) < retentionSeconds * 1_000L
                ? 0
                : nowTimestamp - retentionSeconds * 1_000_000L;
    }

    /** Removes the disabled streams whose records have all expired. */
    public Streams withoutExpired(long nowTimestamp) {
        long expiryTimestamp = computeExpiryTimestamp(nowTimestamp);
        return new Streams(
                retentionSeconds,
                entries.stream()
                        .filter(stream -> stream.bounds().lastTimestamp() >= expiryTimestamp)
                        .toList(),
                archive);
    }

    void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeList(writer.writeVarint(retentionSeconds), entries, (target, stream) -> {
            ClusterMapCodec.writeTable(target.writeVarint(stream.id()), stream.table());
            target.writeByte(stream.view().ordinal())
                    .writeVarint(stream.creationMillis())
                    .writeByte(stream.state().ordinal());
            writeBounds(target, stream.bounds());
        });
        archive.writeTo(writer);
    }

    static Streams readFrom(ByteReader reader) {
        return new Streams(
                reader.readVarint(),
                ClusterMapCodec.readList(
                        reader,
                        source -> new StreamDefinition(
                                source.readVarint(),
                                ClusterMapCodec.readTable(source),
                                source.readEnum(StreamView.values()),
                                source.readVarlong(),
                                source.readEnum(StreamDefinition.State.values()),
                                readBounds(source))),
                ArchiveStatus.readFrom(reader));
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
