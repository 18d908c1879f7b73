package wold.metadata.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.DecodingException;
import wold.item.ConflictMode;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterMapCodec;
import wold.metadata.MapCommand;
import wold.metadata.MapCommandCodec;
import wold.metadata.MapRequest;
import wold.metadata.MapResult;
import wold.metadata.MapSections;
import wold.metadata.MapStatus;
import wold.metadata.Requester;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.transaction.client.Database;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Result;

/** Reads the map, which is one item of the metadata group, and sends commands to that group's leader. */
public final class MetadataClient {
    static final KeySchema SCHEMA = new KeySchema(new TableDefinition(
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
    static final byte[] KEY = SCHEMA.encodeKey(Items.encode(Map.of("id", ITEM_ID)));
    static final long MAX_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private final ControlContext context;
    private final Database database;
    private final CoalescingQueue readQueue = new CoalescingQueue(this::startRead);

    private final CommandWindow commandWindow;
    private final Runnable onRefreshed;

    public MetadataClient(ControlContext context, Database database, Runnable onRefreshed) {
        this.onRefreshed = onRefreshed;
        this.context = context;
        this.database = database;
        commandWindow = new CommandWindow(context);
    }

    /** Brings the cache up to date with a read that starts after this call. */
    public void refreshMap(Consumer<MapStatus> callback) {
        readQueue.requestRun(callback);
    }

    /** Repeats a command without effect until the cache has been current once. Its reply has only the changed sections. */
    public void confirmMap() {
        context.scheduleWithJitter(
                MAX_RETRY_DELAY_NANOS
                        + context.settings()
                                .getMapIntervalNanos(
                                        context.getTopology().getNodes().size()),
                () -> {
                    if (!context.cache().wasRefreshed()) {
                        sendCommand(null, new MapCommand.RecordCall(), result -> {
                            if (result.status() == MapStatus.OK) {
                                context.cache().recordRefresh();
                            }
                            confirmMap();
                        });
                    }
                });
    }

    /** Returns the write that replaces the stored map, whatever its version. */
    public static ItemChange createReplacement(ClusterMap map) {
        return new ItemChange(KEY, true, encodeItem(map.version(), ClusterMapCodec.encode(map)));
    }

    /** Returns the range that has only the map's item. */
    public static KeyRange createMapRange() {
        return new KeyRange(KEY, KeyRange.getSuccessor(KEY));
    }

    public static ClusterMap decodeItem(byte[] item) {
        return ClusterMapCodec.decode(Items.getBinary(item, "map"));
    }

    static byte[] encodeItem(long version, byte[] encodedMap) {
        return Items.encode(Map.of("id", ITEM_ID, "version", version, "map", encodedMap));
    }

    /** Has the leader execute {@code command}. Unless the result is UNAVAILABLE or THROTTLED, the cache then has its map or a later one. */
    public void sendCommand(@Nullable Requester requester, MapCommand command, Consumer<MapResult> callback) {
        if (requester == null) {
            startRequest(null, command, callback);
        } else {
            commandWindow.submitCommand(
                    TimeUnit.MILLISECONDS.toNanos(Math.max(0, database.getClusterMillis() - requester.arrivalMillis())),
                    onResult -> startRequest(requester, command, onResult),
                    callback);
        }
    }

    private void startRequest(@Nullable Requester requester, MapCommand command, Consumer<MapResult> callback) {
        MapSections knownSections = context.cache().getSections();
        var request = new MapRequest(context.loop().random().nextLong(), requester, command, knownSections.hashes());
        transmitRequest(
                MapCommandCodec.encodeRequest(request),
                knownSections,
                context.getNanos() + context.settings().updateTimeoutNanos(),
                callback);
    }

    private void transmitRequest(
            byte[] request, MapSections knownSections, long deadlineNanos, Consumer<MapResult> callback) {
        database.sendMapCommand(request, result -> {
            if (result instanceof Result.Written reply) {
                var reader = new ByteReader(Objects.requireNonNull(reply.newItem()));
                MapResult mapResult = MapCommandCodec.readResult(reader);
                context.cache()
                        .offerMap(
                                reader.readVarlong(),
                                Objects.requireNonNull(
                                        MapSections.readFrom(reader).assembleMap(knownSections)));
                callback.accept(mapResult);
            } else if (context.getNanos() < deadlineNanos) {
                context.scheduleWithJitter(
                        MAX_RETRY_DELAY_NANOS, () -> transmitRequest(request, knownSections, deadlineNanos, callback));
            } else {
                callback.accept(MapResult.UNAVAILABLE);
            }
        });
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
                onRefreshed.run();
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
}
