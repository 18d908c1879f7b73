package wold.transaction.read;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.load.Refusal;
import wold.runtime.ByteBudget;
import wold.transaction.participant.Mark;
import wold.transaction.participant.PendingRecord;
import wold.transaction.participant.RecordQueue;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;

/** One read at a shard's leader, from its arrival to its result. */
final class ShardRead {
    final ReadContext context;
    final ShardLeader leader;
    final Caller caller;
    final long startMillis;
    /** Runs at each moment that the read may turn out to be evaluated at. */
    final Runnable onEvaluation;

    final Consumer<Result> onResult;

    private final ReadMemoryQueue memoryQueue;
    private final Request.Selection selection;
    private final boolean isFirstPass;
    private boolean hasYielded;

    /** Only the first pass of a multi-shard read has an {@code onEvaluation}. */
    ShardRead(
            ReadContext context,
            ShardLeader leader,
            Caller caller,
            Request.Selection selection,
            @Nullable Runnable onEvaluation,
            Consumer<Result> onResult) {

        memoryQueue = context.memoryQueue();
        this.context = context;
        this.leader = leader;
        this.caller = caller;
        this.selection = selection;
        this.onEvaluation = onEvaluation == null ? () -> {} : onEvaluation;
        this.onResult = onResult;
        isFirstPass = onEvaluation != null;
        startMillis = context.timers().getNowMillis();
    }

    void refuseRead(Refusal refusal) {
        leader.sendReply(caller, new Result.Refused(refusal));
    }

    void refuseRead(Result.Cause cause) {
        leader.sendReply(caller, new Result.Refused(cause));
    }

    /** Passes on {@code result}, or discards it and runs {@code retry} when there is memory to hold it until its reply. */
    void completeRead(Result result, Runnable retry) {
        if (!delayWithoutMemory(PayloadSizes.getResultBytes(result), retry)) {
            onResult.accept(result);
        }
    }

    /** Returns whether the read must wait for {@code resultBytes}. The sender of a first pass has reserved them. */
    boolean delayWithoutMemory(int resultBytes, Runnable retry) {
        if (isFirstPass || memoryQueue.hasRoom(resultBytes)) {
            return false;
        }
        // The read is refused before its gateway resends it.
        long waitMillis = startMillis
                + context.settings().get().resendMillis() / 2
                - context.timers().getNowMillis();
        memoryQueue.awaitRoom(resultBytes, selection, waitMillis, retry, refusal -> refuseRead(refusal));
        return true;
    }

    /** Runs {@code largeScan} once writes allow it. A first pass does not wait, since that would make its round fail more often. */
    void yieldToWrites(Runnable largeScan) {
        if (isFirstPass || hasYielded) {
            largeScan.run();
            return;
        }
        hasYielded = true;
        // The wait ends before the gateway resends the read.
        long maxWaitMillis = startMillis
                + context.settings().get().resendMillis() / 2
                - context.timers().getNowMillis();
        context.loadControl().getBackgroundQueue().submitRequest(maxWaitMillis, refusal -> {
            if (refusal == null) {
                largeScan.run();
            } else {
                refuseRead(refusal);
            }
        });
    }

    /** Returns whether the read must include the result of an unresolved record. If so, {@code retry} runs after that, or the read is refused. */
    boolean awaitRecord(Runnable retry) {
        PendingRecord pending = RecordQueue.findDisclosed(leader, selection);
        if (pending != null) {
            awaitCharged(0, pending::addListener, retry);
        }
        return pending != null;
    }

    /** Charges the read until {@code mark} is resolved. */
    void awaitMark(Mark mark, Runnable retry) {
        awaitCharged(0, mark::addReader, retry);
    }

    /** Charges the read and {@code heldBytes} until the event for which {@code addListener} registers. */
    void awaitCharged(int heldBytes, Consumer<Runnable> addListener, Runnable retry) {
        int byteCount = heldBytes + ShardReader.getWaitingBytes(selection);
        ByteBudget budget = context.memory().getReadBudget(byteCount);
        Refusal refusal = context.policy().checkMarkWait(budget);
        if (refusal != null) {
            refuseRead(refusal);
            return;
        }
        budget.addBytes(byteCount);
        addListener.accept(() -> {
            budget.addBytes(-byteCount);
            retry.run();
        });
    }

    /** Also refuses a read whose keys a split has taken since its arrival. */
    boolean hasExpired() {
        if (!leader.ownsSelection(selection)) {
            leader.refuseForeignRequest(caller);
            return true;
        }
        return !leader.isServing() || context.timers().getNowMillis() > caller.deadlineMillis();
    }

    boolean hasWaited() {
        return context.timers().getNowMillis() - startMillis
                >= context.settings().get().markWaitMillis();
    }
}
