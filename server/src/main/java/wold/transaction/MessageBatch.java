package wold.transaction;

import org.jspecify.annotations.Nullable;

/**
 * Messages for serving leaders, handled a few dozen at a time. Each message needs state that is cold in the CPU cache.
 * Java has no prefetch instruction, but the loads of a short loop overlap, so the batch first reads that state in
 * several passes. See journal/commit-path-cpu.md.
 */
final class MessageBatch {
    private static final int CAPACITY = 96;

    private final LoopServices services;
    private final LeaderRoles roles;
    private final @Nullable ShardReplica[] replicas = new ShardReplica[CAPACITY];
    private final @Nullable ShardLeader[] leaders = new ShardLeader[CAPACITY];
    private final Message.@Nullable LeaderMessage[] messages = new Message.LeaderMessage[CAPACITY];
    private final int[] senderIds = new int[CAPACITY];
    private int count;

    /** Keeps the compiler from removing the reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    MessageBatch(LoopServices services, LeaderRoles roles) {
        this.services = services;
        this.roles = roles;
    }

    boolean isEmpty() {
        return count == 0;
    }

    void addMessage(ShardReplica replica, int senderId, Message.LeaderMessage message) {
        replicas[count] = replica;
        senderIds[count] = senderId;
        messages[count++] = message;
        if (count == CAPACITY) {
            handleMessages();
        }
    }

    @SuppressWarnings("NullAway") // The first count elements of replicas and messages are set.
    void handleMessages() {

        for (int index = 0; index < count; index++) {
            leaders[index] = replicas[index].getLeader();
        }
        prefetchSum += roles.prefetchState(leaders, messages, count);
        for (int index = 0; index < count; index++) {
            replicas[index].handleMessage(senderIds[index], messages[index], services.timers.getNowMillis());
            messages[index] = null;
        }
        count = 0;
    }
}
