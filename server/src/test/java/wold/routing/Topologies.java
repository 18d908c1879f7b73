package wold.routing;

import java.util.ArrayList;
import java.util.List;

/** Test topologies. Node {@code index} of site a, b or c has the id {@code 3 * index + 1}, 2 or 3. */
public final class Topologies {
    public static final List<String> SITES = List.of("a", "b", "c");

    private Topologies() {}

    public static Member createMember(String site, int index) {
        int id = 3 * index + SITES.indexOf(site) + 1;
        String host = "node-" + Integer.toHexString(id * 0x9E3779B9) + "." + site + ".example.com";
        return new Member(id, site + index, site, host + ":7000", "https://" + host + ":8000");
    }

    public static List<Member> createMembers(int nodesPerSite) {
        List<Member> members = new ArrayList<>();
        for (int index = 0; index < nodesPerSite; index++) {
            for (String site : SITES) {
                members.add(createMember(site, index));
            }
        }
        return members;
    }

    public static Topology createTopology(int nodesPerSite, int shardCount, int replicaCount) {
        return Topology.createBootstrap(createMembers(nodesPerSite), shardCount, replicaCount);
    }

    public static Topology setState(Topology topology, int nodeId, NodeEntry.State state) {
        return topology.withNode(topology.getNode(nodeId).withState(state));
    }
}
