package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Stops a node gracefully: it transfers the leaderships, finishes the requests in flight and ends the process. */
final class Shutdown {
    private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);
    private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(20);
    private static final long HANDOVER_TIMEOUT_NANOS = SECONDS.toNanos(16);
    private static final long PIN_TIMEOUT_NANOS = SECONDS.toNanos(7);
    private static final long REQUEST_TIMEOUT_NANOS = SECONDS.toNanos(5);
    /** Serves the requests that clients sent before they learned of the shutdown. */
    private static final long CLIENT_GRACE_NANOS = MILLISECONDS.toNanos(500);
    /** Lets the last responses and redirects leave, and peers learn the new leaders. */
    private static final long DRAIN_SETTLE_NANOS = MILLISECONDS.toNanos(200);

    private final List<ServerLoop> loops;
    private volatile boolean draining;

    Shutdown(List<ServerLoop> loops) {
        this.loops = loops;
    }

    boolean isDraining() {
        return draining;
    }

    /** Everything acknowledged is in the log, so the process halts after the drain without closing the storage. */
    void drainAndExit(Channel clientListener) {
        ExitLog.logWithTimeout(() -> LOG.info("draining"));
        draining = true;
        loops.forEach(loop -> loop.thread.execute(loop.components.getRaft()::beginShutdown));
        waitUntilZero(
                "leaders",
                HANDOVER_TIMEOUT_NANOS,
                loop -> loop.components.getRaft().getLeaderCount());
        waitUntilZero(
                "replicas for which no partner vouches",
                PIN_TIMEOUT_NANOS,
                loop -> loop.components.getRaft().pinQuorumsForShutdown());
        clientListener.close().awaitUninterruptibly();
        loops.forEach(loop -> loop.thread.execute(loop.gateway::announceShutdown));
        LockSupport.parkNanos(CLIENT_GRACE_NANOS);
        loops.forEach(loop -> loop.thread.execute(loop.gateway::startDraining));
        waitUntilZero("requests or responses", REQUEST_TIMEOUT_NANOS, loop -> loop.gateway.countUnfinishedWork());
        LockSupport.parkNanos(DRAIN_SETTLE_NANOS);
        ExitLog.logWithTimeout(() -> LOG.info("stopped"));
        Runtime.getRuntime().halt(0);
    }

    private void waitUntilZero(String description, long timeoutNanos, ToIntFunction<ServerLoop> getCount) {
        long deadlineNanos = System.nanoTime() + timeoutNanos;
        while (true) {
            int count = sumOverLoops(getCount);
            if (count == 0) {
                return;
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                ExitLog.logWithTimeout(() -> LOG.warn("stopping with {} {} left", count, description));
                return;
            }
            LockSupport.parkNanos(POLL_INTERVAL_NANOS);
        }
    }

    private int sumOverLoops(ToIntFunction<ServerLoop> getCount) {
        return loops.stream()
                .mapToInt(loop ->
                        loop.submitQuery(() -> getCount.applyAsInt(loop)).join())
                .sum();
    }
}
