package wold.transaction.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.expression.WriteEvaluator;
import wold.expression.WritePrograms;
import wold.item.IndexSchema;
import wold.item.KeyLayout;
import wold.item.Value;
import wold.load.Refusal;
import wold.routing.Router;
import wold.transaction.client.RequestRouter;
import wold.transaction.loop.Admission;
import wold.transaction.participant.IndexChanges;
import wold.transaction.protocol.EntryPlan;
import wold.transaction.protocol.EntryWrite;
import wold.transaction.protocol.IndexRequest;
import wold.transaction.protocol.IndexResult;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationList;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;

/**
 * Finds the operations on global index entries that a transaction needs, because Begin fixes its participants. Each item's participant
 * validates the prediction, so no safety rule depends on this class.
 */
public final class EntryPredictor {
    /** The client's actions with their {@link Operation#entryDigest}, and then the entry operations, if there are any. */
    record Prediction(OperationList operations, @Nullable EntryPlan plan) {}

    /** Each round doubles an allowance, so entries that keep growing reach the size limit in fewer rounds. */
    private static final int MAX_ROUND_COUNT = 16;

    private final Router router;
    private final Admission admission;
    private final RequestMemory memory;
    private final ByteWriter scratch;
    private final RequestRouter requests;
    private final IndexChanges indexChanges;
    private final WriteEvaluator evaluator = new WriteEvaluator();

    public EntryPredictor(
            Router router,
            Admission admission,
            RequestMemory memory,
            ByteWriter scratch,
            RequestRouter requests,
            IndexChanges indexChanges) {
        this.router = router;
        this.admission = admission;
        this.memory = memory;
        this.scratch = scratch;
        this.requests = requests;
        this.indexChanges = indexChanges;
    }

    /**
     * Returns null if the leaders of items must be asked. One of the callbacks then runs later: {@code onFailure} with a refusal, or with the
     * cancellation of a transaction that is too large, or is so only with a dropped index.
     *
     * @param isRepeated whether an attempt of the token was abandoned, so that nothing is assumed about the items
     */
    @Nullable
    Prediction predictEntries(
            ShardLeader leader,
            OperationList encoded,
            boolean isRepeated,
            Consumer<Prediction> onPredicted,
            Consumer<Result> onFailure) {
        var entries = new ActionEntries(encoded);
        Lookup lookup = null;
        for (int index = 0; index < encoded.size(); index++) {
            Operation action = encoded.hasIndexes(index) ? encoded.get(index) : null;
            if (action == null || !hasGlobalIndex(action)) {
                continue;
            }
            if (hasUniqueIndex(action)) {
                entries.uniqueTableIds[index] = KeyLayout.getTableId(action.key());
            }
            List<Operation> assumed = isRepeated ? null : assumeEntries(leader, action);
            if (assumed == null) {
                lookup = lookup == null ? new Lookup(leader, encoded, entries, onPredicted, onFailure) : lookup;
                lookup.sendRequest(index, lookup.smallBytes);
            } else {
                entries.addEntries(index, action, assumed, Operation.ASSUMES_NEW_ITEM);
            }
        }
        return lookup == null ? entries.createPrediction() : null;
    }

    private boolean hasGlobalIndex(Operation action) {
        for (IndexSchema index : indexChanges.listIndexes(action)) {
            if (index.getDefinition().isGlobal()) {
                return true;
            }
        }
        return false;
    }

    private boolean hasUniqueIndex(Operation action) {
        return indexChanges.listIndexes(action).stream()
                .anyMatch(index -> index.getDefinition().isUnique());
    }

    /** Returns null if the entries are likely to depend on the stored item, or are large. */
    private @Nullable List<Operation> assumeEntries(ShardLeader leader, Operation action) {
        byte[] program = action.program();
        List<IndexSchema> indexes = indexChanges.listIndexes(action);
        if (WritePrograms.isUpdate(program)) {
            Set<Value> names = evaluator.listUpdatedAttributes(program);
            return indexes.stream().anyMatch(index -> index.getDefinition().isGlobal() && index.mayChangeWith(names))
                    ? null
                    : List.of();
        }
        return WritePrograms.isPut(program)
                        && program.length * indexes.size() <= memory.getSmallWriteBytes()
                        && evaluator.requiresMissingAttribute(program)
                ? indexChanges.predictEntries(leader, action, null, WritePrograms.findPutItem(program))
                : null;
    }

    /** The entry operations of one transaction, as they become known. */
    private final class ActionEntries {
        private final OperationList actions;
        private final long[] digests;
        private final int[] uniqueTableIds;
        private final List<Operation> entries = new ArrayList<>(4);
        private final List<Integer> actionIndexes = new ArrayList<>(4);
        private final Map<byte[], Integer> positionsByUniqueKey = new TreeMap<>(Arrays::compareUnsigned);
        private boolean measuresUnits;

        ActionEntries(OperationList actions) {
            this.actions = actions;
            digests = new long[actions.size()];
            uniqueTableIds = new int[actions.size()];
        }

        void addEntries(int actionIndex, Operation action, List<Operation> newEntries, long digest) {
            digests[actionIndex] = newEntries.isEmpty() ? 0 : digest;
            measuresUnits = WritePrograms.measuresOldItem(action.program());
            for (Operation entry : newEntries) {
                Integer position = KeyLayout.isUniqueEntry(entry.key())
                        ? positionsByUniqueKey.putIfAbsent(entry.key(), entries.size())
                        : null;
                if (position == null) {
                    entries.add(entry);
                    actionIndexes.add(actionIndex);
                } else {
                    mergeEntry(position, EntryWrite.decode(entry.program()), actionIndex);
                }
            }
        }

        /** A violation is reported for the last action that takes the key. */
        private void mergeEntry(int position, EntryWrite write, int actionIndex) {
            Operation entry = entries.get(position);
            EntryWrite other = EntryWrite.decode(entry.program());
            if (write.takesKey() && (!other.takesKey() || actionIndex > actionIndexes.get(position))) {
                actionIndexes.set(position, actionIndex);
            }
            entries.set(
                    position, new Operation(entry.key(), other.mergeWith(write).encode(scratch)));
        }

        Prediction createPrediction() {
            if (entries.isEmpty()) {
                return new Prediction(actions, null);
            }
            for (Operation entry : entries) {
                WritePrograms.setEntryHeader(entry.program(), actions.size() + entries.size(), measuresUnits);
            }
            boolean mayMoveKey = !positionsByUniqueKey.isEmpty()
                    && Arrays.stream(uniqueTableIds).filter(id -> id != 0).count() > 1;
            return new Prediction(
                    actions.withEntries(digests, entries, scratch),
                    new EntryPlan(
                            actionIndexes,
                            null,
                            mayMoveKey ? Arrays.stream(uniqueTableIds).boxed().toList() : List.of()));
        }
    }

    /** The requests to the leaders of one transaction's items. */
    private final class Lookup {
        private final ShardLeader leader;
        private final OperationList encoded;
        private final ActionEntries entries;
        private final Consumer<Prediction> onPredicted;
        private final Consumer<Result> onFailure;

        /** The allowance of each action's first request. */
        private final int smallBytes;

        /** The latest size of each action's entries, if they have exceeded an allowance. */
        private final Map<Integer, Integer> largeBytesByAction = new TreeMap<>();

        /** The entries of those of these actions that need no further request. */
        private final Map<Integer, List<Operation>> largeEntriesByAction = new TreeMap<>();

        /** Whether this round asks only for sizes from confirmed terms. A deposed leader's items may have shrunk. */
        private boolean confirmsSizes;

        private long reservedBytes;
        private int roundCount;
        private int pendingCount;
        private @Nullable Result failure;

        Lookup(
                ShardLeader leader,
                OperationList encoded,
                ActionEntries entries,
                Consumer<Prediction> onPredicted,
                Consumer<Result> onFailure) {
            this.leader = leader;
            this.encoded = encoded;
            this.entries = entries;
            this.onPredicted = onPredicted;
            this.onFailure = onFailure;
            smallBytes = memory.getSmallVoteBytes(1, encoded.size());
            reservedBytes = encoded.getByteCount();
            memory.reserveWrite(reservedBytes);
        }

        void sendRequest(int actionIndex, int allowedBytes) {
            Operation action = encoded.get(actionIndex);
            pendingCount++;
            requests.sendRequest(
                    router.getRanges().getShardOfKey(action.key()),
                    new Request.Index(new IndexRequest.PredictEntries(action, allowedBytes)),
                    result -> handleResult(actionIndex, result));
        }

        private void handleResult(int actionIndex, Result result) {
            if (result instanceof Result.Index(IndexResult.Predicted(List<Operation> predicted))) {
                if (largeBytesByAction.containsKey(actionIndex)) {
                    largeBytesByAction.put(actionIndex, PayloadSizes.getOperationBytes(predicted));
                    largeEntriesByAction.put(actionIndex, predicted);
                } else {
                    addEntries(actionIndex, predicted);
                }
            } else if (result instanceof Result.Sizes(List<Integer> byteCounts)) {
                largeBytesByAction.put(actionIndex, byteCounts.getFirst());
            } else if (failure == null) {
                failure = result;
            }
            if (--pendingCount > 0) {
                return;
            }
            memory.releaseWrite(reservedBytes);
            if (failure != null) {
                onFailure.accept(failure);
            } else if (largeEntriesByAction.size() == largeBytesByAction.size()) {
                largeEntriesByAction.forEach(this::addEntries);
                onPredicted.accept(entries.createPrediction());
            } else {
                requestLargeEntries();
            }
        }

        private void addEntries(int actionIndex, List<Operation> predicted) {
            entries.addEntries(
                    actionIndex, encoded.get(actionIndex), predicted, indexChanges.computeDigest(predicted, null));
        }

        /** Runs while neither the lookup nor the loads of its items have a charge, which would throttle it every time. */
        private void requestLargeEntries() {
            long entryBytes = largeBytesByAction.values().stream()
                    .mapToLong(byteCount -> Math.max(0, byteCount - smallBytes))
                    .sum();
            long spareBytes = RequestMemory.MAX_TRANSACTION_BYTES - entryBytes;
            if (spareBytes < 0 && confirmsSizes) {
                Reason reason = indexChanges.hasDroppedIndex(leader, encoded)
                        ? Reason.TABLE_DELETED
                        : Reason.createInvalid(RequestMemory.TRANSACTION_TOO_LARGE);
                onFailure.accept(new Result.Cancelled(Collections.nCopies(encoded.size(), reason), -1));
                return;
            }
            confirmsSizes = spareBytes < 0;
            if (confirmsSizes) {
                largeEntriesByAction.clear();
            }
            Map<Integer, Integer> allowedBytesByAction = new TreeMap<>(largeBytesByAction);
            allowedBytesByAction.keySet().removeAll(largeEntriesByAction.keySet());
            // Entries can grow before the next request arrives.
            int marginBytes = (int) Math.max(0, spareBytes / allowedBytesByAction.size());
            allowedBytesByAction.replaceAll((_, byteCount) -> confirmsSizes
                    ? IndexRequest.PredictEntries.CONFIRMED_SIZE
                    : Math.max(smallBytes, byteCount + Math.min(byteCount, marginBytes)));
            reservedBytes =
                    encoded.getByteCount() + (confirmsSizes ? 0 : entryBytes + Math.min(entryBytes, spareBytes));
            Refusal refusal = admission.checkWriteMemory(reservedBytes);
            if (refusal != null) {
                onFailure.accept(new Result.Refused(refusal));
            } else if (++roundCount > MAX_ROUND_COUNT) {
                onFailure.accept(new Result.Refused(Result.Cause.TIMEOUT));
            } else {
                memory.reserveWrite(reservedBytes);
                allowedBytesByAction.forEach(this::sendRequest);
            }
        }
    }
}
