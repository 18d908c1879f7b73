package wold.expression;

import java.util.Arrays;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.DeltaReader;
import wold.item.DeltaWriter;
import wold.item.Encoding;

/**
 * A write program as the reference of others that differ from it only in their values, the values of their attributes and
 * their second byte. {@link ProgramReader} describes the format.
 */
public final class ProgramShape {
    private final byte[] reference;
    private final int valuesOffset;
    private final int valueCount;
    private final int attributesOffset;
    private final int codeOffset;

    public ProgramShape(byte[] program) {
        reference = program;
        var reader = new ByteReader(program);
        reader.skip(WritePrograms.HEADER_BYTES);
        int nameCount = reader.readCount();
        valueCount = reader.readCount();
        valuesOffset = skipValues(program, reader.getPosition(), nameCount);
        attributesOffset = skipValues(program, valuesOffset, valueCount);
        codeOffset = skipValues(program, attributesOffset, WritePrograms.hasAttributes(program) ? 1 : 0);
    }

    public boolean matchesProgram(byte[] program) {
        int start = WritePrograms.HEADER_BYTES;
        if (program[0] != reference[0]
                || program.length < valuesOffset
                || !Arrays.equals(reference, start, valuesOffset, program, start, valuesOffset)) {
            return false;
        }
        int offset = skipValues(program, valuesOffset, valueCount);
        if (codeOffset > attributesOffset) {
            if (!DeltaWriter.hasSameNames(reference, attributesOffset, program, offset)) {
                return false;
            }
            offset = Encoding.getEnd(program, offset);
        }
        return Arrays.equals(reference, codeOffset, reference.length, program, offset, program.length);
    }

    /** Writes a program that {@link #matchesProgram}. {@code delta} writes to {@code target}. */
    public void writeDelta(byte[] program, DeltaWriter delta, ByteWriter target) {
        target.writeByte(program[1]);
        int offset = valuesOffset;
        for (int value = valuesOffset; value < attributesOffset; value = Encoding.getEnd(reference, value)) {
            offset = delta.writeValue(reference, value, program, offset);
        }
        if (codeOffset > attributesOffset) {
            delta.writeMap(reference, attributesOffset, program, offset);
        }
    }

    /** Applies what {@link #writeDelta} has written to the copy of the reference that ends {@code target}, and to its length before it. */
    public void patchProgram(ByteReader source, DeltaReader delta, ByteWriter target) {
        int programOffset = target.getLength() - reference.length;
        target.getArray()[programOffset + 1] = (byte) source.readByte();
        int offset = programOffset + valuesOffset;
        for (int index = 0; index < valueCount; index++) {
            offset = delta.patchValue(offset);
        }
        if (codeOffset > attributesOffset) {
            delta.patchMap(offset);
        }
        target.replaceVarint(programOffset, reference.length, target.getLength() - programOffset);
    }

    private static int skipValues(byte[] program, int firstOffset, int count) {
        int offset = firstOffset;
        for (int index = 0; index < count; index++) {
            offset = Encoding.getEnd(program, offset);
        }
        return offset;
    }
}
