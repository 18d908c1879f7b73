package wold.storage.engine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;
import wold.runtime.Invariants;

/**
 * Writes rows of one partition, in strictly ascending key order, to a new file. One thread at a time calls it, and a call
 * that finds the disk full can be repeated.
 */
public final class SortedFileWriter {
    private final FileDirectory directory;
    private final FileFormat format;
    private final long fileNumber;
    private final boolean compressesBlocks;
    private final List<byte[]> boundaryKeys = new ArrayList<>();
    private final LongArrayList sectionOffsets = new LongArrayList();
    private final IntArrayList cacheSlots = new IntArrayList();
    private Disk.@Nullable File file;
    private long fileOffset;
    private long rowCount;
    private long deletionCount;
    private long rowBytes;
    private long keyHashSum;

    private final byte[] indexPage;
    private final List<byte[]> blockFirstKeys = new ArrayList<>();
    private byte[] section = {};
    private int sectionLength;
    private int sectionRowBytes;
    private int hashCount;

    /** Whether {@link #section} is complete and not yet written. */
    private boolean isSectionSealed;

    /** The start of the open block in {@link #section}, or -1. */
    private int blockOffset = -1;

    private int lastKeyOffset;
    private int lastKeyLength;

    /** The last key of the last closed block. */
    private byte[] lastKey = {};

    private byte[] compressedRows = {};

    SortedFileWriter(FileDirectory directory, boolean compressesBlocks) {
        this.directory = directory;
        this.format = directory.format;
        this.fileNumber = directory.allocateFileNumber();
        this.compressesBlocks = compressesBlocks;
        this.indexPage = new byte[format.pageBytes];
        sectionOffsets.addLong(0);
    }

    /** Copies the key at {@code keyOffset} and the value after it. A {@code valueLength} of -1 is a deletion. */
    public void addRow(byte[] source, int keyOffset, int keyLength, int valueLength) {
        int byteCount = keyLength + Math.max(0, valueLength);
        if (keyLength > Block.MAX_KEY_BYTES) {
            throw Invariants.createViolation("keyLength=%d exceeds %d", keyLength, Block.MAX_KEY_BYTES);
        }
        boolean startsBlock =
                blockOffset < 0 || sectionLength - blockOffset + Block.ROW_HEADER_BYTES + byteCount > format.pageBytes;
        if (startsBlock) {
            startBlock(Arrays.copyOfRange(source, keyOffset, keyOffset + keyLength), byteCount);
        }
        long hash = format.hashKey(source, keyOffset, keyLength);
        format.addToFilter(indexPage, hash);
        hashCount++;
        if (keyLength >= FileFormat.COLLECTION_PREFIX_BYTES
                && (startsBlock || !continuesCollection(source, keyOffset))) {
            format.addToFilter(indexPage, format.hashKey(source, keyOffset, FileFormat.COLLECTION_PREFIX_BYTES));
            hashCount++;
        }
        lastKeyOffset = sectionLength + Block.ROW_HEADER_BYTES;
        lastKeyLength = keyLength;
        FileFormat.writeInt(section, sectionLength, keyLength << Short.SIZE);
        FileFormat.writeInt(section, sectionLength + Short.BYTES, valueLength);
        System.arraycopy(source, keyOffset, section, lastKeyOffset, byteCount);
        sectionLength = lastKeyOffset + byteCount;
        keyHashSum += hash;
        rowCount++;
        deletionCount += valueLength < 0 ? 1 : 0;
    }

    /** Syncs the file, which is not part of the store until it is committed. Returns null if it has no rows. */
    public @Nullable SortedFile finishFile() {
        if (rowCount == 0) {
            return null;
        }
        if (blockOffset >= 0) {
            closeBlock();
            sealSection(lastKey);
        }
        writeSealedSection();
        FileFooter footer = new FileFooter(
                boundaryKeys.toArray(byte[][]::new),
                sectionOffsets.toLongArray(),
                rowCount,
                deletionCount,
                rowBytes,
                keyHashSum);
        byte[] encoded = footer.encodeFooter();
        openFile().writeUncached(ByteBuffer.wrap(Arrays.copyOf(encoded, alignToPage(encoded.length))), fileOffset);
        FileDirectory.syncFile(openFile(), getName());
        var descriptor = new SortedFile.Descriptor(
                fileNumber, fileOffset, encoded.length, FileFormat.computeChecksum(encoded, 0, encoded.length));
        return new SortedFile(descriptor, footer, openFile(), cacheSlots.toIntArray());
    }

    /** Deletes a file that will not be committed. */
    public void discardFile() {
        if (file != null) {
            directory.scheduleDeletion(getName());
        }
    }

    private boolean continuesCollection(byte[] source, int keyOffset) {
        int secondWordOffset = FileFormat.COLLECTION_PREFIX_BYTES - Long.BYTES;
        return lastKeyLength >= FileFormat.COLLECTION_PREFIX_BYTES
                && FileFormat.readLong(source, keyOffset + secondWordOffset)
                        == FileFormat.readLong(section, lastKeyOffset + secondWordOffset)
                && FileFormat.readLong(source, keyOffset) == FileFormat.readLong(section, lastKeyOffset);
    }

    private void startBlock(byte[] firstKey, int firstRowBytes) {
        if (blockOffset >= 0) {
            closeBlock();
            if (Arrays.compareUnsigned(lastKey, firstKey) >= 0) {
                throw Invariants.createViolation("row=%d of file=%s is out of key order", rowCount, getName());
            }
            if (blockFirstKeys.size() == format.maxBlockCount
                    || hashCount >= format.maxHashCount
                    || sectionRowBytes >= format.getSectionBytes()) {
                sealSection(Arrays.copyOf(firstKey, Arrays.mismatch(lastKey, firstKey) + 1));
            }
        } else if (boundaryKeys.isEmpty()) {
            boundaryKeys.add(firstKey);
        }
        writeSealedSection();
        // Room for this block, the padding and the index page.
        int capacity =
                sectionLength + Block.HEADER_BYTES + Block.ROW_HEADER_BYTES + firstRowBytes + 3 * format.pageBytes;
        if (section.length < capacity) {
            section = Arrays.copyOf(section, capacity + Math.min(capacity, format.getSectionBytes() / 2));
        }
        blockFirstKeys.add(firstKey);
        blockOffset = sectionLength;
        sectionLength += Block.HEADER_BYTES;
    }

    private void closeBlock() {
        lastKey = Arrays.copyOfRange(section, lastKeyOffset, lastKeyOffset + lastKeyLength);
        int rowsOffset = blockOffset + Block.HEADER_BYTES;
        int byteCount = sectionLength - rowsOffset;
        sectionRowBytes += byteCount;
        rowBytes += byteCount;
        int checkedOffset = blockOffset + Integer.BYTES;
        FileFormat.writeInt(section, checkedOffset, compressesBlocks && compressRows(rowsOffset) ? byteCount : 0);
        FileFormat.writeInt(
                section,
                blockOffset,
                FileFormat.computeChecksum(section, checkedOffset, sectionLength - checkedOffset));
        FileFormat.writeInt(
                indexPage,
                format.getEntryOffset(blockFirstKeys.size() - 1) + FileFormat.ENTRY_KEY_BYTES,
                sectionLength);
        blockOffset = -1;
    }

    /** Returns false, and leaves the rows as they are, if compression saves less than an eighth. */
    private boolean compressRows(int rowsOffset) {
        LZ4Compressor compressor = Block.LZ4.fastCompressor();
        int byteCount = sectionLength - rowsOffset;
        if (compressedRows.length < compressor.maxCompressedLength(byteCount)) {
            compressedRows = new byte[compressor.maxCompressedLength(byteCount + format.pageBytes)];
        }
        int compressedBytes = compressor.compress(section, rowsOffset, byteCount, compressedRows, 0);
        if (compressedBytes > byteCount - byteCount / 8) {
            return false;
        }
        System.arraycopy(compressedRows, 0, section, rowsOffset, compressedBytes);
        sectionLength = rowsOffset + compressedBytes;
        return true;
    }

    private void sealSection(byte[] endKey) {
        int prefixBytes = BlockReader.countSharedBytes(boundaryKeys.getLast(), endKey);
        for (int i = 0; i < blockFirstKeys.size(); i++) {
            byte[] key = blockFirstKeys.get(i);
            int byteCount = Math.min(FileFormat.ENTRY_KEY_BYTES, key.length - prefixBytes);
            System.arraycopy(key, prefixBytes, indexPage, format.getEntryOffset(i), byteCount);
        }
        FileFormat.writeInt(indexPage, format.getBlockCountOffset(), blockFirstKeys.size());
        int checksumOffset = format.getChecksumOffset();
        FileFormat.writeInt(indexPage, checksumOffset, FileFormat.computeChecksum(indexPage, 0, checksumOffset));
        int pageOffset = alignToPage(sectionLength);
        Arrays.fill(section, sectionLength, pageOffset, (byte) 0);
        System.arraycopy(indexPage, 0, section, pageOffset, indexPage.length);
        sectionLength = pageOffset + indexPage.length;
        cacheSlots.addInt(directory.indexCache.insertPage(fileNumber, cacheSlots.size(), indexPage));
        boundaryKeys.add(endKey);
        sectionOffsets.addLong(fileOffset + sectionLength);
        isSectionSealed = true;
    }

    private void writeSealedSection() {
        if (!isSectionSealed) {
            return;
        }
        openFile().writeUncached(ByteBuffer.wrap(section, 0, sectionLength), fileOffset);
        fileOffset += sectionLength;
        isSectionSealed = false;
        sectionLength = 0;
        sectionRowBytes = 0;
        hashCount = 0;
        blockFirstKeys.clear();
        Arrays.fill(indexPage, (byte) 0);
    }

    private Disk.File openFile() {
        if (file == null) {
            file = directory.openFile(getName());
        }
        return file;
    }

    private String getName() {
        return SortedFile.NAME_PREFIX + fileNumber;
    }

    private int alignToPage(int byteCount) {
        return Math.ceilDiv(byteCount, format.pageBytes) * format.pageBytes;
    }
}
