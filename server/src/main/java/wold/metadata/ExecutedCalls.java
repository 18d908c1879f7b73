package wold.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.TableDefinition;

/**
 * The latest calls of clients that were executed against the map, newest first, so that no other attempt of one changes it.
 *
 * @param requests those that a gateway can still transmit to a later leader, and the outcome of each entry. Release 0.4.0 stores no
 *     outcomes, and discards them like requests
 */
public record ExecutedCalls(List<Entry> entries, List<ExecutedRequest> requests) {
    static final ExecutedCalls NONE = new ExecutedCalls(List.of(), List.of());

    /** For the calls that were refused with a conflict, and again for all others. It limits their encoding to 36 KB. */
    private static final int MAX_ENTRY_COUNT = 512;

    /** Exceeds the age at which a leader refuses a write as stale. */
    private static final long REQUEST_RETENTION_MILLIS = 10_000;

    /** The result of a {@link MapRequest}. {@code tableId} is 0 unless it has a table. */
    record ExecutedRequest(long id, long arrivalMillis, MapStatus status, int tableId, int settingsVersion) {}

    /** Describes the attempt that was executed. The format has {@code isFirstAttempt}, which nothing reads. */
    record Entry(long callId, long signedSeconds, boolean isFirstAttempt) {
        /** Returns the id of its outcome among the requests. The date distinguishes the calls with one id that release 0.4.0 has executed. */
        long getOutcomeId() {
            return callId + signedSeconds;
        }
    }

    /**
     * What a call's executed attempt did.
     *
     * @param status REPEATED if a gateway refused it
     * @param tableId of the table that it created, updated or deleted, the code of a {@link MapCommand.RecordCall}, or 0
     */
    public record CallOutcome(MapStatus status, int tableId) {}

    public boolean containsCall(Requester requester) {
        return findEntry(requester) != null;
    }

    /** Returns null if the call is not recorded, or was recorded by release 0.4.0. */
    public @Nullable CallOutcome findOutcome(Requester requester) {
        Entry entry = findEntry(requester);
        return requests.stream()
                .filter(request -> entry != null && request.id() == entry.getOutcomeId())
                .map(request -> new CallOutcome(request.status(), request.tableId()))
                .findFirst()
                .orElse(null);
    }

    private @Nullable Entry findEntry(Requester requester) {
        return entries.stream()
                .filter(entry -> entry.callId() == requester.callId() || entry.callId() == requester.sharedCallId())
                .findFirst()
                .orElse(null);
    }

    /**
     * Only the count evicts a call, since the date of {@code requester} can be wrong by any amount. Many clients create their tables
     * at each start, and those refusals evict only each other.
     */
    public ExecutedCalls withCall(Requester requester, CallOutcome outcome) {
        if (requester.callId() == Requester.NO_CALL_ID) {
            return this;
        }
        var added = new Entry(requester.sharedCallId(), requester.signedSeconds(), requester.isFirstAttempt());
        List<ExecutedRequest> newRequests = Stream.concat(
                        requests.stream().filter(request -> request.id() != added.getOutcomeId()),
                        Stream.of(new ExecutedRequest(
                                added.getOutcomeId(),
                                requester.arrivalMillis(),
                                outcome.status(),
                                outcome.tableId(),
                                0)))
                .toList();
        Set<Long> conflictIds = newRequests.stream()
                .filter(request -> request.status().isConflict())
                .map(ExecutedRequest::id)
                .collect(Collectors.toSet());
        List<Entry> newEntries = new ArrayList<>();
        int conflictCount = 0;
        int otherCount = 0;
        for (Entry entry : Stream.concat(Stream.of(added), entries.stream()).toList()) {
            if ((conflictIds.contains(entry.getOutcomeId()) ? ++conflictCount : ++otherCount) <= MAX_ENTRY_COUNT) {
                newEntries.add(entry);
            }
        }
        return new ExecutedCalls(List.copyOf(newEntries), newRequests);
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
        Set<Long> outcomeIds = entries.stream().map(Entry::getOutcomeId).collect(Collectors.toSet());
        // A recovery can set cluster time back, and a stamp that is far ahead is stale too.
        Stream<ExecutedRequest> recent = requests.stream()
                .filter(request -> outcomeIds.contains(request.id())
                        || Math.abs(result.clusterMillis() - request.arrivalMillis()) <= REQUEST_RETENTION_MILLIS);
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
