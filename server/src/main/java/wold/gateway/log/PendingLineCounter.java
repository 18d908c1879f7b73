package wold.gateway.log;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.VarHandle;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Counts a node's lines that are due, but neither stored nor reported as dropped, in memory that survives the process.
 * A reboot clears that memory, so the count is incomplete until the log has reported a gap.
 */
public final class PendingLineCounter {
    public static final int BYTES = 2 * Long.BYTES;

    private static final VarHandle COUNT = ValueLayout.JAVA_LONG.varHandle();
    private static final long COMPLETE_FLAG_OFFSET = Long.BYTES;

    private final MemorySegment memory;
    private final AtomicLong inheritedCount;
    private final AtomicBoolean hasInheritedGap;

    /** {@code memory} has the count that the previous process left. */
    public PendingLineCounter(MemorySegment memory) {
        this.memory = memory;
        inheritedCount = new AtomicLong(memory.get(ValueLayout.JAVA_LONG, 0));
        hasInheritedGap = new AtomicBoolean(memory.get(ValueLayout.JAVA_LONG, COMPLETE_FLAG_OFFSET) == 0);
    }

    /** Returns {@code memory}, marked as that of a log without an unreported gap, such as a new one. */
    public static MemorySegment markComplete(MemorySegment memory) {
        memory.set(ValueLayout.JAVA_LONG, COMPLETE_FLAG_OFFSET, 1);
        return memory;
    }

    /** Returns the count of the previous process to the first caller, who must report it, and 0 to the others. */
    long takeInheritedCount() {
        return inheritedCount.getAndSet(0);
    }

    /** Returns true to the first caller, who must report it, if the count of an earlier process is lost. */
    boolean takeInheritedGap() {
        return hasInheritedGap.getAndSet(false);
    }

    void recordGapReport() {
        var _ = markComplete(memory);
    }

    void addLines(long deltaCount) {
        long _ = (long) COUNT.getAndAdd(memory, 0L, deltaCount);
    }
}
