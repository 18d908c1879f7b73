package wold.simulation;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the named steps that processes reach, and injects a fault at one of them on request. */
final class FaultPoints {
    /** Decides whether to inject the armed fault at this hit. */
    interface Trigger {
        boolean isTriggered(SimulatedMachine machine, String faultPoint, long hitCount);
    }

    private record ArmedFault(Trigger trigger, Consumer<SimulatedMachine> fault) {}

    private final Scheduler scheduler;
    private final List<Long> leaderTransferNanos = new ArrayList<>();
    private final Map<String, long[]> hitCountByName = new HashMap<>();
    private @Nullable ArmedFault armedFault;

    FaultPoints(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Injects {@code fault} once, into the machine that sets off {@code trigger}. Replaces any earlier request. */
    void armFault(Trigger trigger, Consumer<SimulatedMachine> fault) {
        armedFault = new ArmedFault(trigger, fault);
    }

    void disarmFault() {
        armedFault = null;
    }

    boolean isArmed() {
        return armedFault != null;
    }

    void reachPoint(SimulatedMachine machine, String faultPoint) {
        long hitCount = ++hitCountByName.computeIfAbsent(faultPoint, _ -> new long[1])[0];
        if (faultPoint.equals("raft.beforeLeaderTransfer")) {
            leaderTransferNanos.add(scheduler.getNanos());
        }
        ArmedFault armed = armedFault;
        if (armed != null && armed.trigger().isTriggered(machine, faultPoint, hitCount)) {
            armedFault = null;
            scheduler.recordEvent("point.injected." + faultPoint, machine);
            armed.fault().accept(machine);
        }
    }

    boolean hasLeaderTransferBetween(long startNanos, long endNanos) {
        return leaderTransferNanos.stream().anyMatch(nanos -> nanos >= startNanos && nanos < endNanos);
    }

    void reportCoverage() {
        hitCountByName.forEach((name, count) -> scheduler.addCoverage("point.reached." + name, count[0]));
    }
}
