package wold.gateway.api.backup;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.catalog.BackupChanges;
import wold.catalog.Catalog;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.json.JsonReader;
import wold.item.TableDefinition;
import wold.metadata.ArchiveStatus;
import wold.metadata.BackupCommand;
import wold.metadata.Backups;
import wold.metadata.MapStatus;

/** UpdateContinuousBackups, and DescribeContinuousBackups, whose times are those that the archiver last reported. */
public final class ContinuousBackupsRequests {
    private static final int MAX_PERIOD_DAYS = 35;

    private ContinuousBackupsRequests() {}

    /** The times to which a table can be restored. */
    record Window(long earliestMillis, long latestMillis) {}

    public static Runnable prepareDescribe(Call call) {
        String name = call.getContext().tables().resolveName(Parameters.readOnlyString(call.getJson(), "TableName"));
        return () -> call.refreshCatalog(() -> respondWithDescription(call, name));
    }

    public static Runnable prepareUpdate(Call call) {
        JsonReader json = call.getJson();
        String tableName = null;
        Integer periodDays = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "TableName" -> tableName = json.readString();
                case "PointInTimeRecoverySpecification" -> periodDays = readPeriodDays(json);
                default -> throw json.createUnsupportedError();
            }
        }
        var jobs = new BackupJobs(call);
        int days = Parameters.require(periodDays, "PointInTimeRecoverySpecification");
        TableDefinition table = jobs.requireTable(tableName);
        if (BackupChanges.hasOtherArchiver(
                jobs.getBackups(), jobs.getCatalog().getStreams().archive())) {
            throw new ApiException(
                    ApiError.RESOURCE_IN_USE,
                    "`wold backup --continuous` records all tables; end it, and run `wold backup --stop-continuous`");
        }
        // Tools turn it off for each new table.
        if (days == 0 && jobs.getBackups().findRecovery(table.id()).isEmpty()) {
            return () -> respondWithDescription(call, table.name());
        }
        if (days > 0) {
            var _ = jobs.requireConfiguration();
        }
        var recovery = new Backups.Recovery(table.id(), days, jobs.getWallMillis());
        return () -> call.getCatalog().changeBackups(new BackupCommand.UpdateRecovery(recovery), status -> {
            if (status != MapStatus.OK) {
                call.sendResponse(Failures.describeStatus(status, "The continuous backup of " + table.name(), ""));
                return;
            }
            // A script that goes on to change the table expects to be able to undo that.
            jobs.waitUntil(
                    () -> days == 0
                            || findWindow(jobs.getCatalog(), table) != null
                            || !jobs.getBackups().runner().failure().isEmpty(),
                    () -> respondWithDescription(call, table.name()));
        });
    }

    /** Returns 0 for disabled. */
    private static int readPeriodDays(JsonReader json) {
        json.beginObject();
        Boolean isEnabled = null;
        int periodDays = MAX_PERIOD_DAYS;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "PointInTimeRecoveryEnabled" -> isEnabled = json.readBoolean();
                case "RecoveryPeriodInDays" -> periodDays = json.readInt(1, MAX_PERIOD_DAYS);
                default -> throw json.createUnsupportedError();
            }
        }
        return Parameters.require(isEnabled, "PointInTimeRecoveryEnabled") ? periodDays : 0;
    }

    /** Returns null until a time is restorable. Throws unless the cluster itself archives {@code table}. */
    static @Nullable Window requireRecovery(Catalog catalog, TableDefinition table) {
        if (catalog.getBackups().findRecovery(table.id()).isEmpty()) {
            throw new ApiException(
                    ApiError.RECOVERY_UNAVAILABLE,
                    "Point in time recovery is not enabled for table '" + table.name() + "'");
        }
        return findWindow(catalog, table);
    }

    /** A staging table keeps its TableId, but has no window before its publication. */
    private static @Nullable Window findWindow(Catalog catalog, TableDefinition table) {
        ArchiveStatus archive = catalog.getStreams().archive();
        ArchiveStatus.Window archived = archive.findWindow(table.computeUuid()).orElse(null);
        Backups.Recovery recovery =
                catalog.getBackups().findRecovery(table.id()).orElse(null);
        if (archived == null || (recovery == null && !BackupChanges.hasOtherArchiver(catalog.getBackups(), archive))) {
            return null;
        }
        if (recovery == null) {
            return new Window(archived.earliestMillis(), archive.latestMillis());
        }
        long minMillis = Math.max(
                recovery.enabledMillis(), archive.latestMillis() - TimeUnit.DAYS.toMillis(recovery.periodDays()));
        // Some clients send whole seconds.
        long earliestMillis = Math.ceilDiv(Math.max(archived.earliestMillis(), minMillis), 1_000) * 1_000;
        return earliestMillis <= archive.latestMillis() ? new Window(earliestMillis, archive.latestMillis()) : null;
    }

    private static void respondWithDescription(Call call, String name) {
        Catalog catalog = call.getContext().catalog();
        TableDefinition table = catalog.getTable(name);
        if (table == null) {
            call.sendResponse(ApiError.TABLE_NOT_FOUND.toResponse("Table not found: " + name));
        } else {
            call.respondWithObject(json -> writeDescription(json, catalog, table));
        }
    }

    private static void writeDescription(JsonGenerator json, Catalog catalog, TableDefinition table) {
        Backups backups = catalog.getBackups();
        ArchiveStatus archive = catalog.getStreams().archive();
        Backups.Recovery recovery = backups.findRecovery(table.id()).orElse(null);
        Window window = findWindow(catalog, table);
        boolean isAvailable = !archive.equals(ArchiveStatus.NONE)
                || (catalog.isVersion6Active()
                        && backups.findConfiguration(catalog.getTopology()).isPresent());
        boolean isEnabled = recovery != null || window != null;
        json.writeObjectPropertyStart("ContinuousBackupsDescription")
                .writeStringProperty("ContinuousBackupsStatus", isAvailable ? "ENABLED" : "DISABLED")
                .writeObjectPropertyStart("PointInTimeRecoveryDescription")
                .writeStringProperty("PointInTimeRecoveryStatus", isEnabled ? "ENABLED" : "DISABLED");
        if (isEnabled) {
            json.writeNumberProperty(
                    "RecoveryPeriodInDays", recovery != null ? recovery.periodDays() : archive.retentionDays());
        }
        if (window != null) {
            BackupJobs.writeTime(json, "EarliestRestorableDateTime", window.earliestMillis);
            BackupJobs.writeTime(json, "LatestRestorableDateTime", window.latestMillis);
        }
        if (recovery != null && !backups.runner().failure().isEmpty()) {
            json.writeStringProperty("FailureMessage", backups.runner().failure());
        }
        json.writeEndObject().writeEndObject();
    }
}
