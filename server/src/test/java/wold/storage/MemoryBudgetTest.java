package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.runtime.ShardStore;
import wold.storage.environment.StorageSettings;
import wold.storage.file.AnonymousMemory;

@SuppressWarnings("ReferenceEquality") // NOT_CACHED is a sentinel.
class MemoryBudgetTest {
    private static final int LEDGER_BYTES = 2 << 20;
    private static final StorageSettings SETTINGS = StorageTestNode.SETTINGS.withLedgerBytes(LEDGER_BYTES);

    @TempDir
    Path root;

    @Test
    void lendsTheLedgersMemoryToTheCacheUntilTheLedgerNeedsIt() {
        int rowCount = 2000;
        try (var node = new StorageTestNode(root, SETTINGS, "cluster", 1, 1)) {
            for (int index = 0; index < rowCount; index++) {
                node.getStore(0).put(createKey(index), new byte[1000]);
                node.runSteps(3);
            }
            node.runSteps(500);
            assertThat(countCachedRows(node, rowCount)).isEqualTo(rowCount);

            node.getLoop(0).allocateMemory(LEDGER_BYTES / 2);
            node.runSteps(20);
            assertThat(countCachedRows(node, rowCount)).isBetween(1300L, 1600L);

            node.getLoop(0).allocateMemory(2 * LEDGER_BYTES);
            node.runSteps(20);
            assertThat(countCachedRows(node, rowCount))
                    .as("the guaranteed share")
                    .isBetween(350L, 520L);
        }
    }

    /** The node overwrites the memory that it releases. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void returnsOnlyCurrentValuesWhileTheCacheShrinks(long seed) {
        var random = new SplittableRandom(seed);
        Map<Integer, byte[]> expectedByIndex = new HashMap<>();
        int hitCount = 0;
        try (var node = new StorageTestNode(root, SETTINGS, "cluster", 1, seed)) {
            for (int step = 0; step < 20_000; step++) {
                int index = random.nextInt(6000);
                byte[] value = node.getStore(0).get(createKey(index));
                if (value != ShardStore.NOT_CACHED) {
                    assertThat(value).isEqualTo(expectedByIndex.get(index));
                    hitCount += value == null ? 0 : 1;
                }
                value = new byte[random.nextInt(1 << random.nextInt(13))];
                Arrays.fill(value, (byte) random.nextInt(3));
                node.getStore(0).put(createKey(index), value);
                expectedByIndex.put(index, value);
                if (random.nextInt(1000) == 0) {
                    node.getLoop(0).allocateMemory(random.nextInt(LEDGER_BYTES / 8));
                }
                node.runSteps(1);
            }
        }
        assertThat(hitCount).isGreaterThan(2000);
    }

    @Test
    void prefaultsAndReleasesOnlyThePagesOfARange() throws IOException {
        int pageBytes = UnsafeApi.pageSize();
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment memory = AnonymousMemory.allocate(arena, 8L * pageBytes);
            assertThat(isResident(memory.address() + 4L * pageBytes)).isFalse();
            AnonymousMemory.prefaultMemory(memory.asSlice(1));
            assertThat(isResident(memory.address() + 4L * pageBytes)).isTrue();

            AnonymousMemory.releaseMemory(memory.asSlice(3L * pageBytes + 1, 2L * pageBytes));
            assertThat(isResident(memory.address() + 3L * pageBytes)).isTrue();
            assertThat(isResident(memory.address() + 4L * pageBytes)).isFalse();
            assertThat(isResident(memory.address() + 5L * pageBytes)).isTrue();
        }
    }

    private static long countCachedRows(StorageTestNode node, int rowCount) {
        return IntStream.range(0, rowCount)
                .filter(index -> node.getStore(0).get(createKey(index)) != ShardStore.NOT_CACHED)
                .count();
    }

    private static byte[] createKey(int index) {
        return ByteBuffer.allocate(8).putInt(2).putInt(index).array();
    }

    /** The highest bit of a page's entry says that it is present. */
    private static boolean isResident(long address) throws IOException {
        try (FileChannel pageMap = FileChannel.open(Path.of("/proc/self/pagemap"))) {
            ByteBuffer entry = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
            pageMap.read(entry, address / UnsafeApi.pageSize() * Long.BYTES);
            return entry.getLong(0) < 0;
        }
    }
}
