package wold.gateway.api.parameter;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import wold.expression.Dialect;
import wold.expression.ReadExpressions;
import wold.expression.ReturnValues;
import wold.gateway.api.ApiContext;
import wold.gateway.api.ApiException;
import wold.gateway.api.Tables;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.item.KeySchema;
import wold.item.ValidationException;

/** The values of the {@link Parameter}s of one request, or of one action of a request. */
public final class Parameters {
    public static final int MAX_KEY_COUNT = 100;

    private static final int MAX_TOTAL_SEGMENTS = 1_000_000;
    private static final ReturnValues[] ALL_RETURN_VALUES = {
        ReturnValues.ALL_NEW,
        ReturnValues.UPDATED_OLD,
        ReturnValues.ALL_OLD,
        ReturnValues.NONE,
        ReturnValues.UPDATED_NEW
    };
    private static final ReturnValues[] FAILURE_RETURN_VALUES = {ReturnValues.ALL_OLD, ReturnValues.NONE};
    private static final Select[] ALL_SELECTS = Select.values();

    private static final ConsumedCapacity.Detail[] CAPACITY_DETAILS = ConsumedCapacity.Detail.values();

    /** No metrics are reported, because an item collection has no size limit. */
    private static final Report[] METRICS_REPORTS = Report.values();

    public enum Select {
        SPECIFIC_ATTRIBUTES,
        COUNT,
        ALL_ATTRIBUTES,
        ALL_PROJECTED_ATTRIBUTES
    }

    private enum Report {
        SIZE,
        NONE
    }

    public @Nullable String tableName;
    public @Nullable String indexName;

    public byte @Nullable [] key;

    public @Nullable List<byte[]> keys;

    public byte @Nullable [] item;

    public @Nullable String condition;

    public @Nullable String update;

    public @Nullable String keyCondition;

    @Nullable
    String filter;

    public @Nullable String projection;

    public byte @Nullable [] names;
    public byte @Nullable [] values;
    public ReturnValues returnValues = ReturnValues.NONE;
    public boolean returnOldOnFailure;
    public boolean consistentRead;
    public boolean returnsMetrics;

    public @Nullable Select select;

    public int limit = Integer.MAX_VALUE;
    public byte @Nullable [] startKey;
    public boolean scanForward = true;
    public int segment = -1;
    public int totalSegments = -1;
    public ConsumedCapacity.Detail capacityDetail = ConsumedCapacity.Detail.NONE;

    public Dialect dialect = Dialect.STANDARD;

    /** An encoded list of strings. If not null, {@link #projection} is its translation. */
    public byte @Nullable [] attributesToGet;

    /** Null again after the translation, because it is many times larger than the request. */
    private @Nullable LegacyParameters legacy;

    /** Reads the current object, which may have only the {@code allowed} members. */
    public static Parameters readObject(JsonReader json, Set<Parameter> allowed) {
        json.beginObject();
        var parameters = new Parameters();
        long presentBits = 0;
        for (String name; (name = json.nextMember()) != null; ) {
            Parameter parameter = getParameter(json, name, allowed);
            presentBits |= 1L << parameter.ordinal();
            parameters.readMember(json, parameter);
        }
        requireValidMembers(json, parameters.tableName);
        if (parameters.legacy != null) {
            parameters.legacy.translateInto(parameters, listParameters(presentBits));
            parameters.legacy = null;
        }
        return parameters;
    }

    private static List<Parameter> listParameters(long bits) {
        return Arrays.stream(Parameter.values())
                .filter(parameter -> (bits & (1L << parameter.ordinal())) != 0)
                .toList();
    }

    /** Throws the violations that {@code json} has recorded. DynamoDB reports an invalid {@code tableName} instead. */
    public static void requireValidMembers(JsonReader json, @Nullable String tableName) {
        if (json.hasViolations()) {
            ValidationException error = json.takeViolations();
            if (tableName != null) {
                Tables.parseName(tableName);
            }
            throw error;
        }
    }

    public static ConsumedCapacity.Detail readCapacityDetail(JsonReader json) {
        return json.readEnum(CAPACITY_DETAILS);
    }

    /** Returns whether ReturnItemCollectionMetrics requests them. */
    public static boolean readMetricsOption(JsonReader json) {
        return json.readEnum(METRICS_REPORTS) == Report.SIZE;
    }

    private static Parameter getParameter(JsonReader json, String name, Set<Parameter> allowed) {
        Parameter parameter = Parameter.findParameter(name);
        if (parameter == null || !allowed.contains(parameter)) {
            throw json.createUnsupportedError();
        }
        return parameter;
    }

    private void readMember(JsonReader json, Parameter parameter) {
        switch (parameter) {
            case TABLE_NAME -> tableName = json.readSymbol();
            case INDEX_NAME -> indexName = Tables.readIndexName(json);
            case KEY -> key = json.readAttributes();
            case KEYS -> keys = readList(json, MAX_KEY_COUNT, JsonReader::readAttributes);
            case ITEM -> item = json.readAttributes();
            case CONDITION -> condition = json.readSymbol();
            case UPDATE -> update = json.readSymbol();
            case KEY_CONDITION -> keyCondition = json.readSymbol();
            case FILTER -> filter = json.readSymbol();
            case PROJECTION -> projection = json.readSymbol();
            case NAMES -> names = json.readStringMap();
            case VALUES -> values = readValues(json);
            case RETURN_VALUES -> returnValues = json.readEnum(ALL_RETURN_VALUES);
            case RETURN_VALUES_ON_FAILURE ->
                returnOldOnFailure = json.readEnum(FAILURE_RETURN_VALUES) == ReturnValues.ALL_OLD;
            case RETURN_CAPACITY -> capacityDetail = readCapacityDetail(json);
            case RETURN_METRICS -> returnsMetrics = readMetricsOption(json);
            case CONSISTENT_READ -> consistentRead = json.readBoolean();
            case SELECT -> select = json.readEnum(ALL_SELECTS);
            case LIMIT -> limit = json.readInt(1, Integer.MAX_VALUE);
            case START_KEY -> startKey = json.readAttributes();
            case SCAN_FORWARD -> scanForward = json.readBoolean();
            case SEGMENT -> segment = json.readInt(0, MAX_TOTAL_SEGMENTS - 1);
            case TOTAL_SEGMENTS -> totalSegments = json.readInt(1, MAX_TOTAL_SEGMENTS);
            case ATTRIBUTES_TO_GET,
                    ATTRIBUTE_UPDATES,
                    EXPECTED,
                    QUERY_FILTER,
                    SCAN_FILTER,
                    CONDITIONAL_OPERATOR,
                    KEY_CONDITIONS -> {
                if (legacy == null) {
                    legacy = new LegacyParameters();
                }
                legacy.readMember(json, parameter);
            }
        }
    }

    private static byte[] readValues(JsonReader json) {
        try {
            return json.readSubstitutions();
        } catch (ValidationException e) {
            throw new ValidationException("ExpressionAttributeValues contains invalid value: " + e.getMessage());
        }
    }

    /** Returns the table of a read. DynamoDB reports an invalid expression before a missing table. */
    public KeySchema resolveReadTable(ApiContext context) {
        try {
            return context.tables().resolveTable(tableName);
        } catch (ApiException missingTable) {
            context.compiler().checkRead(getReadExpressions());
            throw missingTable;
        }
    }

    public ReadExpressions getReadExpressions() {
        return new ReadExpressions(keyCondition, filter, projection, names, values, dialect);
    }

    /** Reads an array of 1 to {@code maxCount} elements, and stops at the first one beyond that. An empty array is recorded as a violation. */
    public static <T> List<T> readList(JsonReader json, int maxCount, Function<JsonReader, T> elementReader) {
        int offset = json.findNextToken();
        json.beginArray();
        List<T> elements = new ArrayList<>();
        while (json.nextElement()) {
            if (elements.size() == maxCount) {
                json.addViolation(offset, "[...]", Violations.formatLengthConstraint(maxCount + 1, 1, maxCount));
                throw json.takeViolations();
            }
            elements.add(elementReader.apply(json));
        }
        if (elements.isEmpty()) {
            json.addViolation(offset, "[]", Violations.formatLengthConstraint(0, 1, maxCount));
        }
        return elements;
    }

    /** Reads an object that has exactly one member, whose name tells {@code memberReader} its kind. */
    public static <T> T readUnion(JsonReader json, String errorMessage, Function<String, T> memberReader) {
        json.beginObject();
        String name = json.nextMember();
        T value = name == null ? null : memberReader.apply(name);
        if (value == null || json.nextMember() != null) {
            throw new ValidationException(errorMessage);
        }
        return value;
    }

    /** Reads the rest of an object whose only member is the string {@code expectedName}. */
    public static String readOnlyString(JsonReader json, String expectedName) {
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
    public static <T> T require(@Nullable T value, String name) {
        if (value == null) {
            throw Violations.createError(name, null, "not be null");
        }
        return value;
    }

    /** The lists are short, and keys usually differ within their first eight bytes. */
    public static <T> void requireDistinctKeys(List<T> elements, Function<T, byte[]> getKey, String message) {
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
