package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/** The disk reads that deleted tables and rows cause. */
class DeletedRowsTest {
    private static final int LAST_INDEX = 5000;

    @TempDir
    Path root;

    @Test
    void discardsManyEmptyRangesWithFewReads() {
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            List.of(0, 2500, LAST_INDEX).forEach(index -> node.getStore(0).put(createKey(index), new byte[1000]));
            node.completeCheckpoint();
            for (int index = LAST_INDEX - 1; index > 0; index--) {
                node.getStore(0).discardRange(new KeyRange(createKey(index), createKey(index + 1)));
            }
            node.disk.readCount = 0;
            node.completeCheckpoint();

            assertThat(node.disk.readCount).isLessThan(30);
            assertThat(scanIndexes(node, false)).containsExactly(0, LAST_INDEX);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readsALongRunOfDeletionsOnlyOnce(boolean descending) {
        try (StorageTestNode node =
                new StorageTestNode(root, StorageTestNode.SETTINGS.withMemoryBytes(64 << 20), "cluster", 1, 1)) {
            // The rows after LAST_INDEX keep the share of deletions below that which starts a compaction.
            for (int index = 0; index < 10 * LAST_INDEX; index++) {
                boolean isDeleted = index < LAST_INDEX && index % 2500 != 0;
                node.getStore(0).put(createKey(index), isDeleted ? null : new byte[1]);
            }
            node.completeCheckpoint();
            // The key filter reads the new file in the background.
            node.runSteps(20_000);
            assertThat(scanIndexes(node, descending)).containsExactly(0, 2500, LAST_INDEX);
            node.disk.readCount = 0;

            assertThat(scanIndexes(node, descending)).containsExactly(0, 2500, LAST_INDEX);
            assertThat(scanIndexes(node, !descending)).containsExactly(0, 2500, LAST_INDEX);
            assertThat(node.disk.readCount).isLessThan(30);

            node.getStore(0).put(createKey(7), new byte[1]);
            assertThat(scanIndexes(node, descending)).containsExactly(0, 7, 2500, LAST_INDEX);
            node.completeCheckpoint();
            assertThat(scanIndexes(node, descending)).containsExactly(0, 7, 2500, LAST_INDEX);
        }
    }

    private static byte[] createKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }

    /** Returns the indexes through {@link #LAST_INDEX} in ascending order. */
    private static List<Integer> scanIndexes(StorageTestNode node, boolean descending) {
        List<List<Row>> results = new ArrayList<>();
        node.getStore(0)
                .scan(new KeyRange(createKey(0), createKey(LAST_INDEX + 1)), descending, 100, 1 << 20, results::add);
        node.runUntil(() -> !results.isEmpty());
        return (descending ? results.getFirst().reversed() : results.getFirst())
                .stream().map(row -> ByteBuffer.wrap(row.key()).getInt()).toList();
    }
}
