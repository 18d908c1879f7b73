package wold.node;

import java.util.SplittableRandom;
import java.util.concurrent.Executor;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.time.Clock;

/**
 * Creates the contexts of real and of warm-up loops from the same classes. Code that only the warm-up has run is compiled
 * for the classes that it saw, and would be discarded when a real leader first called it with others.
 */
public final class LoopContexts {
    private LoopContexts() {}

    public static LoopContext createContext(
            int nodeId, int loopIndex, int loopCount, Clock clock, long randomSeed, Executor executor) {
        var forwarder = new Forwarder(clock, executor);
        return new LoopContext(
                nodeId,
                loopIndex,
                loopCount,
                forwarder,
                new SplittableRandom(randomSeed),
                forwarder,
                FaultInjector.NONE);
    }

    private record Forwarder(Clock clock, Executor executor) implements Clock, Executor {
        @Override
        public long getNanos() {
            return clock.getNanos();
        }

        @Override
        public long getWallMillis() {
            return clock.getWallMillis();
        }

        @Override
        public void execute(Runnable task) {
            executor.execute(task);
        }
    }
}
