package wold.catalog;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.item.StreamDefinition;
import wold.item.TableDefinition;
import wold.item.TableDefinition.State;
import wold.metadata.ClusterMap;
import wold.metadata.DeletedTables;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.distribution.CoalescingQueue;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MetadataClient;
import wold.transaction.client.Database;
import wold.transaction.protocol.Result;

/** Finishes a deletion, undeletion, purge or change of a stream that the cluster map has started: on every shard, and then in the map. */
public final class TableTransitions {
    private final ControlContext context;
    private final Database database;
    private final MetadataClient metadata;
    private final Map<Integer, CoalescingQueue> queueByTableId = new HashMap<>();
    private final CoalescingQueue replacementQueue = new CoalescingQueue(this::runReplacements);

    public TableTransitions(ControlContext context, Database database, MetadataClient metadata) {
        this.context = context;
        this.database = database;
        this.metadata = metadata;
    }

    /** Answers UNAVAILABLE if no shard answers for the update timeout. Several nodes may run it for one table. */
    void finishTransition(int tableId, Consumer<MapStatus> callback) {
        queueByTableId
                .computeIfAbsent(tableId, _ -> new CoalescingQueue(onDone -> runTransition(tableId, onDone)))
                .requestRun(status -> {
                    queueByTableId.computeIfPresent(tableId, (_, queue) -> queue.isIdle() ? null : queue);
                    callback.accept(status);
                });
    }

    /** Activates all replacing tables in one step. The controller later disables the streams of the replaced tables. */
    void finishReplacements(Consumer<MapStatus> callback) {
        replacementQueue.requestRun(callback);
    }

    /** Runs {@link #finishTransition} for all tables at once. */
    void finishTransitions(List<Integer> tableIds, Consumer<MapStatus> callback) {
        runForAll(tableIds, this::finishTransition, callback);
    }

    /** After the fence, no gateway uses a replaced table, or confirms the resend of a write that the restore has reverted. */
    private void runReplacements(Consumer<MapStatus> callback) {
        ClusterMap map = context.getMap();
        List<TableDefinition> tables = map.tables().values().stream()
                .filter(table -> table.state() == State.REPLACING)
                .toList();
        if (tables.isEmpty()) {
            callback.accept(MapStatus.OK);
            return;
        }
        var completion = new MapCommand.CompleteReplacements(
                tables.stream().map(TableDefinition::computeUuid).toList());
        Runnable fenceShards = () -> new ShardBroadcast(
                        context,
                        (shard, onResult) -> database.fenceMap(map.version(), shard, onResult),
                        continueIfOk(() -> sendCommand(completion, callback), callback))
                .startRequests();
        runForAll(
                tables, (table, onDone) -> prepareReplacement(map, table, onDone), continueIfOk(fenceShards, callback));
    }

    /** Opens the stream of {@code table}, if any, and hides the tables that had its name. */
    private void prepareReplacement(ClusterMap map, TableDefinition table, Consumer<MapStatus> callback) {
        List<TableDefinition> predecessors = map.deletedTables().entries().stream()
                .map(DeletedTables.Entry::table)
                .filter(deleted -> deleted.name().equals(table.name()))
                .toList();
        Runnable hidePredecessors = () -> runForAll(
                predecessors,
                (deleted, onDone) -> new ShardBroadcast(
                                context,
                                repeatForEachId(
                                        deleted,
                                        (storageId, shard, onResult) -> database.setTableHidden(
                                                storageId, true, map.version(), shard, onResult)),
                                onDone)
                        .startRequests(),
                callback);
        StreamDefinition stream = findChangingStream(map, table.id());
        if (stream == null) {
            hidePredecessors.run();
        } else {
            new StreamTransition(
                            context, database.getStreams(), metadata, stream, continueIfOk(hidePredecessors, callback))
                    .startRounds();
        }
    }

    private static @Nullable StreamDefinition findChangingStream(ClusterMap map, int tableId) {
        return map.streams().entries().stream()
                .filter(candidate -> candidate.table().id() == tableId && candidate.isChanging())
                .findFirst()
                .orElse(null);
    }

    private static Consumer<MapStatus> continueIfOk(Runnable nextStep, Consumer<MapStatus> onFailure) {
        return status -> {
            if (status == MapStatus.OK) {
                nextStep.run();
            } else {
                onFailure.accept(status);
            }
        };
    }

    private void sendCommand(MapCommand command, Consumer<MapStatus> callback) {
        metadata.sendCommand(null, command, result -> callback.accept(result.status()));
    }

    /** Runs {@code action} for all inputs at once. Answers OK, or one of the failures. */
    private static <T> void runForAll(
            List<T> inputs, BiConsumer<T, Consumer<MapStatus>> action, Consumer<MapStatus> callback) {
        List<MapStatus> statuses = new ArrayList<>();
        Consumer<MapStatus> addStatus = status -> {
            statuses.add(status);
            if (statuses.size() > inputs.size()) {
                callback.accept(statuses.stream()
                        .filter(other -> other != MapStatus.OK)
                        .findFirst()
                        .orElse(MapStatus.OK));
            }
        };
        inputs.forEach(input -> action.accept(input, addStatus));
        addStatus.accept(MapStatus.OK);
    }

    Database getDatabase() {
        return database;
    }

    long getTimestamp() {
        return database.getStreams().getTimestamp();
    }

    private void runTransition(int tableId, Consumer<MapStatus> callback) {
        ClusterMap map = context.getMap();
        TableDefinition table = map.tables().values().stream()
                .filter(candidate -> candidate.id() == tableId && !candidate.isActive())
                .findFirst()
                .orElse(null);
        TableDefinition purgedTable = map.deletedTables().entries().stream()
                .filter(entry -> entry.table().id() == tableId && !entry.isRetained())
                .map(DeletedTables.Entry::table)
                .findFirst()
                .orElse(null);
        StreamDefinition stream = findChangingStream(map, tableId);
        if (table != null && table.state() == State.REPLACING) {
            finishReplacements(callback);
        } else if (stream != null) {
            new StreamTransition(
                            context,
                            database.getStreams(),
                            metadata,
                            stream,
                            continueIfOk(() -> runTransition(tableId, callback), callback))
                    .startRounds();
        } else if (table != null) {
            broadcastRequest(
                    repeatForEachId(
                            table,
                            table.state() == State.PURGING
                                    ? database::dropTable
                                    : (storageId, shard, onResult) -> database.setTableHidden(
                                            storageId,
                                            table.state() == State.DELETING,
                                            map.version(),
                                            shard,
                                            onResult)),
                    new MapCommand.CompleteTransition(table.name(), table.computeUuid(), table.state()),
                    callback);
        } else if (purgedTable != null) {
            broadcastRequest(
                    repeatForEachId(purgedTable, database::dropTable), new MapCommand.CompletePurge(tableId), callback);
        } else {
            callback.accept(MapStatus.OK);
        }
    }

    private interface StorageRequest {
        void sendRequest(int storageId, int shard, Consumer<Result> onResult);
    }

    private static BiConsumer<Integer, Consumer<Result>> repeatForEachId(
            TableDefinition table, StorageRequest request) {
        return (shard, onResult) -> sendForEachId(table, request, shard, onResult);
    }

    /** Passes on Committed only if {@code shard} answers that for the table and for each global index. */
    private static void sendForEachId(
            TableDefinition table, StorageRequest request, int shard, Consumer<Result> onResult) {
        List<Integer> storageIds = table.listStorageIds();
        List<Result> results = new ArrayList<>();
        storageIds.forEach(storageId -> request.sendRequest(storageId, shard, result -> {
            results.add(result);
            if (results.size() == storageIds.size()) {
                onResult.accept(results.stream()
                        .filter(answer -> !(answer instanceof Result.Committed))
                        .findFirst()
                        .orElse(result));
            }
        }));
    }

    private void broadcastRequest(
            BiConsumer<Integer, Consumer<Result>> request, MapCommand completion, Consumer<MapStatus> callback) {
        new ShardBroadcast(context, request, continueIfOk(() -> sendCommand(completion, callback), callback))
                .startRequests();
    }
}
