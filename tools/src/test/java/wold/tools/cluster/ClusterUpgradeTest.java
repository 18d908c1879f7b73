package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.DeserializationFeature;
import wold.node.admin.OperatorApi;
import wold.node.monitoring.NodeReport;
import wold.node.monitoring.NodeVersions;

class ClusterUpgradeTest {
    private static final NodeVersions UPGRADED = new NodeVersions("0.6.0", 6, 5, 5, null);

    @Test
    void refusesARollingUpgradeFromVersion4AlsoAfterOneNodeWasUpgraded() {
        ClusterStatus status = createStatus(UPGRADED, new NodeVersions("0.5.0", 5, 4, 4, null));

        assertThatThrownBy(() -> ClusterUpgrade.requireSupportedVersion(status))
                .hasMessageContainingAll("Cluster version: 4", "wold cluster finalize");
        assertThat(new ClusterUpgrade(status).describeVersion().orElseThrow()).startsWith("Cluster version: 4");
    }

    @Test
    void permitsARollingUpgradeFromVersion5() {
        ClusterStatus status = createStatus(UPGRADED, new NodeVersions("0.5.0", 5, 5, 5, null));

        assertThatCode(() -> ClusterUpgrade.requireSupportedVersion(status)).doesNotThrowAnyException();
        assertThat(new ClusterUpgrade(status).describeVersion().orElseThrow())
                .startsWith("Cluster version: 5. An upgrade to version 6");
    }

    private static ClusterStatus createStatus(NodeVersions first, NodeVersions second) {
        return new ClusterStatus(List.of(createView(1, first), createView(2, second)), null);
    }

    private static ClusterStatus.NodeView createView(int nodeId, NodeVersions versions) {
        NodeReport report = OperatorApi.MAPPER
                .readerFor(NodeReport.class)
                .without(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
                .readValue(OperatorApi.MAPPER.writeValueAsString(Map.of("Versions", versions)));
        return new ClusterStatus.NodeView(
                new ClusterFile.Node(nodeId, "n" + nodeId, "a", "http://127.0.0.1:1", null, null, false), report, "");
    }
}
