package wold.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.SstFileWriter;

/**
 * Adds rows to an {@link SstFileWriter} through RocksDB's C API, which the Java library's binary includes. JNI spends a
 * fifth of each put on checking and advancing two buffers. Used by one thread.
 */
final class NativeRowWriter implements AutoCloseable {
    private static final MethodHandle PUT = linkPut();

    private final Arena arena = Arena.ofConfined();

    /** A {@code rocksdb_sstfilewriter_t}, whose only field points to the C++ writer. */
    private final MemorySegment handle;

    private final MemorySegment errorPointer = arena.allocate(ADDRESS);

    NativeRowWriter(SstFileWriter writer) {
        handle = arena.allocateFrom(JAVA_LONG, writer.getNativeHandle());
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
        if (errorPointer.get(JAVA_LONG, 0) != 0) {
            MemorySegment error = errorPointer.get(ADDRESS, 0).reinterpret(Integer.MAX_VALUE, arena, Libc::freeMemory);
            throw FileDisk.translateFailure("RocksDB failed", new IOException(error.getString(0)));
        }
    }

    @Override
    public void close() {
        arena.close();
    }

    private static MethodHandle linkPut() {
        RocksDB.loadLibrary();
        return Linker.nativeLinker()
                .downcallHandle(
                        SymbolLookup.loaderLookup().findOrThrow("rocksdb_sstfilewriter_put"),
                        FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));
    }
}
