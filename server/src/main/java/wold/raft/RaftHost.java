package wold.raft;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.ByteReader;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;

/** The replicas of one loop. Every method runs on that loop. */
@SuppressWarnings("UnusedVariable")
public final class RaftHost implements LoopStorage.Listener, MessageHandler {
    public static final int FIRST_MESSAGE_TYPE = 16;
    public static final int LAST_MESSAGE_TYPE = 47;

    /** {@code groupCount} is the number of data shards plus one for the metadata group. */
    public RaftHost(
            LoopContext context,
            Outbox outbox,
            PeerStatus peers,
            LoopStorage storage,
            ShardPlacement placement,
            StateMachine.Factory stateMachines,
            int groupCount,
            RaftSettings settings) {}

    /** Calls {@link LoopStorage#start}, and starts to load the replicas. */
    public void start() {}

    public void tick() {}

    public void flush() {}

    /** Returns null if this node has no replica of {@code shard}. Allocates. */
    public @Nullable ReplicaStatus getStatus(int shard) {
        return null;
    }

    public List<ReplicaStatus> listStatuses() {
        return List.of();
    }

    /** Returns the leader that the local replica knows, or {@code PeerStatus.NO_NODE}. Cheap. */
    public int getLeaderId(int shard) {
        return 0;
    }

    public RaftStatistics getStatistics() {
        return new RaftStatistics(0, 0, 0, 0, 0);
    }

    /** Hands off all leadership and campaigns no more. Poll {@link #getLeaderCount} for 0, with a deadline. */
    public void beginShutdown() {}

    public int getLeaderCount() {
        return 0;
    }

    @Override
    public void handleMessage(int senderId, int address, int type, ByteReader body) {}

    @Override
    public void replayRecord(int shard, ByteReader body) {}

    @Override
    public void onSynced(long batch) {}

    @Override
    public void prepareCheckpoint() {}
}
