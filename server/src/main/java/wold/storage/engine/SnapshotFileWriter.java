package wold.storage.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import wold.runtime.SeriesKeys;
import wold.storage.format.EngineLayout;

/**
 * Writes a shard's rows, in key order, to one sorted file, and its append-only rows to further ones of a limited size, which expire
 * separately. A call that finds the disk full can be repeated.
 */
public final class SnapshotFileWriter {
    private final FileDirectory directory;
    private final long maxSeriesFileBytes;
    private final List<SortedFile> files = new ArrayList<>();
    private SortedFileWriter writer;
    private boolean writesSeries;

    public SnapshotFileWriter(FileDirectory directory, long maxSeriesFileBytes) {
        this.directory = directory;
        this.maxSeriesFileBytes = maxSeriesFileBytes;
        writer = new SortedFileWriter(directory, true, Integer.MAX_VALUE);
    }

    /** {@code row} has the key and then the value. Returns whether it is an append-only row. */
    public boolean addRow(byte[] row, int keyLength, int valueLength) {
        boolean isSeriesRow =
                SeriesKeys.isSeriesKey(row, EngineLayout.PREFIX_BYTES, keyLength - EngineLayout.PREFIX_BYTES);
        if (isSeriesRow && (!writesSeries || writer.getOutputBytes() >= maxSeriesFileBytes)) {
            startSeriesFile();
        }
        writer.addRow(row, 0, keyLength, valueLength);
        return isSeriesRow;
    }

    public List<SortedFile> finishFiles() {
        startSeriesFile();
        return files;
    }

    public void discardFiles() {
        writer.discardFile();
        files.forEach(file -> directory.scheduleDeletion(file.getName()));
    }

    private void startSeriesFile() {
        Optional.ofNullable(writer.finishFile()).ifPresent(files::add);
        writer = SortedFileWriter.createSeriesWriter(directory);
        writesSeries = true;
    }
}
