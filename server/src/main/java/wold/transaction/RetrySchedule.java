package wold.transaction;

import java.util.ArrayList;
import java.util.List;

/**
 * The times at which the rejected writers of one item are expected back. A slot reserves nothing: whoever finds the item
 * free takes it. So each slot is planned from the current mark, and a writer that lost its slot is planned again by its
 * age. journal/retry-slots.md has the model that chose the constants.
 */
final class RetrySchedule {
    static final int MAX_SLOT_COUNT = 48;
    /** A writer that cannot finish within this time of its first request yields to those that can. */
    private static final double CLIENT_TIMEOUT_MILLIS = 1_000;
    /** A retry that is early loses a whole hold, and one that is late only its delay. */
    private static final double MARGIN_PER_JITTER = 2.5;

    private static final double MAX_MARGIN_MILLIS = 4;

    /** {@code timely} is whether the writer finishes within its timeout if it wins this slot. */
    private record Slot(double timeMillis, int writerId, double firstConflictMillis, boolean timely) {}

    /** A rejected writer. Its retry is back no sooner than {@code travelMillis} after {@code nowMillis}. */
    record Conflict(int writerId, double nowMillis, double markMillis, double travelMillis) {}

    /** In time order. */
    private final List<Slot> slots = new ArrayList<>();

    /** Returns the time of the writer's slot, or NaN if the schedule is full. */
    double assignSlot(Conflict conflict, double holdMillis, double jitterMillis) {
        double firstConflictMillis = removeDueSlots(conflict, holdMillis);
        double marginMillis = Math.min(MARGIN_PER_JITTER * jitterMillis, MAX_MARGIN_MILLIS);
        double earliestMillis = conflict.nowMillis + conflict.travelMillis;
        // The first request took part of a round trip to arrive, and the reply takes the rest.
        double latestMillis = firstConflictMillis + CLIENT_TIMEOUT_MILLIS - conflict.travelMillis;
        double freeMillis = Math.max(conflict.markMillis + holdMillis, conflict.nowMillis);
        double timeMillis = Math.max(earliestMillis, freeMillis + marginMillis);
        for (Slot slot : slots) {
            if (slot.timeMillis < freeMillis) {
                // Its writer is expected to lose, and will be planned again.
                continue;
            }
            if (timeMillis + holdMillis <= slot.timeMillis) {
                break;
            }
            boolean precedes =
                    timeMillis <= latestMillis && (!slot.timely || firstConflictMillis < slot.firstConflictMillis);
            if (precedes && earliestMillis <= slot.timeMillis - jitterMillis) {
                timeMillis = Math.min(timeMillis, slot.timeMillis - jitterMillis);
                break;
            }
            freeMillis = slot.timeMillis + holdMillis + jitterMillis;
            timeMillis = Math.max(earliestMillis, freeMillis + marginMillis);
        }
        boolean timely = timeMillis <= latestMillis;
        if (!timely) {
            // Leaves room for a timely writer in front of it.
            timeMillis += holdMillis / 3;
            if (slots.size() >= MAX_SLOT_COUNT) {
                return Double.NaN;
            }
        }
        addSlot(new Slot(timeMillis, conflict.writerId, firstConflictMillis, timely));
        return timeMillis;
    }

    /**
     * Removes the slot that this writer has just lost, and old ones, and returns the time of the writer's first
     * conflict. Only a slot near the present matches, because different clients can send equal payloads.
     */
    private double removeDueSlots(Conflict conflict, double holdMillis) {
        slots.removeIf(slot -> slot.timeMillis < conflict.nowMillis - 2 * holdMillis);
        for (int index = 0; index < slots.size(); index++) {
            Slot slot = slots.get(index);
            if (slot.writerId == conflict.writerId && slot.timeMillis < conflict.nowMillis + holdMillis / 2) {
                return slots.remove(index).firstConflictMillis;
            }
        }
        return conflict.nowMillis;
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
