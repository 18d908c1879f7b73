package wold.node.process;

import wold.transport.SharedLinks;

/** What a link thread does besides reading its sockets: it sends the frames that the loops have posted. */
final class LinkWork implements LoopThread.Work {
    private final SharedLinks links;
    private final LoopCycle cycle;
    private long lastFlushNanos = System.nanoTime();

    LinkWork(SharedLinks links, LoopCycle cycle) {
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

    void flushFrames() {
        lastFlushNanos = System.nanoTime();
        links.flushFrames();
    }
}
