package wold.storage.environment;

import java.lang.foreign.MemorySegment;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import wold.runtime.Disk;
import wold.runtime.Marker;

/**
 * What {@link NodeStorage} uses of the outside. No task waits for another, so all executors may be one event queue. An
 * exception that escapes from a task must stop the node.
 *
 * @param allocator returns zeroed memory of the given size; heap segments over byte arrays will do
 * @param prefaulter makes a part of such memory resident without changing it; may do nothing
 * @param releaser returns a part of such memory, which is never used again, to the system; may do nothing
 * @param logExecutor runs one task at a time; writes and syncs the log
 * @param checkpointExecutor runs one task at a time; writes checkpoints, compacts, and commits every change of the store
 * @param maintenanceExecutor runs one task at a time, in order; reads and installs snapshots, preallocates the log
 * @param readExecutor runs loads and scans, in any order
 * @param shutdown stops the executors, waits for their running tasks, and frees the allocator's memory
 */
public record StorageEnvironment(
        Disk disk,
        Marker marker,
        EncryptionSettings encryption,
        LongFunction<MemorySegment> allocator,
        Consumer<MemorySegment> prefaulter,
        Consumer<MemorySegment> releaser,
        Executor logExecutor,
        Executor checkpointExecutor,
        Executor maintenanceExecutor,
        Executor readExecutor,
        Runnable shutdown) {
    public StorageEnvironment withDisk(Disk newDisk) {
        return new StorageEnvironment(
                newDisk,
                marker,
                encryption,
                allocator,
                prefaulter,
                releaser,
                logExecutor,
                checkpointExecutor,
                maintenanceExecutor,
                readExecutor,
                shutdown);
    }
}
