package wold.node;

import wold.metadata.PlacementSettings;
import wold.raft.RaftSettings;
import wold.routing.ForwardingSettings;
import wold.storage.environment.StorageSettings;
import wold.transaction.support.TransactionSettings;
import wold.transport.TransportSettings;

/** The timeouts and limits of each part of a node. They may differ between nodes and between starts. */
public record NodeSettings(
        TransportSettings transport,
        ForwardingSettings forwarding,
        StorageSettings storage,
        RaftSettings raft,
        TransactionSettings transaction,
        PlacementSettings placement) {

    public static final NodeSettings DEFAULT = new NodeSettings(
            TransportSettings.DEFAULT,
            ForwardingSettings.DEFAULT,
            StorageSettings.DEFAULT,
            RaftSettings.DEFAULT,
            TransactionSettings.DEFAULT,
            PlacementSettings.DEFAULT);
}
