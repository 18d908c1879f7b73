package wold.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.rocksdb.SstFileWriter;

/**
 * Adds rows to an {@link SstFileWriter} through the C API. JNI spends a fifth of each put on checking and advancing two
 * buffers. Used by one thread.
 */
final class NativeRowWriter implements AutoCloseable {
    private static final MethodHandle PUT = RocksCApi.linkFunction(
            "rocksdb_sstfilewriter_put", JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG);

    private final Arena arena = Arena.ofConfined();

    private final MemorySegment handle;

    private final MemorySegment errorPointer = arena.allocate(ADDRESS);

    NativeRowWriter(SstFileWriter writer) {
        handle = RocksCApi.createHandle(arena, writer);
    }

    /** The value follows the key in native memory at {@code keyAddress}. */
    void putRow(long keyAddress, long keyLength, long valueLength) {
        try {
            PUT.invokeExact(
                    handle.address(),
                    keyAddress,
                    keyLength,
                    keyAddress + keyLength,
                    valueLength,
                    errorPointer.address());
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
        RocksCApi.checkError(arena, errorPointer);
    }

    @Override
    public void close() {
        arena.close();
    }
}
