package wold.ledger;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.item.Digest;

/**
 * The layout of a ledger record, in memory and in chunk rows: two words of token, two of payload digest, one with the expiry
 * time and the outcome's length, one with its {@link RecordOrigin}, and then the outcome, padded to whole words. A spilled
 * outcome is omitted. Each {@code words} maps an offset to its word.
 */
final class RecordFormat {
    /** Without the origin. */
    static final int HEADER_WORDS = 5;

    /** The sign bit of an outcome's length. */
    private static final long SPILLED_FLAG = 1L << 31;

    /** The records of releases before 0.3.0 have no origin. */
    private static final int ORIGIN_FLAG = 1 << 30;

    private static final int CLOCK_UNIT_MILLIS = 250;

    private RecordFormat() {}

    static void appendRecord(
            WordQueue records, Digest token, Digest payload, byte[] outcome, RecordOrigin origin, long expiryMillis) {
        records.appendWord(token.high());
        records.appendWord(token.low());
        records.appendWord(payload.high());
        records.appendWord(payload.low());
        boolean isSpilled = outcome.length > TokenLedger.MAX_INLINE_BYTES;
        records.appendWord(Math.ceilDiv(expiryMillis, CLOCK_UNIT_MILLIS) << Integer.SIZE
                | outcome.length
                | (isSpilled ? SPILLED_FLAG : 0)
                | (origin.isKnown() ? ORIGIN_FLAG : 0));
        if (origin.isKnown()) {
            records.appendWord(origin.word());
        }
        if (!isSpilled && outcome.length > 0) {
            records.appendWords(ByteBuffer.wrap(Arrays.copyOf(outcome, getWordCount(outcome.length) * Long.BYTES)));
        }
    }

    /** Returns the offset of the word that the methods with a {@code descriptor} take. */
    static long getDescriptorOffset(long offset) {
        return offset + HEADER_WORDS - 1;
    }

    static long getExpiryMillis(long descriptor) {
        return (descriptor >>> Integer.SIZE) * CLOCK_UNIT_MILLIS;
    }

    static boolean isSpilled(long descriptor) {
        return (descriptor & SPILLED_FLAG) != 0;
    }

    static int getOutcomeLength(long descriptor) {
        return (int) descriptor & (ORIGIN_FLAG - 1);
    }

    static int getRecordWordCount(long descriptor) {
        return getHeaderWordCount(descriptor)
                + (isSpilled(descriptor) ? 0 : getWordCount(getOutcomeLength(descriptor)));
    }

    static RecordOrigin readOrigin(LongUnaryOperator words, long offset, long descriptor) {
        return new RecordOrigin(
                (descriptor & ORIGIN_FLAG) == 0
                        ? RecordOrigin.UNKNOWN.word()
                        : words.applyAsLong(offset + HEADER_WORDS));
    }

    /** Returns the last record of {@code token} in {@code segment}. */
    static @Nullable LedgerEntry findEntry(LongUnaryOperator words, Segment segment, Digest token) {
        long foundOffset = -1;
        for (long offset = segment.startOffset; offset < segment.endOffset; ) {
            if (words.applyAsLong(offset + 1) == token.low() && words.applyAsLong(offset) == token.high()) {
                foundOffset = offset;
            }
            offset += getRecordWordCount(words.applyAsLong(getDescriptorOffset(offset)));
        }
        return foundOffset < 0 ? null : readEntry(words, foundOffset);
    }

    static byte[] copyWords(LongUnaryOperator words, long startOffset, long endOffset) {
        byte[] bytes = new byte[(int) (endOffset - startOffset) * Long.BYTES];
        ByteBuffer target = ByteBuffer.wrap(bytes);
        for (long offset = startOffset; offset < endOffset; offset++) {
            target.putLong(words.applyAsLong(offset));
        }
        return bytes;
    }

    static LedgerEntry readEntry(LongUnaryOperator words, long offset) {
        long descriptor = words.applyAsLong(getDescriptorOffset(offset));
        byte[] padded =
                copyWords(words, offset + getHeaderWordCount(descriptor), offset + getRecordWordCount(descriptor));
        return new LedgerEntry(
                new Digest(words.applyAsLong(offset + 2), words.applyAsLong(offset + 3)),
                isSpilled(descriptor) ? null : Arrays.copyOf(padded, getOutcomeLength(descriptor)),
                getOutcomeLength(descriptor),
                readOrigin(words, offset, descriptor),
                getExpiryMillis(descriptor),
                offset);
    }

    private static int getHeaderWordCount(long descriptor) {
        return (descriptor & ORIGIN_FLAG) == 0 ? HEADER_WORDS : HEADER_WORDS + 1;
    }

    private static int getWordCount(int byteCount) {
        return Math.ceilDiv(byteCount, Long.BYTES);
    }
}
