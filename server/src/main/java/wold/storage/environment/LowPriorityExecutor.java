package wold.storage.environment;

import java.util.concurrent.Executor;

/** An executor whose tasks yield their core to other threads, unless its priority is raised. */
public interface LowPriorityExecutor extends Executor {
    void raisePriority();
}
