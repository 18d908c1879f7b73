package wold.transaction.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.runtime.CacheLines;
import wold.runtime.Invariants;

/**
 * Applied log entries that later entries refer to, by index. Each stays encoded and has a tag, whose meaning the caller
 * defines. The entries of one apply batch form a segment, which keeps them in a reused buffer during the batch and
 * copies only what remains at its end. So an entry costs no object.
 */
public final class RetainedEntries {
    /** The tag of an index without an entry. */
    public static final long ABSENT = 0;

    private static final int MAX_SEGMENT_ENTRIES = 2048;
    private static final int PREFETCHED_SEGMENT_COUNT = 4;
    private static final int MAX_BATCH_BYTES = 512 << 10;

    public record Entry(long term, long index, long tag, ByteReader body) {}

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

        boolean coversIndex(long index) {
            return index >= firstIndex && index - firstIndex < slotCount;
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

    /** The number of last segments that refer to an array of {@link #batchBuffer}. */
    private int openSegmentCount;

    /** The position in {@code segments} and the slot of the entry that {@link #seekEntry} found last. */
    private int position;

    private int slot;

    private final ByteWriter batchBuffer;

    public RetainedEntries(ByteWriter batchBuffer) {
        this.batchBuffer = batchBuffer;
    }

    /** Returns the buffer to which the next body can be appended, so that {@link #addEntry} does not copy it. */
    ByteWriter getBatchBuffer() {
        if (batchBuffer.getLength() > MAX_BATCH_BYTES) {
            endBatch();
        }
        return batchBuffer;
    }

    /**
     * Retains the remaining bytes of {@code body}.
     *
     * @param index above every index that was added before
     * @param batchEndIndex an estimate of the last index that is added before {@link #endBatch}
     */
    @SuppressWarnings("ReferenceEquality")
    public void addEntry(long term, long index, long tag, ByteReader body, long batchEndIndex) {
        int offset = body.getPosition();
        if (body.getArray() != batchBuffer.getArray()) {
            offset = getBatchBuffer().getLength();
            batchBuffer.writeRaw(body.getArray(), body.getPosition(), body.getRemaining());
        }
        Segment segment = openSegmentCount > 0 ? segments.getLast() : null;
        if (segment == null
                || segment.term != term
                || segment.bytes != batchBuffer.getArray()
                || index - segment.firstIndex >= segment.words.length / 2) {
            segment = new Segment(
                    term, index, Math.clamp(batchEndIndex - index + 1, 1, MAX_SEGMENT_ENTRIES), batchBuffer.getArray());
            segments.add(segment);
            openSegmentCount++;
        }
        int newSlot = segment.getSlot(index);
        segment.setTag(newSlot, tag);
        segment.setBounds(newSlot, offset, body.getRemaining());
        segment.slotCount = newSlot + 1;
        segment.entryCount++;
    }

    /** Reads the newest segments sequentially. They are cold in the CPU cache, and the next batch refers to most of them. */
    long prefetchSegments() {
        long sum = segments.isEmpty()
                ? 0
                : CacheLines.prefetchBytes(segments.getLast().bytes, 0, segments.getLast().bytes.length);
        for (int next = Math.max(0, segments.size() - PREFETCHED_SEGMENT_COUNT); next < segments.size(); next++) {
            long[] words = segments.get(next).words;
            for (int wordIndex = 0; wordIndex < words.length; wordIndex += CacheLines.BYTES / Long.BYTES) {
                sum += words[wordIndex];
            }
        }
        return sum;
    }

    /** Copies the bodies that were added since the last call, and are still retained. */
    public void endBatch() {
        for (; openSegmentCount > 0; openSegmentCount--) {
            copyBodies(segments.get(segments.size() - openSegmentCount));
        }
        batchBuffer.clear(4 * MAX_BATCH_BYTES);
    }

    private static void copyBodies(Segment segment) {
        int byteCount = 0;
        for (int newSlot = 0; newSlot < segment.slotCount; newSlot++) {
            byteCount += segment.getLength(newSlot);
        }
        byte[] copy = new byte[byteCount];
        for (int newSlot = 0, offset = 0; newSlot < segment.slotCount; newSlot++) {
            int length = segment.getLength(newSlot);
            if (length > 0) {
                System.arraycopy(segment.bytes, segment.getOffset(newSlot), copy, offset, length);
                segment.setBounds(newSlot, offset, length);
                offset += length;
            }
        }
        segment.bytes = copy;
    }

    /** Returns the tag at {@code index}. Unless it is {@link #ABSENT}, the entry becomes the current one. */
    public long seekEntry(long index) {
        if (position >= segments.size() || !segments.get(position).coversIndex(index)) {
            position = findPosition(index);
            if (segments.isEmpty() || !segments.get(position).coversIndex(index)) {
                return ABSENT;
            }
        }
        Segment segment = segments.get(position);
        slot = segment.getSlot(index);
        return segment.getTag(slot);
    }

    /** Changes the current entry's tag, and discards the last {@code discardedByteCount} bytes of its body. */
    public void updateEntry(long tag, int discardedByteCount) {
        Segment segment = segments.get(position);
        segment.setTag(slot, tag);
        segment.setBounds(slot, segment.getOffset(slot), segment.getLength(slot) - discardedByteCount);
    }

    /** Returns the current entry's body. */
    public ByteReader openBody() {
        return segments.get(position).openBody(slot);
    }

    /** Returns the term of the entry that {@link #seekEntry} has found. */
    public long getTerm() {
        return segments.get(position).term;
    }

    /** Removes the entry at {@code index}, which must exist, and returns its tag. */
    public long removeEntry(long index) {
        long tag = seekEntry(index);
        if (tag == ABSENT) {
            throw Invariants.createViolation("no entry is retained at index=%d", index);
        }
        Segment segment = segments.get(position);
        segment.setTag(slot, ABSENT);
        segment.setBounds(slot, 0, 0);
        if (--segment.entryCount == 0) {
            openSegmentCount -= position >= segments.size() - openSegmentCount ? 1 : 0;
            segments.remove(position);
        }
        return tag;
    }

    /** Returns the lowest index from {@code minIndex} on whose tag passes {@code filter}, or {@code defaultIndex}. */
    public long findFirstIndex(long minIndex, LongPredicate filter, long defaultIndex) {
        for (int next = findPosition(minIndex); next < segments.size(); next++) {
            Segment segment = segments.get(next);
            for (long index = Math.max(minIndex, segment.firstIndex); segment.coversIndex(index); index++) {
                if (filter.test(segment.getTag(segment.getSlot(index)))) {
                    return index;
                }
            }
        }
        return defaultIndex;
    }

    /** Returns the lowest index, or {@code defaultIndex} without entries. */
    public long getFirstIndex(long defaultIndex) {
        for (Segment segment : segments) {
            for (int next = 0; next < segment.slotCount; next++) {
                if (segment.getTag(next) != ABSENT) {
                    return segment.firstIndex + next;
                }
            }
        }
        return defaultIndex;
    }

    /** Returns the entries in index order. */
    public List<Entry> listEntries() {
        List<Entry> entries = new ArrayList<>();
        for (Segment segment : segments) {
            for (int next = 0; next < segment.slotCount; next++) {
                if (segment.getTag(next) != ABSENT) {
                    entries.add(new Entry(
                            segment.term, segment.firstIndex + next, segment.getTag(next), segment.openBody(next)));
                }
            }
        }
        return entries;
    }

    /** Returns the position of the last segment that starts at or before {@code index}, or 0. */
    private int findPosition(long index) {
        int low = 0;
        for (int high = segments.size() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            if (segments.get(middle).firstIndex <= index) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }
}
