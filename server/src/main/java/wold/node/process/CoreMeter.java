package wold.node.process;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.function.DoubleSupplier;
import java.util.function.IntSupplier;

/**
 * Measures how busy all processes keep the cores that this one may use. Work at a lowered priority, such as a checkpoint,
 * yields to the loops and counts as idle. The JDK's figure includes that work, and ignores the affinity mask.
 * It counts only under a cgroup's CPU quota: it is then the used share of the quota, which work at any priority consumes.
 */
final class CoreMeter {
    private static final String AFFINITY_PREFIX = "Cpus_allowed_list:";
    /** The columns of a core's line in {@code stat}. Later ones repeat time that these include. */
    private static final int NICE_COLUMN = 2;

    private static final int IDLE_COLUMN = 4;

    private static final int IO_WAIT_COLUMN = 5;
    private static final int LAST_COLUMN = 8;

    private final Path procDirectory;
    private final IntSupplier processorCounter;
    private final DoubleSupplier quotaMeter;
    private long lastTotalTicks;
    private long lastIdleTicks;

    CoreMeter(Path procDirectory) {
        this(
                procDirectory,
                Runtime.getRuntime()::availableProcessors,
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)::getCpuLoad);
    }

    /** {@code processorCounter} returns the number of allowed cores, or the quota if that is lower. */
    CoreMeter(Path procDirectory, IntSupplier processorCounter, DoubleSupplier quotaMeter) {
        this.procDirectory = procDirectory;
        this.processorCounter = processorCounter;
        this.quotaMeter = quotaMeter;
        measureUtilization();
    }

    /** Returns the utilization since the previous call, from 0 to 1: that of the cores or of the quota, whichever is higher. */
    double measureUtilization() {
        BitSet cores = readAllowedCores();
        double coreUtilization = measureCores(cores);
        return processorCounter.getAsInt() < cores.cardinality()
                ? Math.max(coreUtilization, quotaMeter.getAsDouble())
                : coreUtilization;
    }

    private double measureCores(BitSet cores) {
        long totalTicks = -lastTotalTicks;
        long idleTicks = -lastIdleTicks;
        for (String line : readLines("stat")) {
            if (!line.startsWith("cpu") || line.startsWith("cpu ")) {
                continue;
            }
            String[] columns = line.split(" ", -1);
            if (cores.get(Integer.parseInt(columns[0].substring("cpu".length())))) {
                for (int column = 1; column <= LAST_COLUMN; column++) {
                    long ticks = Long.parseLong(columns[column]);
                    totalTicks += ticks;
                    idleTicks += column == NICE_COLUMN || column == IDLE_COLUMN || column == IO_WAIT_COLUMN ? ticks : 0;
                }
            }
        }
        lastTotalTicks += totalTicks;
        lastIdleTicks += idleTicks;
        return totalTicks <= 0 ? 0 : Math.clamp(1 - (double) idleTicks / totalTicks, 0, 1);
    }

    private BitSet readAllowedCores() {
        BitSet cores = new BitSet();
        for (String line : readLines("self/status")) {
            if (line.startsWith(AFFINITY_PREFIX)) {
                for (String range :
                        line.substring(AFFINITY_PREFIX.length()).strip().split(",", -1)) {
                    String[] bounds = range.split("-", -1);
                    cores.set(Integer.parseInt(bounds[0]), Integer.parseInt(bounds[bounds.length - 1]) + 1);
                }
            }
        }
        return cores;
    }

    /** A hidden file or a shortage of descriptors must not stop the node, so the utilization is then 0. */
    private List<String> readLines(String name) {
        try {
            return Files.readAllLines(procDirectory.resolve(name));
        } catch (IOException _) {
            return List.of();
        }
    }
}
