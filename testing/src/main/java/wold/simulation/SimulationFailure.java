package wold.simulation;

/** A check of the simulator failed. It is an error so that no handler in the production code catches it. */
public final class SimulationFailure extends AssertionError {
    public SimulationFailure(String message) {
        super(message);
    }

    SimulationFailure(String message, Throwable cause) {
        super(message, cause);
    }
}
