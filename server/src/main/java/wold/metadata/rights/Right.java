package wold.metadata.rights;

import java.util.Locale;

/** One kind of action that an access key can be granted. The cluster map stores the ordinals. */
public enum Right {
    /** Also needed by a write that returns attributes. */
    GET(true),
    QUERY(true),
    SCAN(true),
    STREAM(true),
    PUT(true),
    UPDATE(true),
    DELETE(true),
    CONDITION_CHECK(true),
    DESCRIBE_TRANSACTION(false),
    CANCEL_TRANSACTION(false),
    BACKUP(true),
    MONITOR(false),
    MANAGE_TABLES(true),
    MANAGE_KEYS(false),
    MANAGE_CLUSTER(false),
    UPDATE_CONTINUOUS_BACKUPS(true),
    CREATE_BACKUP(true),
    DELETE_BACKUP(true),
    RESTORE_BACKUP(true),
    RESTORE_TO_TIME(true),
    EXPORT_TABLE(true),
    IMPORT_TABLE(true);

    private final boolean namesTables;

    Right(boolean namesTables) {
        this.namesTables = namesTables;
    }

    /** Returns whether its requests name the tables that they act on, so that a key's tables can limit them. */
    public boolean namesTables() {
        return namesTables;
    }

    public String formatName() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
