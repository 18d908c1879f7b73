package wold.simulation.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.catalog.Catalog;
import wold.item.ShardRanges;
import wold.metadata.ControlMessage;
import wold.metadata.MapCommand;
import wold.metadata.MapStatus;
import wold.metadata.StreamSegment;
import wold.simulation.Scenario;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedNetwork.MessageFilter;

/** The shards that Flink sees. */
class StreamSegmentTest {
    private Scenario scenario;
    private StreamedTable table;

    private void createTable(int shardCount, int clusterVersion) {
        scenario = new Scenario(ShardRanges.createEqual(shardCount), clusterVersion);
        table = new StreamedTable(scenario);
        table.userAgent = FlinkJob.USER_AGENT;
    }

    @Test
    void givesARestoredJobTheRecordsOfAShardThatHadNone() {
        createTable(4, 6);
        var _ = table.putItems("earlier-", 8);
        FlinkJob job = startJob(true);
        catchUp(job, 1);

        job.restoreFromCheckpoint();
        List<String> keys = table.putItems("stopped-", 20);
        catchUp(job, 1);

        assertThat(job.keys).containsExactlyInAnyOrderElementsOf(keys);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4})
    void givesEachJobEachRecordOnceAndInOrderWhileOthersStart(int seed) {
        createTable(seed % 2 + 1, 6);
        var random = new Random(seed);
        List<String> keys = new ArrayList<>();
        Map<FlinkJob, Integer> firstIndexByJob = new HashMap<>(Map.of(startJob(false), 0));
        List<FlinkJob> jobs = new ArrayList<>(firstIndexByJob.keySet());
        for (int step = 0; step < 120; step++) {
            table.selectSite(random.nextInt(3));
            FlinkJob job = jobs.get(random.nextInt(jobs.size()));
            if (step % 25 == 10) {
                jobs.add(startJob(true));
                firstIndexByJob.put(jobs.getLast(), keys.size());
            } else if (step == 50) {
                var _ = table.splitShard(0);
            }
            switch (random.nextInt(6)) {
                case 0 -> job.restoreFromCheckpoint();
                case 1 -> job.discoverShards();
                case 2, 3 -> job.readPages(1 + random.nextInt(4));
                default -> keys.addAll(table.putItems("step-" + step + "-", 1 + random.nextInt(3)));
            }
        }

        for (FlinkJob job : jobs) {
            catchUp(job, jobs.size());
            List<String> expectedKeys = keys.subList(firstIndexByJob.get(job), keys.size());
            assertThat(job.keys).containsExactlyInAnyOrderElementsOf(expectedKeys);
            if (seed % 2 == 0) {
                // Until the split, the only shard has its records in the order of the writes.
                assertThat(job.keys.stream().filter(key -> Integer.parseInt(key.split("-", -1)[1]) < 50))
                        .isSortedAccordingTo((first, second) -> keys.indexOf(first) - keys.indexOf(second));
            }
        }
    }

    @Test
    void keepsTheShardsOfOtherConsumersOpen() {
        createTable(1, 6);
        table.userAgent = "";
        var shards = table.listShards();
        String iterator = table.createIterator(shards.getFirst(), "'LATEST'");
        List<String> earlierKeys = table.putItems("earlier-", 2);
        table.userAgent = FlinkJob.USER_AGENT;
        var _ = startJob(true);
        assertThat(table.listShards()).hasSize(2);
        table.userAgent = "";

        List<String> laterKeys = table.putItems("later-", 2);

        assertThat(table.listShards()).isEqualTo(shards);
        assertThat(table.readKeys(iterator))
                .isEqualTo(
                        Stream.concat(earlierKeys.stream(), laterKeys.stream()).toList());
    }

    @Test
    void servesNoRecordOfALaterSegmentAtANodeWithAnOldMap() {
        createTable(1, 6);
        FlinkJob job = startJob(false);
        var staleMachine = scenario.cluster.listSite(Scenario.SITE_C).getFirst();
        Runnable deliverMaps = scenario.cluster.network.addFilter((_, receiver, type, _) ->
                receiver.equals(staleMachine) && type == ControlMessage.MAP ? MessageFilter.DROP : MessageFilter.PASS);
        var _ = startJob(true);
        List<String> keys = table.putItems("key-", 3);
        table.selectSite(Scenario.SITE_C);

        job.readPages(10);

        deliverMaps.run();
        catchUp(job, 1);
        assertThat(job.keys).isEqualTo(keys);
    }

    /** The node that has added the segment never sets its start. */
    @Test
    void completesASegmentThatAnotherNodeHasLeftPending() {
        createTable(1, 6);
        FlinkJob job = startJob(false);
        SimulatedLoop loop = table.findLoop(Scenario.SITE_A);
        Catalog catalog = loop.getNodeLoop().getCatalog();
        var stream = catalog.getStreams().entries().getFirst();
        List<String> keys = table.putItems("key-", 3);
        assertThat(scenario.cluster.<MapStatus>awaitResult(
                        () -> "no result",
                        callback -> loop.execute(() -> catalog.startStreamSegment(
                                new MapCommand.StartStreamSegment(
                                        stream.id(), stream.creationMillis(), StreamSegment.PENDING),
                                callback))))
                .isEqualTo(MapStatus.OK);

        job.readPages(10);

        assertThat(table.listShards()).hasSize(2);
        catchUp(job, 1);
        assertThat(job.keys).isEqualTo(keys);
    }

    @Test
    void listsNoExpiredSegmentAndResumesAJobFromBeforeIt() {
        createTable(1, 6);
        table.api.sendSuccessfulRequest("UpdateStreamRetention", "{'RetentionSeconds':60}");
        FlinkJob job = startJob(true);
        catchUp(job, 1);
        var _ = startJob(true);
        var _ = startJob(true);
        assertThat(table.listShards()).hasSize(4);
        job.restoreFromCheckpoint();

        scenario.scheduler.runFor(80 * SECOND);
        List<String> keys = table.putItems("key-", 3);
        catchUp(job, 1);

        assertThat(table.listShards()).hasSize(1);
        assertThat(job.keys).isEqualTo(keys);
    }

    @ParameterizedTest
    @ValueSource(ints = {5, 6})
    void startsAtTheLastRecordWhereNoSegmentCanBeAdded(int clusterVersion) {
        createTable(1, clusterVersion);
        int maxCount = clusterVersion == 5 ? 1 : StreamSegment.MAX_COUNT;
        for (int count = 1; count < maxCount; count++) {
            var _ = startJob(true);
        }
        var _ = table.putItems("earlier-", 1);
        FlinkJob job = startJob(true);

        List<String> keys = table.putItems("later-", 2);
        catchUp(job, 1);

        assertThat(table.listShards()).hasSize(maxCount);
        assertThat(job.keys).isEqualTo(keys);
    }

    private FlinkJob startJob(boolean startsAtLatest) {
        scenario.scheduler.runFor(SECOND);
        var job = new FlinkJob(
                table,
                startsAtLatest,
                table.findLoop(Scenario.SITE_B)
                        .getNodeLoop()
                        .getContext()
                        .clock()
                        .getWallMillis());
        scenario.scheduler.runFor(SECOND);
        job.discoverShards();
        job.readPages(1);
        return job;
    }

    /** Each segment takes a page for its records, one for its end, and a discovery. */
    private void catchUp(FlinkJob job, int segmentCount) {
        for (int round = 0; round < 2 * segmentCount + 2; round++) {
            scenario.scheduler.runFor(2 * SECOND);
            job.discoverShards();
            job.readPages(1000);
        }
    }
}
