package wold.node.warmup;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.storage.file.Libc;

/**
 * Makes the JVM compile the code of elections, leaders and recovery before the node needs it. Without that, a first
 * failover runs in the interpreter, and also invalidates the follower's compiled code (journal/failover.md).
 */
public final class WarmUp {
    /** What keeps the compiled code valid until a failover. journal/failover.md has the measurements. */
    public static final List<String> JVM_OPTIONS = List.of(
            // Keeps compiled code that is unused, as the leader's is on a follower.
            "-XX:NmethodSweepActivity=0",
            // A compiler thread that started later would keep the priority of the event loops.
            "-XX:-UseDynamicNumberOfCompilerThreads",
            // Copies of the server's code inside this package's methods would cost compilation time for nothing.
            "-XX:CompileCommand=quiet",
            "-XX:CompileCommand=MaxNodeLimit," + WarmUp.class.getPackageName() + ".*::*,2000");

    private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);
    private static final int NICENESS = 10;
    /** Fixed, so that every node runs the schedule that the test runs. */
    static final long SEED = 1;

    /** A rare branch discards the code that was compiled without it, and one pass misses many of them. */
    private static final int PASS_COUNT = 2;

    private static final int SLICE_REQUEST_COUNT = 3000;
    private static final int MIN_SLICE_COUNT = 4;
    private static final int MAX_SLICE_COUNT = 20;
    /** The compiler counts as idle when it works for less than this during a slice. */
    private static final int IDLE_COMPILER_MILLIS = 100;

    private WarmUp() {}

    /** Without one, {@link #compileFirstTier} replaces {@link #startWarmUp}. */
    public static boolean hasOptimizingCompiler() {
        return ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption("TieredStopAtLevel")
                .getValue()
                .equals("4");
    }

    /**
     * Blocks for one shadow failover, which is enough for a compiler that uses no profiles. It precedes the replay of the
     * log, because a small heap cannot hold both.
     */
    public static void compileFirstTier(int replicaCount) {
        runScenario(replicaCount, () -> {}, scenario -> scenario.runRound(ShadowScenario.Fault.ISOLATE_SITE));
    }

    /**
     * Starts a thread that warms up and then calls {@code onFinished}, after a failure too.
     *
     * @param beforeStep may block, or end the warm-up with a {@link CancellationException}
     * @param onLastPhase called when only the wait for the compiler remains, which then covers the code that real
     *     clients start to run
     */
    public static void startWarmUp(int replicaCount, Runnable beforeStep, Runnable onLastPhase, Runnable onFinished) {
        Thread thread = Thread.ofPlatform().name("warm-up").daemon().unstarted(() -> {
            Libc.lowerThreadPriority(NICENESS);
            runScenario(replicaCount, beforeStep, scenario -> {
                for (int pass = 0; pass < PASS_COUNT; pass++) {
                    for (ShadowScenario.Fault fault : ShadowScenario.Fault.values()) {
                        scenario.runRound(fault);
                    }
                }
                onLastPhase.run();
                runUntilCompiled(scenario);
            });
            lowerCompilerPriority();
            onFinished.run();
        });
        thread.start();
    }

    /**
     * Gives the optimizing compiler this thread's low priority, permanently. A failover makes it busy for seconds, and
     * at equal priority the loops then wait so long for a core that they refuse requests. Before the end of the
     * warm-up, busy loops would starve the compiler and so stay in slow code (journal/restart.md).
     */
    private static void lowerCompilerPriority() {
        for (File task : Objects.requireNonNull(new File("/proc/self/task").listFiles())) {
            try {
                if (Files.readString(task.toPath().resolve("comm")).startsWith("C2 Compiler")) {
                    Libc.copyThreadPriority(Integer.parseInt(task.getName()));
                }
            } catch (IOException _) {
                // The thread has ended, which no compiler thread does.
            }
        }
    }

    private static void runScenario(int replicaCount, Runnable beforeStep, Consumer<ShadowScenario> runRounds) {
        long startNanos = System.nanoTime();
        PrintStream log = System.err;
        System.setErr(muteCurrentThread(log));
        long commitCount;
        try (ShadowScenario scenario = new ShadowScenario(SEED, replicaCount, beforeStep)) {
            scenario.createTables();
            runRounds.accept(scenario);
            commitCount = scenario.getCommitCount();
        } catch (CancellationException _) {
            System.setErr(log);
            LOG.info("warmed up as a leader under load");
            return;
        } catch (RuntimeException | AssertionError error) {
            // The shadow cluster shares no state with the node, which is still correct.
            System.setErr(log);
            LOG.error("the warm-up failed, so this node's first failover will be slow", error);
            return;
        }
        System.setErr(log);
        LOG.info(
                "warmed up in {} ms, with {} shadow transactions",
                NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                commitCount);
    }

    /** The JVM compiles a method only while it is being called. Real traffic may keep the compiler busy, hence the limit. */
    private static void runUntilCompiled(ShadowScenario scenario) {
        CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
        for (int sliceCount = 1; sliceCount <= MAX_SLICE_COUNT; sliceCount++) {
            long startMillis = compiler.getTotalCompilationTime();
            scenario.runRequests(SLICE_REQUEST_COUNT);
            if (sliceCount >= MIN_SLICE_COUNT
                    && compiler.getTotalCompilationTime() - startMillis < IDLE_COMPILER_MILLIS) {
                return;
            }
        }
    }

    /** Operators would take the shadow nodes' log lines for those of real nodes with the same ids. */
    private static PrintStream muteCurrentThread(PrintStream log) {
        Thread mutedThread = Thread.currentThread();
        return new PrintStream(
                new OutputStream() {
                    @Override
                    public void write(int value) {
                        write(new byte[] {(byte) value}, 0, 1);
                    }

                    @Override
                    public void write(byte[] bytes, int offset, int length) {
                        if (!Thread.currentThread().equals(mutedThread)) {
                            log.write(bytes, offset, length);
                        }
                    }
                },
                false,
                log.charset());
    }
}
