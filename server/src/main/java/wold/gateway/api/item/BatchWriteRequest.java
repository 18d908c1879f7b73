package wold.gateway.api.item;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.expression.WritePrograms;
import wold.gateway.api.ApiError;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.ConsumedCapacity;
import wold.gateway.api.parameter.Parameter;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.Json;
import wold.gateway.json.JsonReader;
import wold.item.KeySchema;
import wold.item.KeySchemaException;
import wold.item.ValidationException;
import wold.load.Refusal;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/** BatchWriteItem: independent plain writes. Those that definitely applied nothing come back as unprocessed. */
public final class BatchWriteRequest implements Runnable {
    static final String DUPLICATE_KEY = "Provided list of item keys contains duplicates";

    private static final int MAX_WRITE_COUNT = 25;
    private static final int MAX_RESEND_COUNT = 16;
    private static final int RESEND_BACKOFF_MILLIS = 20;
    /** Below the age at which a leader refuses a write as stale. */
    private static final long RESEND_TIMEOUT_NANOS = 3_000_000_000L;

    private static final Set<Parameter> PUT = EnumSet.of(Parameter.ITEM);
    private static final Set<Parameter> DELETE = EnumSet.of(Parameter.KEY);
    private static final Response PARTLY_REFUSED = ApiError.INTERNAL.toResponse(
            "Some writes of this batch were refused, and others may have applied. Send it again with the same invocation id");

    private static final Response DUPLICATE = ApiError.APPLIED_DUPLICATE_REQUEST.toResponse(
            "An identical request with this invocation id has executed writes of this batch. Each write has applied at most once; read the items");

    private final Call call;
    private final boolean hasInvocationId;
    private final List<CompiledWrite> entries = new ArrayList<>();

    /** The response repeats each key of RequestItems, which can be an ARN. */
    private final IdentityHashMap<CompiledWrite, String> requestedNameByEntry = new IdentityHashMap<>();

    private final Map<String, List<CompiledWrite>> unprocessedByTable = new LinkedHashMap<>();
    private ConsumedCapacity.Detail capacityDetail = ConsumedCapacity.Detail.NONE;
    private final ConsumedCapacity capacity;
    private final List<ThrottledWrite> throttledWrites = new ArrayList<>();
    private @Nullable ItemCollections collections;
    private long resendDeadlineNanos;
    private int resendCount;
    private int resultCount;
    /** The writes that were refused, and so have no outcome in the ledger. */
    private int refusalCount;

    private boolean hasDuplicate;

    /** A result that the list of unprocessed items cannot express. */
    private @Nullable Result failure;

    private boolean hasAppliedWrite;

    /** The outcome of a write that a unique index does not allow. Its error admits that other writes have applied. */
    private Result.@Nullable Cancelled violation;

    /** The outcome of a write that only its leader found invalid. Its error says that nothing has applied. */
    private Result.@Nullable Cancelled invalidOutcome;

    /** The first reason why the current tables reject the batch. */
    private @Nullable RuntimeException rejection;

    private record ThrottledWrite(ItemWrite write, WriteId requestId, Result result) {}

    public BatchWriteRequest(Call call) {
        this.call = call;
        hasInvocationId = call.hasInvocationId();
        JsonReader json = call.getJson();
        Tables tables = call.getContext().tables();
        var requestItems = new RequestItems<List<TransactAction.Parsed>>("BatchWriteItem", MAX_WRITE_COUNT);
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "RequestItems" ->
                    requestItems.readMember(
                            json,
                            tables,
                            () -> Parameters.readBatchList(json, MAX_WRITE_COUNT, _ -> readWrite(json, tables)),
                            List::size);
                case "ReturnConsumedCapacity" -> capacityDetail = Parameters.readCapacityDetail(json);
                case "ReturnItemCollectionMetrics" ->
                    collections = Parameters.readMetricsOption(json) ? new ItemCollections(call) : null;
                default -> throw json.createUnsupportedError();
            }
        }
        capacity = new ConsumedCapacity(capacityDetail);
        var writesByTable = requestItems.requireEntries(json, tables);
        requestItems.checkItemCount();
        for (Map.Entry<String, List<TransactAction.Parsed>> table : writesByTable) {
            capacity.addRequestedName(table.getKey());
            table.getValue().forEach(write -> entries.add(compileWrite(table.getKey(), write)));
        }
        if (rejection == null) {
            checkWrites(entries.stream().map(ItemWrite.class::cast).toList());
        }
    }

    private void checkWrites(List<ItemWrite> writes) {
        try {
            Parameters.requireDistinctKeys(writes, write -> write.operation().key(), DUPLICATE_KEY);
        } catch (ValidationException e) {
            rejection = e;
            return;
        }
        if (!hasInvocationId) {
            writes.forEach(write -> ItemWrite.checkWriteWithoutId(write.schema().getTable(), write.getProgram()));
        }
    }

    private static TransactAction.Parsed readWrite(JsonReader json, Tables tables) {
        return Parameters.readUnion(
                json, "A WriteRequest can only contain one of PutRequest or DeleteRequest", name -> {
                    WriteKind kind = switch (name) {
                        case "PutRequest" -> WriteKind.PUT;
                        case "DeleteRequest" -> WriteKind.DELETE;
                        default -> throw json.createUnsupportedError();
                    };
                    return new TransactAction.Parsed(
                            kind, Parameters.readAction(json, tables, kind == WriteKind.PUT ? PUT : DELETE));
                });
    }

    private CompiledWrite compileWrite(String tableName, TransactAction.Parsed parsed) {
        parsed.parameters().tableName = tableName;
        CompiledWrite write;
        try {
            write = CompiledWrite.compileWrite(call.getContext(), parsed.kind(), parsed.parameters(), 1);
        } catch (ValidationException e) {
            // No table accepts this batch, so the ledger has none of its writes.
            throw rejection == null ? e : rejection;
        }
        if (rejection == null && write instanceof CompiledWrite.Rejected rejected) {
            rejection = rejected.error() instanceof KeySchemaException invalidKey && !invalidKey.concernsIndex()
                    ? KeySchema.createMismatchError()
                    : rejected.error();
        }
        WriteRights.authorizeProgram(call, write.getTableName(), write.getProgram());
        requestedNameByEntry.put(write, tableName);
        return write;
    }

    private String getRequestedName(CompiledWrite entry) {
        return Objects.requireNonNull(requestedNameByEntry.get(entry));
    }

    @Override
    public void run() {
        resendDeadlineNanos = call.getContext().loop().clock().getNanos() + RESEND_TIMEOUT_NANOS;
        ReplayLookup.resolveWrites(
                call, entries, rejection == null ? null : CompiledWrite.describeError(rejection), this::sendWrites);
    }

    private void sendWrites(List<@Nullable Result> recordedOutcomes) {
        for (int index = 0; index < entries.size(); index++) {
            CompiledWrite entry = entries.get(index);
            if (collections != null && entry instanceof ItemWrite write) {
                collections.measureCollection(
                        write.schema(),
                        getRequestedName(write),
                        write.operation().key());
            }
            Result outcome = recordedOutcomes.get(index);
            if (outcome != null) {
                handleResult(entry, outcome);
                continue;
            }
            ItemWrite write = (ItemWrite) entry;
            if (capacityDetail.isRequested()) {
                WritePrograms.requireOldItemSize(write.getProgram());
            }
            sendWrite(
                    write,
                    call.createRequestId(
                            write.schema().getTable(), write.operation().key()));
        }
    }

    private void sendWrite(ItemWrite write, @Nullable WriteId requestId) {
        call.getDatabase().writeItem(requestId, write.operation(), result -> {
            if (requestId != null
                    && result instanceof Result.Refused refused
                    && refused.cause() == Result.Cause.CAPACITY
                    && refused.refusal() != Refusal.DISK_FULL) {
                throttledWrites.add(new ThrottledWrite(write, requestId, result));
            } else {
                handleResult(write, result);
            }
            if (!throttledWrites.isEmpty() && resultCount + throttledWrites.size() == entries.size()) {
                resendOrRefuseWrites();
            }
        });
    }

    /** Runs when no write is in flight. A batch of only throttled writes is refused at once, to shed load. */
    private void resendOrRefuseWrites() {
        List<ThrottledWrite> writes = List.copyOf(throttledWrites);
        throttledWrites.clear();
        if (resultCount == refusalCount
                || resendCount == MAX_RESEND_COUNT
                || failure != null
                || refusalCount > 0
                || call.getContext().loop().clock().getNanos() >= resendDeadlineNanos) {
            writes.forEach(throttled -> handleResult(throttled.write(), throttled.result()));
        } else {
            // A batch with a recorded outcome never restarts, and its buffers would throttle other requests.
            call.releaseInput();
            resendCount++;
            call.getDatabase()
                    .scheduleResend(
                            resendCount * RESEND_BACKOFF_MILLIS,
                            () -> writes.forEach(throttled -> sendWrite(throttled.write(), throttled.requestId())));
        }
    }

    private void handleResult(CompiledWrite entry, Result result) {
        boolean refused = result instanceof Result.Refused || Call.isTableDeleted(result);
        call.recordWriteResult(result);
        if (result instanceof Result.Refused(Result.Cause cause, var _) && cause == Result.Cause.MAYBE_REVERTED) {
            // The caller would send an unprocessed item with a new id.
            failure = result;
        } else if (result instanceof Result.Cancelled cancelled && cancelled.hasCode(Reason.Code.DUPLICATE_KEY)) {
            // The caller would resend an unprocessed item for ever.
            violation = cancelled;
        } else if (refused || result instanceof Result.Cancelled) {
            unprocessedByTable
                    .computeIfAbsent(getRequestedName(entry), _ -> new ArrayList<>())
                    .add(entry);
            refusalCount += refused ? 1 : 0;
            if (result instanceof Result.Cancelled cancelled && cancelled.hasCode(Reason.Code.INVALID)) {
                invalidOutcome = cancelled;
            }
        } else if (result instanceof Result.Written written) {
            hasAppliedWrite = true;
            capacity.addWrite(call.getContext().catalog(), entry.getTableName(), written);
        } else if (result instanceof Result.Duplicate) {
            hasDuplicate = true;
        } else if (!(failure instanceof Result.Unknown)) {
            failure = result;
        }
        if (++resultCount < entries.size()) {
            return;
        }
        if (hasDuplicate) {
            // An SDK would retry after any other error, and its retry would be confirmed.
            call.sendResponse(DUPLICATE);
        } else if (failure != null) {
            call.sendResponse(Failures.describeResult(failure));
        } else if (refusalCount == entries.size()) {
            call.handleFailure(result);
        } else if (refusalCount > 0 && hasInvocationId) {
            // Another request of this call, even a copy of its first attempt, may apply the refused write. After an
            // error the SDK resends the same id, whereas its caller would send an unprocessed item with a new one.
            call.sendResponse(PARTLY_REFUSED);
        } else if (violation != null) {
            call.sendResponse(Cancellations.describeWrite(violation));
        } else if (invalidOutcome != null && !hasAppliedWrite) {
            // Otherwise the write is unprocessed, and the caller gets this error when it resends that.
            call.sendResponse(Cancellations.describeWrite(invalidOutcome));
        } else {
            ItemCollections.awaitSizes(collections, () -> call.respondWithObject(this::writeResponse));
        }
    }

    private void writeResponse(JsonGenerator json) {
        writeUnprocessed(json);
        if (capacityDetail.isRequested()) {
            capacity.writeArray(json);
        }
        if (collections != null) {
            collections.writeMap(json);
        }
    }

    private void writeUnprocessed(JsonGenerator json) {
        json.writeObjectPropertyStart("UnprocessedItems");
        unprocessedByTable.forEach((tableName, unprocessed) -> {
            json.writeArrayPropertyStart(tableName);
            for (CompiledWrite entry : unprocessed) {
                boolean isPut = WritePrograms.isPut(entry.getProgram());
                json.writeStartObject().writeObjectPropertyStart(isPut ? "PutRequest" : "DeleteRequest");
                Json.writeItemMember(
                        json,
                        isPut ? "Item" : "Key",
                        entry.toUnboundAction().getAttributes().toByteArray());
                json.writeEndObject().writeEndObject();
            }
            json.writeEndArray();
        });
        json.writeEndObject();
    }
}
