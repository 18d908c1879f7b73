package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import wold.gateway.log.PendingLineCounter;
import wold.node.Node;
import wold.node.NodeEnvironment;
import wold.node.NodeSettings;
import wold.raft.RaftSettings;
import wold.runtime.LoopContext;
import wold.runtime.StorageException;
import wold.storage.environment.ClusterIdFile;
import wold.storage.environment.StorageEnvironment;
import wold.time.Clock;

/** One run of a production {@link Node}, from its start to its crash, with scheduler events in place of threads. */
public final class SimulatedProcess {
    /** Unwinds the stack of a process that has just died. */
    private static final class ProcessStopped extends Error {
        ProcessStopped() {
            super(null, null, false, false);
        }
    }

    public static final long WALL_EPOCH_MILLIS = 1_800_000_000_000L;
    private static final long RESTART_AFTER_DISK_ERROR_NANOS = 200 * MILLISECOND;
    private static final long MAX_PREEMPTION_NANOS = 20 * MILLISECOND;

    final SimulatedMachine machine;
    final PendingLineCounter pendingLines;
    final SimulatedCluster cluster;
    public final List<SimulatedLoop> loops = new ArrayList<>();

    /** For each unanswered client call, what its client does when the connection breaks. */
    final Set<Runnable> openCalls = new LinkedHashSet<>();

    RaftSettings raftSettings = RaftSettings.DEFAULT;

    private final Scheduler scheduler;

    /** Until this time, the process can tell its partners that it is stopping. */
    private long shutdownExpiryNanos;

    private final BitSet knownPeers = new BitSet();
    private @Nullable Node node;
    private boolean alive = true;
    private boolean inBackgroundTask;
    private long pauseEndNanos;
    private long suspensionEndNanos;
    private long totalSuspendedNanos;

    SimulatedProcess(SimulatedCluster cluster, SimulatedMachine machine) {
        this.cluster = cluster;
        this.scheduler = cluster.scheduler;
        this.machine = machine;
        pendingLines = new PendingLineCounter(machine.pendingLineMemory);
    }

    void startNode() {
        Clock clock = createClock();
        int loopCount = scheduler.random.nextInt(cluster.settings.maxLoopCount()) + 1;
        var contexts = new ArrayList<LoopContext>();
        for (int loopIndex = 0; loopIndex < loopCount; loopIndex++) {
            var loop = new SimulatedLoop(this, loopIndex);
            loops.add(loop);
            contexts.add(new LoopContext(
                    machine.getId(),
                    loopIndex,
                    loopCount,
                    clock,
                    scheduler.random.split(),
                    loop,
                    loop::reachFaultPoint));
        }
        var storage = new StorageEnvironment(
                machine.disk,
                machine.marker,
                SimulatedKeys.createSettings(cluster, machine),
                byteCount -> MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]),
                _ -> {},
                memory -> memory.fill((byte) -1),
                new SerialExecutor(() -> 0),
                new SerialExecutor(() -> machine.checkpointByteCostNanos),
                new SerialExecutor(() -> 0),
                task -> scheduleTask(machine.extraReadLatencyNanos + drawDiskLatency(), () -> runInBackground(task)),
                () -> {});
        var environment = new NodeEnvironment(
                contexts, cluster.network.createEndpoint(this, knownPeers), storage, machine.witness);
        NodeSettings settings = machine.adjustSettings.apply(cluster.settings.drawNodeSettings(scheduler));
        raftSettings = settings.raft();
        scheduler.printTrace(() -> machine + " loopCount=" + loopCount + " " + settings.storage() + settings.raft());
        runTask(() -> {
            machine.sealMarker();
            ClusterIdFile.checkClusterId(machine.disk, cluster.clusterId);
            var openedNode = new Node(cluster.createIdentity(machine), settings, environment);
            ClusterIdFile.writeClusterId(machine.disk, cluster.clusterId);
            node = openedNode;
            loops.forEach(SimulatedLoop::attachLinkOwner);
            machine.disk.isFormatted = true;
            loops.forEach(SimulatedLoop::startLoop);
        });
    }

    public void recordShutdownRequest(long durationNanos) {
        shutdownExpiryNanos = scheduler.getNanos() + durationNanos;
    }

    public boolean hasShutdownRequest() {
        return scheduler.getNanos() < shutdownExpiryNanos;
    }

    public Node getNode() {
        return Objects.requireNonNull(node);
    }

    boolean isAlive() {
        return alive;
    }

    void markStopped() {
        alive = false;
        checkTransport();
        List.copyOf(openCalls).forEach(Runnable::run);
        cluster.addStatistics(this);
    }

    /** Fails if the node has dropped a message that it could not decode, since no simulated fault damages one. */
    void checkTransport() {
        if (node != null
                && node.getTransport().getCounters().malformedMessages().sum() > 0) {
            throw new SimulationFailure("node=" + machine + " received a malformed message");
        }
    }

    boolean hasNode() {
        return node != null;
    }

    public void pauseFor(long durationNanos) {
        pauseEndNanos = Math.max(pauseEndNanos, scheduler.getNanos() + durationNanos);
    }

    /** Pauses a running process together with its clocks. Frames for it wait in socket buffers, however long. */
    public void suspendFor(long durationNanos) {
        pauseFor(durationNanos);
        suspensionEndNanos = scheduler.getNanos() + durationNanos;
        totalSuspendedNanos += durationNanos;
    }

    long getRemainingSuspensionNanos() {
        return Math.max(0, suspensionEndNanos - scheduler.getNanos());
    }

    private long getUnsuspendedNanos() {
        return scheduler.getNanos() - totalSuspendedNanos + getRemainingSuspensionNanos();
    }

    public long getRemainingPauseNanos() {
        return Math.max(0, pauseEndNanos - scheduler.getNanos());
    }

    void receiveFrame(int senderId, byte[] frame) {
        knownPeers.set(senderId);
        getNode().getTransport().receiveFrame(senderId, frame);
    }

    void receiveConnectionFailure(int nodeId) {
        getNode().getTransport().onConnectionFailed(nodeId);
    }

    /** Runs {@code task} after the delay and any pause, unless the process has died by then. */
    public void scheduleTask(long delayNanos, Runnable task) {
        scheduler.scheduleTask(delayNanos, () -> {
            if (alive && getRemainingPauseNanos() > 0) {
                scheduleTask(getRemainingPauseNanos(), task);
            } else if (alive) {
                runTask(task);
            }
        });
    }

    /** Only an injected disk fault may stop the node; any other exception fails the seed. */
    public void runTask(Runnable task) {
        SimulatedProcess outerProcess = machine.callingProcess;
        machine.callingProcess = this;
        try {
            task.run();
        } catch (ProcessStopped _) {
            scheduler.addCoverage("node.crashInsideTask", 1);
        } catch (SimulationFailure failure) {
            throw failure;
        } catch (RuntimeException | AssertionError failure) {
            if (machine.hasForeignDisk && node == null && failure instanceof IllegalStateException) {
                scheduler.recordEvent("node.refusedDisk", machine + " " + failure);
                machine.killProcess(SimulatedMachine.UNTIL_STARTED);
                return;
            }
            if (!isInjected(failure)) {
                throw new SimulationFailure("node=" + machine + " stopped: " + failure, failure);
            }
            scheduler.recordEvent("node.stopAfterDiskError", machine + " " + failure);
            machine.killProcess(RESTART_AFTER_DISK_ERROR_NANOS);
        } finally {
            machine.callingProcess = outerProcess;
        }
    }

    void reachFaultPoint(String faultPoint) {
        checkAlive();
        cluster.faultPoints.reachPoint(machine, faultPoint);
        checkAlive();
    }

    /** A background task may block here while the rest of the cluster runs, its own loops included. */
    void reachBlockingOperation(String name) {
        reachFaultPoint(name);
        if (inBackgroundTask
                && !cluster.isPreempting
                && scheduler.drawChance(cluster.settings.preemptionProbability())) {
            cluster.isPreempting = true;
            inBackgroundTask = false;
            scheduler.runFor(Math.min(drawDiskLatency() * 4, MAX_PREEMPTION_NANOS));
            inBackgroundTask = true;
            cluster.isPreempting = false;
            checkAlive();
        }
    }

    private void checkAlive() {
        if (!alive) {
            throw new ProcessStopped();
        }
    }

    private boolean isInjected(@Nullable Throwable failure) {
        if (failure instanceof StorageException exception
                && (SimulatedDisk.INJECTED_FAULT_MESSAGE.equals(exception.getMessage())
                        || (exception.getKind() == StorageException.Kind.CORRUPT && machine.disk.isDamaged()))) {
            return true;
        }
        return failure != null && isInjected(failure.getCause());
    }

    private void runInBackground(Runnable task) {
        inBackgroundTask = true;
        try {
            task.run();
        } finally {
            inBackgroundTask = false;
        }
    }

    private long drawDiskLatency() {
        return machine.extraDiskLatencyNanos + scheduler.random.nextLong(machine.maxDiskLatencyNanos);
    }

    private Clock createClock() {
        long originNanos = scheduler.random.nextBoolean() ? 0 : scheduler.random.nextLong(1_000_000 * SECOND);
        long startNanos = scheduler.getNanos();
        double rate = 1 + scheduler.random.nextDouble(-1, 1) * SimulationSettings.MAX_CLOCK_DRIFT;
        return new Clock() {
            @Override
            public long getNanos() {
                return originNanos + (long) ((getUnsuspendedNanos() - startNanos) * rate);
            }

            @Override
            public long getWallMillis() {
                long wallMillis = WALL_EPOCH_MILLIS
                        + machine.wallOffsetMillis
                        + (long) (getUnsuspendedNanos() * rate) / MILLISECOND;
                cluster.maxWallMillisBySite[machine.site] =
                        Math.max(cluster.maxWallMillisBySite[machine.site], wallMillis);
                cluster.wallClocks.recordReading(machine.site, wallMillis);
                return wallMillis;
            }
        };
    }

    /** One thread that waits for the disk before each task. The bytes that a task writes can delay the next one. */
    private final class SerialExecutor implements Executor {
        private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
        private final LongSupplier byteCostNanos;
        private long busyUntilNanos;

        SerialExecutor(LongSupplier byteCostNanos) {
            this.byteCostNanos = byteCostNanos;
        }

        @Override
        public void execute(Runnable task) {
            tasks.add(task);
            if (tasks.size() == 1) {
                scheduleFirstTask();
            }
        }

        private void scheduleFirstTask() {
            scheduleTask(Math.max(0, busyUntilNanos - scheduler.getNanos()) + drawDiskLatency(), this::runFirstTask);
        }

        private void runFirstTask() {
            long previousWrittenBytes = machine.disk.totalWrittenBytes;
            runInBackground(tasks.getFirst());
            busyUntilNanos = scheduler.getNanos()
                    + (machine.disk.totalWrittenBytes - previousWrittenBytes) * byteCostNanos.getAsLong();
            tasks.removeFirst();
            if (!tasks.isEmpty()) {
                scheduleFirstTask();
            }
        }
    }
}
