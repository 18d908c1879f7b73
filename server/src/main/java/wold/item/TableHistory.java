package wold.item;

/**
 * What orders a table's creation and its changes relative to requests and backups.
 *
 * @param activationMillis the cluster time just before the table got its name
 * @param settingsVersion the number of changes of its settings
 * @param restored whether it was a staging table, which a restore loaded and then published
 */
public record TableHistory(long activationMillis, int settingsVersion, boolean restored, RestorePoint restorePoint) {
    public static final TableHistory EMPTY = new TableHistory(0, 0, false, RestorePoint.NONE);

    public TableHistory withNextSettingsVersion() {
        return new TableHistory(activationMillis, settingsVersion + 1, restored, restorePoint);
    }

    public TableHistory withActivationMillis(long clusterMillis) {
        return new TableHistory(clusterMillis, settingsVersion, restored, restorePoint);
    }

    /** Records that the table gets its name at {@code clusterMillis}. */
    public TableHistory withActivation(long clusterMillis, int nextTableId) {
        return new TableHistory(
                clusterMillis,
                settingsVersion,
                restored,
                restorePoint.isPresent()
                        ? new RestorePoint(restorePoint.originalTableId(), restorePoint.epoch(), nextTableId)
                        : restorePoint);
    }
}
