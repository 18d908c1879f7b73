package wold.raft.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.CacheLines;
import wold.runtime.Invariants;

/**
 * The entries after {@code baseIndex}, contiguous in one array. An entry is an {@link EntryHeader} and
 * its body. Terms are stored once per run of entries. A replay can {@link #evictEntries evict} the first entries from that array.
 *
 * <p>A <i>span</i> is the encoding that append messages and WAL records share: the previous index and term, then for
 * each run its term, its byte count and its entries as they are in memory.
 */
public final class RaftLog {
    public static final int COMMAND = 0;
    public static final int NO_OPERATION = 1;
    public static final int CONFIGURATION = 2;
    public static final long UNKNOWN = -1;

    private static final int INITIAL_BYTES = 256;
    private static final int INITIAL_ENTRIES = 16;
    private static final int MAX_IDLE_CAPACITY_BYTES = 64 << 10;
    private static final int MAX_BUSY_CAPACITY_BYTES = 4 << 20;
    private static final int RETAINED_TERM_RUNS = 16;

    private record TermRun(long firstIndex, long term) {}

    private byte[] bytes = new byte[INITIAL_BYTES];
    private final EvictedEntries evicted = new EvictedEntries();

    /** The offset of the first element of {@code bytes}. It is 0 unless entries were evicted. */
    private long heapOffset;

    /** A copy of the last entry's end offset, so that an append does not wait for {@code endOffsets} to load. */
    private long tailOffset;
    /** Element {@code i} is the offset at which the entry {@code originIndex + i} ends. */
    private long[] endOffsets = new long[INITIAL_ENTRIES];

    private long originIndex;
    private long baseIndex;
    private long lastIndex;
    private long lastTerm;
    private long lastRunFirstIndex;
    private boolean hasConfigurationChanged;
    /** Includes some compacted runs, so that the terms of recent committed entries stay known. */
    private final List<TermRun> termRuns = new ArrayList<>(List.of(new TermRun(0, 0)));

    private final List<Configuration> configurations = new ArrayList<>();

    public long getBaseIndex() {
        return baseIndex;
    }

    /** Returns the lowest index for which {@link #getTerm} is known. */
    long getFirstIndexWithTerm() {
        return termRuns.getFirst().firstIndex();
    }

    public long getLastIndex() {
        return lastIndex;
    }

    public long getLastTerm() {
        return lastTerm;
    }

    /** Returns the term of the entry at {@code index}, or {@link #UNKNOWN}. */
    public long getTerm(long index) {
        if (index >= lastRunFirstIndex) {
            return index <= lastIndex ? lastTerm : UNKNOWN;
        }
        int run = findRun(index);
        return run < 0 ? UNKNOWN : termRuns.get(run).term();
    }

    /** Returns whether entries can be appended after, or read from after, exactly this position. */
    public boolean hasPosition(long term, long index) {
        return index >= baseIndex && getTerm(index) == term;
    }

    /** Returns a positive number if this log is more up to date than one that ends at the given position. */
    public int compareEnd(long term, long index) {
        return lastTerm != term ? Long.compare(lastTerm, term) : Long.compare(lastIndex, index);
    }

    /** Returns the highest index up to {@code maxIndex} whose term is at most {@code maxTerm}, or {@link #UNKNOWN}. */
    public long findIndexAtMost(long maxTerm, long maxIndex) {
        long index = Math.min(maxIndex, lastIndex);
        for (int run = findRun(index); run >= 0; run--) {
            if (termRuns.get(run).term() <= maxTerm) {
                return index;
            }
            index = termRuns.get(run).firstIndex() - 1;
        }
        return UNKNOWN;
    }

    /** Returns the size of the entries after {@code previousIndex} through {@code endIndex}. */
    public long getByteCount(long previousIndex, long endIndex) {
        return getEndOffset(endIndex) - getEndOffset(previousIndex);
    }

    /** Like a comparison of {@link #getByteCount}, but reads no offset unless the whole array is that large. */
    public boolean exceedsByteCount(long previousIndex, long endIndex, int maxBytes) {
        return tailOffset > maxBytes && getByteCount(previousIndex, endIndex) > maxBytes;
    }

    /** Returns the end of the longest span within {@code maxBytes} and {@code maxIndex}, of at least one entry. */
    public long findSpanEnd(long previousIndex, long maxIndex, int maxBytes) {
        if (!exceedsByteCount(previousIndex, maxIndex, maxBytes)) {
            return maxIndex;
        }
        return Math.max(previousIndex + 1, findIndexAtOffset(getEndOffset(previousIndex) + maxBytes));
    }

    /** Returns the index after which about {@code maxBytes} of entries lie through {@code endIndex}. */
    public long findSpanStart(long endIndex, long maxBytes) {
        if (getByteCount(baseIndex, endIndex) <= maxBytes) {
            return baseIndex;
        }
        return Math.min(endIndex, findIndexAtOffset(getEndOffset(endIndex) - maxBytes) + 1);
    }

    public @Nullable Configuration getLastConfiguration() {
        return configurations.isEmpty() ? null : configurations.getLast();
    }

    /** Returns whether a configuration was appended or truncated since the previous call. */
    public boolean pollConfigurationChange() {
        boolean result = hasConfigurationChanged;
        hasConfigurationChanged = false;
        return result;
    }

    /** Appends the content of {@code body} as one entry, and returns its index. */
    public long appendEntry(long term, int kind, ByteWriter body) {
        return appendEntry(term, kind, body, false);
    }

    /** {@code allowsShortHeader} needs cluster version 6. */
    public long appendEntry(long term, int kind, ByteWriter body, boolean allowsShortHeader) {
        int length = body.getLength();
        ensureCapacity(EntryHeader.MAX_BYTES + length);
        int offset = getArrayIndex(tailOffset);
        int headerBytes = EntryHeader.writeHeader(bytes, offset, kind, length, allowsShortHeader);
        System.arraycopy(body.getArray(), 0, bytes, offset + headerBytes, length);
        registerEntry(term, kind, headerBytes, length);
        return lastIndex;
    }

    public long prefetchFields() {
        return lastIndex + tailOffset;
    }

    public long prefetchArrays() {
        return (long) bytes.length + endOffsets.length;
    }

    /** Reads the entries after {@code previousIndex} through {@code endIndex}, or their first part if they are large. */
    public long prefetchSpan(long previousIndex, long endIndex) {
        return CacheLines.prefetchBytes(
                bytes, getArrayIndex(getEndOffset(previousIndex)), getArrayIndex(getEndOffset(endIndex)));
    }

    /** Points {@code reader} at the body of the entry at {@code index}, and returns its kind. */
    public int readEntry(long index, ByteReader reader) {
        long startOffset = getEndOffset(index - 1);
        if (startOffset < heapOffset) {
            evicted.readBytes(startOffset, (int) getByteCount(index - 1, index), reader);
            return EntryHeader.openBody(reader.getArray(), reader.getPosition(), reader);
        }
        return EntryHeader.openBody(bytes, getArrayIndex(startOffset), reader);
    }

    public void writeSpan(ByteWriter writer, long previousIndex, long endIndex) {
        if (previousIndex < Math.min(endIndex, getBaseIndex())) {
            throw Invariants.createViolation(
                    "cannot send entries after previousIndex=%d: baseIndex=%d", previousIndex, getBaseIndex());
        }
        writer.writeVarint(previousIndex).writeVarint(getTerm(previousIndex));
        for (long index = previousIndex; index < endIndex; ) {
            long runEnd = index + 1 >= lastRunFirstIndex
                    ? endIndex
                    : Math.min(endIndex, termRuns.get(findRun(index + 1) + 1).firstIndex() - 1);
            int byteCount = Math.toIntExact(getByteCount(index, runEnd));
            writer.writeVarint(getTerm(runEnd)).writeVarint(byteCount);
            long offset = getEndOffset(index);
            int evictedBytes = Math.clamp(heapOffset - offset, 0, byteCount);
            if (evictedBytes > 0) {
                ByteReader source = evicted.readBytes(offset, evictedBytes, new ByteReader(bytes));
                writer.writeRaw(source.getArray(), source.getPosition(), evictedBytes);
            }
            writer.writeRaw(bytes, getArrayIndex(offset), byteCount - evictedBytes);
            index = runEnd;
        }
    }

    /**
     * Merges the runs of a span whose previous position this log has. A conflicting suffix is truncated.
     *
     * @return the span's last index, or {@link #UNKNOWN} if it conflicts at or before {@code commitIndex}
     */
    public long mergeRuns(long previousIndex, ByteReader runs, long commitIndex) {
        try {
            return mergeEachRun(previousIndex, runs, commitIndex);
        } catch (DecodingException exception) {
            // The log may be half changed, so the message cannot simply be dropped.
            throw Invariants.createViolation("malformed span after previousIndex=%d: %s", previousIndex, exception);
        }
    }

    private long mergeEachRun(long previousIndex, ByteReader runs, long commitIndex) {
        long index = previousIndex;
        while (runs.hasRemaining()) {
            long term = runs.readVarlong();
            int byteCount = runs.readVarint();
            int offset = runs.skip(byteCount);
            int endOffset = offset + byteCount;
            while (offset < endOffset && index < lastIndex && getTerm(index + 1) == term) {
                offset += EntryHeader.getHeaderBytes(runs.getArray(), offset)
                        + EntryHeader.getBodyLength(runs.getArray(), offset);
                index++;
            }
            if (offset < endOffset) {
                if (index < commitIndex) {
                    return UNKNOWN;
                }
                truncateAfter(index);
                appendEntries(term, runs.getArray(), offset, endOffset);
                index = lastIndex;
            }
        }
        return index;
    }

    public void truncateAfter(long index) {
        if (index < lastIndex) {
            checkIndex("truncate after", index);
            termRuns.removeIf(run -> run.firstIndex() > index);
            hasConfigurationChanged |= configurations.removeIf(configuration -> configuration.index() > index);
            tailOffset = getEndOffset(index);
            if (tailOffset < heapOffset) {
                heapOffset = tailOffset;
                evicted.discardFrom(tailOffset);
            }
            lastIndex = index;
            lastTerm = termRuns.getLast().term();
            lastRunFirstIndex = termRuns.getLast().firstIndex();
        }
    }

    /** Discards every entry, and continues after the given position. */
    public void reset(long term, long index) {
        bytes = new byte[INITIAL_BYTES];
        tailOffset = 0;
        heapOffset = 0;
        evicted.discardFrom(0);
        endOffsets = new long[INITIAL_ENTRIES];
        originIndex = index;
        baseIndex = index;
        lastIndex = index;
        termRuns.clear();
        startRun(term, index);
        configurations.clear();
        hasConfigurationChanged = true;
    }

    /** Discards the entries through {@code index}, which must be applied. */
    public void compactThrough(long index) {
        if (index <= baseIndex) {
            return;
        }
        checkIndex("compact through", index);
        baseIndex = index;
        while (!configurations.isEmpty() && configurations.getFirst().index() <= index) {
            configurations.removeFirst();
        }
        while (termRuns.size() > RETAINED_TERM_RUNS && termRuns.get(1).firstIndex() <= index) {
            termRuns.removeFirst();
        }
        if (heapOffset > 0) {
            evicted.discardBefore(getEndOffset(index));
        }
        // Moving only when at least half is garbage copies each byte once at most, amortized.
        if (getEndOffset(index) - heapOffset >= getByteCount(index, lastIndex)) {
            moveEntriesToFront();
        }
    }

    private void checkIndex(String operation, long index) {
        if (index < baseIndex || index > lastIndex) {
            throw Invariants.createViolation(
                    "cannot %s index=%d: expected baseIndex=%d to lastIndex=%d",
                    operation, index, baseIndex, lastIndex);
        }
    }

    /**
     * Shrinks an array of over {@code maxIdleBytes} that is at least half empty. Otherwise every log would keep the
     * capacity of its largest entry.
     */
    public void trimCapacity(long maxIdleBytes) {
        int usedBytes = getArrayIndex(tailOffset);
        if (bytes.length > Math.max(maxIdleBytes, INITIAL_BYTES) && usedBytes <= bytes.length / 2) {
            bytes = Arrays.copyOf(bytes, Math.max(INITIAL_BYTES, usedBytes + usedBytes / 4));
        }
    }

    /** Moves all entries out of the heap if they take over {@code maxHeapBytes} there. They stay readable. */
    public void evictEntries(long maxHeapBytes) {
        if (getArrayIndex(tailOffset) > maxHeapBytes) {
            evicted.appendBytes(heapOffset, bytes, getArrayIndex(tailOffset));
            heapOffset = tailOffset;
            bytes = new byte[INITIAL_BYTES];
        }
    }

    private void moveEntriesToFront() {
        long garbageBytes = getEndOffset(baseIndex);
        int liveBytes = (int) getByteCount(baseIndex, lastIndex);
        int liveCount = (int) (lastIndex - baseIndex);
        byte[] source = bytes;
        long[] sourceOffsets = endOffsets;
        // A busy log refills its array before the next compaction, so a small remainder alone is no reason to shrink.
        long neededBytes = source.length > MAX_BUSY_CAPACITY_BYTES ? liveBytes : garbageBytes + liveBytes;
        if (source.length > MAX_IDLE_CAPACITY_BYTES && source.length / 8 > neededBytes) {
            bytes = new byte[Math.max(INITIAL_BYTES, 4 * liveBytes)];
            endOffsets = new long[Math.max(INITIAL_ENTRIES, 4 * liveCount)];
        }
        System.arraycopy(source, getArrayIndex(garbageBytes), bytes, 0, liveBytes);
        tailOffset = liveBytes;
        heapOffset = 0;
        int garbageCount = (int) (baseIndex - originIndex);
        for (int offsetIndex = 0; offsetIndex <= liveCount; offsetIndex++) {
            endOffsets[offsetIndex] = sourceOffsets[garbageCount + offsetIndex] - garbageBytes;
        }
        originIndex = baseIndex;
    }

    /** Reads the headers from {@code source}, which is in the cache, and not from their copy. */
    private void appendEntries(long term, byte[] source, int startOffset, int endOffset) {
        ensureCapacity(endOffset - startOffset);
        System.arraycopy(source, startOffset, bytes, getArrayIndex(tailOffset), endOffset - startOffset);
        for (int offset = startOffset; offset < endOffset; ) {
            int kind = EntryHeader.getKind(source, offset);
            int headerBytes = EntryHeader.getHeaderBytes(source, offset);
            int length = EntryHeader.getBodyLength(source, offset);
            offset += headerBytes + length;
            if (offset > endOffset || offset < 0) {
                throw new DecodingException("entry length=" + length + " exceeds its run, index=" + (lastIndex + 1));
            }
            registerEntry(term, kind, headerBytes, length);
        }
    }

    /** Indexes the entry that has been written at {@code tailOffset}. */
    private void registerEntry(long term, int kind, int headerBytes, int length) {
        if (term != lastTerm) {
            if (term < lastTerm) {
                throw Invariants.createViolation(
                        "cannot append term=%d after lastTerm=%d, lastIndex=%d", term, lastTerm, lastIndex);
            }
            startRun(term, lastIndex + 1);
        }
        if (kind == CONFIGURATION) {
            configurations.add(Configuration.readFrom(
                    new ByteReader(bytes).wrap(bytes, getArrayIndex(tailOffset) + headerBytes, length)));
            hasConfigurationChanged = true;
        }
        tailOffset += headerBytes + length;
        int offsetIndex = (int) (++lastIndex - originIndex);
        if (offsetIndex == endOffsets.length) {
            endOffsets = Arrays.copyOf(endOffsets, 2 * offsetIndex);
        }
        endOffsets[offsetIndex] = tailOffset;
    }

    private void ensureCapacity(int byteCount) {
        int usedBytes = getArrayIndex(tailOffset);
        if (bytes.length - usedBytes < byteCount) {
            // All logs of a node grow together, in a replay or while a member is away, so doubling could fill the heap.
            int growthBytes = bytes.length < MAX_IDLE_CAPACITY_BYTES ? bytes.length : bytes.length / 4;
            bytes = Arrays.copyOf(bytes, Math.max(bytes.length + growthBytes, usedBytes + byteCount));
        }
    }

    private void startRun(long term, long firstIndex) {
        termRuns.add(new TermRun(firstIndex, term));
        lastTerm = term;
        lastRunFirstIndex = firstIndex;
    }

    private int findRun(long index) {
        int run = termRuns.size() - 1;
        while (run >= 0 && termRuns.get(run).firstIndex() > index) {
            run--;
        }
        return run;
    }

    /** Returns the index of {@code offset} in {@code bytes}, or 0 if that offset was evicted. */
    private int getArrayIndex(long offset) {
        return (int) Math.max(0, offset - heapOffset);
    }

    private long getEndOffset(long index) {
        return index == lastIndex ? tailOffset : endOffsets[(int) (index - originIndex)];
    }

    /** Returns the last entry that ends at or before {@code offset}. */
    private long findIndexAtOffset(long offset) {
        int offsetIndex = Arrays.binarySearch(endOffsets, 0, (int) (lastIndex - originIndex) + 1, offset);
        return originIndex + (offsetIndex >= 0 ? offsetIndex : -offsetIndex - 2);
    }
}
