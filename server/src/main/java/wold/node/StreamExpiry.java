package wold.node;

import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import wold.catalog.Catalog;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.Streams;
import wold.storage.engine.SeriesFiles;
import wold.transaction.changelog.StreamShards;

/** Expires a node's stream records. It needs no log entry, so it also frees a disk that accepts none. */
final class StreamExpiry {
    private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private final Catalog catalog;
    private final StreamShards shards;
    private final SeriesFiles files;
    private final Consumer<MapCommand> sendCommand;
    private long nextRunNanos = Long.MIN_VALUE;

    StreamExpiry(Catalog catalog, StreamShards shards, SeriesFiles files, Consumer<MapCommand> sendCommand) {
        this.sendCommand = sendCommand;
        this.catalog = catalog;
        this.shards = shards;
        this.files = files;
    }

    void tick(long nowNanos) {
        if (nowNanos < nextRunNanos
                || (files.getFileBytes() == 0 && catalog.getStreams().entries().isEmpty())) {
            return;
        }
        nextRunNanos = nowNanos + INTERVAL_NANOS;
        long nowTimestamp = shards.getTimestamp();
        // The cached map of a starting or isolated node may lack a longer retention.
        catalog.refresh(status -> {
            if (status == MapStatus.OK) {
                Streams streams = catalog.getStreams();
                files.expireRows(streams.computeExpiryTimestamp(nowTimestamp));
                // A recovery restarts the retention, and an earlier release has raised it without a record in the map.
                if (files.getExpiryTimestamp() > streams.computeRetainedTimestamp(shards.getTimestamp())) {
                    sendCommand.accept(new MapCommand.RecordStreamExpiry(files.getExpiryTimestamp()));
                }
            }
        });
    }
}
