package wold.node;

import java.util.Arrays;
import org.agrona.collections.IntHashSet;
import wold.routing.Member;
import wold.routing.Move;
import wold.routing.Topology;

/**
 * The nodes to which replication and control messages may take a fallback route. A quorum tolerates any other failed link, but a
 * move needs its target, and the controller needs the heartbeats of its own site. The pings that monitor those links
 * also bring the metadata group's cluster time to idle nodes.
 */
final class FallbackRoutePeers {
    private final IntHashSet nodeIds = new IntHashSet();
    private final Member self;

    FallbackRoutePeers(Member self) {
        this.self = self;
    }

    void setTopology(Topology topology) {
        nodeIds.clear();
        for (Move move : topology.getMoves()) {
            if (topology.getTargetId(move) == self.id()) {
                Arrays.stream(topology.getCandidates(move.shard())).forEach(nodeIds::add);
            } else if (topology.isCandidate(move.shard(), self.id())) {
                nodeIds.add(topology.getTargetId(move));
            }
        }
        boolean holdsMetadata = topology.isCandidate(topology.getMetadataShard(), self.id());
        Arrays.stream(topology.listNodeIds(self.site()))
                .filter(nodeId -> holdsMetadata || topology.isCandidate(topology.getMetadataShard(), nodeId))
                .forEach(nodeIds::add);
    }

    boolean containsNode(int nodeId) {
        return nodeIds.contains(nodeId);
    }
}
