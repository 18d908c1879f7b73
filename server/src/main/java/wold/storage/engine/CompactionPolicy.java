package wold.storage.engine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the adjacent files of a partition to merge. journal/storage-engine.md has the measurements.
 *
 * @param fanIn files are merged once their total size is this multiple of the largest of them
 * @param minFileBytes smaller files count as this size
 */
record CompactionPolicy(int fanIn, long minFileBytes) {
    /** Rewriting files for their garbage is worth its cost from this fraction on. */
    private static final double MAX_GARBAGE_FRACTION = 0.6;

    private static final double MAX_GARBAGE_FRACTION_WITH_LOW_SPACE = 0.15;
    private static final double MAX_DELETED_FRACTION = 0.25;
    private static final double MAX_DELETED_FRACTION_WITH_LOW_SPACE = 0.1;

    /** With low space, a partition's files are compressed while more than this fraction of it is uncompressed. */
    private static final double MAX_UNCOMPRESSED_FRACTION = 0.05;

    private static final int MAX_WIDTH_FACTOR = 3;

    /** The sizes are those before compression, except {@code fileBytes} and its superseded part, {@code garbageBytes}. */
    record FileSize(
            long rowBytes,
            long fileBytes,
            long garbageBytes,
            long deletedBytes,
            double sampledDeletedFraction,
            long rowCount,
            long deletionCount,
            boolean isCompressed) {
        long estimateOutputBytes(boolean dropsGarbage) {
            return (long) ((fileBytes - (dropsGarbage ? garbageBytes : 0)) * (1 - (double) deletedBytes / rowBytes));
        }
    }

    /** The files from {@code startIndex}, inclusive, to {@code endIndex}, exclusive. {@code dropsRows} if dead rows make it due. */
    record Selection(int startIndex, int endIndex, boolean dropsRows) {}

    /** Returns the most files that one merge reads, each through its own buffer. */
    int getMaxWidth() {
        return MAX_WIDTH_FACTOR * fanIn;
    }

    /**
     * Returns the due merges in the order of preference; the first one that the disk has room for should run.
     *
     * @param files from the oldest to the newest
     * @param maxOutputBytes limits a merge that only reduces the number of files
     */
    List<Selection> selectMerges(List<FileSize> files, boolean isSpaceLow, long maxOutputBytes) {
        long totalBytes = files.stream().mapToLong(FileSize::rowBytes).sum();

        Selection tier = selectTier(files, maxOutputBytes);
        List<Selection> selections = new ArrayList<>();
        double maxDeletedFraction = isSpaceLow ? MAX_DELETED_FRACTION_WITH_LOW_SPACE : MAX_DELETED_FRACTION;
        if (estimateDeletedBytes(files, totalBytes)
                > Math.max((double) minFileBytes, maxDeletedFraction * totalBytes)) {
            selections.add(new Selection(0, Math.min(files.size(), getMaxWidth()), true));
        }
        double maxFraction = isSpaceLow ? MAX_GARBAGE_FRACTION_WITH_LOW_SPACE : MAX_GARBAGE_FRACTION;
        long partitionBytes = files.stream().mapToLong(FileSize::fileBytes).sum();
        long fileBytes = partitionBytes;
        long garbageBytes = files.stream().mapToLong(FileSize::garbageBytes).sum();
        // A file's garbage disappears only in a merge with the newer files.
        for (int start = 0; garbageBytes > minFileBytes; start++) {
            FileSize file = files.get(start);
            boolean extendsTier = tier != null && start <= tier.startIndex();
            if (file.garbageBytes() >= maxFraction * file.fileBytes()
                    && garbageBytes >= maxFraction * (extendsTier ? fileBytes : partitionBytes)) {
                selections.add(new Selection(start, Math.min(files.size(), start + getMaxWidth()), true));
            }
            fileBytes -= file.fileBytes();
            garbageBytes -= file.garbageBytes();
        }
        if (tier != null) {
            selections.add(tier);
        }
        if (isSpaceLow) {
            selectUncompressedFile(files, partitionBytes).ifPresent(selections::add);
        }
        return selections;
    }

    /** A file of rows that are never overwritten may not be merged again before the disk is full. */
    private Optional<Selection> selectUncompressedFile(List<FileSize> files, long partitionBytes) {
        List<Long> byteCounts = files.stream()
                .map(file -> file.isCompressed() ? 0 : file.fileBytes())
                .toList();
        int largestIndex = byteCounts.isEmpty() ? 0 : byteCounts.indexOf(Collections.max(byteCounts));
        return byteCounts.stream().reduce(0L, Long::sum)
                        > Math.max((double) minFileBytes, MAX_UNCOMPRESSED_FRACTION * partitionBytes)
                ? Optional.of(new Selection(largestIndex, largestIndex + 1, false))
                : Optional.empty();
    }

    /** Finds the files whose total size is the highest multiple of their largest, so that rows are rewritten least. */
    private @Nullable Selection selectTier(List<FileSize> files, long maxOutputBytes) {
        Selection best = null;
        double bestRatio = files.size() >= getMaxWidth() ? 1 : fanIn;
        for (int start = 0; start < files.size(); start++) {
            long totalBytes = 0;
            long largestBytes = 0;
            long outputBytes = 0;
            for (int end = start + 1; end <= Math.min(files.size(), start + getMaxWidth()); end++) {
                long byteCount = Math.max(minFileBytes, files.get(end - 1).rowBytes());
                totalBytes += byteCount;
                largestBytes = Math.max(largestBytes, byteCount);
                outputBytes += files.get(end - 1).estimateOutputBytes(false);
                if (end - start > 1 && outputBytes <= maxOutputBytes && totalBytes >= bestRatio * largestBytes) {
                    bestRatio = (double) totalBytes / largestBytes;
                    best = new Selection(start, end, false);
                }
            }
        }
        return best;
    }

    /** Assumes that each deletion removes a row of the mean size, unless the sample has found more. */
    private static double estimateDeletedBytes(List<FileSize> files, long totalBytes) {
        long deletionCount = files.stream().mapToLong(FileSize::deletionCount).sum();
        long valueCount = files.stream().mapToLong(FileSize::rowCount).sum() - deletionCount;
        double sampledBytes = files.stream()
                .mapToDouble(file -> file.sampledDeletedFraction() * (file.rowBytes() - file.deletedBytes()))
                .sum();
        return files.stream().mapToLong(FileSize::deletedBytes).sum()
                + Math.max(
                        sampledBytes,
                        (double) totalBytes * deletionCount / Math.max(1, Math.max(deletionCount, valueCount)));
    }
}
