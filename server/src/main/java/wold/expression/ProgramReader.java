package wold.expression;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.item.Encoding;
import wold.item.Value;

/**
 * The position of one evaluation in a program, and the item that its paths refer to. A program is:
 *
 * <ol>
 *   <li>one byte of flags (see {@link WritePrograms})
 *   <li>one byte with another flag and the count of actions in the request, which share its work limit
 *   <li>the varint counts of names and of values, then the names and the values, each encoded once however often it is
 *       used
 *   <li>for a put, the item; for an update, the key attributes, from which a missing item is created
 *   <li>the {@link Opcode} instructions of the condition, then those of the update
 * </ol>
 */
final class ProgramReader {
    private final WorkMeter meter;
    private final PathResolver resolver;
    private byte[] program = {};
    private final ByteReader code = new ByteReader(program);
    private boolean itemExists;
    private int nameCount;
    private int constantCount;
    private int[] constantOffsets = {};

    ProgramReader(WorkMeter meter) {
        this.meter = meter;
        resolver = new PathResolver(meter);
    }

    /** Starts an evaluation, with the position after the values. */
    void open(byte[] newProgram, byte @Nullable [] item) {
        program = newProgram;
        itemExists = item != null;
        if (item != null) {
            resolver.open(item);
        }
        setPosition(WritePrograms.HEADER_BYTES);
        meter.reset(WritePrograms.getActionCount(program), item == null ? 0 : item.length);
        nameCount = code.readCount();
        constantCount = nameCount + code.readCount();
        if (constantCount > constantOffsets.length) {
            constantOffsets = new int[constantCount];
        }
        for (int index = 0; index < constantCount; index++) {
            constantOffsets[index] = skipValue();
        }
    }

    boolean hasEmptyValue() {
        for (int index = nameCount; index < constantCount; index++) {
            if (Value.wrap(program, constantOffsets[index]).getPayloadLength() == 0) {
                return true;
            }
        }
        return false;
    }

    int getPosition() {
        return code.getPosition();
    }

    void setPosition(int offset) {
        code.wrap(program, offset, program.length - offset);
    }

    Opcode readOpcode() {
        return code.readEnum(Opcode.CONSTANTS);
    }

    /** Reads a count. */
    int readInteger() {
        return code.readVarint();
    }

    long readIndex() {
        return code.readVarlong();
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
        int offset = itemExists ? 0 : PathResolver.ABSENT;
        for (int remaining = code.readVarint(); remaining > 0; remaining--) {
            long step = code.readVarlong();
            long index = step >>> 1;
            if (offset != PathResolver.ABSENT) {
                offset = (step & 1) == 0
                        ? resolver.findMember(offset, program, constantOffsets[(int) index])
                        : resolver.findElement(offset, index);
            }
        }
        return offset == PathResolver.ABSENT ? null : resolver.getValue(offset);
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

    /** Skips an encoded value and returns its offset in the program. */
    int skipValue() {
        return code.skip(Encoding.getEnd(program, code.getPosition()) - code.getPosition());
    }
}
