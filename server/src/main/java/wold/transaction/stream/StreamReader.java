package wold.transaction.stream;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import wold.load.BackgroundQueue;
import wold.runtime.KeyRange;
import wold.runtime.PeerStatus;
import wold.runtime.Row;
import wold.runtime.SeriesKeys;
import wold.time.TimerWheel;
import wold.transaction.backup.SnapshotHost.LocalReplica;
import wold.transaction.changelog.RecordPosition;
import wold.transaction.changelog.StreamCursor;
import wold.transaction.changelog.StreamRequest;
import wold.transaction.changelog.StreamResult;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.read.ScanQueue;
import wold.transaction.replica.AppliedRange;
import wold.transaction.replica.ShardState;

/** Reads the rows of streams from a loop's replicas, in any role. It keeps nothing about a consumer between its requests. */
final class StreamReader {
    private static final int MAX_ACTIVE_SCAN_COUNT = 8;

    private static final int MAX_BACKGROUND_WAIT_MILLIS = 50;

    /** As for the large page of a Scan. */
    private static final int MAX_BACKLOG_WAIT_MILLIS = 200;

    /** A cursor within either distance of the last record keeps up with the writes, so it causes no more work than they do. */
    private static final long MIN_BACKLOG_MICROS = 2_000_000;

    private static final int MIN_BACKLOG_RECORD_COUNT = 8;

    private final TimerWheel timers;
    private final IntFunction<@Nullable LocalReplica> findReplica;
    private final ScanQueue scans;
    private final BackgroundQueue backgroundQueue;

    StreamReader(TimerWheel timers, BackgroundQueue backgroundQueue, IntFunction<@Nullable LocalReplica> findReplica) {
        this.timers = timers;
        this.findReplica = findReplica;
        scans = new ScanQueue(timers, MAX_ACTIVE_SCAN_COUNT);
        this.backgroundQueue = backgroundQueue;
    }

    void submitRead(int shard, Caller caller, StreamRequest.Read read, Consumer<StreamResult> sendReply) {
        Runnable submitScan = () -> scans.submitScan(caller, freeSlot -> {
            if (timers.getNowMillis() > caller.deadlineMillis()) {
                freeSlot.run();
            } else {
                readRows(findReplica.apply(shard), read, sendReply.andThen(_ -> freeSlot.run()));
            }
        });
        if (hasBacklog(findReplica.apply(shard), read)) {
            backgroundQueue.submitRequest(MAX_BACKLOG_WAIT_MILLIS, refusal -> {
                if (refusal == null) {
                    submitScan.run();
                } else {
                    sendReply.accept(new StreamResult.Refused(refusal));
                }
            });
        } else {
            backgroundQueue.submitTask(MAX_BACKGROUND_WAIT_MILLIS, submitScan);
        }
    }

    private static boolean hasBacklog(@Nullable LocalReplica replica, StreamRequest.Read read) {
        RecordPosition last = replica == null
                ? RecordPosition.START
                : replica.getState().getStreams().getLastPosition(read.streamId());
        RecordPosition position = read.cursor().position();
        return last.timestamp() - position.timestamp() > MIN_BACKLOG_MICROS
                // The ordinal of a cursor at another source's record can be any higher number.
                && Math.abs(last.ordinal() - position.ordinal()) > MIN_BACKLOG_RECORD_COUNT;
    }

    /** A follower cannot know that no record follows the cursor, so it refers to its leader instead. */
    void readRows(@Nullable LocalReplica replica, StreamRequest.Read read, Consumer<StreamResult> sendReply) {
        if (replica == null || replica.isObsolete()) {
            sendReply.accept(new StreamResult.Unavailable(PeerStatus.NO_NODE));
            return;
        }
        ShardState state = replica.getState();
        Command.SetStream stream = state.getStreams().getStates().findState(read.streamId());
        RecordPosition lastPosition = state.getStreams().getLastPosition(read.streamId());
        boolean hasRecords = lastPosition.isAfter(read.cursor().position());
        if (stream == null
                || state.getRange() == null
                || read.mapVersion() < state.getMinMapVersion()
                || (!hasRecords && replica.getLeader() == null)) {
            sendReply.accept(new StreamResult.Unavailable(replica.getLeaderId()));
            return;
        }
        long endTimestamp = stream.isOpen() ? Long.MAX_VALUE : stream.timestamp();
        long resolvedTimestamp = Math.min(state.computeResolvedTimestamp(), endTimestamp);
        List<Long> splitTimestamps = state.getSplits().getPastSplits().stream()
                .map(AppliedRange.PastSplit::timestamp)
                .toList();
        Consumer<List<byte[]>> sendRows = rows -> sendReply.accept(new StreamResult.Rows(
                rows, lastPosition, resolvedTimestamp, resolvedTimestamp == endTimestamp, splitTimestamps));
        if (!hasRecords || read.maxBytes() == 0) {
            sendRows.accept(List.of());
            return;
        }
        StreamCursor cursor = read.cursor();
        Consumer<RecordPosition> sendRowsAfter =
                start -> scanRows(state, read.streamId(), start, read.maxBytes(), sendRows);
        if (cursor.skipsExpired() && cursor.minWallMillis() > 0) {
            new WallTimeSearch(
                            cursor.minWallMillis(),
                            lastPosition,
                            state.getStreams().getWallTimes(read.streamId()),
                            (position, maxBytes, onRows) ->
                                    scanRows(state, read.streamId(), position, maxBytes, onRows))
                    .findStart(cursor.position(), sendRowsAfter);
        } else {
            sendRowsAfter.accept(cursor.position());
        }
    }

    private void scanRows(
            ShardState state, int streamId, RecordPosition start, int maxBytes, Consumer<List<byte[]>> onRows) {
        var range = new KeyRange(
                SeriesKeys.createKey(streamId, start.timestamp(), start.ordinal() + 1),
                SeriesKeys.createKey(streamId + 1, 0, 0));
        state.getStore().scan(range, false, Integer.MAX_VALUE, maxBytes, rows -> {
            rows.forEach(row -> backgroundQueue.chargeBytes(row.value().length));
            onRows.accept(rows.stream().map(Row::value).toList());
        });
    }
}
