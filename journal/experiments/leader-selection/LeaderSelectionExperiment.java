package wold.simulation.failover;

import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import wold.simulation.SimulatedMachine;
import wold.simulation.failover.PurchaseLoad.Phase;

/**
 * Prints the cost of faults of 10 s in the simulator. Compile it against the tests of the module {@code testing}. The
 * arguments are the nodes per site, the seed and the events; {@code -Dverbose=true} adds a timeline.
 */
public final class LeaderSelectionExperiment {
    private static final int STEPS_PER_SECOND = 4;

    private record Step(Phase phase, String leaders, long electionCount) {}

    public static void main(String[] arguments) {
        for (int index = 2; index < arguments.length; index++) {
            runEvent(Integer.parseInt(arguments[0]), Long.parseLong(arguments[1]), arguments[index]);
        }
    }

    private static void runEvent(int nodesPerSite, long seed, String event) {
        var load = new PurchaseLoad(seed, nodesPerSite, Integer.getInteger("rate", 4_000));
        SimulatedMachine leader = load.simulation.inspector.findLeader(0);
        String[] parts = event.split(":");
        double value = parts.length > 1 ? Double.parseDouble(parts[1]) : 0;
        load.runPhase(2 * SECOND);
        long electionCount = load.countElections();
        Runnable repair = () -> {};
        switch (parts[0]) {
            case "starve" -> leader.cpuShare = value;
            case "starve-follower" -> load.cluster.listSite(1).getFirst().cpuShare = value;
            case "starve-all" -> load.cluster.machines.forEach(machine -> machine.cpuShare = value);
            case "stall" -> leader.maxIterationNanos = (long) value * MILLISECOND;
            case "pause" -> leader.getProcess().pauseFor((long) value * MILLISECOND);
            case "kill" -> leader.killProcess(10 * SECOND);
            case "stop" -> leader.getProcess().loops.forEach(loop -> loop.getNodeLoop().getRaft().beginShutdown());
            case "lose-site" -> repair = load.cluster.isolateSite(0);
            default -> {}
        }
        List<Step> steps = new ArrayList<>();
        runSteps(load, 10, parts[0].equals("overload") || (parts[0].equals("lose-site") && value > 0) ? value : 1, steps);
        repair.run();
        load.cluster.machines.forEach(machine -> {
            machine.cpuShare = 1;
            machine.maxIterationNanos = 0;
            if (machine.isRunning()) {
                machine.getProcess().loops.forEach(loop -> loop.getNodeLoop().getRaft().cancelShutdown());
            }
        });
        runSteps(load, 8, 1, steps);
        load.runPhase(SECOND);
        List<Step> fault = steps.subList(0, 10 * STEPS_PER_SECOND);
        List<Step> recovery = steps.subList(fault.size(), steps.size());
        System.out.printf(
                "%-20s fault: %s, leaders %s | recovery: %s, leaders after 5 s %s%n",
                event,
                describeSteps(load, fault, electionCount),
                fault.getLast().leaders,
                describeSteps(load, recovery, fault.getLast().electionCount),
                recovery.get(5 * STEPS_PER_SECOND - 1).leaders);
        for (int index = 0; Boolean.getBoolean("verbose") && index < steps.size(); index++) {
            System.out.printf(
                    "  %5.2f s: %s, leaders %s%n",
                    (index + 1.0) / STEPS_PER_SECOND,
                    describeSteps(load, steps.subList(index, index + 1), electionCount),
                    steps.get(index).leaders);
        }
    }

    private static void runSteps(PurchaseLoad load, int secondCount, double loadFactor, List<Step> steps) {
        for (int step = 0; step < secondCount * STEPS_PER_SECOND; step++) {
            Phase phase = load.runPhase(SECOND / STEPS_PER_SECOND, loadFactor);
            String leaders = load.countLeaders(0) + "/" + load.countLeaders(1) + "/" + load.countLeaders(2);
            steps.add(new Step(phase, leaders, load.countElections()));
        }
    }

    private static String describeSteps(PurchaseLoad load, List<Step> steps, long previousElectionCount) {
        return "late %.3f s + hot %.3f s, %d refusals, mean %d ms, %d elections"
                .formatted(
                        steps.stream().mapToDouble(step -> step.phase.ordinaryLateCount).sum() / load.ratePerSecond,
                        steps.stream().mapToDouble(step -> step.phase.hotLateCount).sum() / load.ratePerSecond,
                        steps.stream().mapToInt(step -> step.phase.refusalCount).sum(),
                        steps.stream().mapToLong(step -> step.phase.totalLatencyNanos).sum()
                                / steps.stream().mapToInt(step -> step.phase.arrivalCount).sum()
                                / MILLISECOND,
                        steps.getLast().electionCount - previousElectionCount);
    }
}
