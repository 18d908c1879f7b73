package wold.raft;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/** One member of a shard's Raft group, as its {@link StateMachine} uses it. No method calls back. */
public interface Replica {
    int getShard();

    long getTerm();

    /** Returns the node that leads in the current term, or {@code PeerStatus.NO_NODE}. */
    int getLeaderId();

    /** Returns whether the shard was reset after this replica's log was written. */
    boolean isObsolete();

    long getLastIndex();

    /** Returns the index of the last entry that was applied, commands and Raft's own entries alike. */
    long getAppliedIndex();

    /** Returns the highest index known to be committed. Entries are applied in batches, some time after that. */
    long getCommitIndex();

    /** Applies the committed entries soon, and not in the next periodic batch. Returns whether there are any. */
    default boolean requestApply() {
        return false;
    }

    /**
     * Asks for one {@link StateMachine#onProgress} call when the commit index advances to {@code index} or beyond. Any
     * such call clears every request. A leader gets the calls without asking.
     */
    void requestProgress(long index);

    /**
     * Returns whether a serving leader should start new work. False while leadership is being transferred, too many
     * bytes are uncommitted or too many voters are recovering.
     * Appending stays legal, so that work in progress can finish.
     */
    boolean isAcceptingWork();

    /** Returns whether this replica leads, and every other voter counts in quorums and has synced the entry at {@code index}. */
    default boolean isOnEveryVoter(long index) {
        return false;
    }

    /** Returns whether this leader can commit only through a follower whose disk is full. New writes would use up its reserve. */
    boolean lacksQuorumSpace();

    /** Returns whether such a follower has used half of its reserve. */
    default boolean isQuorumReserveLow() {
        return false;
    }

    /** Returns whether this leader, or such a follower, has little space left in its write-ahead log. */
    default boolean isQuorumLogSpaceLow() {
        return false;
    }

    /** A hint that this replica is about to append, so that the cache misses of several replicas can overlap. */
    void queueAppendPrefetch();

    /** Starts a command at index {@code getLastIndex() + 1}. Only while serving. */
    ByteWriter beginEntry();

    /**
     * Appends the command and returns its index.
     *
     * @param urgent whether to sync and replicate it in this loop iteration; otherwise it travels with the next urgent
     *     entry, or after a short delay
     */
    long endEntry(boolean urgent);

    /** Like {@link #endEntry}, for an entry that no request waits for. It leaves an idle shard idle, so transfers stay unpaced. */
    default void endPeriodicEntry() {
        endEntry(false);
    }

    /** Returns the command at {@code index}, which must not be applied yet. It is valid until the log next changes. */
    ByteReader readCommand(long index);

    /** Makes every appended entry urgent. Only while serving. */
    void expediteEntries();

    /** Asks a majority to confirm the term after this call, and returns the round to wait for. Only while serving. */
    long requestConfirmation();

    /** Returns the highest round that a majority has confirmed in the current term. */
    long getConfirmedRound();

    /** Returns whether the entry at {@code index} is known to be committed with exactly {@code term}. Any role. */
    boolean isCommitted(long term, long index);

    /**
     * Returns whether this replica and the leader of its current term are a majority: the configuration has three
     * voters and includes both, and this replica is not recovering. On a leader: whether there are three voters.
     */
    boolean formsMajorityWithLeader();

    /** Returns whether this replica follows another one, and has evidence that it was not restored from a memory snapshot. */
    boolean hasVerifiedLeader();
}
