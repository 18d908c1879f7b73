package wold.gateway.api.stream;

import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.StreamDefinition;
import wold.item.TableDefinition;
import wold.transaction.changelog.RecordPage;

/** GetRecords. Beyond DynamoDB's members, a record names its transaction, and a page has a resolved timestamp. */
public final class GetRecordsRequest implements Runnable {
    private static final int MAX_RECORD_COUNT = 1000;

    /** With a last row of the largest record, a page stays near DynamoDB's 1 MB. */
    private static final int READ_BYTES_PER_RECORD = 200;

    private final Call call;
    private final ShardIterator iterator;
    private final StreamDefinition stream;
    private int limit = MAX_RECORD_COUNT;

    public GetRecordsRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        String text = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "ShardIterator" -> text = json.readString();
                case "Limit" -> limit = json.readInt(1, Integer.MAX_VALUE);
                default -> throw json.createUnsupportedError();
            }
        }
        iterator = ShardIterator.parseText(Parameters.require(text, "ShardIterator"));
        if (limit > MAX_RECORD_COUNT) {
            throw new ApiException(
                    ApiError.LIMIT_EXCEEDED,
                    "GetRecords was called with a value of more than 1000 for the limit parameter");
        }
        if (iterator.isExpired(getTimestamp())) {
            throw new ApiException(ApiError.EXPIRED_ITERATOR, "The provided iterator exceeds the maximum age allowed");
        }

        stream = call.getContext()
                .catalog()
                .getStreams()
                .findStream(iterator.streamId())
                .filter(found -> found.creationMillis() == iterator.creationMillis())
                .orElseThrow(GetShardIteratorRequest::createMissingStreamError);
        // Any key can present an iterator, so its table is checked like a named one.
        StreamNames.authorizeTable(call, stream.table().name());
        TableDefinition liveTable =
                call.getContext().catalog().getTable(stream.table().name());
        // A stream outlives its table, and with it the setting of the access log.
        if (stream.hasAllTables()
                ? call.getContext().catalog().getTables().stream()
                        .anyMatch(table -> table.options().logsAccess())
                : liveTable == null || liveTable.id() != stream.table().id()) {
            call.getAccessRecord().enableLogging();
        }
    }

    @Override
    public void run() {
        iterator.readPage(
                call,
                limit,
                limit * READ_BYTES_PER_RECORD,
                page -> call.respondWithObject(json -> writePage(json, page)));
    }

    private long getTimestamp() {
        return call.getContext().database().getStreams().getTimestamp();
    }

    private void writePage(JsonGenerator json, RecordPage page) {
        var writer = new RecordWriter(
                json, stream, iterator.shard(), call.getContext().tables().getRegion());
        json.writeArrayPropertyStart("Records");
        page.records().forEach(stream.hasAllTables() ? writer::writeArchiveRecord : writer::writeRecord);
        json.writeEndArray()
                .writeStringProperty("ResolvedTimestamp", Long.toString(page.resolvedTimestamp()))
                .writeBooleanProperty("HasMoreRecords", page.hasMore());
        // A shard ends only once DescribeStream reports that too.
        if (!page.isLast()
                || (stream.state() != StreamDefinition.State.DISABLED
                        && !iterator.hasPublishedEnd(
                                call.getContext().database().getRanges()))) {
            json.writeStringProperty(
                    "NextShardIterator",
                    iterator.withCursor(page.nextCursor(), getTimestamp()).formatText());
        }
    }
}
