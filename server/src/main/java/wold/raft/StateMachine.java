package wold.raft;

import wold.codec.ByteReader;
import wold.runtime.ShardStore;

/** The replicated state of one shard. Every method runs on the shard's loop. */
public interface StateMachine {
    /** Reads the state from the store, once, before any other call. {@code onLoaded} runs later on the loop. */
    void loadState(Runnable onLoaded);

    /** Puts the in-memory part of the applied state into the store, for a checkpoint or a snapshot. */
    void saveState();

    /** Applies a committed command. The bytes of {@code command} stay valid until {@link #onEntriesApplied}. Must not append. */
    void applyEntry(long term, long index, ByteReader command);

    /** Follows each batch of applied entries. Must not append. */
    default void onEntriesApplied() {}

    /**
     * The commit index or the confirmed round has advanced; on a follower only after {@link Replica#requestProgress}.
     * On a leader it precedes the application of the entries. May append.
     */
    void onProgress();

    /** Reads what {@link #onProgress} will need, and returns a sum that keeps the compiler from removing the reads. */
    default long prefetchProgress() {
        return 0;
    }

    /** This replica leads, its first entry of the term has been applied, and its log holds no later command. */
    void onServingStarted();

    /** Leadership has ended. Called before any entry is truncated or applied in a later role. */
    void onServingStopped();

    /** The replica was removed or a snapshot replaces its state. No further call follows. */
    void close();

    /** Creates a state machine at startup, for a new replica, and again after a snapshot was installed. */
    interface Factory {
        StateMachine createStateMachine(Replica replica, ShardStore store);

        /** A follower's commit index has advanced to an entry of {@code term}. Must not call the replica. */
        default void onFollowerCommitted(int shard, long term, long index) {}
    }
}
