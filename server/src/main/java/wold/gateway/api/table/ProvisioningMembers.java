package wold.gateway.api.table;

import static wold.item.Provisioning.Setting.ENCRYPTION_REQUESTED;
import static wold.item.Provisioning.Setting.INFREQUENT_ACCESS;
import static wold.item.Provisioning.Setting.MAX_READ_REQUEST_UNITS;
import static wold.item.Provisioning.Setting.MAX_WRITE_REQUEST_UNITS;
import static wold.item.Provisioning.Setting.READ_CAPACITY_UNITS;
import static wold.item.Provisioning.Setting.WARM_READ_UNITS;
import static wold.item.Provisioning.Setting.WARM_WRITE_UNITS;
import static wold.item.Provisioning.Setting.WRITE_CAPACITY_UNITS;

import java.math.BigDecimal;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import wold.gateway.json.JsonReader;
import wold.item.Provisioning;
import wold.item.Provisioning.Setting;
import wold.item.ValidationException;

/** Reads, validates and writes the members that hold the {@link Provisioning} of a table or of a global index. */
final class ProvisioningMembers {
    private enum BillingMode {
        PROVISIONED,
        PAY_PER_REQUEST
    }

    private enum EncryptionType {
        AES256,
        KMS
    }

    /** A member whose two members are the units for reads and for writes. */
    private record Throughput(
            String name, String readName, Setting readSetting, String writeName, Setting writeSetting) {}

    private static final Throughput PROVISIONED = new Throughput(
            "ProvisionedThroughput",
            "ReadCapacityUnits",
            READ_CAPACITY_UNITS,
            "WriteCapacityUnits",
            WRITE_CAPACITY_UNITS);
    private static final Throughput ON_DEMAND = new Throughput(
            "OnDemandThroughput",
            "MaxReadRequestUnits",
            MAX_READ_REQUEST_UNITS,
            "MaxWriteRequestUnits",
            MAX_WRITE_REQUEST_UNITS);
    private static final Throughput WARM = new Throughput(
            "WarmThroughput", "ReadUnitsPerSecond", WARM_READ_UNITS, "WriteUnitsPerSecond", WARM_WRITE_UNITS);

    private static final List<String> TABLE_CLASSES = List.of("STANDARD", "STANDARD_INFREQUENT_ACCESS");
    private static final int UNLIMITED_UNITS = -1;

    /** DynamoDB reports these for a new table. */
    private static final int DEFAULT_WARM_READ_UNITS = 12_000;

    private static final int DEFAULT_WARM_WRITE_UNITS = 4_000;

    private final Map<Setting, Integer> changes = new EnumMap<>(Setting.class);
    private @Nullable BillingMode billingMode;
    private @Nullable EncryptionType encryptionType;
    private boolean namesKmsKey;

    /** Reads the current member, which is called {@code name}. */
    void readMember(JsonReader json, String name) {
        switch (name) {
            case "BillingMode" -> billingMode = json.readEnum(BillingMode.values());
            case "ProvisionedThroughput" -> readThroughput(json, PROVISIONED, 0);
            case "OnDemandThroughput" -> readThroughput(json, ON_DEMAND, UNLIMITED_UNITS);
            case "WarmThroughput" -> readThroughput(json, WARM, 1);
            case "SSESpecification" -> readEncryption(json);
            case "TableClass" -> {
                int classIndex = TABLE_CLASSES.indexOf(json.readString());
                if (classIndex < 0) {
                    throw new ValidationException(
                            "Invalid table-class parameter provided. Please try again with a valid table-class value: "
                                    + TABLE_CLASSES + ".");
                }
                changes.put(INFREQUENT_ACCESS, classIndex);
            }
            default -> throw json.createUnsupportedError();
        }
    }

    /** Validates the members together. Capacity units of 0, which some tools send for an on-demand table, count as absent. */
    Provisioning resolveChanges(boolean encryptsFiles) {
        var resolved = new Provisioning(changes);
        boolean hasReadUnits = resolved.isSet(READ_CAPACITY_UNITS);
        boolean hasWriteUnits = resolved.isSet(WRITE_CAPACITY_UNITS);
        if (billingMode == BillingMode.PAY_PER_REQUEST && (hasReadUnits || hasWriteUnits)) {
            throw ValidationException.createForParameter(
                    "Neither ReadCapacityUnits nor WriteCapacityUnits can be specified when BillingMode is PAY_PER_REQUEST");
        }
        if (hasReadUnits != hasWriteUnits || (billingMode == BillingMode.PROVISIONED && !hasReadUnits)) {
            throw ValidationException.createForParameter(
                    "ReadCapacityUnits and WriteCapacityUnits must both be specified when BillingMode is PROVISIONED");
        }
        if (resolved.isSet(ENCRYPTION_REQUESTED)) {
            checkEncryption(encryptsFiles);
        }
        if (billingMode == BillingMode.PAY_PER_REQUEST) {
            changes.putAll(Map.of(READ_CAPACITY_UNITS, 0, WRITE_CAPACITY_UNITS, 0));
        }
        return new Provisioning(changes);
    }

    private void checkEncryption(boolean encryptsFiles) {
        if (encryptionType == EncryptionType.AES256) {
            throw ValidationException.createForParameter("SSEType AES256 is not supported");
        }
        if (namesKmsKey) {
            throw new ValidationException(
                    "SSESpecification.KMSMasterKeyId is not supported: the cluster's master key encrypts all tables");
        }
        if (!encryptsFiles) {
            throw new ValidationException(
                    "SSESpecification requests encryption, but this node has no master_key_file or master_key_command");
        }
    }

    private void readThroughput(JsonReader json, Throughput throughput, int minUnits) {
        json.beginObject();
        for (String name; (name = json.nextMember()) != null; ) {
            boolean isRead = name.equals(throughput.readName);
            if (!isRead && !name.equals(throughput.writeName)) {
                throw json.createUnsupportedError();
            }
            changes.put(
                    isRead ? throughput.readSetting : throughput.writeSetting,
                    Math.max(0, json.readInt(minUnits, Integer.MAX_VALUE)));
        }
    }

    private void readEncryption(JsonReader json) {
        json.beginObject();
        Boolean isEnabled = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "Enabled" -> isEnabled = json.readBoolean();
                case "SSEType" -> encryptionType = json.readEnum(EncryptionType.values());
                case "KMSMasterKeyId" -> namesKmsKey = !json.readString().isEmpty();
                default -> throw json.createUnsupportedError();
            }
        }
        boolean isRequested = isEnabled == null ? encryptionType != null || namesKmsKey : isEnabled;
        changes.put(ENCRYPTION_REQUESTED, isRequested ? 1 : 0);
    }

    /** Writes the members of a table's description. */
    static void writeTableMembers(JsonGenerator json, Provisioning table, BigDecimal creationSeconds) {
        json.writeObjectPropertyStart("BillingModeSummary");
        if (table.hasCapacityUnits()) {
            json.writeStringProperty("BillingMode", BillingMode.PROVISIONED.name());
        } else {
            json.writeStringProperty("BillingMode", BillingMode.PAY_PER_REQUEST.name())
                    .writeNumberProperty("LastUpdateToPayPerRequestDateTime", creationSeconds);
        }
        json.writeEndObject()
                .writeObjectPropertyStart("TableClassSummary")
                .writeStringProperty("TableClass", TABLE_CLASSES.get(table.isSet(INFREQUENT_ACCESS) ? 1 : 0))
                .writeEndObject();
        if (table.isSet(ENCRYPTION_REQUESTED)) {
            json.writeObjectPropertyStart("SSEDescription")
                    .writeStringProperty("Status", "ENABLED")
                    .writeEndObject();
        }
        writeThroughputs(json, table, table);
    }

    /** Writes the members that {@code table} and its global indexes share. An on-demand table reports no capacity units for either. */
    static void writeThroughputs(JsonGenerator json, Provisioning table, Provisioning target) {
        beginThroughput(json, PROVISIONED, table.hasCapacityUnits() ? target : Provisioning.NONE, 0, 0)
                .writeNumberProperty("NumberOfDecreasesToday", 0)
                .writeEndObject();
        if (!table.hasCapacityUnits()
                && (target.isSet(MAX_READ_REQUEST_UNITS) || target.isSet(MAX_WRITE_REQUEST_UNITS))) {
            beginThroughput(json, ON_DEMAND, target, UNLIMITED_UNITS, UNLIMITED_UNITS)
                    .writeEndObject();
        }
        beginThroughput(json, WARM, target, DEFAULT_WARM_READ_UNITS, DEFAULT_WARM_WRITE_UNITS)
                .writeStringProperty("Status", "ACTIVE")
                .writeEndObject();
    }

    private static JsonGenerator beginThroughput(
            JsonGenerator json,
            Throughput throughput,
            Provisioning values,
            int defaultReadUnits,
            int defaultWriteUnits) {
        return json.writeObjectPropertyStart(throughput.name)
                .writeNumberProperty(throughput.readName, values.getValue(throughput.readSetting, defaultReadUnits))
                .writeNumberProperty(throughput.writeName, values.getValue(throughput.writeSetting, defaultWriteUnits));
    }
}
