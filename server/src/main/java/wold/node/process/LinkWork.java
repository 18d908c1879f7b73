package wold.node.process;

import wold.transport.SharedLinks;

/** What a link thread does besides reading its sockets: once per {@link Cycle}, it sends the frames that the loops have posted. */
final class LinkWork implements LoopThread.Work {
    private final SharedLinks links;
    private final Cycle cycle;
    private long sentIndex;

    LinkWork(SharedLinks links, Cycle cycle) {
        this.links = links;
        this.cycle = cycle;
    }

    @Override
    public void start() {}

    @Override
    public void tick(long lagNanos) {}

    @Override
    public void finishIteration() {
        Cycle.Position position = cycle.getPosition();
        if (!position.isPaced()) {
            links.flushFrames();
            return;
        }
        long cycleIndex = position.getSendIndex();
        if (cycleIndex == sentIndex) {
            return;
        }
        boolean hasSkippedCycle = cycleIndex != sentIndex + 1;
        if (cycle.sendStep.isComplete(cycleIndex) || position.getNanosUntilSendTimeout() <= 0 || hasSkippedCycle) {
            sentIndex = cycleIndex;
            links.flushDueFrames(cycleIndex);
        }
    }

    @Override
    public long getTimerDelayNanos() {
        if (!links.hasFrames()) {
            return Long.MAX_VALUE;
        }
        Cycle.Position position = cycle.getPosition();
        if (!position.isPaced()) {
            return 0;
        }
        return position.getNanosUntilSendTimeout()
                + (position.getSendIndex() == sentIndex ? position.periodNanos() : 0);
    }
}
