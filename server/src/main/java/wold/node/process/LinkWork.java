package wold.node.process;

import java.util.concurrent.atomic.AtomicInteger;
import wold.transport.SharedLinks;
import wold.transport.Transport;

/** What a link thread does besides reading its sockets: it sends the frames that the loops have posted. */
final class LinkWork implements LoopThread.Work {
    /** Pings alone stay below this rate, and a cycle at the longest period is well above it. */
    private static final int MIN_BUSY_FLUSHES_PER_SECOND = 100;

    private final AtomicInteger flushCount = new AtomicInteger();
    private final Transport transport;
    private final SharedLinks links;
    private final LoopCycle cycle;
    private long lastFlushNanos = System.nanoTime();

    LinkWork(Transport transport, SharedLinks links, LoopCycle cycle) {
        this.transport = transport;
        this.links = links;
        this.cycle = cycle;
    }

    @Override
    public void start() {}

    @Override
    public void tick(long lagNanos) {}

    @Override
    public void finishIteration() {
        if (System.nanoTime() - lastFlushNanos >= cycle.getOutputTimeoutNanos()) {
            flushFrames();
        }
    }

    @Override
    public long planNextIteration(long startNanos, long periodNanos) {
        return cycle.getLinkWakeNanos(startNanos, periodNanos);
    }

    @Override
    public boolean expectsPriorityFrames() {
        return transport.expectsPriorityFrames();
    }

    void flushFrames() {
        lastFlushNanos = System.nanoTime();
        if (links.hasFrames()) {
            flushCount.incrementAndGet();
            links.flushFrames();
        }
    }

    /** Returns whether the links were busy since the previous call. Another thread calls it once a second. */
    boolean pollBusy() {
        return flushCount.getAndSet(0) >= MIN_BUSY_FLUSHES_PER_SECOND;
    }
}
