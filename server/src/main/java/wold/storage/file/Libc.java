package wold.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Calls into the C library, for what the JDK does not offer. */
public final class Libc {
    private static final MethodHandle NICE = linkFunction("nice", JAVA_INT, JAVA_INT);

    private Libc() {}

    /** Lowers the scheduling priority of the calling thread. On Linux the other threads keep theirs. */
    public static void lowerThreadPriority(int increment) {
        invokeFunction(NICE, increment);
    }

    static MethodHandle linkFunction(String name, MemoryLayout result, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(result, parameters));
    }

    static Object invokeFunction(MethodHandle function, Object... arguments) {
        try {
            return function.invokeWithArguments(arguments);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }
}
