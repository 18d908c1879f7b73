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
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.support.RequestMemory;

/**
 * Finds the operations on global index entries that a transaction needs, because Begin fixes its participants. Each item's participant
 * validates the prediction, so no safety rule depends on this class.
 */
public final class EntryPredictor {
    /** The client's actions with their {@link Operation#entryDigest}, and then the entry operations, if there are any. */
    record Prediction(OperationList operations, @Nullable EntryPlan plan) {}

    /** One operation on an entry, for the action at {@code actionIndex}. */
    private record PlannedWrite(EntryWrite write, int actionIndex) {}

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
     * cancellation of a transaction that is too large.
     *
     * @param isRepeated whether an attempt of the token was abandoned, so that nothing is assumed about the items
     */
    @Nullable
    Prediction predictEntries(
            OperationList encoded, boolean isRepeated, Consumer<Prediction> onPredicted, Consumer<Result> onFailure) {
        List<Operation> actions = List.copyOf(encoded);
        List<List<Operation>> entriesByAction = new ArrayList<>(actions.size());
        Lookup lookup = null;
        for (int index = 0; index < actions.size(); index++) {
            Operation action = actions.get(index);
            List<Operation> entries = !hasGlobalIndex(action) ? List.of() : isRepeated ? null : assumeEntries(action);
            entriesByAction.add(entries == null ? List.of() : entries);
            if (entries == null) {
                lookup =
                        lookup == null ? new Lookup(encoded, actions, entriesByAction, onPredicted, onFailure) : lookup;
                lookup.sendRequest(index, memory.getSmallVoteBytes(1, actions.size()));
            }
        }
        return lookup == null ? createPrediction(encoded, actions, entriesByAction) : null;
    }

    private boolean hasGlobalIndex(Operation action) {
        for (IndexSchema index : indexChanges.listIndexes(action)) {
            if (index.getDefinition().isGlobal()) {
                return true;
            }
        }
        return false;
    }

    /** Returns null if the entries are likely to depend on the stored item, or are large. */
    private @Nullable List<Operation> assumeEntries(Operation action) {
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
                ? indexChanges.predictEntries(action, null, WritePrograms.findPutItem(program))
                : null;
    }

    private Prediction createPrediction(
            OperationList encoded, List<Operation> actions, List<List<Operation>> entriesByAction) {
        List<Operation> operations = new ArrayList<>(actions);
        var writesByKey = new TreeMap<byte[], PlannedWrite>(Arrays::compareUnsigned);
        for (int index = 0; index < actions.size(); index++) {
            List<Operation> entries = entriesByAction.get(index);
            if (!entries.isEmpty()) {
                operations.set(index, actions.get(index).withEntryDigest(indexChanges.computeDigest(entries, null)));
            }
            for (Operation entry : entries) {
                writesByKey.merge(
                        entry.key(),
                        new PlannedWrite(EntryWrite.decode(entry.program()), index),
                        EntryPredictor::mergeWrites);
            }
        }
        if (writesByKey.isEmpty()) {
            return new Prediction(encoded, null);
        }
        List<Integer> actionIndexes = new ArrayList<>(writesByKey.size());
        writesByKey.forEach((key, planned) -> {
            byte[] program = planned.write.encode(actions.size() + writesByKey.size(), scratch);
            if (WritePrograms.measuresOldItem(actions.getFirst().program())) {
                WritePrograms.requireOldItemSize(program);
            }
            operations.add(new Operation(key, program));
            actionIndexes.add(planned.actionIndex);
        });
        return new Prediction(OperationList.encodeOperations(operations, scratch), new EntryPlan(actionIndexes, null));
    }

    /** A violation is reported for the last action that takes the key. */
    private static PlannedWrite mergeWrites(PlannedWrite earlier, PlannedWrite later) {
        return new PlannedWrite(
                earlier.write.mergeWith(later.write),
                later.write.value() == null || later.write.keepsKey() ? earlier.actionIndex : later.actionIndex);
    }

    /** The requests to the leaders of one transaction's items. */
    private final class Lookup {
        private final OperationList encoded;
        private final List<Operation> actions;
        private final List<List<Operation>> entriesByAction;
        private final Consumer<Prediction> onPredicted;
        private final Consumer<Result> onFailure;

        /** The sum of the allowances for large entries. */
        private long entryBytes;

        /** The sizes that this round's answers have reported instead of entries, and by how much they exceed their allowances. */
        private final Map<Integer, Integer> largeBytesByAction = new TreeMap<>();

        private long addedBytes;

        private int pendingCount;
        private @Nullable Result failure;

        Lookup(
                OperationList encoded,
                List<Operation> actions,
                List<List<Operation>> entriesByAction,
                Consumer<Prediction> onPredicted,
                Consumer<Result> onFailure) {
            this.encoded = encoded;
            this.actions = actions;
            this.entriesByAction = entriesByAction;
            this.onPredicted = onPredicted;
            this.onFailure = onFailure;
            memory.reserveWrite(getReservedBytes());
        }

        private long getReservedBytes() {
            return encoded.getByteCount() + entryBytes;
        }

        void sendRequest(int actionIndex, int allowedBytes) {
            Operation action = actions.get(actionIndex);
            pendingCount++;
            requests.sendRequest(
                    router.getRanges().getShardOfKey(action.key()),
                    new Request.Index(new IndexRequest.PredictEntries(action, allowedBytes)),
                    result -> handleResult(actionIndex, allowedBytes, result));
        }

        private void handleResult(int actionIndex, int allowedBytes, Result result) {
            if (result instanceof Result.Index(IndexResult.Predicted(List<Operation> entries))) {
                entriesByAction.set(actionIndex, entries);
            } else if (result instanceof Result.Sizes(List<Integer> byteCounts)) {
                largeBytesByAction.put(actionIndex, byteCounts.getFirst());
                addedBytes += byteCounts.getFirst() - allowedBytes;
            } else if (failure == null) {
                failure = result;
            }
            if (--pendingCount > 0) {
                return;
            }
            memory.releaseWrite(getReservedBytes());
            if (failure != null) {
                onFailure.accept(failure);
            } else if (largeBytesByAction.isEmpty()) {
                onPredicted.accept(createPrediction(encoded, actions, entriesByAction));
            } else {
                requestLargeEntries();
            }
        }

        /** Runs while neither the lookup nor the loads of its items have a charge, which would throttle it every time. */
        private void requestLargeEntries() {
            entryBytes += addedBytes;
            addedBytes = 0;
            Refusal refusal = admission.checkWriteMemory(getReservedBytes());
            if (entryBytes > RequestMemory.MAX_TRANSACTION_BYTES) {
                onFailure.accept(new Result.Cancelled(
                        Collections.nCopies(actions.size(), Reason.createInvalid(RequestMemory.TRANSACTION_TOO_LARGE)),
                        -1));
            } else if (refusal != null) {
                onFailure.accept(new Result.Refused(refusal));
            } else {
                memory.reserveWrite(getReservedBytes());
                largeBytesByAction.forEach(this::sendRequest);
                largeBytesByAction.clear();
            }
        }
    }
}
