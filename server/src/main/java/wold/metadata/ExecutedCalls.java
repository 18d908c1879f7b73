package wold.metadata;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.TableDefinition;

/**
 * The latest calls of clients that were executed against the map, newest first, so that no other attempt of one changes it.
 *
 * @param requests those that a gateway can still transmit to a later leader
 */
public record ExecutedCalls(List<Entry> entries, List<ExecutedRequest> requests) {
    static final ExecutedCalls NONE = new ExecutedCalls(List.of(), List.of());

    /** Limits the encoding to 7 KB. */
    private static final int MAX_ENTRY_COUNT = 512;

    /** Exceeds the age at which a leader refuses a write as stale. */
    private static final long REQUEST_RETENTION_MILLIS = 10_000;

    /** The result of a {@link MapRequest}. {@code tableId} is 0 unless it has a table. */
    record ExecutedRequest(long id, long arrivalMillis, MapStatus status, int tableId, int settingsVersion) {}

    /** Describes the attempt that was executed. */
    record Entry(long callId, long signedSeconds, boolean isFirstAttempt) {}

    /** A second first attempt, with a later date, is a new call of a client that repeats its invocation ids. */
    public boolean containsCall(Requester requester) {
        return entries.stream()
                .anyMatch(entry -> entry.callId() == requester.callId()
                        && !(entry.isFirstAttempt()
                                && requester.isFirstAttempt()
                                && requester.signedSeconds() > entry.signedSeconds()));
    }

    /** Only the count evicts a call, since the date of {@code requester} can be wrong by any amount. */
    public ExecutedCalls withCall(Requester requester) {
        if (requester.callId() == Requester.NO_CALL_ID) {
            return this;
        }
        return new ExecutedCalls(
                Stream.concat(
                                Stream.of(new Entry(
                                        requester.callId(), requester.signedSeconds(), requester.isFirstAttempt())),
                                entries.stream())
                        .limit(MAX_ENTRY_COUNT)
                        .toList(),
                requests);
    }

    /** Returns null unless the request was executed. The result is UNAVAILABLE if its table has changed since. */
    @Nullable
    public MapResult findResult(long requestId, ClusterMap map, long clusterMillis) {
        ExecutedRequest request = requests.stream()
                .filter(candidate -> candidate.id() == requestId)
                .findFirst()
                .orElse(null);
        if (request == null) {
            return null;
        }
        TableDefinition table = map.tables().values().stream()
                .filter(candidate -> candidate.id() == request.tableId()
                        && (candidate.isActive() || candidate.state() == TableDefinition.State.CREATING)
                        && candidate.history().settingsVersion() == request.settingsVersion())
                .findFirst()
                .orElse(null);
        return request.tableId() != 0 && table == null
                ? MapResult.UNAVAILABLE
                : new MapResult(request.status(), clusterMillis, table);
    }

    public ExecutedCalls withRequest(long requestId, long arrivalMillis, MapResult result) {
        TableDefinition table = result.table();
        var added = new ExecutedRequest(
                requestId,
                arrivalMillis,
                result.status(),
                table == null ? 0 : table.id(),
                table == null ? 0 : table.history().settingsVersion());
        // A recovery can set cluster time back, and a stamp that is far ahead is stale too.
        Stream<ExecutedRequest> recent = requests.stream()
                .filter(request ->
                        Math.abs(result.clusterMillis() - request.arrivalMillis()) <= REQUEST_RETENTION_MILLIS);
        return new ExecutedCalls(
                entries, Stream.concat(recent, Stream.of(added)).toList());
    }

    void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeList(
                writer,
                entries,
                (target, entry) -> target.writeLong(entry.callId())
                        .writeVarint(entry.signedSeconds())
                        .writeBoolean(entry.isFirstAttempt()));
        ClusterMapCodec.writeList(
                writer,
                requests,
                (target, request) -> target.writeLong(request.id())
                        .writeLong(request.arrivalMillis())
                        .writeByte(request.status().ordinal())
                        .writeVarint(request.tableId())
                        .writeVarint(request.settingsVersion()));
    }

    static ExecutedCalls readFrom(ByteReader reader, int formatVersion) {
        return new ExecutedCalls(
                ClusterMapCodec.readList(
                        reader, source -> new Entry(source.readLong(), source.readVarlong(), source.readBoolean())),
                formatVersion < 4
                        ? List.of()
                        : ClusterMapCodec.readList(
                                reader,
                                source -> new ExecutedRequest(
                                        source.readLong(),
                                        source.readLong(),
                                        source.readEnum(MapStatus.values()),
                                        source.readVarint(),
                                        source.readVarint())));
    }
}
