package wold.transaction.split;

import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import wold.ledger.TokenLedger;
import wold.runtime.LoopContext;
import wold.runtime.ShardStore;
import wold.time.TimerWheel;
import wold.transaction.client.RequestRouter;
import wold.transaction.loop.Admission;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;

/** The components of one loop that both sides of a split use. */
public record SplitContext(
        LoopContext loop,
        TimerWheel timers,
        Admission admission,
        RequestRouter requests,
        Function<ShardStore, TokenLedger> createLedger) {
    static final int RETRY_DELAY_MILLIS = 100;

    /** Repeats {@code request} until {@code child} has executed it, as long as {@code isRunning} is true. */
    void sendToChild(int child, Request request, BooleanSupplier isRunning, Consumer<Result> callback) {
        requests.sendRequest(child, request, result -> {
            if (!(result instanceof Result.Imported || result instanceof Result.Committed)) {
                timers.scheduleTask(RETRY_DELAY_MILLIS, () -> {
                    if (isRunning.getAsBoolean()) {
                        sendToChild(child, request, isRunning, callback);
                    }
                });
            } else if (isRunning.getAsBoolean()) {
                callback.accept(result);
            }
        });
    }
}
