package wold.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.metadata.rights.Rights;
import wold.routing.Member;
import wold.routing.Topology;
import wold.runtime.VersionRange;

class ClusterVersionsTest {
    private final Topology topology = Topology.createBootstrap(
            IntStream.rangeClosed(1, 3)
                    .mapToObj(id -> new Member(id, "n" + id, "s" + id, "host:1", "http://host:2"))
                    .toList(),
            4,
            3);
    private ClusterMap map = ClusterMap.createBootstrap(topology, new AccessKey("id", "secret", Rights.ALL), 5);

    @Test
    void refusesToFinalizeAfterOneNodeWasRolledBack() {
        reportRange(5, 6, 1, 2, 3);
        reportRange(5, 5, 2);

        assertThat(ClusterVersions.requireVersion(map, 6)).isEqualTo(new MapChange.Outcome(map, MapStatus.PROTECTED));
        assertThat(map.versions().listOlderNodes(topology, 6)).containsExactly("n2");
    }

    @Test
    void activatesAVersionOnceEveryNodeHasStoredIt() {
        reportRange(5, 6, 1, 2, 3);
        map = ClusterVersions.requireVersion(map, 6).map();
        reportRange(6, 6, 1, 2);
        assertThat(map.versions().activeVersion()).isEqualTo(5);
        assertThat(ClusterMapCodec.decode(ClusterMapCodec.encode(map)).versions())
                .isEqualTo(map.versions());

        reportRange(6, 6, 3);
        assertThat(map.versions()).isEqualTo(new ClusterVersions(6, 6, Collections.emptySortedMap()));
    }

    private void reportRange(int minVersion, int maxVersion, int... nodeIds) {
        for (int nodeId : nodeIds) {
            map = map.withVersions(
                    map.versions().withReport(topology, nodeId, new VersionRange(minVersion, maxVersion)));
        }
    }
}
