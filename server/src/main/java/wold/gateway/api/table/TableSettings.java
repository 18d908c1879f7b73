package wold.gateway.api.table;

import java.util.List;
import wold.gateway.json.JsonReader;
import wold.item.ValidationException;

/** The members of CreateTable and UpdateTable that have no effect. A value that requests a feature is refused. */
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

    private TableSettings() {}

    /** Validates the current member, which is called {@code name}. */
    static void readSetting(JsonReader json, String name) {
        switch (name) {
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
            case "StreamSpecification" -> requireDisabled(json, name, "StreamEnabled", List.of("StreamViewType"));
            case "SSESpecification" -> requireDisabled(json, name, "Enabled", List.of("SSEType", "KMSMasterKeyId"));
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

    private static void readIntegers(JsonReader json, List<String> names, int minimum, int maximum) {
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            if (!names.contains(name)) {
                throw json.createUnsupportedError();
            }
            json.readInt(minimum, maximum);
        }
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
