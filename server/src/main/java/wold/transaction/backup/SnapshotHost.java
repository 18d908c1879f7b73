package wold.transaction.backup;

import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.item.HashRange;
import wold.load.BackgroundQueue;
import wold.load.LoadControl;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.loop.NodeHooks;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** The snapshot protocol on one loop: it answers requests for the loop's replicas, and owns its gateway's client. */
public final class SnapshotHost implements MessageHandler {
    /** The message types from this one to the last of {@code wold.transaction} belong to this class. */
    public static final int FIRST_MESSAGE_TYPE = SnapshotTransport.REQUEST_TYPE;

    /** A quarter of the timeout of the request. */
    private static final int MAX_PAGE_WAIT_MILLIS = 500;

    /** A replica of this loop. */
    public interface LocalReplica {
        ShardState getState();

        /** Returns null unless this replica serves as the leader. */
        @Nullable
        ShardLeader getLeader();

        /** Returns the node that leads in the current term, or {@code PeerStatus.NO_NODE}. */
        int getLeaderId();

        boolean isObsolete();

        /** See {@link wold.raft.Replica#requestApply}. */
        boolean requestApply();
    }

    private final SnapshotTransport transport;
    private final SnapshotClient client;
    private final CutBarrier cutBarrier;
    private final BackgroundQueue backgroundQueue;
    private final IntFunction<@Nullable LocalReplica> findReplica;

    public SnapshotHost(
            LoopContext context,
            Router router,
            TimerWheel timers,
            LoadControl loadControl,
            Admission admission,
            RequestMemory memory,
            Supplier<TransactionSettings> settings,
            NodeHooks hooks,
            Outbox outbox,
            IntFunction<@Nullable LocalReplica> findReplica) {
        this.findReplica = findReplica;
        backgroundQueue = loadControl.getBackgroundQueue();
        transport = new SnapshotTransport(context, router, timers, hooks, outbox);
        client = new SnapshotClient(context, router, timers, settings, transport);
        cutBarrier = new CutBarrier(router, timers, admission, memory, transport);
    }

    public SnapshotClient getClient() {
        return client;
    }

    public CutBarrier getCutBarrier() {
        return cutBarrier;
    }

    @Override
    public void handleMessage(int senderId, int address, int type, ByteReader body) {
        long requestId = body.readLong();
        if (type == SnapshotTransport.REPLY_TYPE) {
            transport.completeRequest(requestId, SnapshotCodec.readResult(body));
            return;
        }
        int loopIndex = body.readVarint();
        HashRange expectedRange = HashRange.readFrom(body);
        SnapshotRequest request = SnapshotCodec.readRequest(body);
        Consumer<SnapshotResult> sendReply = result -> transport.sendReply(senderId, loopIndex, requestId, result);
        LocalReplica replica = findReplica.apply(address);
        if (replica == null || replica.isObsolete()) {
            sendReply.accept(new SnapshotResult.NotLeader(PeerStatus.NO_NODE));
            return;
        }
        // Equal ranges prove that the requests of a backup, through any gateways, cover each key once.
        ShardLeader leader = replica.getLeader();
        HashRange range = leader != null ? leader.range : replica.getState().getRange();
        if (!expectedRange.equals(range)) {
            sendReply.accept(range == null ? SnapshotResult.Failure.UNAVAILABLE : SnapshotResult.Failure.WRONG_SHARD);
            return;
        }
        switch (request) {
            case SnapshotRequest.Read read -> readPage(replica.getState(), read, sendReply);
            case SnapshotRequest.LeaderRequest leaderRequest -> handleLeaderRequest(replica, leaderRequest, sendReply);
        }
    }

    private void readPage(ShardState state, SnapshotRequest.Read read, Consumer<SnapshotResult> sendReply) {
        var pageRead = new PageRead(state, read, result -> {
            if (result instanceof SnapshotResult.Page page) {
                page.items().forEach(item -> backgroundQueue.chargeBytes(item.length));
            }
            sendReply.accept(result);
        });
        backgroundQueue.submitTask(MAX_PAGE_WAIT_MILLIS, pageRead::scanItems);
    }

    private static void handleLeaderRequest(
            LocalReplica replica, SnapshotRequest.LeaderRequest request, Consumer<SnapshotResult> sendReply) {
        ShardLeader leader = replica.getLeader();
        if (leader == null) {
            sendReply.accept(new SnapshotResult.NotLeader(replica.getLeaderId()));
            return;
        }
        switch (request) {
            case SnapshotRequest.Describe _ -> {}
            case SnapshotRequest.Renew renew -> leader.snapshot.renewLease(renew.token());
            case SnapshotRequest.Advance advance -> leader.snapshot.advancePhase(advance.target());
            case SnapshotRequest.Release release -> leader.snapshot.releaseSnapshot(release.token());
        }
        var status = new SnapshotResult.ShardStatus(leader.snapshot.getState());
        if (request instanceof SnapshotRequest.Describe) {
            leader.awaitConfirmation(() -> sendReply.accept(status));
        } else {
            leader.awaitCommit(() -> sendReply.accept(status));
        }
    }
}
