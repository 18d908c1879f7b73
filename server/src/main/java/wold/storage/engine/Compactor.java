package wold.storage.engine;

import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;
import wold.runtime.KeyRange;
import wold.runtime.StorageException;
import wold.storage.environment.PacedTask;
import wold.storage.environment.StorageContext;

/** Runs one {@link Compaction} at a time on the checkpoint executor, at a rate that follows the rate of writes. */
final class Compactor {
    private static final double MIN_BYTES_PER_SECOND = 16 << 20;

    /** Compaction reads 1.3 to 2 bytes per byte written, so at this factor it runs most of the time, without bursts. */
    private static final double WRITE_RATE_FACTOR = 2;

    /** A key rotation reads the store within this time. */
    private static final double MAX_REWRITE_SECONDS = 3 * 3600;

    private static final double WRITE_RATE_WINDOW_SECONDS = 60;
    private static final double FILES_PER_RATE_DOUBLING = 4;
    private static final int MIN_FILE_SECTION_COUNT = 4;

    /** Checkpoints wait while a partition has this many times the files of the widest merge. */
    private static final int BACKLOG_WIDTH_FACTOR = 4;

    /** A partition's garbage is sampled after it has grown by this factor; by the second before a merge or with low space. */
    private static final double SAMPLING_GROWTH = 1.5;

    private static final double PRECISE_SAMPLING_GROWTH = 1.04;

    /** A step that has taken this long samples no further partition, because a running checkpoint waits for its reads. */
    private static final long MAX_SAMPLING_STEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    /** The checkpoint then has the executor for this multiple of the step's duration. */
    private static final int SAMPLING_PAUSE_FACTOR = 4;

    private static final long MAX_SAMPLING_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long SPACE_POLL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long YIELD_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    final PacedTask task;
    volatile boolean isCheckpointUrgent;
    private final StorageContext context;
    private final FileDirectory directory;
    private final List<Partition> partitions;
    private final List<GarbageSampler> samplers;
    private final Committer committer;
    private final CompactionPolicy policy;
    private @Nullable Compaction compaction;
    private double writtenBytesPerSecond;
    private double minBytesPerSecond = MIN_BYTES_PER_SECOND;
    private long lastCommitNanos;

    interface Committer {
        /** Replaces the inputs of {@code compaction} by {@code output}, which is null if no row was left. */
        void commitCompaction(Compaction compaction, @Nullable SortedFile output);
    }

    Compactor(
            StorageContext context,
            FileDirectory directory,
            EngineReader reader,
            List<Partition> partitions,
            Committer committer) {
        this.context = context;
        this.directory = directory;
        this.partitions = partitions;
        this.samplers = partitions.stream()
                .map(_ -> new GarbageSampler(reader, directory.format.getSectionBytes() / 4))
                .toList();
        this.committer = committer;
        this.policy = new CompactionPolicy(
                context.settings().getCompactionFanIn(),
                (long) MIN_FILE_SECTION_COUNT * directory.format.getSectionBytes());
        this.lastCommitNanos = context.clock().getNanos();
        this.task = new PacedTask(context, context.environment().checkpointExecutor(), this::runStep);
    }

    void recordCommit(List<SortedFile> newFiles, List<KeyRange> deletedRanges) {
        long nowNanos = context.clock().getNanos();
        double decay = StrictMath.exp((lastCommitNanos - nowNanos) / 1e9 / WRITE_RATE_WINDOW_SECONDS);
        long byteCount = newFiles.stream().mapToLong(SortedFile::getRowBytes).sum();
        writtenBytesPerSecond = writtenBytesPerSecond * decay + byteCount / WRITE_RATE_WINDOW_SECONDS;
        lastCommitNanos = nowNanos;
        if (compaction != null) {
            compaction.laterDeletions.addAll(deletedRanges);
        }
        task.requestRun();
    }

    boolean hasBacklog() {
        return getMaxFileCount() >= BACKLOG_WIDTH_FACTOR * policy.getMaxWidth();
    }

    private long runStep() {
        // A merge takes four syncs on the checkpoint's executor, and writes wait for the checkpoint but not for the
        // merge.
        if (isCheckpointUrgent && countExcessFiles() == 0) {
            return YIELD_POLL_NANOS;
        }
        Compaction current = compaction;
        if (current == null) {
            return startCompaction();
        }
        long previousInputBytes = current.getInputBytes();
        try {
            if (!current.mergeRows()) {
                committer.commitCompaction(current, current.writer.finishFile());
                current.releaseBuffers();
                compaction = null;
            }
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.FULL) {
                throw e;
            }
            // The log and the checkpoints need the space more.
            current.writer.discardFile();
            current.releaseBuffers();
            compaction = null;
            return SPACE_POLL_NANOS;
        }
        return (long) ((current.getInputBytes() - previousInputBytes) * 1e9 / computeBytesPerSecond());
    }

    /** The files that arrive while the other partitions are merged are no backlog. */
    private int countExcessFiles() {
        return Math.max(0, getMaxFileCount() - 2 * policy.fanIn());
    }

    private double computeBytesPerSecond() {
        return Math.max(minBytesPerSecond, WRITE_RATE_FACTOR * writtenBytesPerSecond)
                * StrictMath.pow(2, countExcessFiles() / FILES_PER_RATE_DOUBLING);
    }

    /** Starts a due merge in the partition with the most files, and returns the result of this step. */
    private long startCompaction() {
        long startNanos = context.clock().getNanos();
        long freeBytes = context.environment().disk().getFreeBytes();
        long reserveBytes = context.settings().reserveBytes();
        long spareBytes = freeBytes - reserveBytes - context.settings().getWriteBufferBytes();
        // While writes are refused or wait anyway, a merge may use most of the reserve to free more.
        long maxOutputBytes =
                spareBytes > 0 && !hasBacklog() ? spareBytes : Math.max(freeBytes / 2, freeBytes - reserveBytes / 4);
        long storeBytes = IntStream.range(0, partitions.size())
                .mapToLong(index -> estimateOutputBytes(measureFiles(index), false))
                .sum();
        boolean isSpaceLow = spareBytes < storeBytes / 2;
        // Compression adds a third to the CPU of a merge, so it starts once the store takes a third of its space.
        boolean compressesBlocks = spareBytes < 2 * storeBytes;
        List<Integer> indexes = IntStream.range(0, partitions.size())
                .boxed()
                .sorted(Comparator.comparingInt(
                        index -> -partitions.get(index).getFiles().size()))
                .toList();
        long result = PacedTask.FINISHED;
        for (int index : indexes) {
            List<LiveFile> files = partitions.get(index).getFiles();
            boolean isMergeDue = !policy.selectMerges(measureFiles(index), isSpaceLow, Long.MAX_VALUE)
                    .isEmpty();
            double growthFactor = isMergeDue || isSpaceLow ? PRECISE_SAMPLING_GROWTH : SAMPLING_GROWTH;
            // A full disk may never allow that growth.
            boolean hasSampled = samplers.get(index).sampleIfGrown(files, spareBytes > 0 ? growthFactor : 1);
            List<CompactionPolicy.FileSize> sizes = measureFiles(index);
            List<CompactionPolicy.Selection> selections = policy.selectMerges(sizes, isSpaceLow, maxOutputBytes);
            int unfinishedCount = countUnfinishedInputs(files);
            if (unfinishedCount > 0) {
                // Another such selection would merge the outputs of the partial compaction again.
                selections.removeIf(CompactionPolicy.Selection::dropsRows);
                selections.addFirst(new CompactionPolicy.Selection(0, unfinishedCount, true));
            }
            int outdatedCount = countFilesThrough(
                    files, live -> directory.isOutdated(live.file().getName()));
            minBytesPerSecond = MIN_BYTES_PER_SECOND;
            if (outdatedCount > 0 && spareBytes > 0) {
                minBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, countRowBytes() / MAX_REWRITE_SECONDS);
                if (unfinishedCount == 0) {
                    selections.add(
                            new CompactionPolicy.Selection(0, Math.min(outdatedCount, policy.getMaxWidth()), true));
                }
            }
            compaction = createCompaction(index, selections, compressesBlocks, maxOutputBytes);
            if (compaction != null) {
                return 0;
            }
            if (isMergeDue || !selections.isEmpty()) {
                result = SPACE_POLL_NANOS;
            }
            long elapsedNanos = context.clock().getNanos() - startNanos;
            if (hasSampled && elapsedNanos > MAX_SAMPLING_STEP_NANOS) {
                return elapsedNanos + Math.min(SAMPLING_PAUSE_FACTOR * elapsedNanos, MAX_SAMPLING_PAUSE_NANOS);
            }
        }
        return result;
    }

    /** Returns the first of {@code selections} that fits into {@code maxOutputBytes}, else a partial compaction, else null. */
    private @Nullable Compaction createCompaction(
            int index, List<CompactionPolicy.Selection> selections, boolean compressesBlocks, long maxOutputBytes) {
        if (selections.isEmpty()) {
            return null;
        }
        List<LiveFile> files = partitions.get(index).getFiles();
        List<CompactionPolicy.FileSize> sizes = measureFiles(index);
        for (CompactionPolicy.Selection selection : selections) {
            // The newer file that supersedes a row may lie outside a selection that ends earlier.
            long outputBytes = estimateOutputBytes(
                    sizes.subList(selection.startIndex(), selection.endIndex()), selection.endIndex() == sizes.size());
            if (outputBytes <= maxOutputBytes) {
                return new Compaction(directory, index, files, selection, compressesBlocks, Long.MAX_VALUE);
            }
        }
        int unfinishedCount = countUnfinishedInputs(files);
        int inputCount = unfinishedCount > 0 ? unfinishedCount : files.size();
        // Each part adds a file, and together they must not cause a backlog.
        long maxPartCount = (BACKLOG_WIDTH_FACTOR - 1L) * policy.getMaxWidth() - files.size();
        boolean fitsInParts = inputCount <= policy.getMaxWidth()
                && maxPartCount > 0
                && estimateOutputBytes(sizes.subList(0, inputCount), true) / maxPartCount < maxOutputBytes;
        return fitsInParts
                        && selections.stream().anyMatch(CompactionPolicy.Selection::dropsRows)
                        && !directory.hasPendingDeletions()
                        && canDeallocate(files.getFirst().file().file)
                ? new Compaction(
                        directory,
                        index,
                        files,
                        new CompactionPolicy.Selection(0, inputCount, true),
                        compressesBlocks,
                        maxOutputBytes)
                : null;
    }

    /** A range past the end of the file has no data to lose. */
    private static boolean canDeallocate(Disk.File file) {
        return file.deallocateRange(file.getSize(), Disk.BLOCK_BYTES);
    }

    /** Returns the number of the oldest files that include every remaining input of a partial compaction. */
    private static int countUnfinishedInputs(List<LiveFile> files) {
        return countFilesThrough(files, live -> live.getMergedEnd().length > 0);
    }

    /** Returns the index after the last selected file, or 0. */
    private static int countFilesThrough(List<LiveFile> files, Predicate<LiveFile> isSelected) {
        int count = files.size();
        while (count > 0 && !isSelected.test(files.get(count - 1))) {
            count--;
        }
        return count;
    }

    private long countRowBytes() {
        return partitions.stream()
                .flatMap(partition -> partition.getFiles().stream())
                .mapToLong(live -> live.file().getRowBytes())
                .sum();
    }

    private int getMaxFileCount() {
        int fileCount = 0;
        for (Partition partition : partitions) {
            fileCount = Math.max(fileCount, partition.getFiles().size());
        }
        return fileCount;
    }

    private static long estimateOutputBytes(List<CompactionPolicy.FileSize> inputs, boolean dropsGarbage) {
        return inputs.stream()
                .mapToLong(size -> size.estimateOutputBytes(dropsGarbage))
                .sum();
    }

    private List<CompactionPolicy.FileSize> measureFiles(int partitionIndex) {
        return partitions.get(partitionIndex).getFiles().stream()
                .map(live -> measureFile(live, samplers.get(partitionIndex)))
                .toList();
    }

    private static CompactionPolicy.FileSize measureFile(LiveFile live, GarbageSampler sampler) {
        FileFooter footer = live.file().footer;
        return new CompactionPolicy.FileSize(
                footer.rowBytes(),
                live.file().getFileBytes(),
                sampler.getGarbageBytes(live.file()),
                live.deletedBytes(),
                sampler.getDeletedFraction(live.file()),
                footer.rowCount(),
                footer.deletionCount(),
                footer.isCompressed());
    }
}
