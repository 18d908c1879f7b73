package wold.raft;

import org.jspecify.annotations.Nullable;
import wold.raft.log.RaftLog;

/**
 * Reads the objects of groups that are about to be visited, which are cold in the CPU cache. Java has no prefetch
 * instruction, but the misses of a short loop overlap, so each pass follows one more reference for all groups. See
 * journal/commit-path-cpu.md.
 */
public final class GroupPrefetcher {
    /** The batch is small enough that its first group is still in the cache when the last is visited. */
    private static final int CAPACITY = 128;

    private @Nullable RaftGroup[] groupsByShard;
    private final int[] shards = new int[CAPACITY];
    /** The shards whose logs will grow. */
    private final int[] appendShards = new int[CAPACITY];
    /** The shards whose commit indexes may advance. */
    private final int[] commitShards = new int[CAPACITY];

    private int shardCount;
    private int appendCount;
    private int commitCount;

    /** Keeps the compiler from removing the reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    GroupPrefetcher(@Nullable RaftGroup[] groupsByShard) {
        this.groupsByShard = groupsByShard;
    }

    void setGroups(@Nullable RaftGroup[] newGroupsByShard) {
        groupsByShard = newGroupsByShard;
    }

    /** Accepts any shard that is not negative. */
    public void queuePrefetch(int shard, boolean isAppend) {
        if (shardCount == CAPACITY || shard >= groupsByShard.length) {
            return;
        }
        shards[shardCount++] = shard;
        if (isAppend) {
            appendShards[appendCount++] = shard;
        } else {
            commitShards[commitCount++] = shard;
        }
    }

    public void prefetchQueued() {
        if (shardCount > 0) {
            prefetchSum += readGroups();
            shardCount = 0;
            appendCount = 0;
            commitCount = 0;
        }
    }

    void prefetchSpan(RaftLog log, long previousIndex, long endIndex) {
        prefetchSum += log.prefetchSpan(previousIndex, endIndex);
    }

    private long readGroups() {
        long sum = 0;
        for (int index = 0; index < shardCount; index++) {
            RaftGroup group = groupsByShard[shards[index]];
            sum += group == null ? 0 : group.prefetchFields();
        }
        for (int index = 0; index < shardCount; index++) {
            RaftGroup group = groupsByShard[shards[index]];
            sum += group == null ? 0 : group.prefetchRoles();
        }
        for (int index = 0; index < appendCount; index++) {
            RaftGroup group = groupsByShard[appendShards[index]];
            sum += group == null ? 0 : group.log.prefetchArrays() + group.storage.getLastBatch();
        }

        for (int index = 0; index < shardCount; index++) {
            RaftGroup group = groupsByShard[shards[index]];
            sum += group == null || group.getLeader() == null
                    ? 0
                    : group.getLeader().prefetchMembers();
        }
        for (int index = 0; index < commitCount; index++) {
            RaftGroup group = groupsByShard[commitShards[index]];
            sum += group == null ? 0 : group.applier.prefetchStateMachine();
        }
        return sum;
    }
}
