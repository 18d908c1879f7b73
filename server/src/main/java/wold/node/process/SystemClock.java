package wold.node.process;

import wold.runtime.Clock;

/** The operating system's clocks. */
public final class SystemClock implements Clock {
    private final long originNanos = System.nanoTime();

    @Override
    public long getNanos() {
        return System.nanoTime() - originNanos;
    }

    @Override
    public long getWallMillis() {
        return System.currentTimeMillis();
    }
}
