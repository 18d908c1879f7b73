package wold.client.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/** Reads one shard's pages from a commit timestamp on, and replaces an iterator that has expired. One thread at a time calls it. */
final class ShardCursor {
    /** The limit of GetRecords. */
    static final int MAX_PAGE_LIMIT = 1000;

    private final TableStream stream;
    private final String shardId;
    private final long startTimestamp;
    private @Nullable String iterator;
    private @Nullable String lastSequenceNumber;

    ShardCursor(TableStream stream, String shardId, long startTimestamp) {
        this.stream = stream;
        this.shardId = shardId;
        this.startTimestamp = startTimestamp;
    }

    /** Reads a page of up to {@code limit} records for each cursor, in one request. A failure advances no cursor. */
    static List<ShardPage> readPages(List<ShardCursor> cursors, int limit, ResponseBudget.Reservation reservation)
            throws InterruptedException {
        List<ShardPage> pages;
        try {
            pages = requestPages(cursors, limit, reservation);
        } catch (AwsServiceException e) {
            if (!"ExpiredIteratorException".equals(e.awsErrorDetails().errorCode())) {
                throw e;
            }
            cursors.forEach(cursor -> cursor.iterator = null);
            pages = requestPages(cursors, limit, reservation);
        }
        for (int index = 0; index < cursors.size(); index++) {
            cursors.get(index).advancePast(pages.get(index));
        }
        return pages;
    }

    /** Returns up to {@code count} records from {@code sequenceNumber} on. Any thread may call it. */
    List<StreamRecord> rereadRecords(String sequenceNumber, int count) throws InterruptedException {
        return rereadPage("AT_SEQUENCE_NUMBER", sequenceNumber, count);
    }

    /** Like {@link #rereadRecords}, but without the record with {@code sequenceNumber}. */
    List<StreamRecord> rereadRecordsAfter(String sequenceNumber, int count) throws InterruptedException {
        return rereadPage("AFTER_SEQUENCE_NUMBER", sequenceNumber, count);
    }

    private List<StreamRecord> rereadPage(String iteratorType, String sequenceNumber, int count)
            throws InterruptedException {
        var cursor = new ShardCursor(stream, shardId, startTimestamp);
        cursor.iterator = stream.createIterator(shardId, iteratorType, Map.of("SequenceNumber", sequenceNumber));
        return requestPages(List.of(cursor), Math.min(count, MAX_PAGE_LIMIT), ResponseBudget.openUnlimited())
                .get(0)
                .records();
    }

    private static List<ShardPage> requestPages(
            List<ShardCursor> cursors, int limit, ResponseBudget.Reservation reservation) throws InterruptedException {
        List<String> iterators = new ArrayList<>();
        for (ShardCursor cursor : cursors) {
            iterators.add(cursor.iterator == null ? cursor.createIterator() : cursor.iterator);
        }
        return ShardPage.parseResponse(
                cursors.stream().map(cursor -> cursor.stream.tableName()).toList(),
                cursors.get(0)
                        .stream
                        .connection()
                        .callOperation("GetRecords", Map.of("ShardIterators", iterators, "Limit", limit), reservation));
    }

    private void advancePast(ShardPage page) {
        iterator = page.nextIterator();
        lastSequenceNumber = page.records().isEmpty()
                ? lastSequenceNumber
                : page.records().get(page.records().size() - 1).sequenceNumber;
    }

    /** Returns the cursors that continue this ended shard; none if its stream is disabled. */
    List<ShardCursor> openChildren() throws InterruptedException {
        TableStream current = stream.listChildIds(shardId).isEmpty()
                ? TableStream.describeKnownStream(stream.connection(), stream.arn())
                : stream;
        return current.listChildIds(shardId).stream()
                .map(childId -> new ShardCursor(current, childId, startTimestamp))
                .toList();
    }

    private String createIterator() throws InterruptedException {
        return lastSequenceNumber == null
                ? stream.createIterator(
                        shardId, "AT_COMMIT_TIMESTAMP", Map.of("CommitTimestamp", Long.toString(startTimestamp)))
                : stream.createIterator(shardId, "AFTER_SEQUENCE_NUMBER", Map.of("SequenceNumber", lastSequenceNumber));
    }
}
