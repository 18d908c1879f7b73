package wold.transaction.backup;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.SnapshotState;

/** The answer to a call of {@link SnapshotClient}. */
public sealed interface SnapshotResult {
    /** Every shard has committed the snapshot, and its lease is renewed. */
    record Created(int epoch) implements SnapshotResult {}

    /**
     * The progress of the snapshot of a token.
     *
     * @param hasCut false if no shard had cut its log for the token when the call started
     * @param isReleased whether it is the latest snapshot of every shard, and each has released it without an abort
     * @param leaseMillis the lease that the snapshot's creator chose, or 0 if there is no such snapshot
     * @param cutNonces each shard's nonce, or empty unless every shard has a cut for the token
     */
    record Described(boolean hasCut, boolean isReleased, int leaseMillis, List<Long> cutNonces)
            implements SnapshotResult {}

    record Released() implements SnapshotResult {}

    /**
     * Items in key order, possibly none.
     *
     * @param nextKey the start of the range's next page, or null if this is the last
     */
    record Page(List<byte[]> items, byte @Nullable [] nextKey) implements SnapshotResult {}

    /** Between nodes only: a committed state of the shard. */
    record ShardStatus(SnapshotState state) implements SnapshotResult {}

    /** Between nodes only: the sender does not serve the shard. */
    record NotLeader(int leaderId) implements SnapshotResult {}

    /** Why a call has no other result. */
    enum Failure implements SnapshotResult {
        /** A shard or replica did not answer in time. The call can be repeated, at any node. */
        UNAVAILABLE,
        /** Between nodes only: the shard's range differs from that in the sender's range table. */
        WRONG_SHARD,
        /** A snapshot with another token is open. */
        BUSY,
        /** The snapshot was released, or its lease ended. */
        CLOSED,
        TABLE_DELETED,
        /** The shard's snapshot has the requested epoch but another nonce, since its disks were rolled back. */
        REPLACED
    }
}
