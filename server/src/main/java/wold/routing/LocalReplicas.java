package wold.routing;

/** What the replicas of this node know about their leaders. */
public interface LocalReplicas {
    /** Returns the leader that the node's replica of {@code shard} follows or is, else {@code PeerStatus.NO_NODE}. */
    int getLeaderId(int shard);

    /** Returns whether the calling loop owns a replica of {@code shard} that no failed link hides a leader from. */
    boolean hasReplica(int shard);
}
