package wold.runtime;

import java.util.concurrent.TimeUnit;
import wold.time.Clock;

/** A clock that advances only when a test changes {@link #nowNanos}. */
public final class ManualClock implements Clock {
    public long nowNanos;

    public ManualClock() {}

    public ManualClock(long startNanos) {
        nowNanos = startNanos;
    }

    @Override
    public long getNanos() {
        return nowNanos;
    }

    @Override
    public long getWallMillis() {
        return TimeUnit.NANOSECONDS.toMillis(nowNanos);
    }
}
