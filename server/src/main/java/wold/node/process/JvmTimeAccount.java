package wold.node.process;

import java.util.concurrent.TimeUnit;
import wold.runtime.ResourceMeter.ThreadTimes;

/**
 * Adds to a loop's CPU time its wait for the JVM's own compilers and collector. A new or overloaded JVM would otherwise
 * count as starved.
 */
final class JvmTimeAccount {
    /**
     * Totals since the start of the process.
     *
     * @param unusedNanosPerCore the mean time for which a usable core ran no thread of this process
     * @param compilationNanos the elapsed time of all compilations, which includes their own wait for a core
     * @param pauseNanos the time for which the collector has stopped all threads
     */
    record Sample(ThreadTimes loop, long unusedNanosPerCore, long compilationNanos, long pauseNanos) {}

    /** The JVM counts a compilation only at its end, so the time of the earlier ones explains the wait for one of up to this length. */
    private static final long MAX_COMPILATION_CREDIT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private Sample previous = new Sample(new ThreadTimes(0, 0), 0, 0, 0);
    private long jvmWaitNanos;
    private long compilationCreditNanos;

    ThreadTimes addSample(Sample sample) {
        long cpuNanos = sample.loop.cpuNanos() - previous.loop.cpuNanos();
        long busyNanos = sample.loop.busyNanos() - previous.loop.busyNanos();
        long pauseNanos = Math.max(0, Math.min(busyNanos - cpuNanos, sample.pauseNanos - previous.pauseNanos));
        // Other processes or guests may have had all of the unused time, so that much of the wait remains starvation.
        long internalWaitNanos = busyNanos
                - cpuNanos
                - pauseNanos
                - Math.max(0, sample.unusedNanosPerCore - previous.unusedNanosPerCore);
        long creditNanos = compilationCreditNanos + sample.compilationNanos - previous.compilationNanos;
        long compilerWaitNanos = Math.max(0, Math.min(internalWaitNanos, creditNanos));
        compilationCreditNanos = Math.min(creditNanos - compilerWaitNanos, MAX_COMPILATION_CREDIT_NANOS);
        jvmWaitNanos += pauseNanos + compilerWaitNanos;
        previous = sample;
        return new ThreadTimes(sample.loop.cpuNanos() + jvmWaitNanos, sample.loop.busyNanos());
    }
}
