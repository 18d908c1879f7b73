package wold.transaction.stream;

import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.load.BackgroundQueue;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.time.TimerWheel;
import wold.time.TimestampClock;
import wold.transaction.backup.SnapshotHost.LocalReplica;
import wold.transaction.changelog.StreamRequest;
import wold.transaction.changelog.StreamResult;
import wold.transaction.changelog.StreamShards;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.replica.ShardLeader;

/** The stream protocol on one loop: it answers requests for the loop's replicas, and owns its gateway's router. */
public final class StreamHost implements MessageHandler {
    public static final int REQUEST_TYPE = 76;
    public static final int REPLY_TYPE = 77;

    private static final int RESOLUTION_POLL_MILLIS = 10;

    private final TimerWheel timers;
    private final Outbox outbox;
    private final IntFunction<@Nullable LocalReplica> findReplica;
    private final StreamRouter router;
    private final StreamReader reader;

    public StreamHost(
            TimerWheel timers,
            Outbox outbox,
            StreamRouter router,
            BackgroundQueue backgroundQueue,
            IntFunction<@Nullable LocalReplica> findReplica) {
        this.timers = timers;
        this.outbox = outbox;
        this.findReplica = findReplica;
        this.router = router;
        reader = new StreamReader(timers, backgroundQueue, findReplica);
    }

    public StreamShards getRouter() {
        return router;
    }

    @Override
    public void handleMessage(int senderId, int address, int type, ByteReader body) {
        long requestId = body.readLong();
        if (type == REPLY_TYPE) {
            router.completeAttempt(requestId, StreamResult.readFrom(body));
            return;
        }
        int loopIndex = body.readVarint();
        Consumer<StreamResult> sendReply = result -> {
            result.writeTo(outbox.beginMessage(senderId, loopIndex, REPLY_TYPE).writeLong(requestId));
            outbox.endMessage();
        };
        long deadlineMillis = timers.getNowMillis() + StreamRouter.ATTEMPT_TIMEOUT_MILLIS;
        StreamRequest request = StreamRequest.readFrom(body);
        LocalReplica replica = findReplica.apply(address);
        if (replica == null || (request.needsLeader() && replica.getLeader() == null)) {
            sendReply.accept(
                    new StreamResult.Unavailable(replica == null ? PeerStatus.NO_NODE : replica.getLeaderId()));
            return;
        }
        switch (request) {
            case StreamRequest.Change change -> changeStream(replica, change.command(), deadlineMillis, sendReply);
            case StreamRequest.Fence fence -> logFence(replica, fence.minTimestamp(), deadlineMillis, sendReply);
            case StreamRequest.Read read when read.needsLeader() -> readState(replica, read, deadlineMillis, sendReply);
            case StreamRequest.Read read -> {
                var caller = new Caller(
                        senderId,
                        loopIndex,
                        requestId,
                        0,
                        deadlineMillis,
                        0,
                        read.mapVersion(),
                        timers.getNowMillis() * 1_000_000);
                Runnable submitRead = () -> reader.submitRead(address, caller, read, sendReply);
                if (replica.requestApply()) {
                    timers.scheduleTask(0, submitRead);
                } else {
                    submitRead.run();
                }
            }
        }
    }

    /** An answer that no record follows must cover the transactions that were reported and are not installed yet. */
    private void readState(
            LocalReplica replica, StreamRequest.Read read, long deadlineMillis, Consumer<StreamResult> sendReply) {
        boolean awaitsVotes = read.cursor().skipsExpired()
                || !replica.getState()
                        .getStreams()
                        .getLastPosition(read.streamId())
                        .isAfter(read.cursor().position());
        awaitTail(replica, awaitsVotes, deadlineMillis, () -> reader.readRows(replica, read, sendReply));
    }

    /** Replies once every earlier vote is resolved. */
    private void changeStream(
            LocalReplica replica, Command.SetStream requested, long deadlineMillis, Consumer<StreamResult> sendReply) {
        ShardLeader leader = Objects.requireNonNull(replica.getLeader());
        leader.timestamps.advanceTo(requested.timestamp());
        Command.SetStream command = requested.withTimestamp(leader.timestamps.assignTimestamp());
        leader.appendCommand(command, true);
        long changeTimestamp = leader.setStream(command).timestamp();
        awaitTail(
                replica,
                true,
                deadlineMillis,
                () -> sendReply.accept(new StreamResult.Changed(
                        changeTimestamp, leader.state.getTimestamps().getLastTimestamp(), leader.range)));
    }

    private void logFence(
            LocalReplica replica, long minTimestamp, long deadlineMillis, Consumer<StreamResult> sendReply) {
        ShardLeader leader = Objects.requireNonNull(replica.getLeader());
        long timestamp = leader.timestamps.logTimestampAbove(minTimestamp);
        awaitTail(
                replica,
                true,
                deadlineMillis,
                () -> sendReply.accept(new StreamResult.Changed(
                        timestamp, leader.state.getTimestamps().getLastTimestamp(), leader.range)));
    }

    /**
     * Runs {@code action} once a majority has confirmed the leader's term, and the leader has applied its current tail and, with
     * {@code awaitsVotes}, resolved the votes in it. It does not if the term or the deadline ends first.
     */
    private void awaitTail(LocalReplica replica, boolean awaitsVotes, long deadlineMillis, Runnable action) {
        ShardLeader leader = Objects.requireNonNull(replica.getLeader());
        long tailIndex = leader.getTailPosition().index();
        long minResolvedTimestamp = awaitsVotes ? leader.timestamps.getLastTimestamp() : TimestampClock.NO_TIMESTAMP;
        BooleanSupplier tryAction = () -> {
            if (!leader.isServing() || timers.getNowMillis() > deadlineMillis) {
                return true;
            }
            if (!leader.isApplied(tailIndex) || leader.state.computeResolvedTimestamp() < minResolvedTimestamp) {
                replica.requestApply();
                return false;
            }
            action.run();
            return true;
        };
        leader.awaitConfirmation(() -> {
            if (!tryAction.getAsBoolean()) {
                timers.repeatUntil(RESOLUTION_POLL_MILLIS, tryAction);
            }
        });
    }
}
