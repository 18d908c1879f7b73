package wold.storage;

import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import wold.storage.buffer.PagePool;

/**
 * Makes the row caches and write buffers resident in equal steps. They would otherwise keep growing toward their
 * budgets for hours, which hides both a leak and a {@code memory_mib} that the machine cannot provide.
 */
final class MemoryPrefaulter {
    static final int STEP_COUNT = 1500;

    private final LongFunction<MemorySegment> allocator;
    private final Consumer<MemorySegment> prefault;
    private final PagePool pool;
    private final List<MemorySegment> segments = new ArrayList<>();
    private volatile int stepCount;
    private long lastBufferedBytes;

    MemoryPrefaulter(LongFunction<MemorySegment> allocator, Consumer<MemorySegment> prefault, PagePool pool) {
        this.allocator = allocator;
        this.prefault = prefault;
        this.pool = pool;
    }

    /** Called before the first step. */
    MemorySegment allocateMemory(long byteCount) {
        MemorySegment segment = allocator.apply(byteCount);
        if (segment.isNative()) {
            segments.add(segment);
        }
        return segment;
    }

    /** Returns whether a step is due, which needs a write since the last call. So an idle node stays small. */
    boolean pollStep() {
        long previousBytes = lastBufferedBytes;
        lastBufferedBytes = pool.getUsedBytes();
        return lastBufferedBytes > previousBytes && stepCount < STEP_COUNT && !segments.isEmpty();
    }

    /** Blocks, so a loop must not call it. */
    synchronized void runStep() {
        int stepIndex = stepCount;
        if (stepIndex == STEP_COUNT) {
            return;
        }
        for (MemorySegment segment : segments) {
            long startOffset = segment.byteSize() * stepIndex / STEP_COUNT;
            long endOffset = segment.byteSize() * (stepIndex + 1) / STEP_COUNT;
            prefault.accept(segment.asSlice(startOffset, endOffset - startOffset));
        }
        stepCount = stepIndex + 1;
        pool.setMinAllocatedShare((double) stepCount / STEP_COUNT);
    }
}
