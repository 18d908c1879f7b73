package wold.transaction;

import java.util.Arrays;
import wold.time.TimerWheel;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.BatchClock;

/** Messages for serving leaders, handled a few dozen at a time so that {@link MessagePrefetcher} can read ahead. */
final class MessageBatch {
    static final int CAPACITY = 96;

    private final TimerWheel timers;
    private final BatchClock markClock;
    private final LeaderRoles roles;
    private final MessagePrefetcher prefetcher;
    private ShardLeader[] leaders = new ShardLeader[CAPACITY];
    private Message.LeaderMessage[] messages = new Message.LeaderMessage[CAPACITY];
    private final int[] senderIds = new int[CAPACITY];
    private final Fallback fallback;
    private int count;

    /** Takes a message whose leader has stopped serving since it was added. */
    interface Fallback {
        void handleMessage(int senderId, int shard, Message.LeaderMessage message);
    }

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    MessageBatch(
            TimerWheel timers,
            BatchClock markClock,
            LeaderRoles roles,
            MessagePrefetcher prefetcher,
            Fallback fallback) {
        this.timers = timers;
        this.markClock = markClock;
        this.roles = roles;
        this.prefetcher = prefetcher;
        this.fallback = fallback;
    }

    /**
     * The batch must be empty. New arrays are in the young generation, where a store takes the short path of the
     * garbage collector's write barrier, without a memory fence.
     */
    void renewArrays() {
        leaders = new ShardLeader[CAPACITY];
        messages = new Message.LeaderMessage[CAPACITY];
    }

    boolean isEmpty() {
        return count == 0;
    }

    void addMessage(ShardLeader leader, int senderId, Message.LeaderMessage message) {
        leaders[count] = leader;
        senderIds[count] = senderId;
        messages[count++] = message;
        if (count == CAPACITY) {
            handleMessages();
        }
    }

    void handleMessages() {
        if (count == 0) {
            return;
        }
        prefetchSum += prefetcher.prefetchState(leaders, messages, count);
        markClock.beginBatch();
        for (int index = 0; index < count; index++) {
            ShardLeader leader = leaders[index];
            if (leader.isServing()) {
                roles.handleMessage(leader, senderIds[index], messages[index], timers.getNowMillis());
            } else {
                fallback.handleMessage(senderIds[index], leader.shard, messages[index]);
            }
        }
        markClock.endBatch();
        Arrays.fill(leaders, 0, count, null);
        Arrays.fill(messages, 0, count, null);
        count = 0;
    }
}
