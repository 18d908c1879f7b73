package wold.storage.checkpoint;

import java.util.ArrayList;
import java.util.List;
import wold.runtime.KeyRange;
import wold.storage.engine.Engine;
import wold.storage.engine.SortedFile;
import wold.storage.engine.StoreMetadata;
import wold.storage.environment.StorageContext;
import wold.storage.wal.WriteAheadLog;

/** Makes snapshot installs durable in groups: one manifest and one log frame for all that are waiting. */
public final class InstallCommitter {
    private final StorageContext context;
    private final Engine engine;
    private final WriteAheadLog log;
    private final List<Install> queue = new ArrayList<>();
    private long installCount;

    /** {@code onDurable} runs on the log executor. */
    public record Install(
            int shard, int storeVersion, List<SortedFile> files, List<KeyRange> deletedRanges, Runnable onDurable) {}

    public InstallCommitter(StorageContext context, RecoveredDisk disk) {
        this.context = context;
        this.engine = disk.engine();
        this.log = disk.log();
        this.installCount = disk.installCount();
    }

    public synchronized long getInstallCount() {
        return installCount;
    }

    public synchronized void commitInstall(Install install) {
        queue.add(install);
        if (queue.size() == 1) {
            scheduleGroup();
        }
    }

    private void scheduleGroup() {
        context.monitor().submitTask(context.environment().checkpointExecutor(), this::commitGroup);
    }

    private void commitGroup() {
        List<Install> group;
        long newInstallCount;
        synchronized (this) {
            group = List.copyOf(queue);
            newInstallCount = installCount + group.size();
        }
        StoreMetadata metadata = engine.getMetadata();
        List<SortedFile> files = new ArrayList<>();
        List<KeyRange> deletedRanges = new ArrayList<>();
        for (Install install : group) {
            metadata = metadata.withInstall(install.shard(), install.storeVersion());
            files.addAll(install.files());
            deletedRanges.addAll(install.deletedRanges());
        }
        context.faults().reachFaultPoint("storage.installWritten");
        engine.commitChanges(files, deletedRanges, metadata);
        context.faults().reachFaultPoint("storage.installSynced");
        // Without this frame, a copy of the store from before the install would pass for current.
        log.recordInstalls(
                newInstallCount,
                () -> group.forEach(install -> install.onDurable().run()));
        synchronized (this) {
            installCount = newInstallCount;
            queue.subList(0, group.size()).clear();
            if (!queue.isEmpty()) {
                scheduleGroup();
            }
        }
    }
}
