package wold.tools.archive;

import java.util.HashMap;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import wold.time.TimestampClock;
import wold.tools.backup.ClusterClient;

/** A response of DescribeArchive. */
record ArchiveDescription(JsonNode json) {
    static ArchiveDescription fetchDescription(ClusterClient cluster) {
        return new ArchiveDescription(cluster.callOperation("DescribeArchive", Map.of()));
    }

    long getTimestamp() {
        return json.path("CurrentTimestamp").asLong();
    }

    int getDeletionCount() {
        return json.path("DeletionCount").asInt();
    }

    long getWallMillis() {
        return json.path("CurrentMillis").asLong();
    }

    /** Returns an empty string unless the cluster has a continuous backup. */
    String getStreamArn() {
        return json.path("StreamArn").asString("");
    }

    /** Returns whether the cluster records for this archive, and has neither been rolled back before {@code timestamp} nor recovered since. */
    boolean hasHistory(String archiveId, String streamArn, long timestamp) {
        return json.path("ArchiveId").asString("").equals(archiveId)
                && getStreamArn().equals(streamArn)
                && json.path("StreamStatus").asString().equals("ENABLED")
                && json.path("ArchivedTimestamp").asLong() >= timestamp
                && TimestampClock.getGeneration(getTimestamp()) == TimestampClock.getGeneration(timestamp);
    }

    /** Valid for a period whose earlier writes had all committed before this description. */
    Period.Header createPeriodHeader() {
        return new Period.Header(getStreamArn(), json.path("NextTableNumber").asInt());
    }

    /** Returns a mutable request of UpdateArchive for the described stream. */
    Map<String, Object> createUpdate(String action) {
        return new HashMap<>(
                Map.of("Action", action, "ArchiveId", json.path("ArchiveId"), "StreamId", json.path("StreamId")));
    }
}
