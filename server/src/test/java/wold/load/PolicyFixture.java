package wold.load;

import java.util.SplittableRandom;
import wold.item.ShardRanges;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.runtime.ManualClock;

/** Creates the policy of a node with one loop, to which no other node reports a level. */
public final class PolicyFixture {
    private PolicyFixture() {}

    public static AdmissionPolicy createPolicy() {
        var context =
                new LoopContext(1, 0, 1, new ManualClock(), new SplittableRandom(1), Runnable::run, FaultInjector.NONE);
        return new AdmissionPolicy(context, new NodeLevels(context, () -> ShardRanges.createEqual(1), _ -> 1));
    }
}
