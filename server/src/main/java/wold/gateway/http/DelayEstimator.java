package wold.gateway.http;

/**
 * Estimates how long each signed request of one connection spent in the network, without comparing two machines' clocks.
 * The first one cannot have left before the handshake. A later one left after its predecessor, by the difference of their dates.
 */
final class DelayEstimator {
    private long previousArrivalMillis;
    private long previousSignedSeconds = Long.MAX_VALUE;

    DelayEstimator(long acceptMillis) {
        previousArrivalMillis = acceptMillis;
    }

    /** Such a request has no date, so it only replaces the handshake. */
    void recordUnsignedRequest(long arrivalMillis) {
        if (previousSignedSeconds == Long.MAX_VALUE) {
            previousArrivalMillis = arrivalMillis;
        }
    }

    long estimateDelayMillis(long signedSeconds, long arrivalMillis) {
        // A proxy's connection carries the dates of several clients, so they can decrease.
        long elapsedSeconds = signedSeconds > previousSignedSeconds ? signedSeconds - previousSignedSeconds : 0;
        long departureMillis = previousArrivalMillis + elapsedSeconds * 1000;
        previousArrivalMillis = arrivalMillis;
        previousSignedSeconds = signedSeconds;
        return Math.max(0, arrivalMillis - departureMillis);
    }
}
