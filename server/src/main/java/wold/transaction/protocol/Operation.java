package wold.transaction.protocol;

import java.util.List;
import wold.codec.ByteWriter;
import wold.expression.WritePrograms;
import wold.item.Digest;

/** One item's part of a write: its key, and a program that {@code wold.expression.WriteEvaluator} evaluates. */
public record Operation(byte[] key, byte[] program) {
    /** Keys and programs are canonical, so JSON member order and spacing do not change the digest. */
    public static Digest computeDigest(List<Operation> operations, ByteWriter scratch) {
        List<Operation> digested = operations.stream()
                .map(operation -> new Operation(operation.key, WritePrograms.clearUndigestedFlags(operation.program)))
                .toList();
        OperationList.writeOperations(scratch.truncate(0), digested);
        return Digest.compute(scratch.getArray(), 0, scratch.getLength());
    }
}
