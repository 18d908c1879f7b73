package wold.gateway.api;

import wold.item.TableHistory;
import wold.time.ClusterClock;

/**
 * Orders a request's departure relative to a table's activation, without any node's wall clock.
 *
 * @param arrivalMillis in cluster time
 * @param signedSeconds by the client's clock; negative without a signature
 */
public record RequestTime(long arrivalMillis, long signedSeconds) {
    /** Returns whether the request may have been sent before the table got its name. */
    public boolean mayPrecedeActivation(TableHistory history) {
        return ClusterClock.getElapsedMillis(history.activationMillis(), arrivalMillis) < 0
                || (signedSeconds >= 0 && signedSeconds <= history.activationSignedSeconds());
    }
}
