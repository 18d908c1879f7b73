package wold.runtime;

/** A shared link of a loaded node sends in the cycles whose index is {@code offset} modulo {@code interval}. */
public record SendSchedule(int interval, int offset) {
    public static final SendSchedule EVERY_CYCLE = new SendSchedule(1, 0);

    /** Returns 0 if the link sends in {@code cycleIndex}. */
    public int countCyclesUntilDue(long cycleIndex) {
        return Math.floorMod(offset - cycleIndex, interval);
    }
}
