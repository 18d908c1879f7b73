package wold.gateway.log;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a request has named, collected while it is decoded. It has no item keys or values. */
public final class AccessRecord {
    /** No valid request names more tables. */
    private static final int MAX_TABLE_COUNT = 100;

    final List<String> tableNames = new ArrayList<>(4);

    @Nullable
    String accessKeyId;

    @Nullable
    String operation;

    @Nullable
    String token;

    private boolean coversAllTables;
    private boolean isLogged;

    /** Null if no line can become due any longer. */
    private @Nullable PendingLineCounter pendingLines;

    /** Creates a record that no log receives. */
    public AccessRecord() {}

    AccessRecord(PendingLineCounter pendingLines) {
        this.pendingLines = pendingLines;
    }

    public void setAccessKeyId(@Nullable String id) {
        accessKeyId = id;
    }

    public void setOperation(@Nullable String name) {
        operation = name;
    }

    /** {@code validToken} has passed the check of its length. */
    public void setToken(@Nullable String validToken) {
        token = validToken;
    }

    public void addTable(String name) {
        if (!tableNames.contains(name) && tableNames.size() < MAX_TABLE_COUNT) {
            tableNames.add(name);
        }
    }

    public @Nullable String getOperation() {
        return operation;
    }

    public List<String> getTableNames() {
        return tableNames;
    }

    public void addAllTables() {
        coversAllTables = true;
    }

    public boolean coversTable(String name) {
        return coversAllTables || tableNames.contains(name);
    }

    /** Makes the request appear in the log, whatever its outcome. */
    public void enableLogging() {
        if (!isLogged && pendingLines != null) {
            pendingLines.addLines(1);
        }
        isLogged = true;
    }

    /** Returns whether a line is due. Later calls of {@link #enableLogging} count no line. */
    boolean finishRecord() {
        pendingLines = null;
        return isLogged;
    }
}
