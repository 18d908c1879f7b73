package wold.time;

import java.util.concurrent.atomic.AtomicLong;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * A node's view of cluster time: its monotonic clock plus an offset that rises to match any clock that is ahead. It
 * therefore counts time during which this machine was suspended and another one ran. Any thread may call it.
 */
public final class ClusterClock {
    /** Cluster time skips this far, 35 years, when every node has restarted, which makes all earlier stamps stale. */
    public static final long RESTART_SKIP_MILLIS = 1L << 40;

    /** The stamp of a node's own request, which is safe at any age. */
    public static final long NEVER_STALE_MILLIS = Long.MAX_VALUE / 2;

    /** A lower bound on the duration of a restart of every node. */
    private static final long MIN_RESTART_MILLIS = 1_500;

    /** A larger advance shows that this clock has stood still for longer than a request can be old. */
    private static final long MAX_CONTINUOUS_ADVANCE_MILLIS = 4_000;

    private final Clock clock;
    private final AtomicLong offsetMillis;
    private final TimestampClock timestampClock;
    private volatile boolean isSynchronized;
    private volatile boolean hasPeerTime;

    /** The first time that this process got from a synchronized source, or that of its last large advance. */
    private final AtomicLong synchronizationMillis = new AtomicLong(Long.MIN_VALUE);

    /** The earliest synchronized time of any process that this one has heard of, directly or not. */
    private final AtomicLong startMillis = new AtomicLong(Long.MAX_VALUE);

    /** The monotonic time at which {@link #isSynchronized} became true. */
    private final AtomicLong firstSynchronizationNanos = new AtomicLong(Long.MAX_VALUE);

    public ClusterClock(Clock clock) {
        this.clock = clock;
        offsetMillis = new AtomicLong(-clock.getNanos() / 1_000_000);
        timestampClock = new TimestampClock(clock.getNanos());
    }

    /** Returns the clock of commit timestamps, which travels with cluster time but skips nothing at a restart. */
    public TimestampClock getTimestampClock() {
        return timestampClock;
    }

    /** Returns the difference of two cluster times without the skips of restarts. */
    public static long getElapsedMillis(long startMillis, long endMillis) {
        // A restart continues from the last logged time, which can precede startMillis.
        long skipCount = (endMillis - startMillis + RESTART_SKIP_MILLIS / 2) / RESTART_SKIP_MILLIS;
        return skipCount <= 0
                ? endMillis - startMillis
                : Math.max(MIN_RESTART_MILLIS, endMillis - startMillis - skipCount * RESTART_SKIP_MILLIS);
    }

    public long getMillis() {
        return clock.getNanos() / 1_000_000 + offsetMillis.get();
    }

    /** Returns the time since the cluster was founded or all of its nodes restarted, or 0 until the clock is synchronized. */
    public long getClusterUptimeMillis() {
        return isSynchronized ? Math.max(0, getMillis() - startMillis.get()) : 0;
    }

    /** Returns cluster time minus monotonic time. It never decreases. */
    public long getOffsetMillis() {
        return offsetMillis.get();
    }

    /** Returns whether the time descends from the metadata group's log, and so continues that of earlier processes. */
    public boolean isSynchronized() {
        return isSynchronized;
    }

    /** Returns the monotonic time for which this clock has been synchronized. It never decreases. */
    public long getSynchronizedNanos() {
        long sinceNanos = firstSynchronizationNanos.get();
        return sinceNanos == Long.MAX_VALUE ? 0 : clock.getNanos() - sinceNanos;
    }

    /**
     * Returns whether this clock can tell the age of {@code stampMillis}. Cluster time can have stood still, while ledgers aged,
     * from a restart of all running nodes until they have the time of every machine that was suspended.
     */
    public boolean canMeasureAge(long stampMillis, long maxLeadMillis) {
        if (stampMillis == NEVER_STALE_MILLIS) {
            return isSynchronized;
        }
        // The time is read first, because advanceTo writes it last.
        return stampMillis <= getMillis() + maxLeadMillis && stampMillis >= synchronizationMillis.get();
    }

    /** Returns whether the time has been compared with another clock. Until then it is the age of this process. */
    public boolean hasReference() {
        return isSynchronized || hasPeerTime;
    }

    /** Raises the time to {@code millis} less 1 ms, without which rounding errors would accumulate between peers. */
    public void advanceTo(long millis, boolean isSourceSynchronized) {
        if (isSourceSynchronized && (!isSynchronized || millis > getMillis() + MAX_CONTINUOUS_ADVANCE_MILLIS)) {
            synchronizationMillis.accumulateAndGet(millis, Math::max);
            startMillis.accumulateAndGet(millis, Math::min);
        }
        offsetMillis.accumulateAndGet(millis - clock.getNanos() / 1_000_000 - 1, Math::max);
        if (isSourceSynchronized && !isSynchronized) {
            firstSynchronizationNanos.accumulateAndGet(clock.getNanos(), Math::min);
            isSynchronized = true;
        }
    }

    public void writeTime(ByteWriter writer) {
        // The flag is read first, so that it never accompanies a time from before the synchronization.
        writer.writeBoolean(isSynchronized).writeVarint(getMillis());
        writer.writeVarint(timestampClock.getTimestamp(clock.getNanos())).writeVarint(startMillis.get());
    }

    /** Reads a peer's {@link #writeTime}, advances to it, and returns it. */
    public long mergeTime(ByteReader reader) {
        boolean isPeerSynchronized = reader.readBoolean();
        long peerMillis = reader.readVarlong();
        long peerTimestamp = reader.readVarlong();
        startMillis.accumulateAndGet(reader.readVarlong(), Math::min);
        advanceTo(peerMillis, isPeerSynchronized);
        timestampClock.advanceTo(peerTimestamp, clock.getNanos());
        hasPeerTime = true;
        return peerMillis;
    }
}
