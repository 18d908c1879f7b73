package wold.ledger;

import org.agrona.UnsafeApi;
import wold.runtime.Invariants;

/**
 * An off-heap linear-probing table from a token to the offset of its newest record. Nothing is ever deleted: a slot
 * that points below the queue's head is stale, and the ledger replaces the whole index when it is full.
 */
final class TokenIndex {
    static final long NOT_FOUND = -1;
    private static final int PAGE_SLOTS = LedgerPagePool.PAGE_BYTES / Integer.BYTES;

    private static final int PREFETCHED_RECORD_COUNT = 128;

    private final LedgerPagePool pool;
    private final WordQueue records;
    private final long[] pageAddresses;
    private final int slotCount;
    private final long baseOffset;
    /** A slot holds {@code offset - baseOffset} under this mask and hash bits above it; 0 is an empty slot. */
    private final int offsetMask;

    private int usedSlotCount;
    /** The records before this offset are indexed. */
    private long indexedOffset;
    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSum;

    /** Creates an empty index with room for the queue's {@code recordCount} records and about as many more. */
    TokenIndex(LedgerPagePool pool, WordQueue records, long recordCount) {
        long wordCount = records.getTail() - records.getHead();
        if (wordCount >= Integer.MAX_VALUE / 2) {
            throw Invariants.createViolation("one shard's ledger has wordCount=%d, above the index limit", wordCount);
        }
        this.pool = pool;
        this.records = records;
        pageAddresses = new long[computePageCount(recordCount)];
        for (int page = 0; page < pageAddresses.length; page++) {
            pageAddresses[page] = pool.allocatePage();
            UnsafeApi.setMemory(pageAddresses[page], LedgerPagePool.PAGE_BYTES, (byte) 0);
        }
        slotCount = pageAddresses.length * PAGE_SLOTS;
        baseOffset = records.getHead() - 1;
        offsetMask = (int) Math.min(Integer.MAX_VALUE, Long.highestOneBit(wordCount + PAGE_SLOTS) * 8 - 1);
    }

    /** Returns whether it is time to start its replacement, so that this is complete before the room runs out. */
    boolean isNearlyFull() {
        return usedSlotCount > slotCount * 0.65 || records.getTail() - baseOffset > offsetMask / 4 * 3L;
    }

    /** Returns whether a new index for {@code recordCount} records would take at most half of the pages. */
    boolean isOversized(long recordCount) {
        return pageAddresses.length >= 2 * computePageCount(recordCount);
    }

    private static int computePageCount(long recordCount) {
        return (int) (recordCount * 3 / PAGE_SLOTS) + 1;
    }

    /** Returns whether all {@code recordCount} records of the queue can be indexed. */
    boolean hasRoomForAll(long recordCount) {
        long unindexedWordCount = records.getTail() - Math.max(indexedOffset, records.getHead());
        long maxNewCount = Math.min(recordCount, unindexedWordCount / TokenLedger.HEADER_WORDS);
        return usedSlotCount + maxNewCount < slotCount * 0.85 && records.getTail() - baseOffset <= offsetMask;
    }

    /** Indexes about {@code maxCount} further records, and returns whether none remains. */
    boolean indexRecords(long maxCount) {
        indexedOffset = Math.max(indexedOffset, records.getHead());
        for (long count = 0; count < maxCount && indexedOffset < records.getTail(); count += PREFETCHED_RECORD_COUNT) {
            long endOffset = indexedOffset;
            for (int step = 0; step < PREFETCHED_RECORD_COUNT && endOffset < records.getTail(); step++) {
                prefetchSum += readHomeSlot(records.getWord(endOffset + 1));
                endOffset = TokenLedger.getNextOffset(records, endOffset);
            }
            for (; indexedOffset < endOffset; indexedOffset = TokenLedger.getNextOffset(records, indexedOffset)) {
                indexRecord(indexedOffset);
            }
        }
        return indexedOffset == records.getTail();
    }

    long findOffset(long tokenHigh, long tokenLow) {
        return readOffset(findSlotIndex(tokenHigh, tokenLow, getHomeIndex(tokenLow)));
    }

    private long readOffset(int index) {
        int slot = UnsafeApi.getInt(getSlotAddress(index));
        return slot == 0 ? NOT_FOUND : baseOffset + (slot & offsetMask);
    }

    /** Points the token of the record at {@code offset} to that record. */
    private void indexRecord(long offset) {
        long tokenLow = records.getWord(offset + 1);
        long tokenHigh = records.getWord(offset);
        int index = findSlotIndex(tokenHigh, tokenLow, getHomeIndex(tokenLow));
        long address = getSlotAddress(index);
        usedSlotCount++;
        UnsafeApi.putInt(address, ((int) tokenLow & ~offsetMask) | (int) (offset - baseOffset));
    }

    int getPageCount() {
        return pageAddresses.length;
    }

    int readHomeSlot(long tokenLow) {
        return UnsafeApi.getInt(getSlotAddress(getHomeIndex(tokenLow)));
    }

    void close() {
        for (long address : pageAddresses) {
            pool.freePage(address);
        }
    }

    private int getHomeIndex(long tokenLow) {
        return (int) (((tokenLow >>> Integer.SIZE) * slotCount) >>> Integer.SIZE);
    }

    private long getSlotAddress(int index) {
        return pageAddresses[index / PAGE_SLOTS] + (long) (index % PAGE_SLOTS) * Integer.BYTES;
    }

    /** Returns the index of the token's next live slot, or else of the empty slot that ends its probe sequence. */
    private int findSlotIndex(long tokenHigh, long tokenLow, int startIndex) {
        int index = startIndex;
        while (true) {
            int slot = UnsafeApi.getInt(getSlotAddress(index));
            if (slot == 0) {
                return index;
            }
            long offset = baseOffset + (slot & offsetMask);
            if (((slot ^ (int) tokenLow) & ~offsetMask) == 0
                    && offset >= records.getHead()
                    && records.getWord(offset) == tokenHigh
                    && records.getWord(offset + 1) == tokenLow) {
                return index;
            }
            index = getNextIndex(index);
        }
    }

    private int getNextIndex(int index) {
        return index + 1 == slotCount ? 0 : index + 1;
    }
}
