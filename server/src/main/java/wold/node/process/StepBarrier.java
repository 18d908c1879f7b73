package wold.node.process;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Tracks one step of the {@link Cycle} across a node's loops. No loop waits for another. Any thread may call it. */
final class StepBarrier {
    private static final long NO_INDEX = Long.MIN_VALUE;

    private final long[] cycleIndexByLoop;
    private final List<Runnable> listeners = new ArrayList<>();
    private volatile long completedIndex = NO_INDEX;

    StepBarrier(int loopCount) {
        cycleIndexByLoop = new long[loopCount];
        Arrays.fill(cycleIndexByLoop, NO_INDEX);
    }

    /** The loop that finishes a step last runs {@code listener}. It must be added before any loop runs. */
    void addListener(Runnable listener) {
        listeners.add(listener);
    }

    /** Only the loop {@code loopIndex} may call it. */
    boolean hasFinished(int loopIndex, long cycleIndex) {
        return cycleIndexByLoop[loopIndex] == cycleIndex;
    }

    boolean isComplete(long cycleIndex) {
        return completedIndex == cycleIndex;
    }

    void finishStep(int loopIndex, long cycleIndex) {
        synchronized (this) {
            cycleIndexByLoop[loopIndex] = cycleIndex;
            for (long otherIndex : cycleIndexByLoop) {
                if (otherIndex != cycleIndex) {
                    return;
                }
            }
            completedIndex = cycleIndex;
        }
        listeners.forEach(Runnable::run);
    }
}
