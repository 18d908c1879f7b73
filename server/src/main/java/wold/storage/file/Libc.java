package wold.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;

/** Calls into the C library, for what the JDK does not offer. */
public final class Libc {
    private static final int M_TRIM_THRESHOLD = -1;
    private static final int M_MMAP_THRESHOLD = -3;
    private static final int MALLOC_THRESHOLD_BYTES = 2 << 20;

    private static final MethodHandle NICE = linkFunction("nice", JAVA_INT, JAVA_INT);

    private static final MethodHandle SET_PRIORITY =
            linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_INT);
    private static final int PRIO_PROCESS = 0;

    private static final MethodHandle MALLOPT = linkFunction("mallopt", JAVA_INT, JAVA_INT, JAVA_INT);
    private static final MethodHandle MLOCK =
            linkFunction("mlock", JAVA_INT, ValueLayout.ADDRESS, ValueLayout.JAVA_LONG);
    private static final MethodHandle STRERROR = linkFunction("strerror", ValueLayout.ADDRESS, JAVA_INT);

    private Libc() {}

    /** Returns the text that the JDK puts into an exception for {@code errorNumber}. */
    static String describeError(int errorNumber) {
        MemorySegment text = ((MemorySegment) invokeFunction(STRERROR, errorNumber)).reinterpret(Integer.MAX_VALUE);
        byte[] bytes = text.getString(0, StandardCharsets.ISO_8859_1).getBytes(StandardCharsets.ISO_8859_1);
        return new String(bytes, Charset.forName(System.getProperty("native.encoding")));
    }

    /** Keeps the pages of {@code memory} mapped. Returns false if {@code RLIMIT_MEMLOCK} does not allow that. */
    static boolean lockMemory(MemorySegment memory) {
        return (int) invokeFunction(MLOCK, memory, memory.byteSize()) == 0;
    }

    /** Lowers the scheduling priority of the calling thread. On Linux the other threads keep theirs. */
    public static void lowerThreadPriority(int increment) {
        invokeFunction(NICE, increment);
    }

    /** Gives another thread of this process the calling thread's priority. */
    public static void copyThreadPriority(int threadId) {
        invokeFunction(SET_PRIORITY, PRIO_PROCESS, threadId, invokeFunction(NICE, 0));
    }

    /**
     * Makes {@code free} return large blocks and the free end of an arena to the kernel. By default the thresholds rise
     * until each thread's arena can keep 64 MiB, which not even {@code malloc_trim} releases.
     */
    public static void limitFreeMemory() {
        invokeFunction(MALLOPT, M_TRIM_THRESHOLD, 2 * MALLOC_THRESHOLD_BYTES);
        invokeFunction(MALLOPT, M_MMAP_THRESHOLD, MALLOC_THRESHOLD_BYTES);
    }

    static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        return linkFunction(name, FunctionDescriptor.of(result, parameters));
    }

    public static MethodHandle linkFunction(String name, FunctionDescriptor descriptor, Linker.Option... options) {
        // The empty name selects the process's global symbols, so a call binds to the same function as the JVM's own
        // calls.
        MemorySegment function = SymbolLookup.libraryLookup("", Arena.global()).findOrThrow(name);
        return Linker.nativeLinker().downcallHandle(function, descriptor, options);
    }

    static Object invokeFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }
}
