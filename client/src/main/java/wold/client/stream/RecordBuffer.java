package wold.client.stream;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import software.amazon.awssdk.core.exception.SdkClientException;

/**
 * Limits the JSON of the records that a reader has not delivered. The reader needs a page of every shard before it can deliver any, so a
 * record beyond the limit keeps only its identity, and is read again for its delivery. One thread at a time calls it.
 */
final class RecordBuffer {
    private final long maxBytes;
    private long retainedBytes;
    private int entryCount;

    /** An undelivered record. Unless {@code hasJson}, {@code record} has only its identity. */
    static final class Entry {
        final int jsonLength;
        private final ShardCursor source;
        private StreamRecord record;
        private boolean hasJson;

        private Entry(ShardCursor source, StreamRecord record) {
            this.source = source;
            this.record = record;
            jsonLength = record.getJson().length;
        }

        StreamRecord getRecord() {
            return record;
        }
    }

    RecordBuffer(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    int getEntryCount() {
        return entryCount;
    }

    Entry addRecord(ShardCursor source, StreamRecord record) {
        entryCount++;
        var entry = new Entry(source, record);
        if (retainedBytes + entry.jsonLength <= maxBytes) {
            retainJson(entry, record);
        } else {
            entry.record = record.withoutJson();
        }
        return entry;
    }

    /** Requires that {@link #loadEntries} has succeeded for {@code entry}. */
    void removeEntry(Entry entry) {
        entryCount--;
        retainedBytes -= entry.jsonLength;
    }

    /** Reads the missing JSON of {@code entries}, which are in the order of their shards. Returns false if a replica does not have a record yet. */
    boolean loadEntries(List<Entry> entries) throws InterruptedException {
        Map<ShardCursor, Map<String, Entry>> missingBySource = new LinkedHashMap<>();
        for (Entry entry : entries) {
            if (!entry.hasJson) {
                missingBySource
                        .computeIfAbsent(entry.source, source -> new LinkedHashMap<>())
                        .put(entry.record.sequenceNumber, entry);
            }
        }
        for (Map<String, Entry> entryBySequenceNumber : missingBySource.values()) {
            while (!entryBySequenceNumber.isEmpty()) {
                if (!loadPage(entryBySequenceNumber)) {
                    return false;
                }
            }
        }
        return true;
    }

    private boolean loadPage(Map<String, Entry> entryBySequenceNumber) throws InterruptedException {
        Entry first = entryBySequenceNumber.values().iterator().next();
        List<StreamRecord> records =
                first.source.rereadRecords(first.record.sequenceNumber, entryBySequenceNumber.size());
        for (StreamRecord record : records) {
            Entry entry = entryBySequenceNumber.get(record.sequenceNumber);
            if (entry != null && entry.record.transactionId.equals(record.transactionId)) {
                entryBySequenceNumber.remove(record.sequenceNumber);
                retainJson(entry, record);
            }
        }
        if (!first.hasJson && !records.isEmpty()) {
            throw SdkClientException.create("the stream of table " + first.record.getTableName()
                    + " no longer has the record with sequenceNumber=" + first.record.sequenceNumber);
        }
        return first.hasJson;
    }

    private void retainJson(Entry entry, StreamRecord record) {
        entry.record = record;
        entry.hasJson = true;
        retainedBytes += entry.jsonLength;
    }
}
