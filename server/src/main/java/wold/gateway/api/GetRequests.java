package wold.gateway.api;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.expression.ReadPlan;
import wold.gateway.http.Response;
import wold.gateway.json.Json;
import wold.gateway.json.JsonReader;
import wold.item.Items;
import wold.item.KeySchema;
import wold.item.KeySchemaException;
import wold.item.ScalarList;
import wold.transaction.protocol.Result;

/** GetItem and TransactGetItems. */
final class GetRequests {
    private static final Set<Parameter> ACTION_PARAMETERS =
            EnumSet.of(Parameter.TABLE_NAME, Parameter.KEY, Parameter.PROJECTION, Parameter.NAMES);
    private static final Set<Parameter> REQUEST_PARAMETERS = EnumSet.of(
            Parameter.TABLE_NAME,
            Parameter.KEY,
            Parameter.PROJECTION,
            Parameter.NAMES,
            Parameter.CONSISTENT_READ,
            Parameter.RETURN_CAPACITY);

    record ItemRead(ItemReference item, ReadPlan plan) {
        byte @Nullable [] projectItem(byte @Nullable [] storedItem) {
            return storedItem == null ? null : plan.projectItem(storedItem);
        }
    }

    /** Reads the body of GetItem for {@link RequestPatterns}. */
    record Syntax() implements RequestPatterns.Syntax<ItemRead> {
        @Override
        public ItemRead parseObject(ApiContext context) {
            return compileRead(context, Parameters.readObject(context.json(), REQUEST_PARAMETERS));
        }

        @Override
        public RequestPatterns.Statement<ItemRead> compileStatement(
                ApiContext context, JsonReader json, ScalarList markers) {
            Parameters parameters = Parameters.readObject(json, REQUEST_PARAMETERS);
            ItemRead read = compileRead(context, parameters);
            KeySchema schema = read.item().schema();
            ReadPlan plan = read.plan();
            return new RequestPatterns.Statement<>(
                    schema,
                    Parameters.require(parameters.key, "Key"),
                    (key, _) -> new ItemRead(new ItemReference(schema, key), plan));
        }
    }

    private GetRequests() {}

    static Runnable prepareGetItem(Call call) {
        ItemRead read = call.getContext().patterns().gets().readObject(call.getContext());
        return () -> call.getContext().database().readItems(List.of(read.item().key()), false, result -> {
            if (result instanceof Result.Items found) {
                call.respondWithObject(json -> Json.writeItemMember(
                        json, "Item", read.projectItem(found.items().getFirst())));
            } else {
                call.handleFailure(result);
            }
        });
    }

    static Runnable prepareTransactGet(Call call) {
        List<Parameters> actions = readActions(call.getJson());
        List<ItemRead> reads = new ArrayList<>(actions.size());
        for (Parameters action : actions) {
            try {
                reads.add(compileRead(call.getContext(), action));
            } catch (KeySchemaException e) {
                Response response = Cancellations.describeInvalidKey(
                        actions.size(), reads.size(), Tables.parseName(action.tableName), e.getMessage());
                return () -> call.sendResponse(response);
            }
        }
        Parameters.requireDistinctKeys(reads, read -> read.item().key(), TransactWriteRequest.DUPLICATE_KEY);
        List<byte[]> keys = reads.stream().map(read -> read.item().key()).toList();
        return () -> call.getContext().database().readItems(keys, false, result -> {
            if (result instanceof Result.Items found) {
                call.respondWithObject(json -> writeResponses(json, reads, found));
            } else if (result instanceof Result.Cancelled cancelled && !Call.isTableDeleted(result)) {
                call.sendResponse(Cancellations.describeTransaction(
                        cancelled, reads.stream().map(ItemRead::item).toList()));
            } else {
                call.handleFailure(result);
            }
        });
    }

    private static List<Parameters> readActions(JsonReader json) {
        List<Parameters> actions = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("TransactItems")) {
                actions = Parameters.readList(json, name, Parameters.MAX_KEY_COUNT, GetRequests::readAction);
            } else {
                Parameters.readOption(json, name, Parameters.READ_OPTIONS);
            }
        }
        return Parameters.require(actions, "TransactItems");
    }

    private static Parameters readAction(JsonReader json) {
        return Parameters.readUnion(json, "Get", name -> {
            if (!name.equals("Get")) {
                throw json.createUnsupportedError();
            }
            return Parameters.readObject(json, ACTION_PARAMETERS);
        });
    }

    private static ItemRead compileRead(ApiContext context, Parameters parameters) {
        byte[] attributes = Parameters.require(parameters.key, "Key");
        KeySchema schema = context.tables().resolveTable(parameters.tableName);
        ReadPlan plan = context.compiler().compileRead(schema, parameters.getReadExpressions());
        return new ItemRead(new ItemReference(schema, schema.encodeKey(attributes)), plan);
    }

    private static void writeResponses(JsonGenerator json, List<ItemRead> reads, Result.Items found) {
        json.writeArrayPropertyStart("Responses");
        for (int index = 0; index < reads.size(); index++) {
            byte[] item = reads.get(index).projectItem(found.items().get(index));
            json.writeStartObject();
            Json.writeItemMember(json, "Item", item == null || Items.isEmpty(item) ? null : item);
            json.writeEndObject();
        }
        json.writeEndArray();
    }
}
