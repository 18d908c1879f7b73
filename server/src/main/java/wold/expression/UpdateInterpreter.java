package wold.expression;

import org.jspecify.annotations.Nullable;
import wold.item.Encoding;
import wold.item.ItemWriter;
import wold.item.Items;
import wold.item.ValidationException;
import wold.item.Value;
import wold.item.ValueType;
import wold.runtime.Invariants;

/**
 * Builds the new item in one merge of the old item with the sorted targets of an update. Operands and list indexes
 * refer to the old item. An update that does not fit the item throws {@link ValidationException}.
 */
final class UpdateInterpreter {
    /** No item within the size limit is longer, so an update that copies large values stops here. */
    private static final int MAX_ENCODED_BYTES = Items.MAX_ITEM_BYTES * Items.MAX_SIZE_RATIO;

    private static final int INTERMEDIATE_RESULT_BYTES = 64;

    private final ProgramReader reader;
    private final WorkMeter meter;
    private final ItemWriter writer = new ItemWriter();

    UpdateInterpreter(ProgramReader reader, WorkMeter meter) {
        this.reader = reader;
        this.meter = meter;
    }

    /** Updates {@code base}, which is the stored item or, without one, its key attributes. */
    byte[] updateItem(Value base) {
        writer.reset();
        updateEntry(null, base, 0);
        byte[] item = writer.toByteArray();
        if (Items.exceedsSizeLimit(item)) {
            throw createSizeError();
        }
        return item;
    }

    /** Returns whether the update has only REMOVE and DELETE actions. The reader's position does not change. */
    boolean hasOnlyRemovals() {
        int offset = reader.getPosition();
        boolean hasOnlyRemovals = skipRemovals();
        reader.setPosition(offset);
        return hasOnlyRemovals;
    }

    /** Returns false at the first SET or ADD. */
    private boolean skipRemovals() {
        Opcode opcode = reader.readOpcode();
        if (opcode == Opcode.DELETE) {
            reader.skipOperand();
        } else if (opcode == Opcode.UPDATE_MEMBERS || opcode == Opcode.UPDATE_ELEMENTS) {
            for (int remaining = reader.readInteger(); remaining > 0; remaining--) {
                reader.readIndex();
                if (!skipRemovals()) {
                    return false;
                }
            }
        }
        return opcode != Opcode.SET && opcode != Opcode.ADD;
    }

    /** Writes the new value of one member or element, after its {@code name} if it has one, or writes nothing. */
    private void updateEntry(@Nullable Value name, @Nullable Value oldValue, int level) {
        Opcode opcode = reader.readOpcode();
        if (opcode == Opcode.REMOVE) {
            return;
        }
        int entryOffset = writer.getLength();
        if (name != null) {
            writer.writeValue(name);
        }
        switch (opcode) {
            case UPDATE_MEMBERS -> updateMembers(requireContainer(oldValue, ValueType.M), level + 1);
            case UPDATE_ELEMENTS -> updateElements(requireContainer(oldValue, ValueType.L), level + 1);
            case SET -> setValue(level);
            case ADD -> addValue(oldValue, requireValue(evaluateOperand()));
            case DELETE -> {
                Value operand = requireValue(evaluateOperand());
                writer.beginContainer(operand.getType());
                if (oldValue != null) {
                    mergeSets(requireType(oldValue, operand.getType()), operand, false);
                }
                writer.endOrDiscardContainer(entryOffset);
            }
            default -> throw Invariants.createViolation("expected an update, got opcode=%s", opcode);
        }
        checkLength(writer.getLength());
        // Ending a container may move its content, once on each level.
        meter.addBulkBytes(writer.getLength() - entryOffset);
    }

    private void updateMembers(Value map, int level) {
        byte[] array = map.getArray();
        int position = map.getPayloadOffset();
        writer.beginContainer(ValueType.M);
        for (int remaining = reader.readInteger(); remaining > 0; remaining--) {
            Value name = reader.readName();
            int unchangedOffset = position;
            int order = -1;
            while (position < map.getEnd()
                    && (order = Encoding.comparePayloads(array, position, name.getArray(), name.getOffset())) < 0) {
                position = Encoding.getEntryEnd(ValueType.M, array, position);
            }
            writer.writeEncoded(array, unchangedOffset, position);
            Value oldValue = null;
            if (order == 0) {
                oldValue = Value.wrap(array, position + name.getEncodedLength());
                position = oldValue.getEnd();
            }
            updateEntry(name, oldValue, level);
        }
        writer.writeEncoded(array, position, map.getEnd()).endSortedContainer();
    }

    /** A target past the end of the list is appended. */
    private void updateElements(Value list, int level) {
        byte[] array = list.getArray();
        int position = list.getPayloadOffset();
        int elementIndex = 0;
        writer.beginContainer(ValueType.L);
        for (int remaining = reader.readInteger(); remaining > 0; remaining--) {
            long targetIndex = reader.readIndex();
            int unchangedOffset = position;
            for (; elementIndex < targetIndex && position < list.getEnd(); elementIndex++) {
                position = Encoding.getEnd(array, position);
            }
            writer.writeEncoded(array, unchangedOffset, position);
            Value oldValue = null;
            if (position < list.getEnd()) {
                oldValue = Value.wrap(array, position);
                position = oldValue.getEnd();
                elementIndex++;
            }
            updateEntry(null, oldValue, level);
        }
        writer.writeEncoded(array, position, list.getEnd()).endSortedContainer();
    }

    private void setValue(int level) {
        Opcode opcode = reader.readOpcode();
        if (opcode == Opcode.PLUS || opcode == Opcode.MINUS || (opcode == Opcode.LIST_APPEND && level == 1)) {
            writeResult(opcode, writer);
            return;
        }
        Value value = requireValue(evaluateOperand(opcode));
        // Every operand is valid as a top-level attribute.
        if (level > 1) {
            Items.checkNesting(value, level);
        }
        writer.writeValue(value);
    }

    private void addValue(@Nullable Value oldValue, Value operand) {
        if (oldValue == null) {
            writer.writeValue(operand);
        } else if (operand.getType() == ValueType.N) {
            writer.writeSum(requireType(oldValue, ValueType.N), operand, false);
        } else {
            writer.beginContainer(operand.getType());
            mergeSets(requireType(oldValue, operand.getType()), operand, true);
            writer.endSortedContainer();
        }
    }

    /** Writes the elements of the union, or of {@code left} without {@code right}. */
    private void mergeSets(Value left, Value right, boolean union) {
        byte[] array = left.getArray();
        int position = left.getPayloadOffset();
        for (Value element = right.getFirstChild(); element != null; element = right.getNextChild(element)) {
            int unchangedOffset = position;
            int order = -1;
            while (position < left.getEnd()
                    && (order = Encoding.comparePayloads(array, position, right.getArray(), element.getOffset())) < 0) {
                position = Encoding.getEnd(array, position);
            }
            writer.writeEncoded(array, unchangedOffset, position);
            if (order == 0) {
                position += element.getEncodedLength();
            }
            if (union) {
                writer.writeValue(element);
            }
        }
        writer.writeEncoded(array, position, left.getEnd());
    }

    private @Nullable Value evaluateOperand() {
        return evaluateOperand(reader.readOpcode());
    }

    private @Nullable Value evaluateOperand(Opcode opcode) {
        return switch (opcode) {
            case PATH -> reader.readPath();
            case CONSTANT -> reader.readConstant();
            case IF_NOT_EXISTS -> {
                Value existing = evaluateOperand();
                if (existing == null) {
                    yield evaluateOperand();
                }
                reader.skipOperand();
                yield existing;
            }
            case PLUS, MINUS, LIST_APPEND -> {
                ItemWriter result = new ItemWriter(INTERMEDIATE_RESULT_BYTES);
                writeResult(opcode, result);
                meter.addBulkBytes(result.getLength());
                yield Value.wrap(result.toByteArray());
            }
            default -> throw Invariants.createViolation("expected an update operand, got opcode=%s", opcode);
        };
    }

    private void writeResult(Opcode operator, ItemWriter target) {
        if (operator == Opcode.LIST_APPEND) {
            appendElements(operator, target.beginContainer(ValueType.L));
            target.endSortedContainer();
        } else {
            Value left = requireType(evaluateOperand(), ValueType.N);
            Value right = requireType(evaluateOperand(), ValueType.N);
            target.writeSum(left, right, operator == Opcode.MINUS);
        }
    }

    /** Writes the elements of a list operand. Only programs that version 0.1.0 compiled have nested calls. */
    private void appendElements(Opcode opcode, ItemWriter target) {
        if (opcode == Opcode.LIST_APPEND) {
            appendElements(reader.readOpcode(), target);
            appendElements(reader.readOpcode(), target);
        } else {
            Value list = requireType(evaluateOperand(opcode), ValueType.L);
            target.writeEncoded(list.getArray(), list.getPayloadOffset(), list.getEnd());
            checkLength(target.getLength());
        }
    }

    private static Value requireValue(@Nullable Value value) {
        if (value == null) {
            throw new ValidationException(
                    "The provided expression refers to an attribute that does not exist in the item");
        }
        return value;
    }

    private static Value requireType(@Nullable Value operand, ValueType type) {
        Value value = requireValue(operand);
        if (value.getType() != type) {
            throw new ValidationException("An operand in the update expression has an incorrect data type");
        }
        return value;
    }

    private static Value requireContainer(@Nullable Value value, ValueType type) {
        if (value == null || value.getType() != type) {
            throw new ValidationException("The document path provided in the update expression is invalid for update");
        }
        return value;
    }

    private static void checkLength(int encodedLength) {
        if (encodedLength > MAX_ENCODED_BYTES) {
            throw createSizeError();
        }
    }

    private static ValidationException createSizeError() {
        return new ValidationException("Item size to update has exceeded the maximum allowed size");
    }
}
