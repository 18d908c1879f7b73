package wold.gateway.api;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import tools.jackson.core.JsonGenerator;
import wold.expression.ReadPlan;
import wold.gateway.json.Json;
import wold.gateway.json.JsonReader;
import wold.item.KeySchema;
import wold.item.ValidationException;
import wold.transaction.protocol.Result;

/** BatchGetItem. The items of one response are one atomic read; the other keys come back as unprocessed. */
final class BatchGetRequest implements Runnable {
    private static final int MAX_RESPONSE_ITEM_BYTES = 16 << 20;
    private static final Set<Parameter> TABLE_PARAMETERS =
            EnumSet.of(Parameter.KEYS, Parameter.PROJECTION, Parameter.NAMES, Parameter.CONSISTENT_READ);

    private final Call call;
    private final Map<String, TableRead> readsByTable = new LinkedHashMap<>();
    private final List<byte[]> keys = new ArrayList<>();

    /** The part of {@link #keys} from {@code firstIndex} on that belongs to one table. */
    private record TableRead(Parameters parameters, ReadPlan plan, List<byte[]> keyAttributes, int firstIndex) {
        int getEndIndex() {
            return firstIndex + keyAttributes.size();
        }
    }

    BatchGetRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals("RequestItems")) {
                json.beginObject();
                for (String tableName; (tableName = json.nextMember()) != null; ) {
                    addTable(tableName, Parameters.readObject(json, TABLE_PARAMETERS));
                }
            } else {
                Parameters.readOption(json, name, Parameters.READ_OPTIONS);
            }
        }
        if (keys.isEmpty()) {
            throw new ValidationException("RequestItems must have at least one table");
        }
        Parameters.requireDistinctKeys(keys, Function.identity(), BatchWriteRequest.DUPLICATE_KEY);
    }

    private void addTable(String tableName, Parameters parameters) {
        List<byte[]> keyAttributes = Parameters.require(parameters.keys, "Keys");
        if (keys.size() + keyAttributes.size() > Parameters.MAX_KEY_COUNT) {
            throw new ValidationException(
                    "Too many items requested for the BatchGetItem call: the limit is " + Parameters.MAX_KEY_COUNT);
        }
        KeySchema schema = call.getContext().tables().resolveTable(tableName);
        ReadPlan plan = call.getContext().compiler().compileRead(schema, parameters.getReadExpressions());
        if (readsByTable.put(tableName, new TableRead(parameters, plan, keyAttributes, keys.size())) != null) {
            throw new ValidationException("RequestItems names the table " + tableName + " twice");
        }
        keyAttributes.forEach(attributes -> keys.add(schema.encodeKey(attributes)));
    }

    @Override
    public void run() {
        call.getContext().database().readItems(keys, true, result -> {
            if (result instanceof Result.Items found) {
                call.respondWithObject(json -> writeUnprocessed(json, writeResponses(json, found)));
            } else {
                call.handleFailure(result);
            }
        });
    }

    /** Returns the indexes of the keys that the response does not cover. */
    private BitSet writeResponses(JsonGenerator json, Result.Items found) {
        BitSet unprocessed = (BitSet) found.unread().clone();
        int itemBytes = 0;
        json.writeObjectPropertyStart("Responses");
        for (Map.Entry<String, TableRead> entry : readsByTable.entrySet()) {
            TableRead read = entry.getValue();
            json.writeArrayPropertyStart(entry.getKey());
            for (int index = read.firstIndex(); index < read.getEndIndex(); index++) {
                byte[] storedItem = found.items().get(index);
                if (storedItem != null) {
                    byte[] item = read.plan().projectItem(storedItem);
                    itemBytes += item.length;
                    if (itemBytes > MAX_RESPONSE_ITEM_BYTES) {
                        unprocessed.set(index);
                    } else {
                        Json.writeItem(json, item);
                    }
                }
            }
            json.writeEndArray();
        }
        json.writeEndObject();
        return unprocessed;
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
            if (parameters.projection != null) {
                json.writeStringProperty(Parameter.PROJECTION.getMemberName(), parameters.projection);
            }
            if (parameters.names != null) {
                Json.writeStringMap(json.writeName(Parameter.NAMES.getMemberName()), parameters.names);
            }
            if (parameters.consistentRead) {
                json.writeBooleanProperty(Parameter.CONSISTENT_READ.getMemberName(), true);
            }
            json.writeEndObject();
        });
        json.writeEndObject();
    }
}
