package wold.storage.checkpoint;

import java.util.ArrayList;
import java.util.List;
import wold.runtime.KeyValueEngine;
import wold.storage.RecoveredDisk;
import wold.storage.environment.StorageContext;
import wold.storage.format.EngineLayout;
import wold.storage.wal.WriteAheadLog;

/** Makes snapshot installs durable in groups: one engine sync and one log frame for all that are waiting. */
public final class InstallCommitter {
    private final StorageContext context;
    private final KeyValueEngine engine;
    private final WriteAheadLog log;
    private final List<Install> queue = new ArrayList<>();
    private long installCount;

    /** {@code onDurable} runs on the log executor. */
    record Install(int shard, int oldGeneration, int newGeneration, Runnable onDurable) {}

    public InstallCommitter(StorageContext context, RecoveredDisk disk) {
        this.context = context;
        this.engine = disk.engine();
        this.log = disk.log();
        this.installCount = disk.installCount();
    }

    public synchronized long getInstallCount() {
        return installCount;
    }

    synchronized void commitInstall(Install install) {
        queue.add(install);
        if (queue.size() == 1) {
            scheduleGroup();
        }
    }

    private void scheduleGroup() {
        context.monitor().submitTask(context.environment().maintenanceExecutor(), this::commitGroup);
    }

    private void commitGroup() {
        List<Install> group;
        long newInstallCount;
        synchronized (this) {
            group = List.copyOf(queue);
            newInstallCount = installCount + group.size();
        }
        for (Install install : group) {
            EngineLayout.allocateGeneration(engine, install.shard(), install.oldGeneration());
            EngineLayout.activateGeneration(engine, install.shard(), install.newGeneration());
        }
        EngineLayout.writeInstallCount(engine, newInstallCount);
        context.faults().reachFaultPoint("storage.installWritten");
        engine.sync();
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
