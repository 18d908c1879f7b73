package wold.transaction.loop;

import org.agrona.collections.Long2LongHashMap;
import wold.ledger.PagePool;
import wold.load.LoadControl;
import wold.routing.Router;
import wold.runtime.ArrivalClock;
import wold.runtime.ByteWriter;
import wold.runtime.ClusterClock;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.runtime.TimerWheel;
import wold.transaction.contention.ConflictModes;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.coordinator.Attempt;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.MessageCodec;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** What the shards and the request router of one loop share. */
public final class LoopServices {
    public final LoopContext context;
    public final Router router;

    public final TimerWheel timers;
    public final ClusterClock clusterClock;
    public final ArrivalClock arrivalClock;
    public final PagePool ledgerPages = new PagePool();
    /** For the ages of marks. The ledger needs the exact clock. */
    public final BatchClock markClock;

    public final ContentionTracker contention;
    public final LoadControl loadControl;
    public final Admission admission;
    public final Watermarks watermarks;
    public final RequestMemory memory;
    public final ConflictModes conflictModes = new ConflictModes();
    public final CommitWatches watches = new CommitWatches(this);
    public final WatermarkSender watermarkSender = new WatermarkSender(this);
    public final ByteWriter scratch = new ByteWriter(256);
    private final MessageCodec codec;
    private final Long2LongHashMap rejectionMillisByShard = new Long2LongHashMap(-1);

    /** Its timeouts follow the measured round trip in a cluster with relays. */
    public TransactionSettings settings;

    public boolean hasRelays;
    /** Receives the sums of prefetching reads, which keeps the compiler from removing them. */
    public long prefetchSum;

    public long committedCount;
    public long declinedCount;
    public long conflictCount;
    public long voidCount;
    public int heldMessageCount;

    public LoopServices(
            LoopContext context,
            Outbox outbox,
            Router router,
            LoopStorage storage,
            LoadControl loadControl,
            Watermarks watermarks,
            RequestMemory nodeMemory,
            ClusterClock clusterClock,
            TransactionSettings settings) {
        this.watermarks = watermarks;
        memory = nodeMemory.createView();
        this.context = context;
        this.router = router;
        this.settings = settings;
        this.clusterClock = clusterClock;
        arrivalClock =
                new ArrivalClock(clusterClock, settings.getMaxRequestAgeMillis(), settings.requestTimeoutMillis());
        timers = new TimerWheel(context.clock());
        markClock = new BatchClock(context.clock());
        contention = new ContentionTracker(timers, markClock, context.random(), settings.clientTimeoutMillis());
        this.loadControl = loadControl;
        admission = new Admission(this, storage);
        codec = new MessageCodec(outbox);
    }

    /** Returns whether the ledger may have expired an entry that it held when the request reached its gateway. */
    public boolean isStale(Caller caller) {
        // A ledger expires entries only after a round of replication, so the time of the last tick is recent enough.
        long clusterMillis = timers.getNowMillis() + clusterClock.getOffsetMillis();
        return clusterMillis - caller.clusterMillis() > settings.getMaxRequestAgeMillis();
    }

    /** Sends to the loop that owns {@code address}, a shard or a loop index. A message to no node is lost. */
    public void sendMessage(int nodeId, int address, Message message) {
        if (nodeId != PeerStatus.NO_NODE) {
            codec.sendMessage(nodeId, address, message);
        }
    }

    /** Sends to the presumed leader of {@code shard}, and returns that node. */
    public int sendToShard(int shard, Message message) {
        int nodeId = router.getTarget(shard);
        sendMessage(nodeId, shard, message);
        return nodeId;
    }

    /** Sends to a participant, and records where and when for {@link #isResendDue}. */
    public void sendToPart(Attempt.Part part, Message message) {
        part.lastTargetId = sendToShard(part.shard, message);
        part.lastSendMillis = timers.getNowMillis();
    }

    /** Tells the sender of {@code message} that this node does not serve {@code shard}. */
    public void redirectMessage(int senderId, int shard, Message.LeaderMessage message, int leaderId) {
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
    public void recordRejection(int shard) {
        rejectionMillisByShard.put(shard, timers.getNowMillis());
    }

    /**
     * Returns whether a message to {@code shard}, unanswered since {@code firstMillis}, should be sent again. That is
     * at once if it went to the wrong node. Otherwise the interval doubles, because on a congested link copies at a
     * fixed interval keep the link congested (journal/peak-on-real-machines.md).
     */
    public boolean isResendDue(int shard, int lastTargetId, long firstMillis, long lastSendMillis) {
        return isMisrouted(shard, lastTargetId, lastSendMillis)
                || timers.getNowMillis() - lastSendMillis
                        >= settings.getResendIntervalMillis(lastSendMillis - firstMillis);
    }

    public boolean isMisrouted(int shard, int lastTargetId, long lastSendMillis) {
        return router.getTarget(shard) != lastTargetId || rejectionMillisByShard.get(shard) >= lastSendMillis;
    }

    public void reachFaultPoint(String faultPoint) {
        context.faults().reachFaultPoint(faultPoint);
    }
}
