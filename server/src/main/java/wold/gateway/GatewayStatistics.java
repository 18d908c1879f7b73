package wold.gateway;

import org.HdrHistogram.Histogram;

/**
 * A snapshot of one loop's gateway. The totals count from its start; {@code latencyMicros} is a copy that holds the
 * time from arrival to response of every admitted request.
 *
 * @param clientErrorTotal responses with a status from 400 to 499, cancellations included and throttling excluded
 */
public record GatewayStatistics(
        int connectionCount,
        int inFlightCount,
        long bufferedBytes,
        long successTotal,
        long clientErrorTotal,
        long serverErrorTotal,
        long throttledTotal,
        long droppedLogLineTotal,
        Histogram latencyMicros) {}
