package wold.tools.backup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import wold.item.ShardRanges;
import wold.node.monitoring.ClusterReport;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/** Copies one shard of one table from a snapshot to a data file. Any thread may call it. */
final class ShardExporter {
    /** The JSON of one item can have 18 MB, so only a few pages above this size may be in memory at a time. */
    private static final int SMALL_PAGE_BYTES = 2 << 20;

    private static final int MAX_LARGE_PAGES = 3;

    /** {@code items} are slices of the response. */
    private record Page(List<ByteBuffer> items, @Nullable String nextToken) {}

    private final Semaphore largePagePermits = new Semaphore(MAX_LARGE_PAGES, true);
    private final ClusterClient cluster;
    private final ClusterReport placement;
    private final ShardRanges ranges;
    private final SnapshotLease lease;
    private final Location backupDirectory;
    private final FileCipher cipher;
    private final Throttle throttle;
    private final ProgressReporter progress;

    ShardExporter(
            ClusterClient cluster,
            ClusterReport placement,
            SnapshotLease lease,
            Location backupDirectory,
            FileCipher cipher,
            Throttle throttle,
            ProgressReporter progress) {
        this.cipher = cipher;
        this.cluster = cluster;
        this.placement = placement;
        ranges = placement.createRangeTable();
        this.lease = lease;
        this.backupDirectory = backupDirectory;
        this.throttle = throttle;
        this.progress = progress;
    }

    /** Returns nothing, and leaves no file, if the data shard with the ordinal {@code shard} has no item of the table. */
    Optional<DataFile> exportShard(String tableName, int tableNumber, int shard) {
        // A node reads from its own site's replica, so a follower's node reads from its own store.
        List<ClusterFile.Node> followers = cluster.getNodes().stream()
                .filter(node -> shard >= ranges.getDataShardCount()
                        || placement
                                .followerIds()
                                .get(ranges.getShardOfOrdinal(shard))
                                .contains(node.id()))
                .toList();
        Map<String, Object> request = new HashMap<>(Map.of(
                "Epoch",
                lease.getEpoch(),
                "Nonce",
                lease.getNonce(shard),
                "TableName",
                tableName,
                "TableNumber",
                tableNumber,
                "Shard",
                shard));
        try (var writer =
                new DataFileWriter(backupDirectory, BackupDirectory.getDataFileKey(tableName, shard), cipher)) {
            for (String nextToken; (nextToken = copyPage(request, followers, writer)) != null; ) {
                request.put("NextToken", nextToken);
            }
            return writer.finishFile();
        } catch (IOException exception) {
            throw new UncheckedIOException(
                    "cannot write " + backupDirectory.resolve(BackupDirectory.getDataFileKey(tableName, shard)),
                    exception);
        }
    }

    /** Returns the token of the next page. */
    private @Nullable String copyPage(
            Map<String, Object> request, List<ClusterFile.Node> followers, DataFileWriter writer) throws IOException {
        Map<String, Object> limitedRequest = new HashMap<>(request);
        limitedRequest.put("MaxResponseBytes", SMALL_PAGE_BYTES);
        AdminClient.Response response = cluster.sendRequest("ReadSnapshot", limitedRequest, followers);
        if (!response.getErrorType().equals("LimitExceededException")) {
            return writePage(request, response, writer);
        }
        largePagePermits.acquireUninterruptibly();
        try {
            return writePage(request, cluster.sendRequest("ReadSnapshot", request, followers), writer);
        } finally {
            largePagePermits.release();
        }
    }

    private @Nullable String writePage(
            Map<String, Object> request, AdminClient.Response response, DataFileWriter writer) throws IOException {
        if (!response.isSuccess()) {
            throw new CommandException("cannot read shard %s of table %s: %s"
                    .formatted(request.get("Shard"), request.get("TableName"), response.describeError()));
        }
        throttle.acquireBytes(response.body().length);
        Page page = parsePage(response.body());
        for (ByteBuffer item : page.items()) {
            writer.writeItem(item);
        }
        progress.addItems(page.items().size());
        progress.addBytes(page.items().stream().mapToLong(ByteBuffer::remaining).sum());
        return page.nextToken();
    }

    private static Page parsePage(byte[] body) {
        List<ByteBuffer> items = new ArrayList<>();
        String nextToken = null;
        // In Latin-1, the offset of a character is that of its byte. The items are copied as bytes, and never decoded.
        try (JsonParser parser = JsonFiles.ITEM_MAPPER.createParser(
                new InputStreamReader(new ByteArrayInputStream(body), StandardCharsets.ISO_8859_1))) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "NextToken" -> nextToken = parser.getString();
                    case "Items" -> {
                        while (parser.nextToken() == JsonToken.START_OBJECT) {
                            int startOffset =
                                    (int) parser.currentTokenLocation().getCharOffset();
                            int endOffset = (int)
                                    parser.skipChildren().currentLocation().getCharOffset();
                            items.add(ByteBuffer.wrap(body, startOffset, endOffset - startOffset));
                        }
                    }
                    default -> parser.skipChildren();
                }
            }
        }
        return new Page(items, nextToken);
    }
}
