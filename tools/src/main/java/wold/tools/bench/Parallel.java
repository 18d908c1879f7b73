package wold.tools.bench;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs blocking tasks on a bounded number of virtual threads. */
public final class Parallel {
    private Parallel() {}

    /** Calls {@code task} with each index below {@code taskCount}. Stops at the first exception and rethrows it. */
    public static void runTasks(long taskCount, int concurrency, LongConsumer task) {
        var nextIndex = new AtomicLong();
        var failure = new AtomicReference<@Nullable Throwable>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int worker = 0; worker < Math.min(concurrency, taskCount); worker++) {
                executor.execute(() -> {
                    try {
                        long index;
                        while (failure.get() == null && (index = nextIndex.getAndIncrement()) < taskCount) {
                            task.accept(index);
                        }
                    } catch (RuntimeException | Error e) {
                        failure.compareAndSet(null, e);
                    }
                });
            }
        }
        switch (failure.get()) {
            case null -> {}
            case RuntimeException exception -> throw exception;
            case Throwable error -> throw new BenchException("a parallel task failed", error);
        }
    }
}
