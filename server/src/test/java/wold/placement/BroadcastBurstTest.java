package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import wold.catalog.Catalog;
import wold.metadata.MapStatus;

class BroadcastBurstTest {
    private static final int SHARD_COUNT = 8;
    private static final int CALL_COUNT = 100;

    private final ControlPlaneCluster cluster = new ControlPlaneCluster(2, SHARD_COUNT);
    private final Catalog catalog = cluster.getHost(6).getCatalog();

    @Test
    void coalescesFences() {
        sendBurst(catalog::fenceShards);
        assertThat(cluster.database.broadcastRequestCount).isEqualTo(2 * SHARD_COUNT);
    }

    @Test
    void coalescesDeletionsOfOneTable() {
        cluster.awaitStatus(
                callback -> catalog.createTable(CatalogTest.createDefinition("events", false, null), callback));
        sendBurst(callback -> catalog.deleteTable(catalog.getTable("events"), callback));
        // The controller may broadcast once more.
        assertThat(cluster.database.broadcastRequestCount).isBetween(SHARD_COUNT, 3 * SHARD_COUNT);
    }

    private void sendBurst(Consumer<Consumer<MapStatus>> call) {
        List<MapStatus> statuses = new ArrayList<>();
        for (int index = 0; index < CALL_COUNT; index++) {
            call.accept(statuses::add);
        }
        cluster.runUntil(10_000, () -> statuses.size() == CALL_COUNT);
        assertThat(statuses).containsOnly(MapStatus.OK);
    }
}
