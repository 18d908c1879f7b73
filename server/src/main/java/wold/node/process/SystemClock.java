package wold.node.process;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import wold.runtime.Invariants;
import wold.storage.file.Libc;
import wold.time.Clock;

/**
 * The operating system's clocks. Monotonic time is that of the hardware: a time daemon can slew {@link System#nanoTime} by
 * over 10%, which would expire tokens early.
 */
public final class SystemClock implements Clock {
    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final MethodHandle CLOCK_GETTIME = Libc.linkFunction(
            "clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));

    private final long originNanos = readRawNanos();

    @Override
    public long getNanos() {
        return readRawNanos() - originNanos;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }

    private static long readRawNanos() {
        long[] timespec = new long[2];
        int status;
        try {
            status = (int) CLOCK_GETTIME.invokeExact(CLOCK_MONOTONIC_RAW, MemorySegment.ofArray(timespec));
        } catch (Throwable e) {
            throw new AssertionError("cannot call clock_gettime", e);
        }
        if (status != 0) {
            throw Invariants.createViolation("cannot read CLOCK_MONOTONIC_RAW: status=%d", status);
        }
        return timespec[0] * 1_000_000_000 + timespec[1];
    }
}
