package wold.node;

import java.util.function.Consumer;
import wold.codec.ByteReader;
import wold.metadata.MapCache;
import wold.routing.Topology;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;

/**
 * Shortens the replication of a vote whose mark blocks other writers. A request is sent in the frame of the
 * append, and the follower syncs at once. Its answer is sent in the frame of the acknowledgement. Neither carries
 * state, so a lost one costs only time.
 */
final class PriorityPath {
    private final int nodeId;
    private final Outbox outbox;
    private final PeerStatus peers;
    private final MapCache cache;
    private final Consumer<Runnable> prioritizeSync;

    PriorityPath(int nodeId, Outbox outbox, PeerStatus peers, MapCache cache, Consumer<Runnable> prioritizeSync) {
        this.nodeId = nodeId;
        this.outbox = outbox;
        this.peers = peers;
        this.cache = cache;
        this.prioritizeSync = prioritizeSync;
    }

    /** Gives priority to this iteration's entries of {@code shard}, at the followers that complete the nearest quorum. */
    void prioritizeEntries(int shard) {
        Topology topology = cache.getMap().topology();
        int remainingCount = topology.getSlotCount() / 2;
        for (int followerId : topology.getCandidates(shard)) {
            if (remainingCount > 0 && followerId != nodeId && !peers.isSuspected(followerId)) {
                remainingCount--;
                sendMessage(followerId, shard, true);
            }
        }
    }

    void handleMessage(int senderId, int shard, ByteReader body) {
        if (body.readBoolean()) {
            prioritizeSync.accept(() -> sendMessage(senderId, shard, false));
        }
    }

    private void sendMessage(int targetId, int shard, boolean isRequest) {
        outbox.beginMessage(targetId, shard, Outbox.PRIORITY_TYPE).writeBoolean(isRequest);
        outbox.endMessage();
    }
}
