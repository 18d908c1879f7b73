package wold.expression;

import org.jspecify.annotations.Nullable;
import wold.item.Encoding;
import wold.item.Value;
import wold.runtime.ByteReader;

/**
 * The position of one evaluation in a program, and the item that its paths refer to. A program is:
 *
 * <ol>
 *   <li>one byte of flags (see {@link WritePrograms})
 *   <li>the varint counts of names and of values, then the names and the values, each encoded once however often it is
 *       used
 *   <li>for a put, the item; for an update, the key attributes, from which a missing item is created
 *   <li>the {@link Opcode} instructions of the condition, then those of the update
 * </ol>
 */
final class ProgramReader {
    private final byte[] program;
    private final ByteReader code;
    private final PathResolver resolver;
    private final int nameCount;
    private final int[] constantOffsets;

    ProgramReader(byte[] program, @Nullable Value item) {
        this.program = program;
        this.resolver = new PathResolver(item);
        code = new ByteReader(program);
        code.skip(1);
        nameCount = code.readCount();
        constantOffsets = new int[nameCount + code.readCount()];
        for (int index = 0; index < constantOffsets.length; index++) {
            constantOffsets[index] = skipValue();
        }
    }

    Value readAttributes() {
        return Value.wrap(program, skipValue());
    }

    Opcode readOpcode() {
        return code.readEnum(Opcode.CONSTANTS);
    }

    /** Reads a count or a list index. */
    int readInteger() {
        return code.readVarint();
    }

    Value readName() {
        return Value.wrap(program, constantOffsets[code.readVarint()]);
    }

    /** Reads the argument of {@link Opcode#CONSTANT}. */
    Value readConstant() {
        return Value.wrap(program, constantOffsets[nameCount + code.readVarint()]);
    }

    /** Reads the arguments of {@link Opcode#PATH} and returns the value at that path in the item, if there is one. */
    @Nullable
    Value readPath() {
        Value value = resolver.getItem();
        for (int remaining = code.readVarint(); remaining > 0; remaining--) {
            long step = code.readVarlong();
            int index = (int) (step >>> 1);
            if (value != null) {
                value = (step & 1) == 0
                        ? resolver.findMember(value, Value.wrap(program, constantOffsets[index]))
                        : resolver.findElement(value, index);
            }
        }
        return value;
    }

    /** Skips an operand of an update without evaluating it. */
    void skipOperand() {
        switch (readOpcode()) {
            case CONSTANT -> code.readVarint();
            case PATH -> {
                for (int remaining = code.readVarint(); remaining > 0; remaining--) {
                    code.readVarlong();
                }
            }
            default -> {
                skipOperand();
                skipOperand();
            }
        }
    }

    private int skipValue() {
        return code.skip(Encoding.getEnd(program, code.getPosition()) - code.getPosition());
    }
}
