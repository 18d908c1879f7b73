package wold.transaction.stream;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.time.TimerWheel;
import wold.time.TimestampClock;
import wold.transaction.changelog.StreamRequest;
import wold.transaction.changelog.StreamResult;
import wold.transaction.changelog.StreamShards;

/** Sends a loop's stream requests: reads to its site's replica, and after a failure to the leader. */
public final class StreamRouter implements StreamShards {
    static final int ATTEMPT_TIMEOUT_MILLIS = 1_000;

    /** No further attempt starts after this time. */
    private static final int RETRY_PERIOD_MILLIS = 1_500;

    private static final int RETRY_DELAY_MILLIS = 50;

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final TimestampClock clock;
    private final Outbox outbox;
    private final Map<Long, Consumer<StreamResult>> callbackByRequestId = new HashMap<>();

    public StreamRouter(LoopContext context, Router router, TimerWheel timers, TimestampClock clock, Outbox outbox) {
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.clock = clock;
        this.outbox = outbox;
    }

    @Override
    public void sendRequest(int shard, StreamRequest request, Consumer<StreamResult> callback) {
        sendAttempt(shard, request, 0, timers.getNowMillis() + RETRY_PERIOD_MILLIS, callback);
    }

    @Override
    public long getTimestamp() {
        return clock.getTimestamp(context.clock().getNanos());
    }

    void completeAttempt(long requestId, StreamResult result) {
        Consumer<StreamResult> callback = callbackByRequestId.remove(requestId);
        if (callback != null) {
            callback.accept(result);
        }
    }

    private void sendAttempt(
            int shard, StreamRequest request, int attemptIndex, long deadlineMillis, Consumer<StreamResult> callback) {
        int siteReplicaId =
                attemptIndex > 0 || request.needsLeader() ? PeerStatus.NO_NODE : router.getSiteReplica(shard);
        boolean asksLeader = siteReplicaId == PeerStatus.NO_NODE || router.isSuspected(siteReplicaId);
        int nodeId = asksLeader ? router.getTarget(shard) : siteReplicaId;
        // A reply meant for an earlier process of this node must match nothing.
        long requestId = context.random().nextLong();
        callbackByRequestId.put(requestId, result -> {
            if (!(result instanceof StreamResult.Unavailable(int leaderId))
                    || timers.getNowMillis() >= deadlineMillis) {
                callback.accept(result);
                return;
            }
            if (asksLeader && leaderId != nodeId) {
                router.recordRedirect(shard, nodeId, leaderId);
            }
            timers.scheduleTask(
                    (long) attemptIndex * RETRY_DELAY_MILLIS,
                    () -> sendAttempt(shard, request, attemptIndex + 1, deadlineMillis, callback));
        });
        if (nodeId != PeerStatus.NO_NODE) {
            request.writeTo(outbox.beginMessage(nodeId, shard, StreamHost.REQUEST_TYPE)
                    .writeLong(requestId)
                    .writeVarint(context.loopIndex()));
            outbox.endMessage();
        }
        timers.scheduleTask(
                nodeId == PeerStatus.NO_NODE ? 0 : ATTEMPT_TIMEOUT_MILLIS,
                () -> completeAttempt(requestId, new StreamResult.Unavailable(nodeId)));
    }
}
