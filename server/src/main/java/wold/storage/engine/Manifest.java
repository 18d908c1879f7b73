package wold.storage.engine;

import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.runtime.KeyRange;
import wold.runtime.StorageException;
import wold.storage.environment.NumberedFiles;
import wold.storage.format.Envelope;

/**
 * The complete state of a store. Each change writes a manifest file with a higher number and then deletes the previous
 * one, so a damaged manifest has no predecessor that could pass for current.
 *
 * @param partitions the files of each partition, from the oldest to the newest
 */
record Manifest(
        long number,
        FileFormat format,
        StoreMetadata metadata,
        List<List<Entry>> partitions,
        List<Entry> seriesFiles,
        long seriesExpiryTimestamp) {
    static final String NAME_PREFIX = "manifest-";
    private static final int VERSION = 3;
    private static final int UNSEALED_VERSION = 2;

    /** The stored form of a {@link LiveFile}. */
    record Entry(SortedFile.Descriptor descriptor, List<KeyRange> deletedRanges, long deletedBytes) {}

    /** Returns the newest intact manifest. A newer file is the remainder of a change that was never completed. */
    static Manifest readNewest(Disk disk, RecordCipher cipher) {
        for (long number : NumberedFiles.listNumbers(disk, NAME_PREFIX)) {
            try (Disk.File file = disk.openFile(NAME_PREFIX + number)) {
                byte[] content = new byte[Math.toIntExact(file.getSize())];
                file.read(ByteBuffer.wrap(content), 0);
                boolean isSealed = content.length == 0 || content[0] != UNSEALED_VERSION;
                ByteReader body = openBody(content, isSealed, cipher, number);
                if (body != null) {
                    return new Manifest(
                            number,
                            new FileFormat(body.readVarint(), body.readLong(), true),
                            readMetadata(body),
                            readList(body, () -> readList(body, () -> readEntry(body, isSealed))),
                            isSealed ? readList(body, () -> readEntry(body, true)) : List.of(),
                            isSealed ? body.readVarlong() : 0);
                }
            }
        }
        throw StorageException.createDamage("the store has no intact manifest");
    }

    private static @Nullable ByteReader openBody(byte[] content, boolean isSealed, RecordCipher cipher, long number) {
        if (!isSealed) {
            return cipher.acceptsUnsealedFiles() ? Envelope.openAnyVersion(content) : null;
        }
        ByteReader record = Envelope.open(content, "manifest", VERSION);
        byte[] plaintext =
                record == null ? null : cipher.openCopy(record.readBytes(), FileFormat.computeContext(number, 0));
        return plaintext == null ? null : new ByteReader(plaintext);
    }

    /** Returns once the file is durable. */
    void writeFile(Disk disk, RecordCipher cipher) {
        ByteWriter writer = new ByteWriter(256).writeVarint(format.pageBytes).writeLong(format.hashSeed);
        writeMetadata(writer);
        writeList(writer, partitions, entries -> writeList(writer, entries, entry -> writeEntry(writer, entry)));
        writeList(writer, seriesFiles, entry -> writeEntry(writer, entry));
        writer.writeVarint(seriesExpiryTimestamp);
        byte[] record = cipher.sealCopy(writer.toByteArray(), FileFormat.computeContext(number, 0));
        NumberedFiles.createFile(
                disk,
                NAME_PREFIX + number,
                Envelope.appendChecksum(Envelope.begin(VERSION).writeBytes(record)));
    }

    private void writeMetadata(ByteWriter writer) {
        writer.writeLong(metadata.lineage())
                .writeLong(metadata.checkpoint().replaySequence())
                .writeLong(metadata.checkpoint().requiredSequence())
                .writeLong(metadata.installCount())
                .writeLong(metadata.maxReplayBytes());
        writeList(
                writer,
                metadata.liveStoreVersions().entrySet(),
                entry -> writer.writeVarint(entry.getKey()).writeVarint(entry.getValue()));
        writeRanges(writer, metadata.obsoleteRanges());
    }

    private static StoreMetadata readMetadata(ByteReader reader) {
        return new StoreMetadata(
                reader.readLong(),
                new StoreMetadata.Checkpoint(reader.readLong(), reader.readLong()),
                reader.readLong(),
                reader.readLong(),
                readStoreVersions(reader),
                readRanges(reader));
    }

    private static SortedMap<Integer, Integer> readStoreVersions(ByteReader reader) {
        SortedMap<Integer, Integer> storeVersions = new TreeMap<>();
        for (int count = reader.readVarint(); count > 0; count--) {
            storeVersions.put(reader.readVarint(), reader.readVarint());
        }
        return storeVersions;
    }

    private static void writeEntry(ByteWriter writer, Entry entry) {
        SortedFile.Descriptor descriptor = entry.descriptor();
        writer.writeVarint(descriptor.number())
                .writeVarint(descriptor.footerOffset())
                .writeVarint(descriptor.footerBytes())
                .writeInt(descriptor.footerChecksum())
                .writeBoolean(descriptor.isSealed())
                .writeVarint(descriptor.keyVersion())
                .writeVarint(descriptor.seriesTimestamp());
        writeRanges(writer, entry.deletedRanges());
        writer.writeVarint(entry.deletedBytes());
    }

    private static Entry readEntry(ByteReader reader, boolean hasKeyVersion) {
        return new Entry(
                new SortedFile.Descriptor(
                        reader.readVarlong(),
                        reader.readVarlong(),
                        reader.readVarint(),
                        reader.readInt(),
                        hasKeyVersion && reader.readBoolean(),
                        hasKeyVersion ? reader.readVarint() : 0,
                        hasKeyVersion ? reader.readVarlong() : 0),
                readRanges(reader),
                reader.readVarlong());
    }

    private static void writeRanges(ByteWriter writer, List<KeyRange> ranges) {
        writeList(writer, ranges, range -> writer.writeBytes(range.start()).writeBytes(range.end()));
    }

    private static List<KeyRange> readRanges(ByteReader reader) {
        return readList(reader, () -> new KeyRange(reader.readBytes(), reader.readBytes()));
    }

    private static <T> void writeList(ByteWriter writer, Collection<T> elements, Consumer<T> writeElement) {
        writer.writeVarint(elements.size());
        elements.forEach(writeElement);
    }

    private static <T> List<T> readList(ByteReader reader, Supplier<T> readElement) {
        return Stream.generate(readElement).limit(reader.readVarint()).toList();
    }
}
