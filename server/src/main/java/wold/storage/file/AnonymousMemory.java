package wold.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static wold.storage.file.Libc.invokeFunction;
import static wold.storage.file.Libc.linkFunction;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Zeroed memory from {@code mmap}. Unlike {@link Arena#allocate} it becomes resident only when used, so a large cache
 * costs nothing at startup, and it asks for huge pages, which spare a random access its TLB miss.
 */
public final class AnonymousMemory {
    private static final int PROT_READ_WRITE = 0x3;
    private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x2 | 0x20 | 0x4000;
    private static final int MADV_DONTNEED = 4;
    private static final int MADV_HUGEPAGE = 14;
    private static final int MADV_POPULATE_WRITE = 23;
    private static final long MAP_FAILED = -1;

    private static final MethodHandle MMAP =
            linkFunction("mmap", ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
    private static final MethodHandle MADVISE = linkFunction("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    private static final MethodHandle MUNMAP = linkFunction("munmap", JAVA_INT, ADDRESS, JAVA_LONG);

    private AnonymousMemory() {}

    /** Returns page-aligned memory that lives until {@code arena} closes. */
    public static MemorySegment allocate(Arena arena, long byteCount) {
        MemorySegment memory = (MemorySegment) invokeFunction(
                MMAP, MemorySegment.NULL, byteCount, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
        if (memory.address() == MAP_FAILED) {
            throw new OutOfMemoryError("cannot map byteCount=" + byteCount + " for storage");
        }
        invokeFunction(MADVISE, memory, byteCount, MADV_HUGEPAGE);
        return memory.reinterpret(byteCount, arena, address -> invokeFunction(MUNMAP, address, byteCount));
    }

    /** Makes {@code memory} resident without changing it, so other threads may use it meanwhile. Does nothing before Linux 5.14. */
    public static void prefaultMemory(MemorySegment memory) {
        long pageOffset = memory.address() % UnsafeApi.pageSize();
        invokeFunction(
                MADVISE,
                MemorySegment.ofAddress(memory.address() - pageOffset),
                pageOffset + memory.byteSize(),
                MADV_POPULATE_WRITE);
    }

    /** Returns the whole pages of {@code memory} to the system, after which they are zero. */
    public static void releaseMemory(MemorySegment memory) {
        long startAddress = BitUtil.align(memory.address(), (long) UnsafeApi.pageSize());
        long byteCount = (memory.address() + memory.byteSize() - startAddress) & -UnsafeApi.pageSize();
        if (byteCount > 0) {
            invokeFunction(MADVISE, MemorySegment.ofAddress(startAddress), byteCount, MADV_DONTNEED);
        }
    }
}
