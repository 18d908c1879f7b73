package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.ledger.LedgerPagePool;
import wold.ledger.TokenLedger;
import wold.raft.Replica;
import wold.raft.StateMachine;
import wold.routing.Router;
import wold.runtime.Generations;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.runtime.ShardStore;
import wold.time.ClusterClock;
import wold.time.TimerWheel;
import wold.time.TimestampClock;
import wold.transaction.backup.SnapshotHost;
import wold.transaction.loop.Admission;
import wold.transaction.loop.CommitWatches;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.Watermarks;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.replica.CommitListener;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;
import wold.transaction.split.SplitChild;
import wold.transaction.split.SplitHost;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** The state machine of one replica: applies commands, and passes messages to the leader's roles while it serves. */
final class ShardReplica implements StateMachine, SnapshotHost.LocalReplica {
    private static final int HOLD_CHECK_MILLIS = 10;

    private record HeldMessage(int senderId, Message.LeaderMessage message, long arrivalMillis) {}

    private final LoopContext context;
    private final Router router;
    private final TimerWheel timers;
    private final ClusterClock clusterClock;
    private final Admission admission;
    private final Watermarks watermarks;
    private final RequestMemory memory;
    private final CommitWatches watches;
    private final ByteWriter scratch;
    private final MessageSender sender;
    private final Supplier<TransactionSettings> settings;
    private final LeaderRoles roles;
    private final SplitHost splits;
    private final Replica replica;
    private final ShardState state;

    private final Runnable onClosed;
    private @Nullable ShardLeader leader;

    /** Takes the place of {@code leader} until the parent of a split has handed over the range. */
    private @Nullable SplitChild child;

    private long servingStartIndex;
    private CommitWatches.@Nullable PendingWatch firstWatch;
    /** Messages that wait here for an election to end, so that their senders need not poll. */
    private List<HeldMessage> heldMessages = new ArrayList<>();

    private boolean holdCheckScheduled;
    private boolean closed;

    ShardReplica(
            LoopContext context,
            Router router,
            TimerWheel timers,
            ClusterClock clusterClock,
            LedgerPagePool ledgerPages,
            Admission admission,
            Watermarks watermarks,
            RequestMemory memory,
            CommitWatches watches,
            ByteWriter scratch,
            ByteWriter batchBuffer,
            MessageSender sender,
            Supplier<TransactionSettings> settings,
            LeaderRoles roles,
            SplitHost splits,
            Replica replica,
            ShardStore store,
            @Nullable CommitListener listener,
            BooleanSupplier isVersion6Active,
            Runnable onClosed) {
        this.context = context;
        this.router = router;
        this.timers = timers;
        this.clusterClock = clusterClock;
        this.admission = admission;
        this.watermarks = watermarks;
        this.memory = memory;
        this.watches = watches;
        this.scratch = scratch;
        this.sender = sender;
        this.settings = settings;
        this.roles = roles;
        this.splits = splits;
        this.replica = replica;
        this.onClosed = onClosed;
        state = new ShardState(
                replica.getShard(),
                store,
                batchBuffer,
                new TokenLedger(ledgerPages, store, settings.get().tokenRetentionMillis()),
                listener,
                isVersion6Active);
    }

    @Override
    public ShardState getState() {
        return state;
    }

    @Override
    public @Nullable ShardLeader getLeader() {
        return leader;
    }

    @Override
    public boolean isObsolete() {
        return replica.isObsolete();
    }

    @Override
    public boolean requestApply() {
        return replica.requestApply();
    }

    @Override
    public int getLeaderId() {
        return replica.getLeaderId();
    }

    /** Returns the age of the resolved timestamp; 0 for a replica that is obsolete or has applied no timestamp. */
    long computeResolvedLagMillis(long nowNanos) {
        long lastTimestamp = state.getTimestamps().getLastTimestamp();
        if (isObsolete() || lastTimestamp == TimestampClock.NO_TIMESTAMP) {
            return 0;
        }
        long nowTimestamp = clusterClock.getTimestampClock().getUnlimitedTimestamp(nowNanos);
        return TimestampClock.getElapsedMillis(state.computeResolvedTimestamp(), Math.max(lastTimestamp, nowTimestamp));
    }

    void addWatch(int gatewayId, Message.Watch watch) {
        firstWatch = watches.addWatch(replica, firstWatch, gatewayId, watch);
    }

    void handleMessage(int senderId, Message.LeaderMessage message, long arrivalMillis) {
        if (leader != null) {
            roles.handleMessage(leader, senderId, message, arrivalMillis);
            return;
        }
        if (child != null
                && message instanceof Message.Call call
                && child.handleRequest(
                        call.request(),
                        result -> sender.sendMessage(
                                senderId, call.loopIndex(), new Message.Reply(call.requestId(), result)))) {
            return;
        }

        boolean electing = replica.getLeaderId() == PeerStatus.NO_NODE
                || replica.getLeaderId() == context.nodeId()
                || router.isLeaderless(replica.getShard());
        // The hold ends before the sender's resend, so that a plain write can be told that it was not appended.
        if (electing
                && !closed
                && timers.getNowMillis() - arrivalMillis < settings.get().resendMillis() * 3L / 4
                && admission.checkWriteMemory(PayloadSizes.getMessageBytes(message)) == null) {
            holdMessage(new HeldMessage(senderId, message, arrivalMillis));
        } else {
            sender.redirectMessage(
                    senderId, replica.getShard(), message, electing ? PeerStatus.NO_NODE : replica.getLeaderId());
        }
    }

    @Override
    public void loadState(Runnable onLoaded) {
        state.loadState(() -> {
            recordAppliedTimestamp();
            onLoaded.run();
        });
    }

    private void recordAppliedTimestamp() {
        clusterClock
                .getTimestampClock()
                .recordCommit(
                        state.getTimestamps().getLastTimestamp(),
                        context.clock().getNanos());
    }

    @Override
    public void saveState() {
        state.saveState(scratch);
    }

    @Override
    public void applyEntry(long term, long index, ByteReader command) {
        try {
            state.applyCommand(term, index, command, replica.getCommitIndex());
        } catch (DecodingException e) {
            throw new AssertionError("shard=" + replica.getShard() + " cannot decode committed index=" + index, e);
        }
    }

    @Override
    public void onProgress() {
        if (firstWatch != null) {
            firstWatch = watches.reportCommitted(replica, firstWatch);
        }
        if (leader != null) {
            roles.onProgress(leader);
        }
    }

    @Override
    public long prefetchProgress() {
        return leader == null ? 0 : leader.prefetchFields();
    }

    @Override
    public void onEntriesApplied() {
        state.endBatch();
        recordAppliedTimestamp();
        if (leader != null) {
            long appliedIndex = replica.getAppliedIndex();
            watermarks.advanceIndexes(
                    leader.shard,
                    qualifyWatermark(state.advanceDecidedIndex(appliedIndex)),
                    qualifyWatermark(state.advanceResolvedIndex(appliedIndex)));
        }
    }

    /** A qualified index covers all earlier generations, so it must follow every entry that this leader inherited. */
    private long qualifyWatermark(long index) {
        return index < servingStartIndex ? index : Generations.qualifyIndex(replica.getTerm(), index);
    }

    @Override
    public void onServingStarted() {
        if (state.getRange() == null && splits.isChild(replica.getShard())) {
            child = splits.startChild(replica, state, () -> {
                onServingStopped();
                onServingStarted();
            });
            return;
        }

        servingStartIndex = replica.getAppliedIndex();
        leader = roles.startServing(replica, state);
        leader.timestamps.scheduleClockEntries();
        splits.addLeader(replica, leader);
        releaseHeldMessages();
    }

    @Override
    public void onServingStopped() {
        state.setChangeListener(null);
        if (child != null) {
            child.stopServing();
            child = null;
        }
        if (leader != null) {
            roles.stopServing(leader);
            leader = null;
        }
    }

    @Override
    public void close() {
        closed = true;
        onServingStopped();
        state.close();
        onClosed.run();
    }

    private void holdMessage(HeldMessage held) {
        heldMessages.add(held);
        memory.reserveWrite(PayloadSizes.getMessageBytes(held.message));
        if (!holdCheckScheduled) {
            holdCheckScheduled = true;
            timers.scheduleTask(HOLD_CHECK_MILLIS, () -> {
                holdCheckScheduled = false;
                releaseHeldMessages();
            });
        }
    }

    private void releaseHeldMessages() {
        List<HeldMessage> messages = heldMessages;
        heldMessages = new ArrayList<>();
        messages.forEach(held -> memory.releaseWrite(PayloadSizes.getMessageBytes(held.message)));
        messages.forEach(held -> handleMessage(held.senderId, held.message, held.arrivalMillis));
    }
}
