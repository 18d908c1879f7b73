package wold.node.admin;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterVersions;
import wold.metadata.MapCommand;
import wold.node.Node;
import wold.node.StartupException;
import wold.node.monitoring.NodeVersions;
import wold.runtime.StorageException;
import wold.runtime.VersionRange;
import wold.runtime.Versions;
import wold.storage.environment.VersionFile;
import wold.transport.netty.PeerVersions;

/** A node's part of an upgrade: it stores a finalized cluster version, and keeps its entry of {@link ClusterVersions} current. */
public final class VersionReporter {
    private static final Logger LOG = LoggerFactory.getLogger(VersionReporter.class);

    private final Node node;
    private final int nodeId;
    private final PeerVersions peers;
    private final CommandSender sender;
    private int loggedVersion;

    /** Called before the node connects to a peer. Throws {@link StartupException} if this release is too new for the cluster. */
    public VersionReporter(Node node, PeerVersions peers) {
        this.node = node;
        this.peers = peers;
        nodeId = node.getLoop(0).getContext().nodeId();
        sender = new CommandSender(node);
        loggedVersion = node.getMap().versions().activeVersion();
        if (loggedVersion < Versions.SUPPORTED.min()) {
            throw new StartupException(Versions.DESCRIPTION + " is too new for cluster version " + loggedVersion
                    + "; start the previous release, and let `wold cluster finalize` finish");
        }
        peers.setStoredVersion(VersionFile.readVersion(node.getDisk()));
    }

    /** Blocks, so no loop may call it. */
    public void pollVersions() {
        ClusterMap map = node.getMap();
        ClusterVersions versions = map.versions();
        // A node with an empty or old disk learns the version from a handshake, and accepts no frame before it has
        // stored it.
        int requiredVersion = Math.max(versions.requiredVersion(), peers.getHighestFinalizedVersion());
        if (requiredVersion > peers.getMinVersion() && Versions.SUPPORTED.containsVersion(requiredVersion)) {
            storeVersion(requiredVersion);
        }
        if (versions.activeVersion() != loggedVersion) {
            loggedVersion = versions.activeVersion();
            LOG.info("writing the formats of cluster version {}", loggedVersion);
        }
        var range = new VersionRange(peers.getMinVersion(), Versions.SUPPORTED.max());
        // The removal of the last node that had not stored requiredVersion also completes an upgrade.
        boolean mayBeOutdated =
                !versions.getRange(nodeId).equals(range) || versions.requiredVersion() > versions.activeVersion();
        if (mayBeOutdated && !versions.withReport(map.topology(), nodeId, range).equals(versions)) {
            sender.sendUnlessBusy(new MapCommand.ReportVersions(nodeId, range));
        }
    }

    public NodeVersions getStatus() {
        return new NodeVersions(
                Versions.RELEASE,
                Versions.SUPPORTED.max(),
                node.getMap().versions().activeVersion(),
                node.getMap().versions().requiredVersion(),
                peers.findRecordedConflict());
    }

    private void storeVersion(int version) {
        try {
            VersionFile.writeVersion(node.getDisk(), version);
            peers.setStoredVersion(version);
            LOG.info("refusing releases without cluster version {} from now on", version);
        } catch (StorageException exception) {
            LOG.warn("cannot store cluster version {}: {}", version, exception.getMessage());
        }
    }
}
