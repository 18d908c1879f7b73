package wold.node.process;

import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToIntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops a node gracefully: it transfers the leaderships, finishes the requests in flight and ends the process. Everything
 * acknowledged is in the log, so the process halts without closing the storage.
 */
final class Shutdown {
    private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);

    /** EX_TEMPFAIL, after which a supervisor starts the node again. */
    private static final int RESTART_EXIT_STATUS = 75;

    private final List<ServerLoop> loops;
    private final DrainSequence drain = new DrainSequence(new LoopSteps(), new SystemClock(), LockSupport::parkNanos);
    private final CompletableFuture<Channel> clientListener = new CompletableFuture<>();
    private final AtomicBoolean isRestarting = new AtomicBoolean();
    private volatile boolean isStopping;

    Shutdown(List<ServerLoop> loops) {
        this.loops = loops;
    }

    boolean isDraining() {
        return isStopping || isRestarting.get();
    }

    void installHook(Channel listener) {
        clientListener.complete(listener);
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopNode, "shutdown"));
    }

    /**
     * Starts a planned restart. Unlike a stop, it is cancelled if another replica of the node's shards is absent or stopping, so it
     * neither takes away a quorum nor pins one.
     */
    void startRestart(RestartCheck check) {
        if (isRestarting.compareAndSet(false, true)) {
            Thread.ofPlatform().name("restart").start(() -> restartNode(check));
        }
    }

    /** Waits only for a restart that is draining its requests, and so is about to end the process. */
    private void stopNode() {
        synchronized (this) {
            isStopping = true;
        }
        drain.runStop();
        Runtime.getRuntime().halt(0);
    }

    private void restartNode(RestartCheck check) {
        String objection = check.findObjection();
        if (objection == null) {
            objection = drain.transferLeaders() ? check.findObjection() : "it still leads";
        }
        synchronized (this) {
            if (isStopping) {
                return;
            }
            if (objection == null) {
                drain.drainRequests();
                Runtime.getRuntime().halt(RESTART_EXIT_STATUS);
            }
            loops.forEach(loop -> loop.thread.execute(loop.components.getRaft()::cancelShutdown));
            isRestarting.set(false);
        }
        LOG.warn("cancelled the restart, because a shard needs this node: {}", objection);
    }

    private final class LoopSteps implements DrainSequence.Steps {
        @Override
        public void beginHandover() {
            var _ = ExitLog.startLogging(() -> LOG.info("draining"));
            loops.forEach(loop -> loop.thread.execute(loop.components.getRaft()::beginShutdown));
        }

        @Override
        public Future<Integer> countLeaders() {
            return sumOverLoops(loop -> loop.components.getRaft().getLeaderCount());
        }

        @Override
        public Future<Integer> pinQuorums() {
            return sumOverLoops(loop -> loop.components.getRaft().pinQuorumsForShutdown());
        }

        @Override
        public Future<?> closeListener() {
            return clientListener.join().close();
        }

        @Override
        public void announceShutdown() {
            loops.forEach(loop -> loop.thread.execute(loop.gateway::announceShutdown));
        }

        @Override
        public void refuseRequests() {
            loops.forEach(loop -> loop.thread.execute(loop.gateway::startDraining));
        }

        @Override
        public Future<Integer> countUnfinishedWork() {
            return sumOverLoops(loop -> loop.gateway.countUnfinishedWork() + loop.gateway.countUnfinishedLogLines());
        }

        @Override
        public void logWarning(String message) {
            var _ = ExitLog.startLogging(() -> LOG.warn(message));
        }

        @Override
        public Future<?> logExit() {
            return ExitLog.startLogging(() -> LOG.info("stopped"));
        }

        private Future<Integer> sumOverLoops(ToIntFunction<ServerLoop> getCount) {
            return loops.stream()
                    .map(loop -> loop.submitQuery(() -> getCount.applyAsInt(loop)))
                    .reduce(CompletableFuture.completedFuture(0), (sum, count) -> sum.thenCombine(count, Integer::sum));
        }
    }
}
