package wold.transaction.read;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import wold.item.Items;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
import wold.runtime.KeyRange;
import wold.runtime.LoopContext;
import wold.runtime.Row;
import wold.runtime.SizeEstimate;
import wold.time.TimerWheel;
import wold.transaction.loop.Admission;
import wold.transaction.loop.MessageSender;
import wold.transaction.participant.CollectedReads;
import wold.transaction.participant.CollectedReads.CollectedRead;
import wold.transaction.participant.Mark;
import wold.transaction.participant.RecordQueue;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Outcome;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/** Passes the reads of a shard's leader to their readers, and answers both passes of multi-shard reads. */
public final class ShardReader {
    /** The heap size of the callbacks of a waiting read. */
    public static final int WAITING_READ_BYTES = 256;

    private final ReadContext context;
    private final LoopContext loop;
    private final TimerWheel timers;
    private final AdmissionPolicy policy;
    private final Admission admission;
    private final MessageSender sender;
    private final TailItems items;
    private final KeyReader keyReader;
    private final RangeReader rangeReader;

    public ShardReader(
            LoopContext loop,
            TimerWheel timers,
            AdmissionPolicy policy,
            Admission admission,
            MessageSender sender,
            ReadContext context) {
        this.loop = loop;
        this.timers = timers;
        this.policy = policy;
        this.admission = admission;
        this.sender = sender;
        items = context.items();
        this.context = context;
        keyReader = new KeyReader(context);
        rangeReader = new RangeReader(context);
    }

    public static int getWaitingBytes(Request.Selection selection) {
        return WAITING_READ_BYTES + PayloadSizes.getSelectionBytes(selection);
    }

    static int sumValueBytes(List<Row> rows) {
        return rows.stream().mapToInt(row -> row.value().length).sum();
    }

    public void handleEstimateSize(ShardLeader leader, Caller caller, Request.EstimateSize request) {
        Refusal refusal = admission.checkDiskRead();
        if (refusal != null) {
            leader.sendReply(caller, new Result.Refused(refusal));
            return;
        }
        KeyRange range = leader.range.createKeyRange(request.tableId());
        var estimate = new SizeEstimate(request.sampleCount(), loop.random().nextLong(), Items::getSize);
        leader.store.estimateSize(
                range,
                estimate,
                () -> leader.sendReply(
                        caller,
                        new Result.TableSize(
                                estimate.getRowCount(), estimate.getByteCount(), estimate.getVersionCount())));
    }

    public void handleRead(ShardLeader leader, Caller caller, Request.Selection selection) {
        var read = new ShardRead(
                context, leader, caller, selection, null, result -> leader.replyAfterConfirmation(caller, result));
        switch (selection) {
            case Request.Keys keys -> keyReader.readKeys(read, keys, false);
            case Request.Range range -> rangeReader.evaluateRead(read, range);
        }
    }

    /** Reads a selection of several shards, of which {@code leader} has the first. */
    public void readInRounds(ShardLeader leader, Caller caller, Request.Selection selection) {
        switch (selection) {
            case Request.Keys keys -> keyReader.readInRounds(leader, caller, keys);
            case Request.Range range -> rangeReader.scanShards(leader, caller, range);
        }
    }

    public void handleCollect(ShardLeader leader, Caller caller, Request.Collect collect) {
        Position[] evaluatedAt = {leader.getTailPosition()};
        List<Mark> returnedMarks = new ArrayList<>();
        long expiryMillis = Math.max(
                caller.deadlineMillis(),
                timers.getNowMillis() + context.settings().get().getSecondPassWaitMillis());
        Runnable onEvaluation = () -> {
            evaluatedAt[0] = leader.getTailPosition();
            context.getCollectedReads(leader)
                    .addRead(new CollectedRead(collect, evaluatedAt[0], returnedMarks, null, expiryMillis));
        };
        Consumer<Result> onResult = result -> {
            if (collect.selection() instanceof Request.Range range
                    && result instanceof Result.Page page
                    && !page.exhausted()
                    && range.isFilledBy(page.rows())) {
                context.getCollectedReads(leader)
                        .narrowRead(
                                collect.readId(),
                                evaluatedAt[0],
                                range.withLastKey(page.rows().getLast().key()));
            }
            sender.sendMessage(
                    caller.nodeId(),
                    caller.loopIndex(),
                    new Message.Collected(
                            caller.requestId(), limitResult(result, collect.allowedBytes()), evaluatedAt[0]));
        };
        var read = new ShardRead(context, leader, caller, collect.selection(), onEvaluation, onResult);
        switch (collect.selection()) {
            case Request.Keys keys
            when needsOnlyKnownSizes(leader, keys.keys(), collect.allowedBytes()) ->
                collectKnownSizes(leader, caller, collect, keys.keys());
            case Request.Keys keys -> keyReader.collectKeys(read, keys.keys(), returnedMarks);
            case Request.Range range -> rangeReader.collectRange(read, range, collect.omitsReports());
        }
    }

    /** A lower bound has a second pass, which only the keys with a size can fail. */
    private void collectKnownSizes(ShardLeader leader, Caller caller, Request.Collect collect, List<byte[]> keys) {
        boolean isLowerBound = collect.allowedBytes() <= Request.Collect.KNOWN_MIN_SIZES;
        ToIntFunction<byte[]> getSize =
                key -> isLowerBound ? getKnownMinBytes(leader, key) : items.getKnownBytes(leader, key);
        Position position = leader.getTailPosition();
        if (isLowerBound) {
            var sizedKeys = new Request.Keys(
                    keys.stream().filter(key -> getSize.applyAsInt(key) > 0).toList(), false);
            context.getCollectedReads(leader)
                    .addRead(new CollectedRead(
                            new Request.Collect(
                                    collect.readId(), sizedKeys, collect.omitsReports(), collect.allowedBytes()),
                            position,
                            List.of(),
                            null,
                            caller.deadlineMillis()));
        }
        var sizes = new Result.Sizes(keys.stream().map(getSize::applyAsInt).toList());
        sender.sendMessage(
                caller.nodeId(), caller.loopIndex(), new Message.Collected(caller.requestId(), sizes, position));
    }

    private boolean needsOnlyKnownSizes(ShardLeader leader, List<byte[]> keys, int allowedBytes) {
        return switch (allowedBytes) {
            case Request.Collect.KNOWN_MIN_SIZES -> true;
            case Request.Collect.MIN_SIZES -> keys.stream().allMatch(key -> getKnownMinBytes(leader, key) > 0);
            default -> keyReader.sumKnownBytes(leader, keys) > allowedBytes;
        };
    }

    private int getKnownMinBytes(ShardLeader leader, byte[] key) {
        return items.findWriteMark(leader, key) == null ? items.getKnownBytes(leader, key) : 0;
    }

    public void handleCollectFinalVote(
            ShardLeader leader, Caller caller, Request.CollectFinalVote collect, boolean lacksVote) {
        if (lacksVote) {
            var noKeys = new Request.Collect(collect.readId(), new Request.Keys(List.of(), false), false, 0);
            context.getCollectedReads(leader)
                    .addRead(new CollectedRead(
                            noKeys, leader.getTailPosition(), List.of(), collect.attempt(), caller.deadlineMillis()));
        }
        Result result = lacksVote ? new Result.Absent() : new Result.InProgress();
        sender.sendMessage(
                caller.nodeId(),
                caller.loopIndex(),
                new Message.Collected(caller.requestId(), result, leader.getTailPosition()));
    }

    public void handleValidate(ShardLeader leader, Caller caller, Request.Validate validate) {
        CollectedReads collectedReads = context.getCollectedReads(leader);
        CollectedRead read = collectedReads.findRead(validate.readId(), validate.collectedAt());
        boolean valid = validate.ignoresWrites()
                ? validate.collectedAt().term() == leader.term
                : read != null
                        && (read.validated
                                || !(hasNewMark(leader, read)
                                        || hasDroppedTable(leader, read)
                                        || !leader.ownsSelection(read.selection)));
        if (valid) {
            if (read != null) {
                collectedReads.recordValidation(read);
            }
            leader.replyAfterConfirmation(caller, Outcome.Final.COMMITTED.result());

            leader.awaitConfirmation(() -> collectedReads.removeRead(validate.readId()));
        } else {
            collectedReads.removeRead(validate.readId());
            if (validate.collectedAt().term() != leader.term) {
                leader.sendReply(caller, new Result.Unknown());
            } else if (read == null && collectedReads.mayHaveEvicted(validate.collectedAt())) {
                leader.sendReply(caller, new Result.Refused(policy.refuseEvictedRead()));
            } else {
                leader.sendReply(caller, new Result.Absent());
            }
        }
        collectedReads.resumeWrites(timers.getNowMillis());
    }

    /** Returns the result of a first pass, or its Sizes if they exceed {@code allowedBytes} or the limit of a transaction. */
    private static Result limitResult(Result result, int allowedBytes) {
        if (result instanceof Result.Page page) {
            int byteCount = sumValueBytes(page.rows());
            return byteCount <= allowedBytes ? page : new Result.Sizes(List.of(byteCount));
        }
        List<ItemVersions> versions = ((Result.Versions) result).items();
        if (allowedBytes == Request.Collect.MIN_SIZES) {
            return new Result.Sizes(
                    versions.stream().map(ItemVersions::getMinBytes).toList());
        }
        int byteCount = 0;
        int valueBytes = 0;
        for (ItemVersions item : versions) {
            valueBytes += PayloadSizes.getItemBytes(item.value());
            byteCount += item.getMaxBytes();
        }
        return byteCount <= allowedBytes && valueBytes <= RequestMemory.MAX_TRANSACTION_BYTES
                ? result
                : new Result.Sizes(
                        versions.stream().map(ItemVersions::getMaxBytes).toList());
    }

    /** Returns whether a record, or a write mark that the first pass did not return may belong to an attempt that has taken effect. */
    private boolean hasNewMark(ShardLeader leader, CollectedRead read) {
        if (RecordQueue.findDisclosed(leader, read.selection) != null
                || (read.excludedAttempt != null && RecordQueue.hasDisclosedRecord(leader, read.excludedAttempt))) {
            return true;
        }
        return switch (read.selection) {
            case Request.Keys keys ->
                keys.keys().stream()
                        .anyMatch(key -> items.findWriteMark(leader, key) instanceof Vote vote
                                && !read.returnedMarks.contains(vote)
                                && vote.isDisclosed());
            case Request.Range range -> rangeReader.hasWriteMark(leader, range);
        };
    }

    private static boolean hasDroppedTable(ShardLeader leader, CollectedRead read) {
        return switch (read.selection) {
            case Request.Keys keys -> keys.keys().stream().anyMatch(leader::isTableDropped);
            case Request.Range range -> leader.isTableDropped(range.range().start());
        };
    }
}
