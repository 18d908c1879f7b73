package wold.item;

import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The settings of a table or global index that have no effect. They are kept because provisioning tools compare them
 * with their configuration. An instance also serves as a change, in which the value 0 removes a setting.
 */
public record Provisioning(Map<Setting, Integer> valueBySetting) {
    public static final Provisioning NONE = new Provisioning(Map.of());

    /** The ordinals are stored. The last two have the value 1 if they are set. */
    public enum Setting {
        READ_CAPACITY_UNITS,
        WRITE_CAPACITY_UNITS,
        MAX_READ_REQUEST_UNITS,
        MAX_WRITE_REQUEST_UNITS,
        WARM_READ_UNITS,
        WARM_WRITE_UNITS,
        INFREQUENT_ACCESS,
        ENCRYPTION_REQUESTED
    }

    public Provisioning {
        valueBySetting = Collections.unmodifiableMap(copyValues(valueBySetting));
    }

    public int getValue(Setting setting, int valueIfAbsent) {
        return valueBySetting.getOrDefault(setting, valueIfAbsent);
    }

    public boolean isSet(Setting setting) {
        return getValue(setting, 0) != 0;
    }

    /** Returns whether the BillingMode is PROVISIONED. */
    public boolean hasCapacityUnits() {
        return isSet(Setting.READ_CAPACITY_UNITS);
    }

    public Provisioning withChanges(Provisioning changes) {
        Map<Setting, Integer> values = copyValues(valueBySetting);
        values.putAll(changes.valueBySetting);
        values.values().removeIf(value -> value == 0);
        return new Provisioning(values);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(valueBySetting.size());
        valueBySetting.forEach(
                (setting, value) -> writer.writeByte(setting.ordinal()).writeVarint(value));
    }

    public static Provisioning readFrom(ByteReader reader) {
        Map<Setting, Integer> values = new EnumMap<>(Setting.class);
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            values.put(reader.readEnum(Setting.values()), reader.readVarint());
        }
        return new Provisioning(values);
    }

    private static Map<Setting, Integer> copyValues(Map<Setting, Integer> values) {
        Map<Setting, Integer> copy = new EnumMap<>(Setting.class);
        copy.putAll(values);
        return copy;
    }
}
