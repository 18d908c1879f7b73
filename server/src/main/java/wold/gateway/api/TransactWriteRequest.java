package wold.gateway.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.Digest;
import wold.item.KeySchemaException;
import wold.item.ValidationException;
import wold.transaction.Operation;
import wold.transaction.Result;

/** TransactWriteItems. */
final class TransactWriteRequest implements Runnable {
    static final String DUPLICATE_KEY = "Transaction request cannot include multiple operations on one item";

    private static final int MAX_PAYLOAD_BYTES = 4 << 20;
    private static final Set<Parameter> PUT = WriteKind.PUT.listActionParameters();
    private static final Set<Parameter> UPDATE = WriteKind.UPDATE.listActionParameters();
    private static final Set<Parameter> DELETE_OR_CHECK = WriteKind.DELETE.listActionParameters();

    private final Call call;
    private final Digest token;
    private final List<Operation> operations;
    private final List<ItemReference> items;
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
        RandomGenerator random = call.getContext().loop().random();
        token = tokenText == null
                ? new Digest(random.nextLong(), random.nextLong())
                : call.getContext().digests().digestToken(tokenText);
        operations = new ArrayList<>(actions.size());
        items = new ArrayList<>(actions.size());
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
                items.add(write.item());
                payloadBytes += write.operation().program().length;
            } catch (KeySchemaException e) {
                if (invalidKeyResponse == null) {
                    invalidKeyResponse = Cancellations.describeInvalidKey(
                            actions.size(), index, Tables.parseName(action.parameters().tableName), e.getMessage());
                }
            }
        }
        if (payloadBytes > MAX_PAYLOAD_BYTES) {
            throw new ValidationException(
                    "Transaction request cannot be larger than 4 MB, got " + payloadBytes + " bytes");
        }
        Parameters.requireDistinctKeys(operations, Operation::key, DUPLICATE_KEY);
    }

    @Override
    public void run() {
        if (invalidKeyResponse == null) {
            call.getContext().database().writeTransaction(token, operations, this::handleResult);
        } else {
            call.respond(invalidKeyResponse);
        }
    }

    private void handleResult(Result result) {
        if (result instanceof Result.Committed) {
            call.respond(Response.EMPTY_JSON);
        } else if (result instanceof Result.Cancelled cancelled && !Call.isTableDeleted(result)) {
            call.respond(Cancellations.describeTransaction(cancelled, items));
        } else if (result instanceof Result.Revoked) {
            call.respond(Cancellations.describeRevoked(items.size()));
        } else {
            call.handleFailure(result);
        }
    }
}
