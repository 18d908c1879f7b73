package wold.expression;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.item.Encoding;
import wold.item.Value;
import wold.item.ValueType;
import wold.runtime.Invariants;

/**
 * Evaluates conditions. A missing attribute is null; with it, or with operands of different types, every comparison
 * except {@code <>} is false. Only the work limit can fail a condition, so there is no short-circuit evaluation and
 * no jump instruction.
 */
final class ConditionInterpreter {
    private static final int MIN_CACHED_SIZE_BYTES = 256;

    private final ProgramReader reader;
    private final WorkMeter meter;
    private final Map<Location, Integer> sizes = new HashMap<>();

    /** Where a value is. The array is compared by identity. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Location(byte[] array, int offset) {}

    ConditionInterpreter(ProgramReader reader, WorkMeter meter) {
        this.reader = reader;
        this.meter = meter;
    }

    /** Evaluates the condition at the reader's position. */
    boolean evaluateCondition() {
        sizes.clear();
        return evaluateNode();
    }

    private boolean evaluateNode() {
        Opcode opcode = reader.readOpcode();
        return switch (opcode) {
            case AND, OR -> {
                boolean left = evaluateNode();
                boolean right = evaluateNode();
                yield opcode == Opcode.AND ? left && right : left || right;
            }
            case NOT -> !evaluateNode();
            case ATTRIBUTE_EXISTS -> evaluateOperand() != null;
            case ATTRIBUTE_NOT_EXISTS -> evaluateOperand() == null;
            case BETWEEN -> {
                Value operand = evaluateOperand();
                boolean aboveLower = applyOperator(Opcode.GREATER_OR_EQUAL, operand, evaluateOperand());
                boolean belowUpper = applyOperator(Opcode.LESS_OR_EQUAL, operand, evaluateOperand());
                yield aboveLower && belowUpper;
            }
            case IN -> {
                int candidateCount = reader.readInteger() - 1;
                Value operand = evaluateOperand();
                boolean found = false;
                for (int index = 0; index < candidateCount; index++) {
                    found |= applyOperator(Opcode.EQUAL, operand, evaluateOperand());
                }
                yield found;
            }
            default -> applyOperator(opcode, evaluateOperand(), evaluateOperand());
        };
    }

    private boolean applyOperator(Opcode opcode, @Nullable Value left, @Nullable Value right) {
        if (left == null || right == null) {
            return opcode == Opcode.NOT_EQUAL;
        }
        meter.addBulkBytes(Math.min(left.getPayloadLength(), right.getPayloadLength()));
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
            case ATTRIBUTE_TYPE -> right.equals(Value.ofString(type.name()));
            case BEGINS_WITH -> areByteStrings && hasPrefix(left, right);
            case CONTAINS ->
                areByteStrings
                        ? hasSubstring(left, right)
                        : (type == ValueType.L || type.isSet()) && hasElement(left, right);
            default -> throw Invariants.createViolation("expected a condition, got opcode=%s", opcode);
        };
    }

    private @Nullable Value evaluateOperand() {
        Opcode opcode = reader.readOpcode();
        return switch (opcode) {
            case PATH -> reader.readPath();
            case CONSTANT -> reader.readConstant();
            case SIZE -> getSize(evaluateOperand());
            default -> throw Invariants.createViolation("expected a condition operand, got opcode=%s", opcode);
        };
    }

    private @Nullable Value getSize(@Nullable Value value) {
        if (value == null) {
            return null;
        }
        return switch (value.getType()) {
            case B -> Value.ofNumber(value.getPayloadLength());
            case S, SS, NS, BS, L, M ->
                Value.ofNumber(
                        value.getPayloadLength() < MIN_CACHED_SIZE_BYTES
                                ? computeSize(value)
                                : sizes.computeIfAbsent(
                                        new Location(value.getArray(), value.getOffset()), _ -> computeSize(value)));
            case N, BOOL, NULL -> null;
        };
    }

    /** Returns the number of elements or members, or of a string's UTF-16 code units. */
    private int computeSize(Value value) {
        if (value.getType() == ValueType.S) {
            meter.addSteps(value.getPayloadLength());
            return value.getString().length();
        }
        int elementCount = value.countElements();
        meter.addSteps(elementCount);
        return elementCount;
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

    private boolean hasSubstring(Value text, Value pattern) {
        if (pattern.getPayloadLength() > text.getPayloadLength()) {
            return false;
        }
        meter.addSteps(text.getPayloadLength());
        return SubstringSearch.containsPayload(text, pattern);
    }

    private boolean hasElement(Value container, Value element) {
        meter.addBulkBytes(container.getPayloadLength());
        byte[] array = container.getArray();
        for (int position = container.getPayloadOffset(); position < container.getEnd(); ) {
            meter.addSteps(1);
            int elementEnd = Encoding.getEnd(array, position);
            if (element.equalsRange(array, position, elementEnd)) {
                return true;
            }
            position = elementEnd;
        }
        return false;
    }
}
