package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import wold.catalog.Catalog;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.MapStatus;
import wold.metadata.TablePublication;
import wold.metadata.distribution.MetadataClient;
import wold.routing.Topologies;
import wold.transaction.protocol.ItemChange;

class CatalogTest {
    private static final int SHARD_COUNT = 600;

    private final ControlPlaneCluster cluster = new ControlPlaneCluster(2, SHARD_COUNT);
    private final Catalog catalog = cluster.getHost(6).getCatalog();

    static TableDefinition createDefinition(String name, boolean deletionProtected, String timeToLiveAttribute) {
        var partitionKey = new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.S);
        return new TableDefinition(
                0, name, partitionKey, null, 1, deletionProtected, timeToLiveAttribute, false, ConflictMode.EXCLUSIVE);
    }

    @Test
    void racingCreatorsGetOneWinnerPerNameAndDistinctIds() {
        List<MapStatus> statuses = new ArrayList<>();
        for (int nodeId = 1; nodeId <= 6; nodeId++) {
            for (String name : List.of("shared", "own" + nodeId)) {
                cluster.getHost(nodeId).getCatalog().createTable(createDefinition(name, false, null), statuses::add);
            }
        }
        cluster.runFor(3_000);
        assertThat(statuses).filteredOn(MapStatus.OK::equals).hasSize(7);
        assertThat(statuses).filteredOn(MapStatus.ALREADY_EXISTS::equals).hasSize(5);
        assertThat(catalog.getTables()).extracting(TableDefinition::id).containsOnly(2, 3, 4, 5, 6, 7, 8);
    }

    @Test
    void publishesAllStagingTablesOrNone() {
        List.of("first.staging", "second.staging", "second").forEach(this::createTable);
        int firstId = catalog.getTable("first.staging").id();
        List<TablePublication> changes = Stream.of("first", "second")
                .map(name -> new TablePublication(
                        name + ".staging", null, name, false, null, ConflictMode.EXCLUSIVE, null, 0, null))
                .toList();
        assertThat(cluster.awaitStatus(callback -> catalog.publishTables(changes, callback)))
                .isEqualTo(MapStatus.ALREADY_EXISTS);
        assertThat(catalog.getTable("first")).isNull();

        deleteTable("second");
        assertThat(cluster.awaitStatus(callback -> catalog.publishTables(changes, callback)))
                .isEqualTo(MapStatus.OK);
        assertThat(cluster.awaitStatus(callback -> catalog.publishTables(changes, callback)))
                .isEqualTo(MapStatus.NOT_FOUND);
        cluster.startNode(Topologies.createMember("c", 1));
        Map<String, TableDefinition> tables = cluster.getHost(6).getMap().tables();
        assertThat(tables).containsOnlyKeys("first", "second");
        assertThat(tables.get("first").id()).isEqualTo(firstId);
        assertThat(tables.values()).allMatch(table -> table.history().restored());
    }

    @Test
    void appliesChangeOnceWhenRepliesAreLost() {
        cluster.database.lostReplyCount = 3;
        assertThat(createTable("events")).isEqualTo(MapStatus.OK);
        assertThat(cluster.getHost(6).getMap().version()).isEqualTo(1);
    }

    @Test
    void spreadsChangeToAllNodesWithoutTheirReading() {
        createTable("events");
        cluster.database.available = false;
        cluster.runUntil(
                300,
                () -> cluster.listMaps().stream().allMatch(map -> map.tables().containsKey("events")));
    }

    @Test
    void keepsCachedTablesAcrossRestartWhileMetadataGroupIsDown() {
        createTable("first");
        createTable("second");
        cluster.database.available = false;
        assertThat(createTable("third")).isEqualTo(MapStatus.UNAVAILABLE);
        assertThat(cluster.awaitStatus(catalog::refresh)).isEqualTo(MapStatus.UNAVAILABLE);
        cluster.startNode(Topologies.createMember("c", 1));
        assertThat(cluster.getHost(6).getMap().tables()).containsOnlyKeys("first", "second");

        cluster.diskByNodeId.get(6).contentByName.get("cluster-map-1")[20] ^=
                1; // Compressed data of the first section.
        cluster.startNode(Topologies.createMember("c", 1));
        assertThat(cluster.getHost(6).getMap().tables()).containsOnlyKeys("first");
        cluster.runUntil(500, () -> cluster.getHost(6).getMap().tables().size() == 2);
    }

    @Test
    void loadsNoMixOfTwoVersionsFromATornMapFile() {
        var contentByName = cluster.diskByNodeId.get(6).contentByName;
        createTable("first");
        createTable("table-a");
        byte[] oldContent = contentByName.get("cluster-map-1");
        deleteTable("table-a");
        createTable("table-b");
        ClusterMap newMap = cluster.getHost(6).getMap();
        byte[] newContent = contentByName.get("cluster-map-0");

        for (int writtenBytes = 0; writtenBytes <= newContent.length; writtenBytes++) {
            byte[] tornContent = Arrays.copyOf(oldContent, oldContent.length + newContent.length);
            System.arraycopy(newContent, 0, tornContent, 0, writtenBytes);
            contentByName.clear();
            contentByName.put("cluster-map-0", tornContent);
            cluster.startNode(Topologies.createMember("c", 1));
            ClusterMap loadedMap = cluster.getHost(6).getMap();
            assertThat(loadedMap.tables().containsKey("table-b"))
                    .as("writtenBytes=%d", writtenBytes)
                    .isEqualTo(loadedMap.version() == newMap.version());
        }
        assertThat(cluster.getHost(6).getMap().tables()).isEqualTo(newMap.tables());
    }

    @Test
    void deletesTableOnEveryShardAndNeverReusesItsId() {
        createTable("events");
        assertThat(deleteTable("events")).isEqualTo(MapStatus.OK);
        assertThat(cluster.database.droppedShards).hasSize(SHARD_COUNT);
        assertThat(deleteTable("events")).isEqualTo(MapStatus.NOT_FOUND);
        createTable("events");
        assertThat(catalog.getTable("events").id()).isEqualTo(3);
    }

    @Test
    void controllerFinishesDeletionThatCallerGaveUp() {
        createTable("events");
        cluster.database.unavailableDropShard = 7;
        assertThat(deleteTable("events")).isEqualTo(MapStatus.UNAVAILABLE);
        assertThat(createTable("events")).isEqualTo(MapStatus.ALREADY_EXISTS);
        cluster.database.unavailableDropShard = -1;
        cluster.runUntil(15_000, () -> catalog.getTable("events") == null);
        assertThat(cluster.database.droppedShards).hasSize(SHARD_COUNT);
    }

    @Test
    void purgesADeletedTableAfterItsLastStep() {
        createTable("events");
        deleteTable("events");
        ClusterMap map = cluster.getHost(6).getMap();
        int remainingMinutes = map.deletedTables().entries().getFirst().remainingMinutes();
        ItemChange replacement = MetadataClient.createReplacement(
                map.withDeletedTables(map.deletedTables().withElapsedTime(_ -> true, remainingMinutes - 10))
                        .withVersion(map.version() + 1));
        cluster.database.items.put(replacement.key(), replacement.value());
        cluster.database.droppedShards.clear();

        cluster.runFor(600_000);
        assertThat(cluster.database.droppedShards).isEmpty();
        cluster.runUntil(30_000, () -> catalog.getDeletedTables().entries().isEmpty());
        assertThat(cluster.database.droppedShards).hasSize(SHARD_COUNT);
    }

    @Test
    void protectsTableAndLastAdminKey() {
        cluster.awaitStatus(callback -> catalog.createTable(createDefinition("money", true, null), callback));
        assertThat(deleteTable("money")).isEqualTo(MapStatus.PROTECTED);
        assertThat(revokeAccessKey("initial")).isEqualTo(MapStatus.PROTECTED);
        cluster.awaitStatus(callback -> catalog.addAccessKey(new AccessKey("next", "secret", false, true), callback));
        assertThat(revokeAccessKey("initial")).isEqualTo(MapStatus.OK);
        assertThat(catalog.getAccessKeys()).extracting(AccessKey::id).containsExactly("next");
    }

    @Test
    void refusesTablesOnceMapIsFull() {
        Random random = new Random(1);
        List<MapStatus> statuses = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            byte[] name = new byte[60 << 10];
            random.nextBytes(name);
            statuses.add(createTable(Base64.getEncoder().encodeToString(name)));
        }
        assertThat(statuses)
                .containsExactly(MapStatus.OK, MapStatus.OK, MapStatus.OK, MapStatus.OK, MapStatus.LIMIT_EXCEEDED);
    }

    private MapStatus createTable(String name) {
        return cluster.awaitStatus(callback -> catalog.createTable(createDefinition(name, false, null), callback));
    }

    private MapStatus deleteTable(String name) {
        TableDefinition table = Objects.requireNonNullElse(catalog.getTable(name), createDefinition(name, false, null));
        return cluster.awaitStatus(callback -> catalog.deleteTable(table, callback));
    }

    private MapStatus revokeAccessKey(String id) {
        return cluster.awaitStatus(callback -> catalog.revokeAccessKey(id, callback));
    }
}
