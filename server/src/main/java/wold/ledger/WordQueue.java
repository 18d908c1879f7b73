package wold.ledger;

import java.nio.ByteBuffer;
import org.agrona.UnsafeApi;

/** An off-heap first-in, first-out sequence of 64-bit words, addressed by offsets that only increase. */
final class WordQueue {
    private static final int PAGE_WORDS = LedgerPagePool.PAGE_BYTES / Long.BYTES;
    private static final int PAGE_SHIFT = Integer.numberOfTrailingZeros(PAGE_WORDS);

    private final LedgerPagePool pool;
    /** A ring, indexed by page number, of the pages from {@code firstPage} up to {@code endPage}. */
    private long[] pageAddresses = new long[2];

    private long firstPage;
    private long endPage;
    private long head;
    private long tail;

    WordQueue(LedgerPagePool pool, long firstOffset) {
        this.pool = pool;
        head = firstOffset;
        tail = firstOffset;
        firstPage = firstOffset >>> PAGE_SHIFT;
        endPage = firstPage;
    }

    long getHead() {
        return head;
    }

    long getTail() {
        return tail;
    }

    /** {@code offset} must be at least the head and below the tail. */
    long getWord(long offset) {
        return UnsafeApi.getLong(getAddress(offset));
    }

    void appendWord(long word) {
        if (tail >>> PAGE_SHIFT == endPage) {
            addPage();
        }
        UnsafeApi.putLong(getAddress(tail++), word);
    }

    void appendWords(ByteBuffer source) {
        while (source.hasRemaining()) {
            appendWord(source.getLong());
        }
    }

    void removeBefore(long newHead) {
        head = newHead;
        freePagesBefore(newHead >>> PAGE_SHIFT);
    }

    void close() {
        head = tail;
        freePagesBefore(endPage);
    }

    private long getAddress(long offset) {
        return pageAddresses[(int) (offset >>> PAGE_SHIFT) & (pageAddresses.length - 1)]
                + (offset & (PAGE_WORDS - 1)) * Long.BYTES;
    }

    private void addPage() {
        if (endPage - firstPage == pageAddresses.length) {
            long[] larger = new long[pageAddresses.length * 2];
            for (long page = firstPage; page < endPage; page++) {
                larger[(int) page & (larger.length - 1)] = pageAddresses[(int) page & (pageAddresses.length - 1)];
            }
            pageAddresses = larger;
        }
        pageAddresses[(int) endPage++ & (pageAddresses.length - 1)] = pool.allocatePage();
    }

    private void freePagesBefore(long page) {
        while (firstPage < Math.min(page, endPage)) {
            pool.freePage(pageAddresses[(int) firstPage++ & (pageAddresses.length - 1)]);
        }
    }
}
