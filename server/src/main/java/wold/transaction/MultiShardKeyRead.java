package wold.transaction;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.item.KeyLayout;

/** Reads keys of several shards atomically, in rounds, until one succeeds or writers have prevented it for too long. */
final class MultiShardKeyRead {
    private final LoopServices services;
    private final RequestRouter requests;
    private final Request.Keys selection;
    private final Consumer<Result> callback;
    private final long lastRoundMillis;
    private final Map<Integer, List<Integer>> keyIndexesByShard = new TreeMap<>();

    MultiShardKeyRead(
            LoopServices services,
            RequestRouter requests,
            Request.Keys selection,
            long deadlineMillis,
            Consumer<Result> callback) {
        this.services = services;
        this.requests = requests;
        this.selection = selection;
        this.callback = callback;
        // A subset is a useful answer and a conflict is not, so a read without subsets tries for longer.
        long retryMillis = (selection.allowSubset() ? 1L : 3L) * services.settings.markWaitMillis();
        lastRoundMillis = Math.min(deadlineMillis, services.timers.getNowMillis() + retryMillis);
        for (int index = 0; index < selection.keys().size(); index++) {
            int shard = KeyLayout.getShard(selection.keys().get(index), services.router.getShardCount());
            keyIndexesByShard.computeIfAbsent(shard, _ -> new ArrayList<>()).add(index);
        }
    }

    void startRound() {
        boolean isLast = services.timers.getNowMillis() >= lastRoundMillis;
        List<ReadRound.Part> parts = new ArrayList<>();
        keyIndexesByShard.forEach((shard, indexes) -> parts.add(new ReadRound.Part(
                shard,
                new Request.Keys(indexes.stream().map(selection.keys()::get).toList(), selection.allowSubset()))));
        ReadRound round = new ReadRound(services, requests);
        round.collectParts(parts, refusal -> {
            if (refusal != null) {
                callback.accept(refusal);
            } else {
                round.validateParts(parts, !isLast, () -> finishRound(parts, isLast));
            }
        });
    }

    private void finishRound(List<ReadRound.Part> parts, boolean isLast) {
        if (parts.stream().allMatch(part -> part.valid)) {
            callback.accept(mergeValidParts(parts));
        } else if (!isLast) {
            startRound();
        } else if (!selection.allowSubset()) {
            BitSet unread = mergeValidParts(parts).unread();
            List<Reason> reasons =
                    new ArrayList<>(Collections.nCopies(selection.keys().size(), Reason.NONE));
            unread.stream().forEach(index -> reasons.set(index, Reason.CONFLICT));
            callback.accept(new Result.Cancelled(reasons, -1));
        } else if (parts.stream().anyMatch(part -> part.valid)) {
            callback.accept(mergeValidParts(parts));
        } else {
            readAlone(parts.getFirst());
        }
    }

    /** A read of one shard needs no second pass, so the caller always makes progress. */
    private void readAlone(ReadRound.Part part) {
        requests.sendRequest(part.shard, new Request.Read(part.selection), result -> {
            part.result = result;
            part.valid = true;
            callback.accept(result instanceof Result.Items ? mergeValidParts(List.of(part)) : result);
        });
    }

    private Result.Items mergeValidParts(List<ReadRound.Part> parts) {
        int keyCount = selection.keys().size();
        List<byte @Nullable []> items = new ArrayList<>(Collections.<byte @Nullable []>nCopies(keyCount, null));
        BitSet unread = new BitSet();
        unread.set(0, keyCount);
        for (ReadRound.Part part : parts) {
            if (part.valid && part.result instanceof Result.Items partItems) {
                List<Integer> keyIndexes = keyIndexesByShard.getOrDefault(part.shard, List.of());
                for (int index = 0; index < keyIndexes.size(); index++) {
                    items.set(keyIndexes.get(index), partItems.items().get(index));
                    unread.set(keyIndexes.get(index), partItems.unread().get(index));
                }
            }
        }
        return new Result.Items(items, unread);
    }
}
