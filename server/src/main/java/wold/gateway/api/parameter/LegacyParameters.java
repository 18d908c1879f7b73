package wold.gateway.api.parameter;

import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.expression.Dialect;
import wold.expression.ExpressionCompiler;
import wold.gateway.json.JsonReader;
import wold.item.ItemWriter;
import wold.item.Items;
import wold.item.ValidationException;
import wold.item.Value;
import wold.item.ValueType;

/** Reads the parameters that predate expressions, and translates them into expressions. */
final class LegacyParameters {
    private static final Set<Parameter> LEGACY = EnumSet.range(Parameter.ATTRIBUTES_TO_GET, Parameter.KEY_CONDITIONS);
    private static final Set<Parameter> EXPRESSIONS = EnumSet.range(Parameter.PROJECTION, Parameter.KEY_CONDITION);

    /** Parsing stops at this count, because many more would exceed the size limit of an expression. */
    private static final int MAX_ATTRIBUTE_COUNT = 1000;

    /** Bounds the size and the nesting of a translated condition. */
    private static final int MAX_COMPARISON_COUNT = 150;

    // Attributes are sorted by name, so the program and its digest do not depend on the order of JSON members.
    private final Map<Parameter, Map<String, LegacyCondition>> conditionsByParameter = new EnumMap<>(Parameter.class);
    private Map<String, LegacyUpdate> updates = Map.of();
    private List<String> attributesToGet = List.of();
    private @Nullable ConditionalOperator conditionalOperator;

    private final Map<String, String> nameByPlaceholder = new HashMap<>();
    private final Map<String, Object> valueByPlaceholder = new HashMap<>();

    /** A lower bound of the size of the names and values. */
    private int substitutionBytes;

    /** Separates the generated placeholders from those of the request's own expressions. */
    private String placeholderPrefix = "";

    private enum ConditionalOperator {
        OR,
        AND
    }

    void readMember(JsonReader json, Parameter parameter) {
        switch (parameter) {
            case ATTRIBUTES_TO_GET ->
                attributesToGet = Parameters.readList(json, MAX_ATTRIBUTE_COUNT, JsonReader::readString);
            case ATTRIBUTE_UPDATES -> updates = readMap(json, parameter, _ -> LegacyUpdate.readUpdate(json));
            case CONDITIONAL_OPERATOR -> conditionalOperator = json.readEnum(ConditionalOperator.values());
            default ->
                conditionsByParameter.put(
                        parameter,
                        readMap(
                                json,
                                parameter,
                                name -> LegacyCondition.readCondition(json, name, parameter == Parameter.EXPECTED)));
        }
    }

    /** Sets the expressions and placeholders of {@code target}, whose request has the {@code present} members. */
    void translateInto(Parameters target, List<Parameter> present) {
        if (present.stream().filter(LEGACY::contains).allMatch(Parameter.KEY_CONDITIONS::equals)
                && target.keyCondition == null
                && (target.filter != null || target.projection != null)) {
            addKeyConditions(target);
            return;
        }
        rejectExpressions(present);
        if (conditionalOperator != null
                && getConditions(Parameter.EXPECTED).isEmpty()
                && getConditions(Parameter.QUERY_FILTER).isEmpty()
                && getConditions(Parameter.SCAN_FILTER).isEmpty()) {
            throw new ValidationException("ConditionalOperator cannot be used without Filter or Expected");
        }
        target.keyCondition = translateKeyConditions();
        target.condition = translateConditions(Parameter.EXPECTED);
        target.filter = translateConditions(
                present.contains(Parameter.QUERY_FILTER) ? Parameter.QUERY_FILTER : Parameter.SCAN_FILTER);
        target.update = translateUpdates();
        target.projection = translateProjection();
        target.attributesToGet = attributesToGet.isEmpty() ? null : encodeStrings(attributesToGet);
        target.dialect = Dialect.TRANSLATED;
        target.names = nameByPlaceholder.isEmpty() ? null : Items.encode(nameByPlaceholder);
        target.values = valueByPlaceholder.isEmpty() ? null : Items.encode(valueByPlaceholder);
    }

    /** KeyConditions is the one legacy parameter that may accompany expressions. */
    private void addKeyConditions(Parameters target) {
        placeholderPrefix = "KeyConditions_";
        for (String reserved : List.of("#" + placeholderPrefix, ":" + placeholderPrefix)) {
            if ((target.filter + " " + target.projection).contains(reserved)) {
                throw new ValidationException("With KeyConditions, no placeholder may start with " + reserved);
            }
        }
        target.keyCondition = translateKeyConditions();
        target.names = mergePlaceholders(target.names, nameByPlaceholder, Parameter.NAMES);
        target.values = mergePlaceholders(target.values, valueByPlaceholder, Parameter.VALUES);
    }

    private static byte[] mergePlaceholders(
            byte @Nullable [] requested, Map<String, ?> generated, Parameter parameter) {
        Map<String, Object> merged = new HashMap<>();
        if (requested != null) {
            if (Items.isEmpty(requested)) {
                throw new ValidationException(parameter.getMemberName() + " must not be empty");
            }
            Value map = Value.wrap(requested);
            for (Value name = map.getFirstChild(); name != null; name = map.getNextChild(name.getMemberValue())) {
                merged.put(name.getString(), name.getMemberValue());
            }
        }
        merged.putAll(generated);
        return Items.encode(merged);
    }

    private @Nullable String translateKeyConditions() {
        for (LegacyCondition condition : getConditions(Parameter.KEY_CONDITIONS).values()) {
            if (!condition.operator().isKeyOperator()) {
                throw new ValidationException("Attempted conditional constraint is not an indexable operation");
            }
        }
        return translateConditions(Parameter.KEY_CONDITIONS);
    }

    private static byte[] encodeStrings(List<String> strings) {
        ItemWriter writer = new ItemWriter().beginContainer(ValueType.L);
        strings.forEach(writer::writeString);
        return writer.endContainer().toByteArray();
    }

    private static void rejectExpressions(List<Parameter> present) {
        if (present.stream().anyMatch(EXPRESSIONS::contains)) {
            throw new ValidationException(
                    "Can not use both expression and non-expression parameters in the same request: "
                            + "Non-expression parameters: " + formatNames(present, LEGACY)
                            + " Expression parameters: " + formatNames(present, EXPRESSIONS));
        }
        for (Parameter placeholders : List.of(Parameter.NAMES, Parameter.VALUES)) {
            if (present.contains(placeholders)) {
                throw new ValidationException(
                        placeholders.getMemberName() + " can only be specified when using expressions");
            }
        }
    }

    private static String formatNames(List<Parameter> present, Set<Parameter> selected) {
        return present.stream()
                .filter(selected::contains)
                .map(Parameter::getMemberName)
                .collect(Collectors.joining(", ", "{", "}"));
    }

    private Map<String, LegacyCondition> getConditions(Parameter parameter) {
        return conditionsByParameter.getOrDefault(parameter, Map.of());
    }

    private @Nullable String translateConditions(Parameter parameter) {
        boolean isDisjunction = conditionalOperator == ConditionalOperator.OR && parameter != Parameter.KEY_CONDITIONS;
        var expression = new StringJoiner(isDisjunction ? " OR " : " AND ");
        getConditions(parameter)
                .forEach((name, condition) -> expression.add(condition.formatExpression(
                        addName(name),
                        condition.operands().stream().map(this::addValue).toList())));
        return expression.length() == 0 ? null : expression.toString();
    }

    private @Nullable String translateUpdates() {
        Map<String, StringJoiner> actionsByClause = new TreeMap<>();
        Function<String, StringJoiner> getClause =
                clause -> actionsByClause.computeIfAbsent(clause, _ -> new StringJoiner(",", clause + " ", ""));
        updates.forEach((attributeName, update) -> {
            String name = addName(attributeName);
            Value value = update.value();
            if (value == null) {
                getClause.apply("REMOVE").add(name);
            } else if (update.action() == LegacyUpdate.Action.PUT) {
                getClause.apply("SET").add(name + "=" + addValue(value));
            } else if (value.getType() == ValueType.L) {
                getClause
                        .apply("SET")
                        .add("%s=list_append(if_not_exists(%s,%s),%s)"
                                .formatted(name, name, addValue(List.of()), addValue(value)));
            } else {
                getClause.apply(update.action().name()).add(name + " " + addValue(value));
            }
        });
        var expression = new StringJoiner(" ");
        actionsByClause.values().forEach(actions -> expression.add(actions.toString()));
        return finishExpression(Parameter.ATTRIBUTE_UPDATES, expression);
    }

    private @Nullable String translateProjection() {
        var expression = new StringJoiner(",");
        Set<String> distinctNames = new HashSet<>();
        for (String name : attributesToGet) {
            if (!distinctNames.add(name)) {
                throw createDuplicateError(name);
            }
            expression.add(addName(name));
        }
        return finishExpression(Parameter.ATTRIBUTES_TO_GET, expression);
    }

    private static @Nullable String finishExpression(Parameter parameter, StringJoiner expression) {
        if (expression.length() > ExpressionCompiler.MAX_EXPRESSION_BYTES) {
            throw new ValidationException("%s has too many elements: its expression has %d bytes, and the limit is %d"
                    .formatted(
                            parameter.getMemberName(), expression.length(), ExpressionCompiler.MAX_EXPRESSION_BYTES));
        }
        return expression.length() == 0 ? null : expression.toString();
    }

    private String addName(String name) {
        if (name.isEmpty()) {
            throw ValidationException.createForParameter("Empty attribute name");
        }
        countSubstitutionBytes(name.length());
        return addPlaceholder("#", nameByPlaceholder, name);
    }

    private void countSubstitutionBytes(int byteCount) {
        substitutionBytes += byteCount;
        if (substitutionBytes > ExpressionCompiler.MAX_SUBSTITUTION_BYTES) {
            throw new ValidationException(JsonReader.SUBSTITUTIONS_TOO_LARGE);
        }
    }

    private String addValue(Object value) {
        countSubstitutionBytes(
                value instanceof Value encoded ? Items.getValueSize(encoded.getArray(), encoded.getOffset()) : 0);
        return addPlaceholder(":", valueByPlaceholder, value);
    }

    private <T> String addPlaceholder(String prefix, Map<String, T> substitutions, T substitution) {
        String placeholder = prefix + placeholderPrefix + Integer.toString(substitutions.size(), Character.MAX_RADIX);
        substitutions.put(placeholder, substitution);
        return placeholder;
    }

    private static <T> Map<String, T> readMap(JsonReader json, Parameter parameter, Function<String, T> elementReader) {
        json.beginObject();
        Map<String, T> elements = new TreeMap<>();
        int maxCount = parameter == Parameter.ATTRIBUTE_UPDATES ? MAX_ATTRIBUTE_COUNT : MAX_COMPARISON_COUNT;
        for (String name; (name = json.nextMember()) != null; ) {
            if (elements.size() == maxCount) {
                throw new ValidationException(parameter.getMemberName() + " has too many elements: over " + maxCount);
            }
            if (elements.put(name, elementReader.apply(name)) != null) {
                throw createDuplicateError(name);
            }
        }
        return elements;
    }

    private static ValidationException createDuplicateError(String name) {
        return ValidationException.createForParameter("Duplicate value in attribute name: " + name);
    }
}
