package wold.gateway.api;

import java.util.Arrays;
import java.util.List;
import java.util.Set;
import wold.expression.ReturnValues;
import wold.gateway.http.Response;
import wold.gateway.json.Json;
import wold.item.Items;
import wold.transaction.Operation;
import wold.transaction.Result;

/** PutItem, UpdateItem and DeleteItem. */
final class WriteItemRequest implements Runnable {
    private static final List<Set<Parameter>> PARAMETERS_BY_KIND = Arrays.stream(WriteKind.values())
            .map(WriteKind::listRequestParameters)
            .toList();

    private final Call call;
    private final ItemWrite write;
    private final ReturnValues returnValues;

    WriteItemRequest(Call call, WriteKind kind) {
        this.call = call;
        Parameters parameters = Parameters.readObject(call.getJson(), PARAMETERS_BY_KIND.get(kind.ordinal()));
        returnValues = parameters.returnValues;
        write = ItemWrite.compile(call.getContext(), kind, parameters, 1);
    }

    @Override
    public void run() {
        Operation operation = write.operation();
        call.getContext().database().writeItem(call.createRequestId(operation.key()), operation, this::handleResult);
    }

    private void handleResult(Result result) {
        if (result instanceof Result.Written written) {
            respondWithAttributes(written);
        } else if (result instanceof Result.Cancelled cancelled && !Call.isTableDeleted(result)) {
            call.sendResponse(Cancellations.describeWrite(cancelled));
        } else {
            call.handleFailure(result);
        }
    }

    private void respondWithAttributes(Result.Written written) {
        byte[] item = switch (returnValues) {
            case NONE -> null;
            case ALL_OLD, UPDATED_OLD -> written.oldItem();
            case ALL_NEW, UPDATED_NEW -> written.newItem();
        };
        if (item == null) {
            call.sendResponse(Response.EMPTY_JSON);
            return;
        }
        call.respondWithObject(json -> {
            byte[] attributes = call.getContext().compiler().projectReturnValues(write.action(), item);
            Json.writeItemMember(json, "Attributes", Items.isEmpty(attributes) ? null : attributes);
        });
    }
}
