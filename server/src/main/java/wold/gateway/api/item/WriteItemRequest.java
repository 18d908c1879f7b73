package wold.gateway.api.item;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.expression.ExpressionCompiler;
import wold.expression.WritePrograms;
import wold.gateway.api.ApiContext;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.ConsumedCapacity;
import wold.gateway.api.parameter.Parameter;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.Json;
import wold.gateway.json.JsonReader;
import wold.item.Items;
import wold.item.ScalarList;
import wold.item.TableDefinition;
import wold.item.Value;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;

/** PutItem, UpdateItem and DeleteItem. */
public final class WriteItemRequest implements Runnable {
    private final Call call;
    private final Body body;

    record Body(ItemWrite write, ConsumedCapacity.Detail capacityDetail) {}

    /** After a match, the write's action has markers for values. Only its expressions and options are used. */
    record Syntax(WriteKind kind, Set<Parameter> allowed) implements RequestPatterns.Syntax<Body> {
        @Override
        public Body parseObject(ApiContext context) {
            return readBody(context, context.json());
        }

        @Override
        public RequestPatterns.@Nullable Statement<Body> compileStatement(
                ApiContext context, JsonReader json, ScalarList markers) {
            Body body = readBody(context, json);

            ItemWrite write = body.write();
            return write.createStatement(
                    context,
                    markers,
                    operation ->
                            new Body(new ItemWrite(write.schema(), write.action(), operation), body.capacityDetail()));
        }

        private Body readBody(ApiContext context, JsonReader json) {
            Parameters parameters = Parameters.readObject(json, allowed);
            return new Body(ItemWrite.compile(context, kind, parameters, 1), parameters.capacityDetail);
        }
    }

    public WriteItemRequest(Call call, WriteKind kind) {
        this.call = call;
        body = call.getContext().patterns().writesByKind().get(kind.ordinal()).readObject(call.getContext());
        if (!call.hasInvocationId()) {
            ItemWrite.checkWriteWithoutId(body.write().schema().getTable());
        }
    }

    @Override
    public void run() {
        Operation operation = body.write().operation();
        if (body.capacityDetail().isRequested()) {
            WritePrograms.requireOldItemSize(operation.program());
        }
        TableDefinition table = body.write().schema().getTable();
        call.getDatabase(List.of(table.history().restorePoint()))
                .writeItem(call.createRequestId(table, operation.key()), operation, this::handleResult);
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
        byte[] item = switch (body.write().action().getReturnValues()) {
            case NONE -> null;
            case ALL_OLD -> written.oldItem();
            case ALL_NEW -> written.newItem();
            case UPDATED_OLD -> selectUpdatedAttributes(written.oldItem());
            case UPDATED_NEW -> selectUpdatedAttributes(written.newItem());
        };
        byte[] attributes = item == null || Items.isEmpty(item) ? null : item;
        if (attributes == null && !body.capacityDetail().isRequested()) {
            call.sendResponse(Response.EMPTY_JSON);
            return;
        }
        call.respondWithObject(json -> {
            Json.writeItemMember(json, "Attributes", attributes);
            if (body.capacityDetail().isRequested()) {
                new ConsumedCapacity(body.capacityDetail())
                        .addUnits(body.write().schema(), written.writeUnits())
                        .writeObject(json);
            }
        });
    }

    /** Release 0.1.0 recorded the whole item. Only that has the partition key, which no update can change. */
    private byte @Nullable [] selectUpdatedAttributes(byte @Nullable [] recorded) {
        ItemWrite write = body.write();
        return recorded == null
                        || Value.wrap(recorded)
                                        .findMember(
                                                write.schema().getPartitionKey().name())
                                == null
                ? recorded
                : ExpressionCompiler.projectUpdatedAttributes(write.action(), recorded);
    }
}
