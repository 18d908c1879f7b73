package wold.simulation.hot;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.simulation.IndexModel;
import wold.simulation.ItemModel;
import wold.simulation.RecordingClient;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedLoop;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.fault.SplitDriver;
import wold.simulation.workload.IndexChurn;
import wold.simulation.workload.SnapshotWorkload;
import wold.simulation.workload.StreamWorkload;
import wold.transaction.protocol.Result;
import wold.transaction.replica.CommitListener;

/**
 * Each feature beside the records of hot items, under {@link HotItemFaults}. A test names the events that it is about, and fails without them.
 * The audit then checks the history, the timestamps, the replicas and the index entries.
 */
class HotItemFaultTest {
    private final Scenario scenario = new Scenario();
    private final Scheduler scheduler = scenario.scheduler;
    private final RecordingClient client = scenario.client;

    @Test
    void readsSeveralShardsAtomically() {
        var faults = new HotItemFaults(scenario);
        faults.repeatCall(
                60 * MILLISECOND,
                (loop, onEnd) -> client.readItems(loop, faults.drawKeys(30), scheduler.random.nextBoolean(), result -> {
                    scheduler.addCoverage("read.items", result instanceof Result.Items ? 1 : 0);
                    onEnd.run();
                }));
        faults.repeatCall(
                300 * MILLISECOND,
                (loop, onEnd) ->
                        client.readRange(loop, ItemModel.createTableRange(faults.table.id()), false, 100, result -> {
                            scheduler.addCoverage("read.page", result instanceof Result.Page ? 1 : 0);
                            onEnd.run();
                        }));

        faults.runRounds(
                () -> {}, "read.items", "read.page", "reader.afterAttemptExcluded", "participant.afterRecordPostponed");

        scenario.finishScenario();
    }

    @Test
    void keepsTheCommitTimestampsOfRecordsThroughClockSteps() {
        var faults = new HotItemFaults(scenario);

        faults.runRounds(
                () -> scheduler.drawElement(scenario.cluster.machines).wallOffsetMillis =
                        scheduler.random.nextLong(-60_000, 60_000),
                "record.pendingAt.AdvanceTimestamp",
                "record.behindAnother");

        scenario.finishScenario();
        for (String key : faults.hotKeys) {
            assertThat(scenario.cluster.timestamps.listWrites(client.model.getEncodedKey(key)))
                    .extracting(CommitListener.Commit::timestamp)
                    .hasSameSizeAs(client.getLastSeen(key).writeIds())
                    .doesNotHaveDuplicates()
                    .isSorted();
        }
    }

    @Test
    void streamsEachRecordOnceAndInOrder() {
        var faults = new HotItemFaults(scenario);
        var streams = new StreamWorkload(scenario.cluster, List.of(faults.table));
        // The stream opens once the hot items have records.
        faults.pointListener = faultPoint -> {
            if (faultPoint.equals("participant.afterRecordEvaluated")
                    && !scheduler.hasRecordedEvent("stream.requested")) {
                scheduler.recordEvent("stream.requested", faultPoint);
                streams.startClients(false);
            }
        };

        // Until it opens, their slow replication leaves them no time without one.
        scenario.cluster.network.addFilter((_, _, type, shard) -> Scenario.isRaftMessage(type)
                        && (shard == Scenario.REMOTE_SHARD || shard == Scenario.NEIGHBOR_SHARD)
                        && scheduler.hasRecordedEvent("stream.requested")
                        && !scheduler.hasRecordedEvent("record.pendingAt.SetStream")
                ? 150 * MILLISECOND
                : MessageFilter.PASS);

        faults.runRounds(() -> {}, "record.pendingAt.SetStream", "http.GetRecords.200");

        streams.stopClients();
        scenario.waitUntil("the consumer has stopped", streams::isIdle);
        scenario.finishScenario();
        streams.auditTable();
    }

    @Test
    void backsUpWholeTransactions() {
        var faults = new HotItemFaults(scenario);
        var snapshots = new SnapshotWorkload(scenario.cluster, client, faults.table);
        snapshots.startClients(1);

        faults.runRounds(
                () -> {},
                "record.pendingAt.OPENING",
                "record.pendingAt.CUT",
                "snapshot.afterExclusionAppended",
                "snapshot.completed");

        snapshots.stopClients();
        snapshots.takeFinalSnapshot();
        scenario.finishScenario();
    }

    @Test
    void splitsTheShardOfAHotItem() {
        var faults = new HotItemFaults(scenario);
        faults.pointListener = faultPoint -> scheduler.addCoverage(
                "split.drainsRecords",
                faultPoint.equals("split.afterDrainStart")
                                && scenario.cluster.conflictRules.hasUnresolvedRecords(findHotShard(faults))
                        ? 1
                        : 0);

        faults.runRounds(
                () -> SplitDriver.startSplit(scheduler.drawElement(scenario.cluster.listLoops()), findHotShard(faults)),
                "split.drainsRecords",
                "split.afterActivation");

        SplitDriver.awaitSplits(scenario.cluster);
        scenario.finishScenario();
        assertThat(findHotShard(faults)).as("the hot item's shard").isNotEqualTo(Scenario.REMOTE_SHARD);
    }

    private int findHotShard(HotItemFaults faults) {
        return SplitDriver.findNewestRanges(scenario.cluster)
                .getShardOfKey(client.model.getEncodedKey(faults.hotKeys.getFirst()));
    }

    @Test
    void maintainsLocalIndexes() {
        scenario.simulation.indexes = IndexModel.INDEXES;
        var faults = new HotItemFaults(scenario);
        faults.repeatCall(100 * MILLISECOND, (loop, onEnd) -> scanIndex(faults, loop, onEnd));

        faults.runRounds(() -> {}, "read.index", "record.behindAnother");

        scenario.finishScenario();
    }

    @Test
    void backfillsAndDropsGlobalIndexes() {
        client.followsIndexChanges = true;
        var faults = new HotItemFaults(scenario);
        var indexes = new IndexChurn(scenario.cluster);
        indexes.startChanges(faults.table);

        faults.runRounds(() -> {}, "record.pendingAt.SetIndex", "backfill.afterEntriesAppended", "index.DELETE");

        indexes.stopChanges();
        scenario.waitUntil("every index is active or deleted", indexes::isIdle);
        scenario.finishScenario();
        indexes.checkRejections(client.indexRejections);
    }

    private void scanIndex(HotItemFaults faults, SimulatedLoop loop, Runnable onEnd) {
        var index = scheduler.drawElement(
                client.findSchema(loop, faults.hotKeys.getFirst()).getIndexes());
        client.readIndex(loop, IndexModel.IndexRead.createScan(index, 100), result -> {
            scheduler.addCoverage("read.index", result instanceof Result.Page ? 1 : 0);
            onEnd.run();
        });
    }

    @Test
    void givesEachTokenOneOutcome() {
        var faults = new HotItemFaults(scenario);
        faults.repeatCall(20 * MILLISECOND, (loop, onEnd) -> {
            Write write = faults.writes.isEmpty()
                    ? scenario.createPlainWrite(faults.coldKeys.getFirst())
                    : faults.writes.reversed().get(scheduler.random.nextInt(Math.min(8, faults.writes.size())));
            if (write.isPlain() || scheduler.random.nextBoolean()) {
                faults.resolveWrite(write, onEnd);
            } else {
                client.sendLookup(loop, write.request().token(), scheduler.random.nextBoolean(), _ -> onEnd.run());
            }
        });

        faults.runRounds(
                () -> {}, "record.pendingAt.Query", "record.plainWriteEvaluatedAgain", "result.revoke.Committed");

        faults.writes.stream()
                .skip(faults.writes.size() - 50)
                .forEach(write -> scenario.resolveWrite(Scenario.SITE_C, write));
        scenario.finishScenario();
    }

    /** Its coordinator repeats a delayed Prepare, so the first copy arrives after the vote was dropped. */
    @Test
    void appliesNoLateCopyOfARecord() {
        var faults = new HotItemFaults(scenario);
        faults.pointListener = faultPoint -> {
            if (faultPoint.equals("coordinator.afterFinalPrepare") && scheduler.drawChance(0.05)) {
                scheduler.scheduleTask(
                        MILLISECOND,
                        scenario.cluster.network.addFilter((_, _, type, _) ->
                                type == Scenario.PREPARE ? 1_900 * MILLISECOND : MessageFilter.PASS));
            }
        };

        faults.runRounds(() -> {}, "record.repeatedAfterDrop", "participant.afterStaleFinalPrepare");

        scenario.finishScenario();
    }

    @Test
    void getsTheSameVoteFromADeposedLeader() {
        var faults = new HotItemFaults(scenario);
        faults.repeatCall(
                20 * MILLISECOND, (loop, onEnd) -> client.readItems(loop, faults.drawKeys(0), false, _ -> onEnd.run()));

        faults.runRounds(() -> {}, "record.evaluatedByDeposedLeader");

        scenario.finishScenario();
    }
}
