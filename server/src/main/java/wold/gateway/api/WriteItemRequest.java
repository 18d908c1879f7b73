package wold.gateway.api;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.gateway.http.Response;
import wold.gateway.json.Json;
import wold.gateway.json.JsonReader;
import wold.item.Items;
import wold.item.ScalarList;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;

/** PutItem, UpdateItem and DeleteItem. */
final class WriteItemRequest implements Runnable {
    private final Call call;
    private final ItemWrite write;

    /** After a match, the write's action has markers for values. Only its expressions and options are used. */
    record Syntax(WriteKind kind, Set<Parameter> allowed) implements RequestPatterns.Syntax<ItemWrite> {
        @Override
        public ItemWrite parseObject(ApiContext context) {
            return readWrite(context, context.json());
        }

        @Override
        public RequestPatterns.@Nullable Statement<ItemWrite> compileStatement(
                ApiContext context, JsonReader json, ScalarList markers) {
            ItemWrite write = readWrite(context, json);
            return write.createStatement(
                    context, markers, operation -> new ItemWrite(write.schema(), write.action(), operation));
        }

        private ItemWrite readWrite(ApiContext context, JsonReader json) {
            return ItemWrite.compile(context, kind, Parameters.readObject(json, allowed), 1);
        }
    }

    WriteItemRequest(Call call, WriteKind kind) {
        this.call = call;
        write = call.getContext().patterns().writesByKind().get(kind.ordinal()).readObject(call.getContext());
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
        byte[] item = switch (write.action().getReturnValues()) {
            case NONE -> null;
            case ALL_OLD, UPDATED_OLD -> written.oldItem();
            case ALL_NEW, UPDATED_NEW -> written.newItem();
        };
        if (item == null || Items.isEmpty(item)) {
            call.sendResponse(Response.EMPTY_JSON);
            return;
        }
        call.respondWithObject(json -> Json.writeItemMember(json, "Attributes", item));
    }
}
