package wold.node.process;

import java.lang.Thread.UncaughtExceptionHandler;
import java.util.List;

/** Detects a loop or a link thread that no longer iterates. It would keep its shards indefinitely, because loop 0 still answers pings. */
final class LoopWatchdog {
    private static final int MAX_STALL_SECONDS = 10;

    private final List<LoopThread> threads;
    private final UncaughtExceptionHandler errorHandler;
    private final long[] iterationCounts;
    private final int[] stallSeconds;

    LoopWatchdog(List<LoopThread> threads, UncaughtExceptionHandler errorHandler) {
        this.threads = threads;
        this.errorHandler = errorHandler;
        iterationCounts = new long[threads.size()];
        stallSeconds = new int[threads.size()];
    }

    /** Must be called once a second. Passes the stack trace of a stalled loop to {@code errorHandler}. */
    void checkLoops() {
        for (int i = 0; i < threads.size(); i++) {
            LoopThread thread = threads.get(i);
            stallSeconds[i] = thread.getIterationCount() == iterationCounts[i] ? stallSeconds[i] + 1 : 0;
            iterationCounts[i] = thread.getIterationCount();
            if (stallSeconds[i] >= MAX_STALL_SECONDS) {
                Error stall = new AssertionError("loop=" + i + " has not iterated for " + MAX_STALL_SECONDS + " s");
                stall.setStackTrace(thread.getStackTrace());
                errorHandler.uncaughtException(Thread.currentThread(), stall);
            }
        }
    }
}
