package wold.gateway;

import wold.gateway.http.HttpSettings;

/**
 * The limits of one loop's gateway.
 *
 * @param maxInFlightRequests requests that were admitted and are not answered yet
 * @param maxLoopLagMillis the sustained loop lag above which requests are throttled
 */
public record GatewaySettings(int maxInFlightRequests, int maxLoopLagMillis, HttpSettings http) {
    public static final GatewaySettings DEFAULT = new GatewaySettings(16_384, 100, HttpSettings.DEFAULT);
}
