package wold.catalog;

import java.util.function.Consumer;
import wold.item.StreamDefinition;
import wold.item.StreamDefinition.Bounds;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.distribution.ControlContext;
import wold.metadata.distribution.MetadataClient;
import wold.time.TimestampClock;
import wold.transaction.changelog.StreamRequest;
import wold.transaction.changelog.StreamShards;
import wold.transaction.protocol.Command;

/**
 * Opens or closes a stream on every shard, and then in the map. The first round opens it, and finds a timestamp above every
 * transaction that voted before. The second round raises each shard to that timestamp, so that all later writes lie above it.
 */
final class StreamTransition {
    private final ControlContext context;
    private final StreamShards shards;
    private final MetadataClient metadata;
    private final StreamDefinition stream;
    private final Consumer<MapStatus> callback;

    StreamTransition(
            ControlContext context,
            StreamShards shards,
            MetadataClient metadata,
            StreamDefinition stream,
            Consumer<MapStatus> callback) {
        this.context = context;
        this.shards = shards;
        this.metadata = metadata;
        this.stream = stream;
        this.callback = callback;
    }

    void startRounds() {
        boolean isNewTable = StreamChanges.findCreatingTable(context.getMap(), stream) != null;
        runRound(true, TimestampClock.NO_TIMESTAMP, first -> {
            if (isNewTable) {
                completeTransition(new Bounds(TimestampClock.NO_TIMESTAMP, Long.MAX_VALUE, Long.MAX_VALUE));
                return;
            }
            runRound(
                    stream.isOpen(),
                    first.maxLastTimestamp(),
                    second -> completeTransition(
                            stream.isOpen()
                                    ? new Bounds(first.maxLastTimestamp(), Long.MAX_VALUE, Long.MAX_VALUE)
                                    : new Bounds(
                                            stream.bounds().startTimestamp(),
                                            second.minChangeTimestamp(),
                                            second.maxLastTimestamp())));
        });
    }

    private void runRound(boolean isOpen, long minTimestamp, Consumer<TimestampRounds.Round> onFinished) {
        var request = new StreamRequest.Change(
                new Command.SetStream(stream.id(), stream.table().id(), stream.view(), isOpen, minTimestamp));
        new TimestampRounds(context, shards, callback).runRound(request, onFinished);
    }

    private void completeTransition(Bounds bounds) {
        metadata.sendCommand(
                null,
                new MapCommand.CompleteStream(stream.id(), stream.state(), bounds),
                result -> callback.accept(result.status()));
    }
}
