package wold.storage.engine;

import java.nio.ByteBuffer;

/** Serves ascending reads of sorted files from large reads that bypass the page cache. */
final class ReadAheadBuffer {
    private final FileDirectory directory;
    private final ByteBuffer buffer;
    private long fileNumber;
    private long startOffset;

    ReadAheadBuffer(FileDirectory directory) {
        this.directory = directory;
        this.buffer = directory.acquireIoBuffer();
    }

    void readBytes(SortedFile file, long offset, byte[] target, int length) {
        int pageBytes = directory.format.pageBytes;
        for (int copiedBytes = 0; copiedBytes < length; ) {
            long position = offset + copiedBytes;
            if (fileNumber != file.descriptor.number()
                    || position < startOffset
                    || position >= startOffset + buffer.limit()) {
                fileNumber = file.descriptor.number();
                startOffset = position - position % pageBytes;
                buffer.clear().limit((int) Math.min(buffer.capacity(), file.descriptor.footerOffset() - startOffset));
                file.file.readUncached(buffer, startOffset);
            }
            int index = (int) (position - startOffset);
            int byteCount = Math.min(length - copiedBytes, buffer.limit() - index);
            buffer.get(index, target, copiedBytes, byteCount);
            copiedBytes += byteCount;
        }
    }

    /** Called once, after the last read. */
    void releaseBuffer() {
        directory.releaseIoBuffer(buffer);
    }
}
