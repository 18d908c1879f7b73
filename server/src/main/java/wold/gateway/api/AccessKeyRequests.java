package wold.gateway.api;

import tools.jackson.core.JsonGenerator;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.gateway.signature.AccessKeys;
import wold.item.ValidationException;
import wold.placement.map.AccessKey;
import wold.placement.map.MapStatus;

/** CreateAccessKey, ListAccessKeys and DeleteAccessKey. Only the response to the creation holds the secret. */
final class AccessKeyRequests {
    private AccessKeyRequests() {}

    static Runnable prepareCreate(Call call) {
        JsonReader request = call.getJson();
        boolean dataRights = true;
        boolean adminRights = false;
        boolean readOnly = false;
        for (String name; (name = request.nextMember()) != null; ) {
            switch (name) {
                case "DataRights" -> dataRights = request.readBoolean();
                case "AdminRights" -> adminRights = request.readBoolean();
                case "ReadOnly" -> readOnly = request.readBoolean();
                default -> throw request.createUnsupportedError();
            }
        }
        if (!dataRights && !adminRights) {
            throw new ValidationException("At least one of DataRights and AdminRights must be true");
        }
        if (readOnly && adminRights) {
            throw new ValidationException("ReadOnly and AdminRights cannot both be true");
        }
        AccessKey key =
                readOnly ? AccessKeys.generateReadOnlyKey() : AccessKeys.generateAccessKey(dataRights, adminRights);
        return () -> call.getContext().catalog().addAccessKey(key, status -> {
            if (status == MapStatus.OK) {
                call.respondWithObject(
                        json -> writeKey(json, key).writeStringProperty("SecretAccessKey", key.secret()));
            } else {
                call.sendResponse(describeFailure(status, key.id()));
            }
        });
    }

    static Runnable prepareList(Call call) {
        if (call.getJson().nextMember() != null) {
            throw call.getJson().createUnsupportedError();
        }
        return () -> call.refreshCatalog(() -> call.respondWithObject(json -> {
            json.writeArrayPropertyStart("AccessKeys");
            for (AccessKey key : call.getContext().catalog().getAccessKeys()) {
                writeKey(json.writeStartObject(), key).writeEndObject();
            }
            json.writeEndArray();
        }));
    }

    static Runnable prepareDelete(Call call) {
        String id = Parameters.readOnlyString(call.getJson(), "AccessKeyId");
        return () -> call.getContext()
                .catalog()
                .revokeAccessKey(
                        id,
                        status -> call.sendResponse(
                                status == MapStatus.OK ? Response.EMPTY_JSON : describeFailure(status, id)));
    }

    private static JsonGenerator writeKey(JsonGenerator json, AccessKey key) {
        return json.writeStringProperty("AccessKeyId", key.id())
                .writeBooleanProperty("DataRights", key.dataRights())
                .writeBooleanProperty("AdminRights", key.adminRights())
                .writeBooleanProperty("ReadOnly", key.readOnly());
    }

    private static Response describeFailure(MapStatus status, String id) {
        return Failures.describeStatus(status, "Access key: " + id, "it is the last one with admin rights");
    }
}
