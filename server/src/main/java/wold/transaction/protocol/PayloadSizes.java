package wold.transaction.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.Row;

/** Estimates the heap that requests and results occupy, for the memory budgets. */
public final class PayloadSizes {
    /** The heap size of the objects around one key, item or message. */
    private static final int OVERHEAD_BYTES = 48;

    private PayloadSizes() {}

    public static int getItemBytes(byte @Nullable [] item) {
        return item == null ? 0 : item.length;
    }

    public static int getMessageBytes(Message.LeaderMessage message) {
        if (message instanceof Message.Call call) {
            return getRequestBytes(call.request());
        }
        return message instanceof Message.Prepare prepare ? getOperationBytes(prepare.operations()) : OVERHEAD_BYTES;
    }

    private static int getRequestBytes(Request request) {
        return switch (request) {
            case Request.Submit submit -> getOperationBytes(submit.operations());
            case Request.Write write -> getOperationBytes(List.of(write.operation()));
            case Request.Import(SplitBatch batch) -> OVERHEAD_BYTES + batch.getByteCount();
            case Request.Index index -> getOperationBytes(index.request().listOperations());
            case Request.Read read -> getSelectionBytes(read.selection());
            case Request.ReadShards read -> getSelectionBytes(read.selection());
            case Request.Collect collect -> getSelectionBytes(collect.selection());
            default -> OVERHEAD_BYTES;
        };
    }

    public static int getOperationBytes(List<Operation> operations) {
        if (operations instanceof OperationList encoded) {
            return encoded.getByteCount();
        }
        int byteCount = 0;
        for (Operation operation : operations) {
            byteCount += OVERHEAD_BYTES
                    + operation.key().length
                    + operation.program().length
                    + getItemBytes(operation.indexes());
        }
        return byteCount;
    }

    public static int getSelectionBytes(Request.Selection selection) {
        return switch (selection) {
            case Request.Keys keys -> getKeyBytes(keys.keys());
            case Request.Range range ->
                getKeyBytes(List.of(range.range().start(), range.range().end()))
                        + (range.fetchedIndex() == null
                                ? 0
                                : getItemBytes(
                                        range.fetchedIndex().getTableSchema().getEncodedIndexes()));
        };
    }

    public static int getKeyBytes(List<byte[]> keys) {
        int byteCount = 0;
        for (byte[] key : keys) {
            byteCount += OVERHEAD_BYTES + key.length;
        }
        return byteCount;
    }

    public static int getReasonBytes(List<Reason> reasons) {
        int byteCount = 0;
        for (int index = 0; index < reasons.size(); index++) {
            byteCount += getItemBytes(reasons.get(index).detail());
        }
        return byteCount;
    }

    public static int getResultBytes(Result result) {
        int byteCount = 0;
        if (result instanceof Result.Items items) {
            for (int index = 0; index < items.items().size(); index++) {
                byteCount += getItemBytes(items.items().get(index));
            }
        } else if (result instanceof Result.Written written) {
            byteCount = getItemBytes(written.oldItem()) + getItemBytes(written.newItem());
        } else if (result instanceof Result.Cancelled cancelled) {
            byteCount = getReasonBytes(cancelled.reasons());
        } else if (result instanceof Result.Page page) {
            for (Row row : page.rows()) {
                byteCount += row.key().length + row.value().length;
            }
        } else if (result instanceof Result.Versions versions) {
            for (ItemVersions item : versions.items()) {
                byteCount += getItemBytes(item.value()) + item.getPendingBytes();
            }
        }
        return byteCount;
    }
}
