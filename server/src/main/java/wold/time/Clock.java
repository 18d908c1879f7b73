package wold.time;

/** Time source. No safety rule depends on it. */
public interface Clock {
    /** Returns monotonic nanoseconds from an arbitrary non-negative origin. */
    long getNanos();

    /** Returns wall-clock milliseconds since the epoch, which can jump in either direction. */
    long getWallMillis();
}
