package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class LossyLinkStatusTest {
    @Test
    void namesOnlyTheLinksThatLosePackets() {
        assertThat(ClusterStatus.describeLossyLinks(Map.of("b0", 0.0001))).isEmpty();
        assertThat(ClusterStatus.describeLossyLinks(Map.of("b0", 0.0001, "c0", 0.012)))
                .hasValue("lossy link to c0 (1.20% of packets resent)");
    }
}
