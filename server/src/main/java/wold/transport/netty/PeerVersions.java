package wold.transport.netty;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import wold.runtime.VersionRange;
import wold.runtime.Versions;

/** Decides with which peers a node exchanges frames, by their cluster versions. Any thread may call it. */
public final class PeerVersions {
    private final AtomicInteger highestFinalizedVersion = new AtomicInteger();
    private final Map<Integer, String> conflictByNodeId = new ConcurrentHashMap<>();
    private volatile int storedVersion;

    /** What a handshake says about its sender. {@code finalizedVersion} is the one on its disk, or 0. */
    record Offer(String release, VersionRange supported, int finalizedVersion) {}

    /** Returns the lowest cluster version that this node's release and disk allow. */
    public int getMinVersion() {
        return Math.max(storedVersion, Versions.SUPPORTED.min());
    }

    /** Called once the disk refuses every release that lacks {@code version}. */
    public void setStoredVersion(int version) {
        storedVersion = version;
    }

    /** Returns the highest version that an accepted peer has stored, or 0. */
    public int getHighestFinalizedVersion() {
        return highestFinalizedVersion.get();
    }

    /** Returns the conflict with a dialed peer that has had no successful handshake since, or null. */
    public @Nullable String findRecordedConflict() {
        return conflictByNodeId.values().stream().findFirst().orElse(null);
    }

    Offer createOffer() {
        return new Offer(Versions.RELEASE, Versions.SUPPORTED, storedVersion);
    }

    /** Returns null if both ends support the version that the cluster has, as far as they know. */
    static @Nullable String findConflict(Offer own, Offer peer, String peerName) {
        int version = Math.max(
                Math.max(own.finalizedVersion, peer.finalizedVersion),
                Math.min(own.supported.min(), peer.supported.min()));
        String conflict = describeConflict(own, "this node", version, "node " + peerName);
        return conflict != null ? conflict : describeConflict(peer, "node " + peerName, version, "this node");
    }

    private static @Nullable String describeConflict(Offer offer, String name, int version, String otherName) {
        if (offer.supported.containsVersion(version)) {
            return null;
        }
        boolean isTooOld = offer.supported.max() < version;
        return "%s runs wold %s (%s), which is too %s for cluster version %d of %s; %s"
                .formatted(
                        name,
                        offer.release,
                        offer.supported,
                        isTooOld ? "old" : "new",
                        version,
                        otherName,
                        isTooOld
                                ? "a finalized upgrade cannot be rolled back"
                                : "start the previous release again and run `wold cluster finalize`, or upgrade with all nodes stopped; see docs/operators/upgrades.md");
    }

    void recordConflict(int nodeId, String conflict) {
        conflictByNodeId.put(nodeId, conflict);
    }

    void recordAcceptance(int nodeId, Offer offer) {
        conflictByNodeId.remove(nodeId);
        highestFinalizedVersion.accumulateAndGet(offer.finalizedVersion, Math::max);
    }
}
