package wold.transaction.read;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import wold.time.TimerWheel;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** The memory of one multi-shard read, from before it requests items until {@link #finishRead}. */
final class ReadReservation {
    private final TimerWheel timers;
    private final RequestMemory memory;
    private final ReadMemoryQueue queue;
    private final Request.Selection selection;
    private final Consumer<Result> callback;
    /** The read is refused before its gateway resends it, which is after half of the request timeout. */
    private final long waitEndMillis;

    private long reservedBytes;

    ReadReservation(
            TimerWheel timers,
            RequestMemory memory,
            Supplier<TransactionSettings> settings,
            ReadMemoryQueue queue,
            Request.Selection selection,
            Consumer<Result> callback) {
        this.timers = timers;
        this.memory = memory;
        this.queue = queue;
        this.selection = selection;
        this.callback = callback;
        waitEndMillis = timers.getNowMillis() + settings.get().requestTimeoutMillis() / 3;
    }

    /** Releases the reservation, and runs {@code onReserved} with a new one of {@code byteCount}, or refuses the read. */
    void reserveBytes(long byteCount, Runnable onReserved) {
        setBytes(0);
        queue.awaitRoom(
                byteCount,
                selection,
                waitEndMillis - timers.getNowMillis(),
                () -> {
                    setBytes(byteCount);
                    onReserved.run();
                },
                refusal -> finishRead(new Result.Refused(refusal)));
    }

    /** Replaces the reservation by the actual size of the results of {@code parts}. */
    void chargeResults(List<ReadRound.Part> parts) {
        setBytes(PayloadSizes.getSelectionBytes(selection)
                + parts.stream()
                        .mapToLong(part -> PayloadSizes.getResultBytes(part.result))
                        .sum());
    }

    void finishRead(Result result) {
        setBytes(0);
        callback.accept(result);
    }

    private void setBytes(long byteCount) {
        memory.getReadBudget(reservedBytes).addBytes(-reservedBytes);
        memory.getReadBudget(byteCount).addBytes(byteCount);
        reservedBytes = byteCount;
    }
}
