package wold.transaction.read;

import java.util.List;
import java.util.function.Consumer;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/** The memory of one multi-shard read, from before it requests items until {@link #finishRead}. */
final class ReadReservation {
    private final LoopServices services;
    private final ReadMemoryQueue queue;
    private final Request.Selection selection;
    private final Consumer<Result> callback;
    /** The read is refused before its gateway resends it, which is after half of the request timeout. */
    private final long waitEndMillis;

    private long reservedBytes;

    ReadReservation(
            LoopServices services, ReadMemoryQueue queue, Request.Selection selection, Consumer<Result> callback) {
        this.services = services;
        this.queue = queue;
        this.selection = selection;
        this.callback = callback;
        waitEndMillis = services.timers.getNowMillis() + services.settings.requestTimeoutMillis() / 3;
    }

    /** Releases the reservation, and runs {@code onReserved} with a new one of {@code byteCount}, or refuses the read. */
    void reserveBytes(long byteCount, Runnable onReserved) {
        setBytes(0);
        queue.awaitRoom(
                byteCount,
                selection,
                waitEndMillis - services.timers.getNowMillis(),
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
        services.memory.getReadBudget(reservedBytes).addBytes(-reservedBytes);
        services.memory.getReadBudget(byteCount).addBytes(byteCount);
        reservedBytes = byteCount;
    }
}
