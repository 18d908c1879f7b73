package wold.node.process;

import wold.transport.SharedLinks;

/** What a link thread does besides reading its sockets: it sends the frames that the loops have posted. */
record LinkWork(SharedLinks links) implements LoopThread.Work {
    @Override
    public void start() {}

    @Override
    public void tick(long lagNanos) {}

    @Override
    public void finishIteration() {
        links.flushFrames();
    }
}
