package wold.node.admin;

import java.util.List;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterSettings;
import wold.metadata.MapCommand;
import wold.node.Node;
import wold.node.monitoring.NodeReport;

/** Gives a cluster without settings those of this node's file, and follows the cluster's afterwards. */
public final class SettingsWatcher {
    private static final Logger LOG = LoggerFactory.getLogger(SettingsWatcher.class);

    private final Node node;
    private final ClusterSettings configured;
    private final IntConsumer setClientTimeoutMillis;
    private final CommandSender sender;
    private ClusterSettings applied = ClusterSettings.NONE;

    /** The controller reads the settings other than the client timeout from the map. */
    public SettingsWatcher(Node node, ClusterSettings configured, IntConsumer setClientTimeoutMillis) {
        this.node = node;
        this.configured = configured;
        this.setClientTimeoutMillis = setClientTimeoutMillis;
        sender = new CommandSender(node);
    }

    public void pollSettings() {
        ClusterMap map = node.getMap();
        // A stored map ends the bootstrap, so the settings wait for another change to store one.
        if (map.version() > 0
                && !map.settings().isComplete()
                && map.topology()
                        .isCandidate(
                                map.topology().getMetadataShard(),
                                node.getLoop(0).getContext().nodeId())) {
            sender.sendUnlessBusy(new MapCommand.InitializeSettings(configured.withDefaults()));
        }
        if (!map.settings().equals(applied)) {
            applied = map.settings();
            setClientTimeoutMillis.accept(
                    getEffectiveSettings().getValue(ClusterSettings.Setting.CLIENT_TIMEOUT_MILLIS));
            LOG.info("using the cluster's settings={}", applied.valueByName());
            listDifferences().forEach(difference -> LOG.warn("the cluster file has {}", difference));
        }
    }

    /** Any thread may call it. */
    public NodeReport.Settings getStatus() {
        return new NodeReport.Settings(getEffectiveSettings().valueByName(), listDifferences());
    }

    private ClusterSettings getEffectiveSettings() {
        return configured.withDefaults().withValues(node.getMap().settings());
    }

    private List<String> listDifferences() {
        return configured.listDifferences(node.getMap().settings());
    }
}
