package wold.node.config;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import wold.transport.Transport;
import wold.transport.TransportSettings;

/**
 * The loops and the memory of one node, and how the memory is divided.
 *
 * @param sharesCore whether the machine has more nodes than cores
 */
public record Resources(int loopCount, int memoryMib, boolean sharesCore) {
    public static final int MIN_MEMORY_MIB = 512;
    public static final int MAX_MEMORY_MIB = 1 << 24;
    /** What every JVM that runs Wold's classes needs. */
    public static final List<String> COMMON_JVM_OPTIONS = List.of(
            "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
            "--enable-native-access=ALL-UNNAMED",
            "--sun-misc-unsafe-memory-access=allow");

    private static final int MIN_HEAP_MIB = 192;
    private static final int MAX_HEAP_MIB = 16 << 10;

    /** A second loop doubles the connections and halves the batches, which two cores do not repay (journal/scaling.md). */
    private static final int MAX_CORES_FOR_ONE_LOOP = 2;

    /** Three small nodes fit one core, and each wake-up finds the caches filled by another. */
    private static final double SHARED_CORE_CAPACITY = 0.2;

    /** The warm-up holds about 100 MB of the heap, at the same time as the replayed log. */
    private static final int MIN_WARM_UP_MEMORY_MIB = 2048;

    private static final int MIN_LOCAL_WARM_UP_CORES = 2;
    private static final int MIN_LOCAL_WARM_UP_MEMORY_MIB = 4096;

    public Resources(int loopCount, int memoryMib) {
        this(loopCount, memoryMib, false);
    }

    /** Returns an equal part of the usable cores and of 70% of the memory; the rest is for the page cache. */
    public static Resources computeShare(int nodesPerMachine) {
        int coreCount = Runtime.getRuntime().availableProcessors() / nodesPerMachine;
        int linkThreadCount = Math.ceilDiv(coreCount, Transport.LOOPS_PER_LINK_THREAD + 1);
        return new Resources(
                coreCount <= MAX_CORES_FOR_ONE_LOOP
                        ? 1
                        : Math.min(coreCount - linkThreadCount, Transport.MAX_LOOP_COUNT),
                Math.clamp(getMachineMemoryMib() * 7 / 10 / nodesPerMachine, MIN_MEMORY_MIB, MAX_MEMORY_MIB),
                coreCount == 0);
    }

    /** Honours the limit of a container. */
    public static long getMachineMemoryMib() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
    }

    /** A node with one core needs the warm-up most, because its compilers would take half of that core from its first leaders. */
    public boolean hasMemoryForWarmUp() {
        return memoryMib >= MIN_WARM_UP_MEMORY_MIB;
    }

    /** For a local cluster, whose start waits for the warm-up. That takes a smaller node a minute or more (journal/failover.md). */
    public boolean canAffordWarmUp(int nodesPerMachine) {
        return Runtime.getRuntime().availableProcessors() / nodesPerMachine >= MIN_LOCAL_WARM_UP_CORES
                && memoryMib >= MIN_LOCAL_WARM_UP_MEMORY_MIB;
    }

    /** A node that shares a core is small and has few tokens, so its heap takes part of the ledger's share. */
    public long getHeapBytes() {
        return (long) Math.clamp(sharesCore ? memoryMib * 3L / 8 : memoryMib / 5, MIN_HEAP_MIB, MAX_HEAP_MIB) << 20;
    }

    public long getStorageBytes() {
        return ((long) memoryMib << 20) * 4 / 10;
    }

    /** A restart replays up to this much log into the heap, and a checkpoint may then copy all of it. */
    public long getMaxReplayBytes() {
        return getHeapBytes() / 8 * 3;
    }

    public long getLedgerBytes() {
        return ((long) memoryMib << 20) * (sharesCore ? 2 : 3) / 10;
    }

    /** Client connections with their requests and responses. */
    public long getHttpBytes() {
        return getHeapBytes() * 3 / 10;
    }

    /** The keys and items that leaders hold for requests in progress. */
    public long getRequestBytes() {
        return getHeapBytes() / 4;
    }

    /** A small node may have a single shard, whose log is one array that is copied whenever it grows. */
    public long getRaftLogBytes() {
        return getHeapBytes() / (sharesCore ? 16 : 8);
    }

    /**
     * A frame sent and one received cost a one-core machine about 0.2 ms (journal/forwarding.md), and its nodes stall for
     * 200 ms at times, so they ping and suspect less. Undelivered frames are on the heap.
     */
    public TransportSettings createTransportSettings() {
        TransportSettings defaults = TransportSettings.DEFAULT;
        return new TransportSettings(
                defaults.pingIntervalNanos() * (sharesCore ? 2 : 1),
                sharesCore ? TimeUnit.MILLISECONDS.toNanos(500) : defaults.suspicionTimeoutNanos(),
                defaults.monitorDurationNanos(),
                Math.min(defaults.maxInboxBytes(), getHeapBytes() / Math.max(8, 4 * loopCount)));
    }

    /** On a shared core every wake-up finds the caches filled by another process, so an idle loop ticks less often. */
    public LoopTiming createLoopTiming() {
        return sharesCore
                ? new LoopTiming(TimeUnit.MILLISECONDS.toNanos(15), TimeUnit.MILLISECONDS.toNanos(50))
                : new LoopTiming(0, 0);
    }

    /** Returns the number of loops with a core each that would have the same capacity. */
    public double getLoopCapacity() {
        return sharesCore ? SHARED_CORE_CAPACITY : loopCount;
    }

    /** Returns the options of the node's JVM. journal/event-loop.md has the reasons. */
    public List<String> createJvmOptions() {
        long heapMib = getHeapBytes() >> 20;
        List<String> options = new ArrayList<>(COMMON_JVM_OPTIONS);
        options.addAll(List.of(
                "-Xms" + heapMib + "m",
                "-Xmx" + heapMib + "m",
                "-XX:MaxDirectMemorySize=" + memoryMib + "m",
                sharesCore ? "-XX:+UseSerialGC" : "-XX:+UseG1GC",
                // A pause copies the transactions in flight, however large the young generation is. With a pause
                // goal, G1 shrinks that generation until nearly everything survives.
                // The range lets the young generation shrink when a burst fills the old one.
                "-XX:NewSize=" + heapMib / 4 + "m",
                "-XX:MaxNewSize=" + heapMib / (sharesCore ? 4 : 2) + "m",
                "-XX:MaxTenuringThreshold=2",
                "-XX:ParallelGCThreads="
                        + Math.max(
                                loopCount,
                                Math.min(2 * loopCount, Runtime.getRuntime().availableProcessors())),
                // Less inlining halves the compiler's work after a start or a failover (journal/compiler-cost.md).
                "-XX:InlineSmallCode=1000",
                "-XX:FreqInlineSize=150",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+UseTransparentHugePages",
                // The compiler's freed arenas would otherwise stay resident.
                "-XX:TrimNativeHeapInterval=10000",
                "-XX:+ExitOnOutOfMemoryError",
                // A memory-mapped statistics file can block a safepoint behind the disk.
                "-XX:+PerfDisableSharedMem",
                "-Dio.netty.leakDetection.level=disabled",
                "-Dio.netty.allocator.type=pooled"));
        if (sharesCore) {
            // On a part of a core the optimizing compiler takes minutes (journal/thousand-machines.md).
            options.add("-XX:TieredStopAtLevel=1");
            // The defaults cause full collections while classes are loaded and compiled.
            options.addAll(List.of("-XX:MetaspaceSize=128m", "-XX:ReservedCodeCacheSize=256m"));
        } else {
            // An array of half a region bypasses the young generation, and a burst allocates many
            // (journal/overload.md).
            options.add("-XX:G1HeapRegionSize=" + Long.highestOneBit(Math.clamp(heapMib / 128, 1, 8)) + "m");
            // Beside so large a young generation, the adaptive threshold starts one marking cycle after the other.
            options.addAll(List.of("-XX:-G1UseAdaptiveIHOP", "-XX:InitiatingHeapOccupancyPercent=30"));
        }
        return options;
    }
}
