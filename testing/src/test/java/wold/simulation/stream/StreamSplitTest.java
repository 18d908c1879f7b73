package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.stream.StreamedTable.getNextIterator;
import static wold.simulation.stream.StreamedTable.listKeys;
import static wold.simulation.stream.StreamedTable.listRecords;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import wold.item.ShardRanges;
import wold.item.StreamDefinition;
import wold.metadata.ClusterMap;
import wold.simulation.Scenario;
import wold.simulation.SimulatedApi;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.catalog.StoredMaps;
import wold.simulation.fault.SplitDriver;

class StreamSplitTest {
    private Scenario scenario;
    private StreamedTable table;

    @Test
    void keepsItsShardAndIteratorsThroughSplits() {
        createTable();
        List<JsonNode> shards = table.listShards();
        String iterator = table.createIterator(shards.getFirst(), "'LATEST'");
        List<String> allKeys = new ArrayList<>();

        for (int shard : List.of(0, 2, 0)) {
            List<String> keys = new ArrayList<>(table.putItems("before-" + allKeys.size() + "-", 5));
            table.splitShard(shard);
            keys.addAll(table.putItems("after-" + allKeys.size() + "-", 12));
            List<JsonNode> pages = table.readPages(iterator, 4);

            assertThat(listKeys(pages)).containsExactlyInAnyOrderElementsOf(keys);
            assertThat(pages).noneMatch(page -> page.path("Records").isEmpty());
            iterator = getNextIterator(pages);
            allKeys.addAll(listKeys(pages));
        }

        assertThat(table.listShards()).isEqualTo(shards);
        List<JsonNode> records =
                listRecords(table.readPages(table.createIterator(shards.getFirst(), "'TRIM_HORIZON'"), 1000));
        assertThat(records)
                .map(record -> record.at("/dynamodb/SequenceNumber").asString())
                .isSorted()
                .doesNotHaveDuplicates();
        for (int index = 0; index < records.size(); index += 5) {
            String position = "','SequenceNumber':" + records.get(index).at("/dynamodb/SequenceNumber");
            assertThat(table.readKeys(table.createIterator(shards.getFirst(), "'AT_SEQUENCE_NUMBER" + position)))
                    .isEqualTo(allKeys.subList(index, allKeys.size()));
            assertThat(table.readKeys(table.createIterator(shards.getFirst(), "'AFTER_SEQUENCE_NUMBER" + position)))
                    .isEqualTo(allKeys.subList(index + 1, allKeys.size()));
        }
    }

    @Test
    void startsLatestBetweenTheWritesOfAllSources() {
        createTable();
        table.splitShard(0);
        JsonNode shard = table.listShards().getFirst();

        for (int round = 0; round < 6; round++) {
            table.putItems("old-" + round + "-", 3);
            String iterator = table.createIterator(shard, "'LATEST'");
            List<String> keys = table.putItems("new-" + round + "-", 3);

            assertThat(table.readKeys(iterator)).containsExactlyInAnyOrderElementsOf(keys);
        }
    }

    @Test
    void givesANewStreamOneShardForEachDataShard() {
        createTable();
        table.splitShard(0);
        table.api.sendSuccessfulRequest("DeleteTable", "{'TableName':'changes'}");
        table = new StreamedTable(scenario);
        List<String> keys = table.putItems("key-", 10);

        assertThat(table.listShards()).hasSize(2).noneMatch(shard -> shard.has("ParentShardId"));
        assertThat(table.listShards())
                .flatMap(shard -> table.readKeys(table.createIterator(shard, "'TRIM_HORIZON'")))
                .containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void skipsOrReportsTheExpiredRecordsOfAnySource() {
        createTable();
        table.splitShard(0);
        table.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':60}");
        JsonNode shard = table.listShards().getFirst();
        table.putItems("expired-", 8);
        List<JsonNode> records = listRecords(table.readPages(table.createIterator(shard, "'TRIM_HORIZON'"), 1000));
        scenario.scheduler.runFor(75 * SECOND);
        List<String> keys = table.putItems("kept-", 8);

        assertThat(listKeys(table.readPages(table.createIterator(shard, "'TRIM_HORIZON'"), 1)))
                .containsExactlyInAnyOrderElementsOf(keys);
        String type = "'AFTER_SEQUENCE_NUMBER','SequenceNumber':";
        assertThat(table.readKeys(
                        table.createIterator(shard, type + records.getLast().at("/dynamodb/SequenceNumber"))))
                .containsExactlyInAnyOrderElementsOf(keys);
        assertThat(records.subList(0, 7))
                .map(record -> table.requestIterator(shard, type + record.at("/dynamodb/SequenceNumber")))
                .map(SimulatedApi::getErrorType)
                .containsOnly("TrimmedDataAccessException");
    }

    @Test
    void hasARecordAtTheEndingSequenceNumberOfADisabledStream() {
        createTable();
        table.splitShard(0);
        table.putItems("key-", 6);
        table.disableStream();
        JsonNode shard = table.listShards().getFirst();

        List<JsonNode> pages = table.readPages(table.createIterator(shard, "'TRIM_HORIZON'"), 1000);
        assertThat(table.readPage(getNextIterator(pages), 1000).has("NextShardIterator"))
                .isFalse();
        assertThat(table.readKeys(table.createIterator(
                        shard,
                        "'AT_SEQUENCE_NUMBER','SequenceNumber':"
                                + shard.at("/SequenceNumberRange/EndingSequenceNumber"))))
                .containsExactly(listKeys(pages).getLast());
    }

    @Test
    void resolvesADisabledStreamBeforeTheSplitIsPublished() {
        createTable();
        table.putItems("key-", 3);
        table.disableStream();
        String iterator = table.createIterator(table.listShards().getFirst(), "'TRIM_HORIZON'");

        applyUnpublishedSplit();
        List<JsonNode> pages = table.readPages(iterator, 1000);

        assertThat(SplitDriver.findNewestRanges(scenario.cluster).getDataShardCount())
                .isOne();
        assertThat(listRecords(pages))
                .hasSize(3)
                .allMatch(record -> record.at("/transaction/CommitTimestamp").asLong()
                        <= pages.getLast().path("ResolvedTimestamp").asLong());
    }

    @Test
    void failsInsteadOfPassingAnUnpublishedSplit() {
        createTable();
        String iterator = table.createIterator(table.listShards().getFirst(), "'LATEST'");

        Runnable deliverEntries = applyUnpublishedSplit();
        assertThat(SimulatedApi.getErrorType(table.readPage(iterator, 1000))).isEqualTo("InternalServerError");
        deliverEntries.run();
        SplitDriver.awaitSplits(scenario.cluster);
        List<String> keys = table.putItems("key-", 8);

        assertThat(table.readKeys(iterator)).containsExactlyInAnyOrderElementsOf(keys);
    }

    @Test
    void keepsTheLineageFromBeforeVersion5() {
        createTable();
        List<String> keys = new ArrayList<>(table.putItems("first-", 6));
        splitAsVersion4();
        keys.addAll(table.putItems("second-", 10));
        List<JsonNode> shards = table.listShards();
        List<JsonNode> records = readAllShards(shards);

        table.splitShard(0);
        table.splitShard(2);
        keys.addAll(table.putItems("third-", 16));

        assertThat(table.listShards()).hasSize(3).isEqualTo(shards);
        assertThat(readAllShards(shards))
                .containsSubsequence(records)
                .map(record -> record.at("/dynamodb/Keys/k/S").asString())
                .containsExactlyInAnyOrderElementsOf(keys);
    }

    /** A record of 250 KB fills a read, so that the first record after the split is unread. */
    @ParameterizedTest
    @ValueSource(ints = {0, 250_000})
    void endsAClosedParentWithAnEmptyPage(int textLength) {
        createTable();
        table.putItem("a", "x".repeat(textLength));
        table.putItem("b", "x".repeat(textLength));
        splitAsVersion4();
        table.putItems("later-", 8);
        JsonNode parent = table.listShards().getFirst();

        List<JsonNode> pages = table.readPages(table.createIterator(parent, "'TRIM_HORIZON'"), 1);
        assertThat(pages).hasSize(2);
        assertThat(listKeys(pages)).containsExactly("a", "b");
        for (String iterator : List.of(getNextIterator(pages), table.createIterator(parent, "'LATEST'"))) {
            JsonNode page = table.readPage(iterator, 1000);
            assertThat(page.required("Records")).isEmpty();
            assertThat(page.has("NextShardIterator")).isFalse();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 8})
    void hasARecordAtTheEndingSequenceNumberOfAClosedParent(int laterItemCount) {
        createTable();
        List<String> keys = table.putItems("key-", 2);
        splitAsVersion4();
        table.putItems("later-", laterItemCount);
        JsonNode parent = table.listShards().getFirst();

        assertThat(table.readKeys(table.createIterator(
                        parent,
                        "'AT_SEQUENCE_NUMBER','SequenceNumber':"
                                + parent.at("/SequenceNumberRange/EndingSequenceNumber"))))
                .containsExactly(keys.getLast());
    }

    /** Leaves the map as a split at cluster version 4 did. */
    private void splitAsVersion4() {
        table.splitShard(0);
        ClusterMap map = scenario.cluster
                .listLoops()
                .getFirst()
                .getNodeLoop()
                .getMembership()
                .getMap();
        StreamDefinition stream = map.streams().entries().getFirst().withLayout(StreamDefinition.Layout.UNBOUNDED);
        StoredMaps.writeMap(
                scenario, map.withStreams(map.streams().withStream(stream)).withVersion(map.version() + 1));
    }

    private List<JsonNode> readAllShards(List<JsonNode> shards) {
        return shards.stream()
                .flatMap(shard ->
                        listRecords(table.readPages(table.createIterator(shard, "'TRIM_HORIZON'"), 3)).stream())
                .toList();
    }

    private void createTable() {
        scenario = new Scenario(ShardRanges.createEqual(1));
        table = new StreamedTable(scenario);
    }

    /** Stops the metadata group once shard 0 has applied its Split, and returns the action that resumes it. */
    private Runnable applyUnpublishedSplit() {
        scenario.cluster.faultPoints.armFault((_, name, _) -> name.equals("split.afterSplitAppended"), _ -> {});
        SplitDriver.startSplit(scenario.cluster.listLoops().getFirst(), 0);
        scenario.waitUntil("the split is appended", () -> !scenario.cluster.faultPoints.isArmed());
        int metadataShard = scenario.cluster.ranges.getMetadataShard();
        Runnable deliverEntries = scenario.cluster.network.addFilter((_, _, type, address) ->
                address == metadataShard && Scenario.isRaftMessage(type) ? MessageFilter.DROP : MessageFilter.PASS);
        scenario.scheduler.runFor(SECOND);
        return deliverEntries;
    }
}
