package wold.runtime;

/** Named protocol steps at which the simulator can crash a node, by throwing from {@link #reach}. */
public interface FaultInjector {
    FaultInjector NONE = _ -> {};

    void reach(String faultPoint);
}
