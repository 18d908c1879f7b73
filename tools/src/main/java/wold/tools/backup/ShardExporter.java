package wold.tools.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.json.JsonMapper;
import wold.node.monitoring.ClusterReport;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.CommandException;

/** Copies one shard of one table from a snapshot to a data file. Any thread may call it. */
record ShardExporter(
        ClusterClient cluster,
        ClusterReport placement,
        int epoch,
        Path backupDirectory,
        Throttle throttle,
        ProgressReporter progress) {
    /** {@code items} are slices of the response. */
    private record Page(List<ByteBuffer> items, @Nullable String nextToken) {}

    /** Returns nothing, and leaves no file, if the shard has no item of the table. */
    Optional<DataFile> exportShard(String tableName, int shard) {
        List<ClusterFile.Node> followers = cluster.getNodes().stream()
                .filter(node -> placement.followerIds().get(shard).contains(node.id()))
                .toList();
        Map<String, Object> request = new HashMap<>(Map.of("Epoch", epoch, "TableName", tableName, "Shard", shard));
        Page page = readPage(request, followers);
        if (page.items().isEmpty() && page.nextToken() == null) {
            return Optional.empty();
        }
        String key = BackupDirectory.getDataFileKey(tableName, shard);
        try (var writer = new DataFileWriter(backupDirectory, key)) {
            while (true) {
                for (ByteBuffer item : page.items()) {
                    writer.writeItem(item);
                }
                progress.addItems(page.items().size());
                if (page.nextToken() == null) {
                    return Optional.of(writer.finishFile());
                }
                request.put("NextToken", page.nextToken());
                page = readPage(request, followers);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + backupDirectory.resolve(key), exception);
        }
    }

    /** A node reads from its own site's replica, so a follower's node reads from its own store. */
    private Page readPage(Map<String, Object> request, List<ClusterFile.Node> followers) {
        AdminClient.Response response = cluster.sendRequest("ReadSnapshot", request, followers);
        if (!response.isSuccess()) {
            throw new CommandException("cannot read shard %s of table %s: %s"
                    .formatted(request.get("Shard"), request.get("TableName"), response.describeError()));
        }
        throttle.acquireBytes(response.body().length);
        return parsePage(response.body());
    }

    private static Page parsePage(byte[] body) {
        List<ByteBuffer> items = new ArrayList<>();
        String nextToken = null;
        try (JsonParser parser = JsonMapper.shared().createParser(body)) {
            parser.nextToken();
            for (String name = parser.nextName(); name != null; name = parser.nextName()) {
                parser.nextToken();
                switch (name) {
                    case "NextToken" -> nextToken = parser.getString();
                    case "Items" -> {
                        while (parser.nextToken() == JsonToken.START_OBJECT) {
                            int startOffset =
                                    (int) parser.currentTokenLocation().getByteOffset();
                            int endOffset = (int)
                                    parser.skipChildren().currentLocation().getByteOffset();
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
