package wold.catalog;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.item.StreamDefinition;
import wold.item.StreamView;
import wold.metadata.ArchiveStatus;
import wold.metadata.ClusterMap;
import wold.metadata.MapChange.Outcome;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.Requester;

/** The rules for the stream of all tables, from which a continuous backup reads, as functions of the map. */
public final class ArchiveChanges {
    private ArchiveChanges() {}

    public static Outcome updateArchive(
            ClusterMap map, MapCommand.UpdateArchive command, @Nullable Requester requester, long wallMillis) {
        ArchiveStatus status = command.status();
        ArchiveStatus current = map.streams().archive();
        boolean isReserved =
                !map.backups().recoveries().isEmpty() && !map.backups().runner().isRequester(requester);
        if (command.action() == MapCommand.ArchiveAction.START
                && (isReserved
                        || (!current.equals(ArchiveStatus.NONE)
                                && !current.archiveId().equals(status.archiveId())))) {
            return new Outcome(map, MapStatus.ALREADY_EXISTS);
        }
        return switch (command.action()) {
            case START -> {
                if (status.streamId() > 0 && hasArchiveStreamAfter(map, status.streamId())) {
                    yield Outcome.accept(map);
                }
                ClusterMap changed = StreamChanges.addStream(
                        stopArchive(map), StreamDefinition.ALL_TABLES, StreamView.NEW_IMAGE, wallMillis);
                yield Outcome.acceptIfSmallerThan(
                        CatalogChanges.MAX_MAP_BYTES,
                        map,
                        replaceStatus(
                                changed,
                                new ArchiveStatus(
                                        status.archiveId(),
                                        map.nextTableId(),
                                        status.timestamp(),
                                        0,
                                        status.retentionDays(),
                                        List.of())));
            }
            case REPORT ->
                current.archiveId().equals(status.archiveId()) && current.streamId() == status.streamId()
                        ? Outcome.accept(
                                status.timestamp() < current.timestamp()
                                        ? map
                                        : replaceStatus(map, selectCurrentTables(map, status)))
                        : new Outcome(map, MapStatus.NOT_FOUND);
            case STOP -> Outcome.accept(current.streamId() == status.streamId() ? stopArchive(map) : map);
        };
    }

    /** If so, another copy of a START has applied since its sender read {@code streamId}. */
    private static boolean hasArchiveStreamAfter(ClusterMap map, int streamId) {
        return map.streams()
                .findLatestStream(StreamDefinition.ALL_TABLES.id())
                .filter(stream -> stream.id() > streamId)
                .isPresent();
    }

    /** Stops an archive whose next records have expired. */
    static ClusterMap stopAbandonedArchive(ClusterMap map, long nowTimestamp) {
        return map.streams().archive().timestamp() < map.streams().computeExpiryTimestamp(nowTimestamp)
                ? stopArchive(map)
                : map;
    }

    /** Bounds the size of the status by the number of tables. */
    private static ArchiveStatus selectCurrentTables(ClusterMap map, ArchiveStatus status) {
        Set<Long> remainingIds = map.tables().values().stream()
                .map(table -> table.computeUuid().getMostSignificantBits())
                .collect(Collectors.toCollection(HashSet::new));
        return new ArchiveStatus(
                status.archiveId(),
                status.streamId(),
                status.timestamp(),
                status.latestMillis(),
                status.retentionDays(),
                status.windows().stream()
                        .filter(window -> remainingIds.remove(window.tableUuidHigh()))
                        .toList());
    }

    static ClusterMap stopArchive(ClusterMap map) {
        return map.streams().archive().equals(ArchiveStatus.NONE)
                ? map
                : replaceStatus(StreamChanges.markDisabling(map, StreamDefinition.ALL_TABLES), ArchiveStatus.NONE);
    }

    private static ClusterMap replaceStatus(ClusterMap map, ArchiveStatus status) {
        return map.withStreams(map.streams().withArchive(status));
    }
}
