package wold.tools.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;
import wold.tools.archive.ArchiveCut;
import wold.tools.cluster.AdminClient;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;

/** Compares backups, and an archive at the time of each step, with a model, under seeded changes of tables, wrong clocks and kills. */
class ArchiveModelTest extends BackupTestBase {
    private static final long SEED = Long.getLong("wold.seed", 1);
    private static final int ROUND_COUNT = 2;
    private static final List<String> TABLE_NAMES = List.of("first", "second", "third");

    /** The proxy derives the cluster's wall time from its timestamps, so that no delay of this test affects their mapping. */
    private static final long START_MILLIS =
            Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();

    /** Exceeds the rounding of times, and the difference between the nodes' clocks of timestamps. */
    private static final int IDLE_MILLIS = 50;

    private enum Step {
        DELETE,
        RECREATE,
        UNDELETE,
        REPLACE,
        TOGGLE_SETTING,
        BACK_UP,
        KILL_OR_START_ARCHIVER,
        STEP_CLOCKS
    }

    private record TableState(Set<String> ids, boolean isPipelined) {}

    private final Random random = new Random(SEED);
    private final Map<String, TableState> tables = new TreeMap<>();
    private final Map<String, List<TableState>> deletedTables = new HashMap<>();
    private final Map<Instant, Map<String, TableState>> tablesByTime = new TreeMap<>();

    private final AtomicLong clockOffsetMillis = new AtomicLong();
    private ArchiverProcess archiver;
    private Path clusterFile;
    private int stepCount;

    @Test
    void restoresTheStateOfEachTime() throws Exception {
        TABLE_NAMES.forEach(this::createModelTable);
        try (var proxy = new InterceptingProxy(client, directory, this::shiftClocks)) {
            clusterFile = proxy.clusterFile;
            startArchiver();
            archiver.awaitBase();
            for (int round = 0; round < ROUND_COUNT; round++) {
                List<Step> steps = new ArrayList<>(List.of(Step.values()));
                Collections.shuffle(steps, random);
                for (Step step : steps) {
                    runStep(step, TABLE_NAMES.get(random.nextInt(TABLE_NAMES.size())));
                    writeItems();
                    Thread.sleep(IDLE_MILLIS);
                    JsonNode description = client.callCluster("DescribeArchive", Map.of());
                    Instant time = Instant.ofEpochMilli(computeWallMillis(description));
                    tablesByTime.put(time, Map.copyOf(tables));
                    Thread.sleep(IDLE_MILLIS);
                }
            }
            startArchiver();
            archiver.awaitCheckpoints(3);
            archiver.awaitBase();
        } finally {
            archiver.close();
        }
        assertThat(readCut(null)).as("seed=%d, latest", SEED).isEqualTo(tables);
        tablesByTime.forEach((time, expectedTables) ->
                assertThat(readCut(time)).as("seed=%d, time=%s", SEED, time).isEqualTo(expectedTables));
    }

    private void runStep(Step step, String name) throws Exception {
        stepCount++;
        switch (step) {
            case DELETE -> deleteTable(name);
            case RECREATE -> {
                deleteTable(name);
                createModelTable(name);
            }
            case UNDELETE -> {
                deleteTable(name);
                undeleteOldestTable(name);
                tables.put(name, deletedTables.get(name).removeFirst());
            }
            case REPLACE -> {
                String id = "restored" + stepCount;
                runRestore(
                                writeExport(id, List.of("{\"id\":{\"S\":\"" + id + "\"}}")),
                                "--partition-key id:S --skip-token-wait --replace --table " + id + ":" + name)
                        .requireSuccess();
                // An export defines no conflict mode, so that of the replaced table is kept.
                boolean isPipelined = tables.containsKey(name) && tables.get(name).isPipelined;
                removeModelTable(name);
                tables.put(name, new TableState(Set.of(id), isPipelined));
            }
            case TOGGLE_SETTING ->
                tables.computeIfPresent(name, (_, table) -> {
                    callOperation(
                            "UpdateTable",
                            Map.of("TableName", name, "ConflictMode", table.isPipelined ? "EXCLUSIVE" : "PIPELINED"));
                    return new TableState(table.ids, !table.isPipelined);
                });
            case BACK_UP -> {
                Path backup = directory.resolve("backup" + stepCount);
                runBackup(backup, "").requireSuccess();
                assertThat(readTables(TableExport.readExports(new FileLocation(backup), List.of())))
                        .isEqualTo(tables);
            }
            case KILL_OR_START_ARCHIVER -> {
                if (archiver.process().isAlive()) {
                    archiver.close();
                } else {
                    startArchiver();
                }
            }
            case STEP_CLOCKS -> {
                startArchiver();
                archiver.awaitCheckpoints(2);
                clockOffsetMillis.set(stepCount <= Step.values().length ? 240_000 : -240_000);
                archiver.awaitCheckpoints(2);
                clockOffsetMillis.set(0);
                archiver.awaitCheckpoints(2);
            }
        }
    }

    private void startArchiver() throws IOException {
        if (archiver == null || !archiver.process().isAlive()) {
            archiver = ArchiverProcess.startArchiver(this, clusterFile, directory.resolve("archive"), "");
        }
    }

    private Optional<AdminClient.Response> shiftClocks(String operation, String body) {
        if (!operation.equals("DescribeArchive")) {
            return Optional.empty();
        }
        var description =
                (ObjectNode) new ClusterClient(client).callOperation(operation, JsonFiles.MAPPER.readTree(body));
        description.put("CurrentMillis", Long.toString(computeWallMillis(description) + clockOffsetMillis.get()));
        return Optional.of(new AdminClient.Response(200, JsonFiles.MAPPER.writeValueAsBytes(description)));
    }

    private static long computeWallMillis(JsonNode description) {
        return START_MILLIS + description.path("CurrentTimestamp").asLong() / 1_000;
    }

    private void createModelTable(String name) {
        createTable(name);
        tables.put(name, new TableState(Set.of(), false));
    }

    private void deleteTable(String name) {
        if (tables.containsKey(name)) {
            callOperation("DeleteTable", Map.of("TableName", name));
            removeModelTable(name);
        }
    }

    private void removeModelTable(String name) {
        Optional.ofNullable(tables.remove(name))
                .ifPresent(deletedTables.computeIfAbsent(name, _ -> new ArrayList<>())::add);
    }

    /** Some tables get no item, so that only the order of the table events places them. */
    private void writeItems() {
        String id = "item" + stepCount;
        tables.replaceAll((name, table) -> {
            if (random.nextBoolean()) {
                return table;
            }
            callOperation("PutItem", Map.of("TableName", name, "Item", Map.of("id", Map.of("S", id))));
            Set<String> ids = new TreeSet<>(table.ids);
            ids.add(id);
            return new TableState(ids, table.isPipelined);
        });
    }

    private void callOperation(String operation, Map<String, ?> request) {
        new ClusterClient(client).callOperation(operation, request);
    }

    private Map<String, TableState> readCut(Instant time) {
        try {
            var cut = new ArchiveCut(new FileLocation(directory.resolve("archive")), time, FileCipher.PLAINTEXT);
            return readTables(cut.writeExports(Set.of(), Files.createTempDirectory(directory, "cut")));
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static Map<String, TableState> readTables(List<TableExport> exports) {
        Map<String, TableState> states = new TreeMap<>();
        for (TableExport export : exports) {
            Set<String> ids = new TreeSet<>();
            export.files()
                    .forEach(file -> file.readLines(
                            export.directory(),
                            FileCipher.PLAINTEXT,
                            line -> ids.add(line.at("/Item/id/S").asString())));
            states.put(
                    export.schema().name(),
                    new TableState(ids, "PIPELINED".equals(export.schema().conflictMode())));
        }
        return states;
    }
}
