package wold.transaction.client;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.item.IndexSchema;
import wold.item.ShardRanges;
import wold.runtime.IdRuns;
import wold.runtime.KeyRange;
import wold.transaction.changelog.StreamShards;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/**
 * The whole store as one loop of any node sees it. Only that loop calls it. Each request is routed, resent across
 * failovers until its deadline, and answered exactly once, later, on that loop.
 */
public interface Database {
    /**
     * Returns a view whose requests count as having arrived at {@code arrivalMillis} of cluster time, instead of at their
     * call. A leader starts no write that arrived too long ago.
     */
    Database bindArrival(long arrivalMillis);

    /** Like {@link #bindArrival(long)}; the trace of a transaction begins at {@code startNanos}. */
    default Database bindArrival(long arrivalMillis, long startNanos) {
        return bindArrival(arrivalMillis);
    }

    /**
     * Returns a view whose requests {@link #fenceMap} can stop.
     *
     * @param mapVersion returns, for each transmission, the newest version of the cluster map that authorizes the request
     */
    Database bindMapVersion(LongSupplier mapVersion);

    /** Returns a view whose requests are a client's, instead of {@link ResendContext#UNSIGNED}. */
    Database bindResendContext(ResendContext resendContext);

    long getClusterMillis();

    /** Returns whether a leader on this loop would now refuse a write that reached its gateway at {@code arrivalMillis}. */
    boolean isStaleArrival(long arrivalMillis);

    /** Runs {@code resend}, which repeats refused requests, on this loop after about {@code delayMillis}. */
    void scheduleResend(int delayMillis, Runnable resend);

    /**
     * Commits operations on distinct keys atomically, at most once for {@code token}. Answers Committed, Cancelled,
     * Revoked, Mismatch, InProgress or Unknown. Without operations it only looks the token up, and can answer Absent. A Cancelled
     * with the reason TABLE_DELETED is no outcome: the token can still commit with the keys of a newer table.
     * It answers Refused for a commit that a restore may have reverted, and for one whose operations name a deleted table. So does a rejection for a deleted table after several transmissions.
     *
     * @param payload identifies the client's actions, and must not depend on the ids or schemas of their tables
     * @param keyLocators one for each operation, which a cancellation keeps in that operation's reason; or none
     */
    void writeTransaction(
            Digest token, Digest payload, List<Operation> operations, long[] keyLocators, Consumer<Result> callback);

    default void writeTransaction(Digest token, Digest payload, List<Operation> operations, Consumer<Result> callback) {
        writeTransaction(token, payload, operations, new long[0], callback);
    }

    /** Records a cancellation with {@code reasons}, unless the token has an outcome or an attempt. Answers like {@link #writeTransaction}. */
    void rejectTransaction(Digest token, Digest payload, List<Reason> reasons, Consumer<Result> callback);

    /** Answers with the recorded result of {@link #writeItem} for these arguments, or with Absent. */
    void lookUpWrite(WriteId requestId, Operation operation, Consumer<Result> callback);

    /**
     * Writes one item. Answers Written, Cancelled with one reason, or Unknown.
     *
     * @param requestId deduplicates the write at the item's shard; if null, the write is delivered at most once
     */
    void writeItem(@Nullable WriteId requestId, Operation operation, Consumer<Result> callback);

    /**
     * Reads distinct keys atomically. Answers Items; or, unless {@code allowSubset}, Cancelled if writers prevented an
     * atomic read of several keys. With {@code allowSubset}, at least one key is read, and at most 4 MB of items; without it, more is refused as TOO_LARGE.
     */
    void readItems(List<byte[]> keys, boolean allowSubset, Consumer<Result> callback);

    /** Reads up to {@code maxRows}, and about 1 MB, of one table. Answers Page. Descending only within one shard. */
    default void readRange(KeyRange range, boolean descending, int maxRows, Consumer<Result> callback) {
        readRange(range, descending, maxRows, null, callback);
    }

    /** With {@code fetchedIndex}, the index of {@code range}, each row's value is the entry's item at the moment of the page. */
    void readRange(
            KeyRange range,
            boolean descending,
            int maxRows,
            @Nullable IndexSchema fetchedIndex,
            Consumer<Result> callback);

    default ShardRanges getRanges() {
        return ShardRanges.createEqual(1);
    }

    /** Samples every shard's rows of a table. Answers TableSize. */
    void estimateTableSize(int tableId, Consumer<Result> callback);

    /** Answers Committed, Cancelled, Revoked, InProgress or Absent. */
    void describeTransaction(Digest token, Consumer<Result> callback);

    /** Revokes a token that has no outcome. Answers Revoked, the earlier Committed or Cancelled, or InProgress. */
    void cancelTransaction(Digest token, Consumer<Result> callback);

    /** Lowers the date floor of one shard if it is ahead of the clocks. Idempotent. */
    void resetDateFloor(long signedSeconds, int shard, Consumer<Result> callback);

    /** Makes one shard start no request with a lower map version. Answers Committed or Unknown. Idempotent. */
    void fenceMap(long minMapVersion, int shard, Consumer<Result> callback);

    /** Makes one shard reject a table permanently and reclaim its rows. Answers Committed or Unknown. Idempotent. */
    void dropTable(int tableId, int shard, Consumer<Result> callback);

    /** Makes one shard drop and forget {@code ids}, which the cluster map no longer lists. Answers like {@link #dropTable}. */
    void retireIds(IdRuns ids, int shard, Consumer<Result> callback);

    /** Makes one shard reject a table and keep its rows, or accept it again, as the map of {@code mapVersion} requires. Answers like {@link #dropTable}. */
    void setTableHidden(int tableId, boolean isHidden, long mapVersion, int shard, Consumer<Result> callback);

    /** Sends {@code request} to one shard. One that names no key is refused if a split has changed the shard's range. */
    void sendIndexRequest(IndexRequest request, int shard, Consumer<Result> callback);

    /** Delivers a command at least once to the metadata group's leader. Answers Written, whose new item is the encoded reply, or Unknown. */
    void sendMapCommand(byte[] encodedRequest, Consumer<Result> callback);

    StreamShards getStreams();
}
