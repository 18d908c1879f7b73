package wold.storage.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;
import wold.runtime.KeyRange;
import wold.runtime.SizeEstimate;
import wold.runtime.StorageException;
import wold.storage.environment.NumberedFiles;
import wold.storage.environment.StorageContext;
import wold.storage.environment.StorageSettings;
import wold.storage.format.EngineLayout;

/**
 * A node's rows on disk: a log-structured merge tree of immutable {@link SortedFile}s (journal/storage-engine.md). Shards
 * are hashed to a few partitions, each with its own files, so that a compaction needs little time and disk space.
 *
 * <p>Only the checkpoint executor commits changes. Any thread may read and write files. Every method but {@link #tick}
 * may block or throw {@link StorageException}.
 */
public final class Engine implements AutoCloseable {
    private final StorageContext context;
    private final FileDirectory directory;
    private final EngineReader reader;
    private final List<Partition> partitions = new ArrayList<>();
    private final SeriesFiles series;
    private final Compactor compactor;
    private long manifestNumber;
    private volatile StoreMetadata metadata;

    private Engine(StorageContext context, Manifest manifest) {
        Disk disk = context.environment().disk();
        long lastFileNumber = Stream.of(Manifest.NAME_PREFIX, SortedFile.NAME_PREFIX, SortedFile.SERIES_NAME_PREFIX)
                .flatMap(prefix -> NumberedFiles.listNumbers(disk, prefix).stream())
                .reduce(0L, Math::max);
        this.context = context;
        this.directory = new FileDirectory(context, manifest.format(), lastFileNumber);
        this.reader = new EngineReader(directory);
        this.manifestNumber = manifest.number();
        this.metadata = manifest.metadata();
        try {
            for (List<Manifest.Entry> entries : manifest.partitions()) {
                partitions.add(openPartition(entries));
            }
            series = new SeriesFiles(
                    context,
                    openPartition(manifest.seriesFiles()),
                    reader,
                    manifest.seriesExpiryTimestamp(),
                    this::getMetadata,
                    files -> commitManifest(copyFileLists(), files, metadata));
        } catch (StorageException e) {
            directory.closeFiles();
            throw e;
        }
        this.compactor = new Compactor(context, directory, reader, partitions, this::commitCompaction);
        directory.cipher.addKeyHolder("stream records", directory::findOldestSeriesKeyVersion);
    }

    private Partition openPartition(List<Manifest.Entry> entries) {
        return new Partition(
                directory,
                entries.stream()
                        .map(entry -> new LiveFile(
                                SortedFile.openFile(directory, entry.descriptor()),
                                entry.deletedRanges(),
                                entry.deletedBytes()))
                        .toList());
    }

    /** Returns an empty store, which is on the disk after its first commit. */
    public static Engine createStore(StorageContext context, StoreMetadata metadata) {
        StorageSettings settings = context.settings();
        // The lineage is random and unknown to clients, so they cannot choose keys whose hashes collide.
        FileFormat format = new FileFormat(settings.getPageBytes(), metadata.lineage(), true);
        return new Engine(
                context,
                new Manifest(
                        0,
                        format,
                        metadata,
                        Collections.nCopies(settings.getPartitionCount(), List.of()),
                        List.of(),
                        0));
    }

    /** Opens the store without changing it. */
    public static Engine openStore(StorageContext context) {
        return new Engine(context, Manifest.readNewest(context.environment().disk(), context.getCipher()));
    }

    /**
     * Commits {@code newMetadata} and deletes what a crash has left behind. Called once, before any file is written. The
     * commit comes first if the manifest that was read still has a predecessor, because it may then never have been synced.
     */
    public void completeRecovery(StoreMetadata newMetadata) {
        Disk disk = context.environment().disk();
        Set<String> orphanNames = new TreeSet<>();
        for (String prefix : List.of(SortedFile.NAME_PREFIX, SortedFile.SERIES_NAME_PREFIX)) {
            NumberedFiles.listNumbers(disk, prefix).forEach(number -> orphanNames.add(prefix + number));
        }
        listFiles().forEach(file -> orphanNames.remove(file.getName()));
        series.getFiles().forEach(live -> orphanNames.remove(live.file().getName()));
        Runnable deleteOrphans = () -> orphanNames.forEach(disk::deleteFile);
        boolean hasPredecessor = NumberedFiles.listNumbers(disk, Manifest.NAME_PREFIX).stream()
                .anyMatch(number -> number < manifestNumber);
        if (!hasPredecessor) {
            // On a full disk the commit needs their space.
            deleteOrphans.run();
        }
        commitChanges(List.of(), newMetadata.obsoleteRanges(), newMetadata);
        if (hasPredecessor) {
            deleteOrphans.run();
        }
        for (Partition partition : partitions) {
            partition
                    .getFiles()
                    .forEach(live -> directory.scheduleDeallocation(live.file().getName(), 0, live.getUnusedBytes()));
        }
        for (long number : NumberedFiles.listNumbers(disk, Manifest.NAME_PREFIX)) {
            if (number != manifestNumber) {
                disk.deleteFile(Manifest.NAME_PREFIX + number);
            }
        }
    }

    public StoreMetadata getMetadata() {
        return metadata;
    }

    public FileDirectory getDirectory() {
        return directory;
    }

    public byte @Nullable [] readValue(byte[] key) {
        return reader.readValue(partitions.get(getPartitionIndex(key)), key);
    }

    /** Starts the disk read that {@link #readValue} will probably need. */
    public void prefetchValue(byte[] key) {
        reader.prefetchValue(partitions.get(getPartitionIndex(key)), key);
    }

    /** Opens a cursor over the rows as they are now. {@code range} lies in one shard. */
    public RowCursor openCursor(KeyRange range, boolean descending) {
        if (SeriesFiles.isSeriesKey(range.start())) {
            return series.openCursor(range, null);
        }
        RowCursor cursor = reader.openCursor(partitions.get(getPartitionIndex(range.start())), range, descending);
        boolean isWholeShard = range.end().length <= EngineLayout.PREFIX_BYTES;
        return isWholeShard && !descending ? series.openCursor(range, cursor) : cursor;
    }

    public SeriesFiles getSeries() {
        return series;
    }

    /** Adds a sample of {@code range}, which lies in one shard. {@code isBuffered} selects the keys with a newer version elsewhere. */
    public void sampleRows(KeyRange range, Predicate<byte[]> isBuffered, SizeEstimate estimate) {
        try (Partition.Version version =
                partitions.get(getPartitionIndex(range.start())).pinVersion()) {
            new RowSampler(directory, reader, version.files, isBuffered, estimate).sampleRange(range);
        }
    }

    /** Returns about the uncompressed size of all versions of the rows in {@code range}, which lies in one shard. Does not block. */
    public long estimateRowBytes(KeyRange range) {
        return partitions.get(getPartitionIndex(range.start())).getFiles().stream()
                .mapToLong(live -> live.file().estimateRowBytes(range))
                .sum();
    }

    /** Returns the current files, which the caller must not read. */
    public List<SortedFile> listFiles() {
        return partitions.stream()
                .flatMap(partition -> partition.getFiles().stream())
                .map(LiveFile::file)
                .toList();
    }

    /** Opens a scan of those current files that {@code isSelected} accepts. */
    public FileScan openFileScan(Predicate<SortedFile> isSelected) {
        return new FileScan(directory, partitions, isSelected);
    }

    /** Multiplication by the golden ratio spreads consecutive shards, and those at a fixed stride, evenly. */
    public int getPartitionIndex(byte[] key) {
        return (int) Math.unsignedMultiplyHigh(EngineLayout.getShard(key) * 0x9E3779B97F4A7C15L, partitions.size());
    }

    /** Compression saves a third of the space and doubles the CPU of writing, so it suits long-lived files. */
    public SortedFileWriter createWriter(boolean compressesBlocks) {
        return new SortedFileWriter(directory, compressesBlocks, Integer.MAX_VALUE);
    }

    /** Merges that have no backlog yield to an urgent checkpoint. */
    public void setCheckpointUrgent(boolean isUrgent) {
        compactor.isCheckpointUrgent = isUrgent;
    }

    /** Returns whether checkpoints must wait for compaction, which bounds the number of files. */
    public boolean hasCompactionBacklog() {
        return compactor.hasBacklog();
    }

    /**
     * Atomically and durably adds {@code newFiles}, then deletes all rows in {@code deletedRanges}, each of which lies in
     * one shard, and replaces the metadata. If it finds the disk full, it changes nothing.
     */
    public void commitChanges(List<SortedFile> newFiles, List<KeyRange> deletedRanges, StoreMetadata newMetadata) {
        List<List<LiveFile>> fileLists = copyFileLists();
        List<LiveFile> seriesFiles = new ArrayList<>(series.getFiles());
        List<SortedFile> mergeableFiles = new ArrayList<>();
        for (SortedFile file : newFiles) {
            if (file.descriptor.seriesTimestamp() == 0) {
                mergeableFiles.add(file);
                fileLists.get(getPartitionIndex(file.getFirstKey())).add(new LiveFile(file));
            } else {
                seriesFiles.add(new LiveFile(file));
            }
        }
        for (int index = 0; index < fileLists.size(); index++) {
            deleteRanges(index, fileLists.get(index), deletedRanges);
        }
        commitManifest(fileLists, seriesFiles, newMetadata.withoutObsoleteRanges(deletedRanges));
        compactor.recordCommit(mergeableFiles, deletedRanges);
    }

    /** Returns those {@code ranges} in which a current file or one of {@code newFiles} has a row. They are ordered, and of one shard. Blocks. */
    public Set<KeyRange> selectRangesWithRows(List<SortedFile> newFiles, List<KeyRange> ranges) {
        int partitionIndex = getPartitionIndex(ranges.getFirst().start());
        Set<KeyRange> selected = new TreeSet<>(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned));
        Stream.concat(
                        partitions.get(partitionIndex).getFiles().stream(),
                        newFiles.stream()
                                .filter(file -> file.descriptor.seriesTimestamp() == 0
                                        && getPartitionIndex(file.getFirstKey()) == partitionIndex)
                                .map(LiveFile::new))
                .forEach(live -> reader.deleteRanges(live, ranges, selected::add));
        return selected;
    }

    /** Resumes the background work. A loop calls it every few milliseconds. */
    public void tick(long nowNanos) {
        compactor.task.tick(nowNanos);
        series.sweepTask.tick(nowNanos);
        directory.deletionTask.tick(nowNanos);
    }

    @Override
    public void close() {
        directory.closeFiles();
    }

    private void commitCompaction(Compaction compaction, @Nullable SortedFile output) {
        List<List<LiveFile>> fileLists = copyFileLists();
        // Other commits only append files, so the inputs still have their indexes.
        List<LiveFile> inputs = fileLists
                .get(compaction.partitionIndex)
                .subList(compaction.selection.startIndex(), compaction.selection.endIndex());
        byte[] endKey = compaction.getEndKey();
        if (endKey == null) {
            inputs.clear();
        } else {
            inputs.removeIf(live -> Arrays.compareUnsigned(live.file().getLastKey(), endKey) < 0);
            inputs.replaceAll(live -> live.withMergedEnd(endKey));
        }
        if (output != null) {
            inputs.add(new LiveFile(output));
            deleteRanges(
                    compaction.partitionIndex,
                    inputs.subList(inputs.size() - 1, inputs.size()),
                    compaction.laterDeletions);
        }
        context.faults().reachFaultPoint("storage.compactionWritten");
        commitManifest(fileLists, series.getFiles(), metadata);
    }

    private void deleteRanges(int partitionIndex, List<LiveFile> files, List<KeyRange> ranges) {
        List<KeyRange> sortedRanges = ranges.stream()
                .filter(range -> getPartitionIndex(range.start()) == partitionIndex)
                .sorted(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned))
                .toList();
        files.replaceAll(live -> reader.deleteRanges(live, sortedRanges));
    }

    private List<List<LiveFile>> copyFileLists() {
        return partitions.stream()
                .<List<LiveFile>>map(partition -> new ArrayList<>(partition.getFiles()))
                .toList();
    }

    private void commitManifest(List<List<LiveFile>> fileLists, List<LiveFile> seriesFiles, StoreMetadata newMetadata) {
        Disk disk = context.environment().disk();
        List<List<Manifest.Entry>> entries =
                fileLists.stream().map(Engine::listEntries).toList();
        Manifest manifest = new Manifest(
                directory.allocateFileNumber(),
                directory.format,
                newMetadata,
                entries,
                listEntries(seriesFiles),
                series.getExpiryTimestamp());
        manifest.writeFile(disk, directory.cipher);
        context.faults().reachFaultPoint("storage.manifestWritten");
        try {
            disk.deleteFile(Manifest.NAME_PREFIX + manifestNumber);
        } catch (StorageException e) {
            // The change is durable, so the caller must neither repeat it nor delete its files.
            throw new StorageException(StorageException.Kind.FAILED, "cannot delete manifest=" + manifestNumber, e);
        }
        manifestNumber = manifest.number();
        metadata = newMetadata;
        series.replaceFiles(seriesFiles);
        for (int i = 0; i < partitions.size(); i++) {
            partitions.get(i).replaceFiles(fileLists.get(i));
        }
    }

    private static List<Manifest.Entry> listEntries(List<LiveFile> files) {
        return files.stream()
                .map(live -> new Manifest.Entry(live.file().descriptor, live.deletedRanges(), live.deletedBytes()))
                .toList();
    }
}
