package wold.tools.cluster;

import java.time.Duration;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wold.node.admin.OperatorApi;
import wold.routing.Member;
import wold.routing.NodeEntry;

/** Membership changes of a local or deployed cluster, through the API. */
public final class MembershipCommands {
    private static final Duration REMOVAL_TIMEOUT = Duration.ofHours(24);

    private final ClusterDirectory directory;

    public MembershipCommands(ClusterDirectory directory) {
        this.directory = directory;
    }

    /** Returns once the node holds no replica, and drops it from {@code cluster.json}. It can be repeated.
     *
     * @return the entry at the time it was dropped, with the pid of the latest start
     */
    public ClusterFile.Node removeNode(String name) {
        ClusterFile file = directory.readClusterFile();
        Member member = ClusterDirectory.createMember(file.getNode(name));
        try (AdminClient client = new AdminClient(file)) {
            client.callCluster("RemoveNode", Map.of("Name", name, "Member", OperatorApi.MAPPER.valueToTree(member)));
        }
        waitForState(name, REMOVAL_TIMEOUT, "removed", state -> state == NodeEntry.State.REMOVED);
        ClusterFile.Node[] droppedNode = new ClusterFile.Node[1];
        directory.updateClusterFile(current -> {
            droppedNode[0] = current.getNode(name);
            return current.withoutNode(name);
        });
        return droppedNode[0];
    }

    void waitUntilJoined(String name, Duration timeout) {
        waitForState(name, timeout, "a member", state -> state == NodeEntry.State.ACTIVE);
    }

    private void waitForState(
            String name, Duration timeout, String description, Predicate<NodeEntry.@Nullable State> isExpected) {
        try (AdminClient client = new AdminClient(directory.readClusterFile())) {
            if (!Polling.waitUntil(
                    timeout,
                    Duration.ofMillis(500),
                    () -> isExpected.test(ClusterStatus.fetchStatus(client).findState(name)))) {
                throw new CommandException("node " + name + " is not " + description + " after " + timeout.toSeconds()
                        + " s:\n" + ClusterStatus.fetchStatus(client).formatText());
            }
        }
    }
}
