package wold.expression;

import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import wold.item.ValidationException;
import wold.item.Value;

/** Matches the ExpressionAttributeValues of a request with the placeholders of a template, in one pass. */
final class ValueBinder {
    private static final Value[] NO_VALUES = {};

    /** A value placeholder, and the expression that uses it first. */
    record Slot(Value placeholder, int valueIndex, ExpressionKind kind) {}

    private final Slot[] sortedSlots;
    private final ValueCheck[] checks;

    ValueBinder(Collection<Slot> sortedSlots, Collection<ValueCheck> checks) {
        this.sortedSlots = sortedSlots.toArray(Slot[]::new);
        this.checks = checks.toArray(ValueCheck[]::new);
    }

    int getValueCount() {
        return sortedSlots.length;
    }

    /** Returns false if only the types of the values decide whether they are valid. */
    boolean checksValueContent() {
        return Arrays.stream(checks).anyMatch(ValueCheck::checksContent);
    }

    /** Returns the values by value index. */
    Value[] bindValues(byte @Nullable [] valueMap) {
        if (valueMap == null) {
            if (sortedSlots.length > 0) {
                throw createUndefinedError(sortedSlots[0]);
            }
            return NO_VALUES;
        }
        Value[] values = new Value[sortedSlots.length];
        int position = Value.wrap(valueMap).getPayloadOffset();
        for (Slot slot : sortedSlots) {
            if (position == valueMap.length || !slot.placeholder().equals(Value.wrap(valueMap, position))) {
                throw createMismatchError(Value.wrap(valueMap));
            }
            Value value = Value.wrap(valueMap, position + slot.placeholder().getEncodedLength());
            values[slot.valueIndex()] = value;
            position = value.getEnd();
        }
        if (position != valueMap.length) {
            throw createMismatchError(Value.wrap(valueMap));
        }
        for (ValueCheck check : checks) {
            check.checkValues(values);
        }
        return values;
    }

    private ValidationException createMismatchError(Value map) {
        Set<String> unused = new LinkedHashSet<>();
        for (Value key = map.getFirstChild(); key != null; key = map.getNextChild(key.getMemberValue())) {
            unused.add(key.getString());
        }
        // The errors come in the order of the text, which is that of the value indexes.
        Value[] values = new Value[sortedSlots.length];
        for (Slot slot : Arrays.stream(sortedSlots)
                .sorted(Comparator.comparingInt(Slot::valueIndex))
                .toList()) {
            Value value = map.findMember(slot.placeholder());
            if (value == null) {
                Arrays.stream(checks)
                        .filter(check ->
                                check instanceof ValueCheck.OperandType type && type.valueIndex() < slot.valueIndex())
                        .forEach(check -> check.checkValues(values));
                return createUndefinedError(slot);
            }
            values[slot.valueIndex()] = value;
            unused.remove(slot.placeholder().getString());
        }
        return Placeholders.createUnusedError(Placeholders.VALUES_PARAMETER, ':', unused);
    }

    private static ValidationException createUndefinedError(Slot slot) {
        return slot.kind()
                .createError("An expression attribute value used in expression is not defined; attribute value: "
                        + slot.placeholder().getString());
    }
}
