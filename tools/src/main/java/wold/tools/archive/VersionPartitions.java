package wold.tools.archive;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.tools.backup.DataFile;
import wold.tools.backup.DataFileWriter;
import wold.tools.bench.Parallel;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;

/**
 * Finds the newest version of each item of one table in bounded memory. It distributes the versions among files by the hash of their keys,
 * and partitions a file again if its items exceed the limit. The output does not depend on the order of the input, so a restore can resume.
 */
final class VersionPartitions implements AutoCloseable {
    private static final int PARTITION_COUNT = 64;
    static final long MAX_PARTITION_BYTES = 48 << 20;
    private static final int CONCURRENCY = 4;

    private static final class Partition {
        @Nullable
        OutputStream file;

        @Nullable
        DataOutputStream output;

        long versionCount;
    }

    private final Path exportDirectory;
    private final String namePrefix;
    private final FileCipher cipher;
    private final long maxPartitionBytes;
    private final List<Partition> partitions =
            Stream.generate(Partition::new).limit(PARTITION_COUNT).toList();

    VersionPartitions(Path exportDirectory, String namePrefix, FileCipher cipher, long maxPartitionBytes) {
        this.exportDirectory = exportDirectory;
        this.namePrefix = namePrefix;
        this.cipher = cipher;
        this.maxPartitionBytes = maxPartitionBytes;
    }

    /** Any thread may call it. */
    void addVersion(ItemVersion version) {
        byte[] saltedKey = (namePrefix + version.key()).getBytes(StandardCharsets.UTF_8);
        int index = Math.floorMod(Digest.compute(saltedKey, 0, saltedKey.length).high(), PARTITION_COUNT);
        Partition partition = partitions.get(index);
        synchronized (partition) {
            try {
                if (partition.output == null) {
                    partition.file = Files.newOutputStream(getPath(index));
                    partition.output = new DataOutputStream(cipher.createOutput(partition.file));
                }
                version.writeTo(partition.output);
                partition.versionCount++;
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot write " + getPath(index), exception);
            }
        }
    }

    /** Writes the items that are not deleted to data files of the export. */
    List<DataFile> writeItems() throws IOException {
        close();
        Map<Long, List<DataFile>> filesByIndex = Collections.synchronizedMap(new TreeMap<>());
        Parallel.runTasks(PARTITION_COUNT, namePrefix.isEmpty() ? CONCURRENCY : 1, index -> {
            try {
                filesByIndex.put(index, reducePartition((int) index));
                Files.deleteIfExists(getPath((int) index));
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot merge " + getPath((int) index), exception);
            }
        });
        return filesByIndex.values().stream().flatMap(List::stream).toList();
    }

    @Override
    public void close() throws IOException {
        for (Partition partition : partitions) {
            try (var _ = partition.file;
                    var _ = partition.output) {
                partition.file = null;
                partition.output = null;
            }
        }
    }

    private List<DataFile> reducePartition(int index) throws IOException {
        Map<String, ItemVersion> newestByKey = new TreeMap<>();
        // Counting each item's largest version makes the decision independent of the order.
        Map<String, Long> maxBytesByKey = new HashMap<>();
        var byteCount = new AtomicLong();
        boolean fitsInMemory = visitVersions(index, version -> {
            newestByKey.merge(
                    version.key(), version, (first, second) -> first.timestamp() > second.timestamp() ? first : second);
            long previousBytes = maxBytesByKey.getOrDefault(version.key(), 0L);
            long addedBytes =
                    maxBytesByKey.merge(version.key(), version.estimateHeapBytes(), Math::max) - previousBytes;
            return byteCount.addAndGet(addedBytes) <= maxPartitionBytes || newestByKey.size() == 1;
        });
        if (!fitsInMemory) {
            newestByKey.clear();
            maxBytesByKey.clear();
            try (var parts =
                    new VersionPartitions(exportDirectory, namePrefix + index + "-", cipher, maxPartitionBytes)) {
                var _ = visitVersions(index, version -> {
                    parts.addVersion(version);
                    return true;
                });
                return parts.writeItems();
            }
        }
        try (var writer = new DataFileWriter(
                new FileLocation(exportDirectory), "data/" + namePrefix + index + ".json.gz", cipher)) {
            for (ItemVersion version : newestByKey.values()) {
                if (version.item().length > 0) {
                    writer.writeItem(ByteBuffer.wrap(version.item()));
                }
            }
            return writer.finishFile().stream().toList();
        }
    }

    /** Returns false as soon as {@code visitor} does. */
    private boolean visitVersions(int index, Predicate<ItemVersion> visitor) throws IOException {
        long remainingCount = partitions.get(index).versionCount;
        if (remainingCount > 0) {
            try (var input = new DataInputStream(cipher.openInput(new FileLocation(getPath(index))))) {
                while (remainingCount > 0 && visitor.test(ItemVersion.readFrom(input))) {
                    remainingCount--;
                }
            }
        }
        return remainingCount == 0;
    }

    private Path getPath(int index) {
        return exportDirectory.resolve(namePrefix + index + ".versions");
    }
}
