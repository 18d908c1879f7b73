package wold.item;

import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The state of an index, and the result of its backfill so far.
 *
 * @param indexedCount the items for which the backfill has found or written an entry
 * @param skippedCount the items that it has left without an entry, because their index key is invalid
 * @param duplicateKey the index key that two items of a {@link State#FAILED} or {@link #isFailing} index had, as a map
 * @param refusesNewKeys whether the index is unique, and was active before the recovery that started its backfill
 */
public record IndexStatus(
        State state,
        int backfillPercent,
        long indexedCount,
        long skippedCount,
        @Nullable Value duplicateKey,
        boolean refusesNewKeys) {
    private static final int REFUSES_NEW_KEYS_FLAG = 0x80;

    public static final IndexStatus ACTIVE = new IndexStatus(State.ACTIVE);

    /** The ordinals are stored. */
    public enum State {
        ACTIVE,
        BACKFILLING,
        /** Writers maintain it until every shard refuses to read it. */
        DELETING,
        FAILED,
        /** The deletion of a failed index. */
        DISCARDING
    }

    public IndexStatus(State state) {
        this(state, 0, 0, 0, null);
    }

    public IndexStatus(
            State state, int backfillPercent, long indexedCount, long skippedCount, @Nullable Value duplicateKey) {
        this(state, backfillPercent, indexedCount, skippedCount, duplicateKey, false);
    }

    public IndexStatus withoutDuplicateKey() {
        return new IndexStatus(state, backfillPercent, indexedCount, skippedCount, null, refusesNewKeys);
    }

    /** The refusal ends with the backfill. */
    public IndexStatus withRefusalOfNewKeys(boolean isRefusing) {
        return new IndexStatus(
                state,
                backfillPercent,
                indexedCount,
                skippedCount,
                duplicateKey,
                isRefusing && state == State.BACKFILLING);
    }

    /** Returns whether a backfill has reported any progress. */
    public boolean hasProgress() {
        return backfillPercent > 0 || indexedCount > 0;
    }

    /** Returns whether the backfill has found a duplicate, and the shards are dropping the index. */
    public boolean isFailing() {
        return state == State.BACKFILLING && duplicateKey != null;
    }

    public IndexStatus withState(State newState) {
        return new IndexStatus(newState, backfillPercent, indexedCount, skippedCount, duplicateKey);
    }

    public boolean isMaintained() {
        return state != State.FAILED && state != State.DISCARDING;
    }

    public boolean isDeleting() {
        return state == State.DELETING || state == State.DISCARDING;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeByte(state.ordinal())
                .writeByte(backfillPercent | (refusesNewKeys ? REFUSES_NEW_KEYS_FLAG : 0))
                .writeVarint(indexedCount)
                .writeVarint(skippedCount)
                .writeNullableBytes(duplicateKey == null ? null : duplicateKey.toByteArray());
    }

    public static IndexStatus readFrom(ByteReader reader) {
        State state = reader.readEnum(State.values());
        int percentAndFlag = reader.readByte();
        return new IndexStatus(
                state,
                percentAndFlag & ~REFUSES_NEW_KEYS_FLAG,
                reader.readVarlong(),
                reader.readVarlong(),
                readKey(reader),
                (percentAndFlag & REFUSES_NEW_KEYS_FLAG) != 0);
    }

    private static @Nullable Value readKey(ByteReader reader) {
        byte[] key = reader.readNullableBytes();
        return key == null ? null : Value.wrap(key);
    }
}
