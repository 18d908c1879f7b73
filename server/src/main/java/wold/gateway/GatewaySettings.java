package wold.gateway;

import wold.gateway.http.HttpSettings;

/**
 * The limits of one loop's gateway.
 *
 * @param maxInFlightRequests requests that were admitted and are not answered yet
 * @param encryptsFiles whether the node has a master key
 */
public record GatewaySettings(int maxInFlightRequests, HttpSettings http, boolean encryptsFiles) {
    public static final GatewaySettings DEFAULT = new GatewaySettings(16_384, HttpSettings.DEFAULT);

    public GatewaySettings(int maxInFlightRequests, HttpSettings http) {
        this(maxInFlightRequests, http, false);
    }
}
