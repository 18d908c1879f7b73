package wold.gateway.api;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.expression.WriteAction;
import wold.expression.WritePrograms;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.Digest;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.item.KeySchema;
import wold.item.KeySchemaException;
import wold.item.ValidationException;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;

/** TransactWriteItems. While it waits for the result, it keeps only its operations and their schemas. */
final class TransactWriteRequest implements Runnable, Consumer<Result> {
    static final String DUPLICATE_KEY = "Transaction request cannot include multiple operations on one item";

    private static final int MAX_PAYLOAD_BYTES = 4 << 20;

    private final Call call;
    private final @Nullable Digest clientToken;
    private final KeySchema[] schemas;
    private List<Operation> operations;
    private final Digest payload;
    /** The answer, unless the token has an outcome, if an action does not fit the current tables. */
    private @Nullable Response rejection;

    private ConsumedCapacity.Detail capacityDetail = ConsumedCapacity.Detail.NONE;

    TransactWriteRequest(Call call) {
        this.call = call;
        ApiContext context = call.getContext();
        JsonReader json = context.json();
        List<TransactAction> actions = null;
        String tokenText = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TransactItems" ->
                    actions = Parameters.readList(
                            json,
                            Parameters.MAX_KEY_COUNT,
                            _ -> context.patterns().actions().readObject(context));
                case "ClientRequestToken" -> tokenText = json.readString();
                case "ReturnConsumedCapacity" -> capacityDetail = Parameters.readCapacityDetail(json);
                case "ReturnItemCollectionMetrics" -> Parameters.readMetricsOption(json);
                default -> throw json.createUnsupportedError();
            }
        }
        actions = Parameters.require(actions, "TransactItems");
        clientToken = tokenText == null ? null : context.digests().digestToken(tokenText);
        schemas = new KeySchema[actions.size()];
        operations = new ArrayList<>(actions.size());
        context.digests().beginPayload();
        compileActions(actions);
        payload = context.digests().digestPayload();
    }

    private void compileActions(List<TransactAction> actions) {
        for (int index = 0; index < actions.size(); index++) {
            switch (actions.get(index)) {
                case TransactAction.Compiled(KeySchema schema, Operation operation) -> {
                    WritePrograms.setActionCount(operation.program(), actions.size());
                    addOperation(index, schema, operation);
                }
                case TransactAction.Parsed parsed -> compileAction(index, parsed);
            }
        }
        int payloadBytes = 0;
        for (int index = 0; index < operations.size(); index++) {
            payloadBytes += operations.get(index).program().length;
        }
        if (payloadBytes > MAX_PAYLOAD_BYTES) {
            throw new ValidationException(
                    "Transaction request cannot be larger than 4 MB, got " + payloadBytes + " bytes");
        }
        Parameters.requireDistinctKeys(operations, Operation::key, DUPLICATE_KEY);
    }

    private void compileAction(int index, TransactAction.Parsed action) {
        try {
            ItemWrite write = ItemWrite.compile(call.getContext(), action.kind(), action.parameters(), schemas.length);
            addOperation(index, write.schema(), write.operation());
        } catch (ApiException | ValidationException e) {
            // An error that does not depend on the table is thrown again here.
            WriteAction unbound = ItemWrite.createAction(action.kind(), action.parameters(), schemas.length);
            String tableName = Tables.parseName(action.parameters().tableName);
            byte[] program = call.getContext().compiler().compileWrite(null, unbound);
            call.getContext()
                    .digests()
                    .addPayloadAction(
                            tableName, program, WritePrograms.hasAttributes(program) ? null : unbound.getAttributes());
            recordRejection(index, tableName, e);
        }
    }

    private void addOperation(int index, KeySchema schema, Operation operation) {
        operations.add(operation);
        schemas[index] = schema;
        byte[] program = operation.program();
        byte[] keyAttributes = WritePrograms.hasAttributes(program) ? null : schema.decodeKey(operation.key());
        call.getContext().digests().addPayloadAction(schema.getTable().name(), program, keyAttributes);
    }

    /**
     * Encodes the keys for the tables that now have the same names. The programs stay valid: they do not depend on the table, and an update whose key still fits has the same key attributes.
     */
    private Runnable rebindTables() {
        List<Operation> staleOperations = operations;
        operations = new ArrayList<>(schemas.length);
        for (int index = 0; index < schemas.length; index++) {
            Operation stale = staleOperations.get(index);
            String tableName = schemas[index].getTable().name();
            KeySchema schema = call.getContext().tables().resolveTable(tableName);
            byte[] item = WritePrograms.findPutItem(stale.program());
            try {
                byte[] key = item == null
                        ? schema.encodeKey(schemas[index].decodeKey(stale.key()))
                        : schema.encodeKeyOfItem(item);
                operations.add(new Operation(key, stale.program()));
            } catch (KeySchemaException e) {
                recordRejection(index, tableName, e);
            }
            schemas[index] = schema;
        }
        Parameters.requireDistinctKeys(operations, Operation::key, DUPLICATE_KEY);
        return this;
    }

    private void recordRejection(int index, String tableName, RuntimeException error) {
        if (rejection == null) {
            rejection = switch (error) {
                case ApiException missingTable -> missingTable.toResponse();
                case KeySchemaException invalidKey ->
                    Cancellations.describeInvalidKey(schemas.length, index, tableName, invalidKey.getMessage());
                default -> ApiError.VALIDATION.toResponse(String.valueOf(error.getMessage()));
            };
        }
    }

    private void sendRejection(Response response) {
        if (ApiError.RESOURCE_NOT_FOUND.isTypeOf(response)) {
            call.handleMissingTable(response);
        } else {
            call.sendResponse(response);
        }
    }

    @Override
    public void run() {
        if (rejection != null) {
            if (clientToken == null) {
                sendRejection(rejection);
            } else {
                call.getDatabase().writeTransaction(clientToken, payload, List.of(), this);
            }
            return;
        }
        call.releaseInput(this::rebindTables);
        RandomGenerator random = call.getContext().loop().random();
        Digest token = clientToken == null ? new Digest(random.nextLong(), random.nextLong()) : clientToken;
        call.getDatabase().writeTransaction(token, payload, operations, this);
    }

    private List<ItemReference> listItems() {
        List<ItemReference> items = new ArrayList<>(schemas.length);
        for (int index = 0; rejection == null && index < schemas.length; index++) {
            items.add(new ItemReference(schemas[index], operations.get(index).key()));
        }
        return items;
    }

    private void respondToCommit() {
        if (capacityDetail.isRequested()) {
            call.respondWithObject(this::writeCapacity);
        } else {
            call.sendResponse(Response.EMPTY_JSON);
        }
    }

    /** Votes carry no item sizes, so only a Put counts more than the minimum. A replay omits the actions that no longer fit a table. */
    private void writeCapacity(JsonGenerator json) {
        var capacity = ConsumedCapacity.createForWriteTransaction(capacityDetail);
        Map<Integer, KeySchema> schemaByTableId = new HashMap<>();
        Arrays.stream(schemas)
                .filter(Objects::nonNull)
                .forEach(schema -> schemaByTableId.put(schema.getTable().id(), schema));
        for (Operation operation : operations) {
            KeySchema schema = Objects.requireNonNull(schemaByTableId.get(KeyLayout.getTableId(operation.key())));
            capacity.addUnits(schema, Items.getWriteUnits(WritePrograms.findPutItem(operation.program())));
        }
        capacity.writeArray(json);
    }

    /** The request is its own callback: after the wait, a lambda would be one more cache miss. */
    @Override
    public void accept(Result result) {
        if (result instanceof Result.Committed) {
            respondToCommit();
        } else if (result instanceof Result.Cancelled cancelled && !Call.isTableDeleted(result)) {
            call.sendResponse(Cancellations.describeTransaction(cancelled, listItems()));
        } else if (result instanceof Result.Absent && rejection != null) {
            sendRejection(rejection);
        } else if (result instanceof Result.Revoked) {
            call.sendResponse(Cancellations.describeRevoked(schemas.length));
        } else {
            call.handleFailure(result);
        }
    }
}
