package wold.simulation.workload;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.SimulatedCluster.ANY_MACHINE;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import wold.history.Event;
import wold.history.ItemState;
import wold.item.Digest;
import wold.item.KeySchema;
import wold.item.ShardRanges;
import wold.item.TableDefinition;
import wold.runtime.KeyRange;
import wold.simulation.ItemModel;
import wold.simulation.RecordingClient;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulationFailure;
import wold.simulation.fault.SplitDriver;
import wold.transaction.backup.SnapshotClient;
import wold.transaction.backup.SnapshotResult;
import wold.transaction.backup.SnapshotResult.Failure;

/**
 * Takes one snapshot after another through random nodes, and records each complete one in the history. It abandons some,
 * so the next can start only after their leases have ended.
 */
public final class SnapshotWorkload {
    private static final int FINAL_LEASE_MILLIS = 60_000;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final RecordingClient client;
    private final TableDefinition table;
    private int backupCount;
    private int runningClientCount;
    private boolean active = true;

    public SnapshotWorkload(SimulatedCluster cluster, RecordingClient client, TableDefinition table) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.client = client;
        this.table = table;
    }

    /** Starts no client, one, or two that compete. */
    public void startClients() {
        startClients(scheduler.drawElement(List.of(0, 0, 0, 0, 1, 1, 1, 2)));
    }

    public void startClients(int clientCount) {
        runningClientCount = clientCount;
        for (int index = 0; index < runningClientCount; index++) {
            scheduleNextBackup();
        }
    }

    public void stopClients() {
        active = false;
    }

    /** After the faults have stopped, a snapshot must succeed whatever the earlier ones left behind. */
    public void takeFinalSnapshot() {
        scheduler.runUntil(
                SimulatedCluster.LIVENESS_TIMEOUT_NANOS, () -> runningClientCount == 0, () -> "a snapshot did not end");
        if (backupCount > 0) {
            cluster.<Boolean>awaitResult(
                    () -> "no snapshot completed",
                    callback -> cluster.<Boolean>repeatCall(
                            ANY_MACHINE,
                            (_, onEnd) -> new Backup(FINAL_LEASE_MILLIS, onEnd).createSnapshot(),
                            Boolean::booleanValue,
                            callback));
        }
    }

    private void scheduleNextBackup() {
        scheduler.scheduleTask(scheduler.drawLogUniform(MILLISECOND, SECOND), () -> {
            if (active) {
                new Backup((int) scheduler.drawLogUniform(1_000, 8_000), _ -> scheduleNextBackup()).createSnapshot();
            } else {
                runningClientCount--;
            }
        });
    }

    private final class Backup {
        private final Digest token = RecordingClient.computeDigest("snapshot-" + ++backupCount);
        private final long startNanos = scheduler.getNanos();
        private ShardRanges ranges = cluster.ranges;
        private final Map<String, ItemState> states = new LinkedHashMap<>();
        private final int leaseMillis;
        private final Consumer<Boolean> onEnd;
        private long createdNanos;
        private int epoch;
        private List<Long> nonces = List.of();
        private ShardRanges creatorRanges = cluster.ranges;

        /** {@code onEnd} gets whether every shard was read. */
        Backup(int leaseMillis, Consumer<Boolean> onEnd) {
            this.leaseMillis = leaseMillis;
            this.onEnd = onEnd;
        }

        void createSnapshot() {
            repeatCall(
                    (snapshots, answer) -> snapshots.createSnapshot(token, leaseMillis, result -> {
                        creatorRanges = SplitDriver.findNewestRanges(cluster);
                        answer.accept(result);
                    }),
                    result -> {
                        if (result instanceof SnapshotResult.Created created) {
                            createdNanos = scheduler.getNanos();
                            epoch = created.epoch();
                            ranges = creatorRanges;
                            fetchNonces();
                        } else {
                            abortSnapshot(result);
                        }
                    });
        }

        private void fetchNonces() {
            repeatCall((snapshots, answer) -> snapshots.describeSnapshot(token, answer), result -> {
                nonces = ((SnapshotResult.Described) result).cutNonces();
                if (nonces.size() < ranges.getDataShardCount()) {
                    // The lease has ended, and another snapshot or a split has followed.
                    abortSnapshot(Failure.CLOSED);
                } else {
                    readShard(0);
                }
            });
        }

        private void readShard(int shard) {
            if (shard == ranges.getDataShardCount()) {
                client.model
                        .getNames(ItemModel.createTableRange(table.id()))
                        .values()
                        .forEach(name -> states.putIfAbsent(name, ItemState.ABSENT));
                client.events.add(new Event.Snapshot(startNanos, createdNanos, states));
                scheduler.recordEvent("snapshot.completed", states);
                onEnd.accept(true);
            } else if (active && scheduler.drawChance(0.03)) {
                scheduler.recordEvent("snapshot.abandoned", epoch);
                onEnd.accept(false);
            } else {
                readPage(shard, createKeyRange(shard).start());
            }
        }

        private void readPage(int shard, byte[] startKey) {
            var range = new KeyRange(startKey, createKeyRange(shard).end());
            int maxRows = (int) scheduler.drawLogUniform(1, 100);
            repeatCall(
                    (snapshots, answer) -> snapshots.readPage(epoch, nonces.get(shard), range, maxRows, answer),
                    result -> {
                        if (!(result instanceof SnapshotResult.Page page)) {
                            abortSnapshot(result);
                            return;
                        }
                        page.items().forEach(item -> addItem(range, item));
                        if (page.nextKey() != null) {
                            readPage(shard, page.nextKey());
                        } else {
                            repeatCall(
                                    (snapshots, answer) -> snapshots.releaseShards(token, shard, 1, answer),
                                    _ -> readShard(shard + 1));
                        }
                    });
        }

        private KeyRange createKeyRange(int ordinal) {
            return ranges.getRange(ranges.getShardOfOrdinal(ordinal)).createKeyRange(table.id());
        }

        private void addItem(KeyRange range, byte[] item) {
            var schema = new KeySchema(table);
            String name = client.model.getNames(range).get(schema.encodeKey(schema.extractKeyAttributes(item)));
            if (name == null || states.put(name, ItemModel.decodeItem(item)) != null) {
                throw new SimulationFailure(
                        "snapshot epoch=" + epoch + " returned key=" + name + " twice or outside its page");
            }
        }

        private void abortSnapshot(SnapshotResult cause) {
            if (cause != Failure.BUSY && cause != Failure.CLOSED) {
                throw new SimulationFailure("snapshot epoch=" + epoch + " failed with result=" + cause);
            }
            scheduler.recordEvent("snapshot." + cause, epoch);
            repeatCall(
                    (snapshots, answer) -> snapshots.releaseShards(token, 0, snapshots.getShardCount(), answer),
                    _ -> onEnd.accept(false));
        }
    }

    private void repeatCall(
            BiConsumer<SnapshotClient, Consumer<SnapshotResult>> call, Consumer<SnapshotResult> callback) {
        cluster.<SnapshotResult>repeatCall(
                ANY_MACHINE,
                (loop, onResult) -> loop.<SnapshotResult>startCall(
                        answer ->
                                call.accept(loop.getNodeLoop().getTransactions().getSnapshots(), answer),
                        Failure.UNAVAILABLE,
                        onResult),
                result -> result != Failure.UNAVAILABLE,
                callback);
    }
}
