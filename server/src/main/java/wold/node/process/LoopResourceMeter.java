package wold.node.process;

import java.lang.management.ManagementFactory;
import wold.runtime.ResourceMeter;

/** The resource usage of one loop's thread and of the node's data directory. */
record LoopResourceMeter(LoopThread thread, DiskMeter diskMeter) implements ResourceMeter {
    @Override
    public ThreadTimes readThreadTimes() {
        return new ThreadTimes(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), thread.getBusyNanos());
    }

    @Override
    public DiskUsage getDiskUsage() {
        return diskMeter.getDiskUsage();
    }
}
