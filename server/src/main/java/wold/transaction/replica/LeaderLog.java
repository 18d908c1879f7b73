package wold.transaction.replica;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.Replica;
import wold.routing.Router;
import wold.runtime.ByteBudget;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.time.ClusterClock;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.packing.EntryPacker;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.CommandCodec;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Result;
import wold.transaction.support.RequestMemory;

/** A serving leader's log for one term: appends commands, and delays actions and replies until the tail commits. */
public abstract class LeaderLog {
    /** Long enough for most entries to be committed and applied, so that one timer visit cleans up after them. */
    public static final int CLEANUP_MILLIS = 200;

    /** An element of a queue in index order. */
    private static final class Waiter {
        final long index;
        final long confirmationRound;
        final @Nullable Caller caller;
        final Runnable action;

        @Nullable
        Waiter next;
        /** The charge for the result that {@code action} sends. */
        int resultBytes;

        Waiter(long index, long confirmationRound, @Nullable Caller caller, Runnable action) {
            this.index = index;
            this.confirmationRound = confirmationRound;
            this.caller = caller;
            this.action = action;
        }
    }

    /** A larger result is not sent twice, so it gets no notice. */
    private static final int MAX_NOTICE_ITEM_BYTES = 64 * 1024;

    public final int shard;
    public final long term;
    public LeaderObserver observer = LeaderObserver.NONE;
    private final Replica replica;
    private final LoopContext context;
    private final Router router;
    private final Admission admission;
    private final RequestMemory memory;
    private final MessageSender sender;
    private final ClusterClock clusterClock;
    private final long clockOriginMillis;
    private final long startSynchronizedNanos;
    private final long startNanos;
    private @Nullable Waiter firstCommitWaiter;
    private @Nullable Waiter lastCommitWaiter;
    /** Null while empty, as it nearly always is. */
    private @Nullable ArrayDeque<Waiter> confirmationWaiters;

    /** The lowest index that any waiter needs, so that progress short of it reads no waiter. */
    private long firstAwaitedIndex = Long.MAX_VALUE;

    private final EntryPacker packer = new EntryPacker();
    private @Nullable ByteWriter openVote;
    private boolean serving = true;

    LeaderLog(
            Replica replica,
            LoopContext context,
            Router router,
            Admission admission,
            RequestMemory memory,
            MessageSender sender,
            ClusterClock clusterClock,
            long shardClockMillis) {
        this.context = context;
        this.router = router;
        this.admission = admission;
        this.memory = memory;
        this.sender = sender;
        this.replica = replica;
        shard = replica.getShard();
        term = replica.getTerm();
        this.clusterClock = clusterClock;
        clockOriginMillis = shardClockMillis;
        startSynchronizedNanos = clusterClock.getSynchronizedNanos();
        startNanos = context.clock().getNanos();
    }

    /** Timers and storage callbacks outlive the term, so they check this first. */
    public boolean isServing() {
        return serving;
    }

    public boolean isAcceptingWork() {
        return replica.isAcceptingWork();
    }

    public boolean lacksSpace(List<Operation> operations) {
        return admission.lacksSpace(replica, operations);
    }

    /** Returns whether deletions are refused too. */
    boolean lacksReserve() {
        return admission.lacksReserve(replica);
    }

    /**
     * Returns the shard's clock. It stood still between the previous leader's last entry and this term. It also stands still until
     * cluster time is synchronized, because the ledger must not age by time that a later leader's cluster time omits.
     */
    public long getClockMillis() {
        return clockOriginMillis + (clusterClock.getSynchronizedNanos() - startSynchronizedNanos) / 1_000_000;
    }

    /** Returns cluster time as of the last tick of {@code timers}. */
    public long getClusterMillis(TimerWheel timers) {
        return timers.getNowMillis() + clusterClock.getOffsetMillis();
    }

    /** Returns whether this term began at or after the cluster time whose low bits are {@code millis}, which must be within 24 days. */
    public boolean hasBegunAfter(int millis, TimerWheel timers) {
        return (int) getClusterMillis(timers) - millis >= timers.getNowMillis() - startNanos / 1_000_000;
    }

    /** Returns the monotonic time since this term began. */
    public long getTermMillis() {
        return (context.clock().getNanos() - startNanos) / 1_000_000;
    }

    public long appendCommand(Command command, boolean urgent) {
        packer.writeCommand(replica.getLastIndex() + 1, command, isVersion6Active(), replica.beginEntry());
        long index = replica.endEntry(urgent);
        observer.onCommand(index, command);
        return index;
    }

    public abstract boolean isVersion6Active();

    void appendPeriodicCommand(Command command) {
        CommandCodec.writeCommand(replica.beginEntry(), command);
        replica.endPeriodicEntry();
        observer.onCommand(replica.getLastIndex(), command);
    }

    /** Starts a yes vote. The caller writes its changes, and then calls {@link #endVote}. */
    public ByteWriter beginYesVote(Position attempt, long timestamp, int recordCount, List<Integer> writeUnits) {
        openVote = replica.beginEntry();
        return CommandCodec.writeVoteHeader(openVote, attempt, List.of(), timestamp, recordCount, writeUnits);
    }

    public long endVote() {
        if (isVersion6Active()) {
            packer.packYesVote(replica.getLastIndex() + 1, Objects.requireNonNull(openVote));
        }
        return replica.endEntry(true);
    }

    ByteReader readUnappliedCommand(long index) {
        return replica.readCommand(index);
    }

    public void queueAppendPrefetch() {
        replica.queueAppendPrefetch();
    }

    public Position getPosition(long index) {
        return new Position(shard, term, index);
    }

    public Position getTailPosition() {
        return getPosition(replica.getLastIndex());
    }

    public boolean isCommitted(long index) {
        return index <= replica.getCommitIndex();
    }

    public boolean isApplied(long index) {
        return index <= replica.getAppliedIndex();
    }

    /** Runs {@code action} once every entry appended so far has committed, unless the term ends first. */
    public void awaitCommit(Runnable action) {
        addWaiter(new Waiter(replica.getLastIndex(), 0, null, action));
    }

    /** Runs {@code action} once the entry at {@code index} has committed, unless the term ends first. */
    public void awaitCommit(long index, Runnable action) {
        if (isCommitted(index)) {
            action.run();
            return;
        }
        // Waiters of later entries may be queued already, and this one must not wait for those.
        Waiter waiter = new Waiter(index, 0, null, action);
        firstAwaitedIndex = Math.min(firstAwaitedIndex, index);
        Waiter previous = null;
        waiter.next = firstCommitWaiter;
        while (waiter.next != null && waiter.next.index <= index) {
            previous = waiter.next;
            waiter.next = previous.next;
        }
        if (previous == null) {
            firstCommitWaiter = waiter;
        } else {
            previous.next = waiter;
        }
        if (waiter.next == null) {
            lastCommitWaiter = waiter;
        }
    }

    /** Like {@link #awaitCommit(Runnable)}, and also waits for a majority to confirm the term. */
    public void awaitConfirmation(Runnable action) {
        replica.expediteEntries();
        addWaiter(new Waiter(replica.getLastIndex(), replica.requestConfirmation(), null, action));
    }

    /** Sends a result that depends on the tail. */
    public void replyAfterCommit(Caller caller, Result result) {
        replyLater(caller, result, false);
    }

    /** Sends a result that depends on the tail and on this leader being the current one. */
    public void replyAfterConfirmation(Caller caller, Result result) {
        replyLater(caller, result, true);
    }

    public void sendReply(Caller caller, Result result) {
        sender.sendMessage(caller.nodeId(), caller.loopIndex(), new Message.Reply(caller.requestId(), result));
    }

    public boolean isQuorumLogSpaceLow() {
        return replica.isQuorumLogSpaceLow();
    }

    /** Returns whether the caller's own site can learn of a commit before a reply from here reaches it. */
    public boolean canUseNotice(Caller caller) {
        return !router.isInOwnSite(caller.nodeId()) && replica.formsMajorityWithLeader();
    }

    public void sendNotice(Caller caller, Result result, List<Position> positions, boolean confirmsTerm) {
        sender.sendMessage(
                caller.nodeId(),
                caller.loopIndex(),
                new Message.Notice(caller.requestId(), result, positions, confirmsTerm));
    }

    public void requestRetry(Caller caller, boolean mayHaveStarted) {
        int leaderId = serving ? context.nodeId() : PeerStatus.NO_NODE;
        sender.sendMessage(
                caller.nodeId(),
                caller.loopIndex(),
                new Message.Retry(caller.requestId(), caller.sendCount(), leaderId, mayHaveStarted));
    }

    public void runDueWaiters() {
        if (!isCommitted(firstAwaitedIndex)) {
            return;
        }
        for (Waiter waiter = firstCommitWaiter;
                waiter != null && isCommitted(waiter.index);
                waiter = firstCommitWaiter) {
            firstCommitWaiter = waiter.next;
            waiter.next = null;
            runWaiter(waiter);
        }
        while (confirmationWaiters != null && isDue(confirmationWaiters.getFirst())) {
            Waiter waiter = confirmationWaiters.removeFirst();
            if (confirmationWaiters.isEmpty()) {
                confirmationWaiters = null;
            }
            runWaiter(waiter);
        }
        firstAwaitedIndex = Math.min(
                firstCommitWaiter == null ? Long.MAX_VALUE : firstCommitWaiter.index,
                confirmationWaiters == null ? Long.MAX_VALUE : confirmationWaiters.getFirst().index);
    }

    public void stopServing() {
        serving = false;
        for (; firstCommitWaiter != null; firstCommitWaiter = firstCommitWaiter.next) {
            discardWaiter(firstCommitWaiter);
        }
        if (confirmationWaiters != null) {
            confirmationWaiters.forEach(this::discardWaiter);
        }
    }

    private void discardWaiter(Waiter waiter) {
        if (waiter.caller != null) {
            getBudget(waiter).addBytes(-waiter.resultBytes);
            requestRetry(waiter.caller, true);
        }
    }

    private void replyLater(Caller caller, Result result, boolean confirmsTerm) {
        long index = replica.getLastIndex();
        replica.expediteEntries();
        int resultBytes = PayloadSizes.getResultBytes(result);
        if (canUseNotice(caller) && resultBytes <= MAX_NOTICE_ITEM_BYTES) {
            sendNotice(caller, result, List.of(getPosition(index)), confirmsTerm);
        }
        var waiter = new Waiter(
                index, confirmsTerm ? replica.requestConfirmation() : 0, caller, () -> sendReply(caller, result));
        waiter.resultBytes = resultBytes;
        getBudget(waiter).addBytes(resultBytes);
        addWaiter(waiter);
    }

    private void addWaiter(Waiter waiter) {
        if (isDue(waiter)) {
            runWaiter(waiter);
            return;
        }
        firstAwaitedIndex = Math.min(firstAwaitedIndex, waiter.index);
        if (waiter.confirmationRound > 0) {
            if (confirmationWaiters == null) {
                confirmationWaiters = new ArrayDeque<>(2);
            }
            confirmationWaiters.add(waiter);
        } else {
            if (firstCommitWaiter == null || lastCommitWaiter == null) {
                firstCommitWaiter = waiter;
            } else {
                lastCommitWaiter.next = waiter;
            }
            lastCommitWaiter = waiter;
        }
    }

    private boolean isDue(Waiter waiter) {
        return isCommitted(waiter.index)
                && (waiter.confirmationRound == 0 || waiter.confirmationRound <= replica.getConfirmedRound());
    }

    private void runWaiter(Waiter waiter) {
        if (waiter.resultBytes > 0) {
            getBudget(waiter).addBytes(-waiter.resultBytes);
        }
        waiter.action.run();
    }

    private ByteBudget getBudget(Waiter waiter) {
        return waiter.confirmationRound > 0
                ? memory.getReadBudget(waiter.resultBytes)
                : memory.getWriteBudget(waiter.resultBytes);
    }
}
