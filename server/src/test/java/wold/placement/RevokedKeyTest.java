package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.placement.catalog.Catalog;
import wold.placement.map.AccessKey;
import wold.placement.map.ClusterMap;
import wold.placement.map.MapCache;
import wold.placement.map.MapFiles;
import wold.placement.map.MapStatus;
import wold.routing.Topologies;

class RevokedKeyTest {
    private final ControlPlaneCluster cluster = new ControlPlaneCluster(2, 8);
    private final Catalog catalog = cluster.getHost(6).getCatalog();

    @Test
    void refusesRevokedFirstKeyAfterAStartWithAnEmptyDisk() {
        replaceFirstKey();
        cluster.diskByNodeId.remove(6);
        cluster.startNode(Topologies.createMember("c", 1));

        Catalog restarted = cluster.getHost(6).getCatalog();
        cluster.runUntil(1_000, () -> {
            assertThat(restarted.getAccessKey("initial")).isNull();
            return restarted.getAccessKey("next") != null;
        });
    }

    @Test
    void acceptsFirstKeyOfANewClusterWithoutTheMetadataGroup() {
        cluster.database.available = false;
        cluster.runFor(1_000);
        assertThat(catalog.getAccessKey("initial")).isEqualTo(ControlPlaneCluster.INITIAL_KEY);
    }

    @Test
    void savesMapAgainAfterAFailedWrite() {
        cluster.diskByNodeId.get(6).isFailing = true;
        replaceFirstKey();
        cluster.diskByNodeId.get(6).isFailing = false;
        cluster.runFor(1_500);

        cluster.startNode(Topologies.createMember("c", 1));
        assertThat(cluster.getHost(6).getMap().accessKeys()).containsOnlyKeys("next");
    }

    /** The other file has an older map, in which the revoked key is valid. */
    @Test
    void refusesToStartAfterDeviceErrorInAMapFile() {
        replaceFirstKey();
        FakeDisk disk = cluster.diskByNodeId.get(6);
        for (String name : List.of("cluster-map-0", "cluster-map-1")) {
            disk.unreadableName = name;
            assertThatThrownBy(() -> cluster.startNode(Topologies.createMember("c", 1)))
                    .hasMessage("injected read failure");
        }
    }

    @Test
    void refusesToStartWithAnEditedSecret() {
        cluster.awaitStatus(
                callback -> catalog.createTable(CatalogTest.createDefinition("events", false, null), callback));
        ClusterMap edited = ClusterMap.createFounding(
                Topologies.createTopology(2, 8, 3), new AccessKey("initial", "edited", true, true));
        var files = new MapFiles(cluster.diskByNodeId.get(6), Runnable::run);

        assertThatThrownBy(() -> new MapCache(edited, List.of(), files, null))
                .hasMessageContaining("secret_access_key");
    }

    @Test
    void neverReusesTheIdOfTheFirstKey() {
        replaceFirstKey();
        assertThat(cluster.awaitStatus(
                        callback -> catalog.addAccessKey(new AccessKey("initial", "other", true, true), callback)))
                .isEqualTo(MapStatus.ALREADY_EXISTS);
    }

    private void replaceFirstKey() {
        cluster.awaitStatus(callback -> catalog.addAccessKey(new AccessKey("next", "secret", false, true), callback));
        assertThat(cluster.awaitStatus(callback -> catalog.revokeAccessKey("initial", callback)))
                .isEqualTo(MapStatus.OK);
        cluster.runFor(1_000);
    }
}
