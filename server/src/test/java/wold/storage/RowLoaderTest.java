package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import wold.runtime.ShardStore;

class RowLoaderTest {
    @Test
    void reportsTheDelayOfALoadUntilItFinishes(@TempDir Path directory) {
        try (var node = new StorageTestNode(directory, 1)) {
            var loaded = new AtomicBoolean();
            node.getStore(0).load(List.of(new byte[] {0, 0, 0, 2, 1}), () -> loaded.set(true));
            node.runUntil(() -> node.getLoop(0).getLoadDelayNanos() > 0);
            assertThat(loaded).isFalse();
            node.runUntil(loaded::get);
            assertThat(node.getLoop(0).getLoadDelayNanos()).isZero();
        }
    }

    @Test
    void cachesNothingForTheRowsAfterTheLimitOfALoad(@TempDir Path directory) {
        try (var node = new StorageTestNode(directory, 1)) {
            ShardStore store = node.getStore(0);
            List<byte[]> keys = storeLargeRows(node);
            var loaded = new AtomicBoolean();

            store.load(keys, () -> loaded.set(true));
            node.runUntil(loaded::get);

            assertThat(store.get(keys.getLast())).isSameAs(ShardStore.NOT_CACHED);
        }
    }

    @Test
    void completesQueuedLoadsOfLargeRowsUpToTheLimitOfEach(@TempDir Path directory) {
        try (var node = new StorageTestNode(directory, 1)) {
            ShardStore store = node.getStore(0);
            List<byte[]> keys = storeLargeRows(node);
            List<Long> loadedCounts = new ArrayList<>();
            for (int index = 0; index < 8; index++) {
                store.load(
                        keys,
                        () -> loadedCounts.add(keys.stream()
                                .filter(key -> store.get(key).length > 0)
                                .count()));
            }
            node.runUntil(() -> loadedCounts.size() == 8);
            assertThat(loadedCounts).containsOnly(11L);
            assertThat(node.getLoop(0).getLoadDelayNanos()).isZero();
        }
    }

    @Test
    void startsTheDiskReadsOfABatchBeforeItWaitsForOne(@TempDir Path directory) {
        IntFunction<byte[]> createKey =
                index -> ByteBuffer.allocate(12).putInt(2).putInt(index * 7919).array();
        try (var node = new StorageTestNode(directory, 1)) {
            IntStream.range(0, 1000).forEach(index -> node.getStore(0).put(createKey.apply(index), new byte[100]));
            node.completeCheckpoint();
        }
        try (var node = new StorageTestNode(directory, 2)) {
            var loaded = new AtomicBoolean();
            node.getStore(0)
                    .load(
                            IntStream.range(0, 20)
                                    .mapToObj(index -> createKey.apply(50 * index))
                                    .toList(),
                            () -> loaded.set(true));
            node.runUntil(loaded::get);

            assertThat(node.disk.prefetchedReadCount).isEqualTo(20);
        }
    }

    private static List<byte[]> storeLargeRows(StorageTestNode node) {
        List<byte[]> keys = IntStream.range(0, 13)
                .mapToObj(index -> new byte[] {0, 0, 0, 2, (byte) index})
                .toList();
        keys.forEach(key -> node.getStore(0).put(key, new byte[400_000]));
        node.completeCheckpoint();
        return keys;
    }
}
