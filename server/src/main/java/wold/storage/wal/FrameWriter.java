package wold.storage.wal;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.LongFunction;
import wold.codec.ByteWriter;
import wold.runtime.Disk;
import wold.runtime.FaultInjector;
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

    /** Where the next frame belongs. */
    public record Tail(Disk.File file, long offset, long lastSequence) {}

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
    }

    long getDiskIdentity() {
        return diskIdentity;
    }

    /** Call it before the first frame, which overwrites the evidence that the log has lost frames. */
    public void recordRollback() {
        segments.syncedSequenceFile.recordRollback();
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
        int frameBytes = (FrameHeader.BYTES + bodyBytes + blockBytes - 1) & -blockBytes;
        if (buffer.byteSize() < frameBytes) {
            buffer = allocator.apply(Long.highestOneBit(frameBytes) * 2);
        }
        ByteBuffer frame = buffer.asByteBuffer().limit(frameBytes).position(FrameHeader.BYTES);
        body.sealBatches(batches, lastSequence + 1, frame);
        buffer.asSlice(frame.position(), frame.remaining()).fill((byte) 0);
        FrameHeader header =
                new FrameHeader(lineage, lastSequence + 1, diskIdentity, installCount, frameBytes, bodyBytes, 0, true);
        header.write(frame);

        if (offset > 0 && (offset + frameBytes > fileSize || segments.canReplaceOutdatedTail())) {
            // Without a spare the current segment grows, which is slower but never waits.
            Disk.File spare = segments.appendSpare(header.sequence());
            if (spare != null) {
                file = spare;
                fileSize = spare.getSize();
                offset = 0;
            }
        }
        file.writeUncached(frame.rewind(), offset);
        faults.reachFaultPoint("storage.frameWritten");
        syncFile();
        faults.reachFaultPoint("storage.frameSynced");
        offset += frameBytes;
        lastSequence = header.sequence();
        marker.write(-diskIdentity, lastSequence);
        segments.syncedSequenceFile.writeSequence(lastSequence);
        return header;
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
