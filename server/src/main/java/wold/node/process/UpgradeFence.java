package wold.node.process;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.metadata.ClusterMap;
import wold.metadata.Upgrade;
import wold.time.Clock;
import wold.transport.netty.UpgradeCheck;

/** Separates the cluster from nodes that were added during an upgrade that it has rolled back. */
final class UpgradeFence implements UpgradeCheck {
    /** After this uptime, a node in its first upgrade accepts unlisted peers, which may have replaced all listed ones. */
    static final long MEMBER_TIMEOUT_NANOS = SECONDS.toNanos(30);

    private final int nodeId;
    private final Supplier<ClusterMap> mapSupplier;
    private final boolean hasWitnessedUpgrade;
    private final Clock clock;
    private final long startNanos;
    private volatile boolean isAbandoned;

    /** {@code hasWitnessedUpgrade} says whether an earlier process of this node had a map with an assigned upgrade id. */
    UpgradeFence(int nodeId, Supplier<ClusterMap> mapSupplier, boolean hasWitnessedUpgrade, Clock clock) {
        this.nodeId = nodeId;
        this.mapSupplier = mapSupplier;
        this.hasWitnessedUpgrade = hasWitnessedUpgrade;
        this.clock = clock;
        startNanos = clock.getNanos();
    }

    @Override
    public long getUpgradeId() {
        return getAnnouncedId(mapSupplier.get());
    }

    @Override
    public @Nullable String findConflict(int peerId, long peerUpgradeId) {
        ClusterMap map = mapSupplier.get();
        long ownUpgradeId = getAnnouncedId(map);
        if (isAbandoned) {
            return "nodeId=" + nodeId + " has the data of upgradeId=" + ownUpgradeId + ", which was rolled back";
        }
        if (peerUpgradeId == ownUpgradeId
                || ownUpgradeId == Upgrade.UNKNOWN_ID
                || !Upgrade.isAssignedId(peerUpgradeId)) {
            return null;
        }
        if (ownUpgradeId == Upgrade.PENDING_ID) {
            boolean isAccepted = map.topology().getNode(peerId) != null
                    || (!hasWitnessedUpgrade && clock.getNanos() - startNanos >= MEMBER_TIMEOUT_NANOS);
            return isAccepted
                    ? null
                    : "nodeId=" + nodeId + " has the cluster map of an earlier release, which lacks nodeId=" + peerId
                            + ", and waits for a listed node; if no upgrade was rolled back, nodeId=" + nodeId
                            + " has the outdated data directory, and otherwise nodeId=" + peerId;
        }
        if (peerUpgradeId > ownUpgradeId
                && map.upgrade().isAddedNode(nodeId)
                && !map.upgrade().isAddedNode(peerId)) {
            // Added nodes could otherwise form quorums among themselves.
            isAbandoned = true;
        }
        return "nodeId=" + nodeId + " has upgradeId=" + ownUpgradeId + " and nodeId=" + peerId + " has upgradeId="
                + peerUpgradeId + "; the earlier upgrade was rolled back";
    }

    @Override
    public boolean isUpgradeAbandoned() {
        return isAbandoned;
    }

    private static long getAnnouncedId(ClusterMap map) {
        return map.version() == 0 ? Upgrade.UNKNOWN_ID : map.upgrade().id();
    }
}
