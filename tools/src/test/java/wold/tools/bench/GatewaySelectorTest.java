package wold.tools.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.tools.cluster.ClusterFile.Node;

class GatewaySelectorTest {
    /** Returns one site's nodes, three on each host. The first {@code gatewayHostCount} hosts hold no shards. */
    private static List<Node> createNodes(int hostCount, int gatewayHostCount) {
        return IntStream.range(0, 3 * hostCount)
                .mapToObj(id -> new Node(
                        id,
                        "a" + id,
                        "a",
                        "https://host" + id / 3 + ":" + (1 + id % 3),
                        null,
                        null,
                        id / 3 < gatewayHostCount))
                .toList();
    }

    @Test
    void spreadsGeneratorsEvenlyOverGatewaysThatAreNotRelays() {
        List<Node> nodes = createNodes(300, 25);
        Map<Integer, Long> generatorCountById = IntStream.range(0, 33)
                .mapToObj(index -> GatewaySelector.selectGateways(nodes, new Generator(index, 33), 0))
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(Node::id, Collectors.counting()));
        assertThat(generatorCountById.keySet()).hasSize(825).allMatch(id -> id >= 75);
        assertThat(generatorCountById.values()).allMatch(count -> count == 1);
    }

    @Test
    void selectsGatewaysOnDifferentHosts() {
        assertThat(GatewaySelector.selectGateways(createNodes(20, 0), new Generator(1, 9), 3))
                .extracting(Node::id)
                .containsExactly(9, 12, 15);
    }
}
