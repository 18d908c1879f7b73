package wold.storage.engine;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import net.jpountz.lz4.LZ4Compressor;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.runtime.Invariants;
import wold.runtime.SeriesKeys;
import wold.storage.environment.NumberedFiles;
import wold.storage.format.EngineLayout;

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
    private int keyVersion;

    /** See {@link SortedFile.Descriptor#seriesTimestamp}. */
    private long seriesTimestamp;

    private long fileOffset;
    private long rowCount;
    private long deletionCount;
    private long rowBytes;
    private long keyHashSum;

    private final byte[] indexPage;
    private final List<byte[]> blockFirstKeys = new ArrayList<>();
    private int sectionLength;
    private int sectionRowBytes;
    private int hashCount;

    /** The bytes that belong at {@link #fileOffset}. It always has room for the open block and the end of its section. */
    private ByteBuffer output = ByteBuffer.allocate(0);

    private byte[] block = {};

    /** 0 while no block is open. */
    private int blockLength;

    private int lastKeyOffset;
    private int lastKeyLength;

    /** The last key of the last closed block. */
    private byte[] lastKey = {};

    private byte[] compressedRows = {};

    SortedFileWriter(FileDirectory directory, boolean compressesBlocks, int maxKeyVersion) {
        this.keyVersion = maxKeyVersion;
        this.directory = directory;
        this.format = directory.format;
        this.fileNumber = directory.allocateFileNumber();
        this.compressesBlocks = compressesBlocks;
        this.indexPage = new byte[format.pageBytes];
        sectionOffsets.addLong(0);
    }

    /** Returns a writer of one of the {@link SeriesFiles}. */
    public static SortedFileWriter createSeriesWriter(FileDirectory directory) {
        var writer = new SortedFileWriter(directory, true, Integer.MAX_VALUE);
        writer.seriesTimestamp = 1;
        return writer;
    }

    /** Copies the key at {@code keyOffset} and the value after it. A {@code valueLength} of -1 is a deletion. */
    public void addRow(byte[] source, int keyOffset, int keyLength, int valueLength) {
        int byteCount = keyLength + Math.max(0, valueLength);
        if (keyLength > Block.MAX_KEY_BYTES) {
            throw Invariants.createViolation("keyLength=%d exceeds %d", keyLength, Block.MAX_KEY_BYTES);
        }
        boolean startsBlock = blockLength == 0
                || blockLength + Block.ROW_HEADER_BYTES + byteCount > format.pageBytes + RecordCipher.HEADER_BYTES;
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
        lastKeyOffset = blockLength + Block.ROW_HEADER_BYTES;
        lastKeyLength = keyLength;
        FileFormat.writeInt(block, blockLength, keyLength << Short.SIZE);
        FileFormat.writeInt(block, blockLength + Short.BYTES, valueLength);
        System.arraycopy(source, keyOffset, block, lastKeyOffset, byteCount);
        blockLength = lastKeyOffset + byteCount;
        if (seriesTimestamp != 0) {
            seriesTimestamp =
                    Math.max(seriesTimestamp, SeriesKeys.getTimestamp(source, keyOffset + EngineLayout.PREFIX_BYTES));
        }
        keyHashSum += hash;
        rowCount++;
        deletionCount += valueLength < 0 ? 1 : 0;
    }

    /** Syncs the file, which is not part of the store until it is committed. Returns null if it has no rows. */
    public @Nullable SortedFile finishFile() {
        if (rowCount == 0) {
            return null;
        }
        if (blockLength > 0) {
            closeBlock();
            sealSection(lastKey);
        }
        flushOutput();
        releaseOutput();
        FileFooter footer = new FileFooter(
                boundaryKeys.toArray(byte[][]::new),
                sectionOffsets.toLongArray(),
                rowCount,
                deletionCount,
                rowBytes,
                keyHashSum,
                compressesBlocks);
        byte[] encoded =
                directory.cipher.sealCopy(footer.encodeFooter(), FileFormat.computeContext(fileNumber, fileOffset));
        openFile().writeUncached(ByteBuffer.wrap(Arrays.copyOf(encoded, alignToPage(encoded.length))), fileOffset);
        NumberedFiles.syncFile(openFile(), getName());
        var descriptor = new SortedFile.Descriptor(
                fileNumber,
                fileOffset,
                encoded.length,
                FileFormat.computeChecksum(encoded, 0, encoded.length),
                true,
                keyVersion,
                seriesTimestamp);
        return new SortedFile(directory, descriptor, footer, openFile(), cacheSlots.toIntArray());
    }

    /** Returns the size of the closed blocks. */
    long getOutputBytes() {
        return fileOffset + output.position();
    }

    /** Deletes a file that will not be committed. */
    public void discardFile() {
        releaseOutput();
        if (file != null) {
            directory.scheduleDeletion(getName());
        } else {
            directory.removeKeyVersion(getName());
        }
    }

    private boolean continuesCollection(byte[] source, int keyOffset) {
        int secondWordOffset = FileFormat.COLLECTION_PREFIX_BYTES - Long.BYTES;
        return lastKeyLength >= FileFormat.COLLECTION_PREFIX_BYTES
                && FileFormat.readLong(source, keyOffset + secondWordOffset)
                        == FileFormat.readLong(block, lastKeyOffset + secondWordOffset)
                && FileFormat.readLong(source, keyOffset) == FileFormat.readLong(block, lastKeyOffset);
    }

    private void startBlock(byte[] firstKey, int firstRowBytes) {
        if (blockLength > 0) {
            closeBlock();
            if (Arrays.compareUnsigned(lastKey, firstKey) >= 0) {
                throw Invariants.createViolation("row=%d of file=%s is out of key order", rowCount, getName());
            }
            if (blockFirstKeys.size() == format.maxBlockCount
                    || hashCount >= format.maxHashCount
                    // Each section has a key on the heap, and series take terabytes.
                    || (seriesTimestamp == 0 && sectionRowBytes >= format.getSectionBytes())) {
                sealSection(Arrays.copyOf(firstKey, Arrays.mismatch(lastKey, firstKey) + 1));
            }
        } else if (boundaryKeys.isEmpty()) {
            boundaryKeys.add(firstKey);
            keyVersion = Math.min(keyVersion, directory.cipher.getKeyVersion());
            directory.recordKeyVersion(getName(), keyVersion);
        }
        int maxBlockBytes = Math.max(format.pageBytes, Integer.BYTES + Block.ROW_HEADER_BYTES + firstRowBytes)
                + RecordCipher.OVERHEAD_BYTES;
        // The padding and the index page may follow the block.
        reserveOutput(maxBlockBytes + 2 * format.pageBytes);
        if (block.length < maxBlockBytes) {
            block = new byte[maxBlockBytes];
        }
        blockFirstKeys.add(firstKey);
        blockLength = Block.HEADER_BYTES;
    }

    private void closeBlock() {
        lastKey = Arrays.copyOfRange(block, lastKeyOffset, lastKeyOffset + lastKeyLength);
        int byteCount = blockLength - Block.HEADER_BYTES;
        sectionRowBytes += byteCount;
        rowBytes += byteCount;
        FileFormat.writeInt(
                block, RecordCipher.HEADER_BYTES, compressesBlocks && compressRows(byteCount) ? byteCount : 0);
        blockLength += RecordCipher.TAG_BYTES;
        appendRecord(block, blockLength);
        sectionLength += blockLength;
        FileFormat.writeInt(
                indexPage,
                format.getEntryOffset(blockFirstKeys.size() - 1) + FileFormat.ENTRY_KEY_BYTES,
                sectionLength);
        blockLength = 0;
    }

    /** Returns false, and leaves the rows as they are, if compression saves less than an eighth. */
    private boolean compressRows(int byteCount) {
        LZ4Compressor compressor = Block.LZ4.fastCompressor();
        if (compressedRows.length < compressor.maxCompressedLength(byteCount)) {
            compressedRows = new byte[compressor.maxCompressedLength(block.length)];
        }
        int compressedBytes = compressor.compress(block, Block.HEADER_BYTES, byteCount, compressedRows, 0);
        if (compressedBytes > byteCount - byteCount / 8) {
            return false;
        }
        System.arraycopy(compressedRows, 0, block, Block.HEADER_BYTES, compressedBytes);
        blockLength = Block.HEADER_BYTES + compressedBytes;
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
        cacheSlots.addInt(directory.indexCache.insertPage(fileNumber, cacheSlots.size(), indexPage));
        output.put(new byte[alignToPage(sectionLength) - sectionLength]);
        appendRecord(indexPage, indexPage.length);
        boundaryKeys.add(endKey);
        sectionOffsets.addLong(fileOffset + output.position());
        sectionLength = 0;
        sectionRowBytes = 0;
        hashCount = 0;
        blockFirstKeys.clear();
        Arrays.fill(indexPage, (byte) 0);
    }

    /** Overwrites {@code record} with its sealed form. */
    private void appendRecord(byte[] record, int length) {
        directory.cipher.sealRecord(record, 0, length, FileFormat.computeContext(fileNumber, getOutputBytes()));
        output.put(record, 0, length);
    }

    private void reserveOutput(int byteCount) {
        if (output.capacity() == 0) {
            output = directory.acquireIoBuffer();
        }
        if (output.remaining() < byteCount) {
            flushOutput();
        }
        if (output.remaining() < byteCount) {
            ByteBuffer largerOutput =
                    ByteBuffer.allocate(output.position() + byteCount).put(output.flip());
            releaseOutput();
            output = largerOutput;
        }
    }

    /** Writes the whole pages of {@link #output}. */
    private void flushOutput() {
        int byteCount = output.position() - output.position() % format.pageBytes;
        if (byteCount > 0) {
            openFile().writeUncached(output.slice(0, byteCount), fileOffset);
            fileOffset += byteCount;
            output.flip().position(byteCount).compact();
        }
    }

    private void releaseOutput() {
        directory.releaseIoBuffer(output);
        output = ByteBuffer.allocate(0);
    }

    private Disk.File openFile() {
        if (file == null) {
            file = directory.openFile(getName());
        }
        return file;
    }

    private String getName() {
        return (seriesTimestamp == 0 ? SortedFile.NAME_PREFIX : SortedFile.SERIES_NAME_PREFIX) + fileNumber;
    }

    private int alignToPage(int byteCount) {
        return Math.ceilDiv(byteCount, format.pageBytes) * format.pageBytes;
    }
}
