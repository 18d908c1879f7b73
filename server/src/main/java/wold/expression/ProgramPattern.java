package wold.expression;

import org.agrona.collections.IntArrayList;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.ItemWriter;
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
    }

    /** Returns the program that the compiler would return for an action with these {@code variables}. */
    public byte[] createProgram(ScalarList variables, ItemWriter scratch) {
        scratch.reset();
        int position = 0;
        for (int index = 0; index < steps.length; index += 2) {
            scratch.writeEncoded(literals, position, steps[index]);
            position = steps[index];
            int step = steps[index + 1];
            if (step >= 0) {
                variables.copyValue(step, scratch);
            } else if (step == END_CONTAINER) {
                scratch.endSortedContainer();
            } else {
                scratch.beginContainer(step == BEGIN_MAP ? ValueType.M : ValueType.L);
            }
        }
        return scratch.writeEncoded(literals, position, literals.length).toByteArray();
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
