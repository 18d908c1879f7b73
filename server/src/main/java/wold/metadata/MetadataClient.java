package wold.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wold.codec.DecodingException;
import wold.expression.ExpressionCompiler;
import wold.expression.WriteAction;
import wold.item.ConflictMode;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.runtime.Invariants;
import wold.time.ClusterClock;
import wold.transaction.client.Database;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/**
 * Reads and changes the map, which is one item of the metadata group. A change is a strong read followed by a write
 * that is conditional on the version; all changes that wait on a loop share one such write.
 */
public final class MetadataClient {
    private static final KeySchema SCHEMA = new KeySchema(new TableDefinition(
            KeyLayout.METADATA_TABLE_ID,
            "metadata",
            new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.S),
            null,
            0,
            true,
            null,
            false,
            ConflictMode.EXCLUSIVE));
    private static final String ITEM_ID = "cluster-map";
    private static final byte[] KEY = SCHEMA.encodeKey(Items.encode(Map.of("id", ITEM_ID)));
    private static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);
    private static final int MAX_WAITING_UPDATES = 1024;
    private static final long RECORDING_WINDOW_MILLIS = 200;
    private static final long OVERDUE_RECORDING_WINDOW_MILLIS = 700;
    private static final long OVERDUE_NANOS = MILLISECONDS.toNanos(1_500);

    private record Update(
            @Nullable Requester requester, MapChange change, long deadlineNanos, Consumer<MapStatus> callback) {}

    /** One conditional write, and the status of each of its updates if it applies. */
    private record Write(
            Digest requestId, Operation operation, long version, byte[] encoded, List<MapStatus> statuses) {}

    private final ControlContext context;
    private final Database database;
    private final ExpressionCompiler compiler;
    private final CoalescingQueue readQueue = new CoalescingQueue(this::startRead);
    private final List<Update> waitingUpdates = new ArrayList<>();
    private boolean updating;

    public MetadataClient(ControlContext context, Database database, ExpressionCompiler compiler) {
        this.context = context;
        this.database = database;
        this.compiler = compiler;
    }

    /** Brings the cache up to date with a read that starts after this call. */
    public void refreshMap(Consumer<MapStatus> callback) {
        readQueue.requestRun(callback);
    }

    /** Returns the write that replaces the stored map, whatever its version. */
    public static ItemChange createReplacement(ClusterMap map) {
        return new ItemChange(KEY, true, encodeItem(map.version(), ClusterMapCodec.encode(map)));
    }

    private static byte[] encodeItem(long version, byte[] encodedMap) {
        return Items.encode(Map.of("id", ITEM_ID, "version", version, "map", encodedMap));
    }

    public void updateMap(MapChange change, Consumer<MapStatus> callback) {
        updateMap(null, change, callback);
    }

    /** The change of a {@code requester} applies only to a map that has its key, once per call, and only until its request is stale. */
    public void updateMap(@Nullable Requester requester, MapChange change, Consumer<MapStatus> callback) {
        if (waitingUpdates.size() >= MAX_WAITING_UPDATES) {
            context.loop().executor().execute(() -> callback.accept(MapStatus.UNAVAILABLE));
            return;
        }
        waitingUpdates.add(new Update(
                requester, change, context.getNanos() + context.settings().updateTimeoutNanos(), callback));
        if (!updating) {
            startBatch();
        }
    }

    private void startRead(Consumer<MapStatus> callback) {
        database.readItems(List.of(KEY), false, result -> {
            MapStatus status = MapStatus.UNAVAILABLE;
            if (result instanceof Result.Items items) {
                status = MapStatus.OK;
                byte[] item = items.items().getFirst();
                if (item != null) {
                    offerStoredMap(item);
                } else {
                    context.cache().confirmBootstrapMap();
                }
                context.cache().recordRefresh();
            }
            callback.accept(status);
        });
    }

    /** The transport would take a {@link DecodingException} for a malformed message, and the readers would be lost. */
    private void offerStoredMap(byte[] item) {
        try {
            context.cache().offerMap(Items.getLong(item, "version"), Items.getBinary(item, "map"));
        } catch (DecodingException e) {
            throw Invariants.createViolation("cannot decode the committed cluster map: %s", e.getMessage());
        }
    }

    private void startBatch() {
        updating = !waitingUpdates.isEmpty();
        if (!updating) {
            return;
        }
        List<Update> batch = List.copyOf(waitingUpdates);
        waitingUpdates.clear();
        refreshMap(status -> {
            if (status == MapStatus.OK) {
                applyBatch(batch);
            } else {
                retryBatch(batch, _ -> false);
            }
        });
    }

    private void applyBatch(List<Update> batch) {
        ClusterMap currentMap = context.getMap();
        ClusterMap changedMap = currentMap;
        List<MapStatus> statuses = new ArrayList<>();
        for (Update update : batch) {
            MapChange.Outcome outcome = applyUpdate(update, changedMap);
            changedMap = outcome.map();
            statuses.add(outcome.status());
        }
        if (changedMap.equals(currentMap)) {
            finishBatch(batch, statuses);
            return;
        }
        if (changedMap.executedCalls().hasHighRate()
                && changedMap.withExecutedCalls(currentMap.executedCalls()).equals(currentMap)
                && !isRecordingAllowed(batch.getFirst())) {
            retryBatch(batch, _ -> false);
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
        sendWrite(batch, new Write(requestId, operation, version, encoded, statuses), true);
    }

    /**
     * The loops nearest to the leader win the conditional write. Frequent writes that only record calls are therefore limited
     * to the start of each second of cluster time, and the rest of it is reserved for changes.
     */
    private boolean isRecordingAllowed(Update oldestUpdate) {
        long waitNanos = context.getNanos() + context.settings().updateTimeoutNanos() - oldestUpdate.deadlineNanos();
        return database.getClusterMillis() % 1000
                < (waitNanos < OVERDUE_NANOS ? RECORDING_WINDOW_MILLIS : OVERDUE_RECORDING_WINDOW_MILLIS);
    }

    private static MapChange.Outcome applyUpdate(Update update, ClusterMap map) {
        Requester requester = update.requester();
        if (requester == null) {
            return update.change().applyTo(map);
        }
        if (!map.accessKeys().containsValue(requester.accessKey())) {
            return new MapChange.Outcome(map, MapStatus.UNAUTHORIZED);
        }
        MapChange.Outcome outcome = update.change().applyTo(map);
        if (map.executedCalls().containsCall(requester)) {
            return outcome.map().equals(map) ? outcome : new MapChange.Outcome(map, MapStatus.REPEATED);
        }
        if (!outcome.recordsCall()) {
            return outcome;
        }
        return new MapChange.Outcome(
                outcome.map().withExecutedCalls(map.executedCalls().withCall(requester)), outcome.status());
    }

    private void sendWrite(List<Update> batch, Write write, boolean isFirstSend) {
        OptionalLong arrivalMillis = batch.stream()
                .map(Update::requester)
                .filter(Objects::nonNull)
                .mapToLong(Requester::arrivalMillis)
                .min();
        // The cluster's own changes cannot be stale: they are conditional on the version from which they were planned.
        database.bindArrival(arrivalMillis.orElse(ClusterClock.NEVER_STALE_MILLIS))
                .writeItem(new WriteId(write.requestId(), 0), write.operation(), result -> {
                    if (result instanceof Result.Written) {
                        context.cache().offerMap(write.version(), write.encoded());
                        finishBatch(batch, write.statuses());
                    } else if (result instanceof Result.Cancelled) {
                        retryBatch(batch, _ -> false);
                    } else if (isFirstSend
                            && result instanceof Result.Refused refused
                            && refused.cause() == Result.Cause.STALE) {
                        retryBatch(
                                batch,
                                update -> update.requester() != null
                                        && update.requester().arrivalMillis() == arrivalMillis.orElseThrow());
                    } else if (context.getNanos() < batch.getLast().deadlineNanos()) {
                        // The write may have applied, so the changes must not run again: only the same request id is
                        // safe.
                        context.scheduleWithJitter(MAX_RETRY_DELAY_NANOS, () -> sendWrite(batch, write, false));
                    } else {
                        finishBatch(
                                batch,
                                batch.stream().map(_ -> MapStatus.UNAVAILABLE).toList());
                    }
                });
    }

    /** Retries a batch that has certainly not applied. */
    private void retryBatch(List<Update> batch, Predicate<Update> isStale) {
        long nowNanos = context.getNanos();
        Predicate<Update> hasFailed = isStale.or(update -> update.deadlineNanos() <= nowNanos);
        waitingUpdates.addAll(0, batch.stream().filter(hasFailed.negate()).toList());
        context.scheduleWithJitter(MAX_RETRY_DELAY_NANOS, this::startBatch);
        batch.stream().filter(hasFailed).forEach(update -> update.callback().accept(MapStatus.UNAVAILABLE));
    }

    private void finishBatch(List<Update> batch, List<MapStatus> statuses) {
        for (int index = 0; index < batch.size(); index++) {
            batch.get(index).callback().accept(statuses.get(index));
        }
        startBatch();
    }
}
