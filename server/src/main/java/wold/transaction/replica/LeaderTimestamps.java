package wold.transaction.replica;

import wold.runtime.Generations;
import wold.time.ClusterClock;
import wold.time.TimerWheel;
import wold.time.TimestampClock;
import wold.time.WallTimes;
import wold.transaction.loop.NodeHooks;
import wold.transaction.protocol.Command;
import wold.transaction.support.BatchClock;

/** Assigns a leader's timestamps, and logs its clock so that the resolved timestamp of an idle shard advances. */
public final class LeaderTimestamps {
    /** All leaders log their clocks at the multiples of this, so those of one loop share a sync and a frame. */
    private static final long ENTRY_INTERVAL_MICROS = 1_000_000;

    /** A clock that jumps or stops for longer outdates the logged mapping to wall time. */
    private static final long MAX_OFFSET_ERROR_MICROS = 2_000;

    private final LeaderLog log;
    private final TimerWheel timers;
    private final BatchClock markClock;
    private final NodeHooks hooks;
    private final TimestampClock clock;

    /** The highest timestamp in the tail state. */
    private long lastTimestamp;

    private long nextEntryTimestamp;
    private long loggedOffsetMicros;

    LeaderTimestamps(
            LeaderLog log,
            TimerWheel timers,
            ClusterClock clusterClock,
            BatchClock markClock,
            NodeHooks hooks,
            long loggedTimestamp) {
        this.hooks = hooks;
        this.timers = timers;
        this.markClock = markClock;
        this.log = log;
        clock = clusterClock.getTimestampClock();
        // A recovery can lose the shard's highest timestamps, but all of those belong to earlier generations.
        lastTimestamp =
                Math.max(loggedTimestamp, TimestampClock.getFirstTimestamp(Generations.getGeneration(log.term)));
        clock.recordCommit(lastTimestamp, markClock.getNanos());
        clock.advanceTo(lastTimestamp, markClock.getNanos());
    }

    public long getLastTimestamp() {
        return lastTimestamp;
    }

    /** Returns the timestamp of the next yes vote or plain write, which exceeds every earlier one. May append an entry. */
    public long assignTimestamp() {
        advanceTo(readClock());
        return ++lastTimestamp;
    }

    /** Like {@link #assignTimestamp}, for a plain write. A rejected one has no {@code changes}, and gets no timestamp. */
    public long assignWriteTimestamp(byte[] changes) {
        return changes.length == 0 ? TimestampClock.NO_TIMESTAMP : assignTimestamp();
    }

    /** Makes every later timestamp of this shard exceed {@code timestamp}. May append an entry. */
    public void advanceTo(long timestamp) {
        lastTimestamp = Math.max(lastTimestamp, timestamp);
        if (lastTimestamp >= nextEntryTimestamp
                || Math.abs(readOffsetMicros() - loggedOffsetMicros) > MAX_OFFSET_ERROR_MICROS) {
            appendClockEntry();
        }
    }

    /** Appends a clock entry whose timestamp, which it returns, exceeds {@code timestamp} and every earlier one. */
    public long logTimestampAbove(long timestamp) {
        lastTimestamp = Math.max(lastTimestamp, timestamp) + 1;
        appendClockEntry();
        return lastTimestamp;
    }

    /** Logs the clock once per interval until the term ends, unless the shard refuses even deletions for a lack of space. */
    public void scheduleClockEntries() {
        scheduleClockEntry(readClock() / ENTRY_INTERVAL_MICROS + 1);
    }

    private void scheduleClockEntry(long intervalIndex) {
        long delayMicros = intervalIndex * ENTRY_INTERVAL_MICROS - readClock();
        long remainingMicros = clock.getRemainingMicros(markClock.getNanos());
        if (!log.isServing()) {
            return;
        }
        if (remainingMicros == 0) {
            // The commit of this entry lets the clock run again.
            if (readClock() > lastTimestamp && canAppendIdleEntry()) {
                appendClockEntry();
            }
            timers.scheduleTask(ENTRY_INTERVAL_MICROS / 1_000, this::scheduleClockEntries);
        } else if (delayMicros > 0) {
            timers.scheduleTask(delayMicros / 1_000, () -> scheduleClockEntry(intervalIndex));
        } else {
            if (readClock() >= nextEntryTimestamp && canAppendIdleEntry()) {
                appendClockEntry();
            }
            scheduleClockEntries();
        }
    }

    private boolean canAppendIdleEntry() {
        return log.isAcceptingWork() && !log.lacksReserve();
    }

    private void appendClockEntry() {
        clock.advanceTo(lastTimestamp, markClock.getNanos());
        loggedOffsetMicros = readOffsetMicros();
        lastTimestamp = Math.max(lastTimestamp, readClock());
        nextEntryTimestamp = (lastTimestamp / ENTRY_INTERVAL_MICROS + 1) * ENTRY_INTERVAL_MICROS;
        log.appendPeriodicCommand(new Command.AdvanceTimestamp(
                lastTimestamp, WallTimes.correctWallMillis(markClock.getWallMillis(), hooks.medianWallMillis)));
    }

    private long readOffsetMicros() {
        return readClock() - markClock.getNanos() / 1_000;
    }

    public long readClock() {
        return clock.getTimestamp(markClock.getNanos());
    }
}
