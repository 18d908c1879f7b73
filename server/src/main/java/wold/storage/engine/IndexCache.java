package wold.storage.engine;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/**
 * The index pages of recently used sections, off the heap. A new page replaces the least recently used of a few
 * pseudorandom slots. Any thread but a loop may call it.
 */
final class IndexCache {
    private static final int CANDIDATE_COUNT = 8;
    private static final int SECTION_INDEX_BITS = 28;

    private final FileFormat format;
    private final MemorySegment pages;
    private final int slotCount;

    /** For each slot, the id of its page (0 for none) and then the {@link #useCount} of its last use. */
    private final long[] slotStates;

    private final SplittableRandom random = new SplittableRandom(0);
    private long useCount;

    IndexCache(FileFormat format, LongFunction<MemorySegment> allocator, long budgetBytes) {
        this.format = format;
        this.slotCount = Math.clamp(budgetBytes / format.pageBytes, 1, 1 << 26);
        this.pages = allocator.apply((long) slotCount * format.pageBytes);
        this.slotStates = new long[2 * slotCount];
    }

    /** Returns false only if no key or collection prefix of the section has {@code hash}. May read the disk. */
    boolean mayContain(SortedFile file, int sectionIndex, long hash) {
        synchronized (this) {
            long offset = findPage(file, sectionIndex);
            if (offset >= 0) {
                return file.format.matchesFilter(pages, offset, hash);
            }
        }
        byte[] page = new byte[format.pageBytes];
        loadPage(file, sectionIndex, page);
        return file.format.matchesFilter(MemorySegment.ofArray(page), 0, hash);
    }

    /** Fills the part of {@code page} that follows the filter. May read the disk. */
    void copyEntries(SortedFile file, int sectionIndex, byte[] page) {
        synchronized (this) {
            long offset = findPage(file, sectionIndex);
            if (offset >= 0) {
                int start = file.format.getEntryOffset(0);
                MemorySegment.copy(pages, ValueLayout.JAVA_BYTE, offset + start, page, start, page.length - start);
                return;
            }
        }
        loadPage(file, sectionIndex, page);
    }

    /** Returns the slot, for {@link SortedFile#cacheSlots}. */
    synchronized int insertPage(long fileNumber, int sectionIndex, byte[] page) {
        int firstSlot = random.nextInt(slotCount);
        int slot = firstSlot;
        for (int i = 1; i < CANDIDATE_COUNT; i++) {
            int candidate = (firstSlot + i) % slotCount;
            if (slotStates[2 * candidate + 1] < slotStates[2 * slot + 1]) {
                slot = candidate;
            }
        }
        slotStates[2 * slot] = createPageId(fileNumber, sectionIndex);
        slotStates[2 * slot + 1] = ++useCount;
        MemorySegment.copy(page, 0, pages, ValueLayout.JAVA_BYTE, (long) slot * page.length, page.length);
        return slot;
    }

    synchronized void evictFile(SortedFile file) {
        for (int i = 0; i < file.getSectionCount(); i++) {
            if (findPage(file, i) >= 0) {
                Arrays.fill(slotStates, 2 * file.cacheSlots[i], 2 * file.cacheSlots[i] + 2, 0);
            }
        }
    }

    /** Returns the offset in {@link #pages}, or -1. */
    private long findPage(SortedFile file, int sectionIndex) {
        int slot = file.cacheSlots[sectionIndex];
        if (slotStates[2 * slot] != createPageId(file.descriptor.number(), sectionIndex)) {
            return -1;
        }
        slotStates[2 * slot + 1] = ++useCount;
        return (long) slot * format.pageBytes;
    }

    private void loadPage(SortedFile file, int sectionIndex, byte[] page) {
        long offset = file.footer.sectionOffsets()[sectionIndex + 1] - page.length;
        file.file.read(ByteBuffer.wrap(page), offset);
        if (file.format.isSealed) {
            file.openRecord(page, page.length, offset);
        } else if (!format.hasValidChecksum(page)) {
            throw file.createChecksumFailure(offset);
        }
        synchronized (this) {
            file.cacheSlots[sectionIndex] = insertPage(file.descriptor.number(), sectionIndex, page);
        }
    }

    /** File numbers start at 1. */
    private static long createPageId(long fileNumber, int sectionIndex) {
        return fileNumber << SECTION_INDEX_BITS | sectionIndex;
    }
}
