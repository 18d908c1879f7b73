package wold.storage.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import wold.runtime.KeyRange;
import wold.runtime.SizeEstimate;

/** Samples a key range by file offset, so that the estimate does not depend on the distribution of its keys. */
final class RowSampler {

    /** The blocks of one file that overlap {@code range}. */
    private record Extent(int fileIndex, KeyRange range, long startOffset, long endOffset) {}

    private final EngineReader engineReader;
    private final List<LiveFile> files;
    private final Predicate<byte[]> isBuffered;
    private final SizeEstimate estimate;
    private final BlockReader reader;
    private final BlockReader lookupReader;

    RowSampler(
            FileDirectory directory,
            EngineReader engineReader,
            List<LiveFile> files,
            Predicate<byte[]> isBuffered,
            SizeEstimate estimate) {
        this.engineReader = engineReader;
        this.files = files;
        this.isBuffered = isBuffered;
        this.estimate = estimate;
        reader = new BlockReader(directory, null);
        lookupReader = new BlockReader(directory, null);
    }

    void sampleRange(KeyRange range) {
        List<Extent> extents = listExtents(range);
        long strideBytes = estimate.computeStride(extents.stream()
                .mapToLong(extent -> extent.endOffset - extent.startOffset)
                .sum());
        for (Extent extent : extents) {
            for (long offset = extent.startOffset; offset < extent.endOffset; offset += strideBytes) {
                long byteCount = Math.min(strideBytes, extent.endOffset - offset);
                sampleSection(extent, offset + estimate.drawOffset(byteCount), byteCount);
            }
        }
    }

    private List<Extent> listExtents(KeyRange range) {
        List<Extent> extents = new ArrayList<>();
        for (int index = 0; index < files.size(); index++) {
            SortedFile file = files.get(index).file();
            for (KeyRange part : files.get(index).listVisibleRanges(range)) {
                if (engineReader.mayOverlap(file, part)) {
                    reader.seekBlock(file, file.findSection(part.start()), part.start());
                    long startOffset = reader.getBlockOffset(file);
                    reader.seekBlock(file, file.findSection(part.end()), part.end());
                    extents.add(new Extent(
                            index, part, startOffset, reader.getBlockOffset(file) + reader.getBlockSpan(file)));
                }
            }
        }
        return extents;
    }

    /**
     * Samples the block at {@code offset} and a uniformly drawn block of its section, which together stand for {@code byteCount} bytes
     * of the file. The first favors large rows, which dominate the size, and the second small ones, which dominate the count.
     */
    private void sampleSection(Extent extent, long offset, long byteCount) {
        SortedFile file = files.get(extent.fileIndex).file();
        reader.readBlockAt(file, offset);
        long[] bounds = reader.listBlockBounds(file)
                .filter(bound -> bound >= extent.startOffset && bound <= extent.endOffset)
                .toArray();
        int blockCount = bounds.length - 1;
        double meanSpan = (double) (bounds[blockCount] - bounds[0]) / blockCount;
        sampleRow(extent, byteCount / (reader.getBlockSpan(file) + meanSpan));
        reader.readBlockAt(file, bounds[(int) estimate.drawOffset(blockCount)]);
        sampleRow(extent, byteCount / (reader.getBlockSpan(file) + meanSpan));
    }

    /** Samples one row of the current block, which stands for {@code blockWeight} blocks. */
    private void sampleRow(Extent extent, double blockWeight) {
        int startIndex = reader.block.findLowerBound(extent.range.start());
        int rowCount = reader.block.findLowerBound(extent.range.end()) - startIndex;
        if (rowCount == 0) {
            return;
        }
        int rowIndex = startIndex + (int) estimate.drawOffset(rowCount);
        byte[] key = reader.block.copyKey(rowIndex);
        List<LiveFile> newerFiles = files.subList(extent.fileIndex + 1, files.size());
        boolean isSuperseded =
                isBuffered.test(key) || engineReader.findNewestFile(newerFiles, lookupReader, key) != null;
        estimate.addSample(blockWeight * rowCount, isSuperseded ? null : reader.block.copyValue(rowIndex));
    }
}
