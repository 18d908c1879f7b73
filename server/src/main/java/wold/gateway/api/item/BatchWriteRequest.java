package wold.gateway.api.item;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
import wold.item.RestorePoint;
import wold.load.Refusal;
import wold.transaction.protocol.Operation;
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

    private static final Response DUPLICATE = ApiError.DUPLICATE_REQUEST.toResponse(
            "An identical request with this invocation id has executed writes of this batch. Each write has applied at most once; read the items");

    private final Call call;
    private final boolean hasInvocationId;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<String, List<Entry>> unprocessedByTable = new LinkedHashMap<>();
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

    /** The outcome of a write that its indexes do not allow. */
    private Result.@Nullable Cancelled rejection;

    /** The program has the only copy of a put's item. */
    private record Entry(String tableName, KeySchema schema, Operation operation) {
        RestorePoint getRestorePoint() {
            return schema.getTable().history().restorePoint();
        }
    }

    private record ThrottledWrite(Entry entry, WriteId requestId, Result result) {}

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
        Parameters.requireDistinctKeys(entries, entry -> entry.operation().key(), DUPLICATE_KEY);
        if (!hasInvocationId) {
            entries.forEach(
                    entry -> ItemWrite.checkWriteWithoutId(entry.schema().getTable()));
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

    private Entry compileWrite(String tableName, TransactAction.Parsed parsed) {
        parsed.parameters().tableName = tableName;
        ItemWrite write;
        try {
            write = ItemWrite.compile(call.getContext(), parsed.kind(), parsed.parameters(), 1);
        } catch (KeySchemaException e) {
            throw e.concernsIndex() ? e : KeySchema.createMismatchError();
        }
        WriteRights.authorizeProgram(call, write.operation().program());
        return new Entry(tableName, write.schema(), write.operation());
    }

    @Override
    public void run() {
        resendDeadlineNanos = call.getContext().loop().clock().getNanos() + RESEND_TIMEOUT_NANOS;
        for (Entry entry : entries) {
            Operation operation = entry.operation();
            if (capacityDetail.isRequested()) {
                WritePrograms.requireOldItemSize(operation.program());
            }
            if (collections != null) {
                collections.measureCollection(entry.schema(), entry.tableName(), operation.key());
            }
            sendWrite(entry, call.createRequestId(entry.schema().getTable(), operation.key()));
        }
    }

    private void sendWrite(Entry entry, @Nullable WriteId requestId) {
        call.getDatabase(List.of(entry.getRestorePoint())).writeItem(requestId, entry.operation(), result -> {
            if (requestId != null
                    && result instanceof Result.Refused refused
                    && refused.cause() == Result.Cause.CAPACITY
                    && refused.refusal() != Refusal.DISK_FULL) {
                throttledWrites.add(new ThrottledWrite(entry, requestId, result));
            } else {
                handleResult(entry, result);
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
            writes.forEach(write -> handleResult(write.entry(), write.result()));
        } else {
            // A batch with a recorded outcome never restarts, and its buffers would throttle other requests.
            call.releaseInput();
            resendCount++;
            call.getDatabase()
                    .scheduleResend(
                            resendCount * RESEND_BACKOFF_MILLIS,
                            () -> writes.forEach(write -> sendWrite(write.entry(), write.requestId())));
        }
    }

    private void handleResult(Entry entry, Result result) {
        boolean refused = result instanceof Result.Refused || Call.isTableDeleted(result);
        if (result instanceof Result.Refused(Result.Cause cause, var _) && cause == Result.Cause.MAYBE_REVERTED) {
            // The caller would send an unprocessed item with a new id.
            failure = result;
        } else if (result instanceof Result.Cancelled cancelled
                && (cancelled.hasCode(Reason.Code.DUPLICATE_KEY) || cancelled.hasCode(Reason.Code.INVALID))) {
            // The caller would resend an unprocessed item for ever.
            rejection = cancelled;
        } else if (refused || result instanceof Result.Cancelled) {
            unprocessedByTable
                    .computeIfAbsent(entry.tableName(), _ -> new ArrayList<>())
                    .add(entry);
            refusalCount += refused ? 1 : 0;
        } else if (result instanceof Result.Written written) {
            capacity.addUnits(entry.schema(), written.writeUnits())
                    .addIndexWrites(entry.schema().getTable(), written.indexUnits());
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
        } else if (rejection != null) {
            call.sendResponse(Cancellations.describeWrite(rejection));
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
            for (Entry entry : unprocessed) {
                byte[] item = WritePrograms.findPutItem(entry.operation().program());
                json.writeStartObject().writeObjectPropertyStart(item == null ? "DeleteRequest" : "PutRequest");
                Json.writeItemMember(json, "Item", item);
                Json.writeItemMember(
                        json,
                        "Key",
                        item == null
                                ? entry.schema().decodeKey(entry.operation().key())
                                : null);
                json.writeEndObject().writeEndObject();
            }
            json.writeEndArray();
        });
        json.writeEndObject();
    }
}
