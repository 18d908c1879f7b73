package wold.tools.bench.driver;

import io.netty.channel.EventLoop;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import wold.tools.bench.BenchException;
import wold.tools.bench.Generator;
import wold.tools.bench.audit.Audit;
import wold.tools.bench.http.ClientSettings;
import wold.tools.bench.http.LoopClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Interval;
import wold.tools.bench.report.Measurements;
import wold.tools.bench.workload.TransactionFactory;

/** One generator's load, spread over its event loops. The thread that creates it controls it. */
public final class LoadRun implements AutoCloseable {
    private final List<LoopDriver> drivers = new ArrayList<>();
    private final List<Future<?>> tickers = new ArrayList<>();

    /** Where a generator's load comes from: its loops, the indexes of its sites, and its position in the run. */
    public record Source(List<EventLoop> loops, ClientSettings settings, int[] sites, Generator generator) {}

    /** Starts the warm-up at {@code startNanos}, which is in the future. */
    public LoadRun(Source source, LoadPlan plan, int runTag, long startNanos) {
        var factory = new TransactionFactory(plan.dataset(), plan.mix(), runTag);
        int loopCount = source.loops().size();
        double ratePerSecond =
                (double) plan.schedule().ratePerSecond() / source.generator().count() / loopCount;
        long clientCount = source.generator().countOwned(plan.closedLoopClientCount());
        for (int index = 0; index < loopCount; index++) {
            var client = new LoopClient(
                    source.loops().get(index), source.settings(), plan.policy().requestTimeoutMillis());
            int loopClientCount = (int) new Generator(index, loopCount).countOwned(clientCount);
            var share =
                    new LoopDriver.Share(ratePerSecond, loopClientCount, source.sites(), new SecureRandom().nextLong());
            var driver = new LoopDriver(client, plan, factory, share, startNanos);
            drivers.add(driver);
            tickers.add(driver.start());
        }
    }

    /** Describes the transactions that ended between two times after the start of the warm-up. */
    public String describeProgress(long startMillis, long endMillis) {
        var sum = new Interval();
        String lastError = "";
        for (LoopDriver driver : drivers) {
            if (driver.drained.isCompletedExceptionally()) {
                throw new BenchException("the load generator failed", driver.drained.exceptionNow());
            }
            String error = CompletableFuture.supplyAsync(
                            () -> {
                                sum.merge(
                                        driver.getMeasurements(true).timeline().sumIntervals(startMillis, endMillis));
                                Reply reply = driver.takeLastError();
                                return reply == null ? "" : " (%.200s)".formatted(reply.describe());
                            },
                            driver.client.getLoop())
                    .join();
            lastError = error.isEmpty() ? lastError : error;
        }
        return "%d/s, p50 %d ms, p99 %d ms, %d failed, %d errors%s"
                .formatted(
                        1000 * sum.goodCount / (endMillis - startMillis),
                        sum.latencyMillis.getValueAtPercentile(50),
                        sum.latencyMillis.getValueAtPercentile(99),
                        sum.failureCount,
                        sum.errorCount,
                        lastError);
    }

    /** Waits until every token's outcome is known, then adds what the clients observed to the arguments. */
    public void collectResults(int timeoutSeconds, Measurements measurements, Audit audit) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
        for (LoopDriver driver : drivers) {
            try {
                if (!driver.drained
                        .completeOnTimeout(false, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
                        .join()) {
                    throw new BenchException(
                            "some outcomes are still unknown %d s after the last arrival, so no audit is possible"
                                    .formatted(timeoutSeconds));
                }
            } catch (CompletionException e) {
                throw new BenchException("the load generator failed", e);
            }
            measurements.merge(driver.getMeasurements(true));
            audit.merge(driver.audit);
        }
    }

    @Override
    public void close() {
        tickers.forEach(ticker -> ticker.cancel(false));
        drivers.forEach(driver -> driver.client.close());
    }
}
