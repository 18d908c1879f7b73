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
import wold.gateway.api.TableNames;
import wold.gateway.api.Tables;
import wold.gateway.json.ConstraintException;
import wold.gateway.json.JsonReader;
import wold.gateway.json.MalformedJsonException;
import wold.gateway.json.Violations;
import wold.item.EmptySetException;
import wold.item.KeySchema;
import wold.item.ValidationException;

/** The values of the {@link Parameter}s of one request, or of one action of a request. */
public final class Parameters {
    public static final int MAX_KEY_COUNT = 100;

    private static final int MAX_TOTAL_SEGMENTS = 1_000_000;
    private static final int MAX_PRIMARY_VALIDATOR_LEVELS = 62;
    private static final int MAX_UNNAMED_VALUE_LEVELS = 60;
    private static final Parameter[] REQUIRED_PARAMETERS = {Parameter.TABLE_NAME, Parameter.KEY, Parameter.ITEM};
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

    private long presentBits;

    /** The first error in a member's value. It yields to the violations of all members. */
    private @Nullable ValidationException valueError;

    private boolean hasInvalidExpressions;
    private boolean usesFallbackValidator;

    /** Reads the body of a read, which may have only the {@code allowed} members. */
    public static Parameters readRequest(JsonReader json, Tables tables, Set<Parameter> allowed) {
        return readRequest(json, tables, allowed, List.of()).requireValidValues();
    }

    /**
     * Reads the body of a write. The caller must call {@link #requireValidValues}.
     *
     * @param memberOrder see {@link JsonReader#takeViolations(List)}
     */
    public static Parameters readRequest(
            JsonReader json, Tables tables, Set<Parameter> allowed, List<String> memberOrder) {
        Parameters parameters = readMembers(json, null, allowed);
        parameters.checkMembers(json, tables, allowed, memberOrder);
        return parameters;
    }

    /** Reads an element of a batch or transaction. The caller must call {@link JsonReader#requireValidMembers} and {@link #requireValidValues}. */
    public static Parameters readAction(JsonReader json, Tables tables, Set<Parameter> allowed) {
        return readMembers(json, tables, allowed);
    }

    /** Like {@link #readAction}, and records a violation for a missing table name, key, item or {@code requiredExpression}. */
    public static Parameters readTransactionAction(
            JsonReader json, Tables tables, Set<Parameter> allowed, @Nullable Parameter requiredExpression) {
        int offset = json.findNextToken();
        Parameters parameters = readMembers(json, tables, allowed);
        for (Parameter required : REQUIRED_PARAMETERS) {
            if (allowed.contains(required) && !parameters.isPresent(required)) {
                json.addMissingMember(offset, required.getMemberName());
            }
        }
        if (requiredExpression != null && !parameters.isPresent(requiredExpression)) {
            json.addMissingMember(offset, requiredExpression.getMemberName());
        }
        return parameters;
    }

    private boolean isPresent(Parameter parameter) {
        return (presentBits & (1L << parameter.ordinal())) != 0;
    }

    /** With {@code tables}, it records the violations of the table's name. */
    private static Parameters readMembers(JsonReader json, @Nullable Tables tables, Set<Parameter> allowed) {
        json.beginObject();
        var parameters = new Parameters();
        for (String name; (name = json.nextMember()) != null; ) {
            Parameter parameter = getParameter(json, name, allowed);
            parameters.presentBits |= 1L << parameter.ordinal();
            int offset = json.findNextToken();
            try {
                parameters.readMember(json, parameter);
            } catch (ConstraintException e) {
                throw e;
            } catch (ValidationException e) {
                parameters.deferError(json, parameter, offset, e);
            }
            String tableName = parameters.tableName;
            if (parameter == Parameter.TABLE_NAME && tables != null && tableName != null) {
                tables.listViolations(tableName, true)
                        .forEach(clause -> json.addViolation(offset, null, tableName, clause));
            }
        }
        parameters.translateLegacyParameters();
        return parameters;
    }

    private void deferError(JsonReader json, Parameter parameter, int offset, ValidationException error) {
        int errorOffset = json.getPosition();
        int levelCount;
        try {
            // Each level of an attribute value is two of JSON.
            levelCount = json.skipValue(offset) / 2 - 1;
        } catch (MalformedJsonException _) {
            throw error;
        }
        usesFallbackValidator |= levelCount > MAX_PRIMARY_VALIDATOR_LEVELS;
        hasInvalidExpressions |= parameter != Parameter.KEY && parameter != Parameter.ITEM;
        if (valueError == null) {
            valueError = parameter == Parameter.VALUES && levelCount > MAX_UNNAMED_VALUE_LEVELS
                    ? new ValidationException("ExpressionAttributeValues contains invalid value: %s for key %s"
                            .formatted(error.getMessage(), findMemberName(json, offset, errorOffset)))
                    : error;
        }
    }

    /** Returns the member that contains {@code innerOffset} in the object at {@code offset}, and moves past that object. */
    private static @Nullable String findMemberName(JsonReader json, int offset, int innerOffset) {
        json.setPosition(offset);
        json.beginObject();
        String name = json.nextMember();
        for (json.skipValue(json.getPosition());
                name != null && json.getPosition() < innerOffset;
                json.skipValue(json.getPosition())) {
            name = json.nextMember();
        }
        json.skipValue(offset);
        return name;
    }

    private void translateLegacyParameters() {
        try {
            if (legacy != null && valueError == null) {
                legacy.translateInto(this, listParameters(presentBits));
            }
        } catch (ValidationException e) {
            valueError = e;
            hasInvalidExpressions = true;
        }
        legacy = null;
    }

    /**
     * DynamoDB has two validators. The primary one stops at the first violation of the table's name. It leaves a request that lacks
     * a required member, or is nested too deeply, to the fallback, which reports the name's syntax only after all other members.
     */
    private void checkMembers(JsonReader json, Tables tables, Set<Parameter> allowed, List<String> memberOrder) {
        for (Parameter required : REQUIRED_PARAMETERS) {
            if (allowed.contains(required) && !isPresent(required)) {
                json.addMissingMember(required.getMemberName());
                usesFallbackValidator = true;
            }
        }
        List<String> nameViolations =
                tableName == null ? List.of() : tables.listViolations(tableName, !usesFallbackValidator);
        if (!usesFallbackValidator && !nameViolations.isEmpty()) {
            json.discardViolations();
            throw Violations.createError("TableName", tableName, nameViolations.subList(0, 1));
        }
        if ("".equals(tableName)) {
            json.addViolation(json.getPosition(), "TableName", tableName, nameViolations.getFirst());
        }
        if (json.hasViolations()) {
            throw json.takeViolations(memberOrder);
        }
        if (!nameViolations.isEmpty()) {
            throw Violations.createError("TableName", tableName, nameViolations);
        }
    }

    /** Returns whether an error in the value of a member has left the expressions or their placeholders incomplete. */
    public boolean hasInvalidExpressions() {
        return hasInvalidExpressions;
    }

    public boolean hasInvalidValue() {
        return valueError != null;
    }

    @CanIgnoreReturnValue
    public Parameters requireValidValues() {
        if (valueError != null) {
            throw valueError;
        }
        return this;
    }

    /** Returns {@code error}, which does not depend on the table, as DynamoDB words it for a single write. */
    public ValidationException formatWriteError(ValidationException error) {
        return usesFallbackValidator || error instanceof ConstraintException || error instanceof EmptySetException
                ? error
                : new ConstraintException(List.of(error.getMessage()));
    }

    private static List<Parameter> listParameters(long bits) {
        return Arrays.stream(Parameter.values())
                .filter(parameter -> (bits & (1L << parameter.ordinal())) != 0)
                .toList();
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
            case INDEX_NAME -> indexName = TableNames.readName(json);
            case KEY -> key = json.readAttributes();
            case KEYS -> keys = readBatchList(json, MAX_KEY_COUNT, JsonReader::readAttributes);
            case ITEM -> item = json.readAttributes();
            case CONDITION -> condition = json.readSymbol();
            case UPDATE -> update = json.readSymbol();
            case KEY_CONDITION -> keyCondition = json.readSymbol();
            case FILTER -> filter = json.readSymbol();
            case PROJECTION -> projection = json.readSymbol();
            case NAMES -> names = json.readStringMap();
            case VALUES -> values = json.readSubstitutions();
            case RETURN_VALUES -> returnValues = json.readEnum(ALL_RETURN_VALUES);
            case RETURN_VALUES_ON_FAILURE ->
                returnOldOnFailure = json.readEnum(FAILURE_RETURN_VALUES) == ReturnValues.ALL_OLD;
            case RETURN_CAPACITY -> capacityDetail = readCapacityDetail(json);
            case RETURN_METRICS -> returnsMetrics = readMetricsOption(json);
            case CONSISTENT_READ -> consistentRead = json.readBoolean();
            case SELECT -> select = json.readEnum(ALL_SELECTS);
            case LIMIT -> limit = json.readInt(1, Integer.MAX_VALUE, false);
            case START_KEY -> startKey = json.readAttributes();
            case SCAN_FORWARD -> scanForward = json.readBoolean();
            case SEGMENT -> segment = json.readInt(0, MAX_TOTAL_SEGMENTS - 1, false);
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
        return readList(json, maxCount, true, elementReader);
    }

    /** Like {@link #readList(JsonReader, int, Function)}, with DynamoDB's wording for a list in RequestItems. */
    public static <T> List<T> readBatchList(JsonReader json, int maxCount, Function<JsonReader, T> elementReader) {
        return readList(json, maxCount, false, elementReader);
    }

    private static <T> List<T> readList(
            JsonReader json, int maxCount, boolean quotesValue, Function<JsonReader, T> elementReader) {
        int offset = json.findNextToken();
        json.beginArray();
        List<T> elements = new ArrayList<>();
        while (json.nextElement()) {
            if (elements.size() == maxCount) {
                json.addViolation(
                        offset,
                        quotesValue ? "[...]" : null,
                        Violations.formatLengthConstraint(maxCount + 1, 1, maxCount));
                throw json.takeViolations();
            }
            elements.add(elementReader.apply(json));
        }
        if (elements.isEmpty()) {
            json.addViolation(offset, quotesValue ? "[]" : null, Violations.formatLengthConstraint(0, 1, maxCount));
        }
        return elements;
    }

    /** Reads an object that has exactly one member, whose name tells {@code memberReader} its kind. */
    public static <T> T readUnion(JsonReader json, String errorMessage, Function<String, T> memberReader) {
        return readUnion(json, errorMessage, errorMessage, memberReader);
    }

    public static <T> T readUnion(
            JsonReader json, String messageIfEmpty, String messageIfSeveral, Function<String, T> memberReader) {
        json.beginObject();
        String name = json.nextMember();
        T value = name == null ? null : memberReader.apply(name);
        if (value == null || json.nextMember() != null) {
            throw new ValidationException(value == null ? messageIfEmpty : messageIfSeveral);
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
