package wold.placement;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.catalog.Catalog;
import wold.expression.WritePrograms;
import wold.item.ConflictMode;
import wold.item.IndexDefinition;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.item.TableDefinition.KeyType;
import wold.metadata.MapCommand;
import wold.metadata.TableUpdate;
import wold.time.ClusterClock;

class ItemExpiryTest {
    private static final long YEAR_SECONDS = 365 * 86_400;
    private static final long START_SECONDS = ControlPlaneCluster.START_WALL_MILLIS / 1000;

    private final ControlPlaneCluster cluster = new ControlPlaneCluster(1, 4);
    private KeySchema schema;

    @BeforeEach
    void createEventTable() {
        createTable("events", "expires");
    }

    private void createTable(String name, String expiryAttribute) {
        Catalog catalog = cluster.getHost(1).getCatalog();
        cluster.awaitStatus(
                callback -> catalog.createTable(CatalogTest.createDefinition(name, false, expiryAttribute), callback));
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
    @ExpectedToFail(
            value = "L18: two sites' clocks that are equally ahead are identical to elapsed time",
            withExceptions = AssertionError.class)
    void keepsALiveItemWhileTheClocksOfTwoSitesAreAhead() {
        cluster.wallOffsetMillisByNodeId.put(1, 7_200_000L);
        cluster.wallOffsetMillisByNodeId.put(2, 7_200_000L);
        putItem("future", START_SECONDS + 3_600);
        cluster.runFor(25_000);
        assertThat(listIds()).containsExactly("future");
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
        createTable("sessions", "expires");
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
        cluster.isLightlyLoaded = false;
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

    @ParameterizedTest
    @ValueSource(strings = {"payload_digest", "declined_digest"})
    void keepsAnExpiredIdempotencyItemForTwentyMinutesOfClusterTime(String digestAttribute) {
        createTable("payments", "expires_at");
        putIdempotencyItem(digestAttribute, START_SECONDS - 1_800);
        storeItem(Items.encode(Map.of("id", "ordinary", "expires_at", START_SECONDS)));
        assertIdempotencyItemIsRetained();
        assertThat(cluster.getHost(1).getExpiredItemCount()).isEqualTo(2);
    }

    @Test
    void keepsAnIdempotencyItemWhenEveryWallClockJumpsAhead() {
        createTable("payments", "expires_at");
        putIdempotencyItem("payload_digest", START_SECONDS + 1_800);
        for (int nodeId = 1; nodeId <= 3; nodeId++) {
            cluster.wallOffsetMillisByNodeId.put(nodeId, DAYS.toMillis(1));
        }
        assertIdempotencyItemIsRetained();
    }

    @ParameterizedTest
    @ValueSource(longs = {ClusterClock.RESTART_SKIP_MILLIS, -3_600_000})
    void keepsAStampedItemAcrossARestartOrRecovery(long clusterTimeStepMillis) {
        createTable("payments", "expires_at");
        putIdempotencyItem("payload_digest", START_SECONDS);
        runPassAfter(DAYS.toMillis(1));
        cluster.database.clusterMillis += clusterTimeStepMillis;
        assertIdempotencyItemIsRetained();
    }

    @Test
    void ignoresAnUnsynchronizedClusterTime() {
        createTable("payments", "expires_at");
        putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.isClusterTimeSynchronized = false;
        runPassAfter(0);
        cluster.database.isClusterTimeSynchronized = true;
        cluster.database.clusterMillis += DAYS.toMillis(1);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void replacesTheStampOfARestoredItem() {
        createTable("payments", "expires_at");
        byte[] key = putIdempotencyItem("payload_digest", START_SECONDS);
        runPassAfter(0);
        createTable("restored", "expires_at");
        storeItem(cluster.database.items.remove(key));
        cluster.database.clusterMillis += DAYS.toMillis(1);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void deletesAnIdempotencyItemNearTheSizeLimit() {
        createTable("payments", "expires_at");
        storeItem(Items.encode(Map.of(
                "id",
                "order",
                "idempotency_key",
                "order",
                "declined_digest",
                "d".repeat(409_520),
                "expires_at",
                START_SECONDS)));
        assertIdempotencyItemIsRetained();
    }

    @Test
    void deletesAnIdempotencyItemWhileAFullDiskAcceptsOnlyDeletions() {
        createTable("payments", "expires_at");
        putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.refusesWrite = operation -> !WritePrograms.isExpiry(operation.program());
        assertIdempotencyItemIsRetained();
    }

    @Test
    void restartsTheRetentionOfAnUnstampedItemThatIsReplaced() {
        createTable("payments", "expires_at");
        putIdempotencyItem("declined_digest", START_SECONDS);
        cluster.database.refusesWrite = operation -> !WritePrograms.isExpiry(operation.program());
        runPassAfter(0);
        putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.clusterMillis += MINUTES.toMillis(10);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void keepsAnIdenticalNewItemAfterAStampWhoseReplyWasLost() {
        createTable("payments", "expires_at");
        putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.lostReplyCount = 1;
        assertIdempotencyItemIsRetained();

        putIdempotencyItem("payload_digest", START_SECONDS);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void keepsAnIdenticalNewItemAfterADeletionWhoseReplyWasLost() {
        createTable("payments", "expires_at");
        putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.refusesWrite = operation -> {
            cluster.database.lostReplyCount = WritePrograms.isExpiry(operation.program()) ? 1 : 0;
            return !WritePrograms.isExpiry(operation.program());
        };
        assertIdempotencyItemIsRetained();

        putIdempotencyItem("payload_digest", START_SECONDS);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void stampsAnIdenticalNewItemOnceTheDiskHasSpaceAgain() {
        createTable("payments", "expires_at");
        putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.refusesWrite = operation -> !WritePrograms.isExpiry(operation.program());
        runPassAfter(0);
        cluster.database.clusterMillis += MINUTES.toMillis(30);
        cluster.database.refusesWrite = _ -> false;

        putIdempotencyItem("payload_digest", START_SECONDS);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void keepsAnIdenticalNewItemAfterAClientDeletedAnUnstampedOne() {
        createTable("payments", "expires_at");
        byte[] key = putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.refusesWrite = operation -> !WritePrograms.isExpiry(operation.program());
        runPassAfter(0);
        cluster.database.items.remove(key);
        runPassAfter(MINUTES.toMillis(30));

        putIdempotencyItem("payload_digest", START_SECONDS);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void keepsAnIdenticalNewItemAfterAnotherLeaderDeletedAnUnstampedOne() {
        createTable("payments", "expires_at");
        byte[] key = putIdempotencyItem("payload_digest", START_SECONDS);
        cluster.database.refusesWrite =
                operation -> Arrays.equals(operation.key(), key) && !WritePrograms.isExpiry(operation.program());
        runPassAfter(0);
        moveLeaders("c", 1);
        assertIdempotencyItemIsRetained();

        putIdempotencyItem("payload_digest", START_SECONDS);
        moveLeaders("a", 2);
        assertIdempotencyItemIsRetained();
    }

    @Test
    void deletesWithAnIndexThatIsAddedDuringAPass() {
        for (int index = 0; index < 20_000; index++) {
            putItem("item" + index, index % 1000 == 0 ? START_SECONDS : START_SECONDS + 3_600);
        }
        cluster.runUntil(11_000, () -> cluster.database.scannedRowCount > 0);
        var index = new IndexDefinition(
                KeyLayout.GLOBAL_INDEX_NUMBER,
                "by-name",
                List.of(new KeyAttribute("name", KeyType.S)),
                List.of(),
                IndexDefinition.Projection.KEYS_ONLY,
                List.of());
        var change = new TableUpdate.IndexChange(
                TableUpdate.IndexChange.Action.CREATE,
                index,
                schema.getTable().listStorageIds(),
                new TableUpdate.Tags(Map.of(), List.of()));
        cluster.awaitStatus(
                callback -> cluster.getHost(1).getCatalog().updateTable(schema.getTable(), change, _ -> {}, callback));
        cluster.runFor(100);
        cluster.database.refusesWrite =
                operation -> WritePrograms.isExpiry(operation.program()) && operation.indexes() == null;
        assertThat(cluster.getHost(1).getExpiredItemCount()).isLessThan(15);

        cluster.runFor(6_000);

        assertThat(cluster.database.scannedRowCount).as("one pass").isEqualTo(20_000);
        assertThat(cluster.getHost(1).getExpiredItemCount()).isEqualTo(20);
    }

    @Test
    void deletesAnItemWhoseSortKeyHasTheNameOfTheStamp() {
        Catalog catalog = cluster.getHost(1).getCatalog();
        var table = new TableDefinition(
                0,
                "payments",
                new KeyAttribute("id", KeyType.S),
                new KeyAttribute("wold_expiry_stamp", KeyType.S),
                0,
                false,
                "expires_at",
                false,
                ConflictMode.EXCLUSIVE);
        cluster.awaitStatus(callback -> catalog.createTable(table, callback));
        schema = new KeySchema(catalog.getTable("payments"));
        storeItem(Items.encode(Map.of(
                "id",
                "order",
                "wold_expiry_stamp",
                "a",
                "idempotency_key",
                "order",
                "payload_digest",
                "digest",
                "expires_at",
                START_SECONDS)));
        runPassAfter(0);
        assertThat(listIds()).isEmpty();
    }

    private void moveLeaders(String site, int priority) {
        cluster.awaitStatus(callback ->
                cluster.getHost(1).sendCommand(null, new MapCommand.UpdateSite(site, priority, null), callback));
        cluster.runUntil(
                10_000,
                () -> cluster.getHost(1)
                        .getMap()
                        .topology()
                        .getLeaderSites()
                        .getFirst()
                        .equals(site));
    }

    private void assertIdempotencyItemIsRetained() {
        runPassAfter(0);
        runPassAfter(MINUTES.toMillis(20));
        assertThat(listIds()).containsExactly("order");
        runPassAfter(MINUTES.toMillis(1));
        assertThat(listIds()).isEmpty();
    }

    private void runPassAfter(long elapsedClusterMillis) {
        cluster.database.clusterMillis += elapsedClusterMillis;
        cluster.runFor(15_000);
    }

    private byte[] putIdempotencyItem(String digestAttribute, long expirySeconds) {
        return storeItem(Items.encode(Map.of(
                "id", "order", "idempotency_key", "order", digestAttribute, "digest", "expires_at", expirySeconds)));
    }

    private void putItem(String id, Object expires) {
        storeItem(Items.encode(Map.of("id", id, "expires", expires)));
    }

    /** Returns the encoded key of {@code item}. */
    private byte[] storeItem(byte[] item) {
        byte[] key = schema.encodeKeyOfItem(item);
        cluster.database.items.put(key, item);
        return key;
    }

    private List<String> listIds() {
        return cluster.database.items.values().stream()
                .map(item -> Items.getString(item, "id"))
                .filter(id -> !id.equals("cluster-map"))
                .toList();
    }
}
