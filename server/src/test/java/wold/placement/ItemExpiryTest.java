package wold.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.item.Items;
import wold.item.KeySchema;
import wold.placement.catalog.Catalog;

class ItemExpiryTest {
    private static final long YEAR_SECONDS = 365 * 86_400;
    private static final long START_SECONDS = ControlPlaneCluster.START_WALL_MILLIS / 1000;

    private final ControlPlaneCluster cluster = new ControlPlaneCluster(1, 4);
    private KeySchema schema;

    @BeforeEach
    void createEventTable() {
        createTable("events");
    }

    private void createTable(String name) {
        Catalog catalog = cluster.getHost(1).getCatalog();
        cluster.awaitStatus(
                callback -> catalog.createTable(CatalogTest.createDefinition(name, false, "expires"), callback));
        schema = new KeySchema(catalog.getTable(name));
    }

    @Test
    void deletesOnlyNumbersInLastFiveYears() {
        for (int index = 0; index < 2_000; index++) {
            putItem("expired" + index, START_SECONDS - index);
        }
        putItem("future", START_SECONDS + 3_600);
        putItem("ancient", 1_000);
        putItem("text", Long.toString(START_SECONDS));
        cluster.runFor(15_000);
        assertThat(listIds()).containsExactlyInAnyOrder("future", "ancient", "text");
        assertThat(cluster.getHost(1).getExpiredItemCount()).isEqualTo(2_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {7_200, -2 * YEAR_SECONDS})
    void followsTheOtherSitesWhenTheLeadersWallClockIsWrong(long offsetSeconds) {
        cluster.wallOffsetMillisByNodeId.put(1, 1_000 * offsetSeconds);
        putItem("expired", START_SECONDS);
        putItem("future", START_SECONDS + 3_600);
        putItem("ancient", START_SECONDS - 6 * YEAR_SECONDS);
        cluster.runFor(25_000);
        assertThat(listIds()).containsExactlyInAnyOrder("future", "ancient");
    }

    @Test
    void expiresItemsWhileOneSiteIsDown() {
        cluster.stopNode(2);
        putItem("expired", START_SECONDS + 10);
        cluster.runFor(25_000);
        assertThat(listIds()).isEmpty();
    }

    @Test
    void keepsItemWhoseTimeWasExtendedAfterScan() {
        putItem("extended", START_SECONDS);
        cluster.database.onPageRead = rows -> rows.forEach(_ -> putItem("extended", START_SECONDS + 3_600));
        cluster.runFor(15_000);
        assertThat(cluster.database.scannedRowCount).isPositive();
        assertThat(listIds()).containsExactly("extended");
    }

    @Test
    void throttlesScanOfUnexpiredItems() {
        for (int index = 0; index < 30_000; index++) {
            putItem("future" + index, START_SECONDS + 3_600);
        }
        cluster.runUntil(11_000, () -> cluster.database.scannedRowCount > 0);
        cluster.runFor(2_000);
        assertThat(cluster.database.scannedRowCount).isBetween(5_000, 11_000);
    }

    @Test
    void scansASmallTableAgainDuringAPassOverALargeOne() {
        for (int index = 0; index < 120_000; index++) {
            putItem("future" + index, START_SECONDS + 3_600);
        }
        cluster.runUntil(11_000, () -> cluster.database.scannedRowCount > 0);
        createTable("sessions");
        putItem("expired", START_SECONDS);

        cluster.runFor(12_000);

        assertThat(cluster.database.scannedRowCount).isLessThan(120_000);
        assertThat(cluster.getHost(1).getExpiredItemCount()).isOne();
    }

    @Test
    void deletesExpiredItemsOfALargeTableWithinTwoPassIntervals() {
        assertLargeTableExpiresWithinTwoPassIntervals();
    }

    @Test
    @ExpectedToFail(
            "L13: a nearly saturated loop reads 5,000 unexpired items per second, so the lag grows with the table")
    void deletesExpiredItemsOfALargeTableOnANearlySaturatedLoop() {
        cluster.cpuPerReplica = 0.9 / 2 / cluster.countReplicas(1);
        assertLargeTableExpiresWithinTwoPassIntervals();
    }

    @Test
    void deletesExpiredItemsOfALargeTableOnABusyLoop() {
        cluster.cpuPerReplica = 0.7 / 2 / cluster.countReplicas(1);
        assertLargeTableExpiresWithinTwoPassIntervals();
    }

    private void assertLargeTableExpiresWithinTwoPassIntervals() {
        for (int index = 0; index < 120_000; index++) {
            putItem("item" + index, index % 1000 == 0 ? START_SECONDS : START_SECONDS + 3_600);
        }

        cluster.runFor(20_000);

        assertThat(cluster.getHost(1).getExpiredItemCount()).isEqualTo(120);
    }

    @Test
    void startsEachPassAtAnotherRow() {
        for (int index = 0; index < 400; index++) {
            putItem("future" + index, START_SECONDS + 3_600);
        }
        Set<String> firstIds = new HashSet<>();
        cluster.database.onPageRead =
                rows -> rows.stream().limit(1).forEach(row -> firstIds.add(Items.getString(row.value(), "id")));

        cluster.runFor(25_000);
        int earlierCount = firstIds.size();
        cluster.runFor(20_000);

        assertThat(firstIds).hasSizeGreaterThan(earlierCount);
    }

    private void putItem(String id, Object expires) {
        byte[] item = Items.encode(Map.of("id", id, "expires", expires));
        cluster.database.items.put(schema.encodeKeyOfItem(item), item);
    }

    private List<String> listIds() {
        return cluster.database.items.values().stream()
                .map(item -> Items.getString(item, "id"))
                .filter(id -> !id.equals("cluster-map"))
                .toList();
    }
}
