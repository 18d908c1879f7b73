package wold.gateway;

import wold.gateway.http.HttpSettings;

/**
 * The limits of one loop's gateway.
 *
 * @param maxInFlightRequests requests that were admitted and are not answered yet
 */
public record GatewaySettings(int maxInFlightRequests, HttpSettings http) {
    public static final GatewaySettings DEFAULT = new GatewaySettings(16_384, HttpSettings.DEFAULT);
}
