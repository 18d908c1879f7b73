package wold.simulation;

import static wold.simulation.Scheduler.MICROSECOND;

import java.lang.foreign.MemorySegment;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.gateway.log.PendingLineCounter;
import wold.node.NodeSettings;
import wold.raft.log.CommitWitness;
import wold.routing.Member;
import wold.runtime.Marker;
import wold.storage.file.MarkerSeal;

/** One machine: a disk, a marker, a wall clock, and at most one process of its node at a time. */
public final class SimulatedMachine {
    /** The downtime of a process that only an explicit {@link #startProcess} ends. */
    public static final long UNTIL_STARTED = -1;

    public static final long NORMAL_DISK_NANOS = 400 * MICROSECOND;

    public final Member member;
    public final int site;
    public final SimulatedDisk disk;
    final Marker marker = new VolatileMarker();
    final MemorySegment pendingLineMemory = PendingLineCounter.markComplete(MemorySegment.ofArray(new long[2]));

    public CommitWitness witness;
    public long maxDiskLatencyNanos = NORMAL_DISK_NANOS;
    public long extraDiskLatencyNanos;
    public long extraReadLatencyNanos;
    public long wallOffsetMillis;

    /** While true, a process may refuse to start. */
    public boolean hasForeignDisk;

    /** While positive, the CPU is starved: each iteration of a loop takes up to this long. */
    public long maxIterationNanos;

    /** If positive, the loops run only once in this period. */
    public long periodNanos;

    /** The CPU time of a step of the commit protocol, such as a vote or a decision. At 0, work takes no time. */
    public long stepCostNanos;

    /** The share of a core that a loop gets while it has work. Other processes take the rest. */
    public double cpuShare = 1;

    /** The time for which each byte that a checkpoint or a merge writes occupies their thread, with its wait for a core. */
    public long checkpointByteCostNanos;

    /** Changes the settings of the processes that start from now on. */
    public UnaryOperator<NodeSettings> adjustSettings = UnaryOperator.identity();

    /** The process whose code is on the stack. After a crash it may be dead, and still unwinding. */
    @Nullable
    SimulatedProcess callingProcess;

    private final SimulatedCluster cluster;
    private @Nullable SimulatedProcess process;
    private long markerIdentity;
    private long markerPosition;

    /** Stands for the marker file's {@code ctime}, which every copy over the file changes. */
    private long markerChangeCount;

    private long sealedChangeCount;
    private long stopCount;
    private boolean poweredOn;
    private boolean destroyed;

    public SimulatedMachine(SimulatedCluster cluster, int nodeId, int site, boolean gatewayOnly) {
        String siteName = Character.toString('a' + site);
        String name = siteName + nodeId;
        this.cluster = cluster;
        this.site = site;
        this.witness = new CommitWitness(cluster.settings.shardCount() + 1);
        // Every fourth node has the host name of its predecessor, so that some paths pass the relay of a host.
        String peerAddress = siteName + (nodeId % 4 == 0 ? nodeId - 1 : nodeId) + ":" + nodeId;
        this.member = new Member(nodeId, name, siteName, peerAddress, "http://" + name, gatewayOnly);
        this.disk = new SimulatedDisk(cluster.scheduler, this::reachDiskOperation);
    }

    public int getId() {
        return member.id();
    }

    public @Nullable SimulatedProcess getProcess() {
        return process;
    }

    public boolean isRunning() {
        return process != null;
    }

    boolean isPoweredOn() {
        return poweredOn;
    }

    public boolean isDestroyed() {
        return destroyed;
    }

    public void startProcess() {
        if (process == null && !destroyed) {
            cluster.scheduler.recordEvent("node.start", this);
            poweredOn = true;
            var started = new SimulatedProcess(cluster, this);
            process = started;
            started.startNode();
        }
    }

    /** Ends the process at once. The page cache and the marker survive. */
    public void killProcess(long downtimeNanos) {
        if (process != null) {
            stopProcess(downtimeNanos);
            cluster.network.resetConnections(this);
        }
    }

    /** Loses unsynced writes and the marker. Peers notice only the silence. */
    public void cutPower(long downtimeNanos) {
        stopProcess(downtimeNanos);
        poweredOn = false;
        markerIdentity = 0;
        markerPosition = 0;
        pendingLineMemory.fill((byte) 0);
        disk.handlePowerLoss();
    }

    /** Restarts the node on an empty disk, and returns the action that restarts it on the present one. */
    public Runnable unmountDisk(boolean reboots, long downtimeNanos) {
        Runnable restart = () -> {
            killProcess(downtimeNanos);
            if (reboots) {
                cutPower(downtimeNanos);
            }
        };
        restart.run();
        SimulatedDisk.Image image = disk.createImage();
        disk.eraseContents();
        return () -> {
            restart.run();
            disk.restoreImage(image);
        };
    }

    /** Restarts the node without disk, marker and witness, and returns the action that restarts it with the present ones. */
    public Runnable moveToSpareMachine() {
        killProcess(UNTIL_STARTED);
        CommitWitness savedWitness = witness;
        Runnable restoreDisk = disk.saveContents();
        Runnable restoreMarker = saveMarker();
        cutPower(0);
        disk.eraseContents();
        witness = new CommitWitness(cluster.settings.shardCount() + 1);
        return () -> {
            killProcess(0);
            restoreDisk.run();
            restoreMarker.run();
            witness = savedWitness;
        };
    }

    /** Returns the action that copies the present marker file back, with its seal. */
    public Runnable copyMarker() {
        Runnable restoreMarker = saveMarker();
        return () -> {
            restoreMarker.run();
            markerChangeCount++;
        };
    }

    /** Checks and renews the marker's seal, as a node does at its start. */
    void sealMarker() {
        if (MarkerSeal.clearUnsealedMarker(
                marker,
                MemorySegment.ofArray(new long[] {sealedChangeCount}),
                MemorySegment.ofArray(new long[] {markerChangeCount}))) {
            cluster.scheduler.recordEvent("marker.unsealed", this);
        }
        sealedChangeCount = markerChangeCount;
    }

    /**
     * Returns the process, its clocks, the disk, the marker and the witness to their present state after {@code ageNanos}.
     * A process cannot be copied, so this one is suspended, and a new one runs on a copy of the rest until then.
     */
    public void restoreMemorySnapshotAfter(long ageNanos) {
        SimulatedProcess savedProcess = Objects.requireNonNull(process);
        CommitWitness savedWitness = witness;
        Runnable restoreDisk = disk.saveContents();
        Runnable restoreMarker = saveMarker();
        cluster.scheduler.scheduleTask(ageNanos, () -> {
            killProcess(UNTIL_STARTED);
            restoreDisk.run();
            restoreMarker.run();
            witness = savedWitness;
            process = savedProcess;
        });
        savedProcess.suspendFor(ageNanos + 1);
        witness = CommitWitness.decodeRecords(cluster.settings.shardCount() + 1, witness.encodeRecords());
        process = null;
        cluster.network.resetConnections(this);
        startProcess();
    }

    private Runnable saveMarker() {
        long identity = markerIdentity;
        long position = markerPosition;
        long seal = sealedChangeCount;
        return () -> {
            markerIdentity = identity;
            markerPosition = position;
            sealedChangeCount = seal;
        };
    }

    /** Runs the node on an empty disk for {@code durationNanos}. The machine still counts as destroyed. */
    void runSubstituteIfDestroyed(long durationNanos) {
        if (destroyed && process == null) {
            cluster.scheduler.recordEvent("node.substitute", this);
            disk.eraseContents();
            destroyed = false;
            startProcess();
            destroyed = true;
            cluster.scheduler.scheduleTask(durationNanos, this::destroyMachine);
        }
    }

    public void destroyMachine() {
        cutPower(UNTIL_STARTED);
        destroyed = true;
    }

    private void stopProcess(long downtimeNanos) {
        SimulatedProcess stopped = process;
        process = null;
        if (stopped != null) {
            cluster.scheduler.printTrace(() -> "== node.stop " + this);
            stopped.markStopped();
        }
        long expectedStopCount = ++stopCount;
        if (downtimeNanos != UNTIL_STARTED) {
            cluster.scheduler.scheduleTask(downtimeNanos, () -> {
                if (stopCount == expectedStopCount) {
                    startProcess();
                }
            });
        }
    }

    private void reachDiskOperation(String name) {
        if (callingProcess == null) {
            throw new SimulationFailure("operation=" + name + " runs outside any task of node=" + this);
        }
        callingProcess.reachBlockingOperation(name);
    }

    @Override
    public String toString() {
        return member.name();
    }

    private final class VolatileMarker implements Marker {
        @Override
        public long getDiskIdentity() {
            return markerIdentity;
        }

        @Override
        public long getPosition() {
            return markerPosition;
        }

        @Override
        public void write(long diskIdentity, long position) {
            reachDiskOperation("marker.write");
            markerIdentity = diskIdentity;
            markerPosition = position;
        }
    }
}
