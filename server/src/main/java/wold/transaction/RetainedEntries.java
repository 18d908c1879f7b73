package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import wold.runtime.ByteReader;
import wold.runtime.Invariants;

/**
 * Applied log entries that later entries refer to, by index. Each stays encoded and has a tag, whose meaning the caller
 * defines. The entries of one apply batch form a segment, which reads them from the log's own array during the batch and
 * copies only what remains at its end. So an entry costs no object, and one that is consumed in its batch no copy.
 */
final class RetainedEntries {
    /** The tag of an index without an entry. */
    static final long ABSENT = 0;

    private static final int MAX_SEGMENT_ENTRIES = 512;

    record Entry(long term, long index, long tag, ByteReader body) {}

    /** Consecutive indexes of one term. */
    private static final class Segment {
        final long term;
        final long firstIndex;

        /** Two words for each index: the tag, and the offset and length of the body in {@code bytes}. */
        final long[] words;

        byte[] bytes;
        int slotCount;
        int entryCount;

        Segment(long term, long firstIndex, int capacity, byte[] bytes) {
            this.term = term;
            this.firstIndex = firstIndex;
            this.bytes = bytes;
            words = new long[2 * capacity];
        }

        int getSlot(long index) {
            return (int) (index - firstIndex);
        }

        long getTag(int slot) {
            return words[2 * slot];
        }

        void setTag(int slot, long tag) {
            words[2 * slot] = tag;
        }

        int getOffset(int slot) {
            return (int) (words[2 * slot + 1] >>> Integer.SIZE);
        }

        int getLength(int slot) {
            return (int) words[2 * slot + 1];
        }

        void setBounds(int slot, int offset, int length) {
            words[2 * slot + 1] = (long) offset << Integer.SIZE | length;
        }

        ByteReader openBody(int slot) {
            return new ByteReader(bytes).wrap(bytes, getOffset(slot), getLength(slot));
        }
    }

    /** In index order. */
    private final List<Segment> segments = new ArrayList<>();

    /** Whether the last segment refers to the caller's array. */
    private boolean isBatchOpen;

    private int lastFoundPosition;

    /**
     * Retains the remaining bytes of {@code body}, whose array must not change before {@link #endBatch}.
     *
     * @param index above every index that was added before
     * @param batchEndIndex an estimate of the last index that is added before {@link #endBatch}
     */
    @SuppressWarnings("ReferenceEquality")
    void addEntry(long term, long index, long tag, ByteReader body, long batchEndIndex) {
        Segment segment = isBatchOpen ? segments.getLast() : null;
        if (segment == null
                || segment.term != term
                || segment.bytes != body.getArray()
                || index - segment.firstIndex >= segment.words.length / 2) {
            endBatch();
            segment = new Segment(
                    term, index, Math.clamp(batchEndIndex - index + 1, 1, MAX_SEGMENT_ENTRIES), body.getArray());
            segments.add(segment);
            isBatchOpen = true;
        }
        int slot = segment.getSlot(index);
        segment.setTag(slot, tag);
        segment.setBounds(slot, body.getPosition(), body.getRemaining());
        segment.slotCount = slot + 1;
        segment.entryCount++;
    }

    /** Copies the bodies that were added since the last call, and are still retained. */
    void endBatch() {
        if (!isBatchOpen) {
            return;
        }
        isBatchOpen = false;
        Segment segment = segments.getLast();
        int byteCount = 0;
        for (int slot = 0; slot < segment.slotCount; slot++) {
            byteCount += segment.getLength(slot);
        }
        byte[] copy = new byte[byteCount];
        for (int slot = 0, offset = 0; slot < segment.slotCount; slot++) {
            int length = segment.getLength(slot);
            System.arraycopy(segment.bytes, segment.getOffset(slot), copy, offset, length);
            segment.setBounds(slot, offset, length);
            offset += length;
        }
        segment.bytes = copy;
    }

    long getTag(long index) {
        int position = findPosition(index);
        if (position < 0) {
            return ABSENT;
        }
        Segment segment = segments.get(position);
        return index - segment.firstIndex < segment.slotCount ? segment.getTag(segment.getSlot(index)) : ABSENT;
    }

    void setTag(long index, long tag) {
        Segment segment = getSegment(index);
        segment.setTag(segment.getSlot(index), tag);
    }

    ByteReader openBody(long index) {
        Segment segment = getSegment(index);
        return segment.openBody(segment.getSlot(index));
    }

    /** Discards the last {@code byteCount} bytes of the body. */
    void shortenBody(long index, int byteCount) {
        Segment segment = getSegment(index);
        int slot = segment.getSlot(index);
        segment.setBounds(slot, segment.getOffset(slot), segment.getLength(slot) - byteCount);
    }

    void removeEntry(long index) {
        Segment segment = getSegment(index);
        int slot = segment.getSlot(index);
        segment.setTag(slot, ABSENT);
        segment.setBounds(slot, 0, 0);
        if (--segment.entryCount == 0) {
            isBatchOpen &= lastFoundPosition < segments.size() - 1;
            segments.remove(lastFoundPosition);
        }
    }

    /** Returns the lowest index from {@code minIndex} on that has {@code tag}, or {@code defaultIndex}. */
    long findFirstIndex(long minIndex, long tag, long defaultIndex) {
        for (int position = Math.max(0, findPosition(minIndex)); position < segments.size(); position++) {
            Segment segment = segments.get(position);
            for (int slot = Math.clamp(minIndex - segment.firstIndex, 0, segment.slotCount);
                    slot < segment.slotCount;
                    slot++) {
                if (segment.getTag(slot) == tag) {
                    return segment.firstIndex + slot;
                }
            }
        }
        return defaultIndex;
    }

    /** Returns the entries in index order. */
    List<Entry> listEntries() {
        List<Entry> entries = new ArrayList<>();
        for (Segment segment : segments) {
            for (int slot = 0; slot < segment.slotCount; slot++) {
                if (segment.getTag(slot) != ABSENT) {
                    entries.add(new Entry(
                            segment.term, segment.firstIndex + slot, segment.getTag(slot), segment.openBody(slot)));
                }
            }
        }
        return entries;
    }

    private Segment getSegment(long index) {
        if (getTag(index) == ABSENT) {
            throw Invariants.createViolation("no entry is retained at index=%d", index);
        }
        return segments.get(lastFoundPosition);
    }

    /** Returns the position of the last segment that starts at or before {@code index}, or -1. */
    private int findPosition(long index) {
        if (lastFoundPosition < segments.size()) {
            Segment segment = segments.get(lastFoundPosition);
            if (index >= segment.firstIndex && index - segment.firstIndex < segment.slotCount) {
                return lastFoundPosition;
            }
        }
        int low = -1;
        for (int high = segments.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (segments.get(middle).firstIndex <= index) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        lastFoundPosition = Math.max(0, low);
        return low;
    }
}
