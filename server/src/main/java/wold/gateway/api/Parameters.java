package wold.gateway.api;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.expression.ReadExpressions;
import wold.expression.ReturnValues;
import wold.gateway.json.JsonReader;
import wold.item.ValidationException;

/** The values of the {@link Parameter}s of one request, or of one action of a request. */
final class Parameters {
    /** The members that may accompany the list of a batch or transaction. */
    static final Set<Parameter> WRITE_OPTIONS = EnumSet.of(Parameter.RETURN_CAPACITY, Parameter.RETURN_METRICS);

    static final Set<Parameter> READ_OPTIONS = EnumSet.of(Parameter.RETURN_CAPACITY);
    static final int MAX_KEY_COUNT = 100;

    private static final int MAX_TOTAL_SEGMENTS = 1_000_000;
    private static final ReturnValues[] ALL_RETURN_VALUES = ReturnValues.values();
    private static final ReturnValues[] FAILURE_RETURN_VALUES = {ReturnValues.NONE, ReturnValues.ALL_OLD};
    private static final Select[] ALL_SELECTS = Select.values();

    /** Wold meters no capacity. */
    private static final Report[] CAPACITY_REPORTS = {Report.NONE};

    /** DynamoDB too reports no metrics for a table without a local secondary index. */
    private static final Report[] METRICS_REPORTS = Report.values();

    enum Select {
        ALL_ATTRIBUTES,
        SPECIFIC_ATTRIBUTES,
        COUNT
    }

    private enum Report {
        NONE,
        SIZE
    }

    @Nullable
    String tableName;

    byte @Nullable [] key;

    @Nullable
    List<byte[]> keys;

    byte @Nullable [] item;

    @Nullable
    String condition;

    @Nullable
    String update;

    @Nullable
    String keyCondition;

    @Nullable
    String filter;

    @Nullable
    String projection;

    byte @Nullable [] names;
    byte @Nullable [] values;
    ReturnValues returnValues = ReturnValues.NONE;
    boolean returnOldOnFailure;
    boolean consistentRead;

    @Nullable
    Select select;

    int limit = Integer.MAX_VALUE;
    byte @Nullable [] startKey;
    boolean scanForward = true;
    int segment = -1;
    int totalSegments = -1;

    /** Reads the current object, which may have only the {@code allowed} members. */
    static Parameters readObject(JsonReader json, Set<Parameter> allowed) {
        json.beginObject();
        var parameters = new Parameters();
        for (String name; (name = json.nextMember()) != null; ) {
            parameters.readMember(json, name, allowed);
        }
        return parameters;
    }

    /** Validates the current member, which is one of the {@code allowed} options that need no action. */
    static void readOption(JsonReader json, String name, Set<Parameter> allowed) {
        json.readEnum(
                getParameter(json, name, allowed) == Parameter.RETURN_CAPACITY ? CAPACITY_REPORTS : METRICS_REPORTS);
    }

    private static Parameter getParameter(JsonReader json, String name, Set<Parameter> allowed) {
        Parameter parameter = Parameter.findParameter(name);
        if (parameter == null || !allowed.contains(parameter)) {
            throw json.createUnsupportedError();
        }
        return parameter;
    }

    private void readMember(JsonReader json, String name, Set<Parameter> allowed) {
        switch (getParameter(json, name, allowed)) {
            case TABLE_NAME -> tableName = json.readSymbol();
            case KEY -> key = json.readAttributes();
            case KEYS -> keys = readList(json, name, MAX_KEY_COUNT, JsonReader::readAttributes);
            case ITEM -> item = json.readAttributes();
            case CONDITION -> condition = json.readSymbol();
            case UPDATE -> update = json.readSymbol();
            case KEY_CONDITION -> keyCondition = json.readSymbol();
            case FILTER -> filter = json.readSymbol();
            case PROJECTION -> projection = json.readSymbol();
            case NAMES -> names = json.readStringMap();
            case VALUES -> values = json.readAttributes();
            case RETURN_VALUES -> returnValues = json.readEnum(ALL_RETURN_VALUES);
            case RETURN_VALUES_ON_FAILURE ->
                returnOldOnFailure = json.readEnum(FAILURE_RETURN_VALUES) == ReturnValues.ALL_OLD;
            case RETURN_CAPACITY, RETURN_METRICS -> readOption(json, name, allowed);
            case CONSISTENT_READ -> consistentRead = json.readBoolean();
            case SELECT -> select = json.readEnum(ALL_SELECTS);
            case LIMIT -> limit = json.readInt(1, Integer.MAX_VALUE);
            case START_KEY -> startKey = json.readAttributes();
            case SCAN_FORWARD -> scanForward = json.readBoolean();
            case SEGMENT -> segment = json.readInt(0, MAX_TOTAL_SEGMENTS - 1);
            case TOTAL_SEGMENTS -> totalSegments = json.readInt(1, MAX_TOTAL_SEGMENTS);
        }
    }

    ReadExpressions getReadExpressions() {
        return new ReadExpressions(keyCondition, filter, projection, names, values);
    }

    /** Reads an array of 1 to {@code maxCount} elements, and stops at the first one beyond that. */
    static <T> List<T> readList(JsonReader json, String name, int maxCount, Function<JsonReader, T> elementReader) {
        json.beginArray();
        List<T> elements = new ArrayList<>();
        while (json.nextElement()) {
            if (elements.size() == maxCount) {
                throw new ValidationException(name + " must have length less than or equal to " + maxCount);
            }
            elements.add(elementReader.apply(json));
        }
        if (elements.isEmpty()) {
            throw new ValidationException(name + " must have length greater than or equal to 1");
        }
        return elements;
    }

    /** Reads an object that has exactly one member, whose name tells {@code memberReader} its kind. */
    static <T> T readUnion(JsonReader json, String description, Function<String, T> memberReader) {
        json.beginObject();
        T value = memberReader.apply(require(json.nextMember(), description));
        if (json.nextMember() != null) {
            throw new ValidationException("An element can contain only one of " + description);
        }
        return value;
    }

    /** Reads the rest of an object whose only member is the string {@code expectedName}. */
    static String readOnlyString(JsonReader json, String expectedName) {
        String value = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (!name.equals(expectedName)) {
                throw json.createUnsupportedError();
            }
            value = json.readString();
        }
        return require(value, expectedName);
    }

    @CanIgnoreReturnValue
    static <T> T require(@Nullable T value, String name) {
        if (value == null) {
            throw new ValidationException("The parameter " + name + " is required");
        }
        return value;
    }

    /** The lists are short, and keys usually differ within their first eight bytes. */
    static <T> void requireDistinctKeys(List<T> elements, Function<T, byte[]> getKey, String message) {
        for (int index = 1; index < elements.size(); index++) {
            byte[] key = getKey.apply(elements.get(index));
            for (int earlier = 0; earlier < index; earlier++) {
                if (Arrays.equals(key, getKey.apply(elements.get(earlier)))) {
                    throw new ValidationException(message);
                }
            }
        }
    }
}
