package wold.transaction.read;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.client.RequestRouter;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/**
 * Reads keys of several shards atomically. A round collects values and write marks, waits until the marks' attempts have
 * all their votes, and validates. It needs no moment without marks, only a few in-site round trips without a new one.
 *
 * <p>The first round reserves memory for small items. If a shard answers with the sizes of larger ones, the next round
 * reserves those, for as many of the first keys as fit in the limit of a transaction.
 */
final class MultiShardKeyRead {
    /** Later rounds omit tentative reports, which costs a few writers the reply from their own site, and delay plain writes. */
    private static final int ROUNDS_WITH_REPORTS = 3;

    /** A conflict is reported only after this many rounds, however long they take. */
    private static final int MIN_ROUND_COUNT = ROUNDS_WITH_REPORTS + 5;

    /** A first pass can return the items of the states before and after the pending writes. */
    private static final int MAX_VERSION_BYTES = 2 * RequestMemory.MAX_TRANSACTION_BYTES;

    private static final int RETRY_DELAY_MILLIS = 20;

    private final LoopContext loop;
    private final Router router;
    private final TimerWheel timers;
    private final RequestMemory memory;
    private final Supplier<TransactionSettings> settings;
    private final RequestRouter requests;
    private final Request.Keys selection;
    private final ReadReservation reservation;
    /** The last known length of each item, or 0. */
    private final int[] itemBytes;

    private final long mapVersion;
    private final long lastRoundMillis;
    private final long deadlineMillis;
    private final Map<Integer, List<Integer>> keyIndexesByShard = new TreeMap<>();
    private int roundCount;
    /** The current round reads this many of the first keys. */
    private int roundKeyCount;

    MultiShardKeyRead(
            LoopContext loop,
            Router router,
            TimerWheel timers,
            RequestMemory memory,
            Supplier<TransactionSettings> settings,
            RequestRouter requests,
            Request.Keys selection,
            Caller caller,
            ReadReservation reservation) {
        this.loop = loop;
        this.router = router;
        this.timers = timers;
        this.memory = memory;
        this.settings = settings;
        this.requests = requests;
        this.selection = selection;
        this.reservation = reservation;
        mapVersion = caller.mapVersion();
        deadlineMillis = caller.deadlineMillis();
        itemBytes = new int[selection.keys().size()];
        // A subset is a useful answer and a conflict is not, so a read without subsets tries for longer.
        long retryMillis = (selection.allowSubset() ? 1L : 3L) * settings.get().markWaitMillis();
        lastRoundMillis = Math.min(caller.deadlineMillis(), timers.getNowMillis() + retryMillis);
    }

    void startRound() {
        if (timers.getNowMillis() > deadlineMillis) {
            reservation.finishRead(new Result.Refused(Result.Cause.TIMEOUT));
            return;
        }
        int maxBytes = selection.allowSubset() ? RequestMemory.MAX_TRANSACTION_BYTES : MAX_VERSION_BYTES;
        int totalBytes = 0;
        for (roundKeyCount = 0;
                roundKeyCount < itemBytes.length && totalBytes + itemBytes[roundKeyCount] <= maxBytes;
                roundKeyCount++) {
            totalBytes += itemBytes[roundKeyCount];
        }

        reservation.reserveBytes(
                totalBytes + Math.max(memory.getSmallReadBytes(), (long) PayloadSizes.getSelectionBytes(selection)),
                this::collectRound);
    }

    /** Each part may return the known size of its items, and its share of the size of a small read. */
    private List<ReadRound.Part> createParts() {
        keyIndexesByShard.clear();
        for (int index = 0; index < roundKeyCount; index++) {
            int shard = router.getRanges().getShardOfKey(selection.keys().get(index));
            keyIndexesByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(index);
        }
        int marginBytes = memory.getSmallReadBytes() / roundKeyCount;
        List<ReadRound.Part> parts = new ArrayList<>();
        keyIndexesByShard.forEach((shard, indexes) -> {
            List<byte[]> keys = new ArrayList<>(indexes.size());
            int allowedBytes = 0;
            for (int index : indexes) {
                keys.add(selection.keys().get(index));
                allowedBytes += itemBytes[index] + marginBytes;
            }
            parts.add(new ReadRound.Part(shard, new Request.Keys(keys, false), allowedBytes));
        });
        return parts;
    }

    private void recordSizes(ReadRound.Part part) {
        List<Integer> keyIndexes = Objects.requireNonNull(keyIndexesByShard.get(part.shard));
        List<Integer> byteCounts = part.result instanceof Result.Sizes sizes
                ? sizes.byteCounts()
                : ((Result.Versions) part.result)
                        .items().stream().map(ItemVersions::getMaxBytes).toList();
        for (int index = 0; index < byteCounts.size(); index++) {
            itemBytes[keyIndexes.get(index)] = byteCounts.get(index);
        }
    }

    /** A shard withholds items within its allowance only if they exceed the limit without their pending values. */
    private static boolean exceedsLimit(ReadRound.Part part) {
        return part.result instanceof Result.Sizes sizes
                && sizes.byteCounts().stream().mapToInt(Integer::intValue).sum() <= part.allowedBytes;
    }

    private void collectRound() {
        List<ReadRound.Part> parts = createParts();
        ReadRound round = new ReadRound(loop, requests, mapVersion, roundCount++ >= ROUNDS_WITH_REPORTS);
        round.collectParts(parts, refusal -> {
            if (refusal != null) {
                reservation.finishRead(refusal);
                return;
            }
            if (parts.stream().anyMatch(part -> part.result instanceof Result.Sizes)) {
                parts.forEach(this::recordSizes);
                if (!selection.allowSubset()
                        && (Arrays.stream(itemBytes).sum() > MAX_VERSION_BYTES
                                || parts.stream().anyMatch(MultiShardKeyRead::exceedsLimit))) {
                    refuseIfTooLarge(parts, Request.Collect.KNOWN_MIN_SIZES);
                } else {
                    startRound();
                }
                return;
            }
            reservation.chargeResults(parts);
            MarkOutcomes marks = new MarkOutcomes(loop, timers, settings, requests);
            parts.stream()
                    .flatMap(part -> ((Result.Versions) part.result).items().stream())
                    .map(ItemVersions::pending)
                    .filter(Objects::nonNull)
                    .forEach(marks::addMark);
            marks.awaitVotes(() -> validateRound(round, parts, marks));
        });
    }

    /**
     * A mark can end with either version, and a deposed leader's items may have shrunk. So only the smaller versions count, and
     * only if the second pass shows that they existed together. Items are loaded only if the cached sizes prove nothing.
     */
    private void refuseIfTooLarge(List<ReadRound.Part> largeParts, int allowance) {
        List<ReadRound.Part> parts = largeParts.stream()
                .map(part -> new ReadRound.Part(part.shard, part.selection, allowance))
                .toList();
        var round = new ReadRound(loop, requests, mapVersion, roundCount > ROUNDS_WITH_REPORTS);
        round.collectParts(parts, refusal -> {
            if (refusal != null) {
                reservation.finishRead(refusal);
                return;
            }
            Arrays.fill(itemBytes, 0);
            parts.forEach(this::recordSizes);
            boolean isTooLarge = Arrays.stream(itemBytes).sum() > RequestMemory.MAX_TRANSACTION_BYTES;
            if (!isTooLarge && allowance == Request.Collect.KNOWN_MIN_SIZES) {
                refuseIfTooLarge(largeParts, Request.Collect.MIN_SIZES);
                return;
            }
            round.validateParts(parts, true, () -> {
                if (isTooLarge && parts.stream().allMatch(part -> part.valid)) {
                    reservation.finishRead(new Result.Refused(Result.Cause.TOO_LARGE));
                } else {
                    Arrays.fill(itemBytes, 0);
                    timers.scheduleTask(RETRY_DELAY_MILLIS, this::startRound);
                }
            });
        });
    }

    /** The outcomes are awaited beside the second pass, since each takes up to a round trip between sites. */
    private void validateRound(ReadRound round, List<ReadRound.Part> parts, MarkOutcomes marks) {
        boolean isLast = timers.getNowMillis() >= lastRoundMillis
                && (selection.allowSubset() || roundCount >= MIN_ROUND_COUNT || !marks.hasAllVotes());
        if (!isLast && !marks.hasAllVotes()) {
            startRound();
            return;
        }
        int[] remainingCount = {2};
        Runnable finishStep = () -> {
            if (--remainingCount[0] == 0) {
                finishRound(mergeParts(parts, marks), isLast);
            }
        };
        round.validateParts(parts, !isLast, () -> {
            Result refusal = parts.stream()
                    .map(part -> part.validation)
                    .filter(Result.Refused.class::isInstance)
                    .findFirst()
                    .orElse(null);
            boolean hasNewLeader = parts.stream().anyMatch(part -> part.validation instanceof Result.Unknown);
            if (refusal != null) {
                reservation.finishRead(refusal);
            } else if ((isLast && !hasNewLeader) || parts.stream().allMatch(part -> part.valid)) {
                finishStep.run();
            } else {
                startRound();
            }
        });
        marks.awaitOutcomes(finishStep);
    }

    private void finishRound(Result.Items result, boolean isLast) {
        BitSet unread = result.unread();
        int keyCount = selection.keys().size();
        if (unread.isEmpty()
                && !selection.allowSubset()
                && PayloadSizes.getResultBytes(result) > RequestMemory.MAX_TRANSACTION_BYTES) {
            reservation.finishRead(new Result.Refused(Result.Cause.TOO_LARGE));
        } else if (unread.isEmpty() || (isLast && selection.allowSubset() && unread.cardinality() < keyCount)) {
            reservation.finishRead(result);
        } else if (!isLast) {
            // A mark is waiting for its orphan release or for a recovery.
            timers.scheduleTask(RETRY_DELAY_MILLIS, this::startRound);
        } else if (selection.allowSubset()) {
            readFirstKey(result);
        } else {
            List<Reason> reasons = new ArrayList<>(Collections.nCopies(keyCount, Reason.NONE));
            unread.stream().forEach(index -> reasons.set(index, Reason.CONFLICT));
            reservation.finishRead(new Result.Cancelled(reasons, -1));
        }
    }

    /** A read of one key needs no second pass, so the caller always makes progress. */
    private void readFirstKey(Result.Items emptyResult) {
        byte[] key = selection.keys().getFirst();
        var read = new Request.Read(new Request.Keys(List.of(key), false));
        requests.sendRequest(router.getRanges().getShardOfKey(key), read, result -> {
            if (result instanceof Result.Items items) {
                emptyResult.items().set(0, items.items().getFirst());
                emptyResult.unread().clear(0);
            }
            reservation.finishRead(result instanceof Result.Items ? emptyResult : result);
        });
    }

    private Result.Items mergeParts(List<ReadRound.Part> parts, MarkOutcomes marks) {
        int keyCount = selection.keys().size();
        List<byte @Nullable []> items = new ArrayList<>(Collections.<byte @Nullable []>nCopies(keyCount, null));
        BitSet unread = new BitSet();
        unread.set(0, keyCount);
        for (ReadRound.Part part : parts) {
            List<Integer> keyIndexes = keyIndexesByShard.getOrDefault(part.shard, List.of());
            for (int index = 0; part.valid && index < keyIndexes.size(); index++) {
                ItemVersions versions = ((Result.Versions) part.result).items().get(index);
                ItemVersions.PendingWrite pending = versions.pending();
                Resolution resolution = pending == null ? Resolution.RELEASED : marks.getResolution(pending);
                if (resolution != Resolution.PENDING) {
                    items.set(
                            keyIndexes.get(index),
                            pending != null && resolution == Resolution.INSTALLED ? pending.value() : versions.value());
                    unread.clear(keyIndexes.get(index));
                }
            }
        }
        return new Result.Items(items, unread);
    }
}
