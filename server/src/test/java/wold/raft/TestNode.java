package wold.raft;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.log.CommitWitness;
import wold.raft.recovery.RollbackDetector;
import wold.runtime.DiskTrust;
import wold.runtime.LoopContext;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.time.Clock;

/** A node of a {@link TestCluster}, with one loop. */
public final class TestNode implements Outbox, PeerStatus, Clock {
    private static final class InjectedCrash extends RuntimeException {}

    final TestCluster cluster;
    public final int nodeId;
    public final Map<Integer, CheckedStateMachine> stateMachines = new HashMap<>();
    public FakeStorage.Disk disk = new FakeStorage.Disk();
    public FakeStorage storage;
    /** Null while the process is down. */
    public RaftHost host;

    public CommitWitness witness;
    public DiskTrust diskTrust = DiskTrust.BY_IDENTITY;
    public boolean isDiskStalled;
    public long suspicionDelayMillis = 300;
    long taskDelayNanos;
    long falseSuspicionEndNanos;

    /** Whether {@link #getIncarnation} also knows unreachable peers, as after an earlier contact. */
    public boolean retainsIncarnations;

    int remainingFaultPointsBeforeCrash = -1;

    private final Map<Integer, Long> reachableNanosByPeer = new HashMap<>();
    private final ByteWriter messageBody = new ByteWriter(64);
    private RollbackDetector rollbackDetector;
    private long clockOffsetNanos;
    private long incarnation;
    private long startCount;
    /** The tasks and messages that wait for {@link #pauseProcess} to end, or null. */
    private List<Runnable> pausedTasks;

    private final Map<Long, List<Runnable>> savedTasksByIncarnation = new HashMap<>();
    private int messageTargetId;
    private int messageShard;
    private int messageType;

    TestNode(TestCluster cluster, int nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        this.witness = new CommitWitness(cluster.shardCount);
        replaceDisk(disk);
    }

    /** Stands for a reboot too, after which the node cannot prove that its disk is current. */
    public void replaceDisk(FakeStorage.Disk newDisk) {
        crash();
        disk = newDisk;
        disk.identity = cluster.random.nextLong() | 1;
    }

    public void start() {
        rollbackDetector = new RollbackDetector(this, incarnation << Integer.SIZE);
        startHost();
    }

    /**
     * Returns the action that resumes the node from this moment as a memory snapshot does: with this disk,
     * disk identity and witness, and with the clock stamps that it knows.
     */
    public Runnable takeSnapshot() {
        FakeStorage.Disk copiedDisk = disk.copy();
        copiedDisk.identity = disk.identity;
        byte[] copiedWitness = witness.encodeRecords();
        long snapshotNanos = getNanos();
        RollbackDetector copiedDetector = rollbackDetector;
        return () -> {
            crash();
            disk = copiedDisk;
            witness = CommitWitness.decodeRecords(cluster.shardCount, copiedWitness);
            rollbackDetector = copiedDetector;
            clockOffsetNanos = snapshotNanos - cluster.nowNanos;
            reachableNanosByPeer.clear();
            startHost();
        };
    }

    /**
     * Saves the running process with its roles, and crashes it before its next sync. Returns the action that replaces
     * the node's state with the saved one.
     */
    public Runnable saveAndCrashProcess() {
        RaftHost savedHost = host;
        FakeStorage savedStorage = storage;
        FakeStorage.Disk savedDisk = disk;
        CommitWitness savedWitness = witness;
        RollbackDetector savedDetector = rollbackDetector;
        var savedStateMachines = Map.copyOf(stateMachines);
        long savedIncarnation = incarnation;
        long savedNanos = getNanos();
        savedTasksByIncarnation.put(savedIncarnation, new ArrayList<>());
        host = null;
        stateMachines.clear();
        disk = savedDisk.copy();
        disk.identity = savedDisk.identity;
        witness = CommitWitness.decodeRecords(cluster.shardCount, savedWitness.encodeRecords());
        return () -> {
            crash();
            host = savedHost;
            storage = savedStorage;
            disk = savedDisk;
            witness = savedWitness;
            rollbackDetector = savedDetector;
            stateMachines.putAll(savedStateMachines);
            incarnation = savedIncarnation;
            clockOffsetNanos = savedNanos - cluster.nowNanos;
            savedTasksByIncarnation.remove(savedIncarnation).forEach(this::runIteration);
        };
    }

    /** Returns the action that resumes the process. With {@code stopsClock}, the whole machine is suspended. */
    public Runnable pauseProcess(boolean stopsClock) {
        long pauseNanos = getNanos();
        var tasks = new ArrayList<Runnable>();
        pausedTasks = tasks;
        return () -> {
            if (stopsClock) {
                clockOffsetNanos = pauseNanos - cluster.nowNanos;
            }
            pausedTasks = null;
            tasks.forEach(this::runIteration);
        };
    }

    private void startHost() {
        incarnation = ++startCount;
        storage = new FakeStorage(this, disk);
        var context = new LoopContext(
                nodeId, 0, 1, this, cluster.random.split(), task -> scheduleTask(taskDelayNanos, task), _ -> {
                    if (remainingFaultPointsBeforeCrash >= 0 && remainingFaultPointsBeforeCrash-- == 0) {
                        throw new InjectedCrash();
                    }
                });
        StateMachine.Factory factory = (replica, store) -> {
            var stateMachine = new CheckedStateMachine(nodeId, replica, store, cluster.getHistory(replica.getShard()));
            stateMachines.put(replica.getShard(), stateMachine);
            return stateMachine;
        };
        host = new RaftHost(
                context,
                this,
                this,
                storage,
                witness,
                rollbackDetector,
                cluster,
                factory,
                cluster.shardCount,
                cluster.settings);
        runIteration(() -> host.start(diskTrust));
        scheduleTask(cluster.random.nextLong(MILLISECONDS.toNanos(5)), this::tick);
    }

    public void crash() {
        if (host != null) {
            storage.crash();
            host = null;
            stateMachines.clear();
        }
    }

    public ReplicaStatus getStatus(int shard) {
        return host == null ? null : host.getStatus(shard);
    }

    public void deliverMessage(TestCluster.Envelope envelope) {
        runIteration(() -> host.handleMessage(
                envelope.senderId(), envelope.shard(), envelope.type(), new ByteReader(envelope.body())));
    }

    public void runIteration(Runnable task) {
        if (host == null) {
            return;
        }
        if (pausedTasks != null) {
            pausedTasks.add(task);
            return;
        }
        try {
            task.run();
            host.flush();
            storage.flush();
        } catch (InjectedCrash _) {
            crash();
        }
    }

    void scheduleDiskTask(Runnable task) {
        scheduleTask(cluster.diskDelayNanos.getAsLong(), task);
    }

    private void scheduleTask(long delayNanos, Runnable task) {
        long schedulingIncarnation = incarnation;
        cluster.scheduleEvent(delayNanos, () -> {
            if (savedTasksByIncarnation.containsKey(schedulingIncarnation)) {
                savedTasksByIncarnation.get(schedulingIncarnation).add(task);
            } else if (incarnation == schedulingIncarnation) {
                runIteration(task);
            }
        });
    }

    private void tick() {
        scheduleTask(cluster.tickIntervalNanos, this::tick);
        if (cluster.isBootstrap && nodeId <= cluster.getInitialVoters(0).length) {
            cluster.isBootstrap = host.bootstrapShards(_ -> true) > 0;
        }
        host.tick();
    }

    @Override
    public ByteWriter beginMessage(int targetId, int address, int type) {
        messageTargetId = targetId;
        messageShard = address;
        messageType = type;
        return messageBody.truncate(0);
    }

    @Override
    public void endMessage() {
        cluster.sendMessage(new TestCluster.Envelope(
                nodeId, messageTargetId, messageShard, messageType, messageBody.toByteArray()));
    }

    @Override
    public boolean isSuspected(int peerId) {
        if (isReachable(peerId) || !reachableNanosByPeer.containsKey(peerId)) {
            reachableNanosByPeer.put(peerId, getNanos());
        }
        return getNanos() < falseSuspicionEndNanos
                || getNanos() - reachableNanosByPeer.get(peerId) > MILLISECONDS.toNanos(suspicionDelayMillis);
    }

    @Override
    public long getIncarnation(int peerId) {
        return isReachable(peerId) || retainsIncarnations ? cluster.getNode(peerId).incarnation : 0;
    }

    @Override
    public long getRoundTripNanos(int peerId) {
        return MILLISECONDS.toNanos(cluster.roundTripMillis);
    }

    @Override
    public long getNanos() {
        return cluster.nowNanos + clockOffsetNanos;
    }

    @Override
    public long getWallMillis() {
        return cluster.nowNanos / 1_000_000;
    }

    private boolean isReachable(int peerId) {
        return cluster.getNode(peerId).host != null && cluster.areConnected(nodeId, peerId);
    }
}
