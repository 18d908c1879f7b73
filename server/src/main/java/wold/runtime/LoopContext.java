package wold.runtime;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import wold.time.Clock;

/**
 * What the classes that one event loop owns may use of the outside. The loop owns each shard for which
 * {@code shard % loopCount == loopIndex}.
 *
 * @param executor runs a task later on this loop; the only member that another thread may use
 */
public record LoopContext(
        int nodeId,
        int loopIndex,
        int loopCount,
        Clock clock,
        RandomGenerator random,
        Executor executor,
        FaultInjector faults) {
    public void reachFaultPoint(String faultPoint) {
        faults.reachFaultPoint(faultPoint);
    }
}
