package wold.storage.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.FileDescriptor;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import org.agrona.UnsafeApi;

/** Calls {@code posix_fadvise}. The JDK offers neither that nor the descriptor of a channel. */
final class ReadAhead {
    private static final int POSIX_FADV_WILLNEED = 3;
    private static final MethodHandle FADVISE =
            Libc.linkFunction("posix_fadvise", JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
    private static final long CHANNEL_DESCRIPTOR_OFFSET = findDescriptorOffset("sun.nio.ch.FileChannelImpl");
    private static final long DESCRIPTOR_NUMBER_OFFSET = findDescriptorOffset(FileDescriptor.class.getName());

    private ReadAhead() {}

    /** {@code channel} is from {@link FileChannel#open}. Returns 0, or the error number. */
    static int startRead(FileChannel channel, long offset, int length) {
        int descriptor =
                UnsafeApi.getInt(UnsafeApi.getReference(channel, CHANNEL_DESCRIPTOR_OFFSET), DESCRIPTOR_NUMBER_OFFSET);
        try {
            return (int) FADVISE.invokeExact(descriptor, offset, (long) length, POSIX_FADV_WILLNEED);
        } catch (Throwable e) {
            throw new AssertionError("a native call cannot throw", e);
        }
    }

    private static long findDescriptorOffset(String className) {
        try {
            return UnsafeApi.objectFieldOffset(Class.forName(className).getDeclaredField("fd"));
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("class=" + className + " has no field fd", e);
        }
    }
}
