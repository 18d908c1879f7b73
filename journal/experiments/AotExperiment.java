package wold.node.warmup;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/**
 * Prints the CPU time of each phase of a shadow cluster. Each character of the argument is one phase: F is one round of every
 * fault, S is the loss of the leader site, and L is 15,000 requests without a fault.
 */
public final class AotExperiment {
    private static long processNanos;
    private static long threadNanos;

    public static void main(String[] arguments) {
        System.setErr(new java.io.PrintStream(java.io.OutputStream.nullOutputStream()));
        try (var scenario = new ShadowScenario(Long.parseLong(arguments[1]), 3, () -> {})) {
            scenario.createTables();
            printPhase('0');
            for (char phase : arguments[0].toCharArray()) {
                switch (phase) {
                    case 'F' -> java.util.List.of(ShadowScenario.Fault.values()).forEach(scenario::runRound);
                    case 'S' -> scenario.runRound(ShadowScenario.Fault.ISOLATE_SITE);
                    default -> scenario.runRequests(15_000);
                }
                printPhase(phase);
            }
        }
        System.out.printf("total=%.1f%n", processNanos / 1e9);
    }

    /** Prints the seconds of the cluster's own thread, plus those of all other threads, which are mostly the compilers. */
    private static void printPhase(char phase) {
        long newProcessNanos = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getProcessCpuTime();
        long newThreadNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long ownNanos = newThreadNanos - threadNanos;
        System.out.printf("%c=%.2f+%.1f ", phase, ownNanos / 1e9, (newProcessNanos - processNanos - ownNanos) / 1e9);
        processNanos = newProcessNanos;
        threadNanos = newThreadNanos;
    }
}
