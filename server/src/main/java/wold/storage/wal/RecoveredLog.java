package wold.storage.wal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.runtime.Disk;
import wold.runtime.StorageException;
import wold.storage.format.FrameHeader;
import wold.storage.wal.LogSegments.Link;

/**
 * The frames found at startup, from {@code firstSequence} to {@code lastHeader}. The next frame belongs at
 * {@code endOffset} of the last link.
 *
 * @param mayLackSyncedFrame whether a frame with one sync can have followed, and no sector proves that it did not
 */
public record RecoveredLog(
        LogSegments segments,
        List<Link> chain,
        long firstSequence,
        FrameHeader lastHeader,
        long endOffset,
        long totalBytes,
        boolean mayLackSyncedFrame) {
    private static final int SCAN_BYTES = 1 << 20;

    /** Verifies the log from frame {@code firstSequence} on. Only its last frame may be torn; otherwise it throws. */
    public static RecoveredLog recover(LogSegments segments, long lineage, long firstSequence, int blockBytes) {
        List<Link> chain = new ArrayList<>();
        List<Disk.File> headerlessFiles = new ArrayList<>();
        for (Disk.File file : segments.listSpares()) {
            FrameHeader header = readHeader(file, 0, lineage);
            if (header == null) {
                headerlessFiles.add(file);
            } else {
                chain.add(new Link(file, header.sequence()));
                segments.setStampedBytes(file, header.stampedBytes());
            }
        }
        chain.sort(Comparator.comparingLong(Link::firstSequence));
        while (chain.size() > 1 && chain.get(1).firstSequence() <= firstSequence) {
            chain.removeFirst();
        }
        if (chain.isEmpty() || chain.getFirst().firstSequence() > firstSequence) {
            throw StorageException.createDamage(
                    "the log lacks frame sequence=" + firstSequence + ", where the store's checkpoint starts");
        }

        FrameReader reader = new FrameReader(segments, chain, lineage);
        FrameHeader lastHeader = null;
        long totalBytes = 0;
        for (FrameHeader header = reader.readFrame(); header != null; header = reader.readFrame()) {
            lastHeader = header;
            totalBytes += header.sequence() < firstSequence ? 0 : header.frameBytes();
        }
        Disk.File lastFile = chain.getLast().file();
        long unreadSequence = reader.nextSequence;
        if (lastHeader == null
                || reader.linkIndex < chain.size() - 1
                || containsFrameAfter(lastFile, reader.offset, lineage, unreadSequence)
                || headerlessFiles.stream().anyMatch(file -> containsFrameAfter(file, 0, lineage, unreadSequence))) {
            throw StorageException.createDamage(
                    "log frame sequence=" + unreadSequence + " was synced but is unreadable");
        }
        // After a process crash the last frame can be readable without being durable.
        lastFile.sync();
        chain.forEach(segments::appendLink);
        // The header of a torn first frame counts stamps that may not exist.
        int stampedBytes = reader.offset == 0 ? 0 : lastHeader.stampedBytes();
        segments.setStampedBytes(lastFile, stampedBytes);
        FrameHeader next = readHeader(lastFile, reader.offset, lineage);
        // Without its header, a frame is only known to cover one block.
        int nextFrameBytes = next != null && next.sequence() == unreadSequence ? next.frameBytes() : blockBytes;
        boolean mayLackSyncedFrame = reader.offset + nextFrameBytes <= stampedBytes
                && !segments.stamps.hasUnwrittenSector(lastFile, reader.offset, nextFrameBytes, unreadSequence);
        return new RecoveredLog(
                segments, chain, firstSequence, lastHeader, reader.offset, totalBytes, mayLackSyncedFrame);
    }

    public FrameWriter.Tail getTail() {
        return new FrameWriter.Tail(
                chain.getLast().file(),
                endOffset,
                lastHeader.sequence(),
                lastHeader.format() == FrameHeader.Format.STAMPED);
    }

    /** Passes the body of each frame to {@code consumer}. Several loops may do so at once. */
    public void replayFrames(Consumer<ByteReader> consumer) {
        FrameReader reader = new FrameReader(segments, chain, lastHeader.lineage());
        while (reader.nextSequence <= lastHeader.sequence()) {
            FrameHeader header = reader.readFrame();
            if (header == null) {
                throw StorageException.createDamage(
                        "log frame sequence=" + reader.nextSequence + " became unreadable during replay");
            }
            if (header.sequence() >= firstSequence) {
                consumer.accept(new ByteReader(reader.body).wrap(reader.body, 0, reader.plaintextBytes));
            }
        }
    }

    private static @Nullable FrameHeader readHeader(Disk.File file, long offset, long lineage) {
        if (offset + FrameHeader.BYTES > file.getSize()) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.allocate(FrameHeader.BYTES);
        file.read(buffer, offset);
        return FrameHeader.read(buffer, 0, lineage);
    }

    private static boolean containsFrameAfter(Disk.File file, long startOffset, long lineage, long sequence) {
        long size = file.getSize();
        ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(size, SCAN_BYTES + FrameHeader.BYTES));
        for (long offset = startOffset; offset < size; offset += SCAN_BYTES) {
            int length = (int) Math.min(buffer.capacity(), size - offset);
            file.read(buffer.clear().limit(length), offset);
            for (int index = 0; index + FrameHeader.BYTES <= length; index += Long.BYTES) {
                FrameHeader header = FrameHeader.read(buffer, index, lineage);
                if (header != null && header.sequence() > sequence) {
                    return true;
                }
            }
        }
        return false;
    }

    private static final class FrameReader {
        private final LogSegments segments;
        private final List<Link> chain;
        private final long lineage;
        private byte[] body = new byte[0];
        private int plaintextBytes;
        private int linkIndex;
        private long offset;
        private long nextSequence;

        FrameReader(LogSegments segments, List<Link> chain, long lineage) {
            this.segments = segments;
            this.chain = chain;
            this.lineage = lineage;
            this.nextSequence = chain.getFirst().firstSequence();
        }

        /** Reads the next frame into {@link #body}, or returns null if it is not intact. */
        @Nullable
        FrameHeader readFrame() {
            if (linkIndex + 1 < chain.size() && chain.get(linkIndex + 1).firstSequence() == nextSequence) {
                linkIndex++;
                offset = 0;
            }
            Disk.File file = chain.get(linkIndex).file();
            FrameHeader header = readHeader(file, offset, lineage);
            if (header == null || header.sequence() != nextSequence || offset + header.frameBytes() > file.getSize()) {
                return null;
            }
            if (body.length < header.frameBytes()) {
                body = new byte[Math.max(header.frameBytes(), body.length * 2)];
            }
            file.read(ByteBuffer.wrap(body, 0, header.frameBytes()), offset);
            if (header.format() == FrameHeader.Format.STAMPED) {
                segments.stamps.gatherContent(body, header.frameBytes());
            }
            plaintextBytes = FrameBody.openBody(segments.cipher, header, body);
            if (plaintextBytes == FrameBody.DAMAGED) {
                return null;
            }
            offset += header.frameBytes();
            nextSequence++;
            return header;
        }
    }
}
