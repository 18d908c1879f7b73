package wold.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/** An array by shard that threads share. Its elements start as 0, and it grows without moving them. */
public final class GrowingLongArray {
    private static final int PAGE_BITS = 8;
    private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
    private static final VarHandle ELEMENT = MethodHandles.arrayElementVarHandle(long[].class);

    private volatile long[][] pages = {};

    public long getValue(int index) {
        long[][] currentPages = pages;
        return index >> PAGE_BITS < currentPages.length
                ? (long) ELEMENT.getAcquire(currentPages[index >> PAGE_BITS], index & PAGE_MASK)
                : 0;
    }

    public void setValue(int index, long value) {
        ELEMENT.setRelease(getPage(index), index & PAGE_MASK, value);
    }

    /** Atomically replaces a lower element with {@code value}. */
    public void raiseValue(int index, long value) {
        long current = getValue(index);
        while (current < value && !ELEMENT.compareAndSet(getPage(index), index & PAGE_MASK, current, value)) {
            current = getValue(index);
        }
    }

    private long[] getPage(int index) {
        if (index >> PAGE_BITS >= pages.length) {
            addPages((index >> PAGE_BITS) + 1);
        }
        return pages[index >> PAGE_BITS];
    }

    private synchronized void addPages(int pageCount) {
        long[][] newPages = Arrays.copyOf(pages, Math.max(pageCount, pages.length));
        for (int index = pages.length; index < pageCount; index++) {
            newPages[index] = new long[PAGE_MASK + 1];
        }
        pages = newPages;
    }
}
