package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import wold.raft.Replica;

/** Tells gateways in a replica's own site when the positions of their notices have committed. */
final class CommitWatches {
    /** A watch that is dropped costs time only, because the leader's own reply follows. */
    private static final int MAX_WATCH_COUNT = 4096;

    private record PendingWatch(int gatewayId, Message.Watch watch) {}

    private final LoopServices services;
    private final Replica replica;
    private final List<PendingWatch> watches = new ArrayList<>();

    CommitWatches(LoopServices services, Replica replica) {
        this.services = services;
        this.replica = replica;
    }

    void addWatch(int gatewayId, Message.Watch watch) {
        // The read arrived before this watch. If this voter is still in the leader's term now, the two were a majority
        // that knew no later term at that time. The leader itself gets the watch if it has not heard of the gateway's
        // node, and so took it for one of another site.
        if (watch.confirmsTerm()
                && !(replica.getTerm() == watch.position().term()
                        && replica.formsMajorityWithLeader()
                        && replica.getLeaderId() != services.context.nodeId())) {
            return;
        }
        PendingWatch pending = new PendingWatch(gatewayId, watch);
        if (!reportIfCommitted(pending) && watches.size() < MAX_WATCH_COUNT) {
            watches.add(pending);
        }
    }

    void reportCommitted() {
        for (int index = watches.size() - 1; index >= 0; index--) {
            if (reportIfCommitted(watches.get(index))) {
                watches.set(index, watches.getLast());
                watches.removeLast();
            }
        }
    }

    private boolean reportIfCommitted(PendingWatch pending) {
        Position position = pending.watch.position();
        if (replica.getCommitIndex() < position.index()) {
            replica.requestProgress(position.index());
            return false;
        }
        if (replica.isCommitted(position.term(), position.index())) {
            services.sendMessage(
                    pending.gatewayId,
                    pending.watch.loopIndex(),
                    new Message.Watched(pending.watch.requestId(), position));
        }
        return true;
    }
}
