package wold.storage.buffer;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;

class PagePoolTest {
    private static final int BUDGET_BYTES = 1 << 20;

    private long allocatedBytes;
    private final PagePool pool = new PagePool(this::allocateMemory, BUDGET_BYTES);

    @Test
    void servesPagesFromTheReserveAndStopsFillingItAtTheBudget() {
        assertThat(pool.lacksReserve()).isFalse();
        for (long usedBytes = pool.acquirePage(1).byteSize(); usedBytes < BUDGET_BYTES; ) {
            pool.fillReserve();
            long bytesBeforeAcquire = allocatedBytes;
            usedBytes += pool.acquirePage(1).byteSize();
            assertThat(allocatedBytes).isEqualTo(bytesBeforeAcquire).isLessThanOrEqualTo(usedBytes + BUDGET_BYTES / 32);
        }
        pool.fillReserve();
        assertThat(allocatedBytes).isEqualTo(BUDGET_BYTES);
    }

    @Test
    void takesOversizedPagesFromTheAllocatorAndReusesThem() {
        MemorySegment page = pool.acquirePage(300_000);
        long firstAllocatedBytes = allocatedBytes;
        pool.releasePage(page);

        assertThat(pool.acquirePage(400_000).byteSize()).isGreaterThanOrEqualTo(400_000);
        assertThat(allocatedBytes).isEqualTo(firstAllocatedBytes).isGreaterThanOrEqualTo(300_000);
    }

    private MemorySegment allocateMemory(long byteCount) {
        allocatedBytes += byteCount;
        return MemorySegment.ofArray(new byte[(int) byteCount]);
    }
}
