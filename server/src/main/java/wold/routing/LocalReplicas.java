package wold.routing;

/** What the replicas of one loop know about their leaders. */
public interface LocalReplicas {
    /** Returns the leader that this loop's replica of {@code shard} follows or is, else {@code PeerStatus.NO_NODE}. */
    int getLeaderId(int shard);

    boolean hasReplica(int shard);
}
