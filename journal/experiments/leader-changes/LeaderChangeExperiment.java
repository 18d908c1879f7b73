package wold.simulation.failover;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import wold.simulation.SimulatedMachine;

/**
 * Prints the simulated figures of journal/leader-changes.md. Each argument is FAULT:NODES_PER_SITE:RATE:SEED. With
 * -Dtrace=true it also prints each phase. Compile it with the classes of the testing module and its tests.
 */
public final class LeaderChangeExperiment {
    private static final int FAULT_MILLIS = Integer.getInteger("faultMillis", 8_000);
    private static final int END_MILLIS = FAULT_MILLIS + 7_000;

    public static void main(String[] arguments) {
        Arrays.stream(arguments).parallel().map(LeaderChangeExperiment::runEvent).forEachOrdered(System.out::println);
    }

    private static String runEvent(String description) {
        String[] fields = description.split(":");
        var load = new PurchaseLoad(Long.parseLong(fields[3]), Integer.parseInt(fields[1]), Integer.parseInt(fields[2]));
        load.runPhase(3 * SECOND);
        List<PurchaseLoad.Phase> phases = new ArrayList<>();
        List<String> labels = new ArrayList<>();
        Runnable repair = null;
        int returnIndex = 0;
        for (int millis = -1000, stepMillis; millis < END_MILLIS; millis += stepMillis) {
            stepMillis = millis < 2000 ? 200 : 1000;
            if (millis == 0) {
                repair = injectFault(load, fields[0]);
            } else if (millis == FAULT_MILLIS) {
                repair.run();
                returnIndex = phases.size();
            }
            phases.add(load.runPhase(stepMillis * MILLISECOND));
            labels.add(millis + " leaders=" + load.cluster.machines.stream().map(PurchaseLoad::countLeaders).toList());
        }
        load.runPhase(SECOND);
        var text = new StringBuilder();
        for (int index = 0; Boolean.getBoolean("trace") && index < phases.size(); index++) {
            text.append(labels.get(index) + " " + formatPhases(load, phases.subList(index, index + 1)) + "\n");
        }
        return text + description + " fault: " + formatPhases(load, phases.subList(0, returnIndex)) + "; return: "
                + formatPhases(load, phases.subList(returnIndex, phases.size()));
    }

    /** Returns the repair. */
    private static Runnable injectFault(PurchaseLoad load, String fault) {
        SimulatedMachine leader = load.simulation.inspector.findLeader(0);
        switch (fault) {
            case "kill" -> leader.killProcess(FAULT_MILLIS * MILLISECOND);
            case "pause" -> leader.getProcess().pauseFor(280 * MILLISECOND);
            case "busy" -> leader.cpuShare = 0.35;
            case "site" -> {
                return load.cluster.isolateSite(leader.site);
            }
            default -> {}
        }
        return () -> leader.cpuShare = 1;
    }

    private static String formatPhases(PurchaseLoad load, List<PurchaseLoad.Phase> phases) {
        return "ordinary=%.3f s, hot=%.3f s, refusals=%d, max=%d ms".formatted(
                phases.stream().mapToDouble(phase -> phase.ordinaryLateCount).sum() / load.ratePerSecond,
                phases.stream().mapToDouble(phase -> phase.hotLateCount).sum() / load.ratePerSecond,
                phases.stream().mapToInt(phase -> phase.refusalCount).sum(),
                phases.stream().mapToLong(phase -> phase.maxOrdinaryLatencyNanos).max().orElse(0) / MILLISECOND);
    }
}
