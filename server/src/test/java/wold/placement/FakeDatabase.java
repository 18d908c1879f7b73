package wold.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.expression.Evaluation;
import wold.expression.WriteEvaluator;
import wold.item.Digest;
import wold.item.IndexSchema;
import wold.metadata.distribution.MapCommandServer;
import wold.runtime.IdRuns;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.transaction.changelog.StreamShards;
import wold.transaction.client.Database;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.ResendContext;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/** One unreplicated store for all nodes of a {@link ControlPlaneCluster}. */
final class FakeDatabase implements Database {
    final NavigableMap<byte[], byte[]> items = new TreeMap<>(Arrays::compareUnsigned);
    final Set<Integer> droppedShards = new HashSet<>();
    boolean available = true;
    int broadcastRequestCount;
    int unavailableDropShard = -1;

    /** The number of further writes that apply and then answer Unknown. */
    int lostReplyCount;

    /** The number of further writes that are refused as by a leader without cluster time. */
    int staleWriteCount;

    long minArrivalMillis = Long.MIN_VALUE;
    Consumer<List<Row>> onPageRead = _ -> {};
    Predicate<Operation> refusesWrite = _ -> false;
    int scannedRowCount;
    long clusterMillis;
    boolean isClusterTimeSynchronized = true;

    private final Executor delay;
    private final Supplier<MapCommandServer> commandServer;
    private final Map<Digest, Result> resultByRequestId = new HashMap<>();

    /** {@code commandServer} returns that of the metadata group's leader, or null without one. */
    FakeDatabase(Executor delay, Supplier<MapCommandServer> commandServer) {
        this.commandServer = commandServer;
        this.delay = delay;
    }

    @Override
    public boolean isStaleArrival(long arrivalMillis) {
        return arrivalMillis < minArrivalMillis;
    }

    @Override
    public long getClusterMillis() {
        return clusterMillis;
    }

    @Override
    public Database bindResendContext(ResendContext resendContext) {
        return this;
    }

    @Override
    public Database bindArrival(long arrivalMillis) {
        return this;
    }

    @Override
    public void writeItem(WriteId writeId, Operation operation, Consumer<Result> callback) {
        Digest requestId = writeId == null ? null : writeId.digest();
        answerLater(callback, () -> {
            Result result = requestId == null
                    ? applyOperation(operation)
                    : resultByRequestId.computeIfAbsent(requestId, _ -> applyOperation(operation));
            return lostReplyCount-- > 0 ? new Result.Unknown() : result;
        });
    }

    @Override
    public void readItems(List<byte[]> keys, boolean allowSubset, Consumer<Result> callback) {
        answerLater(
                callback, () -> new Result.Items(keys.stream().map(items::get).toList(), new BitSet()));
    }

    @Override
    public void readRange(
            KeyRange range,
            boolean descending,
            int maxRows,
            @Nullable IndexSchema fetchedIndex,
            Consumer<Result> callback) {
        answerLater(callback, () -> {
            List<Row> rows = new ArrayList<>();
            items.subMap(range.start(), range.end()).entrySet().stream()
                    .limit(maxRows)
                    .forEach(entry -> rows.add(new Row(entry.getKey(), entry.getValue())));
            scannedRowCount += rows.size();
            onPageRead.accept(rows);
            return new Result.Page(rows, rows.size() < maxRows);
        });
    }

    @Override
    public Database bindMapVersion(LongSupplier mapVersion) {
        return this;
    }

    @Override
    public void resetDateFloor(long signedSeconds, int shard, Consumer<Result> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void sendIndexRequest(IndexRequest request, int shard, Consumer<Result> callback) {
        answerLater(callback, () -> new Result.Refused(Result.Cause.NO_MAJORITY));
    }

    @Override
    public void fenceMap(long minMapVersion, int shard, Consumer<Result> callback) {
        broadcastRequestCount++;
        answerLater(callback, () -> new Result.Committed());
    }

    @Override
    public void setTableHidden(int tableId, boolean isHidden, long mapVersion, int shard, Consumer<Result> callback) {
        dropTable(tableId, shard, callback);
    }

    @Override
    public void sendMapCommand(byte[] encodedRequest, Consumer<Result> callback) {
        delay.execute(() -> {
            MapCommandServer server = available ? commandServer.get() : null;
            if (server == null) {
                callback.accept(new Result.Refused(Result.Cause.NO_MAJORITY));
            } else {
                server.handleRequest(
                        encodedRequest, reply -> delay.execute(() -> callback.accept(new Result.Written(null, reply))));
            }
        });
    }

    @Override
    public void retireIds(IdRuns ids, int shard, Consumer<Result> callback) {
        answerLater(callback, () -> new Result.Committed());
    }

    @Override
    public void dropTable(int tableId, int shard, Consumer<Result> callback) {
        broadcastRequestCount++;
        answerLater(callback, () -> {
            if (shard == unavailableDropShard) {
                return new Result.Unknown();
            }
            droppedShards.add(shard);
            return new Result.Committed();
        });
    }

    @Override
    public void rejectTransaction(Digest token, Digest payload, List<Reason> reasons, Consumer<Result> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void lookUpWrite(WriteId requestId, Operation operation, Consumer<Result> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void scheduleResend(int delayMillis, Runnable resend) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void writeTransaction(
            Digest token, Digest payload, List<Operation> operations, long[] keyLocators, Consumer<Result> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void estimateTableSize(int tableId, Consumer<Result> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void describeTransaction(Digest token, Consumer<Result> callback) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void cancelTransaction(Digest token, Consumer<Result> callback) {
        throw new UnsupportedOperationException();
    }

    private Result applyOperation(Operation operation) {
        if (staleWriteCount > 0) {
            staleWriteCount--;
            return new Result.Refused(Result.Cause.STALE);
        }
        if (refusesWrite.test(operation)) {
            return new Result.Refused(Result.Cause.NO_MAJORITY);
        }
        Evaluation evaluation = new WriteEvaluator().evaluate(operation.program(), items.get(operation.key()));
        if (evaluation instanceof Evaluation.Invalid invalid) {
            return new Result.Cancelled(List.of(Reason.createInvalid(invalid.message())), -1);
        }
        if (evaluation instanceof Evaluation.Write write) {
            items.compute(operation.key(), (_, _) -> write.newItem());
            return new Result.Written(null, null);
        }
        return new Result.Cancelled(List.of(new Reason(Reason.Code.CONDITION_FAILED, null)), -1);
    }

    private void answerLater(Consumer<Result> callback, Supplier<Result> execute) {
        delay.execute(() -> {
            Result result = available ? execute.get() : new Result.Refused(Result.Cause.NO_MAJORITY);
            delay.execute(() -> callback.accept(result));
        });
    }

    @Override
    public StreamShards getStreams() {
        throw new UnsupportedOperationException();
    }
}
