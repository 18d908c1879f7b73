package wold.runtime;

/** Named protocol steps at which the simulator can crash a node, by throwing from {@link #reachFaultPoint}. */
public interface FaultInjector {
    FaultInjector NONE = _ -> {};

    void reachFaultPoint(String faultPoint);
}
