package wold.transaction.packing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.expression.ProgramShape;
import wold.item.DeltaReader;
import wold.item.DeltaWriter;
import wold.transaction.protocol.FieldCodec;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.OperationList;

/**
 * Operations of different shapes. A packed operation names one of them by a byte, which stands for its table, indexes,
 * attribute names and instructions.
 */
final class OperationReferences {
    private static final int MAX_REFERENCE_COUNT = 16;
    private static final int MAX_REFERENCE_BYTES = 2048;
    private static final int NO_REFERENCE = 0xFF;

    private record Reference(Operation operation, ProgramShape shape) {}

    private final List<Reference> references = new ArrayList<>();

    /** Ignores an operation that is large, or has the shape of a reference. */
    void addReference(Operation operation) {
        int byteCount = operation.key().length
                + operation.program().length
                + (operation.indexes() == null ? 0 : operation.indexes().length);
        if (references.size() < MAX_REFERENCE_COUNT
                && byteCount <= MAX_REFERENCE_BYTES
                && isOfItem(operation)
                && findReference(operation) == NO_REFERENCE) {
            references.add(new Reference(operation, new ProgramShape(operation.program())));
        }
    }

    void writeTo(ByteWriter writer) {
        FieldCodec.writeList(
                writer, references, (target, reference) -> FieldCodec.writeOperation(target, reference.operation()));
    }

    static OperationReferences readFrom(ByteReader reader) {
        var result = new OperationReferences();
        for (Operation operation : FieldCodec.readList(reader, FieldCodec::readOperation)) {
            result.references.add(new Reference(operation, new ProgramShape(operation.program())));
        }
        return result;
    }

    void packOperations(List<Operation> operations, ByteWriter target) {
        var delta = new DeltaWriter(target.writeVarint(operations.size()));
        for (int index = 0; index < operations.size(); index++) {
            Operation operation = operations.get(index);
            int slot = isOfItem(operation) ? findReference(operation) : NO_REFERENCE;
            target.writeByte(slot);
            if (slot == NO_REFERENCE) {
                FieldCodec.writeOperation(target, operation);
            } else {
                byte[] key = references.get(slot).operation().key();
                delta.writeKey(key, 0, key.length, operation.key(), 0, operation.key().length);
                references.get(slot).shape().writeDelta(operation.program(), delta, target);
            }
        }
    }

    OperationList unpackOperations(ByteReader source, ByteWriter scratch) {
        int count = source.readCount();
        var delta = new DeltaReader(source, scratch.truncate(0).writeVarint(count));
        for (int index = 0; index < count; index++) {
            int slot = source.readByte();
            if (slot == NO_REFERENCE) {
                FieldCodec.writeOperation(scratch, FieldCodec.readOperation(source));
                continue;
            }
            if (slot >= references.size()) {
                throw new DecodingException("slot=" + slot + " is not below referenceCount=" + references.size());
            }
            Operation reference = references.get(slot).operation();
            FieldCodec.writeIndexes(scratch, reference);
            delta.patchKey(
                    scratch.writeBytes(reference.key()).getLength() - reference.key().length, reference.key().length);
            references.get(slot).shape().patchProgram(source, delta, scratch.writeBytes(reference.program()));
        }
        return OperationList.readFrom(
                new ByteReader(scratch.getArray()).wrap(scratch.getArray(), 0, scratch.getLength()));
    }

    private static boolean isOfItem(Operation operation) {
        return DeltaWriter.isItemKey(operation.key(), 0, operation.key().length);
    }

    private int findReference(Operation operation) {
        for (int slot = 0; slot < references.size(); slot++) {
            Operation reference = references.get(slot).operation();
            if (DeltaWriter.hasSameKeySpace(reference.key(), 0, operation.key(), 0)
                    && Arrays.equals(reference.indexes(), operation.indexes())
                    && reference.entryDigest() == operation.entryDigest()
                    && references.get(slot).shape().matchesProgram(operation.program())) {
                return slot;
            }
        }
        return NO_REFERENCE;
    }
}
