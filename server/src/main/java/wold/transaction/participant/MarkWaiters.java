package wold.transaction.participant;

import java.util.List;
import java.util.function.Consumer;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.support.RequestMemory;

/** Postpones the writers that must not be rejected by a mark: those of a non-unique index entry, and a plain write behind another. */
public final class MarkWaiters {
    private static final int POLL_MILLIS = 15;

    private final LoopContext context;
    private final TimerWheel timers;
    private final Admission admission;
    private final RequestMemory memory;

    public MarkWaiters(LoopContext context, TimerWheel timers, Admission admission, RequestMemory memory) {
        this.context = context;
        this.timers = timers;
        this.admission = admission;
        this.memory = memory;
    }

    /** Runs {@code retry} once {@code mark} rejects no writer, or the term has ended. Returns false instead if there is no memory. */
    boolean awaitMark(Mark mark, List<Operation> operations, Runnable retry) {
        // A last agent's install rejects writers until it has committed.
        return postponeWriter(operations, retry, mark.isPending() ? mark::addReader : this::scheduleRetry);
    }

    /** Like {@link #awaitMark}, until {@code pending} is resolved. */
    boolean awaitRecord(PendingRecord pending, List<Operation> operations, Runnable retry) {
        return postponeWriter(operations, retry, pending::addListener);
    }

    /** Like {@link #awaitMark}, for a fixed interval. */
    boolean awaitInterval(List<Operation> operations, Runnable retry) {
        return postponeWriter(operations, retry, this::scheduleRetry);
    }

    private void scheduleRetry(Runnable retry) {
        timers.scheduleTask(POLL_MILLIS, retry);
    }

    private boolean postponeWriter(List<Operation> operations, Runnable retry, Consumer<Runnable> schedule) {
        int requestBytes = PayloadSizes.getOperationBytes(operations);
        if (admission.checkVoteMemory(memory.getWriteBudget(requestBytes)) != null) {
            return false;
        }
        memory.reserveWrite(requestBytes);
        schedule.accept(() -> context.executor().execute(() -> {
            memory.releaseWrite(requestBytes);
            retry.run();
        }));
        return true;
    }
}
