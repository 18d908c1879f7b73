package wold.simulation;

import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.node.NodeLoop;
import wold.runtime.ResourceMeter;
import wold.transaction.client.Database;
import wold.transport.SharedLinks;
import wold.transport.Transport;

/**
 * Drives one {@link NodeLoop} as its thread does in production: tasks, a tick when one is due, then the flush. The CPU time
 * that an iteration is charged delays the next iteration, and the tick reports that lag.
 */
public final class SimulatedLoop implements Executor, ResourceMeter {
    public final SimulatedProcess process;

    private final Scheduler scheduler;
    private final SimulationSettings settings;
    private final int loopIndex;
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private @Nullable SharedLinks links;
    private @Nullable SimulatedGateway gateway;
    private boolean iterationScheduled;
    private long tickDueNanos;
    private long chargedNanos;
    private long totalChargedNanos;
    private long totalBusyNanos;
    private long busyUntilNanos;
    private int startedTaskCount = Integer.MAX_VALUE;

    SimulatedLoop(SimulatedProcess process, int loopIndex) {
        this.process = process;
        this.scheduler = process.cluster.scheduler;
        this.settings = process.cluster.settings;
        this.loopIndex = loopIndex;
    }

    public NodeLoop getNodeLoop() {
        return process.getNode().getLoop(loopIndex);
    }

    public Database getDatabase() {
        return getNodeLoop().getDatabase();
    }

    /** Creates the gateway at the first call, since most runs call the database directly. */
    public SimulatedGateway getGateway() {
        if (gateway == null) {
            gateway = new SimulatedGateway(this);
        }
        return gateway;
    }

    /** Returns whether a crash would lose received frames or log records. */
    public boolean hasUnsyncedInput() {
        return !tasks.isEmpty() || getNodeLoop().getStorage().getUnsyncedBytes() > 0;
    }

    boolean ownsShard(int shard) {
        return shard % process.loops.size() == loopIndex;
    }

    /** Gives the shared links the same owners as in production. */
    void attachLinkOwner() {
        if (Transport.countLinkThreads(process.loops.size()) == 0) {
            links = process.getNode().getTransport().attachLinkOwner(0, null);
        } else if (loopIndex % Transport.LOOPS_PER_LINK_THREAD == 0) {
            var _ = new SimulatedLinkThread(process, loopIndex / Transport.LOOPS_PER_LINK_THREAD);
        }
    }

    void startLoop() {
        getNodeLoop().setResourceMeter(this);
        getNodeLoop().getTransactions().setCommitListeners(process.cluster.timestamps::createListener);
        getNodeLoop()
                .getTransactions()
                .setLeaderObservers(leader -> process.cluster.conflictRules.createObserver(
                        leader,
                        () -> getNodeLoop().getMembership().getMap().tables().values()));
        getNodeLoop().start();
        scheduleTick(scheduler.random.nextLong(settings.tickNanos()));
    }

    public void chargeCpu(long nanos) {
        long busyNanos = (long) (nanos / process.machine.cpuShare);
        chargedNanos += busyNanos;
        totalBusyNanos += busyNanos;
        totalChargedNanos += nanos;
    }

    @Override
    public ThreadTimes readThreadTimes() {
        return new ThreadTimes(totalChargedNanos, totalBusyNanos);
    }

    /** Other processes fill the cores of a machine on which the loop gets only a share of one. */
    @Override
    public double getCoreUtilization() {
        return process.machine.cpuShare < 1 ? 1 : 0;
    }

    @Override
    public DiskUsage getDiskUsage() {
        return ResourceMeter.NONE.getDiskUsage();
    }

    /** The fault points of coordinators and participants mark the steps of the commit protocol. */
    void reachFaultPoint(String faultPoint) {
        if (process.machine.stepCostNanos > 0
                && (faultPoint.startsWith("coordinator.") || faultPoint.startsWith("participant."))) {
            chargeCpu(process.machine.stepCostNanos);
        }
        process.reachFaultPoint(faultPoint);
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        scheduleIteration();
    }

    /**
     * Makes a client's call, at the start of an iteration that has no delay before it. The client gets exactly one
     * answer: the node's, or {@code connectionLost} if the process dies first.
     */
    public <T> void startCall(Consumer<Consumer<T>> call, T connectionLost, Consumer<T> callback) {
        var openCall = new Runnable() {
            @Override
            public void run() {
                process.openCalls.remove(this);
                callback.accept(connectionLost);
            }
        };
        process.openCalls.add(openCall);
        process.runTask(() -> call.accept(answer -> {
            if (!process.openCalls.remove(openCall)) {
                throw new SimulationFailure("loop=" + this + " answered a call twice, last with " + answer);
            }
            callback.accept(answer);
        }));
        scheduleIteration();
    }

    private void scheduleIteration() {
        if (!iterationScheduled && process.machine.maxIterationNanos == 0 && process.machine.periodNanos == 0) {
            iterationScheduled = true;
            process.scheduleTask(getBusyNanos() + scheduler.random.nextLong(settings.maxLoopDelayNanos()), () -> {
                iterationScheduled = false;
                if (getBusyNanos() > 0) {
                    scheduleIteration();
                } else {
                    runTasks(tasks.size());
                    finishIteration();
                }
            });
        }
    }

    private void finishIteration() {
        if (gateway != null) {
            gateway.serveSockets();
        }
        getNodeLoop().flush();
        if (links != null) {
            links.flushFrames();
        }
        busyUntilNanos = scheduler.getNanos() + chargedNanos;
        chargedNanos = 0;
        if (getNodeLoop().getLoadControl().getQueue().hasRunnableWrites()) {
            scheduleIteration();
        }
    }

    private long getBusyNanos() {
        return Math.max(0, busyUntilNanos - scheduler.getNanos());
    }

    private void scheduleTick(long delayNanos) {
        tickDueNanos = scheduler.getNanos() + delayNanos;
        process.scheduleTask(delayNanos, this::runTick);
    }

    /** A starved loop finishes only the tasks that were queued when its iteration began. */
    private void runTick() {
        if (getBusyNanos() > 0) {
            process.scheduleTask(getBusyNanos(), this::runTick);
            return;
        }
        // Even a loop without work waits for a core after each wake-up.
        long wakeUpNanos = (long) ((1 - process.machine.cpuShare) * settings.tickNanos() / 3);
        chargedNanos += wakeUpNanos;
        totalBusyNanos += wakeUpNanos;
        runTasks(Math.min(startedTaskCount, tasks.size()));
        getNodeLoop().tick(scheduler.getNanos() - tickDueNanos);
        if (gateway != null) {
            gateway.tick();
        }
        finishIteration();
        long maxIterationNanos = process.machine.maxIterationNanos;
        startedTaskCount = maxIterationNanos == 0 ? Integer.MAX_VALUE : tasks.size();
        long delayNanos = maxIterationNanos == 0 ? 0 : scheduler.random.nextLong(maxIterationNanos);
        long periodNanos = process.machine.periodNanos;
        scheduleTick((periodNanos > 0 ? periodNanos : settings.tickNanos()) + delayNanos);
        tickDueNanos -= delayNanos;
    }

    private void runTasks(int taskCount) {
        for (int remaining = taskCount; remaining > 0; remaining--) {
            tasks.removeFirst().run();
        }
    }

    @Override
    public String toString() {
        return process.machine + "." + loopIndex;
    }
}
