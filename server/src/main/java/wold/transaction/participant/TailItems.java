package wold.transaction.participant;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.expression.Evaluation;
import wold.expression.WriteEvaluator;
import wold.expression.WritePrograms;
import wold.runtime.ByteBudget;
import wold.runtime.Clock;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.runtime.ShardStore;
import wold.runtime.TimerWheel;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.loop.Admission;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.LeaderLog;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.RequestMemory;

/** The items of a loop's leaders in their tail state: the stores, under the marks and the writes not yet applied. */
@SuppressWarnings("ReferenceEquality")
public final class TailItems {
    /** An item with a write mark, an unapplied write, or both. */
    public record Difference(
            byte[] key, @Nullable Mark writeMark, @Nullable ItemChange unappliedWrite) {}

    /** Exactly one of {@code change} and a reason other than NONE. */
    record Effect(@Nullable ItemChange change, Reason reason, byte @Nullable [] oldItem) {
        /** Returns the length of the larger of the item that was read and the item that is written. */
        int getItemBytes() {
            return Math.max(
                    PayloadSizes.getItemBytes(oldItem), change == null ? 0 : PayloadSizes.getItemBytes(change.value()));
        }
    }

    /** The newest change to a key. Its mark's state says what it means, so resolving a mark touches no item. */
    public static final class Item extends ChainedTable.Entry<Item> {
        final Mark mark;
        public final ItemChange change;
        /** The latest earlier write, which the store may not have yet. */
        final @Nullable ItemChange earlierWrite;
        /** Whether it is absent from the table, because it is a shared check or a newer change has replaced it. */
        boolean superseded;

        boolean shared;

        Item(int hash, Mark mark, ItemChange change, @Nullable ItemChange earlierWrite) {
            super(hash);
            this.mark = mark;
            this.change = change;
            this.earlierWrite = earlierWrite;
        }

        @Nullable
        Mark getWriteMark() {
            return mark.isPending() && change.isWrite() ? mark : null;
        }

        @Nullable
        ItemChange getLatestWrite() {
            return mark.resolution == Resolution.INSTALLED && change.isWrite() ? change : earlierWrite;
        }
    }

    /** A store that is dropped or replaced never completes its loads, so their charges expire. */
    private static final int LOAD_CHARGE_TIMEOUT_MILLIS = 1000;

    private final Clock clock;
    private final RequestMemory memory;
    private final TimerWheel timers;
    private final Admission admission;
    private final LoopServices services;
    private final Hasher64 hasher;
    private final LargeItemSizes largeSizes;
    private final SharedMarks sharedMarks = new SharedMarks();
    private final WriteEvaluator evaluator = new WriteEvaluator();
    private final ChainedTable<Item> table = new ChainedTable<>();

    public TailItems(LoopServices services) {
        this.services = services;
        clock = services.markClock;
        memory = services.memory;
        timers = services.timers;
        admission = services.admission;
        hasher = Hashing.xxh3_64(services.context.random().nextLong());
        largeSizes = new LargeItemSizes(hasher);
    }

    public @Nullable Mark findWriteMark(ShardLeader leader, byte[] key) {
        Item item = findItem(leader, key, hashKey(key));
        return item == null ? null : item.getWriteMark();
    }

    /** Returns the value that the item's write mark would install. The item must have one. */
    public byte @Nullable [] getPendingValue(ShardLeader leader, byte[] key) {
        return Objects.requireNonNull(findItem(leader, key, hashKey(key)))
                .change
                .value();
    }

    public void queueItemPrefetch(ShardLeader leader, byte[] key) {
        leader.store.queuePrefetch(key);
        table.queuePrefetch(hashKey(key));
    }

    long prefetchQueued() {
        return table.prefetchQueued();
    }

    /** Returns the mark that makes {@code operation} a conflict; of several shared ones, the newest. */
    @Nullable
    Mark findConflictingMark(ShardLeader leader, Operation operation) {
        int hash = hashKey(operation.key());
        return findConflictingMark(leader, operation, hash, findItem(leader, operation.key(), hash));
    }

    boolean hasOverlappingSharedMarks(ShardLeader leader, byte[] key) {
        SharedMarks.Holders holders = sharedMarks.findHolders(leader, key, hashKey(key));
        return holders != null && holders.overlapped;
    }

    private @Nullable Mark findConflictingMark(ShardLeader leader, Operation operation, int hash, @Nullable Item item) {
        byte[] key = operation.key();
        if (item != null
                && (item.mark.isPending()
                        || (item.mark.isUncommittedInstall() && !services.conflictModes.isPipelined(key)))) {
            return item.mark;
        }
        SharedMarks.Holders holders = sharedMarks.findHolders(leader, key, hash);
        return holders == null
                        || (!WritePrograms.isWrite(operation.program()) && services.conflictModes.isPipelined(key))
                ? null
                : holders.newestMark;
    }

    /** Returns whether a reservation for a writer rejects {@code operation}. A write ends the reservation. */
    private boolean applyReservation(Operation operation) {
        Contention hotItem = services.conflictModes.isPipelined(operation.key())
                ? services.contention.findHotItem(operation.key())
                : null;
        if (hotItem != null && WritePrograms.isWrite(operation.program())) {
            hotItem.pipelined.endReservation();
        }
        return hotItem != null && hotItem.pipelined.isReserved(services.timers.getNowMillis());
    }

    /** Returns the length of {@link #getValue} if that is large and known without a read of the store, and else 0. */
    public int getKnownBytes(ShardLeader leader, byte[] key) {
        return largeSizes.isUnused() ? 0 : largeSizes.getLength(leader, key);
    }

    /** Returns a lower bound of the key and item bytes of {@code operation}, without evaluating it. */
    int getKnownBytes(ShardLeader leader, Operation operation) {
        return operation.key().length + (readsItem(leader, operation) ? getKnownBytes(leader, operation.key()) : 0);
    }

    /** Returns the value without any pending write, null if there is none, or {@link ShardStore#NOT_CACHED}. */
    public byte @Nullable [] getValue(ShardLeader leader, byte[] key) {
        return getValue(leader, key, findItem(leader, key, hashKey(key)));
    }

    /**
     * Evaluates an operation against the tail. Returns null if the item must be loaded first. It changes no log or mark.
     */
    @Nullable
    Effect evaluateOperation(ShardLeader leader, Operation operation) {
        byte[] key = operation.key();
        if (leader.isTableDropped(key)) {
            return new Effect(null, Reason.TABLE_DELETED, null);
        }
        int hash = hashKey(key);
        Item item = findItem(leader, key, hash);
        if (findConflictingMark(leader, operation, hash, item) != null || applyReservation(operation)) {
            return new Effect(null, Reason.CONFLICT, null);
        }
        byte[] value = readsItem(leader, operation) ? getValue(leader, key, item) : null;
        if (value == ShardStore.NOT_CACHED) {
            return null;
        }
        return switch (evaluator.evaluate(operation.program(), value)) {
            case Evaluation.Write write -> new Effect(new ItemChange(key, true, write.newItem()), Reason.NONE, value);
            case Evaluation.Unchanged _ -> new Effect(new ItemChange(key, false, null), Reason.NONE, value);
            case Evaluation.ConditionFailed failed ->
                new Effect(
                        null,
                        TailTokens.canRecordItem(services, failed.oldItem())
                                ? new Reason(Reason.Code.CONDITION_FAILED, failed.oldItem())
                                : Reason.THROTTLED,
                        value);
            case Evaluation.Invalid invalid -> new Effect(null, Reason.createInvalid(invalid.message()), value);
        };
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

    static boolean readsItem(ShardLeader leader, Operation operation) {
        return WritePrograms.readsItem(operation.program()) || leader.hasOpenSnapshot;
    }

    /** Must precede the entry that holds the change of {@code effect}. It appends nothing unless a snapshot is open. */
    void appendBeforeImage(ShardLeader leader, Effect effect) {
        if (!leader.hasOpenSnapshot || effect.change == null || !effect.change.isWrite()) {
            return;
        }
        leader.snapshot.appendBeforeImage(effect.change.key(), effect.oldItem);
        int imageBytes = PayloadSizes.getItemBytes(effect.oldItem);
        if (imageBytes > memory.getSmallWriteBytes()) {
            long index = leader.getTailPosition().index();
            memory.reserveWrite(imageBytes);
            timers.repeatUntil(LeaderLog.CLEANUP_MILLIS, () -> {
                boolean isFinished = !leader.isServing() || leader.isApplied(index);
                if (isFinished) {
                    memory.releaseWrite(imageBytes);
                }
                return isFinished;
            });
        }
    }

    /** Adds a plain write, which the entry at {@code index} installs. */
    void addWrite(ShardLeader leader, ItemChange change, long index) {
        Mark mark = new Mark(0, leader, clock.getNanos());
        addMark(mark, List.of(change), false);
        resolveMark(mark, Resolution.INSTALLED, index);
    }

    /** The checks of an {@code isInherited} vote are shared in any table, since its mode may have changed. */
    void addMark(Mark mark, List<ItemChange> changes, boolean isInherited) {
        ShardLeader leader = mark.leader;
        mark.items = new Item[changes.size()];
        for (int index = 0; index < changes.size(); index++) {
            ItemChange change = changes.get(index);
            mark.reservedBytes += change.key().length + PayloadSizes.getItemBytes(change.value());
            int hash = hashKey(change.key());
            Item earlier = findItem(leader, change.key(), hash);
            boolean isShared = !change.isWrite() && (isInherited || services.conflictModes.isPipelined(change.key()));
            if ((earlier != null && earlier.mark.isPending())
                    || (!isShared && sharedMarks.findHolders(leader, change.key(), hash) != null)) {
                throw Invariants.createViolation("shard=%d has two conflicting marks on one item", leader.shard);
            }
            if (isShared) {
                mark.items[index] = new Item(hash, mark, change, null);
                mark.items[index].shared = true;
                mark.items[index].superseded = true;
                mark.holdsSharedMarks = true;
                sharedMarks.addHolder(mark, change.key(), hash);
                continue;
            }
            if (earlier != null) {
                earlier.superseded = true;
                table.removeEntry(earlier);
            }
            mark.items[index] = new Item(hash, mark, change, earlier == null ? null : earlier.getLatestWrite());
            table.addEntry(mark.items[index]);
            if (change.isWrite()) {
                largeSizes.removeLength(leader, change.key());
            }
        }
        getBudget(mark).addBytes(mark.reservedBytes);
        leader.addMark(mark);
    }

    void resolveMark(Mark mark, Resolution resolution, long index) {
        if (!mark.isPending() || resolution == Resolution.PENDING) {
            throw Invariants.createViolation(
                    "shard=%d cannot change a mark from resolution=%s to %s",
                    mark.leader.shard, mark.resolution, resolution);
        }
        releaseSharedMarks(mark);
        mark.resolution = resolution;
        mark.resolvedIndex = index;
        CollectedReads collectedReads = mark.leader.collectedReads;
        if (collectedReads != null && resolution == Resolution.INSTALLED) {
            for (Item item : mark.items) {
                if (item.change.isWrite()) {
                    collectedReads.recordWrite(item.change.key(), mark);
                }
            }
        }
        mark.resumeReaders();
    }

    /** For a mark whose resolution the store reflects, or whose leader's term has ended. */
    void removeItems(Mark mark) {
        releaseSharedMarks(mark);
        for (Item item : mark.items) {
            if (!item.superseded) {
                table.removeEntry(item);
            }
        }
        mark.items = Mark.NO_ITEMS;
        getBudget(mark).addBytes(-mark.reservedBytes);
        mark.reservedBytes = 0;
        // Readers remain only if the term has ended. They release their memory.
        mark.resumeReaders();
    }

    /** Returns, in no order, the items of {@code range} that a read cannot take from the store alone. */
    public List<Difference> listDifferences(ShardLeader leader, KeyRange range) {
        List<Difference> differences = new ArrayList<>();
        for (int index = 0; index < leader.marks.getElementCount(); index++) {
            for (Item item : leader.marks.getElement(index).items) {
                if (!item.superseded
                        && range.contains(item.change.key())
                        && (item.getWriteMark() != null || item.getLatestWrite() != null)) {
                    differences.add(new Difference(item.change.key(), item.getWriteMark(), item.getLatestWrite()));
                }
            }
        }
        return differences;
    }

    private void releaseSharedMarks(Mark mark) {
        for (int index = 0; mark.holdsSharedMarks && index < mark.items.length; index++) {
            Item item = mark.items[index];
            if (item.shared) {
                sharedMarks.removeHolder(mark, item.change.key(), item.hash);
            }
        }
        mark.holdsSharedMarks = false;
    }

    private int hashKey(byte[] key) {
        return hasher.hashBytesToInt(key);
    }

    private @Nullable Item findItem(ShardLeader leader, byte[] key, int hash) {
        Item item = table.getChain(hash);
        while (item != null
                && !(item.hash == hash && item.mark.leader == leader && Arrays.equals(item.change.key(), key))) {
            item = item.next;
        }
        return item;
    }

    private byte @Nullable [] getValue(ShardLeader leader, byte[] key, @Nullable Item item) {
        ItemChange write = item == null ? null : item.getLatestWrite();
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
