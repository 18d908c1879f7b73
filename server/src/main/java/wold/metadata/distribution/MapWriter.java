package wold.metadata.distribution;

import static wold.metadata.distribution.MetadataClient.KEY;
import static wold.metadata.distribution.MetadataClient.MAX_RETRY_DELAY_NANOS;
import static wold.metadata.distribution.MetadataClient.SCHEMA;
import static wold.metadata.distribution.MetadataClient.encodeItem;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.Digest;
import wold.item.Items;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterMapCodec;
import wold.metadata.ExecutedCalls;
import wold.metadata.MapBudget;
import wold.metadata.MapChange;
import wold.metadata.MapCommand;
import wold.metadata.MapRequest;
import wold.metadata.MapResult;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.metadata.TableEvents;
import wold.runtime.Generations;
import wold.time.ClusterClock;
import wold.time.WallTimes;
import wold.transaction.client.Database;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/**
 * Changes the map on the metadata group's leader. All waiting changes share one write. That is conditional on the version,
 * so the writer of a deposed leader can finish its changes beside that of the next one.
 */
public final class MapWriter {
    private static final int MAX_WAITING_UPDATES = 1024;

    /** One loop iteration evaluates a batch, and another one answers it. Each answer can carry the whole map. */
    private static final int MAX_BATCH_UPDATES = 128;

    private static final int MAX_BATCH_REPLY_BYTES = 16 << 20;

    private record Update(
            @Nullable MapRequest request, MapChange change, long deadlineNanos, Consumer<MapResult> callback) {
        @Nullable
        Requester getRequester() {
            return request == null ? null : request.requester();
        }
    }

    private record Evaluation(ClusterMap map, MapResult result) {}

    /** One conditional write, the earliest arrival of the requests that are not stale, and the result of each update if it applies. */
    private record Write(
            Digest requestId, Operation operation, long version, OptionalLong arrivalMillis, List<MapResult> results) {}

    private final ControlContext context;
    private final Database database;
    private final ExpressionCompiler compiler;
    private final MetadataClient metadata;
    private final LongUnaryOperator findMedianMillis;
    private final List<Update> waitingUpdates = new ArrayList<>();
    private boolean updating;

    public MapWriter(
            ControlContext context,
            Database database,
            ExpressionCompiler compiler,
            MetadataClient metadata,
            LongUnaryOperator findMedianMillis) {
        this.findMedianMillis = findMedianMillis;
        this.metadata = metadata;
        this.context = context;
        this.database = database;
        this.compiler = compiler;
    }

    public void updateMap(MapChange change, Consumer<MapStatus> callback) {
        enqueueUpdate(null, change, result -> callback.accept(result.status()));
    }

    /** The change of a requester applies only to a map that has its key, once per call, and only until its request is stale. */
    void enqueueUpdate(@Nullable MapRequest request, MapChange change, Consumer<MapResult> callback) {
        if (waitingUpdates.size() >= MAX_WAITING_UPDATES) {
            context.loop().executor().execute(() -> callback.accept(MapResult.UNAVAILABLE));
            return;
        }
        waitingUpdates.add(new Update(
                request, change, context.getNanos() + context.settings().updateTimeoutNanos(), callback));
        if (!updating) {
            startBatch();
        }
    }

    private void startBatch() {
        updating = !waitingUpdates.isEmpty();
        if (!updating) {
            return;
        }
        int mapBytes = context.cache().getSections().sections().stream()
                .mapToInt(section -> section.length)
                .sum();
        List<Update> head = waitingUpdates.subList(
                0, Math.min(waitingUpdates.size(), Math.clamp(MAX_BATCH_REPLY_BYTES / mapBytes, 1, MAX_BATCH_UPDATES)));
        List<Update> batch = List.copyOf(head);
        head.clear();
        // The plan of a controller that is cut off must not wait in a write for the partition's end.
        if (batch.stream().allMatch(update -> update.request() != null)) {
            applyBatch(batch, /* isMapCurrent= */ false);
        } else {
            refreshAndApplyBatch(batch);
        }
    }

    private void refreshAndApplyBatch(List<Update> batch) {
        metadata.refreshMap(status -> {
            if (status == MapStatus.OK) {
                applyBatch(batch, /* isMapCurrent= */ true);
            } else {
                retryBatch(batch, _ -> false);
            }
        });
    }

    /** A successful write proves that the cached map was current, so it needs no read. */
    private void applyBatch(List<Update> candidates, boolean isMapCurrent) {
        ClusterMap currentMap = context.getMap();
        ClusterMap changedMap = currentMap;
        List<MapResult> results = new ArrayList<>();
        var budget = new MapBudget();
        LongStream.Builder arrivalMillis = LongStream.builder();
        while (results.size() < candidates.size() && !budget.isExhausted()) {
            Update update = candidates.get(results.size());
            Evaluation evaluation = evaluateUpdate(update, changedMap, budget);
            Requester requester = update.getRequester();
            if (requester != null && !database.isStaleArrival(requester.arrivalMillis())) {
                arrivalMillis.add(requester.arrivalMillis());
            } else if (requester != null && !evaluation.map().equals(changedMap)) {
                // It would make the leader refuse the write of all others.
                evaluation = new Evaluation(changedMap, MapResult.UNAVAILABLE);
            }
            changedMap = TableEvents.recordEvents(
                    changedMap,
                    evaluation.map(),
                    () -> database.getStreams().getTimestamp(),
                    () -> WallTimes.correctWallMillis(context.loop().clock().getWallMillis(), findMedianMillis));
            results.add(evaluation.result());
        }
        List<Update> batch = candidates.subList(0, results.size());
        waitingUpdates.addAll(0, candidates.subList(results.size(), candidates.size()));
        if (changedMap.equals(currentMap)) {
            if (isMapCurrent) {
                finishBatch(batch, results);
            } else {
                refreshAndApplyBatch(batch);
            }
            return;
        }
        long version = currentMap.version() + 1;
        byte[] encoded = ClusterMapCodec.encode(changedMap.withVersion(version));
        WriteAction action = WriteAction.createPut(encodeItem(version, encoded))
                .setNames(Items.encode(Map.of("#version", "version")));
        if (currentMap.version() == 0) {
            action.setCondition("attribute_not_exists(#version)");
        } else {
            action.setCondition("#version = :version")
                    .setValues(Items.encode(Map.of(":version", currentMap.version())));
        }
        RandomGenerator random = context.loop().random();
        Digest requestId = new Digest(random.nextLong(), random.nextLong());
        Operation operation = new Operation(KEY, compiler.compileWrite(SCHEMA, action));
        sendWrite(
                batch,
                new Write(requestId, operation, version, arrivalMillis.build().min(), results),
                true);
    }

    private Evaluation evaluateUpdate(Update update, ClusterMap map, MapBudget budget) {
        MapRequest request = update.request();
        Requester requester = update.getRequester();
        if (request == null || requester == null) {
            return createEvaluation(
                    request, budget.limitGrowth(map, update.change().applyTo(map)));
        }
        MapResult recordedResult = map.executedCalls().findResult(request.id(), map, database.getClusterMillis());
        if (recordedResult != null) {
            return new Evaluation(map, recordedResult);
        }
        if (!requester
                .accessKey()
                .isSameKey(map.findAccessKey(requester.accessKey().id()))) {
            return createEvaluation(request, new MapChange.Outcome(map, MapStatus.UNAUTHORIZED));
        }
        MapChange.Outcome outcome = budget.limitGrowth(map, update.change().applyTo(map));
        if (map.executedCalls().containsCall(requester)) {
            MapStatus status =
                    CallReplay.replayCall(request.command(), map.executedCalls().findOutcome(requester), map, outcome);
            return createEvaluation(request, new MapChange.Outcome(map, status));
        }
        Evaluation evaluation = createEvaluation(request, outcome);

        ExecutedCalls calls = map.executedCalls()
                .withCall(requester, CallReplay.createOutcome(request.command(), outcome))
                .withRequest(request.id(), requester.arrivalMillis(), evaluation.result());
        return new Evaluation(outcome.map().withExecutedCalls(calls), evaluation.result());
    }

    private Evaluation createEvaluation(@Nullable MapRequest request, MapChange.Outcome outcome) {
        TableDefinition table = request == null || outcome.status() != MapStatus.OK
                ? null
                : switch (request.command()) {
                    case MapCommand.CreateTable create ->
                        outcome.map().tables().get(create.definition().name());
                    case MapCommand.UpdateTable update -> outcome.map().tables().get(update.name());
                    default -> null;
                };
        return new Evaluation(outcome.map(), new MapResult(outcome.status(), database.getClusterMillis(), table));
    }

    private void sendWrite(List<Update> batch, Write write, boolean isFirstSend) {
        long arrivalMillis = write.arrivalMillis().orElse(ClusterClock.NEVER_STALE_MILLIS);
        // The cluster's own changes cannot be stale: they are conditional on the version from which they were planned.
        database.bindArrival(arrivalMillis).writeItem(new WriteId(write.requestId(), 0), write.operation(), result -> {
            if (result instanceof Result.Written) {
                confirmWrite(batch, write);
            } else if (result instanceof Result.Cancelled) {
                metadata.refreshMap(_ -> retryBatch(batch, _ -> false));
            } else if (isFirstSend
                    && result instanceof Result.Refused refused
                    && refused.cause() == Result.Cause.STALE) {
                retryBatch(
                        batch,
                        update -> update.getRequester() != null
                                && update.getRequester().arrivalMillis() == arrivalMillis);
            } else if (context.getNanos() < batch.getLast().deadlineNanos()) {
                // The write may have applied, so the changes must not run again: only the same request id is
                // safe.
                context.scheduleWithJitter(MAX_RETRY_DELAY_NANOS, () -> sendWrite(batch, write, false));
            } else {
                failBatch(batch);
            }
        });
    }

    /**
     * A reset of the metadata group can commit the write from a deposed leader's log, and then replace its map. So the
     * written map is neither cached nor confirmed until a later read finds the group in the write's generation.
     */
    private void confirmWrite(List<Update> batch, Write write) {
        metadata.refreshMap(status -> {
            if (Generations.isLaterGeneration(context.getMap().version(), write.version())) {
                failBatch(batch);
            } else if (status == MapStatus.OK) {
                finishBatch(batch, write.results());
            } else if (context.getNanos() < batch.getLast().deadlineNanos()) {
                context.scheduleWithJitter(MAX_RETRY_DELAY_NANOS, () -> confirmWrite(batch, write));
            } else {
                failBatch(batch);
            }
        });
    }

    private void failBatch(List<Update> batch) {
        finishBatch(batch, batch.stream().map(_ -> MapResult.UNAVAILABLE).toList());
    }

    /** Retries a batch that has certainly not applied. */
    private void retryBatch(List<Update> batch, Predicate<Update> isStale) {
        long nowNanos = context.getNanos();
        Predicate<Update> hasFailed = isStale.or(update -> update.deadlineNanos() <= nowNanos);
        waitingUpdates.addAll(0, batch.stream().filter(hasFailed.negate()).toList());
        context.scheduleWithJitter(MAX_RETRY_DELAY_NANOS, this::startBatch);
        batch.stream().filter(hasFailed).forEach(update -> update.callback().accept(MapResult.UNAVAILABLE));
    }

    private void finishBatch(List<Update> batch, List<MapResult> results) {
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index).callback().accept(results.get(index));
        }
        startBatch();
    }
}
