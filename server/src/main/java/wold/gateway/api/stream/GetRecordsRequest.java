package wold.gateway.api.stream;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.StreamDefinition;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.transaction.changelog.ChangeRecord;
import wold.transaction.changelog.PageBuilder;
import wold.transaction.changelog.RecordPage;

/** GetRecords. Beyond DynamoDB's members, a record names its transaction, and a page has a resolved timestamp, and one request can read several shards. */
public final class GetRecordsRequest implements Runnable {
    /** With a last row of the largest record, a page stays near DynamoDB's 1 MB. */
    private static final int READ_BYTES_PER_RECORD = 200;

    private static final int MAX_ITERATOR_COUNT = 16;

    /** Once a response's records exceed it, its other pages have at most one. */
    private static final int MAX_RESPONSE_BYTES = 2 << 20;

    /** One iterator of the request. */
    private record Source(ShardIterator iterator, StreamDefinition stream) {}

    private final Call call;
    private final List<Source> sources;
    private final boolean isBatch;
    private final boolean isFlinkRequest;
    private final Map<Integer, RecordPage> pageByIndex = new TreeMap<>();
    private int limit = PageBuilder.MAX_RECORD_COUNT;
    private long responseBytes;

    public GetRecordsRequest(Call call) {
        this.call = call;
        isFlinkRequest = FlinkDetection.isFlink(call.getUserAgent());
        JsonReader json = call.getJson();
        String text = null;
        List<String> texts = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "ShardIterator" -> text = json.readString();
                case "ShardIterators" -> texts = Parameters.readList(json, MAX_ITERATOR_COUNT, JsonReader::readString);
                case "Limit" -> limit = json.readInt(1, Integer.MAX_VALUE);
                default -> throw json.createUnsupportedError();
            }
        }
        isBatch = texts != null;
        if (isBatch && text != null) {
            throw new ValidationException("ShardIterator and ShardIterators cannot be combined");
        }
        List<ShardIterator> iterators = (texts != null ? texts : List.of(Parameters.require(text, "ShardIterator")))
                .stream().map(ShardIterator::parseText).toList();
        if (limit > PageBuilder.MAX_RECORD_COUNT) {
            throw new ApiException(
                    ApiError.LIMIT_EXCEEDED,
                    "GetRecords was called with a value of more than 1000 for the limit parameter");
        }
        sources = iterators.stream()
                .map(iterator -> new Source(iterator, resolveStream(call, iterator)))
                .toList();
    }

    private static StreamDefinition resolveStream(Call call, ShardIterator iterator) {
        if (iterator.isExpired(getTimestamp(call))) {
            throw new ApiException(ApiError.EXPIRED_ITERATOR, "The provided iterator exceeds the maximum age allowed");
        }

        StreamDefinition stream = call.getContext()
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
        if (liveTable == null || liveTable.id() != stream.table().id()) {
            call.getAccessRecord().enableLogging();
        }
        return stream;
    }

    @Override
    public void run() {
        var streamCall = new StreamCall(call);
        int maxBytes = Math.min(limit * READ_BYTES_PER_RECORD, MAX_RESPONSE_BYTES / sources.size());
        for (int index = 0; index < sources.size(); index++) {
            int pageIndex = index;
            readPage(streamCall, sources.get(index), maxBytes, page -> addPage(streamCall, pageIndex, page));
        }
    }

    private void readPage(StreamCall streamCall, Source source, int maxBytes, Consumer<RecordPage> onPage) {
        long segmentTimestamp = source.iterator.segmentTimestamp();
        new ShardRead(streamCall, source.iterator)
                .readPage(
                        limit,
                        maxBytes,
                        isFlinkRequest || segmentTimestamp > 0
                                ? page -> new SegmentRead(streamCall, source.stream, segmentTimestamp)
                                        .limitPage(page, onPage)
                                : onPage);
    }

    private void addPage(StreamCall streamCall, int index, RecordPage fullPage) {
        RecordPage page = responseBytes > MAX_RESPONSE_BYTES ? fullPage.withFirstRecordOnly() : fullPage;
        long pageBytes =
                page.records().stream().mapToLong(ChangeRecord::estimateBytes).sum();
        if (!streamCall.tryAddBytes(pageBytes)) {
            return;
        }
        pageByIndex.put(index, page);
        responseBytes += pageBytes;
        if (pageByIndex.size() == sources.size()) {
            call.respondWithObject(isBatch ? this::writePages : json -> writePage(json, sources.getFirst(), page));
        }
    }

    private void writePages(JsonGenerator json) {
        json.writeArrayPropertyStart("Pages");
        pageByIndex.forEach((index, page) -> {
            writePage(json.writeStartObject(), sources.get(index), page);
            json.writeEndObject();
        });
        json.writeEndArray();
    }

    private static long getTimestamp(Call call) {
        return call.getContext().database().getStreams().getTimestamp();
    }

    private void writePage(JsonGenerator json, Source source, RecordPage page) {
        ShardIterator iterator = source.iterator;
        StreamDefinition stream = source.stream;
        var writer = new RecordWriter(
                json, stream, iterator.shard(), call.getContext().tables().getRegion());
        json.writeArrayPropertyStart("Records");
        page.records().forEach(stream.hasAllTables() ? writer::writeArchiveRecord : writer::writeRecord);
        json.writeEndArray()
                .writeStringProperty("ResolvedTimestamp", Long.toString(page.resolvedTimestamp()))
                .writeBooleanProperty("HasMoreRecords", page.hasMore());
        // Some consumers discard the page that ends a shard, so that one is empty.
        if (!page.isLast() || !page.records().isEmpty()) {
            json.writeStringProperty(
                    "NextShardIterator",
                    iterator.withCursor(page.nextCursor(), getTimestamp(call)).formatText());
        }
    }
}
