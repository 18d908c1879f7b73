package wold.transaction.backup;

import wold.item.Digest;
import wold.runtime.KeyRange;
import wold.transaction.protocol.SnapshotState;

/** What a gateway asks of a shard about snapshots. Every request is idempotent. */
sealed interface SnapshotRequest {
    /** Needs the serving leader, which answers with its state once that has committed. */
    sealed interface LeaderRequest extends SnapshotRequest {}

    record Renew(Digest token) implements LeaderRequest {}

    /** Changes nothing. The leader confirms its term, so the answer is not older than the request. */
    record Describe() implements LeaderRequest {}

    record Advance(SnapshotState target) implements LeaderRequest {}

    record Release(Digest token) implements LeaderRequest {}

    /**
     * Any replica answers it with a page. {@code range} lies within one table.
     *
     * @param nonce that the shard's snapshot must have, or {@link SnapshotClient#ANY_NONCE}
     */
    record Read(int epoch, long nonce, KeyRange range, int maxRows) implements SnapshotRequest {}
}
