package wold.simulation;

import static wold.simulation.Scheduler.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import wold.transaction.protocol.Result;

/** Clients that repeat a purchase or an atomic read, and record each result. */
public final class ClosedLoopCalls {
    public final List<Call> writes = new ArrayList<>();
    public final List<Call> reads = new ArrayList<>();
    public boolean running = true;

    private final Scenario scenario;
    private final Scheduler scheduler;

    public record Call(Result result, long latencyMillis) {}

    public ClosedLoopCalls(Scenario scenario) {
        this.scenario = scenario;
        scheduler = scenario.scheduler;
    }

    /** The delay exceeds the time for which an account's mark can outlive the reply. */
    public void schedulePurchase(String account, String counter) {
        scheduleCall(
                scheduler.random.nextLong(50, 100) * MILLISECOND,
                writes,
                (loop, callback) ->
                        scenario.client.sendWrite(loop, scenario.createTransaction(account, counter), callback),
                () -> schedulePurchase(account, counter));
    }

    public void scheduleRead(List<String> keys) {
        scheduleCall(
                scheduler.random.nextLong(20 * MILLISECOND),
                reads,
                (loop, callback) -> scenario.client.readItems(loop, keys, false, callback),
                () -> scheduleRead(keys));
    }

    private void scheduleCall(
            long delayNanos,
            List<Call> calls,
            BiConsumer<SimulatedLoop, Consumer<Result>> send,
            Runnable scheduleNext) {
        scenario.cluster.connectClient(delayNanos, SimulatedCluster.ANY_MACHINE, loop -> {
            long startNanos = scheduler.getNanos();
            send.accept(loop, result -> {
                calls.add(new Call(result, (scheduler.getNanos() - startNanos) / MILLISECOND));
                if (running) {
                    scheduleNext.run();
                }
            });
        });
    }
}
