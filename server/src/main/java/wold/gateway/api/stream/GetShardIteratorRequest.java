package wold.gateway.api.stream;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.StreamDefinition;
import wold.item.ValidationException;
import wold.transaction.changelog.RecordPosition;
import wold.transaction.changelog.StreamCursor;
import wold.transaction.client.Database;

/** GetShardIterator. */
public final class GetShardIteratorRequest implements Runnable {
    /** A client's clock may be this far ahead of the node's. */
    private static final long MAX_CLOCK_LEAD_MILLIS = 1_000;

    /** No node's timestamps lag those of another by this much. */
    private static final long MAX_TIMESTAMP_LEAD_MICROS = 60_000_000;

    private enum Type {
        TRIM_HORIZON,
        LATEST,
        AT_SEQUENCE_NUMBER,
        AFTER_SEQUENCE_NUMBER,
        AT_TIMESTAMP,
        /** Precedes every record with at least that commit timestamp. Some with lower ones can follow too. */
        AT_COMMIT_TIMESTAMP
    }

    private final Call call;
    private final Type type;
    private final boolean isFlinkRequest;

    /**
     * After TrimmedDataAccessException from this operation, Flink never reads the shard again. From GetRecords, it logs the gap and continues at the
     * oldest record, so it gets the error there. The Kinesis adapter recovers only from this operation's, so no answer suits both.
     */
    private final boolean defersExpiryError;

    private final StreamDefinition stream;
    private final ShardIterator iterator;
    private @Nullable String sequenceNumber;
    private @Nullable String commitTimestamp;
    private @Nullable Double epochSeconds;

    public GetShardIteratorRequest(Call call) {
        this.call = call;
        isFlinkRequest = FlinkDetection.isFlink(call.getUserAgent());
        defersExpiryError = FlinkDetection.mayBeFlink(call.getUserAgent());
        JsonReader json = call.getJson();
        String arn = null;
        String shardId = null;
        Type requestedType = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "StreamArn" -> arn = json.readString();
                case "ShardId" -> shardId = json.readString();
                case "ShardIteratorType" -> requestedType = json.readEnum(Type.values());
                case "SequenceNumber" -> sequenceNumber = json.readString();
                case "CommitTimestamp" -> commitTimestamp = json.readString();
                case "Timestamp" -> epochSeconds = json.readEpochSeconds();
                default -> throw json.createUnsupportedError();
            }
        }
        type = Parameters.require(requestedType, "ShardIteratorType");
        shardId = Parameters.require(shardId, "ShardId");
        StreamCursor cursor = createCursor();
        stream = call.getContext().catalog().getStreams().entries().stream()
                .filter(StreamNames.parseArn(call, Parameters.require(arn, "StreamArn")))
                .findFirst()
                .orElseThrow(GetShardIteratorRequest::createMissingStreamError);
        Database database = call.getContext().database();
        StreamNames.ShardId id = StreamNames.parseShardId(stream, shardId);
        var segmentStart = new RecordPosition(id.segmentTimestamp(), 0);

        iterator = new ShardIterator(
                stream.id(),
                stream.creationMillis(),
                id.shard(),
                new StreamCursor(cursor.position().max(segmentStart), cursor.skipsExpired(), cursor.minWallMillis()),
                database.getStreams().getTimestamp(),
                id.segmentTimestamp());
    }

    static ApiException createMissingStreamError() {
        return new ApiException(ApiError.RESOURCE_NOT_FOUND, "Requested resource not found: Stream does not exist");
    }

    @Override
    public void run() {
        if (isShardKnown()) {
            createIterator();
            return;
        }
        // Another node may have listed the child of a recent split.
        call.refreshCatalog(() -> {
            if (isShardKnown()) {
                createIterator();
            } else {
                call.sendResponse(
                        ApiError.RESOURCE_NOT_FOUND.toResponse("Requested resource not found: Shard does not exist"));
            }
        });
    }

    private boolean isShardKnown() {
        return StreamShard.decodeNumber(iterator.shard())
                .isListed(stream.layout(), call.getContext().database().getRanges());
    }

    private void createIterator() {
        var streamCall = new StreamCall(call);
        var read = new ShardRead(streamCall, iterator);
        var splitPosition = new RecordPosition(
                StreamShard.decodeNumber(iterator.shard())
                        .findEndTimestamp(
                                stream.layout(), call.getContext().database().getRanges()),
                0);
        // Some consumers skip a closed shard that has no record at its EndingSequenceNumber.
        Consumer<RecordPosition> selectRecord =
                position -> respondWithCursor(new StreamCursor(position.getPredecessor(), true, 0));
        Runnable selectLatest = () -> read.findLastPosition(position -> respondWithCursor(new StreamCursor(position)));
        if (type == Type.LATEST && isFlinkRequest && splitPosition.equals(RecordPosition.END)) {
            // Flink's checkpoint stays LATEST until the shard's first record, but it starts a child at TRIM_HORIZON.
            new SegmentRead(streamCall, stream, iterator.segmentTimestamp())
                    .closeSegment(this::respondWithCursor, selectLatest);
        } else if (type == Type.LATEST) {
            selectLatest.run();
        } else if (type == Type.AT_SEQUENCE_NUMBER
                && stream.state() == StreamDefinition.State.DISABLED
                && parseSequenceNumber().equals(StreamNames.getEndingPosition(stream))) {
            read.findLastPosition(selectRecord);
        } else if (type == Type.AT_SEQUENCE_NUMBER
                && !splitPosition.equals(RecordPosition.END)
                && parseSequenceNumber().equals(splitPosition)) {
            read.findLastPositionBefore(splitPosition, selectRecord);
        } else {
            read.checkCursor(!defersExpiryError, this::checkPosition);
        }
    }

    /** An iterator that is ahead of the cluster would silently skip the records up to its position. */
    private void checkPosition(long resolvedTimestamp) {
        long nowTimestamp = Math.max(
                resolvedTimestamp, call.getContext().database().getStreams().getTimestamp());
        if (iterator.cursor().position().timestamp() - nowTimestamp > MAX_TIMESTAMP_LEAD_MICROS) {
            call.sendResponse(ApiError.VALIDATION.toResponse(
                    "The SequenceNumber or CommitTimestamp is ahead of this cluster's timestamp " + nowTimestamp));
        } else {
            respondWithCursor(iterator.cursor());
        }
    }

    private void respondWithCursor(StreamCursor cursor) {
        call.respondWithObject(json -> json.writeStringProperty(
                "ShardIterator",
                iterator.withCursor(cursor, iterator.issueTimestamp()).formatText()));
    }

    private StreamCursor createCursor() {
        checkAllowed(
                "SequenceNumber",
                sequenceNumber,
                type == Type.AT_SEQUENCE_NUMBER || type == Type.AFTER_SEQUENCE_NUMBER);
        checkAllowed("Timestamp", epochSeconds, type == Type.AT_TIMESTAMP);
        checkAllowed("CommitTimestamp", commitTimestamp, type == Type.AT_COMMIT_TIMESTAMP);
        return switch (type) {
            case TRIM_HORIZON, LATEST -> StreamCursor.OLDEST;
            case AFTER_SEQUENCE_NUMBER -> new StreamCursor(parseSequenceNumber());
            case AT_SEQUENCE_NUMBER -> new StreamCursor(parseSequenceNumber().getPredecessor());
            case AT_TIMESTAMP -> new StreamCursor(RecordPosition.START, true, getWallMillis());
            case AT_COMMIT_TIMESTAMP -> {
                String digits = Parameters.require(commitTimestamp, "CommitTimestamp");

                yield new StreamCursor(new RecordPosition(StreamNames.parseTimestamp("CommitTimestamp", digits), 0));
            }
        };
    }

    private RecordPosition parseSequenceNumber() {
        return StreamNames.parseSequenceNumber(Parameters.require(sequenceNumber, "SequenceNumber"));
    }

    private long getWallMillis() {
        long wallMillis = epochSeconds == null ? 0 : Math.round(epochSeconds * 1000);
        if (wallMillis <= 0) {
            throw ValidationException.createForParameter(
                    "Valid timestamp must be provided when the iterator type is AT_TIMESTAMP");
        }
        long ownMillis = call.getContext().loop().clock().getWallMillis();
        // Records are dated by the sites' median, which this node's clock can lag.
        long nowMillis = Math.max(ownMillis, call.getContext().catalog().getMedianWallMillis(wallMillis));
        if (wallMillis > nowMillis + MAX_CLOCK_LEAD_MILLIS) {
            throw ValidationException.createForParameter(
                    "Timestamp parameter cannot be greater than the current timestamp");
        }
        return wallMillis;
    }

    private static void checkAllowed(String name, @Nullable Object value, boolean isAllowed) {
        if (value != null && !isAllowed) {
            throw ValidationException.createForParameter(name + " should not be passed for this iterator type");
        }
    }
}
