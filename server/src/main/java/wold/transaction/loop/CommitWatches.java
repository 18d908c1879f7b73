package wold.transaction.loop;

import org.jspecify.annotations.Nullable;
import wold.raft.Replica;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Position;

/** Tells gateways in a replica's own site when the positions of their notices have committed. */
public final class CommitWatches {
    /** A watch that is dropped costs time only, because the leader's own reply follows. */
    private static final int MAX_WATCH_COUNT = 4096;

    /** An element of a replica's list of watches. */
    public static final class PendingWatch {
        final int gatewayId;
        final Message.Watch watch;
        /** The length of the list from this element on. */
        int listLength;

        @Nullable
        PendingWatch next;

        PendingWatch(int gatewayId, Message.Watch watch) {
            this.gatewayId = gatewayId;
            this.watch = watch;
        }
    }

    private final MessageSender sender;

    public CommitWatches(MessageSender sender) {
        this.sender = sender;
    }

    /** Returns the replica's new list. */
    public @Nullable PendingWatch addWatch(
            Replica replica, @Nullable PendingWatch first, int gatewayId, Message.Watch watch) {
        PendingWatch pending = new PendingWatch(gatewayId, watch);
        if (reportIfCommitted(replica, pending) || (first != null && first.listLength >= MAX_WATCH_COUNT)) {
            return first;
        }
        return prependWatch(pending, first);
    }

    /** Returns the list of the watches that still wait. */
    public @Nullable PendingWatch reportCommitted(Replica replica, PendingWatch first) {
        PendingWatch waiting = null;
        for (PendingWatch pending = first; pending != null; ) {
            PendingWatch next = pending.next;
            if (!reportIfCommitted(replica, pending)) {
                waiting = prependWatch(pending, waiting);
            }
            pending = next;
        }
        return waiting;
    }

    private static PendingWatch prependWatch(PendingWatch pending, @Nullable PendingWatch list) {
        pending.next = list;
        pending.listLength = list == null ? 1 : list.listLength + 1;
        return pending;
    }

    /** Returns whether the watch has ended. */
    private boolean reportIfCommitted(Replica replica, PendingWatch pending) {
        Position position = pending.watch.position();
        // The read arrived before this watch. If this voter is still in the leader's term now, the two were a majority
        // that knew no later term at that time. The entries up to the position can change the voters, so every pass
        // checks that. The leader itself gets the watch if it does not know the gateway's node, and so took it for one
        // of another site.
        if (pending.watch.confirmsTerm()
                && !(replica.getTerm() == position.term()
                        && replica.formsMajorityWithLeader()
                        && replica.hasVerifiedLeader())) {
            return true;
        }
        if (replica.getCommitIndex() < position.index()) {
            replica.requestProgress(position.index());
            return false;
        }
        if (replica.isCommitted(position.term(), position.index())) {
            sender.sendMessage(
                    pending.gatewayId,
                    pending.watch.loopIndex(),
                    new Message.Watched(pending.watch.requestId(), position));
        }
        return true;
    }
}
