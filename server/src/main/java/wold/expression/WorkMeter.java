package wold.expression;

import wold.item.ValidationException;

/**
 * Counts the steps of an evaluation, so that no request stalls an event loop. A step is one visited member or element,
 * one searched or counted byte, or {@link #BULK_BYTES_PER_STEP} compared or copied bytes. The count depends only on the
 * program and the item. docs/applications/api.md states the limit.
 */
final class WorkMeter {
    /** The actions of a transaction get equal shares, because all of them may run on one loop. */
    static final int MAX_REQUEST_STEPS = 4_000_000;

    private static final int BULK_BYTES_PER_STEP = 32;

    private int stepCount;
    private int maxSteps;

    /** Every evaluation may make one pass over its item, however small its share is. */
    void reset(int actionCount, int itemLength) {
        stepCount = 0;
        maxSteps = MAX_REQUEST_STEPS / actionCount + itemLength;
    }

    int getStepCount() {
        return stepCount;
    }

    /** Throws {@link ValidationException} if {@code count} more steps exceed the limit. */
    void addSteps(int count) {
        stepCount += count;
        if (stepCount > maxSteps) {
            throw new ValidationException("The expressions exceed the work limit of " + maxSteps + " steps for this "
                    + "item; use fewer searches and comparisons of large attributes, or fewer actions in the request");
        }
    }

    void addBulkBytes(int byteCount) {
        addSteps(byteCount / BULK_BYTES_PER_STEP);
    }
}
