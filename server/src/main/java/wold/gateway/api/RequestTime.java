package wold.gateway.api;

import wold.item.TableHistory;
import wold.time.ClusterClock;

/**
 * Orders a request's departure relative to a table's activation.
 *
 * @param arrivalMillis in cluster time
 * @param signedSeconds by the client's clock; negative without a signature
 * @param wallMillis an upper bound of the current time
 */
public record RequestTime(long arrivalMillis, long signedSeconds, long wallMillis) {
    /** The resolution of a date, plus the time in which an undelayed request arrives. */
    private static final long EQUAL_DATE_WINDOW_MILLIS = 1_500;

    /** From this age on, an activation's date counts as at most this far ahead of the node's clock, which limits the refusals that a wrong date causes. */
    private static final long MAX_OFFSET_SECONDS = 25;

    /** Returns whether the request may have been sent before the table got its name. */
    public boolean mayPrecedeActivation(TableHistory history) {
        long ageMillis = ClusterClock.getElapsedMillis(history.activationMillis(), arrivalMillis);
        return ageMillis < 0 || isDatedBeforeActivation(history, ageMillis < EQUAL_DATE_WINDOW_MILLIS ? 1 : 0);
    }

    private boolean isDatedBeforeActivation(TableHistory history, long minDifferenceSeconds) {
        long ageMillis = ClusterClock.getElapsedMillis(history.activationMillis(), arrivalMillis);
        long activationSeconds = ageMillis < MAX_OFFSET_SECONDS * 1000
                ? history.activationSignedSeconds()
                : Math.min(history.activationSignedSeconds(), (wallMillis - ageMillis) / 1000 + MAX_OFFSET_SECONDS);
        return ageMillis < TableHistory.MAX_REQUEST_DELAY_MILLIS
                && signedSeconds >= 0
                && activationSeconds - signedSeconds >= minDifferenceSeconds;
    }
}
