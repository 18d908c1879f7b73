package wold.transaction.replica;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.item.KeyLayout;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.SnapshotState;
import wold.transaction.protocol.SnapshotState.Phase;

/** The snapshot part of a leader's tail state. It appends the phase changes and the before-images. */
public final class LeaderSnapshot {
    private static final int RECENT_KEY_COUNT = 64;
    private static final int MAX_EARLY_KEY_COUNT = 1024;
    private static final int IDLE_LOG_INTERVAL_MILLIS = 1_000;

    private final ShardLeader leader;
    private final LoopContext context;
    private final TimerWheel timers;
    private final ByteWriter scratch;
    private SnapshotState state;

    /** The time without a leader does not count, since no worker can renew the lease then. No safety rule depends on it. */
    private long renewalMillis;

    /** Until this leader has a renewal, it logs the idle time, so that changes of leaders do not prolong the lease. */
    private boolean isRenewed;

    /** A direct-mapped cache of keys that have a before-image after the cut, so that a hot item gets few. */
    private byte @Nullable [] @Nullable [] recentKeys;

    /** The keys whose next write already has its before-image in the current phase. */
    private final Set<byte[]> earlyKeys = new TreeSet<>(Arrays::compareUnsigned);

    public LeaderSnapshot(
            ShardLeader leader, LoopContext context, TimerWheel timers, ByteWriter scratch, AppliedSnapshot applied) {
        this.context = context;
        this.timers = timers;
        this.scratch = scratch;
        this.leader = leader;
        state = applied.getState();
        renewalMillis = timers.getNowMillis() - state.idleMillis();
        leader.hasOpenSnapshot = state.isOpen();
    }

    public SnapshotState getState() {
        return state;
    }

    /** An abort changes no earlier entry's epoch, because a failover can undo it. */
    public int getEpoch(long index) {
        return state.phase().hasReached(Phase.CUT) && index > state.phaseIndex() ? state.epoch() : 0;
    }

    /** Returns the epoch through which all snapshots lack the next entry. */
    public int getLastCutEpoch() {
        return state.phase().hasReached(Phase.CUT) ? state.epoch() : state.epoch() - 1;
    }

    /**
     * Must precede each vote or plain write that changes an item while a snapshot is open. It is harmless if no write
     * follows. The item must have no write mark, and {@code value} is its tail value.
     */
    public void appendBeforeImage(byte[] key, byte @Nullable [] value) {
        if (earlyKeys.remove(key)) {
            return;
        }
        byte[] image = value == null ? BeforeImages.ABSENT : value;
        if (!isCut()) {
            appendRow(key, BeforeImages.PRE_CUT_VERSION, image);
        } else if (addRecentKey(key)) {
            appendRow(key, getNextIndex(), image);
        }
    }

    /** Appends the before-image for the item's next write, which then need not read the item. */
    public void appendEarlyImage(byte[] key, byte[] value) {
        appendBeforeImage(key, value);
        if (earlyKeys.size() >= MAX_EARLY_KEY_COUNT) {
            earlyKeys.clear();
        }
        earlyKeys.add(key);
    }

    /** For a record before the cut whose attempt can still be excluded, even if the log has its cut by now. */
    public void appendPreCutImage(byte[] key, byte @Nullable [] value) {
        discardEarlyImage(key);
        appendRow(key, BeforeImages.PRE_CUT_VERSION, value == null ? BeforeImages.ABSENT : value);
    }

    /** Must precede a write of the item that has no before-image, and so outdates an early one. */
    public void discardEarlyImage(byte[] key) {
        earlyKeys.remove(key);
    }

    public boolean hasEarlyImage(byte[] key) {
        return earlyKeys.contains(key);
    }

    /** Cuts the log if {@code epoch} shows that another shard has cut its own. */
    public void observeEpoch(int epoch) {
        if (epoch == state.epoch() && state.phase() == Phase.OPEN) {
            appendState(state.withPhase(Phase.CUT, getNextIndex()));
            context.reachFaultPoint("snapshot.afterCutAppended");
        }
    }

    /** Must precede the entry that installs the pending vote at {@code voteIndex} for an attempt with {@code epoch}. */
    public void prepareInstall(long voteIndex, List<ItemChange> changes, int epoch) {
        observeEpoch(epoch);
        if (epoch == state.epoch() && isCut() && voteIndex < state.phaseIndex()) {
            for (ItemChange change : changes) {
                // A backup has no index entries, since a restore derives them.
                if (change.isWrite() && !KeyLayout.isIndexEntry(change.key())) {
                    appendRow(change.key(), BeforeImages.EXCLUSION_VERSION, BeforeImages.ABSENT);
                }
            }
            context.reachFaultPoint("snapshot.afterExclusionAppended");
        }
    }

    /** Aborts the snapshot if its lease has ended. */
    public void expireLease() {
        if (!state.isOpen()) {
            return;
        }
        long idleMillis = timers.getNowMillis() - renewalMillis;
        if (idleMillis > state.leaseMillis()) {
            appendPhase(Phase.ABORTED);
            context.reachFaultPoint("snapshot.afterLeaseExpired");
        } else if (!isRenewed && idleMillis - state.idleMillis() >= IDLE_LOG_INTERVAL_MILLIS) {
            appendState(state.withIdleMillis((int) idleMillis));
        }
    }

    public void renewLease(Digest token) {
        if (token.equals(state.token())) {
            renewalMillis = timers.getNowMillis();
            isRenewed = true;
            if (state.isOpen() && state.idleMillis() > 0) {
                appendState(state.withIdleMillis(0));
            }
        }
    }

    /** Advances as far towards {@code target} as the pending votes allow. Its phase is OPEN or READABLE. */
    public void advancePhase(SnapshotState target) {
        if (target.phase() == Phase.OPEN && !state.isOpen() && target.epoch() > state.epoch()) {
            appendState(target.withPhase(Phase.OPENING, getNextIndex())
                    .withNonce(context.random().nextLong()));
        }
        if (target.epoch() != state.epoch() || !target.token().equals(state.token())) {
            return;
        }
        renewLease(target.token());
        if (state.phase() == Phase.OPENING && !leader.hasPendingVoteBefore(state.phaseIndex())) {
            appendPhase(Phase.OPEN);
        }
        if (target.phase() == Phase.READABLE) {
            observeEpoch(target.epoch());
            if (state.phase() == Phase.CUT && !leader.hasPendingVoteBefore(state.phaseIndex())) {
                appendPhase(Phase.READABLE);
            }
        }
    }

    public void releaseSnapshot(Digest token) {
        if (state.isOpen() && token.equals(state.token())) {
            appendPhase(state.phase() == Phase.READABLE ? Phase.RELEASED : Phase.ABORTED);
        }
    }

    private boolean isCut() {
        return state.phase() == Phase.CUT || state.phase() == Phase.READABLE;
    }

    /** Returns false if the cache already holds {@code key}. */
    private boolean addRecentKey(byte[] key) {
        if (recentKeys == null) {
            recentKeys = new byte[RECENT_KEY_COUNT][];
        }
        int slot = Math.floorMod(Arrays.hashCode(key), RECENT_KEY_COUNT);
        boolean isNew = !Arrays.equals(recentKeys[slot], key);
        recentKeys[slot] = key;
        return isNew;
    }

    private long getNextIndex() {
        return leader.getTailPosition().index() + 1;
    }

    private void appendRow(byte[] itemKey, long version, byte[] value) {
        var row = new ItemChange(BeforeImages.createKey(state.epoch(), itemKey, version), true, value);
        leader.appendCommand(new Command.Write(ItemChange.encodeAll(List.of(row), scratch)), false);
    }

    private void appendPhase(Phase phase) {
        appendState(state.withPhase(phase, phase == Phase.ABORTED && !isCut() ? getNextIndex() : state.phaseIndex()));
    }

    private void appendState(SnapshotState newState) {
        leader.appendCommand(new Command.SetSnapshot(newState), true);
        state = newState;
        earlyKeys.clear();
        leader.hasOpenSnapshot = newState.isOpen();
        if (!newState.isOpen()) {
            recentKeys = null;
        }
    }
}
