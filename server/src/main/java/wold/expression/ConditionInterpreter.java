package wold.expression;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import wold.item.Value;
import wold.item.ValueType;
import wold.runtime.Invariants;

/**
 * Evaluates conditions. A missing attribute is null; with it, or with operands of different types, every comparison
 * except {@code <>} is false. No condition can fail, so there is no short-circuit evaluation and no jump instruction.
 */
final class ConditionInterpreter {
    private ConditionInterpreter() {}

    static boolean evaluateCondition(ProgramReader reader) {
        Opcode opcode = reader.readOpcode();
        return switch (opcode) {
            case AND, OR -> {
                boolean left = evaluateCondition(reader);
                boolean right = evaluateCondition(reader);
                yield opcode == Opcode.AND ? left && right : left || right;
            }
            case NOT -> !evaluateCondition(reader);
            case ATTRIBUTE_EXISTS -> evaluateOperand(reader) != null;
            case ATTRIBUTE_NOT_EXISTS -> evaluateOperand(reader) == null;
            case BETWEEN -> {
                Value operand = evaluateOperand(reader);
                boolean aboveLower = applyOperator(Opcode.GREATER_OR_EQUAL, operand, evaluateOperand(reader));
                boolean belowUpper = applyOperator(Opcode.LESS_OR_EQUAL, operand, evaluateOperand(reader));
                yield aboveLower && belowUpper;
            }
            case IN -> {
                int candidateCount = reader.readInteger() - 1;
                Value operand = evaluateOperand(reader);
                boolean found = false;
                for (int index = 0; index < candidateCount; index++) {
                    found |= applyOperator(Opcode.EQUAL, operand, evaluateOperand(reader));
                }
                yield found;
            }
            default -> applyOperator(opcode, evaluateOperand(reader), evaluateOperand(reader));
        };
    }

    private static boolean applyOperator(Opcode opcode, @Nullable Value left, @Nullable Value right) {
        if (left == null || right == null) {
            return opcode == Opcode.NOT_EQUAL;
        }
        ValueType type = left.getType();
        boolean comparable = type == right.getType() && type.isOrdered();
        boolean areByteStrings = comparable && type != ValueType.N;
        return switch (opcode) {
            case EQUAL -> left.equals(right);
            case NOT_EQUAL -> !left.equals(right);
            case LESS -> comparable && left.comparePayload(right) < 0;
            case LESS_OR_EQUAL -> comparable && left.comparePayload(right) <= 0;
            case GREATER -> comparable && left.comparePayload(right) > 0;
            case GREATER_OR_EQUAL -> comparable && left.comparePayload(right) >= 0;
            case ATTRIBUTE_TYPE -> right.getType() == ValueType.S && type.name().equals(right.getString());
            case BEGINS_WITH -> areByteStrings && hasPrefix(left, right);
            case CONTAINS ->
                areByteStrings
                        ? hasSubsequence(left, right)
                        : (type == ValueType.L || type.isSet()) && left.containsElement(right);
            default -> throw Invariants.createViolation("expected a condition, got opcode=%s", opcode);
        };
    }

    private static @Nullable Value evaluateOperand(ProgramReader reader) {
        Opcode opcode = reader.readOpcode();
        return switch (opcode) {
            case PATH -> reader.readPath();
            case CONSTANT -> reader.readConstant();
            case SIZE -> getSize(evaluateOperand(reader));
            default -> throw Invariants.createViolation("expected a condition operand, got opcode=%s", opcode);
        };
    }

    private static @Nullable Value getSize(@Nullable Value value) {
        if (value == null) {
            return null;
        }
        return switch (value.getType()) {
            case S -> Value.ofNumber(value.getString().length());
            case B -> Value.ofNumber(value.getPayloadLength());
            case SS, NS, BS, L, M -> Value.ofNumber(value.countElements());
            case N, BOOL, NULL -> null;
        };
    }

    private static boolean hasPrefix(Value text, Value prefix) {
        return prefix.getPayloadLength() <= text.getPayloadLength()
                && Arrays.equals(
                        text.getArray(),
                        text.getPayloadOffset(),
                        text.getPayloadOffset() + prefix.getPayloadLength(),
                        prefix.getArray(),
                        prefix.getPayloadOffset(),
                        prefix.getEnd());
    }

    /** Knuth-Morris-Pratt: a naive search of 400 KB for 200 KB would stall the event loop for seconds. */
    private static boolean hasSubsequence(Value text, Value pattern) {
        int patternLength = pattern.getPayloadLength();
        if (patternLength > text.getPayloadLength()) {
            return false;
        }
        int[] borders = new int[patternLength + 1];
        for (int index = 1; index < patternLength; index++) {
            byte next = pattern.getArray()[pattern.getPayloadOffset() + index];
            borders[index + 1] = extendMatch(pattern, borders, borders[index], next);
        }
        int matched = 0;
        for (int position = text.getPayloadOffset(); position < text.getEnd() && matched < patternLength; position++) {
            matched = extendMatch(pattern, borders, matched, text.getArray()[position]);
        }
        return matched == patternLength;
    }

    /** Returns the length of the longest prefix of {@code pattern} that ends with {@code next}. */
    private static int extendMatch(Value pattern, int[] borders, int matchedLength, byte next) {
        for (int length = matchedLength; ; length = borders[length]) {
            if (pattern.getArray()[pattern.getPayloadOffset() + length] == next) {
                return length + 1;
            }
            if (length == 0) {
                return 0;
            }
        }
    }
}
