package wold.node.process;

import wold.runtime.ResourceMeter.ThreadTimes;

/**
 * Adds to a loop's CPU time its wait for cores that the JVM's own compilers occupy. A new JVM would otherwise count as
 * starved, and shed its leaders to a node that has yet to compile the same code.
 */
final class CompilerTimeAccount {
    /**
     * Totals since the start of the process.
     *
     * @param unusedNanosPerCore the mean time for which a usable core ran no thread of this process
     * @param compilationNanos the elapsed time of all compilations, which includes their own wait for a core
     */
    record Sample(ThreadTimes loop, long unusedNanosPerCore, long compilationNanos) {}

    private Sample previous = new Sample(new ThreadTimes(0, 0), 0, 0);
    private long compilerWaitNanos;

    ThreadTimes addSample(Sample sample) {
        long cpuNanos = sample.loop.cpuNanos() - previous.loop.cpuNanos();
        long busyNanos = sample.loop.busyNanos() - previous.loop.busyNanos();
        // Other processes or guests may have had all of the unused time, so that much of the wait remains starvation.
        long internalWaitNanos =
                busyNanos - cpuNanos - Math.max(0, sample.unusedNanosPerCore - previous.unusedNanosPerCore);
        compilerWaitNanos +=
                Math.max(0, Math.min(internalWaitNanos, sample.compilationNanos - previous.compilationNanos));
        previous = sample;
        return new ThreadTimes(sample.loop.cpuNanos() + compilerWaitNanos, sample.loop.busyNanos());
    }
}
