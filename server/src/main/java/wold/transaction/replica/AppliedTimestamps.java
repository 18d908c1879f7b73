package wold.transaction.replica;

import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.time.TimestampClock;
import wold.transaction.protocol.Command;

/** The highest timestamp of a replica's applied entries, and the mapping to wall time that they give. */
public final class AppliedTimestamps {
    private long lastTimestamp = TimestampClock.NO_TIMESTAMP;
    private Command.AdvanceTimestamp clockEntry = new Command.AdvanceTimestamp(TimestampClock.NO_TIMESTAMP, 0);

    public long getClockEntryTimestamp() {
        return clockEntry.timestamp();
    }

    public long getLastTimestamp() {
        return lastTimestamp;
    }

    /**
     * Returns the leader's wall time at {@code timestamp}, by the last clock entry. A restart of every node between the two
     * adds its downtime. A timestamp of an earlier generation maps to the recovery.
     */
    public long getWallMillis(long timestamp) {
        return clockEntry.wallMillis() - TimestampClock.getElapsedMillis(timestamp, clockEntry.timestamp());
    }

    void advanceTo(long timestamp) {
        lastTimestamp = Math.max(lastTimestamp, timestamp);
    }

    void applyClockEntry(Command.AdvanceTimestamp entry) {
        clockEntry = entry;
        advanceTo(entry.timestamp());
    }

    void writeState(ByteWriter writer) {
        writer.writeVarint(lastTimestamp)
                .writeVarint(lastTimestamp - clockEntry.timestamp())
                .writeVarint(clockEntry.wallMillis());
    }

    void readState(ByteReader reader) {
        lastTimestamp = reader.readVarlong();
        clockEntry = new Command.AdvanceTimestamp(lastTimestamp - reader.readVarlong(), reader.readVarlong());
    }
}
