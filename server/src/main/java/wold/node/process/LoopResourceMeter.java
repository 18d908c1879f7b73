package wold.node.process;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.TimeUnit;
import wold.runtime.ResourceMeter;

/** The resource usage of one loop's thread and of the node's data directory. */
final class LoopResourceMeter implements ResourceMeter {
    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final CompilerTimeAccount account = new CompilerTimeAccount();
    private final LoopThread thread;
    private final DiskMeter diskMeter;

    LoopResourceMeter(LoopThread thread, DiskMeter diskMeter) {
        this.thread = thread;
        this.diskMeter = diskMeter;
    }

    @Override
    public ThreadTimes readThreadTimes() {
        return account.addSample(new CompilerTimeAccount.Sample(
                new ThreadTimes(ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(), thread.getBusyNanos()),
                TimeUnit.MILLISECONDS.toNanos(
                                ManagementFactory.getRuntimeMXBean().getUptime())
                        - system.getProcessCpuTime() / system.getAvailableProcessors(),
                TimeUnit.MILLISECONDS.toNanos(
                        ManagementFactory.getCompilationMXBean().getTotalCompilationTime())));
    }

    @Override
    public DiskUsage getDiskUsage() {
        return diskMeter.getDiskUsage();
    }
}
