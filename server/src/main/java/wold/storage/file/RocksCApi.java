package wold.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksObject;

/** Calls RocksDB's C API, which the Java library's binary includes. */
final class RocksCApi {
    private static final MethodHandle SET_OPTIONS =
            linkFunction("rocksdb_set_options", ADDRESS, JAVA_INT, ADDRESS, ADDRESS, ADDRESS);

    private RocksCApi() {}

    /** Changes a mutable option of the default column family. The Java API covers only some of them. */
    static void setOption(RocksDB database, String name, String value) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment errorPointer = arena.allocate(ADDRESS);
            Libc.invokeFunction(
                    SET_OPTIONS,
                    createHandle(arena, database),
                    1,
                    arena.allocateFrom(ADDRESS, arena.allocateFrom(name)),
                    arena.allocateFrom(ADDRESS, arena.allocateFrom(value)),
                    errorPointer);
            checkError(arena, errorPointer);
        }
    }

    /** Returns the C API's structure for {@code object}, whose only field points to the C++ object. */
    static MemorySegment createHandle(Arena arena, RocksObject object) {
        return arena.allocateFrom(JAVA_LONG, object.getNativeHandle());
    }

    /** Throws if a call has stored a message at {@code errorPointer}. Closing {@code arena} frees the message. */
    static void checkError(Arena arena, MemorySegment errorPointer) {
        if (errorPointer.get(JAVA_LONG, 0) != 0) {
            MemorySegment error = errorPointer.get(ADDRESS, 0).reinterpret(Integer.MAX_VALUE, arena, Libc::freeMemory);
            throw FileDisk.translateFailure("RocksDB failed", new IOException(error.getString(0)));
        }
    }

    /** Links a function without a result. */
    static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        RocksDB.loadLibrary();
        return Linker.nativeLinker()
                .downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), FunctionDescriptor.ofVoid(parameters));
    }
}
