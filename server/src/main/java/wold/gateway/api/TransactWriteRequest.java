package wold.gateway.api;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.Digest;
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
    private @Nullable Response invalidKeyResponse;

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
                            name,
                            Parameters.MAX_KEY_COUNT,
                            _ -> context.patterns().actions().readObject(context));
                case "ClientRequestToken" -> tokenText = json.readString();
                default -> Parameters.readOption(json, name, Parameters.WRITE_OPTIONS);
            }
        }
        actions = Parameters.require(actions, "TransactItems");
        clientToken = tokenText == null ? null : context.digests().digestToken(tokenText);
        schemas = new KeySchema[actions.size()];
        operations = new ArrayList<>(actions.size());
        compileActions(actions);
    }

    private void compileActions(List<TransactAction> actions) {
        for (int index = 0; index < actions.size(); index++) {
            switch (actions.get(index)) {
                case TransactAction.Compiled(KeySchema schema, Operation operation) -> {
                    WritePrograms.setActionCount(operation.program(), actions.size());
                    operations.add(operation);
                    schemas[index] = schema;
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
            operations.add(write.operation());
            schemas[index] = write.schema();
        } catch (KeySchemaException e) {
            recordInvalidKey(index, Tables.parseName(action.parameters().tableName), e);
        }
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
                recordInvalidKey(index, tableName, e);
            }
            schemas[index] = schema;
        }
        Parameters.requireDistinctKeys(operations, Operation::key, DUPLICATE_KEY);
        return this;
    }

    private void recordInvalidKey(int index, String tableName, KeySchemaException error) {
        if (invalidKeyResponse == null) {
            invalidKeyResponse = Cancellations.describeInvalidKey(schemas.length, index, tableName, error.getMessage());
        }
    }

    @Override
    public void run() {
        if (invalidKeyResponse != null) {
            call.sendResponse(invalidKeyResponse);
            return;
        }
        call.releaseInput(this::rebindTables);
        RandomGenerator random = call.getContext().loop().random();
        Digest token = clientToken == null ? new Digest(random.nextLong(), random.nextLong()) : clientToken;
        call.getContext().database().writeTransaction(token, operations, this);
    }

    private List<ItemReference> listItems() {
        List<ItemReference> items = new ArrayList<>(schemas.length);
        for (int index = 0; index < schemas.length; index++) {
            items.add(new ItemReference(schemas[index], operations.get(index).key()));
        }
        return items;
    }

    /** The request is its own callback: after the wait, a lambda would be one more cache miss. */
    @Override
    public void accept(Result result) {
        if (result instanceof Result.Committed) {
            call.sendResponse(Response.EMPTY_JSON);
        } else if (result instanceof Result.Cancelled cancelled && !Call.isTableDeleted(result)) {
            call.sendResponse(Cancellations.describeTransaction(cancelled, listItems()));
        } else if (result instanceof Result.Revoked) {
            call.sendResponse(Cancellations.describeRevoked(schemas.length));
        } else {
            call.handleFailure(result);
        }
    }
}
