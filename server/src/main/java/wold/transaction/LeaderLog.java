package wold.transaction;

import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.raft.Replica;
import wold.runtime.PeerStatus;

/** A serving leader's log for one term: appends commands, and delays actions and replies until the tail commits. */
final class LeaderLog {
    private record Waiter(
            long index, long confirmationRound, @Nullable Caller caller, Runnable action) {}

    /** A larger result is not sent twice, so it gets no notice. */
    private static final int MAX_NOTICE_ITEM_BYTES = 64 * 1024;

    final int shard;
    final long term;
    private final Replica replica;
    private final LoopServices services;
    private final long clockOriginMillis;
    private final long startNanos;
    private final ArrayDeque<Waiter> commitWaiters = new ArrayDeque<>();
    private final ArrayDeque<Waiter> confirmationWaiters = new ArrayDeque<>();
    private final ArrayDeque<Waiter> applyWaiters = new ArrayDeque<>();
    private boolean serving = true;

    LeaderLog(Replica replica, LoopServices services, long shardClockMillis) {
        this.replica = replica;
        this.services = services;
        shard = replica.getShard();
        term = replica.getTerm();
        clockOriginMillis = shardClockMillis;
        startNanos = services.context.clock().getNanos();
    }

    /** Timers and storage callbacks outlive the term, so they check this first. */
    boolean isServing() {
        return serving;
    }

    boolean isAcceptingWork() {
        return replica.isAcceptingWork();
    }

    /** Returns the shard's clock. It stood still between the previous leader's last entry and this term. */
    long getClockMillis() {
        return clockOriginMillis + (services.context.clock().getNanos() - startNanos) / 1_000_000;
    }

    long appendCommand(Command command, boolean urgent) {
        CommandCodec.writeCommand(replica.beginEntry(), command);
        return replica.endEntry(urgent);
    }

    Position getPosition(long index) {
        return new Position(shard, term, index);
    }

    Position getTailPosition() {
        return getPosition(replica.getLastIndex());
    }

    boolean isCommitted(long index) {
        return index <= replica.getCommitIndex();
    }

    /** Runs {@code action} once every entry appended so far has committed, unless the term ends first. */
    void awaitCommit(Runnable action) {
        addWaiter(commitWaiters, new Waiter(replica.getLastIndex(), 0, null, action));
    }

    /** Like {@link #awaitCommit}, but waits until the entries are in the applied state, up to one batch interval later. */
    void awaitApply(Runnable action) {
        if (replica.getAppliedIndex() == replica.getLastIndex()) {
            action.run();
        } else {
            applyWaiters.add(new Waiter(replica.getLastIndex(), 0, null, action));
        }
    }

    /** Like {@link #awaitApply}, for an action that a caller waits for. */
    void awaitExpeditedApply(Runnable action) {
        replica.expediteEntries();
        replica.expediteApply();
        awaitApply(action);
    }

    /** Like {@link #awaitCommit}, and also waits for a majority to confirm the term. */
    void awaitConfirmation(Runnable action) {
        addWaiter(confirmationWaiters, new Waiter(replica.getLastIndex(), replica.requestConfirmation(), null, action));
    }

    /** Sends a result that rests on the tail. */
    void replyAfterCommit(Caller caller, Result result) {
        replyLater(caller, result, false);
    }

    /** Sends a result that rests on the tail and on this leader being the current one. */
    void replyAfterConfirmation(Caller caller, Result result) {
        replyLater(caller, result, true);
    }

    void reply(Caller caller, Result result) {
        services.sendMessage(caller.nodeId(), caller.loopIndex(), new Message.Reply(caller.requestId(), result));
    }

    /** Returns whether the caller's own site can learn of a commit before a reply from here reaches it. */
    boolean canUseNotice(Caller caller) {
        return ProtocolSteps.SITE_REPLIES
                && !services.router.isInOwnSite(caller.nodeId())
                && replica.formsMajorityWithLeader();
    }

    void sendNotice(Caller caller, Result result, List<Position> positions, boolean confirmsTerm) {
        services.sendMessage(
                caller.nodeId(),
                caller.loopIndex(),
                new Message.Notice(caller.requestId(), result, positions, confirmsTerm));
    }

    void requestRetry(Caller caller, boolean mayHaveStarted) {
        int leaderId = serving ? services.context.nodeId() : PeerStatus.NO_NODE;
        services.sendMessage(
                caller.nodeId(),
                caller.loopIndex(),
                new Message.Retry(caller.requestId(), caller.sendCount(), leaderId, mayHaveStarted));
    }

    void runDueWaiters() {
        runDueWaiters(commitWaiters);
        runDueWaiters(confirmationWaiters);
    }

    void runApplyWaiters() {
        while (!applyWaiters.isEmpty() && applyWaiters.getFirst().index <= replica.getAppliedIndex()) {
            applyWaiters.removeFirst().action.run();
        }
    }

    void stopServing() {
        serving = false;
        applyWaiters.clear();
        for (ArrayDeque<Waiter> waiters : List.of(commitWaiters, confirmationWaiters)) {
            for (Waiter waiter : waiters) {
                if (waiter.caller != null) {
                    requestRetry(waiter.caller, true);
                }
            }
            waiters.clear();
        }
    }

    private void replyLater(Caller caller, Result result, boolean confirmsTerm) {
        long index = replica.getLastIndex();
        replica.expediteEntries();
        if (canUseNotice(caller) && getItemBytes(result) <= MAX_NOTICE_ITEM_BYTES) {
            sendNotice(caller, result, List.of(getPosition(index)), confirmsTerm);
        }
        addWaiter(
                confirmsTerm ? confirmationWaiters : commitWaiters,
                new Waiter(
                        index, confirmsTerm ? replica.requestConfirmation() : 0, caller, () -> reply(caller, result)));
    }

    private void addWaiter(ArrayDeque<Waiter> waiters, Waiter waiter) {
        if (isDue(waiter)) {
            waiter.action.run();
        } else {
            waiters.add(waiter);
        }
    }

    private void runDueWaiters(ArrayDeque<Waiter> waiters) {
        while (!waiters.isEmpty() && isDue(waiters.getFirst())) {
            waiters.removeFirst().action.run();
        }
    }

    private boolean isDue(Waiter waiter) {
        return isCommitted(waiter.index) && waiter.confirmationRound <= replica.getConfirmedRound();
    }

    private static long getItemBytes(Result result) {
        long bytes = 0;
        if (result instanceof Result.Page page) {
            for (var row : page.rows()) {
                bytes += row.value().length;
            }
        } else if (result instanceof Result.Items items) {
            for (int index = 0; index < items.items().size(); index++) {
                byte[] item = items.items().get(index);
                bytes += item == null ? 0 : item.length;
            }
        }
        return bytes;
    }
}
