package wold.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.runtime.Row;
import wold.runtime.ShardStore;

/** A ledger's rows in its shard's store: immutable chunks of the records' words, and spilled outcomes, each keyed by its offset. */
final class LedgerRows {
    static final int CHUNK_WORDS = 4096;

    private static final byte[] CHUNK_KEY_PREFIX = {0, 0, 0, 0, 2};
    private static final byte[] OUTCOME_KEY_PREFIX = {0, 0, 0, 0, 2, 1};

    static final byte[] CLOCK_OFFSET_KEY = CHUNK_KEY_PREFIX;
    static final byte[] DATE_FLOOR_KEY = {0, 0, 0, 0, 2, 0};

    private static final int LOAD_BATCH_BYTES = 1 << 20;

    private record Chunk(long startOffset, long endOffset) {}

    private final ShardStore store;
    private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
    private boolean closed;

    LedgerRows(ShardStore store) {
        this.store = store;
    }

    /** Returns the end of the last chunk, or 0. */
    long getSavedOffset() {
        return chunks.isEmpty() ? 0 : chunks.getLast().endOffset();
    }

    /** Deletes the chunks before {@code headOffset}, and stores the words of {@code records} that no chunk has. */
    void saveChunks(long headOffset, WordQueue records) {
        while (!chunks.isEmpty() && chunks.getFirst().endOffset() <= headOffset) {
            store.put(createKey(CHUNK_KEY_PREFIX, chunks.removeFirst().startOffset()), null);
        }
        for (long start = Math.max(headOffset, getSavedOffset()); start < records.getTail(); start = getSavedOffset()) {
            long end = Math.min(records.getTail(), start + CHUNK_WORDS);
            store.put(createKey(CHUNK_KEY_PREFIX, start), RecordFormat.copyWords(records::getWord, start, end));
            chunks.add(new Chunk(start, end));
        }
    }

    /** Reads the words of {@code segment}, which must be saved. */
    void readSegment(Segment segment, Consumer<LongUnaryOperator> onRead) {
        var range = new KeyRange(
                createKey(CHUNK_KEY_PREFIX, Math.max(0, segment.startOffset - CHUNK_WORDS + 1)),
                createKey(CHUNK_KEY_PREFIX, segment.endOffset));
        scanRows(range, Integer.MAX_VALUE, Integer.MAX_VALUE, rows -> {
            var words = ByteBuffer.allocate(
                    rows.stream().mapToInt(row -> row.value().length).sum());
            for (Row row : rows) {
                if (parseChunk(row).endOffset() > segment.startOffset) {
                    words.put(openChunk(row, segment.startOffset + words.position() / Long.BYTES));
                }
            }
            words.flip();
            onRead.accept(offset -> words.getLong((int) (offset - segment.startOffset) * Long.BYTES));
        });
    }

    /** A null {@code outcome} deletes the row. */
    void putOutcome(long offset, byte @Nullable [] outcome) {
        store.put(createKey(OUTCOME_KEY_PREFIX, offset), outcome);
    }

    void readOutcome(long offset, Consumer<byte[]> onRead) {
        byte[] key = createKey(OUTCOME_KEY_PREFIX, offset);
        scanRows(
                new KeyRange(key, KeyRange.getSuccessor(key)),
                1,
                Integer.MAX_VALUE,
                rows -> onRead.accept(rows.getFirst().value()));
    }

    /** Reads the clock offset, the date floor and then the chunks, whose offsets have a first byte of 0. */
    void loadRows(Consumer<Row> onRow, Runnable onLoaded) {
        loadRowsFrom(CLOCK_OFFSET_KEY, onRow, onLoaded);
    }

    /** Appends a chunk of {@link #loadRows} to {@code records}. */
    void loadChunk(Row row, WordQueue records) {
        records.appendWords(openChunk(row, records.getTail()));
        chunks.add(parseChunk(row));
    }

    void close() {
        closed = true;
    }

    /** Every read of the ledger uses it. {@code onRows} never runs after {@link #close}, which frees the segments and their words. */
    private void scanRows(KeyRange range, int maxRows, int maxBytes, Consumer<List<Row>> onRows) {
        store.scan(range, false, maxRows, maxBytes, rows -> {
            if (!closed) {
                onRows.accept(rows);
            }
        });
    }

    private void loadRowsFrom(byte[] startKey, Consumer<Row> onRow, Runnable onLoaded) {
        scanRows(new KeyRange(startKey, OUTCOME_KEY_PREFIX), Integer.MAX_VALUE, LOAD_BATCH_BYTES, rows -> {
            if (rows.isEmpty()) {
                onLoaded.run();
            } else {
                rows.forEach(onRow);
                loadRowsFrom(KeyRange.getSuccessor(rows.getLast().key()), onRow, onLoaded);
            }
        });
    }

    private static ByteBuffer openChunk(Row row, long offset) {
        Chunk chunk = parseChunk(row);
        if (chunk.startOffset() > offset || chunk.endOffset() <= offset) {
            throw Invariants.createViolation("ledger chunk=%s does not contain offset=%d", chunk, offset);
        }
        return ByteBuffer.wrap(row.value()).position((int) (offset - chunk.startOffset()) * Long.BYTES);
    }

    private static Chunk parseChunk(Row row) {
        long startOffset = ByteBuffer.wrap(row.key()).getLong(CHUNK_KEY_PREFIX.length);
        return new Chunk(startOffset, startOffset + row.value().length / Long.BYTES);
    }

    private static byte[] createKey(byte[] prefix, long offset) {
        return ByteBuffer.allocate(prefix.length + Long.BYTES)
                .put(prefix)
                .putLong(offset)
                .array();
    }
}
