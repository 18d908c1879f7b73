package wold.raft;

/**
 * Where replicas and leaders should be. Called on the host's loop. Callers do not modify the returned arrays.
 * Stale answers cost time, never safety.
 */
public interface ShardPlacement {
    /** The site of a node that is not known yet. */
    int UNKNOWN_SITE = -1;

    /** Returns the voters of {@code shard} when it was created. The same on every node, and never changes. */
    int[] getInitialVoters(int shard);

    /** Returns the term in which {@code shard} was created. A replica with entries of an earlier generation belongs to a lost group with that id. */
    default long getInitialTerm(int shard) {
        return 0;
    }

    /** Returns whether {@code shard} holds only a copy of another shard's data, so that its empty replicas may found it. */
    default boolean isCopy(int shard) {
        return false;
    }

    /** Returns whether {@code shard} will never serve, so that its replicas can be deleted without a leader's decision. */
    default boolean isAbandoned(int shard) {
        return false;
    }

    /** Returns whether every node understands the messages of cluster version 6. */
    default boolean isVersion6Active() {
        return true;
    }

    /** Returns a non-negative number that identifies the node's site, or {@link #UNKNOWN_SITE}. */
    int getSite(int nodeId);

    /** Returns whether the node has left the cluster permanently. */
    boolean isRemoved(int nodeId);

    /** Returns a non-negative number that grows with each change of any answer, and is comparable between nodes. */
    long getVersion();

    /** Returns the voters that the leader should move to, or an empty array to keep the current members. */
    int[] getDesiredVoters(int shard);

    /** Returns the node's order as leader of {@code shard}: lower is preferred. */
    int getLeaderRank(int shard, int nodeId);
}
