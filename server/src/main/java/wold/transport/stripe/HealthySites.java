package wold.transport.stripe;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The other sites whose probes arrive over a link with little loss. Any thread may call it. */
public final class HealthySites {
    private static final double MAX_RETRANSMISSION_RATE = 0.03;
    /** Exceeds the interval of an idle link's probes. */
    private static final long VALIDITY_NANOS = MILLISECONDS.toNanos(1_500);

    private final Map<String, Long> probeNanosBySite = new ConcurrentHashMap<>();

    public void recordProbe(String site, RetransmissionRate rate, long nowNanos) {
        if (rate.getExpectedRate() < MAX_RETRANSMISSION_RATE) {
            probeNanosBySite.put(site, nowNanos);
        }
    }

    /** Returns whether this node's site has a majority without {@code site}. If not, even a lossy link to it is needed. */
    public boolean hasAlternativeTo(String site, long nowNanos) {
        return probeNanosBySite.entrySet().stream()
                .anyMatch(entry -> !entry.getKey().equals(site) && nowNanos - entry.getValue() < VALIDITY_NANOS);
    }
}
