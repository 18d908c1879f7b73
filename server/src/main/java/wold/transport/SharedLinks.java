package wold.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.runtime.PriorityTask;
import wold.runtime.Routes;
import wold.time.Clock;

/**
 * The links that up to three loops share, owned by one thread. It merges their frames for each link, and sends them
 * within a budget of frames per second, so that packets grow larger instead of more frequent. Links with a backlog divide
 * the budget in proportion to their weights. Below the budget nothing waits.
 */
public final class SharedLinks {
    /** Longer than an iteration of a busy loop, which could otherwise not spend its budget. */
    private static final long BURST_NANOS = MILLISECONDS.toNanos(20);

    private static final long NEVER = Long.MIN_VALUE / 2;

    private static final class Link {
        final int nodeId;
        volatile long lastSendNanos = NEVER;
        double weight;
        boolean hasFrame;

        Link(int nodeId) {
            this.nodeId = nodeId;
        }

        double computeWeightedAge(long nowNanos) {
            return (nowNanos - lastSendNanos) * weight;
        }
    }

    private final FrameOutbox outbox;
    private final @Nullable Executor linkThread;
    private final Clock clock;
    private final IntSupplier framesPerSecond;
    /** Copied on write, because the loops read it. */
    private volatile Int2ObjectHashMap<Link> linkByNodeId = new Int2ObjectHashMap<>();

    private final List<Link> waitingLinks = new ArrayList<>();
    /** The time through which the budget is spent. */
    private long spentNanos;

    SharedLinks(FrameOutbox.Sink sink, @Nullable Executor linkThread, Clock clock, IntSupplier framesPerSecond) {
        outbox = new FrameOutbox(sink);
        this.linkThread = linkThread;
        this.clock = clock;
        this.framesPerSecond = framesPerSecond;
        spentNanos = clock.getNanos();
    }

    /** The owner calls it at the end of each iteration. */
    public void flushFrames() {
        if (!hasFrames()) {
            return;
        }
        long nowNanos = clock.getNanos();
        long nanosPerFrame = SECONDS.toNanos(1) / framesPerSecond.getAsInt();
        spentNanos = Math.max(spentNanos, nowNanos - BURST_NANOS - nanosPerFrame);
        for (; spentNanos + nanosPerFrame <= nowNanos && hasFrames(); spentNanos += nanosPerFrame) {
            sendFrame(selectNextLink(nowNanos), nowNanos);
        }
    }

    public boolean hasFrames() {
        return !waitingLinks.isEmpty();
    }

    /** Of two links with the same weight, the one with the earlier result sends next. Any thread may call it. */
    long getLastSendNanos(int nodeId) {
        Link link = linkByNodeId.get(nodeId);
        return link == null ? NEVER : link.lastSendNanos;
    }

    /** A loop calls it with a frame that is valid only during the call, and a weight as in {@link Routes}. */
    void submitFrame(int nodeId, ByteWriter frame, double weight) {
        if (linkThread == null) {
            addMessages(nodeId, frame.getArray(), frame.getLength(), weight);
            return;
        }
        byte[] copy = frame.toByteArray();
        Runnable task = () -> addMessages(nodeId, copy, copy.length, weight);
        linkThread.execute(weight == Routes.UNLIMITED_WEIGHT ? new PriorityTask(task) : task);
    }

    private void addMessages(int nodeId, byte[] array, int length, double weight) {
        outbox.appendMessages(nodeId, array, length);
        Link link = linkByNodeId.get(nodeId);
        if (link == null) {
            link = new Link(nodeId);
            var copy = new Int2ObjectHashMap<>(linkByNodeId);
            copy.put(nodeId, link);
            linkByNodeId = copy;
        }
        link.weight = weight;
        if (!link.hasFrame) {
            link.hasFrame = true;
            waitingLinks.add(link);
        }
        if (weight == Routes.UNLIMITED_WEIGHT) {
            sendFrame(link, clock.getNanos());
        }
    }

    private Link selectNextLink(long nowNanos) {
        Link next = waitingLinks.getFirst();
        for (int index = 1; index < waitingLinks.size(); index++) {
            Link link = waitingLinks.get(index);
            if (link.computeWeightedAge(nowNanos) > next.computeWeightedAge(nowNanos)) {
                next = link;
            }
        }
        return next;
    }

    private void sendFrame(Link link, long nowNanos) {
        waitingLinks.remove(link);
        link.hasFrame = false;
        link.lastSendNanos = nowNanos;
        outbox.flushFrame(link.nodeId);
    }
}
