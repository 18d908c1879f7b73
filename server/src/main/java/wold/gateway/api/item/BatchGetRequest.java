package wold.gateway.api.item;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import tools.jackson.core.JsonGenerator;
import wold.expression.ReadPlan;
import wold.gateway.api.Call;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.ConsumedCapacity;
import wold.gateway.api.parameter.Parameter;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.Json;
import wold.gateway.json.JsonReader;
import wold.item.KeySchema;
import wold.item.ValidationException;
import wold.transaction.protocol.Result;

/** BatchGetItem. The items of one response are one atomic read; the other keys come back as unprocessed. */
public final class BatchGetRequest implements Runnable {

    private static final Set<Parameter> TABLE_PARAMETERS = EnumSet.of(
            Parameter.KEYS,
            Parameter.PROJECTION,
            Parameter.NAMES,
            Parameter.CONSISTENT_READ,
            Parameter.ATTRIBUTES_TO_GET);

    private final Call call;
    private final Map<String, TableRead> readsByTable = new LinkedHashMap<>();
    private final List<byte[]> keys = new ArrayList<>();
    private ConsumedCapacity.Detail capacityDetail = ConsumedCapacity.Detail.NONE;

    /** The part of {@link #keys} from {@code firstIndex} on that belongs to one table. */
    private record TableRead(
            KeySchema schema, Parameters parameters, ReadPlan plan, List<byte[]> keyAttributes, int firstIndex) {
        int getEndIndex() {
            return firstIndex + keyAttributes.size();
        }
    }

    public BatchGetRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        Tables tables = call.getContext().tables();
        var requestItems = new RequestItems<Parameters>("BatchGetItem", Parameters.MAX_KEY_COUNT);
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("RequestItems")) {
                requestItems.readMember(
                        json,
                        tables,
                        () -> Parameters.readAction(json, tables, TABLE_PARAMETERS),
                        parameters -> parameters.keys == null ? 0 : parameters.keys.size());
            } else if (name.equals("ReturnConsumedCapacity")) {
                capacityDetail = Parameters.readCapacityDetail(json);
            } else {
                throw json.createUnsupportedError();
            }
        }
        List<Map.Entry<String, Parameters>> entries = requestItems.requireEntries(json, tables);
        for (Map.Entry<String, Parameters> entry : entries) {
            Parameters parameters = entry.getValue().requireValidValues();
            Parameters.requireDistinctKeys(
                    Parameters.require(parameters.keys, "Keys"), Function.identity(), BatchWriteRequest.DUPLICATE_KEY);
            call.getContext().compiler().checkRead(parameters.getReadExpressions());
        }
        requestItems.checkItemCount();
        entries.forEach(entry -> addTable(entry.getKey(), entry.getValue()));
        Parameters.requireDistinctKeys(keys, Function.identity(), BatchWriteRequest.DUPLICATE_KEY);
    }

    private void addTable(String tableName, Parameters parameters) {
        List<byte[]> keyAttributes = Parameters.require(parameters.keys, "Keys");

        KeySchema schema = call.getContext().tables().resolveTable(tableName);
        ReadPlan plan = call.getContext().compiler().compileRead(schema, parameters.getReadExpressions());
        if (readsByTable.put(tableName, new TableRead(schema, parameters, plan, keyAttributes, keys.size())) != null) {
            throw new ValidationException("RequestItems names the table " + tableName + " twice");
        }
        keyAttributes.forEach(attributes -> keys.add(schema.encodeKey(attributes)));
    }

    @Override
    public void run() {
        call.getDatabase().readItems(keys, true, result -> {
            if (result instanceof Result.Items found) {
                call.respondWithObject(json -> {
                    writeResponses(json, found);
                    writeUnprocessed(json, found.unread());
                    if (capacityDetail.isRequested()) {
                        writeCapacity(json, found);
                    }
                });
            } else {
                call.handleFailure(result);
            }
        });
    }

    private void writeResponses(JsonGenerator json, Result.Items found) {
        json.writeObjectPropertyStart("Responses");
        for (Map.Entry<String, TableRead> entry : readsByTable.entrySet()) {
            TableRead read = entry.getValue();
            UnaryOperator<byte[]> projector = read.plan().createProjector();
            json.writeArrayPropertyStart(entry.getKey());
            for (int index = read.firstIndex(); index < read.getEndIndex(); index++) {
                byte[] storedItem = found.items().get(index);
                if (storedItem != null) {
                    Json.writeItem(json, projector.apply(storedItem));
                }
            }
            json.writeEndArray();
        }
        json.writeEndObject();
    }

    private void writeCapacity(JsonGenerator json, Result.Items found) {
        var capacity = new ConsumedCapacity(capacityDetail);
        readsByTable.keySet().forEach(capacity::addRequestedName);
        for (TableRead read : readsByTable.values()) {
            for (int index = read.firstIndex(); index < read.getEndIndex(); index++) {
                if (!found.unread().get(index)) {
                    capacity.addItemRead(read.schema(), found.items().get(index), read.parameters().consistentRead);
                }
            }
        }
        capacity.writeArray(json);
    }

    private static void writeProjection(JsonGenerator json, Parameters parameters) {
        if (parameters.attributesToGet != null) {
            Json.writeStrings(json.writeName(Parameter.ATTRIBUTES_TO_GET.getMemberName()), parameters.attributesToGet);
            return;
        }
        if (parameters.projection != null) {
            json.writeStringProperty(Parameter.PROJECTION.getMemberName(), parameters.projection);
        }
        if (parameters.names != null) {
            Json.writeStrings(json.writeName(Parameter.NAMES.getMemberName()), parameters.names);
        }
    }

    private void writeUnprocessed(JsonGenerator json, BitSet unprocessed) {
        json.writeObjectPropertyStart("UnprocessedKeys");
        readsByTable.forEach((tableName, read) -> {
            BitSet indexes = unprocessed.get(read.firstIndex(), read.getEndIndex());
            if (indexes.isEmpty()) {
                return;
            }
            json.writeObjectPropertyStart(tableName).writeArrayPropertyStart("Keys");
            indexes.stream()
                    .forEach(index -> Json.writeItem(json, read.keyAttributes().get(index)));
            json.writeEndArray();
            Parameters parameters = read.parameters();
            writeProjection(json, parameters);
            if (parameters.consistentRead) {
                json.writeBooleanProperty(Parameter.CONSISTENT_READ.getMemberName(), true);
            }
            json.writeEndObject();
        });
        json.writeEndObject();
    }
}
