package wold.expression;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import wold.item.Items;
import wold.item.ValidationException;
import wold.item.Value;
import wold.item.ValueType;

/** Resolves name placeholders and numbers value placeholders while the expressions of one request are parsed. */
final class Placeholders {
    static final String NAMES_PARAMETER = "ExpressionAttributeNames";
    static final String VALUES_PARAMETER = "ExpressionAttributeValues";
    private static final Pattern PLACEHOLDER = Pattern.compile("[#:]\\w+");
    private static final int MAX_PLACEHOLDER_BYTES = 255;
    private static final int MAX_NAME_BYTES = 65_535;
    private static final int MAX_LISTED_PLACEHOLDERS = 20;

    /** More than the expressions of one request can use. */
    private static final int MAX_PLACEHOLDER_COUNT = 16_384;

    private final Map<String, Value> nameByPlaceholder = new LinkedHashMap<>();
    private final Set<String> usedNames = new HashSet<>();

    /** Placeholders are ASCII, so this order is that of an encoded map. */
    private final Map<String, ValueBinder.Slot> slotByPlaceholder = new TreeMap<>();

    private final List<ValueCheck> checks = new ArrayList<>();

    Placeholders(@Nullable Value names) {
        if (names == null) {
            return;
        }
        for (Value key = names.getFirstChild(); key != null; key = names.getNextChild(key.getMemberValue())) {
            checkSyntax(NAMES_PARAMETER, '#', key.getString());
            Value name = key.getMemberValue();
            int nameLength = name.getPayloadLength();
            if (name.getType() != ValueType.S || nameLength == 0 || nameLength > MAX_NAME_BYTES) {
                throw new ValidationException(NAMES_PARAMETER + " contains invalid value: "
                        + (nameLength == 0 ? "Empty attribute name" : "Expected a name of at most 65535 bytes")
                        + " for key " + key.getString());
            }
            nameByPlaceholder.put(key.getString(), name);
        }
    }

    Value resolveName(ExpressionKind kind, String placeholder) {
        checkLength(NAMES_PARAMETER, placeholder);
        Value name = nameByPlaceholder.get(placeholder);
        if (name == null) {
            throw kind.createError("An expression attribute name used in the document path is not defined; "
                    + "attribute name: " + placeholder);
        }
        usedNames.add(placeholder);
        return name;
    }

    int resolveValueIndex(ExpressionKind kind, String placeholder) {
        checkLength(VALUES_PARAMETER, placeholder);
        int nextIndex = slotByPlaceholder.size();
        return slotByPlaceholder
                .computeIfAbsent(placeholder, _ -> new ValueBinder.Slot(Value.ofString(placeholder), nextIndex, kind))
                .valueIndex();
    }

    void addCheck(ValueCheck check) {
        checks.add(check);
    }

    /** Call it after the last expression. Rejects unused names. */
    ValueBinder createBinder() {
        List<String> unusedNames = new ArrayList<>(nameByPlaceholder.keySet());
        unusedNames.removeAll(usedNames);
        if (!unusedNames.isEmpty()) {
            throw createUnusedError(NAMES_PARAMETER, '#', unusedNames);
        }
        return new ValueBinder(slotByPlaceholder.values(), checks);
    }

    /** Checks what does not depend on the text of the expressions. */
    static void checkMap(String parameterName, byte @Nullable [] map, boolean hasExpression) {
        if (map != null && !hasExpression) {
            throw new ValidationException(parameterName + " can only be specified when using expressions");
        }
        if (map != null && Items.isEmpty(map)) {
            throw new ValidationException(parameterName + " must not be empty");
        }
        if (map != null
                && map.length > MAX_PLACEHOLDER_COUNT
                && Value.wrap(map).countElements() > MAX_PLACEHOLDER_COUNT) {
            throw new ValidationException("Value provided in " + parameterName + " unused in expressions: it has over "
                    + MAX_PLACEHOLDER_COUNT + " keys");
        }
    }

    static ValidationException createUnusedError(String parameterName, char prefix, Collection<String> unused) {
        List<String> listed = unused.stream().limit(MAX_LISTED_PLACEHOLDERS).toList();
        listed.forEach(placeholder -> checkSyntax(parameterName, prefix, placeholder));
        return new ValidationException("Value provided in " + parameterName + " unused in expressions: keys: {"
                + String.join(", ", listed) + "}");
    }

    private static void checkSyntax(String parameterName, char prefix, String placeholder) {
        checkLength(parameterName, placeholder);
        if (placeholder.indexOf(prefix) != 0
                || !PLACEHOLDER.matcher(placeholder).matches()) {
            throw new ValidationException(
                    parameterName + " contains invalid key: Syntax error; key: \"" + placeholder + "\"");
        }
    }

    private static void checkLength(String parameterName, String placeholder) {
        if (placeholder.length() > MAX_PLACEHOLDER_BYTES) {
            throw new ValidationException(parameterName + " contains invalid key: The expression attribute map "
                    + "contains a key that is too long; size of key: " + placeholder.length());
        }
    }
}
