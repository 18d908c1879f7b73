package wold.tools.bench.driver;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.AsciiString;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wold.client.RetryPolicy;
import wold.gateway.api.RequestDigests;
import wold.tools.bench.audit.Audit;
import wold.tools.bench.http.LoopClient;
import wold.tools.bench.http.Reply;
import wold.tools.bench.report.Interval;
import wold.tools.bench.report.Measurements;
import wold.tools.bench.workload.RequestWriter;
import wold.tools.bench.workload.TransactionFactory;

/** Generates one event loop's share of the arrivals. That loop owns all of its state until {@link #drained} is done. */
final class LoopDriver {
    private static final int TRANSACTIONS_PER_READ = 10;

    /** A loop that has fallen behind still reads its sockets between ticks. */
    private static final int MAX_ARRIVALS_PER_TICK = 1000;

    /** Bounds memory when the cluster is down. */
    private static final int MAX_PENDING_STEPS = 500_000;

    private static final long LAGGING_NANOS = MILLISECONDS.toNanos(50);

    /** A saturated loop drops later arrivals, as failures. Otherwise its lag would grow until nothing was in time. */
    private static final long MAX_LAG_NANOS = MILLISECONDS.toNanos(500);

    final RetryPolicy policy;
    final ClientKind clientKind;
    final RandomGenerator random;
    final RequestWriter writer;
    final RequestDigests digests = new RequestDigests();
    final Audit audit = Audit.createEmpty();
    final LoopClient client;
    final SettlementQueue settlements;

    /** Completes after the last arrival, once no request, retry, duplicate or settlement remains. */
    final CompletableFuture<Boolean> drained = new CompletableFuture<>();

    private final LoadPlan plan;
    private final TransactionFactory factory;
    private final Share share;
    private final long startNanos;
    private final Measurements measurements;
    private final Measurements warmupMeasurements;
    private final PriorityQueue<DelayedStep> delayedSteps =
            new PriorityQueue<>(Comparator.comparingLong(DelayedStep::dueNanos));
    private long nextArrivalNanos;
    private boolean lagging;
    private int pendingStepCount;
    private int busyClientCount;
    private @Nullable Reply lastError;

    /** One loop's part of the load: its rate or its closed-loop clients, and the sites where they arrive. */
    record Share(double ratePerSecond, int clientCount, int[] sites, long randomSeed) {}

    private record DelayedStep(long dueNanos, Runnable step) {}

    LoopDriver(LoopClient client, LoadPlan plan, TransactionFactory factory, Share share, long startNanos) {
        this.client = client;
        this.plan = plan;
        this.factory = factory;
        this.share = share;
        this.startNanos = startNanos;
        random = new SplittableRandom(share.randomSeed());
        settlements = new SettlementQueue(share.ratePerSecond());
        policy = plan.policy();
        clientKind = plan.clientKind();
        writer = new RequestWriter(plan.dataset());
        measurements = Measurements.createEmpty(client.getSiteCount());
        warmupMeasurements = Measurements.createEmpty(client.getSiteCount());
        nextArrivalNanos = startNanos;
    }

    /** Returns the periodic task, which the caller cancels. */
    Future<?> start() {
        advanceArrival();
        return client.getLoop()
                .scheduleAtFixedRate(
                        () -> runStep(this::tick),
                        NANOSECONDS.toMicros(Math.max(startNanos - System.nanoTime(), 0)),
                        plan.tickMicros(),
                        MICROSECONDS);
    }

    private void tick() {
        long nowNanos = System.nanoTime();
        long endNanos = startNanos + MILLISECONDS.toNanos(plan.schedule().getEndMillis());
        runDueSteps(nowNanos);
        settlements.startSettlements(nowNanos, nowNanos >= endNanos);
        if (plan.closedLoopClientCount() > 0) {
            nextArrivalNanos = nowNanos;
            double clientCount = share.clientCount() * plan.schedule().getLoadFactor((double) toRunMillis(nowNanos));
            for (int count = 0;
                    count < share.clientCount() && busyClientCount < clientCount && nowNanos < endNanos;
                    count++) {
                startTransaction(nowNanos, nowNanos);
            }
        } else {
            long dueNanos = Math.min(nowNanos, endNanos - 1);
            lagging = dueNanos - nextArrivalNanos > LAGGING_NANOS;
            int sendLimit = pendingStepCount + MAX_ARRIVALS_PER_TICK;
            // Dropped arrivals do not count toward the limit, so a loop that has fallen behind catches up.
            while (pendingStepCount < sendLimit && nextArrivalNanos <= dueNanos) {
                startTransaction(nextArrivalNanos, nowNanos);
                if (random.nextInt(TRANSACTIONS_PER_READ) == 0) {
                    startCall(new ReadCall(this, drawSite(), nextArrivalNanos, factory.drawMember(random)));
                }
                if (random.nextDouble() < plan.statementProbability()) {
                    startCall(new StatementCall(
                            this, drawSite(), nextArrivalNanos, plan.dataset(), factory.drawMember(random)));
                }
                advanceArrival();
            }
        }
        if (nowNanos >= endNanos && nextArrivalNanos >= endNanos && pendingStepCount == 0) {
            drained.complete(true);
        }
    }

    /** Thinning: candidates at the schedule's highest rate are kept with the probability that the load factor gives. */
    private void advanceArrival() {
        double peakFactor = plan.schedule().getPeakFactor();
        do {
            nextArrivalNanos += (long) (random.nextExponential() * 1e9 / (share.ratePerSecond() * peakFactor));
        } while (random.nextDouble(peakFactor) >= plan.schedule().getLoadFactor((nextArrivalNanos - startNanos) / 1e6));
    }

    private void startTransaction(long arrivalNanos, long nowNanos) {
        getMeasurements(isMeasured(arrivalNanos))
                .schedulingLagMicros()
                .recordValue(NANOSECONDS.toMicros(nowNanos - arrivalNanos));
        busyClientCount++;
        startCall(new TransactionCall(
                this, drawSite(), arrivalNanos, factory.createTransaction(random, System.currentTimeMillis())));
    }

    private void startCall(ScheduledCall call) {
        if (pendingStepCount < MAX_PENDING_STEPS && System.nanoTime() - call.arrivalNanos < MAX_LAG_NANOS) {
            call.sendRequest(true);
        } else {
            call.incrementCounter(Measurements.Counter.DROPPED);
            call.giveUp();
        }
    }

    void releaseClient() {
        busyClientCount--;
    }

    void send(
            int site,
            int fallbackOffset,
            int attemptNumber,
            AsciiString target,
            byte[] body,
            Consumer<Reply> callback) {
        pendingStepCount++;
        client.sendWithFallback(site, fallbackOffset, attemptNumber, target, body, reply -> {
            pendingStepCount--;
            runStep(() -> callback.accept(reply));
        });
    }

    /** Runs {@code step} in a tick, so that its request shares that tick's write instead of costing one of its own. */
    void runLater(int delayMillis, Runnable step) {
        pendingStepCount++;
        delayedSteps.add(new DelayedStep(System.nanoTime() + MILLISECONDS.toNanos(delayMillis), step));
    }

    private void runDueSteps(long nowNanos) {
        for (int count = 0;
                count < MAX_ARRIVALS_PER_TICK
                        && !delayedSteps.isEmpty()
                        && delayedSteps.element().dueNanos() <= nowNanos;
                count++) {
            pendingStepCount--;
            delayedSteps.remove().step().run();
        }
    }

    /** Returns whether this loop is behind with its arrivals, which then take precedence over refused requests. */
    boolean isLagging() {
        return lagging;
    }

    /** Netty would only log an exception, and the run would then report figures that lack a transaction. */
    private void runStep(Runnable step) {
        try {
            step.run();
        } catch (RuntimeException e) {
            drained.completeExceptionally(e);
        }
    }

    private int drawSite() {
        return share.sites()[random.nextInt(share.sites().length)];
    }

    int drawOtherSite(int site) {
        int siteCount = client.getSiteCount();
        return (site + 1 + random.nextInt(Math.max(siteCount - 1, 1))) % siteCount;
    }

    boolean isMeasured(long arrivalNanos) {
        return toRunMillis(arrivalNanos) >= plan.schedule().warmupMillis();
    }

    long toRunMillis(long timeNanos) {
        return NANOSECONDS.toMillis(timeNanos - startNanos);
    }

    Measurements getMeasurements(boolean measured) {
        return measured ? measurements : warmupMeasurements;
    }

    Interval getInterval(long timeMillis) {
        return measurements.timeline().getInterval(timeMillis);
    }

    void recordError(Reply reply) {
        getInterval(toRunMillis(System.nanoTime())).errorCount++;
        lastError = reply;
    }

    /** Returns the latest error reply since the previous call. */
    @Nullable
    Reply takeLastError() {
        Reply error = lastError;
        lastError = null;
        return error;
    }
}
