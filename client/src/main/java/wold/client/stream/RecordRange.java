package wold.client.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import software.amazon.awssdk.core.exception.SdkClientException;

/** Consecutive undelivered records of one shard, which a reader has passed without keeping them. One thread at a time calls it. */
final class RecordRange {
    private static final long MAX_JSON_BYTES = 4 << 20;

    final ShardCursor source;
    private final String tableName;
    private final String firstSequenceNumber;
    private int recordCount;
    private long jsonBytes;
    private long minCommitTimestamp = Long.MAX_VALUE;

    /** A recovery can give a sequence number to another record. */
    private long checksum;

    /** Creates an empty range, to which {@code first} must be added next. */
    RecordRange(ShardCursor source, StreamRecord first) {
        this.source = source;
        tableName = first.getTableName();
        firstSequenceNumber = first.sequenceNumber;
    }

    /** {@code record} must directly follow the range in its shard. */
    void addRecord(StreamRecord record) {
        recordCount++;
        jsonBytes += record.getJson().length;
        minCommitTimestamp = Math.min(minCommitTimestamp, record.commitTimestamp);
        checksum = updateChecksum(checksum, record);
    }

    boolean isFull(int maxRecordCount) {
        return recordCount >= maxRecordCount || jsonBytes >= MAX_JSON_BYTES;
    }

    long getJsonBytes() {
        return jsonBytes;
    }

    long getMinCommitTimestamp() {
        return minCommitTimestamp;
    }

    /** Reads the records again. Returns nothing if a replica does not have all of them yet. */
    Optional<List<StreamRecord>> fetchRecords() throws InterruptedException {
        List<StreamRecord> records = new ArrayList<>(source.rereadRecords(firstSequenceNumber, recordCount));
        while (!records.isEmpty() && records.size() < recordCount) {
            List<StreamRecord> page = source.rereadRecordsAfter(
                    records.get(records.size() - 1).sequenceNumber, recordCount - records.size());
            if (page.isEmpty()) {
                break;
            }
            records.addAll(page);
        }
        if (records.size() < recordCount) {
            return Optional.empty();
        }
        long actualChecksum = 0;
        for (StreamRecord record : records) {
            actualChecksum = updateChecksum(actualChecksum, record);
        }
        if (actualChecksum != checksum) {
            throw SdkClientException.create("the stream of table " + tableName + " no longer has the same "
                    + recordCount + " records from sequenceNumber=" + firstSequenceNumber);
        }
        return Optional.of(records);
    }

    private static long updateChecksum(long previous, StreamRecord record) {
        long multiplier = 0x9E3779B97F4A7C15L;
        return ((previous * multiplier + record.sequenceNumber.hashCode()) * multiplier
                                + record.transactionId.hashCode())
                        * multiplier
                + record.commitTimestamp;
    }
}
