package wold.simulation;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Counts the named steps that processes reach, and injects a fault at one of them on request. */
public final class FaultPoints {
    /** Decides whether to inject the armed fault at this hit. */
    public interface Trigger {
        boolean isTriggered(SimulatedMachine machine, String faultPoint, long hitCount);
    }

    private record ArmedFault(Trigger trigger, Consumer<SimulatedMachine> fault) {}

    private final Scheduler scheduler;
    private final Map<String, long[]> hitCountByName = new HashMap<>();
    private @Nullable ArmedFault armedFault;

    FaultPoints(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Injects {@code fault} once, into the machine that sets off {@code trigger}. Replaces any earlier request. */
    public void armFault(Trigger trigger, Consumer<SimulatedMachine> fault) {
        armedFault = new ArmedFault(trigger, fault);
    }

    public void disarmFault() {
        armedFault = null;
    }

    public boolean isArmed() {
        return armedFault != null;
    }

    void reachPoint(SimulatedMachine machine, String faultPoint) {
        long hitCount = ++hitCountByName.computeIfAbsent(faultPoint, _ -> new long[1])[0];
        ArmedFault armed = armedFault;
        if (armed != null && armed.trigger().isTriggered(machine, faultPoint, hitCount)) {
            armedFault = null;
            scheduler.recordEvent("point.injected." + faultPoint, machine);
            armed.fault().accept(machine);
        }
    }

    void reportCoverage() {
        hitCountByName.forEach((name, count) -> scheduler.addCoverage("point.reached." + name, count[0]));
    }
}
