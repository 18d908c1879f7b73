package wold.gateway.api.item;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.expression.ReadPlan;
import wold.gateway.api.ApiContext;
import wold.gateway.api.Call;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.ConsumedCapacity;
import wold.gateway.api.parameter.Parameter;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.Json;
import wold.gateway.json.JsonReader;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.KeySchemaException;
import wold.item.ScalarList;
import wold.transaction.protocol.Result;

/** GetItem and TransactGetItems. */
public final class GetRequests {
    private static final Set<Parameter> ACTION_PARAMETERS =
            EnumSet.of(Parameter.TABLE_NAME, Parameter.KEY, Parameter.PROJECTION, Parameter.NAMES);
    private static final Set<Parameter> REQUEST_PARAMETERS = EnumSet.of(
            Parameter.TABLE_NAME,
            Parameter.KEY,
            Parameter.PROJECTION,
            Parameter.NAMES,
            Parameter.CONSISTENT_READ,
            Parameter.RETURN_CAPACITY,
            Parameter.ATTRIBUTES_TO_GET);

    /** After a match of a pattern, the key in {@code parameters} has markers for values. */
    record ItemRead(ItemReference item, ReadPlan plan, Parameters parameters) {
        byte @Nullable [] projectItem(byte @Nullable [] storedItem) {
            return storedItem == null ? null : plan.projectItem(storedItem);
        }
    }

    /** Reads the body of GetItem for {@link RequestPatterns}. */
    record Syntax() implements RequestPatterns.Syntax<ItemRead> {
        @Override
        public ItemRead parseObject(ApiContext context) {
            return compileRead(context, Parameters.readRequest(context.json(), context.tables(), REQUEST_PARAMETERS));
        }

        @Override
        public RequestPatterns.Statement<ItemRead> compileStatement(
                ApiContext context, JsonReader json, ScalarList markers) {
            Parameters parameters = Parameters.readRequest(json, context.tables(), REQUEST_PARAMETERS);
            ItemRead read = compileRead(context, parameters);
            KeySchema schema = read.item().schema();
            ReadPlan plan = read.plan();
            return new RequestPatterns.Statement<>(
                    schema,
                    Parameters.require(parameters.key, "Key"),
                    (key, _) -> new ItemRead(new ItemReference(schema, key), plan, parameters));
        }
    }

    private GetRequests() {}

    public static Runnable prepareGetItem(Call call) {
        ItemRead read = call.getContext().patterns().gets().readObject(call.getContext());
        return () -> call.getDatabase().readItems(List.of(read.item().key()), false, result -> {
            if (result instanceof Result.Items found) {
                call.respondWithObject(
                        json -> writeResponse(json, read, found.items().getFirst()));
            } else {
                call.handleFailure(result);
            }
        });
    }

    private static void writeResponse(JsonGenerator json, ItemRead read, byte @Nullable [] storedItem) {
        Json.writeItemMember(json, "Item", read.projectItem(storedItem));
        Parameters parameters = read.parameters();
        if (parameters.capacityDetail.isRequested()) {
            new ConsumedCapacity(parameters.capacityDetail)
                    .addRequestedName(parameters.tableName)
                    .addItemRead(read.item().schema(), storedItem, parameters.consistentRead)
                    .writeObject(json);
        }
    }

    public static Runnable prepareTransactGet(Call call) {
        JsonReader json = call.getJson();
        List<Parameters> actions = null;
        ConsumedCapacity.Detail capacityDetail = ConsumedCapacity.Detail.NONE;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TransactItems" ->
                    actions = Parameters.readList(
                            json,
                            Parameters.MAX_KEY_COUNT,
                            _ -> readAction(json, call.getContext().tables()));
                case "ReturnConsumedCapacity" -> capacityDetail = Parameters.readCapacityDetail(json);
                default -> throw json.createUnsupportedError();
            }
        }
        json.requireValidMembers();
        return createTransactGetTask(call, Parameters.require(actions, "TransactItems"), capacityDetail);
    }

    private static Runnable createTransactGetTask(
            Call call, List<Parameters> actions, ConsumedCapacity.Detail capacityDetail) {
        call.getContext().tables().checkTablesTogether(actions.stream().map(action -> action.tableName));
        List<ItemRead> reads = new ArrayList<>(actions.size());
        for (Parameters action : actions) {
            try {
                reads.add(compileRead(call.getContext(), action));
            } catch (KeySchemaException e) {
                Response response = Cancellations.describeInvalidKey(
                        actions.size(),
                        reads.size(),
                        call.getContext().tables().resolveName(action.tableName),
                        e.getMessage());
                return () -> call.handleCatalogError(response);
            }
        }
        Parameters.requireDistinctKeys(reads, read -> read.item().key(), TransactWriteRequest.DUPLICATE_KEY);
        List<byte[]> keys = reads.stream().map(read -> read.item().key()).toList();
        return () -> call.getDatabase().readItems(keys, false, result -> {
            if (result instanceof Result.Items found) {
                call.respondWithObject(json -> writeResponses(json, reads, found, capacityDetail));
            } else if (result instanceof Result.Cancelled cancelled && !Call.isTableDeleted(result)) {
                call.sendResponse(Cancellations.describeRead(
                        cancelled,
                        reads.stream().map(read -> read.item().getName()).toList()));
            } else {
                call.handleFailure(result);
            }
        });
    }

    private static Parameters readAction(JsonReader json, Tables tables) {
        return Parameters.readUnion(json, "TransactItems can only contain Get", name -> {
            if (!name.equals("Get")) {
                throw json.createUnsupportedError();
            }
            return Parameters.readAction(json, tables, ACTION_PARAMETERS);
        });
    }

    private static ItemRead compileRead(ApiContext context, Parameters parameters) {
        byte[] attributes = Parameters.require(parameters.requireValidValues().key, "Key");
        KeySchema schema = parameters.resolveReadTable(context);
        ReadPlan plan = context.compiler().compileRead(schema, parameters.getReadExpressions());
        return new ItemRead(new ItemReference(schema, schema.encodeKey(attributes)), plan, parameters);
    }

    private static void writeResponses(
            JsonGenerator json, List<ItemRead> reads, Result.Items found, ConsumedCapacity.Detail capacityDetail) {
        json.writeArrayPropertyStart("Responses");
        for (int index = 0; index < reads.size(); index++) {
            byte[] item = reads.get(index).projectItem(found.items().get(index));
            json.writeStartObject();
            Json.writeItemMember(json, "Item", item == null || Items.isEmpty(item) ? null : item);
            json.writeEndObject();
        }
        json.writeEndArray();
        if (capacityDetail.isRequested()) {
            var capacity = ConsumedCapacity.createForReadTransaction(capacityDetail);
            for (int index = 0; index < reads.size(); index++) {
                capacity.addRequestedName(reads.get(index).parameters().tableName)
                        .addItemRead(
                                reads.get(index).item().schema(), found.items().get(index), true);
            }
            capacity.writeArray(json);
        }
    }
}
