package wold.transport.netty;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.runtime.VersionRange;

class PeerVersionsTest {
    @Test
    void acceptsAdjacentReleasesUntilAFinalizationExcludesOne() {
        assertThat(PeerVersions.findConflict(createOffer(4, 4, 0), createOffer(4, 5, 0), "b0"))
                .isNull();
        assertThat(PeerVersions.findConflict(createOffer(4, 5, 0), createOffer(5, 6, 5), "b0"))
                .isNull();
        assertThat(PeerVersions.findConflict(createOffer(4, 4, 0), createOffer(4, 5, 5), "b0"))
                .startsWith("this node")
                .contains("too old for cluster version 5");
        assertThat(PeerVersions.findConflict(createOffer(4, 5, 0), createOffer(5, 6, 0), "b0"))
                .startsWith("node b0")
                .contains("too new for cluster version 4");
    }

    private static PeerVersions.Offer createOffer(int minVersion, int maxVersion, int finalizedVersion) {
        return new PeerVersions.Offer("9.9.9", new VersionRange(minVersion, maxVersion), finalizedVersion);
    }
}
