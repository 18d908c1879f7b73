package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import wold.catalog.Catalog;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.metadata.Requester;

class StaleMapWriteTest {
    private final ControlPlaneCluster cluster = new ControlPlaneCluster(1, 8);
    private final Map<String, MapStatus> statusByKeyId = new HashMap<>();

    /** The first refusal puts both changes into one batch, whose only request of a client is stale. */
    @Test
    void retriesARefusedWriteWhoseRequestsAreAllStale() {
        cluster.runFor(5_000);
        Catalog catalog = cluster.getHost(1).getCatalog();
        cluster.database.minArrivalMillis = 1;
        cluster.database.staleWriteCount = 2;

        addKey(catalog, "own");
        addKey(catalog.bindRequester(new Requester(ControlPlaneCluster.INITIAL_KEY, 0, 1, 1, true)), "stale");
        cluster.runUntil(20_000, () -> statusByKeyId.size() == 2);

        assertThat(cluster.database.staleWriteCount).isZero();
        assertThat(statusByKeyId).isEqualTo(Map.of("own", MapStatus.OK, "stale", MapStatus.UNAVAILABLE));
        assertThat(cluster.getHost(1).getMap().accessKeys()).containsOnlyKeys("initial", "own");
    }

    private void addKey(Catalog catalog, String id) {
        catalog.addAccessKey(new AccessKey(id, "secret", true, true), status -> statusByKeyId.put(id, status));
    }
}
