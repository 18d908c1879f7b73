package wold.gateway.api.table;

import java.math.BigDecimal;
import java.util.UUID;
import wold.catalog.RetentionTimer;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.metadata.DeletedTables;
import wold.metadata.MapStatus;

/** ListDeletedTables, UndeleteTable and PurgeTable. */
public final class DeletedTableRequests {
    private DeletedTableRequests() {}

    public static Runnable prepareList(Call call) {
        if (call.getJson().nextMember() != null) {
            throw call.getJson().createUnsupportedError();
        }
        return () -> call.refreshCatalog(() -> call.respondWithObject(json -> {
            json.writeArrayPropertyStart("DeletedTables");
            for (DeletedTables.Entry entry :
                    call.getContext().catalog().getDeletedTables().listRetained()) {
                if (!call.getAccessKey().rights().coversTable(entry.table().name())) {
                    continue;
                }
                json.writeStartObject()
                        .writeStringProperty("TableName", entry.table().name())
                        .writeStringProperty(
                                "TableId", entry.table().computeUuid().toString())
                        .writeNumberProperty(
                                "CreationDateTime",
                                BigDecimal.valueOf(entry.table().creationMillis(), 3))
                        .writeNumberProperty("DeletionDateTime", BigDecimal.valueOf(entry.deletionWallMillis(), 3))
                        .writeNumberProperty(
                                "RemainingMinutes",
                                Math.max(0, entry.remainingMinutes() - RetentionTimer.MARGIN_MINUTES));
                KeyDefinitions.writeRoles(json, entry.table().listKeys(), 1);
                KeyDefinitions.writeTypes(json, entry.table());
                json.writeEndObject();
            }
            json.writeEndArray();
        }));
    }

    public static Runnable prepareUndelete(Call call) {
        TableTarget target = TableTarget.readRequest(call);
        UUID tableId = Parameters.require(target.tableId(), "TableId");
        return () -> call.getCatalog()
                .undeleteTable(target.name(), tableId, status -> respondWithStatus(call, target, status));
    }

    public static Runnable preparePurge(Call call) {
        TableTarget target = TableTarget.readRequest(call);
        UUID tableId = Parameters.require(target.tableId(), "TableId");
        return () ->
                call.getCatalog().purgeTable(target.name(), tableId, status -> respondWithStatus(call, target, status));
    }

    private static void respondWithStatus(Call call, TableTarget target, MapStatus status) {
        String subject =
                status == MapStatus.NOT_FOUND ? "Deleted " + target.formatSubject() : "Table: " + target.name();
        call.sendResponse(status == MapStatus.OK ? Response.EMPTY_JSON : Failures.describeStatus(status, subject, ""));
    }
}
