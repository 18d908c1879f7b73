package wold.storage.file;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.invoke.MethodHandle;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** Frees a part of a file with {@code fallocate}, which the JDK does not offer. */
final class SparseFiles {
    private static final int O_WRONLY = 1;
    private static final int FALLOC_FL_KEEP_SIZE = 1;
    private static final int FALLOC_FL_PUNCH_HOLE = 2;
    private static final MethodHandle OPEN = Libc.linkFunction("open", JAVA_INT, ADDRESS, JAVA_INT);
    private static final MethodHandle CLOSE = Libc.linkFunction("close", JAVA_INT, JAVA_INT);
    private static final MethodHandle FALLOCATE =
            Libc.linkFunction("fallocate", JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG);

    private SparseFiles() {}

    /** Returns whether it succeeded. The size of the file stays the same. */
    static boolean punchHole(Path path, long offset, long length) {
        byte[] name = (path + "\0").getBytes(Charset.forName(System.getProperty("native.encoding")));
        try (Arena arena = Arena.ofConfined()) {
            int descriptor = (int) Libc.invokeFunction(OPEN, arena.allocateFrom(JAVA_BYTE, name), O_WRONLY);
            if (descriptor < 0) {
                return false;
            }
            int result = (int) Libc.invokeFunction(
                    FALLOCATE, descriptor, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, offset, length);
            Libc.invokeFunction(CLOSE, descriptor);
            return result == 0;
        }
    }
}
