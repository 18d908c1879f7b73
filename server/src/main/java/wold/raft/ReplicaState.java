package wold.raft;

/** The lifecycle of a {@link RaftGroup}. It handles messages only while it is {@link #READY}. */
enum ReplicaState {
    /** The store is being read, or replaced by a snapshot. */
    LOADING,
    READY,
    /** The log precedes a reset of the shard. The replica keeps its data until an operator acts. */
    OBSOLETE,
    /** Only the hard state remains. */
    REMOVED;

    boolean canTransitionTo(ReplicaState next) {
        return switch (this) {
            case LOADING -> next == READY || next == REMOVED;
            case READY -> next != READY;
            case OBSOLETE -> next == READY;
            case REMOVED -> next == LOADING;
        };
    }
}
