package wold.simulation.stream;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/** A consumer with the rules of Flink's connector. Its checkpoint has a shard's position only once that has had a record. */
final class FlinkJob {
    static final String USER_AGENT = "Apache Flink 2.0.0 (cc017da) DynamoDb Streams Connector V2 aws-sdk-java/2.59.7";

    private static final String LATEST = "'LATEST'";
    private static final String TRIM_HORIZON = "'TRIM_HORIZON'";

    final List<String> keys = new ArrayList<>();

    private final StreamedTable table;
    private final boolean startsAtLatest;
    private final long startMillis;
    private final Map<String, JsonNode> shardById = new LinkedHashMap<>();
    private final Map<String, String> positionByShardId = new HashMap<>();
    private final Set<String> finishedIds = new HashSet<>();
    private final Map<String, String> iteratorByShardId = new HashMap<>();

    FlinkJob(StreamedTable table, boolean startsAtLatest, long startMillis) {
        this.table = table;
        this.startsAtLatest = startsAtLatest;
        this.startMillis = startMillis;
    }

    void restoreFromCheckpoint() {
        iteratorByShardId.clear();
    }

    void discoverShards() {
        Map<String, JsonNode> listedById = new LinkedHashMap<>();
        table.listShards().forEach(shard -> listedById.put(shard.path("ShardId").asString(), shard));
        listedById.forEach((id, shard) -> {
            if (!startsAtLatest) {
                trackShard(id, shard, TRIM_HORIZON);
            } else if (!shard.path("SequenceNumberRange").has("EndingSequenceNumber")) {
                trackAncestors(id, listedById);
            }
        });
    }

    private void trackAncestors(String id, Map<String, JsonNode> listedById) {
        JsonNode shard = listedById.get(id);
        if (shard != null && !shardById.containsKey(id)) {
            boolean precedesJob = Long.parseLong(id.split("-", -1)[1]) < startMillis;
            trackShard(id, shard, precedesJob ? LATEST : TRIM_HORIZON);
            if (!precedesJob) {
                trackAncestors(getParentId(shard), listedById);
            }
        }
    }

    private void trackShard(String id, JsonNode shard, String position) {
        shardById.putIfAbsent(id, shard);
        positionByShardId.putIfAbsent(id, position);
    }

    /** Reads one page of each unfinished shard whose parent is finished or untracked. */
    void readPages(int limit) {
        shardById.forEach((id, shard) -> {
            String parentId = getParentId(shard);
            if (!finishedIds.contains(id) && (!shardById.containsKey(parentId) || finishedIds.contains(parentId))) {
                readPage(id, limit);
            }
        });
    }

    private void readPage(String id, int limit) {
        JsonNode page = table.readPage(
                iteratorByShardId.computeIfAbsent(
                        id, _ -> table.createIterator(shardById.get(id), positionByShardId.get(id))),
                limit);
        for (JsonNode record : page.required("Records")) {
            keys.add(record.at("/dynamodb/Keys/k/S").asString());
            positionByShardId.put(
                    id, "'AFTER_SEQUENCE_NUMBER','SequenceNumber':" + record.at("/dynamodb/SequenceNumber"));
        }
        if (page.has("NextShardIterator")) {
            iteratorByShardId.put(id, page.path("NextShardIterator").asString());
        } else {
            finishedIds.add(id);
        }
    }

    private static String getParentId(JsonNode shard) {
        return shard.path("ParentShardId").asString("");
    }
}
