package wold.transaction.contention;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;

/**
 * The times at which the rejected writers of one item are expected to retry. A slot reserves nothing: any writer that finds the item
 * free takes it. So each slot is planned from the current mark, and a writer that lost its slot is planned again by its
 * deadline. journal/retry-slots.md has the model that chose the constants.
 */
final class RetrySchedule {
    static final int MAX_SLOT_COUNT = 48;
    /** A retry that is early loses a whole hold, and one that is late only its delay. */
    private static final double MARGIN_PER_JITTER = 2.5;

    private static final double MAX_JITTER_MARGIN_MILLIS = 3;
    /** A writer that is late anyway leaves the item to timely ones for this many holds (journal/two-paths.md). */
    private static final int LATE_WRITER_HOLD_COUNT = 16;

    /** {@code deadlineMillis} is the last time at which the writer can take the item and finish within its timeout. */
    private record Slot(double timeMillis, int writerId, double deadlineMillis) {
        boolean isTimely() {
            return timeMillis <= deadlineMillis;
        }
    }

    /** A rejected writer. Its retry is back no sooner than {@code travelMillis} after {@code nowMillis}. If it cannot
     * finish within {@code timeoutMillis} of its first request, it yields to the writers that can. */
    record Conflict(int writerId, double nowMillis, double markMillis, double travelMillis, int timeoutMillis) {}

    /** In time order. */
    private final List<Slot> slots = new ArrayList<>();

    /** Returns the time of the writer's slot, or NaN if the schedule is full. */
    double assignSlot(Conflict conflict, HoldEstimate.Hold hold, double deferralMillis) {
        double deadlineMillis = removeDueSlots(conflict, hold.meanMillis() + 2 * deferralMillis);
        double marginMillis = Math.min(MARGIN_PER_JITTER * hold.jitterMillis(), MAX_JITTER_MARGIN_MILLIS);
        // The retry latency is a median, so a retry can arrive slightly earlier.
        double earliestMillis = conflict.nowMillis + conflict.travelMillis - hold.jitterMillis();
        double timeMillis = findSlotTime(conflict, hold, marginMillis, earliestMillis, deadlineMillis);
        if (timeMillis > deadlineMillis) {
            if (slots.size() >= MAX_SLOT_COUNT) {
                return Double.NaN;
            }
            double yieldMillis = earliestMillis + LATE_WRITER_HOLD_COUNT * hold.meanMillis();
            // The quarter of a hold leaves room for a timely writer in front of it.
            timeMillis = findSlotTime(
                            conflict,
                            hold,
                            marginMillis,
                            Math.max(yieldMillis, deadlineMillis),
                            Double.NEGATIVE_INFINITY)
                    + hold.meanMillis() / 4;
        }
        addSlot(new Slot(timeMillis, conflict.writerId, deadlineMillis));
        return timeMillis;
    }

    /** Returns the time of the writer's slot, if it is within {@code maxDistanceMillis} of {@code nowMillis}. */
    OptionalDouble findSlot(int writerId, double nowMillis, double maxDistanceMillis) {
        for (Slot slot : slots) {
            if (slot.writerId == writerId && Math.abs(slot.timeMillis - nowMillis) <= maxDistanceMillis) {
                return OptionalDouble.of(slot.timeMillis);
            }
        }
        return OptionalDouble.empty();
    }

    int countSlotsAfter(double timeMillis) {
        int count = 0;
        while (count < slots.size() && slots.get(slots.size() - 1 - count).timeMillis > timeMillis) {
            count++;
        }
        return count;
    }

    private double findSlotTime(
            Conflict conflict,
            HoldEstimate.Hold hold,
            double marginMillis,
            double earliestMillis,
            double deadlineMillis) {
        double holdMillis = hold.meanMillis();
        double jitterMillis = hold.jitterMillis();
        double freeMillis = Math.max(conflict.markMillis + holdMillis, conflict.nowMillis);
        double timeMillis = Math.max(earliestMillis, freeMillis + marginMillis);
        for (Slot slot : slots) {
            if (slot.timeMillis < freeMillis) {
                // This slot's writer is expected to conflict, and will get a new slot.
                continue;
            }
            if (timeMillis + holdMillis / 2 <= slot.timeMillis) {
                // Filling the gap is worth a collision with this slot.
                break;
            }
            boolean precedes =
                    timeMillis <= deadlineMillis && (!slot.isTimely() || deadlineMillis < slot.deadlineMillis);
            if (precedes && earliestMillis <= slot.timeMillis - jitterMillis) {
                timeMillis = Math.min(timeMillis, slot.timeMillis - jitterMillis);
                break;
            }
            freeMillis = slot.timeMillis + holdMillis + jitterMillis;
            timeMillis = Math.max(earliestMillis, freeMillis + marginMillis);
        }
        return timeMillis;
    }

    /**
     * Removes the slot that this writer has just lost, and old ones, and returns the writer's
     * deadline. Only a slot near the present matches, because different clients can send equal payloads.
     */
    private double removeDueSlots(Conflict conflict, double windowMillis) {
        slots.removeIf(slot -> slot.timeMillis < conflict.nowMillis - 2 * windowMillis);
        for (int index = 0; index < slots.size(); index++) {
            Slot slot = slots.get(index);
            if (slot.writerId == conflict.writerId && slot.timeMillis < conflict.nowMillis + windowMillis / 2) {
                return slots.remove(index).deadlineMillis;
            }
        }
        // The first request took part of a round trip to arrive, and the last reply takes the rest.
        return conflict.nowMillis + conflict.timeoutMillis - conflict.travelMillis;
    }

    private void addSlot(Slot slot) {
        int index = slots.size();
        while (index > 0 && slots.get(index - 1).timeMillis > slot.timeMillis) {
            index--;
        }
        slots.add(index, slot);
        if (slots.size() > MAX_SLOT_COUNT) {
            slots.removeLast();
        }
    }
}
