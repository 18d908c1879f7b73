package wold.storage.engine;

import java.nio.ByteBuffer;
import java.util.Arrays;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.runtime.KeyRange;
import wold.runtime.StorageException;

/** An open, immutable file of at least one row, in the {@link FileFormat}. Any thread may read it. */
public final class SortedFile {
    public static final String NAME_PREFIX = "rows-";
    static final String SERIES_NAME_PREFIX = "stream-";

    /**
     * What the manifest records of a file.
     *
     * @param keyVersion the file has no record under an earlier key, and no row that was deleted before that key was created
     * @param seriesTimestamp that of the newest row of one of the {@link SeriesFiles}; 0 for any other file
     */
    record Descriptor(
            long number,
            long footerOffset,
            int footerBytes,
            int footerChecksum,
            boolean isSealed,
            int keyVersion,
            long seriesTimestamp) {
        String getName() {
            return (seriesTimestamp == 0 ? NAME_PREFIX : SERIES_NAME_PREFIX) + number;
        }
    }

    final Descriptor descriptor;
    final FileFooter footer;
    final Disk.File file;
    final FileFormat format;

    /** The {@link IndexCache} slot that last held each section's index page. That cache's lock guards it. */
    final int[] cacheSlots;

    /** The first 16 bytes of each boundary key, so that a search rarely follows a pointer. */
    private final long[] boundaryWords;

    private final RecordCipher cipher;

    SortedFile(FileDirectory directory, Descriptor descriptor, FileFooter footer, Disk.File file, int[] cacheSlots) {
        this.format = descriptor.isSealed() ? directory.format : directory.unsealedFormat;
        this.cipher = directory.cipher;
        this.descriptor = descriptor;
        this.footer = footer;
        this.file = file;
        this.cacheSlots = cacheSlots;
        this.boundaryWords = new long[2 * footer.boundaryKeys().length];
        Arrays.setAll(boundaryWords, i -> {
            byte[] key = footer.boundaryKeys()[i / 2];
            return FileFormat.readKeyWord(key, i % 2 * Long.BYTES, key.length);
        });
    }

    static SortedFile openFile(FileDirectory directory, Descriptor descriptor) {
        String name = descriptor.getName();
        Disk.File file = directory.openFile(name);
        byte[] encoded = new byte[descriptor.footerBytes()];
        if (file.getSize() < descriptor.footerOffset() + encoded.length) {
            throw StorageException.createDamage("file=" + name + " is truncated to size=" + file.getSize());
        }
        file.read(ByteBuffer.wrap(encoded), descriptor.footerOffset());
        if (FileFormat.computeChecksum(encoded, 0, encoded.length) != descriptor.footerChecksum()) {
            throw StorageException.createDamage("the footer of file=" + name + " fails its checksum");
        }
        byte[] plaintext = descriptor.isSealed()
                ? directory.cipher.openCopy(
                        encoded, FileFormat.computeContext(descriptor.number(), descriptor.footerOffset()))
                : encoded;
        if (plaintext == null) {
            throw StorageException.createDamage("the footer of file=" + name + " fails authentication");
        }
        FileFooter footer = FileFooter.decodeFooter(plaintext);
        directory.recordKeyVersion(name, descriptor.keyVersion());
        return new SortedFile(directory, descriptor, footer, file, new int[footer.boundaryKeys().length - 1]);
    }

    /** Returns a number that two files of one store share only if they hold the same keys. */
    public long getKeyHashSum() {
        return footer.keyHashSum();
    }

    /** Returns the size of the rows before compression. */
    public long getRowBytes() {
        return footer.rowBytes();
    }

    /** A range within one section counts as nothing, and one across a boundary as a section, which is right on average. */
    long estimateRowBytes(KeyRange range) {
        int sectionCount = Math.max(0, findSection(range.end())) - Math.max(0, findSection(range.start()));
        return getRowBytes() / getSectionCount() * sectionCount;
    }

    String getName() {
        return descriptor.getName();
    }

    long getFileBytes() {
        return descriptor.footerOffset() + descriptor.footerBytes();
    }

    int getSectionCount() {
        return boundaryWords.length / 2 - 1;
    }

    byte[] getFirstKey() {
        return footer.boundaryKeys()[0];
    }

    byte[] getLastKey() {
        return footer.boundaryKeys()[getSectionCount()];
    }

    /** Returns the section that would hold {@code key}: -1 below the first key, the section count above the last. */
    int findSection(byte[] key) {
        long firstWord = FileFormat.readKeyWord(key, 0, key.length);
        long secondWord = FileFormat.readKeyWord(key, Long.BYTES, key.length);
        int low = -1;
        for (int high = getSectionCount(); low < high; ) {
            int middle = (low + high + 1) >> 1;
            int order = boundaryWords[2 * middle] != firstWord
                    ? Long.compareUnsigned(boundaryWords[2 * middle], firstWord)
                    : Long.compareUnsigned(boundaryWords[2 * middle + 1], secondWord);
            if (order == 0) {
                order = Arrays.compareUnsigned(footer.boundaryKeys()[middle], key);
            }
            if (order < 0 || (order == 0 && middle < getSectionCount())) {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        return low;
    }

    /** Opens the record that was read from {@code offset} to the start of {@code array}. */
    void openRecord(byte[] array, int length, long offset) {
        if (!cipher.openRecord(array, 0, length, FileFormat.computeContext(descriptor.number(), offset))) {
            throw createChecksumFailure(offset);
        }
    }

    StorageException createChecksumFailure(long offset) {
        return StorageException.createDamage("file=" + getName() + " fails its checksum at offset=" + offset);
    }
}
