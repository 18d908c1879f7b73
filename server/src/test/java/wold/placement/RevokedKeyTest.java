package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import wold.catalog.Catalog;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.ClusterMapCodec;
import wold.metadata.MapSections;
import wold.metadata.MapStatus;
import wold.metadata.distribution.MapCache;
import wold.metadata.distribution.MapFiles;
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
    void distrustsMapOfAnEarlierReleaseUntilItIsRefreshed() throws IOException {
        var content = new ByteArrayOutputStream();
        List<byte[]> sections = new ArrayList<>(MapSections.splitMap(
                        ClusterMapCodec.encode(cluster.getHost(6).getMap().withVersion(1)))
                .sections());
        // Format 2 lacks the section with the ranges and sites.
        sections.remove(5);
        for (byte[] section : sections) {
            new GZIPInputStream(new ByteArrayInputStream(section)).transferTo(content);
        }
        var compressed = new ByteArrayOutputStream();
        try (var output = new GZIPOutputStream(compressed)) {
            output.write(2);
            output.write(content.toByteArray(), 1, content.size() - 1);
        }
        byte[] oldMap = new ByteWriter(0)
                .writeVarint(1)
                .writeBytes(compressed.toByteArray())
                .toByteArray();
        try (var file = cluster.diskByNodeId.get(6).openFile("cluster-map-0")) {
            file.write(ByteBuffer.wrap(new ByteWriter(0).writeBytes(oldMap).toByteArray()), 0);
        }
        assertThat(catalog.mayHaveUnfencedKey()).isFalse();

        cluster.startNode(Topologies.createMember("c", 1));
        Catalog restarted = cluster.getHost(6).getCatalog();
        assertThat(restarted.mayHaveUnfencedKey()).isTrue();
        cluster.awaitStatus(restarted::refresh);
        assertThat(restarted.mayHaveUnfencedKey()).isFalse();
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
    void usesStoredSecretIfConfiguredOneCannotBeDecrypted() {
        cluster.awaitStatus(
                callback -> catalog.createTable(CatalogTest.createDefinition("events", false, null), callback));
        cluster.bootstrapMap = cluster.bootstrapMap.withAccessKey(
                ControlPlaneCluster.INITIAL_KEY.withSecret(AccessKey.UNKNOWN_SECRET));

        cluster.startNode(Topologies.createMember("c", 1));
        assertThat(cluster.getHost(6).getMap().accessKeys()).containsValue(ControlPlaneCluster.INITIAL_KEY);
    }

    @Test
    void refusesToStartWithAnEditedSecret() {
        cluster.awaitStatus(
                callback -> catalog.createTable(CatalogTest.createDefinition("events", false, null), callback));
        ClusterMap edited = ClusterMap.createBootstrap(
                Topologies.createTopology(2, 8, 3), new AccessKey("initial", "edited", true, true));
        var files = new MapFiles(cluster.diskByNodeId.get(6), RecordCipher.createPlaintextCipher(), Runnable::run);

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
