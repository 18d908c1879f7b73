package wold.gateway.api.admin;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.AccessDeniedException;
import wold.gateway.api.ApiError;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.RefusedChanges;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.gateway.signature.AccessKeys;
import wold.item.ValidationException;
import wold.metadata.AccessKey;
import wold.metadata.MapStatus;
import wold.metadata.rights.Right;
import wold.metadata.rights.Rights;

/** CreateAccessKey, ListAccessKeys and DeleteAccessKey. Only the response to the creation holds the secret. */
public final class AccessKeyRequests {
    private static final Logger AUDIT_LOG = LoggerFactory.getLogger("Audit");
    private static final int MAX_LIST_LENGTH = 100;
    private static final Rights CHANGING_RIGHTS =
            Rights.createFrom(Right.PUT, Right.UPDATE, Right.DELETE, Right.CONDITION_CHECK, Right.CANCEL_TRANSACTION);
    private static final Rights MANAGING_RIGHTS =
            Rights.createFrom(Right.MANAGE_TABLES, Right.MANAGE_KEYS, Right.MANAGE_CLUSTER);
    private static final Instant MAX_EXPIRY = Instant.parse("9999-12-31T23:59:59Z");

    private AccessKeyRequests() {}

    private static AccessKey readNewKey(Call call) {
        JsonReader request = call.getJson();
        long nowMillis = call.getContext().loop().clock().getWallMillis();
        Map<String, Boolean> flags = new HashMap<>();
        List<String> rightNames = null;
        List<String> tableNames = List.of();
        String keyName = "";
        long expiryMillis = 0;
        String id = AccessKeys.generateId();
        for (String name; (name = request.nextMember()) != null; ) {
            switch (name) {
                case "DataRights", "AdminRights", "ReadOnly" -> flags.put(name, request.readBoolean());
                case "Rights" -> rightNames = Parameters.readList(request, MAX_LIST_LENGTH, JsonReader::readString);
                case "TableNames" ->
                    tableNames = Parameters.readList(
                            request,
                            MAX_LIST_LENGTH,
                            json -> call.getContext().tables().resolveName(json.readString()));
                case "Name" -> keyName = request.readString();
                case "ExpiryTime" -> expiryMillis = parseExpiry(request.readString(), nowMillis);
                case "AccessKeyId" -> id = request.readString();
                default -> throw request.createUnsupportedError();
            }
        }
        if (rightNames != null && !flags.isEmpty()) {
            throw new ValidationException("Rights cannot be combined with DataRights, AdminRights or ReadOnly");
        }
        if (!keyName.matches("\\P{C}{0,128}")) {
            throw new ValidationException("Name must have at most 128 characters, and no control characters");
        }
        if (!id.matches("WOLD[0-9A-F]{16}")) {
            throw new ValidationException("AccessKeyId must be WOLD followed by 16 upper-case hexadecimal digits");
        }
        List<String> names = rightNames == null ? List.of(convertFlagsToGroup(flags)) : rightNames;
        try {
            return new AccessKey(
                    id,
                    AccessKeys.generateSecret(),
                    Rights.parseNames(names, Set.copyOf(tableNames)),
                    keyName,
                    nowMillis,
                    expiryMillis,
                    0);
        } catch (IllegalArgumentException exception) {
            throw new ValidationException(String.valueOf(exception.getMessage()));
        }
    }

    private static String convertFlagsToGroup(Map<String, Boolean> flags) {
        boolean dataRights = flags.getOrDefault("DataRights", true);
        boolean adminRights = flags.getOrDefault("AdminRights", false);
        boolean readOnly = flags.getOrDefault("ReadOnly", false);
        if (!dataRights && !adminRights && !readOnly) {
            throw new ValidationException("At least one of DataRights, AdminRights and ReadOnly must be true");
        }
        if (readOnly && adminRights) {
            throw new ValidationException("ReadOnly and AdminRights cannot both be true");
        }
        if (adminRights) {
            return dataRights ? "all" : "admin";
        }
        return readOnly ? "read" : "data";
    }

    private static long parseExpiry(String text, long nowMillis) {
        Instant expiry;
        try {
            expiry = Instant.parse(text);
        } catch (DateTimeParseException _) {
            throw new ValidationException("ExpiryTime must have the form 2027-01-31T00:00:00Z");
        }
        Instant now = Instant.ofEpochMilli(nowMillis);
        if (!expiry.isAfter(now) || expiry.isAfter(MAX_EXPIRY)) {
            throw new ValidationException(
                    "ExpiryTime=" + expiry + " must be between the current time " + now + " and " + MAX_EXPIRY);
        }
        return expiry.toEpochMilli();
    }

    public static Runnable prepareCreate(Call call) {
        AccessKey key = readNewKey(call);
        if (!call.getAccessKey().mayManageKey(key)) {
            throw new AccessDeniedException(
                    call.getAccessKey(), "create a key that exceeds its own rights, tables or expiry");
        }
        return () -> call.getCatalog().addAccessKey(key, status -> {
            // The audit line of the request truncates its body.
            AUDIT_LOG.info(
                    "key={} rights={} tables={} expiryMillis={} creation={}",
                    key.id(),
                    key.rights().listNames(),
                    key.rights().listSortedTableNames(),
                    key.expiryMillis(),
                    status);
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
                if (call.getAccessKey().mayManageKey(key)) {
                    writeKey(json.writeStartObject(), key).writeEndObject();
                }
            }
            json.writeEndArray();
        }));
    }

    public static Runnable prepareDelete(Call call) {
        String id = Parameters.readOnlyString(call.getJson(), "AccessKeyId");
        AccessKey caller = call.getAccessKey();
        if (caller.isUnlimitedAdmin()) {
            return () -> deleteKey(call, id);
        }
        return () -> call.refreshCatalog(() -> {
            AccessKey key = call.getContext().catalog().getAccessKey(id);
            if (key == null) {
                RefusedChanges.refuseChange(
                        call,
                        ApiError.RESOURCE_NOT_FOUND,
                        () -> call.fenceShards(() -> call.sendResponse(describeFailure(MapStatus.NOT_FOUND, id))),
                        _ -> call.fenceShards(() -> call.sendResponse(Response.EMPTY_JSON)));
            } else if (caller.mayManageKey(key)) {
                deleteKey(call, id);
            } else {
                call.sendResponse(
                        new AccessDeniedException(caller, "delete a key that exceeds its own rights, tables or expiry")
                                .toResponse());
            }
        });
    }

    private static void deleteKey(Call call, String id) {
        call.getCatalog().revokeAccessKey(id, status -> {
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
        Rights rights = key.rights();
        json.writeStringProperty("AccessKeyId", key.id());
        if (!key.name().isEmpty()) {
            json.writeStringProperty("Name", key.name());
        }
        writeStrings(json, "Rights", rights.listNames());
        writeStrings(json, "TableNames", rights.listSortedTableNames());
        writeTime(json, "CreationTime", key.creationMillis());
        writeTime(json, "ExpiryTime", key.expiryMillis());
        writeTime(json, "LastUseTime", key.lastUseMillis());
        boolean changesData = rights.hasAnyRightOf(CHANGING_RIGHTS);
        boolean manages = rights.hasAnyRightOf(MANAGING_RIGHTS);
        return json.writeBooleanProperty("DataRights", changesData)
                .writeBooleanProperty("AdminRights", manages)
                .writeBooleanProperty("ReadOnly", !changesData && !manages && !rights.hasRight(Right.BACKUP));
    }

    private static void writeStrings(JsonGenerator json, String name, List<String> values) {
        if (!values.isEmpty()) {
            json.writeArrayPropertyStart(name);
            values.forEach(json::writeString);
            json.writeEndArray();
        }
    }

    private static void writeTime(JsonGenerator json, String name, long wallMillis) {
        if (wallMillis != 0) {
            json.writeStringProperty(name, Instant.ofEpochMilli(wallMillis).toString());
        }
    }

    private static Response describeFailure(MapStatus status, String id) {
        return Failures.describeStatus(
                status, "Access key: " + id, "it is the last one with admin rights and no expiry");
    }
}
