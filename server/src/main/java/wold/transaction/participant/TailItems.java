package wold.transaction.participant;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.item.KeyLayout;
import wold.runtime.ByteBudget;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.runtime.LoopContext;
import wold.runtime.ShardStore;
import wold.time.Clock;
import wold.time.TimerWheel;
import wold.transaction.contention.ConflictModes;
import wold.transaction.loop.Admission;
import wold.transaction.participant.ItemMarks.Item;
import wold.transaction.participant.WriteSet.Effect;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;

/** The items of a loop's leaders in their tail state: the stores, under the marks and the writes not yet applied. */
@SuppressWarnings("ReferenceEquality")
public final class TailItems {
    /** An item with a write mark, an unapplied write, or both. */
    public record Difference(
            byte[] key, @Nullable Mark writeMark, @Nullable ItemChange unappliedWrite) {}

    /** A store that is dropped or replaced never completes its loads, so their charges expire. */
    private static final int LOAD_CHARGE_TIMEOUT_MILLIS = 1000;

    private final Clock clock;
    private final RequestMemory memory;
    private final TimerWheel timers;
    private final Admission admission;
    private final ConflictModes conflictModes;
    private final Hasher64 hasher;
    private final LargeItemSizes largeSizes;

    public TailItems(
            LoopContext context,
            TimerWheel timers,
            BatchClock markClock,
            Admission admission,
            RequestMemory memory,
            ConflictModes conflictModes) {
        this.conflictModes = conflictModes;
        clock = markClock;
        this.memory = memory;
        this.timers = timers;
        this.admission = admission;
        hasher = Hashing.xxh3_64(context.random().nextLong());
        largeSizes = new LargeItemSizes(hasher);
    }

    public @Nullable Mark findWriteMark(ShardLeader leader, byte[] key) {
        Item item = ItemMarks.findItem(leader.marks, key, hashKey(key));
        return item != null && item.mark().isPending() && item.change().isWrite() ? item.mark() : null;
    }

    /** Returns the value that the item's write mark would install. The item must have one. */
    public byte @Nullable [] getPendingValue(ShardLeader leader, byte[] key) {
        return Objects.requireNonNull(ItemMarks.findItem(leader.marks, key, hashKey(key)))
                .change()
                .value();
    }

    /** Returns the mark that makes {@code operation} a conflict; of several shared ones, the newest. */
    public @Nullable Mark findConflictingMark(ShardLeader leader, Operation operation) {
        int hash = hashKey(operation.key());
        return findConflictingMark(leader, operation, hash, ItemMarks.findItem(leader.marks, operation.key(), hash));
    }

    boolean hasSharedMark(ShardLeader leader, byte[] key) {
        return ItemMarks.findSharedMark(leader.marks, key, hashKey(key)) != null;
    }

    @Nullable
    Mark findConflictingMark(ShardLeader leader, Operation operation, int hash, @Nullable Item item) {
        byte[] key = operation.key();
        if (item != null
                && (item.mark().isPending()
                        || (item.mark().isUncommittedInstall() && !conflictModes.isPipelined(key)))) {
            return item.mark();
        }
        return !WritePrograms.isWrite(operation.program()) && conflictModes.isPipelined(key)
                ? null
                : ItemMarks.findSharedMark(leader.marks, key, hash);
    }

    /** Returns the length of {@link #getValue} if that is large and known without a read of the store, and else 0. */
    public int getKnownBytes(ShardLeader leader, byte[] key) {
        return largeSizes.isUnused() || leader.isTableDropped(key) ? 0 : largeSizes.getLength(leader, key);
    }

    /** Returns the value without any pending write, null if there is none, or {@link ShardStore#NOT_CACHED}. */
    public byte @Nullable [] getValue(ShardLeader leader, byte[] key) {
        return getValue(leader, key, ItemMarks.findItem(leader.marks, key, hashKey(key)));
    }

    /**
     * Runs {@code action} when {@code keys} are cached, unless the term has ended by then. Under overload it does
     * nothing, which the sender of the request handles like a lost message.
     *
     * @param requestBytes the size of the request that {@code action} keeps alive
     */
    public void loadItems(ShardLeader leader, List<byte[]> keys, int requestBytes, Runnable action) {
        loadItems(leader, keys, requestBytes, memory.getWriteBudget(requestBytes), action);
    }

    void loadItems(ShardLeader leader, List<byte[]> keys, int requestBytes, ByteBudget budget, Runnable action) {
        if (admission.checkDiskRead() != null) {
            return;
        }
        // The limit on the load delay bounds the small requests.
        int[] reservedBytes = {requestBytes > memory.getSmallReadBytes() ? requestBytes : 0};
        Runnable release = () -> {
            budget.addBytes(-reservedBytes[0]);
            reservedBytes[0] = 0;
        };
        if (reservedBytes[0] > 0) {
            if (admission.checkVoteMemory(budget) != null) {
                return;
            }
            budget.addBytes(requestBytes);
            timers.scheduleTask(LOAD_CHARGE_TIMEOUT_MILLIS, release);
        }
        leader.store.load(keys, () -> {
            release.run();
            if (leader.isServing()) {
                action.run();
            }
        });
    }

    /** Runs {@code action} once the present records and the pending votes on the table are resolved, unless the term ends first. */
    public static void awaitPendingVotes(ShardLeader leader, int tableId, Runnable action) {
        leader.awaitRecords(() -> awaitMarks(leader, tableId, action));
    }

    private static void awaitMarks(ShardLeader leader, int tableId, Runnable action) {
        List<Mark> marks = ItemMarks.listPendingMarks(leader.marks, tableId);
        int[] remainingCount = {marks.size() + 1};
        Runnable countDown = () -> {
            if (--remainingCount[0] == 0 && leader.isServing()) {
                action.run();
            }
        };
        marks.forEach(mark -> mark.addReader(countDown));
        countDown.run();
    }

    /** Adds writes of unmarked rows, which the entry at {@code index} installs. */
    public void addWrite(ShardLeader leader, List<ItemChange> changes, long index) {
        var writeSet = new WriteSet(changes.size());
        changes.forEach(change -> writeSet.effects.add(new Effect(change, Reason.NONE, null, hashKey(change.key()))));
        addWrite(leader, writeSet, index);
    }

    /** Adds a plain write, which the entry at {@code index} installs. */
    void addWrite(ShardLeader leader, WriteSet writeSet, long index) {
        addWrite(leader, writeSet, index, index);
    }

    /** Adds a plain write that is ordered at {@code index}, and that the entry at {@code installIndex} installs. */
    void addWrite(ShardLeader leader, WriteSet writeSet, long index, long installIndex) {
        Mark mark = new Mark(leader, index, clock.getNanos());
        mark.changes = writeSet.listChanges();
        addMark(mark, writeSet.effects, false);
        resolveMark(mark, Resolution.INSTALLED, installIndex);
    }

    /** Adds the vote of a record, which marks the items of {@code writeSet} if it is a yes. Its checks may coexist with shared marks. */
    void addRecordedVote(Vote vote, WriteSet writeSet) {
        vote.changes = vote.isPending() ? writeSet.listChanges() : null;
        addMark(vote, vote.isPending() ? writeSet.effects : List.of(), true);
        VoteTable.addVote(vote.leader, vote.getAttempt());
    }

    /** The checks of an inherited vote are shared in any table, since its mode may have changed. */
    void addInheritedMark(Vote vote, List<ItemChange> changes) {
        vote.changes = changes;
        addMark(
                vote,
                changes.stream()
                        .map(change -> new Effect(change, Reason.NONE, null, hashKey(change.key())))
                        .toList(),
                true);
    }

    /** Each of {@code effects} must have a change. */
    void addMark(Mark mark, List<Effect> effects, boolean sharesChecks) {
        ShardLeader leader = mark.leader;
        leader.addMark(mark);
        for (Effect effect : effects) {
            ItemChange change = Objects.requireNonNull(effect.change());
            mark.reservedBytes += change.key().length
                    + PayloadSizes.getItemBytes(change.value())
                    + (change.capture() == null
                            ? 0
                            : PayloadSizes.getItemBytes(change.capture().oldImage()));
            mark.hasGlobalEntry |= KeyLayout.isGlobalEntry(change.key());
            PendingRecord record = leader.records == null ? null : leader.records.findLastRecord(change.key());
            if (record != null && record.index < mark.index) {
                throw Invariants.createViolation(
                        "shard=%d marks an item at index=%d that has an earlier unresolved record",
                        leader.shard, mark.index);
            }
            boolean isShared = !change.isWrite() && (sharesChecks || conflictModes.isPipelined(change.key()));
            ItemMarks.addChange(leader.marks, change, mark.itemCount++, effect.keyHash(), isShared);
            if (change.isWrite()) {
                largeSizes.removeLength(leader, change.key());
            }
        }
        if (mark.hasGlobalEntry && leader.recentEntries != null) {
            mark.changeHashes = effects.stream()
                    .flatMapToLong(effect -> RecentEntries.hashChange(
                            Objects.requireNonNull(effect.change()).key(), effect.ownerKeys()))
                    .toArray();
        }
        getBudget(mark).addBytes(mark.reservedBytes);
    }

    void resolveMark(Mark mark, Resolution resolution, long index) {
        if (!mark.isPending() || resolution == Resolution.PENDING) {
            throw Invariants.createViolation(
                    "shard=%d cannot change a mark from resolution=%s to %s",
                    mark.leader.shard, mark.resolution, resolution);
        }

        mark.resolution = resolution;
        mark.resolvedIndex = index;
        if (mark.hasGlobalEntry && mark.leader.recentEntries != null && resolution == Resolution.INSTALLED) {
            mark.leader.recentEntries.recordChanges(mark, mark.leader.timestamps.getLastTimestamp());
        }
        CollectedReads collectedReads = mark.leader.collectedReads;
        if (collectedReads != null && resolution == Resolution.INSTALLED) {
            for (ItemChange change : mark.getChanges()) {
                if (change.isWrite()) {
                    collectedReads.recordWrite(change, mark);
                }
            }
        }
        mark.resumeReaders();
    }

    /** For a mark whose resolution the store reflects, or whose leader's term has ended. */
    void releaseChanges(Mark mark) {
        mark.changes = null;
        mark.changeHashes = null;
        getBudget(mark).addBytes(-mark.reservedBytes);
        mark.reservedBytes = 0;
        // Readers remain only if the term has ended. They release their memory.
        mark.resumeReaders();
    }

    /** Returns the items of {@code range} that a read cannot take from the store alone. */
    public List<Difference> listDifferences(ShardLeader leader, KeyRange range) {
        return ItemMarks.listDifferences(leader.marks, range);
    }

    public int hashKey(byte[] key) {
        return hasher.hashBytesToInt(key);
    }

    byte @Nullable [] getValue(ShardLeader leader, byte[] key, @Nullable Item item) {
        ItemChange write = item == null ? null : item.latestWrite();
        if (write != null) {
            return write.value();
        }
        byte[] value = leader.store.get(key);
        if (item == null && value != null && value.length > memory.getSmallWriteBytes()) {
            largeSizes.recordLength(leader, key, value.length);
        }
        return value;
    }

    private ByteBudget getBudget(Mark mark) {
        return mark.isFinal
                ? memory.getFinalVoteBudget()
                : memory.getWriteBudget(mark.hasAllowance ? RequestMemory.MAX_TRANSACTION_BYTES : mark.reservedBytes);
    }
}
