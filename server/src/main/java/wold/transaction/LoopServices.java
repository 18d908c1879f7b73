package wold.transaction;

import org.agrona.collections.Long2LongHashMap;
import wold.ledger.PagePool;
import wold.routing.Router;
import wold.runtime.ByteWriter;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.runtime.TimerWheel;

/** What the shards and the request router of one loop share. */
final class LoopServices {
    final LoopContext context;
    final Router router;

    final TimerWheel timers;
    final PagePool ledgerPages = new PagePool();
    /** For the ages of marks. The ledger needs the exact clock. */
    final BatchClock markClock;

    final ContentionTracker contention;
    final Admission admission;
    final Watermarks watermarks;
    final CommitWatches watches = new CommitWatches(this);
    final WatermarkSender watermarkSender = new WatermarkSender(this);
    final ByteWriter scratch = new ByteWriter(256);
    private final MessageCodec codec;
    private final Long2LongHashMap rejectionMillisByShard = new Long2LongHashMap(-1);

    /** Its timeouts follow the measured round trip in a cluster with relays. */
    TransactionSettings settings;

    boolean hasRelays;
    /** Receives the sums of prefetching reads, which keeps the compiler from removing them. */
    long prefetchSum;

    long committedCount;
    long declinedCount;
    long conflictCount;
    long voidCount;
    int heldMessageCount;

    LoopServices(
            LoopContext context,
            Outbox outbox,
            Router router,
            LoopStorage storage,
            Watermarks watermarks,
            TransactionSettings settings) {
        this.watermarks = watermarks;
        this.context = context;
        this.router = router;
        this.settings = settings;
        timers = new TimerWheel(context.clock());
        markClock = new BatchClock(context.clock());
        contention = new ContentionTracker(timers, markClock, context.random());
        admission = new Admission(storage, ledgerPages, settings);
        codec = new MessageCodec(outbox);
    }

    /** Sends to the loop that owns {@code address}, a shard or a loop index. A message to no node is lost. */
    void sendMessage(int nodeId, int address, Message message) {
        if (nodeId != PeerStatus.NO_NODE) {
            codec.sendMessage(nodeId, address, message);
        }
    }

    /** Sends to the presumed leader of {@code shard}, and returns that node. */
    int sendToShard(int shard, Message message) {
        int nodeId = router.getTarget(shard);
        sendMessage(nodeId, shard, message);
        return nodeId;
    }

    /** Sends to a participant, and records where and when for {@link #isResendDue}. */
    void sendToPart(Attempt.Part part, Message message) {
        part.lastTargetId = sendToShard(part.shard, message);
        part.lastSendMillis = timers.getNowMillis();
    }

    /** Tells the sender of {@code message} that this node does not serve {@code shard}. */
    void redirectMessage(int senderId, int shard, Message.LeaderMessage message, int leaderId) {
        Message notLeader = new Message.NotLeader(shard, leaderId);
        switch (message) {
            case Message.Call call ->
                sendMessage(
                        senderId,
                        call.loopIndex(),
                        new Message.Retry(call.requestId(), call.sendCount(), leaderId, false));
            case Message.CoordinatorMessage fromCoordinator ->
                sendMessage(senderId, fromCoordinator.attempt().shard(), notLeader);
            case Message.ParticipantMessage fromParticipant ->
                sendMessage(senderId, fromParticipant.participantShard(), notLeader);
            case Message.OrphanRelease release ->
                sendMessage(senderId, release.attempt().shard(), notLeader);
        }
    }

    /** {@code shard} has rejected a message, so every message that was sent to it before now may need to be sent again. */
    void recordRejection(int shard) {
        rejectionMillisByShard.put(shard, timers.getNowMillis());
    }

    /**
     * Returns whether a message to {@code shard}, unanswered since {@code firstMillis}, should be sent again. That is
     * at once if it went to the wrong node. Otherwise the interval doubles, because on a congested link copies at a
     * fixed interval keep the link congested (journal/peak-on-real-machines.md).
     */
    boolean isResendDue(int shard, int lastTargetId, long firstMillis, long lastSendMillis) {
        return isMisrouted(shard, lastTargetId, lastSendMillis)
                || timers.getNowMillis() - lastSendMillis
                        >= settings.getResendIntervalMillis(lastSendMillis - firstMillis);
    }

    boolean isMisrouted(int shard, int lastTargetId, long lastSendMillis) {
        return router.getTarget(shard) != lastTargetId || rejectionMillisByShard.get(shard) >= lastSendMillis;
    }

    void reachFaultPoint(String faultPoint) {
        context.faults().reachFaultPoint(faultPoint);
    }
}
