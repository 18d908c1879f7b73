package wold.storage.wal;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongFunction;
import org.agrona.BitUtil;
import wold.codec.ByteWriter;
import wold.runtime.Disk;
import wold.runtime.FaultInjector;
import wold.runtime.Invariants;
import wold.runtime.Marker;
import wold.runtime.StorageException;
import wold.storage.environment.StorageContext;
import wold.storage.format.FrameHeader;

/** Appends and syncs one frame at a time. One thread at a time calls it. */
public final class FrameWriter {
    private final LogSegments segments;
    private final FrameBody body;
    private final Marker marker;
    private final LongFunction<MemorySegment> allocator;
    private final FaultInjector faults;
    private final int blockBytes;
    private final long lineage;
    private final long diskIdentity;
    private MemorySegment buffer = MemorySegment.NULL;
    private Disk.File file;
    private long fileSize;
    private long offset;
    private long lastSequence;
    private volatile boolean writesStamps;

    /**
     * The {@link FrameHeader#stampedBytes} of the preceding frame, if this writer has written it to the same file. The first
     * frame of a process has none, because it may overwrite a torn one with the same tag.
     */
    private int stampedBytes;

    /** Where the next frame belongs. */
    public record Tail(Disk.File file, long offset, long lastSequence, boolean isStamped) {}

    public FrameWriter(StorageContext context, LogSegments segments, Tail tail, long lineage, long diskIdentity) {
        this.segments = segments;
        this.body = new FrameBody(context.getCipher());
        this.marker = context.environment().marker();
        this.allocator = context.environment().allocator();
        this.faults = context.faults();
        this.blockBytes = context.settings().logBlockBytes();
        this.lineage = lineage;
        this.diskIdentity = diskIdentity;
        this.file = tail.file();
        this.fileSize = file.getSize();
        this.offset = tail.offset();
        this.lastSequence = tail.lastSequence();
        this.writesStamps = tail.isStamped();
    }

    /** Needs cluster version 6, and lasts beyond a restart. Any thread may call it. */
    void enableStamps() {
        if (blockBytes % segments.stamps.sectorBytes() != 0) {
            throw Invariants.createViolation(
                    "blockBytes=%d is no multiple of sectorBytes=%d", blockBytes, segments.stamps.sectorBytes());
        }
        writesStamps = true;
    }

    long getDiskIdentity() {
        return diskIdentity;
    }

    /** Call it before the first frame, which overwrites the evidence that the log has lost frames. */
    public void recordRollback() {
        segments.syncedSequenceFile.recordRollback();
        // The damage may extend beyond the lost frames.
        segments.setStampedBytes(file, 0);
    }

    void clearRollback() {
        segments.syncedSequenceFile.clearRollback(lastSequence);
    }

    /** Returns once the frame is durable and covered by the marker. Can be repeated after a full disk. */
    public FrameHeader writeFrame(List<ByteWriter> batches, long installCount) {
        int plaintextBytes = 0;
        for (ByteWriter batch : batches) {
            plaintextBytes += batch.getLength();
        }
        int bodyBytes = FrameBody.computeSealedBytes(plaintextBytes);
        boolean isStamped = writesStamps;
        int contentBytes = FrameHeader.BYTES + bodyBytes;
        int frameBytes =
                BitUtil.align(isStamped ? segments.stamps.computeStampedBytes(contentBytes) : contentBytes, blockBytes);
        switchSegmentIfDue(frameBytes);
        if (buffer.byteSize() < frameBytes) {
            buffer = allocator.apply(Long.highestOneBit(frameBytes) * 2);
        }
        ByteBuffer frame = buffer.asByteBuffer().limit(frameBytes).position(FrameHeader.BYTES);
        body.sealBatches(batches, lastSequence + 1, frame);
        buffer.asSlice(frame.position(), frame.remaining()).fill((byte) 0);
        FrameHeader header = new FrameHeader(
                lineage,
                lastSequence + 1,
                diskIdentity,
                installCount,
                frameBytes,
                bodyBytes,
                0,
                isStamped ? extendStampedBytes(frameBytes) : 0,
                isStamped ? FrameHeader.Format.STAMPED : FrameHeader.Format.SEALED);
        header.write(frame);
        // Elsewhere a start finds no old stamps, or does not look for them.
        boolean overwritesStamps = offset + frameBytes <= stampedBytes;
        if (isStamped) {
            segments.stamps.spreadContent(frame);
            segments.stamps.writeStamps(
                    frame,
                    offset,
                    overwritesStamps ? SectorStamps.getFrameTag(header.sequence()) : SectorStamps.NO_FRAME_TAG);
        }

        file.writeUncached(frame.rewind(), offset);
        faults.reachFaultPoint("storage.frameWritten");
        syncFile();
        faults.reachFaultPoint("storage.frameSynced");
        offset += frameBytes;
        lastSequence = header.sequence();
        stampedBytes = header.stampedBytes();
        segments.setStampedBytes(file, stampedBytes);
        marker.write(-diskIdentity, lastSequence);
        if (!overwritesStamps) {
            segments.syncedSequenceFile.writeSequence(lastSequence);
        }
        return header;
    }

    private void switchSegmentIfDue(int frameBytes) {
        if (offset > 0 && (offset + frameBytes > fileSize || segments.canReplaceOutdatedTail())) {
            // Without a spare the current segment grows, which is slower but never waits.
            Disk.File spare = segments.appendSpare(lastSequence + 1);
            if (spare != null) {
                file = spare;
                fileSize = spare.getSize();
                offset = 0;
                stampedBytes = 0;
            }
        }
    }

    /** Returns how far the segment has stamps once it holds the next frame. */
    private int extendStampedBytes(int frameBytes) {
        int previousBytes = segments.getStampedBytes(file);
        return offset > previousBytes
                ? previousBytes
                : Math.clamp(offset + frameBytes, previousBytes, Integer.MAX_VALUE);
    }

    private void syncFile() {
        try {
            file.sync();
        } catch (StorageException e) {
            // The page cache may keep showing a frame that never reaches the disk, so the next start must not trust it.
            marker.write(0, 0);
            throw new StorageException(
                    StorageException.Kind.FAILED, "cannot sync log frame sequence=" + (lastSequence + 1), e);
        }
    }
}
