package wold.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The shared links that one loop sends on. It merges the frames of all loops for each link, and sends the oldest ones
 * within a budget of frames per second, so that packets grow larger instead of more frequent. Below the budget nothing
 * waits.
 */
final class SharedLinks {
    /** Longer than an iteration of a busy loop, which could otherwise not spend its budget. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    private final FrameOutbox outbox;
    private final long nanosPerFrame;
    private long budgetNanos;

    SharedLinks(FrameOutbox.Sink sink, int framesPerSecond) {
        outbox = new FrameOutbox(sink);
        nanosPerFrame = SECONDS.toNanos(1) / Math.max(1, framesPerSecond);
    }

    void addFrame(int nodeId, byte[] array, int length) {
        outbox.appendMessages(nodeId, array, length);
    }

    void flushFrames(long elapsedNanos) {
        budgetNanos = Math.min(budgetNanos + elapsedNanos, BURST_NANOS + nanosPerFrame);
        for (; budgetNanos >= nanosPerFrame && outbox.hasMessages(); budgetNanos -= nanosPerFrame) {
            outbox.flushOldestFrame();
        }
    }
}
