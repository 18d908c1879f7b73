package wold.tools.archive;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import org.agrona.CloseHelper;
import wold.tools.backup.DataFile;
import wold.tools.backup.DataFileWriter;
import wold.tools.bench.Parallel;
import wold.tools.encryption.FileCipher;

/** Writes the changes of one checkpoint: to one file, or to several at once if they are many. */
final class ChangeWriter implements AutoCloseable {
    private static final int MAX_FILE_COUNT = 4;
    static final int CHUNK_BYTES = 8 << 20;

    private final List<DataFileWriter> writers = new ArrayList<>();

    /** The lines that are not written yet, for each of the first writers. */
    private final List<List<byte[]>> chunks = new ArrayList<>();

    private long lastChunkBytes;

    /** Replaces the files of an incomplete checkpoint after {@code startTimestamp}. */
    ChangeWriter(Period period, long startTimestamp, FileCipher cipher) throws IOException {
        for (int index = 0; index < MAX_FILE_COUNT; index++) {
            String key = "data/" + startTimestamp + "-" + index + ".json.gz";
            Files.deleteIfExists(period.path().resolve(key));
            writers.add(new DataFileWriter(period.path(), key, cipher));
        }
    }

    void addLine(byte[] json) {
        if (chunks.size() == MAX_FILE_COUNT && lastChunkBytes >= CHUNK_BYTES) {
            writeChunks();
        }
        if (chunks.isEmpty() || lastChunkBytes >= CHUNK_BYTES) {
            chunks.add(new ArrayList<>());
            lastChunkBytes = 0;
        }
        chunks.getLast().add(json);
        lastChunkBytes += json.length;
    }

    /** Syncs the files. */
    List<DataFile> finishFiles() throws IOException {
        writeChunks();
        List<DataFile> files = new ArrayList<>();
        for (DataFileWriter writer : writers) {
            writer.finishFile().ifPresent(files::add);
        }
        return files;
    }

    @Override
    public void close() {
        CloseHelper.closeAll(writers);
    }

    private void writeChunks() {
        Parallel.runTasks(chunks.size(), MAX_FILE_COUNT, index -> {
            try {
                for (byte[] line : chunks.get((int) index)) {
                    writers.get((int) index).writeLine(line);
                }
            } catch (IOException exception) {
                throw new UncheckedIOException("cannot write the archive's changes", exception);
            }
        });
        chunks.clear();
    }
}
