package wold.metadata;

import java.util.List;
import java.util.Optional;
import java.util.UUID;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * What `wold backup --continuous` last reported.
 *
 * @param archiveId identifies the archive's directory
 * @param streamId that of its stream of all tables
 * @param timestamp the archive has that stream's records through it
 * @param latestMillis the wall time of {@code timestamp}
 * @param windows one for each table that is restorable through {@code latestMillis}
 */
public record ArchiveStatus(
        String archiveId, int streamId, long timestamp, long latestMillis, int retentionDays, List<Window> windows) {
    public static final ArchiveStatus NONE = new ArchiveStatus("", 0, 0, 0, 0, List.of());

    /** {@code tableUuidHigh} is the high half of the table's {@link wold.item.TableDefinition#computeUuid}. */
    public record Window(long tableUuidHigh, long earliestMillis) {}

    public Optional<Window> findWindow(UUID tableId) {
        return windows.stream()
                .filter(window -> window.tableUuidHigh == tableId.getMostSignificantBits())
                .findFirst();
    }

    void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeString(writer, archiveId);
        writer.writeVarint(streamId)
                .writeVarint(timestamp)
                .writeVarint(latestMillis)
                .writeVarint(retentionDays);
        ClusterMapCodec.writeList(
                writer,
                windows,
                (target, window) -> target.writeLong(window.tableUuidHigh).writeVarint(window.earliestMillis));
    }

    static ArchiveStatus readFrom(ByteReader reader) {
        return new ArchiveStatus(
                ClusterMapCodec.readString(reader),
                reader.readVarint(),
                reader.readVarlong(),
                reader.readVarlong(),
                reader.readVarint(),
                ClusterMapCodec.readList(reader, source -> new Window(source.readLong(), source.readVarlong())));
    }
}
