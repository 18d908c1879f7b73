package wold.storage.engine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import wold.storage.engine.EngineReader.RowState;

/** Estimates how much of each file of one partition a newer file has overwritten or deleted, by looking up some rows. */
final class GarbageSampler {
    private static final int SAMPLE_COUNT = 128;
    private static final long MAX_ITEM_BYTES = 400 << 10;

    /** Among more new rows per deletion, as with the expiry of ledger chunks, only growth triggers a sample. */
    private static final int MAX_ROWS_PER_DELETION = 10;

    private final EngineReader reader;
    private final int minStrideBytes;
    private final SplittableRandom random = new SplittableRandom(0);
    private final Map<SortedFile, Long> garbageBytesByFile = new HashMap<>();

    private final Map<SortedFile, Long> deletedBytesByFile = new HashMap<>();
    /** The least size of the partition since the last sample. */
    private long baselineBytes;

    private Set<String> sampledFileNames = Set.of();

    GarbageSampler(EngineReader reader, int minStrideBytes) {
        this.minStrideBytes = minStrideBytes;
        this.reader = reader;
    }

    /** Returns stored bytes. An old estimate stays valid as a lower bound. */
    long getGarbageBytes(SortedFile file) {
        return garbageBytesByFile.getOrDefault(file, 0L);
    }

    /** Returns the fraction of {@code file} that deletions of single rows have made garbage. */
    double getDeletedFraction(SortedFile file) {
        return Math.min(1, (double) deletedBytesByFile.getOrDefault(file, 0L) / file.getFileBytes());
    }

    /** Reads rows at equal distances in {@code files} if those have changed by more than {@code growthFactor}, and returns whether it did. */
    boolean sampleIfGrown(List<LiveFile> files, double growthFactor) {
        if (files.size() < 2) {
            return false;
        }
        long totalBytes = files.stream()
                .mapToLong(live -> live.file().descriptor.footerOffset())
                .sum();
        baselineBytes = Math.min(baselineBytes, totalBytes);
        if (totalBytes + computeMaxDeletedBytes(files) <= growthFactor * baselineBytes) {
            return false;
        }
        baselineBytes = totalBytes;
        sampledFileNames = files.stream().map(live -> live.file().getName()).collect(Collectors.toSet());
        garbageBytesByFile.clear();
        deletedBytesByFile.clear();
        long strideBytes = Math.max(minStrideBytes, totalBytes / SAMPLE_COUNT);
        long offset = random.nextLong(strideBytes);
        for (int index = 0; index < files.size() - 1; index++) {
            SortedFile file = files.get(index).file();
            for (; offset < file.descriptor.footerOffset(); offset += strideBytes) {
                RowState state = offset < files.get(index).getUnusedBytes()
                        ? RowState.LIVE
                        : reader.sampleRowState(file, offset, files.subList(index + 1, files.size()));
                if (state == RowState.DELETED) {
                    deletedBytesByFile.merge(file, strideBytes, Long::sum);
                }
                if (state != RowState.LIVE) {
                    garbageBytesByFile.put(file, Math.min(file.getFileBytes(), getGarbageBytes(file) + strideBytes));
                }
            }
            offset -= file.descriptor.footerOffset();
        }
        return true;
    }

    /** A deletion is small, but may remove an item of the maximum size. */
    private long computeMaxDeletedBytes(List<LiveFile> files) {
        return files.stream()
                .filter(live -> !sampledFileNames.contains(live.file().getName()))
                .map(live -> live.file().footer)
                .filter(footer -> footer.rowCount() <= MAX_ROWS_PER_DELETION * footer.deletionCount())
                .mapToLong(footer -> footer.deletionCount() * MAX_ITEM_BYTES)
                .sum();
    }
}
