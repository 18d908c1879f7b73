package wold.raft;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.raft.leadership.LoopDelay;
import wold.raft.log.CommitWitness;
import wold.raft.log.Configuration;
import wold.raft.log.SpillRing;
import wold.raft.log.SyncQueue;
import wold.raft.recovery.RollbackDetector;
import wold.raft.replication.LazyLeaders;
import wold.raft.replication.Leader;
import wold.raft.replication.Peer;
import wold.raft.replication.SnapshotScheduler;
import wold.raft.replication.SyncReports;
import wold.raft.replication.UnsyncedPositions;
import wold.runtime.DiskTrust;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;

/** The services, work queues and counters that the groups of one loop share. */
public final class RaftLoop {
    /** One core compiles the leader's code within this many heartbeat intervals of leading under load. */
    static final int COMPILATION_HEARTBEATS = 60;

    private static final int HEAVY_LOAD_CPU_PERCENT = 50;
    private static final int INITIAL_ENTRY_BYTES = 1024;
    public final LoopContext context;
    public final int nodeId;
    public final Outbox outbox;
    public final PeerStatus peerStatus;
    public final LoopStorage storage;
    public final CommitWitness witness;
    public final RollbackDetector rollbackDetector;
    public final ShardPlacement placement;
    final StateMachine.Factory stateMachines;
    public final RaftSettings settings;
    /** Distinguishes this loop's vote requests and WAL batch numbers from those of other loops and earlier processes. */
    public final long nonce;

    public @Nullable RaftGroup[] groupsByShard;

    /** The placement knows the groups below this id. The log can name later ones if the stored map is outdated. */
    int knownGroupCount;

    public final GroupPrefetcher prefetcher;
    final SpillRing spillRing;
    public final SyncQueue syncQueue = new SyncQueue();
    public final UnsyncedPositions unsyncedPositions = new UnsyncedPositions(this);
    public final SyncReports syncReports = new SyncReports(this);

    public final SnapshotScheduler snapshots = new SnapshotScheduler(this);
    public final List<Peer> peers = new ArrayList<>();
    /** Leaders with urgent entries or confirmations to send at the end of this iteration. */
    public final ArrayDeque<Leader> dirtyLeaders = new ArrayDeque<>();

    public final LazyLeaders lazyLeaders = new LazyLeaders();
    /** Groups in an election, a recovery or a transfer, which need every tick. */
    final ArrayDeque<RaftGroup> tickingGroups = new ArrayDeque<>();
    /** Groups whose committed entries are due to be applied. */
    final ArrayDeque<RaftGroup> applyingGroups = new ArrayDeque<>();

    private final Int2ObjectHashMap<Peer> peersById = new Int2ObjectHashMap<>();

    /** Advances at ticks only, and omits pauses of the loop, so that a pause alone causes no timeout. */
    public long nowNanos;

    /** When a leader last appended an urgent entry. */
    public long lastWriteNanos;

    RaftHost.LeaderListener leaderListener = (_, _) -> {};
    public ByteWriter entryWriter = new ByteWriter(INITIAL_ENTRY_BYTES);
    long applyBacklogExpiryNanos;
    long remainingCompilationNanos;
    public final LoopDelay delay = new LoopDelay();
    /** The encoded report of {@code delay}, as of the last tick. */
    public int loadReportCode;
    /** The rollbacks after which this loop has stopped leading. */
    public int handledRollbackCount;

    public int groupCount;
    public int leaderCount;
    long remainingApplyCount;
    DiskTrust diskTrust = DiskTrust.BY_IDENTITY;
    public boolean isShuttingDown;
    /** Is not updated during a shutdown, in which the load leaves with the leaders. */
    public boolean wasHeavilyLoaded;

    public boolean isWarmingUp;
    long appliedByteCount;
    /** Lowers the rate that {@code catchUpWindowBytes} sets. */
    public long maxCatchUpBytesPerSecond = Long.MAX_VALUE;

    /** The longest time for which any peer in use has been suspected. */
    public long maxSuspicionNanos;

    /** Whether a sync of the log is overdue. The replicas then neither replicate nor campaign. */
    public boolean isDiskStalled;

    public boolean isDiskFull;

    long logBytes;
    /** Any thread may read it. */
    final AtomicLong appliedEntryCount = new AtomicLong();

    public long electionCount;
    public long retransmissionCount;
    public long sentSnapshotCount;
    long installedSnapshotCount;

    RaftLoop(
            LoopContext context,
            Outbox outbox,
            PeerStatus peerStatus,
            LoopStorage storage,
            CommitWitness witness,
            RollbackDetector rollbackDetector,
            ShardPlacement placement,
            StateMachine.Factory stateMachines,
            int groupCount,
            RaftSettings settings) {
        this.groupsByShard = new RaftGroup[groupCount];
        knownGroupCount = groupCount;
        this.prefetcher = new GroupPrefetcher(groupsByShard);
        this.context = context;
        this.nodeId = context.nodeId();
        this.outbox = outbox;
        this.peerStatus = peerStatus;
        this.storage = storage;
        this.spillRing = new SpillRing(storage.getScratchFile(), storage.getCipher(), settings.maxLogBytes());
        this.witness = witness;
        this.rollbackDetector = rollbackDetector;
        this.placement = placement;
        this.stateMachines = stateMachines;
        this.settings = settings;
        this.nonce = context.random().nextLong();
    }

    void growGroupArray(int length) {
        if (length > groupsByShard.length) {
            groupsByShard = Arrays.copyOf(groupsByShard, length);
            prefetcher.setGroups(groupsByShard);
        }
    }

    /** Returns the peer, and keeps it monitored. */
    public Peer getPeer(int peerId) {
        Peer peer = peersById.get(peerId);
        if (peer == null) {
            peer = new Peer(this, peerId);
            peersById.put(peerId, peer);
            peers.add(peer);
        }
        peer.recordUse();
        return peer;
    }

    public boolean isUncompiled() {
        return remainingCompilationNanos > 0;
    }

    /** Idle leaders compile nothing. */
    void advanceCompilation(long elapsedNanos) {
        if (nowNanos - lastWriteNanos < settings.heartbeatNanos() / 10) {
            remainingCompilationNanos -= elapsedNanos;
        }
    }

    void updateLoadReport(boolean hasBlockedDiskOperation) {
        if (!isShuttingDown) {
            wasHeavilyLoaded = delay.getLoad().cpuPercent() > HEAVY_LOAD_CPU_PERCENT;
        }
        delay.updateReport(nowNanos, isDiskStalled || hasBlockedDiskOperation, isDiskFull);
        loadReportCode = delay.getReport().encode(placement.isVersion6Active());
    }

    void sendMessage(int targetId, int shard, RaftMessage message) {
        if (message instanceof RaftMessage.VoteRequest || message instanceof RaftMessage.VoteReply) {
            sendClockStamp(targetId, shard);
        }
        message.writeTo(outbox.beginMessage(targetId, shard, message.getType()));
        outbox.endMessage();
    }

    /**
     * Precedes each message that lets {@code targetId} join a quorum after a silence, so that a restored process detects
     * its rollback first.
     */
    public void sendClockStamp(int targetId, int address) {
        sendStamp(targetId, address, RaftMessage.CLOCK_STAMP);
    }

    /** The first stamp keeps the data connection open. */
    public void sendPeriodicClockStamp(int targetId) {
        sendClockStamp(targetId, context.loopIndex());
        sendStamp(targetId, context.loopIndex(), RaftMessage.PERIODIC_CLOCK_STAMP);
    }

    private void sendStamp(int targetId, int address, int type) {
        rollbackDetector.writeStamp(targetId, outbox.beginMessage(targetId, address, type));
        outbox.endMessage();
    }

    public boolean hasMemoryForUnsyncedEntries() {
        return storage.getUnsyncedBytes() <= Math.max(settings.maxLogBytes() / 2, settings.maxUncommittedBytes());
    }

    /** Returns the empty writer for the body of the next entry of any group. */
    public ByteWriter beginEntry() {
        prefetcher.prefetchQueued();
        if (entryWriter.getArray().length > settings.maxUncommittedBytes()) {
            entryWriter = new ByteWriter(INITIAL_ENTRY_BYTES);
        }
        return entryWriter.truncate(0);
    }

    public void reachFaultPoint(String faultPoint) {
        context.faults().reachFaultPoint(faultPoint);
    }

    /** An unknown group has no voters. Its replica stays LOADING. */
    public Configuration getInitialConfiguration(int shard) {
        return shard < knownGroupCount
                ? Configuration.createInitial(placement.getInitialTerm(shard), placement.getInitialVoters(shard))
                : Configuration.createInitial(0, new int[0]);
    }
}
