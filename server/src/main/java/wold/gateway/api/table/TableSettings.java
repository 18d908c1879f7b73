package wold.gateway.api.table;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.json.JsonReader;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.item.TableOptions;
import wold.item.ValidationException;
import wold.metadata.TableUpdate;

/** The members that CreateTable and UpdateTable share. A value that requests an unsupported feature is refused. */
final class TableSettings {
    /** Stock tools always send one of these. No table has a throughput limit under either. */
    private enum BillingMode {
        PROVISIONED,
        PAY_PER_REQUEST
    }

    private enum TableClass {
        STANDARD
    }

    private static final int UNLIMITED_THROUGHPUT = -1;

    private static final String INVOCATION_ID_REQUIRED = "InvocationIdRequired";
    private static final String ACCESS_LOGGED = "AccessLogEnabled";
    private static final String READ_UNITS = "ReadUnitsPerSecond";
    private static final String WRITE_UNITS = "WriteUnitsPerSecond";

    private @Nullable Boolean requiresInvocationId;
    private @Nullable Boolean logsAccess;
    private Map<String, Integer> warmUnits = Map.of();
    private @Nullable StreamSpecification stream;

    /** Returns null unless the request has that member. */
    @Nullable
    StreamSpecification getStream(String tableName) {
        if (stream != null) {
            stream.checkTableName(tableName);
        }
        return stream;
    }

    boolean enablesAccessLog() {
        return Boolean.TRUE.equals(logsAccess);
    }

    /** Returns {@code table} with the options that the request has named. */
    TableDefinition applyTo(TableDefinition table) {
        return createUpdate(null, null).applyTo(table);
    }

    TableUpdate createUpdate(@Nullable Boolean deletionProtected, @Nullable ConflictMode conflictMode) {
        return new TableUpdate.Settings(
                deletionProtected,
                conflictMode,
                requiresInvocationId,
                logsAccess,
                warmUnits.get(READ_UNITS),
                warmUnits.get(WRITE_UNITS));
    }

    /** Includes the tags, so that a backup reads them atomically with the other settings. */
    static void writeOptions(JsonGenerator json, TableDefinition table) {
        TableOptions options = table.options();
        json.writeBooleanProperty(INVOCATION_ID_REQUIRED, options.requiresInvocationId())
                .writeBooleanProperty(ACCESS_LOGGED, options.logsAccess())
                .writeObjectPropertyStart("WarmThroughput")
                .writeNumberProperty(READ_UNITS, options.warmThroughput().readUnits())
                .writeNumberProperty(WRITE_UNITS, options.warmThroughput().writeUnits())
                .writeStringProperty("Status", "ACTIVE")
                .writeEndObject();
        TagRequests.writeTags(json, table);
    }

    /** Reads the current member, which is called {@code name}. */
    void readSetting(JsonReader json, String name) {
        switch (name) {
            case INVOCATION_ID_REQUIRED -> requiresInvocationId = json.readBoolean();
            case ACCESS_LOGGED -> logsAccess = json.readBoolean();
            case "WarmThroughput" ->
                warmUnits = readIntegers(json, List.of(READ_UNITS, WRITE_UNITS), 1, Integer.MAX_VALUE);
            case "BillingMode" -> json.readEnum(BillingMode.values());
            case "TableClass" -> json.readEnum(TableClass.values());
            case "ProvisionedThroughput" ->
                readIntegers(json, List.of("ReadCapacityUnits", "WriteCapacityUnits"), 0, Integer.MAX_VALUE);
            case "OnDemandThroughput" ->
                readIntegers(
                        json,
                        List.of("MaxReadRequestUnits", "MaxWriteRequestUnits"),
                        UNLIMITED_THROUGHPUT,
                        UNLIMITED_THROUGHPUT);
            case "StreamSpecification" -> stream = StreamSpecification.readFrom(json);
            case "SSESpecification" -> requireDisabled(json, name, "Enabled", List.of("SSEType", "KMSMasterKeyId"));
            // CreateTable reads its tags and local indexes itself. The tags of an existing table change through
            // TagResource.
            case "Tags",
                    "GlobalSecondaryIndexes",
                    "LocalSecondaryIndexes",
                    "GlobalSecondaryIndexUpdates",
                    "ReplicaUpdates" -> {
                json.beginArray();
                if (json.nextElement()) {
                    throw new ValidationException("The parameter " + name + " is not supported, unless it is empty");
                }
            }
            default -> throw json.createUnsupportedError();
        }
    }

    @CanIgnoreReturnValue
    private static Map<String, Integer> readIntegers(JsonReader json, List<String> names, int minimum, int maximum) {
        Map<String, Integer> values = new HashMap<>();
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            if (!names.contains(name)) {
                throw json.createUnsupportedError();
            }
            values.put(name, json.readInt(minimum, maximum));
        }
        return values;
    }

    /** The strings {@code optionNames} configure the feature, so they need an explicit false in {@code flagName}. */
    private static void requireDisabled(
            JsonReader json, String settingName, String flagName, List<String> optionNames) {
        json.beginObject();
        Boolean enabled = null;
        boolean hasOption = false;
        for (String name; (name = json.nextMember()) != null; ) {
            if (name.equals(flagName)) {
                enabled = json.readBoolean();
            } else if (optionNames.contains(name)) {
                json.readString();
                hasOption = true;
            } else {
                throw json.createUnsupportedError();
            }
        }
        if (enabled == null ? hasOption : enabled) {
            throw new ValidationException(
                    "The parameter " + settingName + " is not supported, unless " + flagName + " is false");
        }
    }
}
