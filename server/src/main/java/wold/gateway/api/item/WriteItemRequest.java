package wold.gateway.api.item;

import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.expression.Dialect;
import wold.expression.ExpressionCompiler;
import wold.expression.WritePrograms;
import wold.gateway.api.ApiContext;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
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
import wold.item.ValidationException;
import wold.item.Value;
import wold.transaction.client.Database;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Result;
import wold.transaction.protocol.WriteId;

/** PutItem, UpdateItem and DeleteItem. */
public final class WriteItemRequest implements Runnable {
    private final Call call;
    private final Body body;
    private @Nullable ItemCollections collections;

    /** With a {@code rejection}, only an earlier release accepts the write, and it can only be replayed. */
    record Body(
            ItemWrite write,
            @Nullable String requestedName,
            ConsumedCapacity.Detail capacityDetail,
            boolean returnsMetrics,
            @Nullable Response rejection) {}

    /** After a match, the write's action has markers for values. Only its expressions and options are used. */
    record Syntax(WriteKind kind, Set<Parameter> allowed, List<String> memberOrder)
            implements RequestPatterns.Syntax<Body> {
        Syntax(WriteKind kind) {
            this(kind, kind.listRequestParameters(), kind.listMemberOrder());
        }

        @Override
        public Body parseObject(ApiContext context) {
            return readBody(context, context.json());
        }

        @Override
        public RequestPatterns.@Nullable Statement<Body> compileStatement(
                ApiContext context, JsonReader json, ScalarList markers) {
            Body body = readBody(context, json);
            if (body.rejection() != null) {
                return null;
            }

            ItemWrite write = body.write();
            return write.createStatement(
                    context,
                    markers,
                    operation -> new Body(
                            new ItemWrite(write.schema(), write.action(), operation),
                            body.requestedName(),
                            body.capacityDetail(),
                            body.returnsMetrics(),
                            null));
        }

        private Body readBody(ApiContext context, JsonReader json) {
            Parameters parameters = Parameters.readRequest(json, context.tables(), allowed, memberOrder);
            try {
                return new Body(
                        ItemWrite.compile(context, kind, parameters, 1),
                        parameters.tableName,
                        parameters.capacityDetail,
                        parameters.returnsMetrics,
                        null);
            } catch (ValidationException e) {
                ValidationException invalid = formatError(context, parameters, e);
                parameters.dialect = Dialect.LENIENT;
                try {
                    return new Body(
                            ItemWrite.compile(context, kind, parameters, 1),
                            parameters.tableName,
                            parameters.capacityDetail,
                            parameters.returnsMetrics,
                            ApiError.VALIDATION.toResponse(invalid.getMessage()));
                } catch (ApiException | ValidationException _) {
                    throw invalid;
                }
            }
        }

        private ValidationException formatError(ApiContext context, Parameters parameters, ValidationException error) {
            try {
                context.compiler().compileWrite(null, ItemWrite.createAction(context, kind, parameters, 1));
                return error;
            } catch (ValidationException tableIndependentError) {
                return parameters.formatWriteError(tableIndependentError);
            }
        }
    }

    public WriteItemRequest(Call call, WriteKind kind) {
        this.call = call;
        body = call.getContext().patterns().writesByKind().get(kind.ordinal()).readObject(call.getContext());
        WriteRights.authorizeProgram(call, body.write().operation().program());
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
        if (body.returnsMetrics()) {
            collections = new ItemCollections(call);
            collections.measureCollection(
                    body.write().schema(), body.write().schema().getTable().name(), operation.key());
        }
        TableDefinition table = body.write().schema().getTable();
        Database database = call.getDatabase(List.of(table.history().restorePoint()));
        WriteId requestId = call.createRequestId(table, operation.key());
        if (body.rejection() == null) {
            database.writeItem(requestId, operation, this::handleResult);
        } else if (requestId == null) {
            call.sendResponse(body.rejection());
        } else {
            database.lookUpWrite(requestId, operation, this::handleResult);
        }
    }

    private void handleResult(Result result) {
        if (result instanceof Result.Written written) {
            ItemCollections.awaitSizes(collections, () -> respondWithAttributes(written));
        } else if (result instanceof Result.Absent && body.rejection() != null) {
            call.sendResponse(body.rejection());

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
        if (attributes == null && collections == null && !body.capacityDetail().isRequested()) {
            call.sendResponse(Response.EMPTY_JSON);
            return;
        }
        call.respondWithObject(json -> {
            Json.writeItemMember(json, "Attributes", attributes);
            if (collections != null) {
                collections.writeObject(json);
            }
            if (body.capacityDetail().isRequested()) {
                new ConsumedCapacity(body.capacityDetail())
                        .addRequestedName(body.requestedName())
                        .addUnits(body.write().schema(), written.writeUnits())
                        .addIndexWrites(body.write().schema().getTable(), written.indexUnits())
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
