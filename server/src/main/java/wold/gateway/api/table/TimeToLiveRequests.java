package wold.gateway.api.table;

import java.util.Objects;
import wold.gateway.api.ApiError;
import wold.gateway.api.Call;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.metadata.TableUpdate;

/** UpdateTimeToLive and DescribeTimeToLive. A change takes effect at once, and repeating it succeeds. */
public final class TimeToLiveRequests {
    private static final String SPECIFICATION = "TimeToLiveSpecification";

    private TimeToLiveRequests() {}

    public static Runnable prepareDescribe(Call call) {
        String name = TableRequests.readTableName(call);
        return () -> TableRequests.readTable(
                call,
                name,
                table -> call.respondWithObject(json -> {
                    String attributeName = table.timeToLiveAttribute();
                    json.writeObjectPropertyStart("TimeToLiveDescription")
                            .writeStringProperty("TimeToLiveStatus", attributeName == null ? "DISABLED" : "ENABLED");
                    if (attributeName != null) {
                        json.writeStringProperty("AttributeName", attributeName);
                    }
                    json.writeEndObject();
                }));
    }

    public static Runnable prepareUpdate(Call call) {
        JsonReader json = call.getJson();
        var specification = new TableUpdate.TimeToLive[1];
        TableTarget target = TableTarget.readRequest(call, name -> {
            if (!name.equals(SPECIFICATION)) {
                throw json.createUnsupportedError();
            }
            specification[0] = readSpecification(json);
        });
        return createUpdateTask(call, target, Parameters.require(specification[0], SPECIFICATION));
    }

    private static TableUpdate.TimeToLive readSpecification(JsonReader json) {
        json.beginObject();
        Boolean enabled = null;
        String attributeName = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "Enabled" -> enabled = json.readBoolean();
                case "AttributeName" -> attributeName = CreateTableRequest.readAttributeName(json);
                default -> throw json.createUnsupportedError();
            }
        }
        if (attributeName == null) {
            json.addMissingMember(SPECIFICATION + ".attributeName");
        }
        if (enabled == null) {
            json.addMissingMember(SPECIFICATION + ".enabled");
        }
        return new TableUpdate.TimeToLive(Boolean.TRUE.equals(enabled), Objects.requireNonNullElse(attributeName, ""));
    }

    private static Runnable createUpdateTask(Call call, TableTarget target, TableUpdate.TimeToLive specification) {

        return () -> TableRequests.updateTable(call, target, specification, table -> {
            Runnable respond = () -> respondToUpdate(call, table, specification);
            if (specification.enabled()) {
                respond.run();
            } else {
                call.fenceShards(respond);
            }
        });
    }

    private static void respondToUpdate(Call call, TableDefinition table, TableUpdate.TimeToLive specification) {
        if (!specification.appliesTo(table)) {
            call.sendResponse(ApiError.VALIDATION.toResponse(
                    "TimeToLive is active on a different AttributeName: current AttributeName is "
                            + table.timeToLiveAttribute()));
            return;
        }
        call.respondWithObject(json -> json.writeObjectPropertyStart(SPECIFICATION)
                .writeBooleanProperty("Enabled", specification.enabled())
                .writeStringProperty("AttributeName", specification.attributeName())
                .writeEndObject());
    }
}
