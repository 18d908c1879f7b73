package wold.tools.cluster;

import java.util.List;
import wold.node.config.ClusterConfig.InjectedDelay;

/** The round trips that a local cluster injects between its sites. */
public enum NetworkProfile {
    STANDARD(1),
    FAR(2),
    NONE(0);

    private final int factor;

    NetworkProfile(int factor) {
        this.factor = factor;
    }

    List<InjectedDelay> listDelays() {
        return factor == 0
                ? List.of()
                : List.of(
                        new InjectedDelay("a", "b", 40 * factor),
                        new InjectedDelay("a", "c", 60 * factor),
                        new InjectedDelay("b", "c", 80 * factor));
    }
}
