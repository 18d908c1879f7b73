package wold.load;

import java.util.ArrayDeque;

/** Estimates how long started writes take, as the age of the oldest unfinished one if all finished in the order of their starts. */
final class WriteLatencyMeter {
    private record Sample(long nanos, long startedCount) {}

    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    private long startedCount;

    void addStarted(int count) {
        startedCount += count;
    }

    /** Is called at regular intervals, whose length is the resolution of the result. */
    long sampleLatencyNanos(long nowNanos, int unfinishedCount) {
        if (samples.isEmpty() || samples.getLast().startedCount < startedCount) {
            samples.add(new Sample(nowNanos, startedCount));
        }
        while (!samples.isEmpty() && samples.getFirst().startedCount <= startedCount - unfinishedCount) {
            samples.removeFirst();
        }
        return samples.isEmpty() ? 0 : nowNanos - samples.getFirst().nanos;
    }
}
