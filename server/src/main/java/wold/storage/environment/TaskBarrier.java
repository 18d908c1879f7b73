package wold.storage.environment;

import java.util.ArrayDeque;

/** Lets a loop act once all of its earlier background tasks have finished, however many later ones are running. */
public final class TaskBarrier {
    private final ArrayDeque<Epoch> closedEpochs = new ArrayDeque<>();
    private Epoch openEpoch = new Epoch();

    /** The tasks that started between two barriers. */
    public final class Epoch {
        private int taskCount;
        private Runnable onFinished = () -> {};

        public void finishTask() {
            taskCount--;
            runFinishedBarriers();
        }
    }

    public Epoch startTask() {
        openEpoch.taskCount++;
        return openEpoch;
    }

    public void runAfterEarlierTasks(Runnable action) {
        openEpoch.onFinished = action;
        closedEpochs.add(openEpoch);
        openEpoch = new Epoch();
        runFinishedBarriers();
    }

    private void runFinishedBarriers() {
        while (!closedEpochs.isEmpty() && closedEpochs.getFirst().taskCount == 0) {
            closedEpochs.removeFirst().onFinished.run();
        }
    }
}
