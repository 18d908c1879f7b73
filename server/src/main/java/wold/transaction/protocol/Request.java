package wold.transaction.protocol;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;
import wold.item.HashRange;
import wold.item.IndexSchema;
import wold.item.Items;
import wold.item.KeyLayout;
import wold.runtime.IdRuns;
import wold.runtime.KeyRange;
import wold.runtime.Row;

/** What a gateway asks of a shard's leader. */
public sealed interface Request {
    /**
     * Starts an attempt, unless the token has one or an outcome.
     *
     * @param keyLocators the {@link Reason#keyLocator} of each operation, or none
     * @param rejection without {@code operations}, the reasons of the cancellation to record; with neither, the request is a lookup
     * @param roundTripMillis the time that the gateway's transactions usually take
     */
    record Submit(
            Digest token,
            Digest payload,
            List<Operation> operations,
            long[] keyLocators,
            List<Reason> rejection,
            int roundTripMillis,
            ResendContext resendContext)
            implements Request {
        public Submit withOperations(List<Operation> newOperations) {
            return new Submit(token, payload, newOperations, keyLocators, rejection, roundTripMillis, resendContext);
        }
    }

    record Describe(Digest token, ResendContext resendContext) implements Request {}

    record Revoke(Digest token, ResendContext resendContext) implements Request {}

    /** With {@code isLookup}, a write without an outcome is answered with Absent and not evaluated. */
    record Write(
            @Nullable WriteId requestId,
            Operation operation,
            int roundTripMillis,
            boolean isLookup,
            ResendContext resendContext)
            implements Request {
        public Write(
                @Nullable WriteId requestId, Operation operation, int roundTripMillis, ResendContext resendContext) {
            this(requestId, operation, roundTripMillis, false, resendContext);
        }
    }

    record DropTable(int tableId) implements Request {}

    /** See {@link Command.RetireIds}. */
    record RetireIds(IdRuns ids) implements Request {}

    /** A request that goes to every data shard. The shard must have {@code range}, since a child would otherwise miss it. */
    record Broadcast(HashRange range, Request request) implements Request {}

    /** From the parent of a split to its child. Answered with Imported. */
    record Import(SplitBatch batch) implements Request {}

    /** Tells the child of a split that the parent's earlier attempts have ended. */
    record FinishSplit() implements Request {}

    record Index(IndexRequest request) implements Request {}

    /** A command that the metadata group's leader passes to its node's control plane. */
    record ChangeMap(byte[] encodedRequest) implements Request {}

    /** See {@link Command.SetTableHidden}. */
    record SetTableHidden(int tableId, boolean isHidden, long mapVersion) implements Request {}

    /** Makes the shard refuse every request that a cluster map before {@code minMapVersion} has authorized. */
    record FenceMap(long minMapVersion) implements Request {}

    record ResetDateFloor(long signedSeconds) implements Request {}

    /** Answered with TableSize. Each sample can take a disk read. */
    record EstimateSize(int tableId, int sampleCount) implements Request {}

    /** A complete read of one shard. */
    record Read(Selection selection) implements Request {}

    /**
     * The first pass of a multi-shard read: Versions of keys, or a Page. It is valid only if {@link Validate} succeeds.
     *
     * @param omitsReports whether new votes on the keys get no tentative report until then, so that they cannot fail it
     * @param allowedBytes the size of items that the sender has reserved memory for; larger ones are answered with Sizes
     */
    record Collect(long readId, Selection selection, boolean omitsReports, int allowedBytes) implements Request {
        /** With this allowance, keys are answered with the Sizes of their smaller versions, which hold however their marks end. */
        public static final int MIN_SIZES = 0;

        /** Like {@link #MIN_SIZES}, but no item is loaded: a size is 0 unless it is cached and its item unmarked. */
        public static final int KNOWN_MIN_SIZES = 1;
    }

    /** Votes, once the coordinator has what is {@code awaited}. Absent if it does not know the attempt. */
    record Inspect(Position attempt, Awaited awaited) implements Request {
        /** A final outcome satisfies each of them. */
        public enum Awaited {
            ALL_VOTES_OR_LAST_AGENT,
            ALL_VOTES,
            OUTCOME
        }
    }

    /**
     * A first pass at the delegate of {@code attempt}: Absent if that has provably cast no vote since
     * {@code requestPosition}, and otherwise InProgress. Its second pass fails if a vote was cast in between.
     */
    record CollectFinalVote(long readId, Position attempt, Position requestPosition) implements Request {}

    /**
     * The second pass: Committed if the first pass saw committed state and, unless {@code ignoresWrites}, no write that it
     * did not return can have taken effect since; else Absent. Unknown if the leader has changed.
     */
    record Validate(long readId, Position collectedAt, boolean ignoresWrites) implements Request {}

    /** Runs both passes from the receiving node, where they take in-site round trips only. */
    record ReadShards(Selection selection) implements Request {}

    /** The items that a read covers. */
    sealed interface Selection {
        boolean coversKey(byte[] key);

        /** Returns whether a write of the item with {@code key} can change the result. */
        default boolean mayDependOnItem(byte[] key) {
            return coversKey(key);
        }

        /** Returns the key under which {@code write} would appear in the result. */
        default byte[] getRowKey(ItemChange write) {
            return write.key();
        }

        /** Its shard runs the read. */
        default byte[] getFirstKey() {
            return switch (this) {
                case Keys keys -> keys.keys().getFirst();
                case Range range -> range.range().start();
            };
        }
    }

    record Keys(List<byte[]> keys, boolean allowSubset) implements Selection {
        @Override
        public boolean coversKey(byte[] key) {
            return keys.stream().anyMatch(candidate -> Arrays.equals(candidate, key));
        }
    }

    /**
     * A page of a table or of an index.
     *
     * @param maxBytes counts item sizes as DynamoDB does
     * @param waitForMarks whether the page waits for the outcomes of marked rows, instead of ending in front of one
     * @param fetchedIndex if present, the index of {@code range}, and the value of each row is the entry's whole item
     */
    record Range(
            KeyRange range,
            boolean descending,
            int maxRows,
            int maxBytes,
            boolean waitForMarks,
            @Nullable IndexSchema fetchedIndex)
            implements Selection {
        public Range(KeyRange range, boolean descending, int maxRows, int maxBytes, boolean waitForMarks) {
            this(range, descending, maxRows, maxBytes, waitForMarks, null);
        }

        @Override
        public boolean coversKey(byte[] key) {
            return range.contains(key);
        }

        @Override
        public boolean mayDependOnItem(byte[] key) {
            return (KeyLayout.isIndexEntry(range.start()) && !KeyLayout.isGlobalEntry(range.start())
                            ? KeyLayout.getItemKeys(range)
                            : range)
                    .contains(key);
        }

        @Override
        public byte[] getRowKey(ItemChange write) {
            byte[] entryKey = fetchedIndex != null && mayDependOnItem(write.key())
                    ? fetchedIndex.findEntryKey(write.value())
                    : null;
            return entryKey == null ? write.key() : entryKey;
        }

        /** Returns this selection for {@code keys}, which are a part of its range. */
        public Range withKeys(KeyRange keys) {
            return new Range(keys, descending, maxRows, maxBytes, waitForMarks, fetchedIndex);
        }

        /** Returns the first {@code maxRows} of {@code rows}, through the row with which the values reach {@code maxBytes}. */
        public List<Row> limitRows(List<Row> rows) {
            int rowCount = 0;
            for (long byteCount = 0; rowCount < Math.min(rows.size(), maxRows) && byteCount < maxBytes; rowCount++) {
                byteCount += Items.getSize(rows.get(rowCount).value());
            }
            return rowCount == rows.size() ? rows : List.copyOf(rows.subList(0, rowCount));
        }

        public boolean isFilledBy(List<Row> rows) {
            return rows.size() >= maxRows || sumItemBytes(rows) >= maxBytes;
        }

        /** Returns the part of this ascending range through {@code lastKey}. */
        public Range withLastKey(byte[] lastKey) {
            return withKeys(new KeyRange(range.start(), KeyRange.getSuccessor(lastKey)));
        }

        public static long sumItemBytes(List<Row> rows) {
            return rows.stream().mapToLong(row -> Items.getSize(row.value())).sum();
        }
    }
}
