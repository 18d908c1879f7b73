package wold.storage.environment;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.Disk;
import wold.runtime.StorageException;

/** Runs disk tasks and handles their failures: a full disk delays the task, and damage invalidates the disk. */
public final class DiskMonitor {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskMonitor.class);

    private final Disk disk;
    private final List<Runnable> retries = new ArrayList<>();
    private final AtomicInteger delayedTaskCount = new AtomicInteger();
    private volatile long freeBytes;

    public DiskMonitor(Disk disk) {
        this.disk = disk;
        this.freeBytes = disk.getFreeBytes();
    }

    public long getFreeBytes() {
        return freeBytes;
    }

    /** Returns whether a task is waiting for disk space. */
    public boolean hasDelayedTask() {
        return delayedTaskCount.get() > 0;
    }

    /** Runs {@code task} on {@code executor}, and again from its start for as long as it finds the disk full. */
    public void submitTask(Executor executor, Runnable task) {
        executor.execute(() -> attemptTask(executor, task, false));
    }

    /** Measures the free space and repeats the delayed tasks. Blocks. */
    public void pollDisk() {
        freeBytes = disk.getFreeBytes();
        List<Runnable> dueRetries;
        synchronized (this) {
            dueRetries = List.copyOf(retries);
            retries.clear();
        }
        dueRetries.forEach(Runnable::run);
    }

    /** Makes the next start quarantine the disk if {@code failure} is damage, and returns it for the caller to throw. */
    public StorageException recordFailure(StorageException failure) {
        if (failure.getKind() == StorageException.Kind.CORRUPT) {
            disk.deleteFile(OwnerFile.NAME);
        }
        return failure;
    }

    private void attemptTask(Executor executor, Runnable task, boolean isRetry) {
        try {
            task.run();
        } catch (StorageException e) {
            if (e.getKind() != StorageException.Kind.FULL) {
                throw recordFailure(e);
            }
            if (!isRetry && delayedTaskCount.getAndIncrement() == 0) {
                LOGGER.warn("The disk is full; writes are refused until space returns: {}", e.getMessage());
            }
            synchronized (this) {
                retries.add(() -> executor.execute(() -> attemptTask(executor, task, true)));
            }
            return;
        }
        if (isRetry) {
            delayedTaskCount.decrementAndGet();
        }
    }
}
