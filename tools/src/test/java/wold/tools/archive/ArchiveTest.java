package wold.tools.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;
import wold.item.TableDefinition;
import wold.metadata.TableEvents;
import wold.tools.Main;
import wold.tools.SyncRecorder;
import wold.tools.backup.DataFile;
import wold.tools.backup.JsonFiles;
import wold.tools.backup.TableSchema;
import wold.tools.bench.Parallel;
import wold.tools.encryption.FileCipher;
import wold.tools.location.FileLocation;
import wold.tools.location.Location;

class ArchiveTest {
    @TempDir
    Path directory;

    @Test
    void replacesAPartialLineAndDetectsAMissingOne() throws IOException {
        Period period = createPeriod("a", 0, -1, 10);
        Path index = getPath(period.path()).resolve("index");
        Files.writeString(index, "12ab {\"timest", StandardOpenOption.APPEND);
        assertThat(period.readCheckpoints()).hasSize(2);
        appendCheckpoint(period, createCheckpoint(20));
        assertThat(period.readCheckpoints()).extracting(Checkpoint::wallMillis).containsExactly(0L, 10_000L, 20_000L);

        List<String> lines = Files.readAllLines(index);
        Files.write(index, List.of(lines.getFirst(), lines.getLast()));
        assertThatThrownBy(period::readCheckpoints).hasMessageContaining("damaged at line 2");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retainsOnlyTheTablesOfTheCutAndStoresOnlyChangesFromVersion5On(boolean isVersion5Active) throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        Map<Integer, TableSchema> tables = new HashMap<>();
        IntStream.range(2, 202).forEach(number -> tables.put(number, createSchema("t" + number, "id" + number, false)));
        List<Map<Integer, TableSchema>> expectedTables = new ArrayList<>();
        for (int seconds = 2; seconds < 12; seconds++) {
            tables.remove(seconds);
            tables.put(100 + seconds, createSchema("t" + (100 + seconds), "changed", false, "expiry"));
            expectedTables.add(Map.copyOf(tables));
            appendCheckpoint(
                    period,
                    new Checkpoint(
                            seconds * 1_000_000L,
                            seconds * 1_000L,
                            List.of(),
                            0,
                            tables,
                            isVersion5Active ? 0L : null,
                            null,
                            null,
                            null));
        }

        assertThat(period.readCheckpoints()).hasSize(12).allMatch(checkpoint -> checkpoint.tables() == null);
        assertThat(period.readCheckpointsWithTables(2, 11))
                .map(Checkpoint::tables)
                .isEqualTo(expectedTables);
        assertThat(selectTables(5)).hasSize(196).containsKey("t6").doesNotContainKey("t5");
        assertThat(Files.readAllLines(getPath(period.path()).resolve("index")).subList(3, 12))
                .allMatch(line -> line.length() < 1_000 == isVersion5Active);
    }

    @Test
    void coversNoGapAndKeepsTheBaseThatTheRetentionNeeds() throws IOException {
        Period first = createPeriod("a", 0, 5, 100);
        Period second = createPeriod("a", 100, 110, 200);
        createPeriod("b", 300, -1, 310);
        Period last = createPeriod("c", 400, 410, 500);
        Coverage coverage = Coverage.readCoverage(new ArchiveDirectory(new FileLocation(directory)));

        assertThat(LongStream.of(4, 201, 305, 409, 501))
                .allMatch(seconds -> findSpan(coverage, seconds * 1_000).isEmpty());
        assertThat(findSpan(coverage, 105_000).orElseThrow().periods()).containsExactly(first, second);
        assertThat(findSpan(coverage, 110_000).orElseThrow().periods()).containsExactly(second);
        assertThat(coverage.listWindows())
                .extracting(window -> window.startMillis() + "-" + window.endMillis())
                .containsExactly("5000-200000", "410000-500000");
        assertThat(coverage.findOldestRequiredPeriod(Duration.ofSeconds(90))).contains(last);
        assertThat(coverage.findOldestRequiredPeriod(Duration.ofMinutes(3))).contains(second);
        assertThat(coverage.findOldestRequiredPeriod(Duration.ofSeconds(181))).contains(first);
        assertThat(coverage.findOldestRequiredPeriod(Duration.ofSeconds(286))).isEmpty();
    }

    @Test
    void continuesAfterTheClustersAccountHasChanged() throws IOException {
        String earlierArn = "arn:aws:dynamodb:wold-1:000000000000:table/*/stream/1";
        String laterArn = earlierArn.replace("000000000000", "123456789012");
        createPeriod(earlierArn, 10, 12, 20);
        createPeriod(laterArn, 20, -1, 30);
        var description = new ArchiveDescription(JsonMapper.shared()
                .valueToTree(Map.of("ArchiveId", "id", "StreamArn", laterArn, "StreamStatus", "ENABLED")));

        assertThat(Coverage.readCoverage(new ArchiveDirectory(new FileLocation(directory)))
                        .spans())
                .map(Coverage.Span::endMillis)
                .containsExactly(20_000L, 30_000L);
        assertThat(description.hasHistory("id", earlierArn, 0)).isTrue();
        assertThat(description.hasHistory("id", earlierArn + "2", 0)).isFalse();
    }

    @Test
    void listsItsWindowsWithoutACluster() throws IOException {
        createPeriod("a", 0, 5, 100);
        createCut(Instant.ofEpochSecond(5));
        var output = new StringWriter();

        Main.createCommandLine()
                .setErr(new PrintWriter(output, true))
                .execute("restore", "--cluster=" + directory.resolve("absent.json"), "--input=" + directory);

        assertThat(output.toString()).contains("1970-01-01T00:00:05", "1970-01-01T00:01:40");
    }

    @Test
    void mergesVersionsInAnyOrderToTheSameFiles() throws IOException {
        List<ItemVersion> versions = new ArrayList<>();
        for (int timestamp = 0; timestamp < 600; timestamp++) {
            versions.add(new ItemVersion(
                    "key" + timestamp % 150,
                    timestamp,
                    timestamp % 2 == 0 ? new byte[0] : ("{\"v\":" + timestamp + "}").getBytes(StandardCharsets.UTF_8)));
        }
        List<DataFile> files = mergeVersions(versions, "first");
        assertThat(mergeVersions(versions.reversed(), "second"))
                .isEqualTo(files)
                .anyMatch(file -> file.dataFileS3Key().contains("-"));
        List<Integer> values = new ArrayList<>();
        files.forEach(file -> file.readLines(
                new FileLocation(directory.resolve("first")),
                FileCipher.PLAINTEXT,
                line -> values.add(line.at("/Item/v").asInt())));
        assertThat(values)
                .containsExactlyInAnyOrderElementsOf(IntStream.range(450, 600)
                        .filter(value -> value % 2 == 1)
                        .boxed()
                        .toList());
    }

    @Test
    void refusesTheTimesAtWhichItMayLackATable() throws IOException {
        TableSchema kept = createSchema("kept", "k", false);
        Period period = createPeriod("a", 0, 1, 2);
        appendCheckpoint(
                period,
                createCheckpoint(
                        10,
                        0,
                        Map.of(
                                2,
                                kept,
                                3,
                                createSchema("swapped", "old", false),
                                4,
                                createSchema("swapped.restoring-0123456789abcdef", "new", false))));
        Map<Integer, TableSchema> tables = Map.of(2, kept, 4, createSchema("swapped", "new", true));
        appendCheckpoint(period, createCheckpoint(20, 1, tables));
        appendCheckpoint(period, createCheckpoint(30, 2, tables));

        assertThatThrownBy(() -> selectTables(15))
                .hasMessageContaining("table swapped was restored or undeleted between");
        assertThatThrownBy(() -> selectTables(25)).hasMessageContaining("does not know");
        assertThatThrownBy(() -> selectTables(25, "temporary")).hasMessageContaining("does not know");
        assertThat(selectTables(10)).isEqualTo(Map.of("kept", 2, "swapped", 3));
        assertThat(selectTables(15, "kept")).isEqualTo(Map.of("kept", 2));
        assertThat(selectTables(20)).isEqualTo(Map.of("kept", 2, "swapped", 4));
        assertThat(selectTables(25, "kept", "swapped")).isEqualTo(selectTables(30));
    }

    @Test
    void startsTheWindowOfAnUndeletedTableAtTheNextBase() throws IOException {
        Duration retention = Duration.ofDays(1);
        var archive = new ArchiveDirectory(new FileLocation(directory));
        Period first = createPeriod("a", 0, 1, 2);
        Map<Integer, TableSchema> tables =
                Map.of(1, createSchema("undeleted", "u", false), 2, createSchema("created", "c", false));
        appendCheckpoint(first, createCheckpoint(10, 0, tables));
        Period second = archive.createPeriod(
                archive.findNextPeriodNumber(), new Period.Header("a", 3, null), createCheckpoint(10, 0, tables));
        appendCheckpoint(second, createCheckpoint(20, 0, tables));
        assertThat(TableWindows.readWindows(archive, _ -> {}).getEarliestMillisByTableId(retention))
                .isEqualTo(Map.of("c", 10_000L));

        second.writeBaseEnd(
                new Period.BaseEnd(25_000_000, 25_000, Map.of(1, "undeleted", 2, "created"), 3, null, null));
        appendCheckpoint(second, createCheckpoint(30, 0, tables));
        assertThat(TableWindows.readWindows(archive, _ -> {}).getEarliestMillisByTableId(retention))
                .isEqualTo(Map.of("c", 10_000L, "u", 30_000L));
        assertThat(TableWindows.readWindows(archive, _ -> {}).getEarliestMillisByTableId(Duration.ofSeconds(5)))
                .containsEntry("c", 25_000L);

        archive.createPeriod(
                archive.findNextPeriodNumber(), new Period.Header("b", 3, null), createCheckpoint(40, 0, tables));
        assertThat(TableWindows.readWindows(archive, _ -> {}).getEarliestMillisByTableId(retention))
                .isEmpty();
    }

    /** The table is restorable from 10 s on. The base of the second period ends at 25 s, and the third has none yet. */
    @Test
    void continuesTheWindowsOfAPeriodWithoutReadingEarlierOnes() throws IOException {
        var archive = new ArchiveDirectory(new FileLocation(directory));
        Map<Integer, TableSchema> tables = Map.of(2, createSchema("orders", "o", false));
        Files.writeString(getPath(createPeriod("a", 0, 10, 20).path()).resolve("index"), "never read\n");
        var header = new Period.Header("a", 3, null, Map.of("o", 10_000L));
        Period second = archive.createPeriod(2, header, createCheckpoint(20, 0, tables));
        appendCheckpoint(second, createCheckpoint(30, 0, tables));
        second.writeBaseEnd(new Period.BaseEnd(25_000_000, 25_000, Map.of(2, "orders"), 3, null, null));
        archive.createPeriod(3, header, createCheckpoint(30, 0, tables));

        TableWindows windows = TableWindows.readWindows(archive, damage -> {
            throw new AssertionError(damage);
        });
        assertThat(windows.hasBase()).isTrue();
        assertThat(windows.getEarliestMillisByTableId()).isEqualTo(Map.of("o", 10_000L));
        windows.limitEarliestMillis(25_000);
        assertThat(windows.getEarliestMillisByTableId()).isEqualTo(Map.of("o", 25_000L));
    }

    @Test
    void storesAChangeWithoutItsIdAndSequenceNumber() {
        String rest = "\"TableNumber\":6,\"Millis\":7,\"Item\":{\"TableNumber\":{\"S\":\"é},\"}}}";
        String record =
                "{\"transaction\":{\"Id\":\"4-1-2\",\"CommitTimestamp\":\"5\"},\"dynamodb\":{\"SequenceNumber\":\"10\"},"
                        + rest;

        assertThat(ChangeFile.createLine(record.getBytes(StandardCharsets.UTF_8)))
                .asString(StandardCharsets.UTF_8)
                .isEqualTo("{\"transaction\":{\"CommitTimestamp\":\"5\"}," + rest);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void writesEachChangeOnceToAtMostOneFileForEachThread(int threadCount) throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        String padding = " ".repeat(ChangeWriter.CHUNK_BYTES / 2);
        try (var writer = new ChangeWriter(period, 2, FileCipher.PLAINTEXT, "")) {
            Parallel.runTasks(
                    41,
                    threadCount,
                    index -> writer.addLines(
                            List.of(("{\"TableNumber\":" + index + padding + "}").getBytes(StandardCharsets.UTF_8))));
            List<DataFile> files = writer.finishFiles();
            List<Integer> numbers = new ArrayList<>();
            files.forEach(file -> new ChangeFile(period, file)
                    .readChanges(FileCipher.PLAINTEXT, change -> numbers.add(change.getTableNumber())));
            assertThat(files).hasSizeBetween(1, threadCount);
            assertThat(numbers)
                    .containsExactlyInAnyOrderElementsOf(
                            IntStream.range(0, 41).boxed().toList());
        }
    }

    @ParameterizedTest
    @CsvSource({"2100, 2100000", "10000, 3999999", "29600, 4600000"})
    void cutsAnOutageAfterTheWritesThatWerePending(long wallMillis, long expectedTimestamp) throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        try (var writer = new ChangeWriter(period, 2, FileCipher.PLAINTEXT, "")) {
            Map.of(2_500_000, 2_500, 2_600_000, 0, 2_700_000, 2_700, 2_800_000, 0, 4_000_000, 29_000, 4_600_001, 29_601)
                    .forEach((timestamp, millis) -> writer.addLines(List.of(JsonFiles.MAPPER.writeValueAsBytes(
                            Map.of("Millis", millis, "transaction", Map.of("CommitTimestamp", timestamp))))));
            appendCheckpoint(
                    period, new Checkpoint(5_000_000, 30_000, writer.finishFiles(), 0, null, null, null, null, null));
        }
        assertThat(createCut(Instant.ofEpochMilli(wallMillis)).formatId()).endsWith(" " + expectedTimestamp);
    }

    /** From the timestamp of 4 s to that of 8 s, the clocks are wrong by {@code offsetSeconds}. */
    @ParameterizedTest
    @ValueSource(ints = {240, -240})
    void mapsTheTimesAroundAClockErrorAndRefusesThoseWithinIt(int offsetSeconds) throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        for (int seconds = 4; seconds <= 14; seconds += 2) {
            appendCheckpoint(period, createCheckpointWithOffset(seconds, seconds <= 8 ? offsetSeconds : 0));
        }
        assertThat(createCut(null).formatId()).endsWith(" 14000000");
        assertThat(createCut(Instant.ofEpochMilli(1_500)).formatId()).endsWith(" 1500000");
        assertThat(createCut(Instant.ofEpochSecond(13)).formatId()).endsWith(" 13000000");
        assertThatThrownBy(() -> createCut(Instant.ofEpochSecond(7))).hasMessageContaining("is ambiguous");
    }

    @ParameterizedTest
    @ValueSource(ints = {240, -240})
    void mapsTheTimesBetweenTwoClockErrors(int secondOffsetSeconds) throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        int[] offsetSeconds = {240, 0, 0, secondOffsetSeconds, 0};
        for (int index = 0; index < offsetSeconds.length; index++) {
            appendCheckpoint(period, createCheckpointWithOffset(4 + 2 * index, offsetSeconds[index]));
        }
        assertThat(createCut(Instant.ofEpochSecond(7)).formatId()).endsWith(" 7000000");
    }

    /** After an outage of 60 s the clocks are 240 s ahead, so no step is the exact opposite of their correction. */
    @Test
    void refusesATimeOfAnOutageThatWrongClocksHaveShownEarlier() throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        int[] offsetSeconds = {300, 300, 60, 460};
        for (int index = 0; index < offsetSeconds.length; index++) {
            appendCheckpoint(period, createCheckpointWithOffset(4 + 2 * index, offsetSeconds[index]));
        }
        assertThatThrownBy(() -> createCut(Instant.ofEpochSecond(305))).hasMessageContaining("is ambiguous");
    }

    @Test
    void refusesATimeOfAnOutageThatWrongClocksShowLater() throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        int[] offsetSeconds = {300, 60, 60, 300};
        for (int index = 0; index < offsetSeconds.length; index++) {
            appendCheckpoint(period, createCheckpointWithOffset(4 + 2 * index, offsetSeconds[index]));
        }
        assertThatThrownBy(() -> createCut(Instant.ofEpochSecond(67))).hasMessageContaining("is ambiguous");
    }

    @Test
    void refusesATimeThatTheClocksHaveShownTwice() throws IOException {
        Period period = createPeriod("a", 0, 1, 10);
        appendCheckpoint(period, createCheckpointWithOffset(12, -8));
        appendCheckpoint(period, createCheckpointWithOffset(14, -8));
        assertThatThrownBy(() -> createCut(Instant.ofEpochSecond(5))).hasMessageContaining("more than once");
        assertThat(createCut(null).formatId()).endsWith(" 14000000");
    }

    /** The new table's creation time, 3 s, comes from a clock that is behind or ahead. */
    @ParameterizedTest
    @ValueSource(ints = {2_500, 5_000})
    void ordersARecreatedTableByItsEventsAndRefusesItWithoutThem(int wallMillis) throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        Map<Integer, TableSchema> oldTables = Map.of(2, createSchema("name", "old", false));
        Map<Integer, TableSchema> newTables = Map.of(3, createSchema("name", "new", false));
        appendCheckpoint(period, createCheckpoint(2, 0, oldTables));
        Path index = getPath(period.path()).resolve("index");
        byte[] earlierLines = Files.readAllBytes(index);
        appendCheckpoint(period, createCheckpoint(10, 1, newTables));
        assertThatThrownBy(() -> createCut(Instant.ofEpochMilli(wallMillis)).selectTables(Set.of()))
                .hasMessageContaining("table name was deleted");

        Files.write(index, earlierLines);
        var events = List.of(
                new TableEvents.Event(6_000_000, 6_000, 2, TableEvents.Kind.REMOVED),
                new TableEvents.Event(8_000_000, 8_000, 3, TableEvents.Kind.ADDED));
        appendCheckpoint(period, new Checkpoint(10_000_000, 10_000, List.of(), 1, newTables, 2L, events, null, null));
        assertThat(selectTables(wallMillis / 1_000)).isEqualTo(Map.of("name", 2));
        assertThat(selectTables(7)).isEmpty();
        assertThat(selectTables(9)).isEqualTo(Map.of("name", 3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"index", "period.json", "base.json"})
    void losesOnlyTheTimesOfADamagedPeriod(String fileName) throws IOException {
        Period first = createPeriod("a", 0, 5, 100);
        createPeriod("a", 100, 110, 200);
        Files.writeString(getPath(first.path()).resolve(fileName), "damage\n");
        assertThat(createCut(null).formatId()).endsWith(" 200000000");
        assertThatThrownBy(() -> createCut(Instant.ofEpochSecond(105)))
                .hasMessageContainingAll("does not cover", fileName);
        List<String> damages = new ArrayList<>();
        assertThat(TableWindows.readWindows(new ArchiveDirectory(new FileLocation(directory)), damages::add)
                        .hasBase())
                .isTrue();
        assertThat(damages).hasSize(1);

        Files.writeString(getPath(createPeriod("a", 200, 210, 300).path()).resolve(fileName), "damage\n");
        assertThatThrownBy(() -> createCut(null)).hasMessageContaining("the latest time is unknown");
        assertThat(createCut(Instant.ofEpochSecond(150)).formatId()).endsWith(" 150000000");
    }

    @Test
    void syncsTheParentOfEachCreatedDirectory() throws IOException {
        var archive = new ArchiveDirectory(new FileLocation(directory.resolve("archives/first")));
        assertThat(SyncRecorder.recordSyncs(() -> archive.openForWriting(true).close()))
                .contains(directory, directory.resolve("archives"), getPath(archive.path()));
    }

    @Test
    void syncsTheDeletionOfTheIndexOfAPeriod() throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        assertThat(SyncRecorder.recordSyncs(period::deleteFiles)).contains(getPath(period.path()));
    }

    @Test
    void detectsAReaderThatStandsStillOrKeepsFailing() {
        var nowNanos = new AtomicLong();
        var detector = new StallDetector(Duration.ofNanos(10), nowNanos::get);
        var failure = new IllegalStateException("unreadable record");
        detector.recordFailure(failure);
        for (int timestamp = 1; timestamp < 5; timestamp++) {
            nowNanos.addAndGet(9);
            detector.checkPosition(timestamp, false);
        }
        assertThatThrownBy(() -> detector.recordFailure(failure)).hasMessageContaining("unreadable record");
        detector.recordCheckpoint();
        detector.recordFailure(failure);
        nowNanos.addAndGet(10);
        detector.checkPosition(4, false);
        nowNanos.incrementAndGet();
        assertThatThrownBy(() -> detector.checkPosition(4, false))
                .hasMessageContaining("not advanced beyond timestamp=4");
    }

    @Test
    void countsNoStallWhileTheReaderHasABacklog() {
        var nowNanos = new AtomicLong();
        var detector = new StallDetector(Duration.ofNanos(10), nowNanos::get);
        detector.checkPosition(4, false);
        nowNanos.addAndGet(100);
        detector.checkPosition(4, true);
        nowNanos.addAndGet(10);
        detector.checkPosition(4, false);
        nowNanos.incrementAndGet();
        assertThatThrownBy(() -> detector.checkPosition(4, false)).hasMessageContaining("not advanced");
    }

    @Test
    void refusesATimeAtWhichACheckpointLacksAWrittenTable() throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        try (var writer = new ChangeWriter(period, 2, FileCipher.PLAINTEXT, "")) {
            writer.addLines(List.of(JsonFiles.MAPPER.writeValueAsBytes(
                    Map.of("TableNumber", 2, "transaction", Map.of("CommitTimestamp", 4_000_000)))));
            appendCheckpoint(
                    period, new Checkpoint(6_000_000, 6_000, writer.finishFiles(), 0, null, null, null, null, null));
        }
        appendCheckpoint(period, createCheckpoint(8, 0, Map.of(2, createSchema("late", "l", false))));
        assertThat(selectTables(3)).isEmpty();
        assertThatThrownBy(() -> selectTables(5)).hasMessageContaining("no definition of the tables [late]");
        assertThat(createInexactCut(7).selectTables(Set.of()).get("late").number())
                .isEqualTo(2);
    }

    @Test
    void restoresATableThatExistedOnlyBetweenTwoCheckpointsUnlessItWasPurged() throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        var events = List.of(
                new TableEvents.Event(2_000_000, 2_000, 2, TableEvents.Kind.ADDED),
                new TableEvents.Event(4_000_000, 4_000, 2, TableEvents.Kind.REMOVED),
                new TableEvents.Event(6_000_000, 6_000, 3, TableEvents.Kind.ADDED),
                new TableEvents.Event(8_000_000, 8_000, 3, TableEvents.Kind.REMOVED));
        appendCheckpoint(
                period,
                new Checkpoint(
                        10_000_000,
                        10_000,
                        List.of(),
                        2,
                        null,
                        4L,
                        events,
                        Map.of(2, createSchema("brief", "b", false)),
                        null));
        assertThat(selectTables(3)).isEqualTo(Map.of("brief", 2));
        assertThat(selectTables(5)).isEmpty();
        assertThatThrownBy(() -> selectTables(7)).hasMessageContaining("does not know");
    }

    @Test
    void restoresAPurgedTableByTheDefinitionOfItsDeletion() throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        var events = List.of(
                new TableEvents.Event(2_000_000, 2_000, 2, TableEvents.Kind.ADDED),
                new TableEvents.Event(4_000_000, 4_000, 2, TableEvents.Kind.REMOVED));
        Map<Long, TableSchema> definitions = Map.of(1L, createSchema("purged", "p", false));
        appendCheckpoint(period, new Checkpoint(10_000_000, 10_000, List.of(), 1, null, 2L, events, null, definitions));

        assertThat(selectTables(3)).isEqualTo(Map.of("purged", 2));
        assertThat(selectTables(5)).isEmpty();
    }

    /** All nodes are down for 20 s, from the timestamp of 3 s. */
    @Test
    void ordersATableEventAfterAnOutageByItsTime() throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        appendCheckpoint(period, createCheckpoint(2, 0, Map.of(2, createSchema("deleted", "d", false))));
        var events = List.of(new TableEvents.Event(9_000_000, 29_000, 2, TableEvents.Kind.REMOVED));
        appendCheckpoint(period, new Checkpoint(11_000_000, 31_000, List.of(), 1, Map.of(), 1L, events, null, null));

        assertThat(selectTables(10)).containsOnlyKeys("deleted");
        assertThat(selectTables(28)).containsOnlyKeys("deleted");
        assertThat(selectTables(30)).isEmpty();
    }

    /** All nodes are down for 20 s. A clock that is 60 s behind dates a deletion after that, or one that is ahead dates it before. */
    @ParameterizedTest
    @CsvSource({"9, 69", "3, 163"})
    void refusesATimeInAnOutageThatOnlyAWrongClockPlaces(long eventTimestampSeconds, long eventWallSeconds)
            throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        appendCheckpoint(
                period,
                new Checkpoint(
                        2_000_000,
                        102_000,
                        List.of(),
                        0,
                        Map.of(2, createSchema("deleted", "d", false)),
                        0L,
                        List.of(),
                        null,
                        null));
        var events = List.of(new TableEvents.Event(
                eventTimestampSeconds * 1_000_000, eventWallSeconds * 1_000, 2, TableEvents.Kind.REMOVED));
        appendCheckpoint(period, new Checkpoint(11_000_000, 131_000, List.of(), 1, Map.of(), 1L, events, null, null));

        assertThatThrownBy(() -> selectTables(115)).hasMessageContaining("a node's clock was wrong");
        assertThat(selectTables(130)).isEmpty();
    }

    /** All nodes are down for 20 s, and no record tells when. */
    @Test
    void keepsATableThatWasDeletedAfterAnOutageWithoutEvents() throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        appendCheckpoint(period, createCheckpoint(2, 0, Map.of(2, createSchema("deleted", "d", false))));
        appendCheckpoint(period, new Checkpoint(11_000_000, 31_000, List.of(), 1, Map.of(), null, null, null, null));

        assertThatThrownBy(() -> selectTables(25)).hasMessageContaining("because it was deleted");
        assertThat(createInexactCut(25).selectTables(Set.of())).containsOnlyKeys("deleted");
        assertThat(selectTables(31)).isEmpty();
    }

    @Test
    void refusesATimeAtWhichTheTimeToLiveMayHaveBeenOffWithoutEvents() throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        TableSchema kept = createSchema("kept", "k", false, "expiry");
        appendCheckpoint(
                period, createCheckpoint(2, 0, Map.of(2, createSchema("changed", "c", false, "expiry"), 3, kept)));
        appendCheckpoint(
                period,
                createCheckpoint(
                        10,
                        0,
                        Map.of(
                                2,
                                createSchema("changed", "c", false),
                                3,
                                kept,
                                4,
                                createSchema("added", "a", false, "expiry"))));

        assertThatThrownBy(() -> selectTables(5, "changed")).hasMessageContaining("time to live");
        assertThatThrownBy(() -> selectTables(5, "added")).hasMessageContaining("time to live");
        assertThat(selectTables(5, "kept")).containsOnlyKeys("kept");
    }

    @Test
    void refusesATimeAtWhichTheTimeToLiveOfADeletedTableMayHaveBeenOff() throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        appendCheckpoint(period, createCheckpoint(2, 0, Map.of(2, createSchema("deleted", "d", false, "expiry"))));
        appendCheckpoint(period, createCheckpoint(10, 1, Map.of()));

        assertThatThrownBy(() -> selectTables(5)).hasMessageContaining("time to live");
    }

    @Test
    void refusesATimeAtWhichTheTimeToLiveMayHaveBeenOff() throws IOException {
        appendTwoUpdates(createSchema("expiring", "e", false, "expiry"));

        assertThatThrownBy(() -> selectTables(5)).hasMessageContaining("time to live");
        assertThat(selectTables(9)).containsOnlyKeys("expiring");
    }

    /** The first update has enabled the time to live, and the second has disabled it. */
    @Test
    void refusesATimeBetweenTwoUpdates() throws IOException {
        appendTwoUpdates(createSchema("expiring", "e", false));

        assertThatThrownBy(() -> selectTables(5)).hasMessageContaining("settings of table expiring");
        assertThat(selectTables(3)).containsOnlyKeys("expiring");
    }

    /** The updates are the events 7 to 9, at 4, 6 and 8 s. The cluster has evicted the definitions before {@code firstIndex}. */
    @ParameterizedTest
    @ValueSource(longs = {7, 9})
    void restoresTheSettingsBetweenTwoUpdates(long firstIndex) throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        appendCheckpoint(period, createCheckpoint(2, 0, Map.of(2, createSchema("expiring", "e", false, "ttl7"))));
        List<TableEvents.Event> events = LongStream.of(4, 6, 8)
                .mapToObj(seconds ->
                        new TableEvents.Event(seconds * 1_000_000, seconds * 1_000, 2, TableEvents.Kind.UPDATED))
                .toList();
        Map<Long, TableSchema> definitions = LongStream.range(firstIndex, 10)
                .boxed()
                .collect(
                        Collectors.toMap(index -> index, index -> createSchema("expiring", "e", false, "ttl" + index)));
        Map<Integer, TableSchema> tables = Map.of(2, createSchema("expiring", "e", false, "ttl10"));
        appendCheckpoint(
                period, new Checkpoint(10_000_000, 10_000, List.of(), 0, tables, 10L, events, null, definitions));

        assertThat(readTimeToLiveAttribute(3)).isEqualTo("ttl7");
        assertThat(readTimeToLiveAttribute(7)).isEqualTo("ttl9");
        assertThat(readTimeToLiveAttribute(9)).isEqualTo("ttl10");
        if (firstIndex == 7) {
            assertThat(readTimeToLiveAttribute(5)).isEqualTo("ttl8");
        } else {
            assertThatThrownBy(() -> selectTables(5)).hasMessageContaining("settings of table expiring");
        }
    }

    private String readTimeToLiveAttribute(long seconds) throws IOException {
        return createCut(Instant.ofEpochSecond(seconds))
                .selectTables(Set.of())
                .get("expiring")
                .schema()
                .timeToLiveAttribute();
    }

    @Test
    void restoresATableBetweenTwoUpdatesOnRequestWithoutItsTimeToLive() throws IOException {
        appendTwoUpdates(createSchema("expiring", "e", false, "expiry"));
        ArchiveCut cut = createInexactCut(5);

        assertThat(cut.selectTables(Set.of()).get("expiring").schema().timeToLiveAttribute())
                .isNull();
        assertThat(cut.listWarnings()).singleElement().asString().contains("table expiring", "without a time to live");
    }

    /** The time to live is enabled at 4 s; or another setting changes then, and changes back at 8 s. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesATimeNextToAnUpdateWithoutEvents(boolean isReverted) throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        appendCheckpoint(period, createCheckpoint(2, 0, Map.of(2, createSchema("changed", "c", false))));
        TableSchema after = isReverted
                ? createSchema("changed", "c", false, null, 2)
                : createSchema("changed", "c", false, "expiry");
        appendCheckpoint(period, createCheckpoint(10, 0, Map.of(2, after)));

        assertThatThrownBy(() -> selectTables(5))
                .hasMessageContainingAll("settings of table changed", "--allow-inexact-tables");
        assertThat(createInexactCut(5).selectTables(Set.of())).containsOnlyKeys("changed");
        assertThat(createCut(Instant.ofEpochSecond(10))
                        .selectTables(Set.of())
                        .get("changed")
                        .schema())
                .isEqualTo(after);
    }

    /** All three are created between the checkpoints, and the first two are written at 4 s. */
    @Test
    void restoresOnlyAWrittenAndUnchangedNewTableWithoutEvents() throws IOException {
        Period period = createPeriod("a", 0, 1, 2);
        Map<Integer, TableSchema> tables = Map.of(
                2, createSchema("unchanged", "u", false),
                3, createSchema("changed", "c", false, null, 1),
                4, createSchema("empty", "e", false));
        try (var writer = new ChangeWriter(period, 2, FileCipher.PLAINTEXT, "")) {
            List.of(2, 3)
                    .forEach(number -> writer.addLines(List.of(JsonFiles.MAPPER.writeValueAsBytes(
                            Map.of("TableNumber", number, "transaction", Map.of("CommitTimestamp", 4_000_000))))));
            appendCheckpoint(
                    period, new Checkpoint(6_000_000, 6_000, writer.finishFiles(), 0, tables, null, null, null, null));
        }

        assertThat(selectTables(5, "unchanged")).containsOnlyKeys("unchanged");
        assertThatThrownBy(() -> selectTables(5, "changed")).hasMessageContaining("because they changed");
        assertThatThrownBy(() -> selectTables(5, "empty")).hasMessageContaining("because it was created");
        assertThatThrownBy(() -> createCut(Instant.ofEpochMilli(2_500)).selectTables(Set.of()))
                .hasMessageContaining("because it was created");
    }

    private ArchiveCut createInexactCut(long seconds) throws IOException {
        ArchiveCut cut = createCut(Instant.ofEpochSecond(seconds));
        cut.allowInexactTables();
        return cut;
    }

    private void appendTwoUpdates(TableSchema table) throws IOException {
        Period period = createPeriod("a", 0, 0, 1);
        appendCheckpoint(period, createCheckpoint(2, 0, Map.of(2, table)));
        var events = List.of(
                new TableEvents.Event(4_000_000, 4_000, 2, TableEvents.Kind.UPDATED),
                new TableEvents.Event(8_000_000, 8_000, 2, TableEvents.Kind.UPDATED));
        appendCheckpoint(period, new Checkpoint(10_000_000, 10_000, List.of(), 0, null, 2L, events, null, null));
    }

    private static void appendCheckpoint(Period period, Checkpoint checkpoint) throws IOException {
        int lastIndex = period.readCheckpoints().size() - 1;
        period.appendCheckpoint(
                checkpoint,
                period.readCheckpointsWithTables(lastIndex, lastIndex).getFirst());
    }

    private static Checkpoint createCheckpointWithOffset(long seconds, long offsetSeconds) {
        return new Checkpoint(
                seconds * 1_000_000, (seconds + offsetSeconds) * 1_000, List.of(), 0, null, null, null, null, null);
    }

    private ArchiveCut createCut(Instant time) throws IOException {
        new FileLocation(directory.resolve("archive.json"))
                .writeFile(JsonFiles.encodeLines(List.of(new ArchiveDirectory.Manifest(1, "id", false))));
        return new ArchiveCut(new FileLocation(directory), time, FileCipher.PLAINTEXT);
    }

    private Map<String, Integer> selectTables(long seconds, String... names) throws IOException {
        return createCut(Instant.ofEpochSecond(seconds)).selectTables(Set.of(names)).entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, entry -> entry.getValue().number()));
    }

    private static Optional<Coverage.Span> findSpan(Coverage coverage, long wallMillis) {
        try {
            return CheckpointInterval.findAtTime(coverage, wallMillis).map(CheckpointInterval::span);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private static TableSchema createSchema(String name, String tableId, boolean isRestored) {
        return createSchema(name, tableId, isRestored, null);
    }

    private static TableSchema createSchema(
            String name, String tableId, boolean isRestored, String timeToLiveAttribute) {
        return createSchema(name, tableId, isRestored, timeToLiveAttribute, 0);
    }

    private static TableSchema createSchema(
            String name, String tableId, boolean isRestored, String timeToLiveAttribute, int settingsVersion) {
        return new TableSchema(
                name,
                List.of(new TableDefinition.KeyAttribute("id", TableDefinition.KeyType.S)),
                "3",
                null,
                timeToLiveAttribute,
                false,
                tableId,
                isRestored,
                settingsVersion,
                Map.of());
    }

    private static Checkpoint createCheckpoint(long seconds, int deletionCount, Map<Integer, TableSchema> tables) {
        return new Checkpoint(
                seconds * 1_000_000, seconds * 1_000, List.of(), deletionCount, tables, null, null, null, null);
    }

    private List<DataFile> mergeVersions(List<ItemVersion> versions, String name) throws IOException {
        Files.createDirectories(directory.resolve(name).resolve("data"));
        try (var partitions = new VersionPartitions(directory.resolve(name), "", FileCipher.PLAINTEXT, 400)) {
            versions.forEach(partitions::addVersion);
            return partitions.writeItems();
        }
    }

    /** It has no base if {@code baseSeconds} is negative. */
    private Period createPeriod(String streamArn, long startSeconds, long baseSeconds, long endSeconds)
            throws IOException {
        var archive = new ArchiveDirectory(new FileLocation(directory));
        Period period = archive.createPeriod(
                archive.findNextPeriodNumber(), new Period.Header(streamArn, 2, null), createCheckpoint(startSeconds));
        appendCheckpoint(period, createCheckpoint(endSeconds));
        if (baseSeconds >= 0) {
            period.writeBaseEnd(
                    new Period.BaseEnd(baseSeconds * 1_000_000, baseSeconds * 1_000, Map.of(), 2, null, null));
        }
        return period;
    }

    private static Checkpoint createCheckpoint(long seconds) {
        return createCheckpoint(seconds, 0, Map.of());
    }

    private static Path getPath(Location location) {
        return ((FileLocation) location).path();
    }
}
