package wold.gateway.api.table;

import java.math.BigDecimal;
import tools.jackson.core.JsonGenerator;
import wold.gateway.api.ApiError;
import wold.gateway.api.Call;
import wold.item.TableDefinition;
import wold.metadata.ArchiveStatus;

/** DescribeContinuousBackups, which answers with what `wold backup --continuous` last reported. */
public final class ContinuousBackupsRequests {
    private ContinuousBackupsRequests() {}

    public static Runnable prepareDescribe(Call call) {
        String name = TableRequests.readTableName(call);
        return () -> call.refreshCatalog(() -> {
            TableDefinition table = call.getContext().catalog().getTable(name);
            if (table == null) {
                call.sendResponse(ApiError.TABLE_NOT_FOUND.toResponse("Table not found: " + name));
                return;
            }
            call.respondWithObject(json -> writeDescription(
                    json, table, call.getContext().catalog().getStreams().archive()));
        });
    }

    private static void writeDescription(JsonGenerator json, TableDefinition table, ArchiveStatus archive) {
        // A staging table keeps its TableId, but has no window before its publication.
        ArchiveStatus.Window window = archive.findWindow(table.computeUuid()).orElse(null);
        json.writeObjectPropertyStart("ContinuousBackupsDescription")
                .writeStringProperty(
                        "ContinuousBackupsStatus", archive.equals(ArchiveStatus.NONE) ? "DISABLED" : "ENABLED")
                .writeObjectPropertyStart("PointInTimeRecoveryDescription")
                .writeStringProperty("PointInTimeRecoveryStatus", window != null ? "ENABLED" : "DISABLED");
        if (window != null) {
            json.writeNumberProperty("RecoveryPeriodInDays", archive.retentionDays())
                    .writeNumberProperty("EarliestRestorableDateTime", BigDecimal.valueOf(window.earliestMillis(), 3))
                    .writeNumberProperty("LatestRestorableDateTime", BigDecimal.valueOf(archive.latestMillis(), 3));
        }
        json.writeEndObject().writeEndObject();
    }
}
