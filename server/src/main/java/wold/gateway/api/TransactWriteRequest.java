package wold.gateway.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wold.expression.WritePrograms;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.Digest;
import wold.item.KeySchema;
import wold.item.KeySchemaException;
import wold.item.ValidationException;
import wold.transaction.Operation;
import wold.transaction.Result;

/** TransactWriteItems. While it waits for the result, it keeps only its operations and their schemas. */
final class TransactWriteRequest implements Runnable {
    static final String DUPLICATE_KEY = "Transaction request cannot include multiple operations on one item";

    private static final int MAX_PAYLOAD_BYTES = 4 << 20;
    private static final Set<Parameter> PUT = WriteKind.PUT.listActionParameters();
    private static final Set<Parameter> UPDATE = WriteKind.UPDATE.listActionParameters();
    private static final Set<Parameter> DELETE_OR_CHECK = WriteKind.DELETE.listActionParameters();

    private final Call call;
    private final @Nullable Digest clientToken;
    private final KeySchema[] schemas;
    private List<Operation> operations;
    private @Nullable Response invalidKeyResponse;

    private record Action(WriteKind kind, Parameters parameters) {}

    TransactWriteRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        List<Action> actions = null;
        String tokenText = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TransactItems" ->
                    actions =
                            Parameters.readList(json, name, Parameters.MAX_KEY_COUNT, TransactWriteRequest::readAction);
                case "ClientRequestToken" -> tokenText = json.readString();
                default -> Parameters.readOption(json, name, Parameters.WRITE_OPTIONS);
            }
        }
        actions = Parameters.require(actions, "TransactItems");
        clientToken = tokenText == null ? null : call.getContext().digests().digestToken(tokenText);
        schemas = new KeySchema[actions.size()];
        operations = new ArrayList<>(actions.size());
        compileActions(actions);
    }

    private static Action readAction(JsonReader json) {
        return Parameters.readUnion(json, "ConditionCheck, Put, Update or Delete", name -> {
            Action action = switch (name) {
                case "Put" -> new Action(WriteKind.PUT, Parameters.readObject(json, PUT));
                case "Update" -> new Action(WriteKind.UPDATE, Parameters.readObject(json, UPDATE));
                case "Delete" -> new Action(WriteKind.DELETE, Parameters.readObject(json, DELETE_OR_CHECK));
                case "ConditionCheck" ->
                    new Action(WriteKind.CONDITION_CHECK, Parameters.readObject(json, DELETE_OR_CHECK));
                default -> throw json.createUnsupportedError();
            };
            if (action.kind() == WriteKind.UPDATE) {
                Parameters.require(action.parameters().update, "UpdateExpression");
            }
            return action;
        });
    }

    private void compileActions(List<Action> actions) {
        int payloadBytes = 0;
        for (int index = 0; index < actions.size(); index++) {
            Action action = actions.get(index);
            try {
                ItemWrite write =
                        ItemWrite.compile(call.getContext(), action.kind(), action.parameters(), actions.size());
                operations.add(write.operation());
                schemas[index] = write.schema();
                payloadBytes += write.operation().program().length;
            } catch (KeySchemaException e) {
                recordInvalidKey(index, Tables.parseName(action.parameters().tableName), e);
            }
        }
        if (payloadBytes > MAX_PAYLOAD_BYTES) {
            throw new ValidationException(
                    "Transaction request cannot be larger than 4 MB, got " + payloadBytes + " bytes");
        }
        Parameters.requireDistinctKeys(operations, Operation::key, DUPLICATE_KEY);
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
        call.getContext().database().writeTransaction(token, operations, this::handleResult);
    }

    private List<ItemReference> listItems() {
        List<ItemReference> items = new ArrayList<>(schemas.length);
        for (int index = 0; index < schemas.length; index++) {
            items.add(new ItemReference(schemas[index], operations.get(index).key()));
        }
        return items;
    }

    private void handleResult(Result result) {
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
