package wold.gateway.api.admin;

import tools.jackson.core.JsonGenerator;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.gateway.signature.AccessKeys;
import wold.item.ValidationException;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;

/** CreateAccessKey, ListAccessKeys and DeleteAccessKey. Only the response to the creation holds the secret. */
public final class AccessKeyRequests {
    private AccessKeyRequests() {}

    public static Runnable prepareCreate(Call call) {
        JsonReader request = call.getJson();
        boolean dataRights = true;
        boolean adminRights = false;
        boolean readOnly = false;
        String id = AccessKeys.generateId();
        for (String name; (name = request.nextMember()) != null; ) {
            switch (name) {
                case "DataRights" -> dataRights = request.readBoolean();
                case "AdminRights" -> adminRights = request.readBoolean();
                case "AccessKeyId" -> id = request.readString();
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
        if (!id.matches("WOLD[0-9A-F]{16}")) {
            throw new ValidationException("AccessKeyId must be WOLD followed by 16 upper-case hexadecimal digits");
        }
        var key = new AccessKey(id, AccessKeys.generateSecret(), dataRights, adminRights, readOnly);
        return () -> call.getCatalog().addAccessKey(key, status -> {
            if (status == MapStatus.OK) {
                call.respondWithObject(
                        json -> writeKey(json, key).writeStringProperty("SecretAccessKey", key.secret()));
            } else {
                call.sendResponse(describeFailure(status, key.id()));
            }
        });
    }

    public static Runnable prepareList(Call call) {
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

    public static Runnable prepareDelete(Call call) {
        String id = Parameters.readOnlyString(call.getJson(), "AccessKeyId");
        return () -> call.getCatalog().revokeAccessKey(id, status -> {
            Response response = status == MapStatus.OK ? Response.EMPTY_JSON : describeFailure(status, id);
            // An earlier request may have deleted the key and then failed.
            if (status == MapStatus.OK || status == MapStatus.NOT_FOUND) {
                call.fenceShards(() -> call.sendResponse(response));
            } else {
                call.sendResponse(response);
            }
        });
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
