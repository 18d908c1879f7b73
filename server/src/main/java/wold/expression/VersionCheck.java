package wold.expression;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import wold.item.Value;
import wold.item.ValueType;

/**
 * Recognizes optimistic locking, whose repetition fails its condition: that requires a top-level attribute to be absent or to equal a
 * number, and the update increments it by 1. Any other change of the attribute does not count, since a balance or a status can return to its value.
 */
final class VersionCheck {
    private static final long NO_NAME = -1;

    private final ProgramReader reader;

    /** An absent attribute has the version 0. */
    private final Map<Long, BigDecimal> versionByNameIndex = new HashMap<>();

    /** It is neither a top-level attribute nor a number if both members are unset. */
    private record Operand(long nameIndex, @Nullable BigDecimal number) {
        boolean equalsNumber(BigDecimal expected) {
            return number != null && number.compareTo(expected) == 0;
        }
    }

    /** {@code reader} is at the instructions of a condition, which those of an update follow. */
    VersionCheck(ProgramReader reader) {
        this.reader = reader;
    }

    boolean incrementsCheckedVersion() {
        readCondition(true);
        reader.readOpcode();
        for (int remaining = reader.readInteger(); remaining > 0; remaining--) {
            long nameIndex = reader.readIndex();
            int position = reader.getPosition();
            BigDecimal version = versionByNameIndex.get(nameIndex);
            if (version != null && isIncrement(nameIndex, version)) {
                return true;
            }
            reader.setPosition(position);
            PathTree.readTargets(reader);
        }
        return false;
    }

    /** {@code isRequired} means that the whole condition is false unless this part holds. */
    private void readCondition(boolean isRequired) {
        Opcode opcode = reader.readOpcode();
        switch (opcode) {
            case AND, OR -> {
                readCondition(isRequired && opcode == Opcode.AND);
                readCondition(isRequired && opcode == Opcode.AND);
            }
            case NOT -> readCondition(false);
            case ATTRIBUTE_NOT_EXISTS -> recordVersion(isRequired, readOperand(), BigDecimal.ZERO);
            case EQUAL -> {
                Operand left = readOperand();
                Operand right = readOperand();
                recordVersion(isRequired, left, right.number);
                recordVersion(isRequired, right, left.number);
            }
            case ATTRIBUTE_EXISTS -> skipOperands(1);
            case BETWEEN -> skipOperands(3);
            case IN -> skipOperands(reader.readInteger());
            default -> skipOperands(2);
        }
    }

    private void recordVersion(boolean isRequired, Operand attribute, @Nullable BigDecimal version) {
        if (isRequired && attribute.nameIndex != NO_NAME && version != null) {
            versionByNameIndex.put(attribute.nameIndex, version);
        }
    }

    private boolean isIncrement(long nameIndex, BigDecimal version) {
        Opcode action = reader.readOpcode();
        if (action != Opcode.SET) {
            return action == Opcode.ADD && readOperand().equalsNumber(BigDecimal.ONE);
        }
        int position = reader.getPosition();
        if (reader.readOpcode() == Opcode.PLUS) {
            return readOperand().nameIndex == nameIndex && readOperand().equalsNumber(BigDecimal.ONE);
        }
        reader.setPosition(position);
        return readOperand().equalsNumber(version.add(BigDecimal.ONE));
    }

    private void skipOperands(int count) {
        for (int index = 0; index < count; index++) {
            var _ = readOperand();
        }
    }

    private Operand readOperand() {
        switch (reader.readOpcode()) {
            case CONSTANT -> {
                Value value = reader.readConstant();
                return new Operand(NO_NAME, value.getType() == ValueType.N ? value.getDecimal() : null);
            }
            case PATH -> {
                int stepCount = reader.readInteger();
                long step = 0;
                for (int index = 0; index < stepCount; index++) {
                    step = reader.readIndex();
                }
                return new Operand(stepCount == 1 ? step / 2 : NO_NAME, null);
            }
            case SIZE -> skipOperands(1);
            default -> skipOperands(2);
        }
        return new Operand(NO_NAME, null);
    }
}
