package wold.gateway.api.table;

import wold.gateway.api.ApiError;
import wold.gateway.api.Call;

/** DescribeContinuousBackups, which provisioning tools call for every table. No table has continuous backups. */
public final class ContinuousBackupsRequests {
    private ContinuousBackupsRequests() {}

    public static Runnable prepareDescribe(Call call) {
        String name = TableRequests.readTableName(call);
        return () -> call.refreshCatalog(() -> {
            if (call.getContext().catalog().getTable(name) == null) {
                call.sendResponse(ApiError.TABLE_NOT_FOUND.toResponse("Table not found: " + name));
                return;
            }
            call.respondWithObject(json -> json.writeObjectPropertyStart("ContinuousBackupsDescription")
                    .writeStringProperty("ContinuousBackupsStatus", "DISABLED")
                    .writeObjectPropertyStart("PointInTimeRecoveryDescription")
                    .writeStringProperty("PointInTimeRecoveryStatus", "DISABLED")
                    .writeEndObject()
                    .writeEndObject());
        });
    }
}
