package wold.item;

import io.soabase.recordbuilder.core.RecordBuilder;

/**
 * What orders a table's creation and its changes relative to requests and backups.
 *
 * @param activationMillis the cluster time just before the table got its name
 * @param activationSignedSeconds the date of the request that gave it the name, by its client's clock, or 0
 * @param settingsVersion the number of changes of its settings
 * @param restored whether it was a staging table, which a restore loaded and then published
 * @param legacyTableId the id by which releases before 0.4.0 identified plain writes to this name in the ledger, or 0
 * @param undeletionCount how often its deletion was reversed
 */
@RecordBuilder
public record TableHistory(
        long activationMillis,
        long activationSignedSeconds,
        int settingsVersion,
        boolean restored,
        RestorePoint restorePoint,
        int legacyTableId,
        int undeletionCount) {
    public static final TableHistory EMPTY = new TableHistory(0, 0, 0, false, RestorePoint.NONE, 0, 0);

    public static final int DATE_RESOLUTION_MILLIS = 1_000;

    public TableHistory withNextSettingsVersion() {
        return TableHistoryBuilder.builder(this)
                .settingsVersion(settingsVersion + 1)
                .build();
    }

    public TableHistory withActivationMillis(long clusterMillis) {
        return TableHistoryBuilder.builder(this).activationMillis(clusterMillis).build();
    }

    /** Records that the table gets its name at {@code clusterMillis}. */
    public TableHistory withActivation(long clusterMillis, long signedSeconds, RestorePoint newRestorePoint) {
        return TableHistoryBuilder.builder(this)
                .activationMillis(clusterMillis)
                .activationSignedSeconds(Math.max(0, signedSeconds))
                .restorePoint(newRestorePoint)
                .build();
    }

    /** Returns the time from {@code clusterMillis} until the clock that dated the activation must show a later date. */
    public int getMillisUntilLaterDate(long clusterMillis) {
        return Math.clamp(activationMillis + DATE_RESOLUTION_MILLIS - clusterMillis, 0, DATE_RESOLUTION_MILLIS);
    }

    public TableHistory withLegacyTableId(int id) {
        return TableHistoryBuilder.builder(this).legacyTableId(id).build();
    }

    public TableHistory withUndeletion() {
        return TableHistoryBuilder.builder(this)
                .undeletionCount(undeletionCount + 1)
                .build();
    }
}
