package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.DecodingException;
import wold.ledger.TokenLedger;
import wold.raft.Replica;
import wold.raft.StateMachine;
import wold.runtime.Generations;
import wold.runtime.PeerStatus;
import wold.runtime.ShardStore;
import wold.time.TimestampClock;
import wold.transaction.backup.SnapshotHost;
import wold.transaction.loop.CommitWatches;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.replica.CommitListener;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;

/** The state machine of one replica: applies commands, and passes messages to the leader's roles while it serves. */
final class ShardReplica implements StateMachine, SnapshotHost.LocalReplica {
    private static final int HOLD_CHECK_MILLIS = 10;

    private record HeldMessage(int senderId, Message.LeaderMessage message, long arrivalMillis) {}

    private final LoopServices services;
    private final LeaderRoles roles;
    private final Replica replica;
    private final ShardState state;

    private final Runnable onClosed;
    private @Nullable ShardLeader leader;
    private long servingStartIndex;
    private CommitWatches.@Nullable PendingWatch firstWatch;
    /** Messages that wait here for an election to end, so that their senders need not poll. */
    private List<HeldMessage> heldMessages = new ArrayList<>();

    private boolean holdCheckScheduled;
    private boolean closed;

    ShardReplica(
            LoopServices services,
            LeaderRoles roles,
            Replica replica,
            ShardStore store,
            @Nullable CommitListener listener,
            Runnable onClosed) {
        this.services = services;
        this.roles = roles;
        this.replica = replica;
        this.onClosed = onClosed;
        state = new ShardState(
                replica.getShard(),
                store,
                new TokenLedger(services.ledgerPages, store, services.settings.tokenRetentionMillis()),
                listener);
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
    public int getLeaderId() {
        return replica.getLeaderId();
    }

    /** Returns the age of the resolved timestamp; 0 for a replica that is obsolete or has applied no timestamp. */
    long computeResolvedLagMillis(long nowNanos) {
        long lastTimestamp = state.getTimestamps().getLastTimestamp();
        if (isObsolete() || lastTimestamp == TimestampClock.NO_TIMESTAMP) {
            return 0;
        }
        long nowTimestamp = services.clusterClock.getTimestampClock().getTimestamp(nowNanos);
        return TimestampClock.getElapsedMillis(state.computeResolvedTimestamp(), Math.max(lastTimestamp, nowTimestamp));
    }

    void addWatch(int gatewayId, Message.Watch watch) {
        firstWatch = services.watches.addWatch(replica, firstWatch, gatewayId, watch);
    }

    void handleMessage(int senderId, Message.LeaderMessage message, long arrivalMillis) {
        if (leader != null) {
            roles.handleMessage(leader, senderId, message, arrivalMillis);
            return;
        }
        boolean electing = replica.getLeaderId() == PeerStatus.NO_NODE
                || replica.getLeaderId() == services.context.nodeId()
                || services.router.isLeaderless(replica.getShard());
        // The hold ends before the sender's resend, so that a plain write can be told that it was not appended.
        if (electing
                && !closed
                && services.timers.getNowMillis() - arrivalMillis < services.settings.resendMillis() * 3L / 4
                && services.admission.checkWriteMemory(PayloadSizes.getMessageBytes(message)) == null) {
            holdMessage(new HeldMessage(senderId, message, arrivalMillis));
        } else {
            services.sender.redirectMessage(
                    senderId, replica.getShard(), message, electing ? PeerStatus.NO_NODE : replica.getLeaderId());
        }
    }

    @Override
    public void loadState(Runnable onLoaded) {
        state.loadState(onLoaded);
    }

    @Override
    public void saveState() {
        state.saveState(services.scratch);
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
            firstWatch = services.watches.reportCommitted(replica, firstWatch);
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
        if (leader != null) {
            long appliedIndex = replica.getAppliedIndex();
            services.watermarks.advanceIndexes(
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
        servingStartIndex = replica.getAppliedIndex();
        leader = roles.startServing(replica, state);
        leader.timestamps.scheduleClockEntries();
        releaseHeldMessages();
    }

    @Override
    public void onServingStopped() {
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
        services.memory.reserveWrite(PayloadSizes.getMessageBytes(held.message));
        if (!holdCheckScheduled) {
            holdCheckScheduled = true;
            services.timers.scheduleTask(HOLD_CHECK_MILLIS, () -> {
                holdCheckScheduled = false;
                releaseHeldMessages();
            });
        }
    }

    private void releaseHeldMessages() {
        List<HeldMessage> messages = heldMessages;
        heldMessages = new ArrayList<>();
        messages.forEach(held -> services.memory.releaseWrite(PayloadSizes.getMessageBytes(held.message)));
        messages.forEach(held -> handleMessage(held.senderId, held.message, held.arrivalMillis));
    }
}
