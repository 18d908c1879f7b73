package wold.raft.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The applied entries just before a {@link RaftLog}'s base that a member still lacks. They are on disk, so that a member
 * can be away for longer than the memory lasts and still need no snapshot (journal/catch-up.md).
 */
public final class SpilledLog {
    /** {@code startOffset} is the value of {@link #spilledBytes} before the span was written. */
    private record Span(long previousIndex, long endIndex, long startOffset, SpillRing.Extent extent) {}

    private final SpillRing ring;
    private final RaftLog log;
    /** Contiguous, and the last one ends at the log's base. */
    private final TreeMap<Long, Span> spansByPreviousIndex = new TreeMap<>();

    private long spilledBytes;
    private long purgedIndex;

    public SpilledLog(SpillRing ring, RaftLog log) {
        this.ring = ring;
        this.log = log;
    }

    /** Returns the index after which every entry is on disk or in memory, and whose term is known. */
    public long getBaseIndex() {
        return spansByPreviousIndex.isEmpty()
                ? log.getBaseIndex()
                : Math.max(spansByPreviousIndex.firstKey(), log.getFirstIndexWithTerm());
    }

    /**
     * Returns the size of the retained entries after {@code previousIndex}, rounded up to whole spans. {@code endIndex} is
     * at least the log's base.
     */
    public long estimateByteCount(long previousIndex, long endIndex) {
        long byteCount = log.getByteCount(Math.max(previousIndex, log.getBaseIndex()), endIndex);
        if (previousIndex >= log.getBaseIndex()) {
            return byteCount;
        }
        var firstEntry = spansByPreviousIndex.floorEntry(Math.max(previousIndex, getBaseIndex()));
        return byteCount
                + (firstEntry == null ? 0 : spilledBytes - firstEntry.getValue().startOffset());
    }

    /** Drops the entries through {@code index}, which must be applied, and those that the ring has overwritten. */
    public void discardThrough(long index) {
        while (!spansByPreviousIndex.isEmpty()) {
            Span first = spansByPreviousIndex.firstEntry().getValue();
            if (first.endIndex() > index && !ring.isOverwritten(first.extent())) {
                break;
            }
            spansByPreviousIndex.pollFirstEntry();
            ring.releaseExtent();
        }
        log.compactThrough(index);
    }

    /** Returns the index through which entries must not be written to a file again, because they may hold deleted items. */
    public long getPurgedIndex() {
        return purgedIndex;
    }

    public void setPurgedIndex(long appliedIndex) {
        purgedIndex = appliedIndex;
    }

    public void discardSpans() {
        discardThrough(log.getBaseIndex());
    }

    /**
     * Moves the entries through {@code index}, which must be applied, to the disk. Returns false if the disk refuses some of
     * them, or a purge excludes them. They then stay in memory.
     */
    public boolean spillThrough(long index, int maxSpanBytes) {
        // With earlier spans, the rotation waits for the deletion of the file anyway.
        if (spansByPreviousIndex.isEmpty() && log.getBaseIndex() < Math.min(index, purgedIndex)) {
            return false;
        }
        while (log.getBaseIndex() < index) {
            long previousIndex = log.getBaseIndex();
            long endIndex = log.findSpanEnd(previousIndex, index, maxSpanBytes);
            var writer = new ByteWriter(0);
            log.writeSpan(writer, previousIndex, endIndex);
            SpillRing.Extent extent = ring.appendBytes(writer.toByteArray());
            if (extent == null) {
                return false;
            }
            spansByPreviousIndex.put(previousIndex, new Span(previousIndex, endIndex, spilledBytes, extent));
            spilledBytes += extent.length();
            log.compactThrough(endIndex);
        }
        return true;
    }

    /**
     * Reads the span that holds the entry after {@code previousIndex}, which is at least {@link #getBaseIndex} and
     * below the log's base, and the following spans until their sizes reach {@code maxBytes}.
     *
     * @param onRead receives the spans as one log; or null if one is lost, and then all spans have been discarded
     * @return the size of the spans
     */
    public int readSpans(long previousIndex, long maxBytes, Consumer<@Nullable RaftLog> onRead) {
        long firstKey = Objects.requireNonNull(spansByPreviousIndex.floorKey(previousIndex));
        List<SpillRing.Extent> extents = new ArrayList<>();
        int byteCount = 0;
        for (Span span : spansByPreviousIndex.tailMap(firstKey).values()) {
            extents.add(span.extent());
            byteCount += span.extent().length();
            if (byteCount >= maxBytes) {
                break;
            }
        }
        ring.readExtents(extents, spans -> {
            if (spans == null) {
                discardSpans();
            }
            onRead.accept(spans == null ? null : decodeSpans(spans));
        });
        return byteCount;
    }

    private static RaftLog decodeSpans(List<byte[]> spans) {
        var entries = new RaftLog();
        for (int index = 0; index < spans.size(); index++) {
            var span = new ByteReader(spans.get(index));
            long previousIndex = span.readVarlong();
            long previousTerm = span.readVarlong();
            if (index == 0) {
                entries.reset(previousTerm, previousIndex);
            }
            entries.mergeRuns(previousIndex, span, 0);
        }
        return entries;
    }
}
