package wold.transport.netty;

import java.time.Instant;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * The delay and partitions of a test cluster, which the receiver of a frame applies. Both are off by default because
 * they only make a real network worse; journal/event-loop.md has the measured precision.
 */
public final class InjectedConditions {
    private final Map<String, Long> delayNanosBySite;
    private volatile Set<String> isolatedNames = Set.of();

    /** Takes the one-way delay from each other site to this node's site. */
    public InjectedConditions(Map<String, Long> delayNanosBySite) {
        this.delayNanosBySite = Map.copyOf(delayNanosBySite);
    }

    /** Drops all traffic that crosses the boundary of one of these sites or nodes. Any thread may call it. */
    public void setIsolatedNames(Set<String> names) {
        isolatedNames = Set.copyOf(names);
    }

    long getDelayNanos(PeerIdentity peer) {
        return delayNanosBySite.getOrDefault(peer.site(), 0L);
    }

    long getTimestampMicros() {
        if (delayNanosBySite.isEmpty()) {
            return 0;
        }
        Instant now = Instant.now();
        return TimeUnit.SECONDS.toMicros(now.getEpochSecond()) + now.getNano() / 1000;
    }

    boolean isPartitioned(PeerIdentity self, PeerIdentity peer) {
        Set<String> names = isolatedNames;
        if (names.isEmpty()) {
            return false;
        }
        return names.contains(self.name())
                || names.contains(peer.name())
                || (!self.site().equals(peer.site()) && (names.contains(self.site()) || names.contains(peer.site())));
    }
}
