package wold.ledger;

import org.agrona.UnsafeApi;

/**
 * An off-heap multimap from a token's nonzero fingerprint to the numbers of segments. The fingerprint alone selects the
 * bucket, so a table is resized without reading a record.
 *
 * <p>A bucket is one cache line: ten fingerprints, the low 16 bits of their segment numbers, and those of the newest segment
 * that has overflowed into the next bucket. A slot is free once its segment is discarded.
 */
final class FingerprintTable {
    static final long NOT_FOUND = -1;

    /** A table is swept once per this many new segments, so a ledger may have 65,536 less this many. */
    private static final int SWEEP_SEGMENT_COUNT = 8192;

    private static final int BUCKET_BYTES = 64;
    private static final int BUCKET_SLOTS = 10;
    private static final int TAGS_OFFSET = BUCKET_SLOTS * Integer.BYTES;
    private static final int OVERFLOW_OFFSET = TAGS_OFFSET + BUCKET_SLOTS * Short.BYTES;
    private static final int OVERFLOW_FLAG_OFFSET = OVERFLOW_OFFSET + Short.BYTES;
    /** An insertion starts at the slot that was written last, which may be its duplicate. The next slot is usually the oldest. */
    private static final int LAST_SLOT_OFFSET = OVERFLOW_FLAG_OFFSET + 1;

    private static final int TAG_MASK = 0xFFFF;
    private static final int PAGE_BUCKETS = LedgerPagePool.PAGE_BYTES / BUCKET_BYTES;

    static final int PAGE_SLOTS = PAGE_BUCKETS * BUCKET_SLOTS;

    private final LedgerPagePool pool;
    private final SegmentQueue segments;
    private final long[] pageAddresses;
    private final int bucketCount;
    private int sweptBucket;

    FingerprintTable(LedgerPagePool pool, SegmentQueue segments, int pageCount) {
        this.pool = pool;
        this.segments = segments;
        pageAddresses = new long[pageCount];
        for (int page = 0; page < pageCount; page++) {
            pageAddresses[page] = pool.allocatePage();
            UnsafeApi.setMemory(pageAddresses[page], LedgerPagePool.PAGE_BYTES, (byte) 0);
        }
        bucketCount = pageCount * PAGE_BUCKETS;
    }

    int getPageCount() {
        return pageAddresses.length;
    }

    /** Reads the first two buckets of the probe sequence. */
    int prefetchBuckets(int fingerprint) {
        int bucket = getHomeBucket(fingerprint);
        return UnsafeApi.getInt(getAddress(bucket)) + UnsafeApi.getInt(getAddress(getNextBucket(bucket)));
    }

    /** The table must have more slots than the segments have records. */
    void addEntry(int fingerprint, int segmentNumber) {
        int tag = segmentNumber & TAG_MASK;
        int firstNumber = (int) segments.getFirstNumber();
        int segmentCount = segments.getCount();
        for (int bucket = getHomeBucket(fingerprint); ; bucket = getNextBucket(bucket)) {
            long address = getAddress(bucket);
            int slot = UnsafeApi.getByte(address + LAST_SLOT_OFFSET);
            for (int count = 0; count < BUCKET_SLOTS; count++, slot = (slot + 1) % BUCKET_SLOTS) {
                int storedFingerprint = getFingerprint(address, slot);
                int storedTag = getTag(address, slot);
                if (storedFingerprint == 0
                        || ((storedTag - firstNumber) & TAG_MASK) >= segmentCount
                        || (storedFingerprint == fingerprint && storedTag == tag)) {
                    setSlot(address, slot, fingerprint, tag);
                    UnsafeApi.putByte(address + LAST_SLOT_OFFSET, (byte) slot);
                    return;
                }
            }
            if (!hasOverflow(address) || getRank(tag) > getRank(UnsafeApi.getShort(address + OVERFLOW_OFFSET))) {
                UnsafeApi.putShort(address + OVERFLOW_OFFSET, (short) tag);
                UnsafeApi.putByte(address + OVERFLOW_FLAG_OFFSET, (byte) 1);
            }
        }
    }

    /** Returns the highest number below {@code endNumber} of a segment that has {@code fingerprint}. */
    long findSegment(int fingerprint, long endNumber) {
        long foundNumber = NOT_FOUND;
        int bucket = getHomeBucket(fingerprint);
        for (int count = 0; count < bucketCount; count++, bucket = getNextBucket(bucket)) {
            long address = getAddress(bucket);
            for (int slot = 0; slot < BUCKET_SLOTS; slot++) {
                if (getFingerprint(address, slot) == fingerprint) {
                    long number = segments.getFirstNumber() + getRank(getTag(address, slot));
                    foundNumber = number < endNumber ? Math.max(foundNumber, number) : foundNumber;
                }
            }
            if (!hasOverflow(address)) {
                break;
            }
        }
        return foundNumber;
    }

    void copyPage(int page, FingerprintTable target) {
        for (int bucket = page * PAGE_BUCKETS; bucket < (page + 1) * PAGE_BUCKETS; bucket++) {
            long address = getAddress(bucket);
            for (int slot = 0; slot < BUCKET_SLOTS; slot++) {
                if (getFingerprint(address, slot) != 0 && isLive(getTag(address, slot))) {
                    target.addEntry(getFingerprint(address, slot), getTag(address, slot));
                }
            }
        }
    }

    /** Must be called for each new segment. It clears the tags of discarded segments before their numbers recur. */
    void sweepBuckets() {
        for (int count = Math.ceilDiv(bucketCount, SWEEP_SEGMENT_COUNT); count > 0; count--) {
            sweptBucket = getNextBucket(sweptBucket);
            long address = getAddress(sweptBucket);
            for (int slot = 0; slot < BUCKET_SLOTS; slot++) {
                if (!isLive(getTag(address, slot))) {
                    setSlot(address, slot, 0, 0);
                }
            }
            if (!hasOverflow(address)) {
                UnsafeApi.putByte(address + OVERFLOW_FLAG_OFFSET, (byte) 0);
            }
        }
    }

    void close() {
        for (long address : pageAddresses) {
            pool.freePage(address);
        }
    }

    private boolean hasOverflow(long address) {
        return UnsafeApi.getByte(address + OVERFLOW_FLAG_OFFSET) != 0
                && isLive(UnsafeApi.getShort(address + OVERFLOW_OFFSET));
    }

    private boolean isLive(int tag) {
        return getRank(tag) < segments.getCount();
    }

    /** Returns how many segments precede the one with {@code tag}. */
    private int getRank(int tag) {
        return (tag - (int) segments.getFirstNumber()) & TAG_MASK;
    }

    private static int getFingerprint(long address, int slot) {
        return UnsafeApi.getInt(address + (long) slot * Integer.BYTES);
    }

    private static int getTag(long address, int slot) {
        return UnsafeApi.getShort(address + TAGS_OFFSET + (long) slot * Short.BYTES) & TAG_MASK;
    }

    private static void setSlot(long address, int slot, int fingerprint, int tag) {
        UnsafeApi.putInt(address + (long) slot * Integer.BYTES, fingerprint);
        UnsafeApi.putShort(address + TAGS_OFFSET + (long) slot * Short.BYTES, (short) tag);
    }

    private int getHomeBucket(int fingerprint) {
        return (int) ((Integer.toUnsignedLong(fingerprint) * bucketCount) >>> Integer.SIZE);
    }

    private int getNextBucket(int bucket) {
        return bucket + 1 == bucketCount ? 0 : bucket + 1;
    }

    private long getAddress(int bucket) {
        return pageAddresses[bucket / PAGE_BUCKETS] + (long) (bucket % PAGE_BUCKETS) * BUCKET_BYTES;
    }
}
