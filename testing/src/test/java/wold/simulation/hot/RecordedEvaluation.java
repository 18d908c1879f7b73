package wold.simulation.hot;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.transaction.protocol.Capture;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.OperationRecord;
import wold.transaction.replica.LeaderObserver;
import wold.transaction.replica.ShardLeader;

/**
 * One line of {@code evaluations.tsv}.
 *
 * @param items the encoded {@link ItemChange} of each item that is stored before the first record
 * @param record an encoded {@link OperationRecord}
 */
record RecordedEvaluation(String name, byte[] items, byte[] record, String result) {
    private static final HexFormat HEX = HexFormat.of();
    private static final int MAX_PRINTED_BYTES = 200;
    private static final int SHARD = 0;

    static RecordedEvaluation parseLine(String line) {
        String[] fields = line.split("\t", -1);
        return new RecordedEvaluation(fields[0], HEX.parseHex(fields[1]), HEX.parseHex(fields[2]), fields[3]);
    }

    String formatLine(String newResult) {
        return String.join("\t", name, HEX.formatHex(items), HEX.formatHex(record), newResult);
    }

    /** Commits the items and records of {@code evaluations} under one leader, and returns the results that its successor appends. */
    static List<String> evaluateAfterFailover(List<RecordedEvaluation> evaluations) {
        var scenario = new Scenario(1);
        List<ShardLeader> leaders = new ArrayList<>();
        List<String> results = new ArrayList<>();
        var observer = new LeaderObserver() {
            @Override
            public void onCommand(long index, Command command) {
                if (command instanceof Command.ResolveRecord resolve) {
                    results.add(describeResult(resolve));
                }
            }
        };
        SimulatedMachine firstLeader = scenario.getLeader(SHARD);
        Runnable observeLeaders = () -> scenario.cluster
                .listLoops()
                .forEach(loop -> loop.getNodeLoop().getTransactions().setLeaderObservers(leader -> {
                    if (leader.shard == SHARD) {
                        leaders.add(leader);
                    }
                    return observer;
                }));
        observeLeaders.run();
        Scenario.killMachine(firstLeader);
        scenario.waitUntil("a second leader serves", () -> !leaders.isEmpty());
        firstLeader.startProcess();
        scenario.waitUntil("every replica is current", scenario.simulation.inspector::isEveryReplicaCurrent);
        observeLeaders.run();

        ShardLeader leader = leaders.getLast();
        for (RecordedEvaluation evaluation : evaluations) {
            if (evaluation.items.length > 0) {
                leader.appendCommand(new Command.Write(leader.timestamps.assignTimestamp(), evaluation.items), true);
            }
        }
        for (RecordedEvaluation evaluation : evaluations) {
            leader.appendCommand(
                    new Command.RecordOperations(OperationRecord.readFrom(new ByteReader(evaluation.record))), true);
        }
        long lastIndex = leader.getTailPosition().index();
        scenario.waitUntil("the records have committed", () -> leader.isCommitted(lastIndex));
        Scenario.killMachine(scenario.getLeader(SHARD));
        scenario.waitUntil("the next leader has evaluated every record", () -> results.size() == evaluations.size());
        return results;
    }

    /** Omits the shard's clock, and everything else that two leaders may compute differently. */
    private static String describeResult(Command.ResolveRecord resolve) {
        return "recordCount=" + resolve.recordCount() + " "
                + switch (resolve.result()) {
                    case Command.Vote vote ->
                        "reasons=%s units=%s %s"
                                .formatted(
                                        vote.reasons().stream()
                                                .map(reason -> reason.code() + ":" + formatBytes(reason.detail()))
                                                .toList(),
                                        vote.writeUnits(),
                                        describeChanges(vote.timestamp(), vote.changes()));
                    case Command.Write write -> describeChanges(write.timestamp(), write.changes());
                    case Command.RecordOutcome entry ->
                        "outcome=" + formatBytes(entry.outcome()) + " "
                                + describeChanges(entry.timestamp(), entry.changes());
                    default -> throw new AssertionError("a record has result=" + resolve.result());
                };
    }

    private static String describeChanges(long timestamp, byte[] changes) {
        return ItemChange.decodeAll(new ByteReader(changes)).stream()
                .map(change -> "%s=%s/%d/%s"
                        .formatted(
                                formatBytes(change.key()),
                                change.isWrite() ? formatBytes(change.value()) : "checked",
                                change.writeUnits(),
                                formatCapture(change.capture())))
                .collect(Collectors.joining(",", "timestamp=" + timestamp + " changes=[", "]"));
    }

    private static String formatCapture(@Nullable Capture capture) {
        return capture == null
                ? "null"
                : "%d:%b:%b:%b:%s"
                        .formatted(
                                capture.streamId(),
                                capture.isInsert(),
                                capture.isExpiry(),
                                capture.hasNewImage(),
                                formatBytes(capture.oldImage()));
    }

    private static String formatBytes(byte @Nullable [] bytes) {
        if (bytes == null || bytes.length <= MAX_PRINTED_BYTES) {
            return bytes == null ? "null" : HEX.formatHex(bytes);
        }
        var checksum = new CRC32();
        checksum.update(bytes);
        return "length:%d:crc:%x".formatted(bytes.length, checksum.getValue());
    }
}
