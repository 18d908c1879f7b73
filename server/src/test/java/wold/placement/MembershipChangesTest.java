package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.MapChange;
import wold.metadata.MapCommand;
import wold.metadata.rights.Rights;
import wold.routing.Member;
import wold.routing.Topology;

class MembershipChangesTest {
    private final Topology topology = Topology.createBootstrap(
            IntStream.rangeClosed(1, 3)
                    .mapToObj(id -> new Member(id, "n" + id, "s" + id, "host:1", "http://host:2"))
                    .toList(),
            4,
            3);

    /** A resend gets the first outcome only if it would leave the map equal. */
    @Test
    void leavesTheMapEqualIfASiteHasTheValuesOfAnUpdate() {
        ClusterMap map = ClusterMap.createBootstrap(topology, new AccessKey("id", "secret", Rights.ALL), 5);
        var update = new MapCommand.UpdateSite("s1", 3, 50);

        ClusterMap updatedMap = MembershipChanges.updateSite(map, update).map();

        assertThat(updatedMap).isNotEqualTo(map);
        assertThat(MembershipChanges.updateSite(updatedMap, update)).isEqualTo(MapChange.Outcome.accept(updatedMap));
    }
}
