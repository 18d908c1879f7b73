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

    public void addAllTables() {
        coversAllTables = true;
    }

    public boolean coversTable(String name) {
        return coversAllTables || tableNames.contains(name);
    }

    /** Makes the request appear in the log, whatever its outcome. */
    public void enableLogging() {
        isLogged = true;
    }

    public boolean isLogged() {
        return isLogged;
    }
}
