package wold.simulation;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import wold.transport.SharedLinks;

/** Drives one {@link SharedLinks} as a link thread does in production: the loops' tasks, then the flush. */
final class SimulatedLinkThread implements Executor {
    private final SimulatedProcess process;
    private final SharedLinks links;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean iterationScheduled;

    SimulatedLinkThread(SimulatedProcess process, int threadIndex) {
        this.process = process;
        links = process.getNode().getTransport().attachLinkOwner(threadIndex, this);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        scheduleIteration(process.cluster.scheduler.random.nextLong(process.cluster.settings.maxLoopDelayNanos()));
    }

    private void scheduleIteration(long delayNanos) {
        if (!iterationScheduled) {
            iterationScheduled = true;
            process.scheduleTask(delayNanos, this::runIteration);
        }
    }

    private void runIteration() {
        iterationScheduled = false;
        while (!tasks.isEmpty()) {
            tasks.remove().run();
        }
        links.flushFrames();
    }
}
