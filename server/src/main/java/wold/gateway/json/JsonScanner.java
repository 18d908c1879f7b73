package wold.gateway.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringReader;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import wold.codec.AsciiScans;
import wold.item.ValidationException;

/**
 * The tokens of a JSON text, read in place. A string of plain ASCII is a slice of the input; Jackson decodes all others.
 * journal/libraries.md compares this with Jackson's parser.
 */
final class JsonScanner {
    private static final int MAX_UNSTREAMED_STRING_BYTES = 16 << 10;

    static final int END_OF_INPUT = -1;

    private static final VarHandle LONG_VIEW =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final int SYMBOL_SLOT_BITS = 10;
    private static final int MAX_SYMBOL_BYTES = 256;
    private static final int MAX_INTEGER_DIGITS = 18;

    /** Exceeds the Base64 form of the largest valid value. An escape sequence counts as one byte. */
    private static final int MAX_STRING_BYTES = 3 << 20;

    /** A direct-mapped cache. A hit allocates nothing, and its string has its hash code already. */
    private final @Nullable Symbol[] symbols = new Symbol[1 << SYMBOL_SLOT_BITS];

    private byte[] input = {};
    private int position;
    private int limit;
    private int stringOffset;
    private int stringEnd;

    private record Symbol(byte[] bytes, String text) {}

    void reset(byte[] newInput, int length) {
        input = newInput;
        position = 0;
        limit = length;
    }

    /** Skips white space and returns the next byte without consuming it. */
    int peek() {
        for (; position < limit; position++) {
            int next = input[position] & 0xFF;
            if (next > ' ' || (next != ' ' && next != '\n' && next != '\r' && next != '\t')) {
                return next;
            }
        }
        return END_OF_INPUT;
    }

    /** Consumes the next byte if it is {@code expected}. */
    boolean accept(char expected) {
        if (peek() != expected) {
            return false;
        }
        position++;
        return true;
    }

    /** Consumes the next token if it is {@code literal}. */
    boolean accept(byte[] literal) {
        if (peek() != literal[0]
                || !Arrays.equals(
                        input, position, Math.min(limit, position + literal.length), literal, 0, literal.length)) {
            return false;
        }
        position += literal.length;
        return true;
    }

    int getPosition() {
        return position;
    }

    void setPosition(int newPosition) {
        position = newPosition;
    }

    /** Consumes the next bytes, white space included, if they are those of {@code text} from {@code start} to {@code end}. */
    boolean acceptExactly(byte[] text, int start, int end) {
        int inputEnd = position + end - start;
        if (inputEnd > limit || !Arrays.equals(input, position, inputEnd, text, start, end)) {
            return false;
        }
        position = inputEnd;
        return true;
    }

    /** Returns a hash of the next {@code count} bytes, or of the whole words that remain. */
    int hashNextBytes(int count) {
        long hash = 0;
        int end = Math.min(limit, position + count);
        for (int offset = position; offset + Long.BYTES <= end; offset += Long.BYTES) {
            hash = (Long.rotateLeft(hash, 29) + (long) LONG_VIEW.get(input, offset)) * HASH_MULTIPLIER;
        }
        return (int) (hash >>> 40);
    }

    /** Moves to the comma or bracket that follows the current value, and returns the depth of its objects and arrays. */
    int skipValue() {
        int maxDepth = 0;
        boolean isInString = false;
        for (int depth = 0; position < limit; position++) {
            byte next = input[position];
            if (isInString) {
                isInString = next != '"';
                position += next == '\\' ? 1 : 0;
            } else if (next == '"') {
                isInString = true;
            } else if (next == '{' || next == '[') {
                maxDepth = Math.max(maxDepth, ++depth);
            } else if (next == ',' ? depth == 0 : (next == '}' || next == ']') && depth-- == 0) {
                return maxDepth;
            }
        }
        throw createError("the body ends within a value");
    }

    void skipToEnd() {
        position = limit;
    }

    /** Consumes an integer. A fraction or exponent remains, and fails as the next token. */
    long readInteger() {
        boolean negative = accept('-');
        int start = position;
        long value = 0;
        for (; position < limit && input[position] >= '0' && input[position] <= '9'; position++) {
            value = value * 10 + input[position] - '0';
        }
        int digitCount = position - start;
        if (digitCount == 0 || digitCount > MAX_INTEGER_DIGITS || (digitCount > 1 && input[start] == '0')) {
            throw createError("expected an integer of at most " + MAX_INTEGER_DIGITS + " digits");
        }
        return negative ? -value : value;
    }

    double readDouble() {
        peek();
        int start = position;
        while (position < limit
                && position - start < 2 * MAX_INTEGER_DIGITS
                && "0123456789+-.eE".indexOf(input[position]) >= 0) {
            position++;
        }
        try {
            return Double.parseDouble(new String(input, start, position - start, StandardCharsets.US_ASCII));
        } catch (NumberFormatException _) {
            throw createError("expected a number");
        }
    }

    /**
     * Consumes a string whose opening quote was consumed. Returns null if it is plain ASCII, which is then the slice at
     * {@link #getStringOffset}, and otherwise its text. A string that no request can contain is a {@link ValidationException} with {@code sizeErrorMessage}.
     */
    @Nullable
    String scanString(String sizeErrorMessage) {
        int end = AsciiScans.findSpecialByte(input, position, limit);
        if (end >= limit || input[end] != '"') {
            return decodeString(end, sizeErrorMessage);
        }
        checkStringSize(end - position, sizeErrorMessage);
        stringOffset = position;
        stringEnd = end;
        position = end + 1;
        return null;
    }

    byte[] getInput() {
        return input;
    }

    int getStringOffset() {
        return stringOffset;
    }

    int getStringLength() {
        return stringEnd - stringOffset;
    }

    /** Returns the latest plain string. */
    String createString() {
        return new String(input, stringOffset, getStringLength(), ISO_8859_1);
    }

    /** Returns the latest plain string, which later requests are likely to repeat. */
    String lookUpSymbol() {
        if (getStringLength() > MAX_SYMBOL_BYTES) {
            return createString();
        }
        long hash = 0;
        int offset = stringOffset;
        for (; offset + Long.BYTES <= stringEnd; offset += Long.BYTES) {
            hash = Long.rotateLeft(hash, 7) + (long) LONG_VIEW.get(input, offset);
        }
        for (; offset < stringEnd; offset++) {
            hash = hash * 31 + input[offset];
        }
        int slot = (int) ((hash * HASH_MULTIPLIER) >>> (Long.SIZE - SYMBOL_SLOT_BITS));
        Symbol symbol = symbols[slot];
        if (symbol == null
                || !Arrays.equals(input, stringOffset, stringEnd, symbol.bytes(), 0, symbol.bytes().length)) {
            symbol = new Symbol(Arrays.copyOfRange(input, stringOffset, stringEnd), createString());
            symbols[slot] = symbol;
        }
        return symbol.text();
    }

    MalformedJsonException createError(String problem) {
        return new MalformedJsonException("Invalid JSON at byte " + position + ": " + problem);
    }

    private static void checkStringSize(int byteCount, String errorMessage) {
        if (byteCount > MAX_STRING_BYTES) {
            throw new ValidationException(errorMessage);
        }
    }

    /** The JDK's decoder rejects overlong forms and encoded surrogates. */
    private String decodeUtf8(int offset, int length) {
        try {
            return UTF_8.newDecoder()
                    .decode(ByteBuffer.wrap(input, offset, length))
                    .toString();
        } catch (CharacterCodingException _) {
            throw createError("the string is not valid UTF-8");
        }
    }

    private String decodeString(int firstSpecialOffset, String sizeErrorMessage) {
        int end = firstSpecialOffset;
        boolean needsParser = false;
        for (int byteCount = end - position; end < limit && input[end] != '"'; byteCount++) {
            checkStringSize(byteCount, sizeErrorMessage);
            needsParser |= input[end] == '\\' || Byte.toUnsignedInt(input[end]) < ' ';
            end += input[end] != '\\' ? 1 : end + 1 < limit && input[end + 1] == 'u' ? 6 : 2;
        }
        if (end >= limit) {
            throw createError("the string has no closing quote");
        }
        boolean isShort = end - position <= MAX_UNSTREAMED_STRING_BYTES;
        if (isShort && !needsParser) {
            String text = decodeUtf8(position, end - position);
            position = end + 1;
            return text;
        }
        Reader quoted = isShort
                ? new StringReader(decodeUtf8(position - 1, end - position + 2))
                : new InputStreamReader(
                        new ByteArrayInputStream(input, position - 1, end - position + 2), UTF_8.newDecoder());
        try (JsonParser parser = Json.FACTORY.createParser(ObjectReadContext.empty(), quoted)) {
            parser.nextToken();
            String text = parser.getString();
            if (!UTF_8.newEncoder().canEncode(text)) {
                throw createError("the string has an unpaired surrogate");
            }
            position = end + 1;
            return text;
        } catch (JacksonException e) {
            throw createError(
                    e.getCause() instanceof CharacterCodingException
                            ? "the string is not valid UTF-8"
                            : e.getOriginalMessage());
        }
    }
}
