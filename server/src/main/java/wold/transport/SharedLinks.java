package wold.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Executor;
import wold.runtime.ByteWriter;
import wold.runtime.Clock;
import wold.runtime.PriorityTask;

/**
 * The links that several loops share, owned by one thread. It merges their frames for each link, and sends the oldest ones
 * within a budget of frames per second, so that packets grow larger instead of more frequent. Below the budget nothing
 * waits.
 */
public final class SharedLinks {
    /** Longer than an iteration of a busy loop, which could otherwise not spend its budget. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    /** Takes a loop's frame, which is valid only during the call. One with priority is sent outside the budget. */
    interface Sink {
        void acceptFrame(int nodeId, ByteWriter frame, boolean hasPriority);
    }

    private final FrameOutbox outbox;
    private final Executor owner;
    private final Clock clock;
    private final long nanosPerFrame;
    /** The time through which the budget is spent. */
    private long spentNanos;

    SharedLinks(FrameOutbox.Sink sink, Executor owner, Clock clock, int framesPerSecond) {
        outbox = new FrameOutbox(sink);
        this.owner = owner;
        this.clock = clock;
        nanosPerFrame = SECONDS.toNanos(1) / framesPerSecond;
        spentNanos = clock.getNanos();
    }

    /** The owner calls it at the end of each iteration. */
    public void flushFrames() {
        if (!hasFrames()) {
            return;
        }
        long nowNanos = clock.getNanos();
        spentNanos = Math.max(spentNanos, nowNanos - BURST_NANOS - nanosPerFrame);
        for (; spentNanos + nanosPerFrame <= nowNanos && hasFrames(); spentNanos += nanosPerFrame) {
            outbox.flushOldestFrame();
        }
    }

    public boolean hasFrames() {
        return outbox.hasMessages();
    }

    /** Only the owner may call it. */
    void addFrame(int nodeId, ByteWriter frame, boolean hasPriority) {
        addMessages(nodeId, frame.getArray(), frame.getLength(), hasPriority);
    }

    /** Any thread may call it. */
    void postFrame(int nodeId, ByteWriter frame, boolean hasPriority) {
        byte[] copy = frame.toByteArray();
        Runnable task = () -> addMessages(nodeId, copy, copy.length, hasPriority);
        owner.execute(hasPriority ? new PriorityTask(task) : task);
    }

    private void addMessages(int nodeId, byte[] array, int length, boolean hasPriority) {
        outbox.appendMessages(nodeId, array, length);
        if (hasPriority) {
            outbox.flushFrame(nodeId);
        }
    }
}
