package wold.tools.bench.operations;

/**
 * Finds the number of closed-loop clients at which requests start to queue. Below that load most of a node's CPU time is
 * the fixed cost of its loop iterations, and above it, refusals.
 */
final class ClientCountController {
    static final int STEP_MILLIS = 250;

    private static final int MAX_CLIENT_COUNT = 32_768;
    private static final double INCREASE_FACTOR = 1.6;
    private static final double DECREASE_FACTOR = 0.85;

    // The mean latency of a step, over the lowest of any step.
    private static final double MAX_LATENCY_RATIO_FOR_INCREASE = 1.25;
    private static final double MIN_LATENCY_RATIO_FOR_DECREASE = 2;

    private int clientCount;
    private double lowestLatencyMicros = Double.MAX_VALUE;

    /** The responses during one step. */
    record Step(long successCount, long latencySumMicros, long retryableCount) {}

    ClientCountController(int initialClientCount) {
        clientCount = initialClientCount;
    }

    /** Returns the number of clients for the step after {@code step}. */
    int adjustClientCount(Step step) {
        if (step.successCount() == 0 && step.retryableCount() == 0) {
            return clientCount;
        }
        double latencyMicros = (double) step.latencySumMicros() / step.successCount();
        if (step.retryableCount() * 100 > step.successCount()
                || latencyMicros > MIN_LATENCY_RATIO_FOR_DECREASE * lowestLatencyMicros) {
            clientCount = (int) Math.ceil(clientCount * DECREASE_FACTOR);
        } else if (latencyMicros < MAX_LATENCY_RATIO_FOR_INCREASE * lowestLatencyMicros) {
            clientCount = Math.min(MAX_CLIENT_COUNT, (int) Math.ceil(clientCount * INCREASE_FACTOR));
            lowestLatencyMicros = Math.min(lowestLatencyMicros, latencyMicros);
        }
        return clientCount;
    }
}
