package wold.runtime;

/** The resource usage of one loop and of its node's data directory. No method waits for the disk. */
public interface ResourceMeter {
    /** Reports idle loops, and an empty disk without a limit. */
    ResourceMeter NONE = new ResourceMeter() {
        @Override
        public ThreadTimes readThreadTimes() {
            return new ThreadTimes(0, 0);
        }

        @Override
        public DiskUsage getDiskUsage() {
            return new DiskUsage(0, Long.MAX_VALUE);
        }
    };

    /** {@code busyNanos} is all time outside voluntary waits, so it includes the time lost to other threads or the host. */
    record ThreadTimes(long cpuNanos, long busyNanos) {}

    /** The size of the node's files, and the free space of their file system. */
    record DiskUsage(long storedBytes, long freeBytes) {
        public int getUsedPercent() {
            return (int) (100.0 * storedBytes / Math.max(1, (double) storedBytes + freeBytes));
        }
    }

    /** Returns the totals of the loop, on which it must be called. */
    ThreadTimes readThreadTimes();

    DiskUsage getDiskUsage();

    /** Returns how busy all processes have recently kept the node's cores, from 0 to 1. */
    default double getCoreUtilization() {
        return 0;
    }
}
