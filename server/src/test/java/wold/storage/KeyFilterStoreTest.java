package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.ShardStore;

class KeyFilterStoreTest {
    private static final int SAVED_ROW_COUNT = 5000;
    private static final int ROW_COUNT = SAVED_ROW_COUNT + 100;

    @TempDir
    Path root;

    @BeforeEach
    void storeRows() {
        try (StorageTestNode node = new StorageTestNode(root, 1)) {
            for (int index = 0; index < ROW_COUNT; index++) {
                node.getStore(0).put(createKey(index), new byte[200]);
                if (index == SAVED_ROW_COUNT) {
                    node.runUntil(() -> node.disk.listFiles().contains("key-filter-1"));
                    node.runSteps(200);
                }
            }
            node.completeCheckpoint();
        }
    }

    @Test
    void scansOnlyFilesThatAreNewerThanTheCopy() {
        assertThat(startAndCountFileReads()).isBetween(1L, 50L);
    }

    @Test
    void scansAllFilesIfTheCopyIsDamaged() throws IOException {
        Path copy = root.resolve("data/state/key-filter-1");
        byte[] content = Files.readAllBytes(copy);
        Arrays.fill(content, 0, content.length / 2, (byte) 0);
        Files.write(copy, content);
        assertThat(startAndCountFileReads()).isGreaterThan(1000);
    }

    private long startAndCountFileReads() {
        try (StorageTestNode node = new StorageTestNode(root, 2)) {
            node.runUntil(((StorageLoop) node.getLoop(0)).getRows().filter::isSelective);
            for (int index = 0; index < ROW_COUNT; index++) {
                assertThat(node.getStore(0).get(createKey(index))).isSameAs(ShardStore.NOT_CACHED);
            }
            assertThat(node.getStore(0).get(createKey(ROW_COUNT))).isNull();
            return node.disk.sequentialRowReadCount;
        }
    }

    private static byte[] createKey(int index) {
        return ByteBuffer.allocate(8).putInt(2).putInt(index).array();
    }
}
