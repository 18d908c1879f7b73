package wold.node;

import java.util.function.Consumer;
import org.agrona.collections.IntArrayList;
import wold.codec.ByteReader;
import wold.metadata.distribution.MapCache;
import wold.raft.RaftHost;
import wold.routing.Topology;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;

/**
 * Shortens the replication of a vote that marks a hot item. A request is sent in the frame of the
 * append, and the follower syncs at once. Its answer is sent in the frame of the acknowledgement. Neither carries
 * state, so a lost one costs only time.
 */
final class PriorityPath {
    private enum Kind {
        REQUEST,
        BACKLOG_REQUEST,
        ANSWER
    }

    private static final Kind[] KINDS = Kind.values();

    final BacklogMeter backlogMeter = new BacklogMeter();
    private final int nodeId;
    private final Outbox outbox;
    private final PeerStatus peers;
    private final MapCache cache;
    private final RaftHost raft;
    private final IntArrayList shards = new IntArrayList();
    private final Consumer<Runnable> prioritizeSync;

    PriorityPath(
            int nodeId,
            Outbox outbox,
            PeerStatus peers,
            MapCache cache,
            RaftHost raft,
            Consumer<Runnable> prioritizeSync) {
        this.raft = raft;
        this.nodeId = nodeId;
        this.outbox = outbox;
        this.peers = peers;
        this.cache = cache;
        this.prioritizeSync = prioritizeSync;
    }

    /** Gives priority to this iteration's entries of {@code shard}. */
    void prioritizeEntries(int shard, boolean hasBacklog) {
        backlogMeter.recordVote(hasBacklog);
        sendRequests(shard, hasBacklog ? Kind.BACKLOG_REQUEST : Kind.REQUEST);
        shards.addInt(shard);
    }

    void flushEntries() {
        while (!shards.isEmpty()) {
            raft.flushShard(shards.popInt());
        }
    }

    /** A follower beyond the nearest quorum gets a request while commits wait for it, as they do behind a slow disk. */
    private void sendRequests(int shard, Kind kind) {
        Topology topology = cache.getMap().topology();
        int remainingCount = topology.getSlotCount() / 2;
        for (int followerId : topology.getCandidates(shard)) {
            if (followerId != nodeId
                    && !peers.isSuspected(followerId)
                    && (remainingCount > 0 || raft.completesQuorums(followerId))) {
                remainingCount--;
                sendMessage(followerId, shard, kind);
            }
        }
    }

    void handleMessage(int senderId, int shard, ByteReader body) {
        Kind kind = body.readEnum(KINDS);
        if (kind != Kind.ANSWER) {
            backlogMeter.recordVote(kind == Kind.BACKLOG_REQUEST);
            prioritizeSync.accept(() -> sendMessage(senderId, shard, Kind.ANSWER));
        }
    }

    private void sendMessage(int targetId, int shard, Kind kind) {
        outbox.beginMessage(targetId, shard, Outbox.PRIORITY_TYPE).writeByte(kind.ordinal());
        outbox.endMessage();
    }
}
