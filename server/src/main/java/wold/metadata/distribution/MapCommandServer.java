package wold.metadata.distribution;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import wold.codec.ByteWriter;
import wold.metadata.ClusterMap;
import wold.metadata.MapChange;
import wold.metadata.MapCommandCodec;
import wold.metadata.MapRequest;

/** Passes each command to the {@link MapWriter} once, and answers every transmission with the sections that its sender lacks. */
public final class MapCommandServer {
    private final ControlContext context;
    private final MapWriter writer;
    private final BiFunction<ClusterMap, MapRequest, MapChange.Outcome> executeCommand;
    private final Map<Long, List<Consumer<byte[]>>> callbacksByRequestId = new HashMap<>();

    public MapCommandServer(
            ControlContext context,
            MapWriter writer,
            BiFunction<ClusterMap, MapRequest, MapChange.Outcome> executeCommand) {
        this.context = context;
        this.writer = writer;
        this.executeCommand = executeCommand;
    }

    /** A transmission that arrives after the answer is recognized by {@link ExecutedCalls}. */
    public void handleRequest(byte[] encodedRequest, Consumer<byte[]> callback) {
        MapRequest request = MapCommandCodec.decodeRequest(encodedRequest);
        List<Consumer<byte[]>> callbacks = callbacksByRequestId.computeIfAbsent(request.id(), _ -> new ArrayList<>());
        callbacks.add(callback);
        if (callbacks.size() == 1) {
            writer.enqueueUpdate(request, map -> executeCommand.apply(map, request), result -> {
                callbacksByRequestId.remove(request.id());
                var reply = new ByteWriter(256);
                MapCommandCodec.writeResult(reply, result);
                context.cache().getEncodedMap(request.sectionHashes()).writeTo(reply);
                callbacks.forEach(waiter -> waiter.accept(reply.toByteArray()));
            });
        }
    }
}
