package wold.expression;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.Encoding;
import wold.item.ScalarList;
import wold.item.Value;
import wold.item.ValueType;
import wold.runtime.Invariants;

/** A write program whose strings, numbers and binaries are variables, except names and the elements of sets. */
public final class ProgramPattern {
    // A step that is not negative is the index of a variable.
    private static final int BEGIN_MAP = -1;
    private static final int BEGIN_LIST = -2;
    private static final int END_CONTAINER = -3;

    private final byte[] literals;

    /** Pairs of an offset in {@link #literals} and the step that follows the bytes before it. */
    private final int[] steps;

    /** The largest number of steps that have the same variable. */
    private final int maxUseCount;

    /** Scratch space for the open containers of {@link #createProgram}. */
    private final int[] containerEnds;

    /** {@code program} was compiled with one of the distinct {@code markers} in place of each variable. */
    public ProgramPattern(byte[] program, ScalarList markers) {
        ByteReader reader = new ByteReader(program);
        reader.skip(WritePrograms.HEADER_BYTES);
        int nameCount = reader.readCount();
        int valueCount = reader.readCount() + (WritePrograms.hasAttributes(program) ? 1 : 0);
        int position = reader.getPosition();
        for (int index = 0; index < nameCount; index++) {
            position = Value.wrap(program, position).getEnd();
        }
        Builder builder = new Builder(new ByteWriter(program.length), new IntArrayList(), markers);
        builder.literals().writeRaw(program, 0, position);
        for (int index = 0; index < valueCount; index++) {
            Value value = Value.wrap(program, position);
            builder.addValue(value);
            position = value.getEnd();
        }
        literals = builder.literals()
                .writeRaw(program, position, program.length - position)
                .toByteArray();
        steps = builder.steps().toIntArray();
        int[] useCounts = new int[markers.getCount()];
        int containerCount = 0;
        for (int index = 1; index < steps.length; index += 2) {
            if (steps[index] >= 0) {
                useCounts[steps[index]]++;
            } else if (steps[index] == END_CONTAINER) {
                containerCount++;
            }
        }
        maxUseCount = Arrays.stream(useCounts).max().orElse(0);
        containerEnds = new int[containerCount];
    }

    /**
     * Returns the program that the compiler would return for an action with these {@code variables}. It is written from its
     * end, so the length of each container is known before its header.
     */
    public byte[] createProgram(ScalarList variables, ByteWriter scratch) {
        int end = literals.length
                + maxUseCount * variables.getEncodedLength()
                + steps.length / 2 * Encoding.MAX_HEADER_BYTES;
        scratch.truncate(0).ensureCapacity(end);
        byte[] target = scratch.getArray();
        int position = end;
        int literalEnd = literals.length;
        int depth = 0;
        for (int index = steps.length - 2; index >= 0; index -= 2) {
            int literalLength = literalEnd - steps[index];
            literalEnd -= literalLength;
            position -= literalLength;
            System.arraycopy(literals, literalEnd, target, position, literalLength);
            int step = steps[index + 1];
            if (step >= 0) {
                position = variables.prependValue(step, target, position);
            } else if (step == END_CONTAINER) {
                containerEnds[depth++] = position;
            } else {
                ValueType type = step == BEGIN_MAP ? ValueType.M : ValueType.L;
                position = Encoding.prependHeader(target, position, type, containerEnds[--depth] - position);
            }
        }
        System.arraycopy(literals, 0, target, position - literalEnd, literalEnd);
        return Arrays.copyOfRange(target, position - literalEnd, end);
    }

    private record Builder(ByteWriter literals, IntArrayList steps, ScalarList markers) {
        void addValue(Value value) {
            if (value.getType().isDocument()) {
                addDocument(value);
            } else if (value.getType().isOrdered()) {
                int index = markers.findIndex(value);
                if (index < 0) {
                    throw Invariants.createViolation("expected a marker, got value=%s", value);
                }
                addStep(index);
            } else {
                addLiteral(value);
            }
        }

        private void addDocument(Value document) {
            boolean isMap = document.getType() == ValueType.M;
            addStep(isMap ? BEGIN_MAP : BEGIN_LIST);
            for (Value child = document.getFirstChild(); child != null; child = document.getNextChild(child)) {
                if (isMap) {
                    addLiteral(child);
                    child = child.getMemberValue();
                }
                addValue(child);
            }
            addStep(END_CONTAINER);
        }

        private void addLiteral(Value value) {
            literals.writeRaw(value.getArray(), value.getOffset(), value.getEncodedLength());
        }

        private void addStep(int step) {
            steps.addInt(literals.getLength());
            steps.addInt(step);
        }
    }
}
