package wold.gateway.api.stream;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.ShardRanges;
import wold.item.StreamDefinition;
import wold.item.TableDefinition;
import wold.metadata.StreamSegment;
import wold.transaction.changelog.RecordPosition;

/** DescribeStream. Without a Limit it lists all shards, because some consumers read only the first page. */
public final class DescribeStreamRequest implements Runnable {
    private enum FilterType {
        CHILD_SHARDS
    }

    /** {@code endPosition} is null while the shard is open. */
    private record ListedShard(
            String id,
            Optional<String> parentId,
            long startTimestamp,
            @Nullable RecordPosition endPosition) {}

    private final Call call;
    private final boolean listsSegments;
    private final String arn;
    private final Predicate<StreamDefinition> isRequested;
    private String startShardId = "";
    private int limit = Integer.MAX_VALUE;
    private @Nullable String requestedParentId;

    public DescribeStreamRequest(Call call) {
        this.call = call;
        listsSegments = FlinkDetection.isFlink(call.getUserAgent());
        JsonReader json = call.getJson();
        String requestedArn = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "StreamArn" -> requestedArn = json.readString();
                case "ExclusiveStartShardId" -> startShardId = json.readString();
                case "Limit" -> limit = json.readInt(1, Integer.MAX_VALUE);
                case "ShardFilter" -> readFilter(json);
                default -> throw json.createUnsupportedError();
            }
        }
        arn = Parameters.require(requestedArn, "StreamArn");
        isRequested = StreamNames.parseArn(call, arn);
    }

    @Override
    public void run() {
        call.refreshCatalog(() -> call.getContext().catalog().getStreams().entries().stream()
                .filter(isRequested)
                .findFirst()
                .ifPresentOrElse(
                        this::sendDescription,
                        () -> call.sendResponse(ApiError.RESOURCE_NOT_FOUND.toResponse(
                                "Requested resource not found: Stream: " + arn + " not found"))));
    }

    private void sendDescription(StreamDefinition stream) {
        // This loop's range table can be older than the catalog, and some consumers list the shards only once.
        if (stream.layout().equals(StreamDefinition.Layout.UNBOUNDED)
                || stream.layout().dataShardCount()
                        <= call.getContext().database().getRanges().getDataShardCount()) {
            call.respondWithObject(json -> writeDescription(json, stream));
        } else {
            call.sendResponse(ApiError.INTERNAL.toResponse(
                    "This node has not learned of all shards of the stream yet. Repeat the request"));
        }
    }

    private void readFilter(JsonReader json) {
        json.beginObject();
        FilterType type = null;
        String parentId = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "Type" -> type = json.readEnum(FilterType.values());
                case "ShardId" -> parentId = json.readString();
                default -> throw json.createUnsupportedError();
            }
        }
        Parameters.require(type, "ShardFilter.Type");
        requestedParentId = Parameters.require(parentId, "ShardFilter.ShardId");
    }

    private void writeDescription(JsonGenerator json, StreamDefinition stream) {
        json.writeObjectPropertyStart("StreamDescription")
                .writeStringProperty("StreamArn", StreamNames.formatArn(call, stream))
                .writeStringProperty("StreamLabel", StreamNames.formatLabel(stream))
                .writeStringProperty("StreamStatus", stream.state().name())
                .writeStringProperty("StreamViewType", stream.view().name())
                .writeNumberProperty("CreationRequestDateTime", BigDecimal.valueOf(stream.creationMillis(), 3))
                .writeStringProperty("TableName", stream.table().name())
                .writeNumberProperty(
                        "RetentionSeconds",
                        call.getContext().catalog().getStreams().retentionSeconds());
        long nowTimestamp = call.getContext().database().getStreams().getTimestamp();
        writeTimestamp(json, "CurrentTimestamp", nowTimestamp);
        writeTimestamp(
                json,
                "RetainedTimestamp",
                call.getContext().catalog().getStreams().computeRetainedTimestamp(nowTimestamp));
        writeTimestamp(json, "StartTimestamp", stream.bounds().startTimestamp());
        writeTimestamp(json, "EndTimestamp", stream.bounds().endTimestamp());
        json.writeArrayPropertyStart("KeySchema");
        writeKey(json, stream.table().partitionKey(), "HASH");
        writeKey(json, stream.table().sortKey(), "RANGE");
        json.writeEndArray();
        writeShards(json, stream);
        json.writeEndObject();
    }

    private void writeShards(JsonGenerator json, StreamDefinition stream) {
        List<ListedShard> shards = listShards(stream).stream()
                .filter(shard ->
                        stream.state() != StreamDefinition.State.ENABLING && shard.id.compareTo(startShardId) > 0)
                .filter(shard -> requestedParentId == null || shard.parentId.equals(Optional.of(requestedParentId)))
                .sorted(Comparator.comparing(ListedShard::id))
                .toList();
        json.writeArrayPropertyStart("Shards");
        for (ListedShard shard : shards.subList(0, Math.min(limit, shards.size()))) {
            json.writeStartObject().writeStringProperty("ShardId", shard.id);
            shard.parentId.ifPresent(parentId -> json.writeStringProperty("ParentShardId", parentId));
            json.writeObjectPropertyStart("SequenceNumberRange")
                    .writeStringProperty(
                            "StartingSequenceNumber",
                            StreamNames.formatSequenceNumber(new RecordPosition(shard.startTimestamp, 0)));
            if (shard.endPosition != null) {
                json.writeStringProperty("EndingSequenceNumber", StreamNames.formatSequenceNumber(shard.endPosition));
            }
            json.writeEndObject().writeEndObject();
        }
        json.writeEndArray();
        if (shards.size() > limit) {
            json.writeStringProperty("LastEvaluatedShardId", shards.get(limit - 1).id);
        }
    }

    /** Every split that has closed a stream shard precedes the second segment. */
    private List<ListedShard> listShards(StreamDefinition stream) {
        ShardRanges ranges = call.getContext().database().getRanges();
        List<StreamSegment> segments = listsSegments
                ? call.getContext().catalog().getStreams().listSegments(stream).stream()
                        .filter(segment -> !segment.isPending())
                        .toList()
                : List.of(StreamSegment.createFirst(stream));
        List<ListedShard> shards = new ArrayList<>();
        StreamShard.listLineage(stream.layout(), ranges).forEach((shard, parent) -> {
            long splitTimestamp = shard.findEndTimestamp(stream.layout(), ranges);
            Optional<String> parentId = parent.filter(_ -> segments.getFirst().startTimestamp() == 0)
                    .map(found -> StreamNames.formatShardId(segments.getFirst(), found.encodeNumber()));
            for (int index = 0;
                    index < segments.size() && segments.get(index).startTimestamp() < splitTimestamp;
                    index++) {
                long endTimestamp = index + 1 < segments.size()
                        ? Math.min(splitTimestamp, segments.get(index + 1).startTimestamp())
                        : splitTimestamp;
                String id = StreamNames.formatShardId(segments.get(index), shard.encodeNumber());
                shards.add(new ListedShard(
                        id,
                        parentId,
                        Math.max(
                                segments.get(index).startTimestamp(),
                                shard.findStartTimestamp(stream.layout(), ranges)),
                        findEndPosition(stream, endTimestamp)));
                parentId = Optional.of(id);
            }
        });
        return shards;
    }

    private static @Nullable RecordPosition findEndPosition(StreamDefinition stream, long endTimestamp) {
        if (endTimestamp != Long.MAX_VALUE) {
            return new RecordPosition(endTimestamp, 0);
        }
        return stream.state() == StreamDefinition.State.DISABLED ? StreamNames.getEndingPosition(stream) : null;
    }

    private static void writeTimestamp(JsonGenerator json, String name, long timestamp) {
        if (timestamp != Long.MAX_VALUE) {
            json.writeStringProperty(name, Long.toString(timestamp));
        }
    }

    private static void writeKey(JsonGenerator json, TableDefinition.@Nullable KeyAttribute key, String keyType) {
        if (key != null) {
            json.writeStartObject()
                    .writeStringProperty("AttributeName", key.name())
                    .writeStringProperty("KeyType", keyType)
                    .writeEndObject();
        }
    }
}
