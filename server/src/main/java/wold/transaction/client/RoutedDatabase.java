package wold.transaction.client;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.item.IndexSchema;
import wold.item.ShardRanges;
import wold.routing.Router;
import wold.runtime.IdRuns;
import wold.runtime.KeyRange;
import wold.time.TimerWheel;
import wold.transaction.changelog.StreamShards;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/** Turns each {@link Database} call into requests to the shards that own its token or keys. */
public final class RoutedDatabase implements Database {
    private static final int PAGE_BYTES = 1 << 20;

    private final Router router;
    private final TimerWheel timers;
    private final LongSupplier clusterTime;
    private final LongPredicate stalenessCheck;
    private final RequestRouter requests;
    private final StreamShards streams;
    private final LongSupplier arrivalMillis;
    private final long startNanos;
    private final LongSupplier mapVersion;
    private final ResendContext resendContext;

    public RoutedDatabase(
            Router router,
            TimerWheel timers,
            LongSupplier clusterTime,
            LongPredicate stalenessCheck,
            RequestRouter requests,
            StreamShards streams) {
        this(
                router,
                timers,
                clusterTime,
                stalenessCheck,
                requests,
                streams,
                clusterTime,
                RequestRouter.NO_START,
                () -> Caller.NO_MAP_VERSION,
                ResendContext.UNSIGNED);
    }

    private RoutedDatabase(
            Router router,
            TimerWheel timers,
            LongSupplier clusterTime,
            LongPredicate stalenessCheck,
            RequestRouter requests,
            StreamShards streams,
            LongSupplier arrivalMillis,
            long startNanos,
            LongSupplier mapVersion,
            ResendContext resendContext) {
        this.router = router;
        this.timers = timers;
        this.clusterTime = clusterTime;
        this.stalenessCheck = stalenessCheck;
        this.requests = requests;
        this.streams = streams;
        this.arrivalMillis = arrivalMillis;
        this.startNanos = startNanos;
        this.mapVersion = mapVersion;
        this.resendContext = resendContext;
    }

    @Override
    public Database bindArrival(long boundMillis) {
        return bindArrival(boundMillis, startNanos);
    }

    @Override
    public Database bindArrival(long boundMillis, long boundStartNanos) {
        return new RoutedDatabase(
                router,
                timers,
                clusterTime,
                stalenessCheck,
                requests,
                streams,
                () -> boundMillis,
                boundStartNanos,
                mapVersion,
                resendContext);
    }

    @Override
    public Database bindMapVersion(LongSupplier boundVersion) {
        return new RoutedDatabase(
                router,
                timers,
                clusterTime,
                stalenessCheck,
                requests,
                streams,
                arrivalMillis,
                startNanos,
                boundVersion,
                resendContext);
    }

    @Override
    public Database bindResendContext(ResendContext boundContext) {
        return new RoutedDatabase(
                router,
                timers,
                clusterTime,
                stalenessCheck,
                requests,
                streams,
                arrivalMillis,
                startNanos,
                mapVersion,
                boundContext);
    }

    @Override
    public boolean isStaleArrival(long stampMillis) {
        return stalenessCheck.test(stampMillis);
    }

    @Override
    public long getClusterMillis() {
        return clusterTime.getAsLong();
    }

    @Override
    public void scheduleResend(int delayMillis, Runnable resend) {
        timers.scheduleTask(delayMillis, resend);
    }

    @Override
    public void writeTransaction(
            Digest token, Digest payload, List<Operation> operations, long[] keyLocators, Consumer<Result> callback) {

        routeRequest(
                new Request.Submit(
                        token,
                        payload,
                        operations,
                        keyLocators,
                        List.of(),
                        requests.getRoundTripMillis(),
                        resendContext),
                callback);
    }

    @Override
    public void rejectTransaction(Digest token, Digest payload, List<Reason> reasons, Consumer<Result> callback) {
        routeRequest(new Request.Submit(token, payload, List.of(), new long[0], reasons, 0, resendContext), callback);
    }

    @Override
    public void lookUpWrite(WriteId requestId, Operation operation, Consumer<Result> callback) {
        routeRequest(new Request.Write(requestId, operation, 0, true, resendContext), callback);
    }

    @Override
    public void writeItem(@Nullable WriteId requestId, Operation operation, Consumer<Result> callback) {
        routeRequest(new Request.Write(requestId, operation, requests.getRoundTripMillis(), resendContext), callback);
    }

    @Override
    public void readItems(List<byte[]> keys, boolean allowSubset, Consumer<Result> callback) {
        routeRequest(RequestOwners.createRead(router.getRanges(), new Request.Keys(keys, allowSubset)), callback);
    }

    @Override
    public StreamShards getStreams() {
        return streams;
    }

    @Override
    public ShardRanges getRanges() {
        return router.getPublishedRanges();
    }

    @Override
    public void readRange(
            KeyRange range,
            boolean descending,
            int maxRows,
            @Nullable IndexSchema fetchedIndex,
            Consumer<Result> callback) {
        var selection = new Request.Range(range, descending, maxRows, PAGE_BYTES, true, fetchedIndex);
        routeRequest(RequestOwners.createRead(router.getRanges(), selection), callback);
    }

    @Override
    public void estimateTableSize(int tableId, Consumer<Result> callback) {
        new TableSizeEstimator(this, tableId, getRanges(), callback).startEstimate();
    }

    @Override
    public void describeTransaction(Digest token, Consumer<Result> callback) {
        routeRequest(new Request.Describe(token, resendContext), callback);
    }

    @Override
    public void cancelTransaction(Digest token, Consumer<Result> callback) {
        routeRequest(new Request.Revoke(token, resendContext), callback);
    }

    @Override
    public void setTableHidden(int tableId, boolean isHidden, long mapVersion, int shard, Consumer<Result> callback) {
        sendBroadcast(shard, new Request.SetTableHidden(tableId, isHidden, mapVersion), callback);
    }

    @Override
    public void sendMapCommand(byte[] encodedRequest, Consumer<Result> callback) {
        sendRequest(router.getRanges().getMetadataShard(), new Request.ChangeMap(encodedRequest), callback);
    }

    @Override
    public void retireIds(IdRuns ids, int shard, Consumer<Result> callback) {
        sendBroadcast(shard, new Request.RetireIds(ids), callback);
    }

    @Override
    public void dropTable(int tableId, int shard, Consumer<Result> callback) {
        sendBroadcast(shard, new Request.DropTable(tableId), callback);
    }

    @Override
    public void resetDateFloor(long signedSeconds, int shard, Consumer<Result> callback) {
        sendBroadcast(shard, new Request.ResetDateFloor(signedSeconds), callback);
    }

    @Override
    public void sendIndexRequest(IndexRequest request, int shard, Consumer<Result> callback) {
        if (request.listOperations().isEmpty()) {
            sendBroadcast(shard, new Request.Index(request), callback);
        } else {
            sendRequest(shard, new Request.Index(request), callback);
        }
    }

    @Override
    public void fenceMap(long minMapVersion, int shard, Consumer<Result> callback) {
        sendBroadcast(shard, new Request.FenceMap(minMapVersion), callback);
    }

    void sendRequest(int shard, Request request, Consumer<Result> callback) {
        requests.startRequest(
                shard,
                request,
                arrivalMillis.getAsLong(),
                startNanos,
                mapVersion,
                (result, _) -> callback.accept(result));
    }

    private void sendBroadcast(int shard, Request request, Consumer<Result> callback) {
        sendRequest(shard, new Request.Broadcast(getRanges().getRange(shard), request), callback);
    }

    private void routeRequest(Request request, Consumer<Result> callback) {
        sendRequest(RequestOwners.findOwner(router.getRanges(), request), request, callback);
    }
}
