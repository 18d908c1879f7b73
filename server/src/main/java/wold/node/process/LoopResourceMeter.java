package wold.node.process;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.CompilationMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.RuntimeMXBean;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.function.DoubleSupplier;
import wold.runtime.ResourceMeter;

/** The resource usage of one loop's thread and of the node's data directory. */
final class LoopResourceMeter implements ResourceMeter {
    private final OperatingSystemMXBean system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final RuntimeMXBean runtime = ManagementFactory.getRuntimeMXBean();
    private final CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    private final List<GarbageCollectorMXBean> collectors = ManagementFactory.getGarbageCollectorMXBeans();
    private final JvmTimeAccount account = new JvmTimeAccount();
    private final LoopThread thread;
    private final DiskMeter diskMeter;
    private final DoubleSupplier coreUtilization;

    LoopResourceMeter(LoopThread thread, DiskMeter diskMeter, DoubleSupplier coreUtilization) {
        this.coreUtilization = coreUtilization;
        this.thread = thread;
        this.diskMeter = diskMeter;
    }

    @Override
    public ThreadTimes readThreadTimes() {
        long pauseMillis = 0;
        for (GarbageCollectorMXBean collector : collectors) {
            pauseMillis += collector.getCollectionTime();
        }
        return account.addSample(new JvmTimeAccount.Sample(
                new ThreadTimes(threads.getCurrentThreadCpuTime(), thread.getBusyNanos()),
                MILLISECONDS.toNanos(runtime.getUptime())
                        - system.getProcessCpuTime() / system.getAvailableProcessors(),
                MILLISECONDS.toNanos(compiler.getTotalCompilationTime()),
                MILLISECONDS.toNanos(pauseMillis)));
    }

    @Override
    public double getCoreUtilization() {
        return coreUtilization.getAsDouble();
    }

    @Override
    public DiskUsage getDiskUsage() {
        return diskMeter.getDiskUsage();
    }
}
