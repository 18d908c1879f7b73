package wold.client;

import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;

/** The expiry time of one call's idempotency item. It rises if a response shows that this host's wall clock lags. */
final class KeyExpiry {
    /** The documented 20 minutes, and the five by which the clock of a node that accepts a signature can be ahead. */
    private static final Duration MIN_RETENTION = Duration.ofMinutes(25);

    /** Keeps the item, and so the token, unchanged between the attempts of a call. */
    private static final Duration INCREASE_MARGIN = Duration.ofMinutes(1);

    private final InstantSource clock;
    private final int deadlineMillis;
    private Instant expiry;

    KeyExpiry(Instant requestedExpiry, InstantSource clock, int deadlineMillis) {
        this.expiry = requestedExpiry;
        this.clock = clock;
        this.deadlineMillis = deadlineMillis;
    }

    /** Returns the epoch second for a request that is sent now. */
    synchronized long computeEpochSecond() {
        Instant minExpiry = clock.instant().plus(MIN_RETENTION).plusMillis(deadlineMillis);
        if (expiry.isBefore(minExpiry)) {
            expiry = minExpiry.plus(INCREASE_MARGIN);
        }
        return expiry.getEpochSecond();
    }
}
