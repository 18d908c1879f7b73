package wold.storage;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import wold.runtime.Marker;
import wold.storage.environment.EncryptionSettings;
import wold.storage.environment.StorageEnvironment;
import wold.storage.file.AnonymousMemory;
import wold.storage.file.FileDisk;
import wold.storage.file.Libc;
import wold.storage.file.MarkerSeal;
import wold.storage.file.StartupReserve;

/** Builds the production {@link StorageEnvironment}: files and threads. */
public final class FileStorage {
    private static final int CHECKPOINT_NICENESS = 12;
    private static final int READ_THREAD_COUNT = 8;

    private FileStorage() {}

    /**
     * Locks {@code dataDirectory}, creating it if needed.
     *
     * @param markerFile a file of this node alone, on tmpfs
     * @param paceLog wraps the executor of the log's thread, to delay its syncs
     * @param onFailure stops the node
     */
    @SuppressWarnings("MustBeClosedChecker") // The environment's shutdown closes the arena.
    public static StorageEnvironment createEnvironment(
            Path dataDirectory,
            Path markerFile,
            EncryptionSettings encryption,
            UnaryOperator<Executor> paceLog,
            Thread.UncaughtExceptionHandler onFailure) {
        Libc.limitFreeMemory();
        FileDisk disk = FileDisk.open(dataDirectory);
        Arena arena = Arena.ofShared();
        Marker marker;
        try {
            StartupReserve.updateFile(dataDirectory, disk.getFreeBytes());
            marker = MarkerSeal.openSealedMarker(markerFile, arena);
        } catch (RuntimeException e) {
            arena.close();
            disk.close();
            throw e;
        }
        ExecutorService log = createPool("wold-log", 1, onFailure);
        ThreadPoolExecutor checkpoint = createPool("wold-checkpoint", 1, onFailure);
        ExecutorService maintenance = createPool("wold-maintenance", 1, onFailure);
        ExecutorService read = createPool("wold-read", READ_THREAD_COUNT, onFailure);
        // Checkpoints and compactions must yield the core to an event loop.
        checkpoint.execute(() -> Libc.lowerThreadPriority(CHECKPOINT_NICENESS));
        Runnable shutdown = () -> {
            List.of(log, checkpoint, maintenance, read).forEach(ExecutorService::close);
            arena.close();
        };
        return new StorageEnvironment(
                disk,
                marker,
                encryption,
                byteCount -> AnonymousMemory.allocate(arena, byteCount),
                AnonymousMemory::prefaultMemory,
                AnonymousMemory::releaseMemory,
                paceLog.apply(log),
                checkpoint,
                maintenance,
                read,
                shutdown);
    }

    private static ThreadPoolExecutor createPool(
            String name, int threadCount, Thread.UncaughtExceptionHandler onFailure) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform()
                        .name(name + "-", 0)
                        .daemon()
                        .uncaughtExceptionHandler(onFailure)
                        .factory(),
                // Tasks are rejected only during shutdown, which equals a crash.
                new ThreadPoolExecutor.DiscardPolicy());
        // A thread that started on demand could inherit the niceness of the checkpoint thread.
        pool.prestartAllCoreThreads();
        return pool;
    }
}
