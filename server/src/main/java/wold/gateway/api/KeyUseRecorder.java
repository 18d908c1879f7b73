package wold.gateway.api;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import wold.catalog.Catalog;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.runtime.LoopContext;

/** Advances {@link AccessKey#lastUseMillis} in the cluster map, in the background. One loop uses an instance. */
final class KeyUseRecorder {
    private static final long COMMAND_INTERVAL_MILLIS = 100;
    private static final long RETRY_INTERVAL_MILLIS = 10_000;

    private final Catalog catalog;
    private final LoopContext loop;

    /** It differs between loops, so that one of them updates a busy key before the others try. */
    private final long maxAgeMillis;

    private final LinkedHashMap<String, Long> pendingMillisByKeyId = new LinkedHashMap<>();
    private boolean isCommandInFlight;
    private long nextCommandNanos;

    KeyUseRecorder(Catalog catalog, LoopContext loop) {
        this.catalog = catalog;
        this.loop = loop;
        long minimumMillis = AccessKey.MIN_USE_INTERVAL_MILLIS;
        maxAgeMillis = new SplittableRandom(((long) loop.nodeId() << 32) + loop.loopIndex())
                .nextLong(minimumMillis, 2 * minimumMillis);
        nextCommandNanos = loop.clock().getNanos();
    }

    void recordUse(AccessKey key) {
        long wallMillis = loop.clock().getWallMillis();
        if (Math.abs(wallMillis - key.lastUseMillis()) >= maxAgeMillis) {
            // One wrong clock cannot move the sites' median.
            pendingMillisByKeyId.put(key.id(), catalog.getMedianWallMillis(wallMillis));
        }
    }

    void sendPendingUse() {
        if (pendingMillisByKeyId.isEmpty() || isCommandInFlight || loop.clock().getNanos() - nextCommandNanos < 0) {
            return;
        }
        Map.Entry<String, Long> use = pendingMillisByKeyId.pollFirstEntry();
        AccessKey key = catalog.getAccessKey(use.getKey());
        if (key == null || key.withUse(use.getValue()).equals(key)) {
            return;
        }
        isCommandInFlight = true;
        catalog.recordKeyUse(key.id(), use.getValue(), status -> {
            isCommandInFlight = false;
            if (status != MapStatus.OK) {
                pendingMillisByKeyId.putIfAbsent(use.getKey(), use.getValue());
            }
            nextCommandNanos = loop.clock().getNanos()
                    + MILLISECONDS.toNanos(status == MapStatus.OK ? COMMAND_INTERVAL_MILLIS : RETRY_INTERVAL_MILLIS);
        });
    }
}
