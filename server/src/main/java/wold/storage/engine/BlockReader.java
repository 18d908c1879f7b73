package wold.storage.engine;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import wold.crypto.RecordCipher;

/** Finds and reads the blocks of a sorted file. Its buffers are reused from file to file. One thread at a time calls it. */
final class BlockReader {
    private static final int MAX_PREFETCHED_PAGE_COUNT = 16;

    final Block block = new Block();

    private final IndexCache indexCache;
    private final @Nullable ReadAheadBuffer readAhead;
    private final byte[] indexPage;
    private byte[] buffer = {};
    private FileFormat format;

    /** The file and the section that {@link #indexPage} belongs to. */
    private long fileNumber;

    private int sectionIndex;
    private int blockIndex;

    /** Without {@code readAhead}, each block is one read through the page cache. */
    BlockReader(FileDirectory directory, @Nullable ReadAheadBuffer readAhead) {
        this.format = directory.format;
        this.indexCache = directory.indexCache;
        this.readAhead = readAhead;
        this.indexPage = new byte[format.pageBytes];
    }

    static int countSharedBytes(byte[] left, byte[] right) {
        int index = Arrays.mismatch(left, right);
        return index < 0 ? left.length : index;
    }

    void resetPosition() {
        fileNumber = 0;
    }

    int getBufferBytes() {
        return buffer.length + block.getBufferBytes();
    }

    /** Reads the block that would hold {@code key}, for which {@link SortedFile#findSection} returned {@code section}. */
    void seekBlock(SortedFile file, int section, byte[] key) {
        openSection(file, Math.clamp(section, 0, file.getSectionCount() - 1));
        if (section != sectionIndex) {
            readBlock(file, section < 0 ? 0 : getBlockCount() - 1);
            return;
        }
        int low = findLastEntry(file, key, false);
        // Only their first keys can order the blocks whose entries equal the key's 16 bytes.
        for (int high = findLastEntry(file, key, true); low < high; ) {
            int middle = (low + high + 1) >>> 1;
            readBlock(file, middle);
            if (block.compareKey(0, key) <= 0) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        readBlock(file, low);
    }

    /** Starts the read of the block that most likely holds {@code key}, which is within {@code section}. A large row is not worth the risk. */
    void prefetchBlock(SortedFile file, int section, byte[] key) {
        openSection(file, section);
        int index = findLastEntry(file, key, true);
        int length = getBlockEnd(index) - getBlockStart(index);
        if (length <= MAX_PREFETCHED_PAGE_COUNT * format.pageBytes) {
            file.file.prefetchRange(file.footer.sectionOffsets()[section] + getBlockStart(index), length);
        }
    }

    /** Reads the block that holds the byte at {@code offset}, or else the block before that byte. */
    void readBlockAt(SortedFile file, long offset) {
        int position = Arrays.binarySearch(file.footer.sectionOffsets(), offset);
        openSection(file, position >= 0 ? position : -position - 2);
        int index = 0;
        while (index < getBlockCount() - 1
                && getBlockEnd(index) <= offset - file.footer.sectionOffsets()[sectionIndex]) {
            index++;
        }
        readBlock(file, index);
    }

    /** Returns the offset of the current block in {@code file}. */
    long getBlockOffset(SortedFile file) {
        return file.footer.sectionOffsets()[sectionIndex] + getBlockStart(blockIndex);
    }

    /** Returns the number of offsets for which {@link #readBlockAt} reads the current block. */
    long getBlockSpan(SortedFile file) {

        return blockIndex + 1 < getBlockCount()
                ? getBlockEnd(blockIndex) - getBlockStart(blockIndex)
                : getSectionEnd(file) - getBlockOffset(file);
    }

    /** Returns the offset of each block of the current section, and then that of the section's end. */
    LongStream listBlockBounds(SortedFile file) {
        long sectionOffset = file.footer.sectionOffsets()[sectionIndex];
        return LongStream.concat(
                IntStream.range(0, getBlockCount()).mapToLong(index -> sectionOffset + getBlockStart(index)),
                LongStream.of(getSectionEnd(file)));
    }

    private long getSectionEnd(SortedFile file) {
        return sectionIndex + 1 < file.getSectionCount()
                ? file.footer.sectionOffsets()[sectionIndex + 1]
                : file.descriptor.footerOffset();
    }

    /** Reads the next block for a {@code direction} of 1 and the previous for -1. Returns false if there is none. */
    boolean readAdjacentBlock(SortedFile file, int direction) {
        int index = blockIndex + direction;
        if (index < 0 || index == getBlockCount()) {
            int section = sectionIndex + direction;
            if (section < 0 || section == file.getSectionCount()) {
                return false;
            }
            openSection(file, section);
            index = direction > 0 ? 0 : getBlockCount() - 1;
        }
        readBlock(file, index);
        return true;
    }

    /** Returns the last block of the open section whose entry is below {@code key}, or equal with {@code includesEqual}; else 0. */
    private int findLastEntry(SortedFile file, byte[] key, boolean includesEqual) {
        byte[][] boundaryKeys = file.footer.boundaryKeys();
        int prefixBytes = countSharedBytes(boundaryKeys[sectionIndex], boundaryKeys[sectionIndex + 1]);
        long firstWord = FileFormat.readKeyWord(key, prefixBytes, key.length);
        long secondWord = FileFormat.readKeyWord(key, prefixBytes + Long.BYTES, key.length);
        int low = 0;
        for (int high = getBlockCount() - 1; low < high; ) {
            int middle = (low + high + 1) >>> 1;
            int offset = format.getEntryOffset(middle);
            int order = Long.compareUnsigned(FileFormat.readLong(indexPage, offset), firstWord);
            if (order == 0) {
                order = Long.compareUnsigned(FileFormat.readLong(indexPage, offset + Long.BYTES), secondWord);
            }
            if (order < 0 || (order == 0 && includesEqual)) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    private void openSection(SortedFile file, int section) {
        if (fileNumber == file.descriptor.number() && sectionIndex == section) {
            return;
        }
        indexCache.copyEntries(file, section, indexPage);
        format = file.format;
        fileNumber = file.descriptor.number();
        sectionIndex = section;
        blockIndex = -1;
    }

    private void readBlock(SortedFile file, int index) {
        if (index == blockIndex) {
            return;
        }
        int start = getBlockStart(index);
        int length = getBlockEnd(index) - start;
        long fileOffset = file.footer.sectionOffsets()[sectionIndex] + start;
        if (buffer.length < length) {
            buffer = new byte[Math.max(length, format.pageBytes)];
        }
        if (readAhead == null) {
            file.file.read(ByteBuffer.wrap(buffer, 0, length), fileOffset);
        } else {
            readAhead.readBytes(file, fileOffset, buffer, length);
        }
        if (format.isSealed) {
            file.openRecord(buffer, length, fileOffset);
            block.decodeRows(buffer, RecordCipher.HEADER_BYTES, length - RecordCipher.TAG_BYTES);
        } else if (FileFormat.readInt(buffer, 0)
                == FileFormat.computeChecksum(buffer, Integer.BYTES, length - Integer.BYTES)) {
            block.decodeRows(buffer, Integer.BYTES, length);
        } else {
            throw file.createChecksumFailure(fileOffset);
        }
        blockIndex = index;
    }

    private int getBlockCount() {
        return FileFormat.readInt(indexPage, format.getBlockCountOffset());
    }

    private int getBlockStart(int index) {
        return index == 0 ? 0 : getBlockEnd(index - 1);
    }

    private int getBlockEnd(int index) {
        return FileFormat.readInt(indexPage, format.getEntryOffset(index) + FileFormat.ENTRY_KEY_BYTES);
    }
}
