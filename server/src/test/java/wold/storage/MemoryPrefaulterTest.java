package wold.storage;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.agrona.UnsafeApi;
import org.junit.jupiter.api.Test;
import wold.storage.buffer.PagePool;
import wold.storage.file.AnonymousMemory;

class MemoryPrefaulterTest {
    private static final int POOL_BYTES = 1 << 20;
    private static final int CACHE_BYTES = 9_000_001;

    private long allocatedPoolBytes;

    @Test
    void makesCacheAndBuffersResidentWithoutChangingThem() throws IOException {
        var pool = new PagePool(
                byteCount -> {
                    allocatedPoolBytes += byteCount;
                    return MemorySegment.ofArray(new byte[(int) byteCount]);
                },
                POOL_BYTES);
        try (Arena arena = Arena.ofConfined()) {
            var prefaulter = new MemoryPrefaulter(
                    byteCount -> AnonymousMemory.allocate(arena, byteCount), AnonymousMemory::prefaultMemory, pool);
            MemorySegment cache = prefaulter.allocateMemory(CACHE_BYTES);
            cache.set(JAVA_BYTE, 0, (byte) 7);
            assertThat(prefaulter.pollStep()).as("before any write").isFalse();
            assertThat(isResident(cache.address() + CACHE_BYTES - 1)).isFalse();

            for (int step = 0; step <= MemoryPrefaulter.STEP_COUNT; step++) {
                prefaulter.runStep();
            }
            pool.fillReserve();

            assertThat(isResident(cache.address() + CACHE_BYTES - 1)).isTrue();
            assertThat(cache.get(JAVA_BYTE, 0)).isEqualTo((byte) 7);
            assertThat(allocatedPoolBytes).isEqualTo(POOL_BYTES);
        }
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
