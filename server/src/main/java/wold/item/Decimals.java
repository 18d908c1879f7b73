package wold.item;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;

/**
 * Exact decimals of up to 38 significant digits, with a magnitude from 1E-130 to below 1E+126.
 *
 * <p>The payload of d0.d1d2... x 100^exponent, in base-100 digits without leading or trailing zeros, is:
 *
 * <ul>
 *   <li>zero: 128
 *   <li>positive: 193 + exponent, then 1 + d for each digit
 *   <li>negative: 62 - exponent, then 101 - d for each digit, then 102
 * </ul>
 *
 * <p>Payloads therefore sort as unsigned bytes in numeric order. The terminator puts -1 after -1.5.
 */
final class Decimals {
    /** The exponent, 38 decimal digits that span at most 20 base-100 digits, and the terminator. */
    static final int MAX_PAYLOAD_BYTES = 22;

    private static final int MAX_PRECISION = 38;
    private static final int MAX_DECIMAL_EXPONENT = 125;
    private static final int MIN_DECIMAL_EXPONENT = -130;
    private static final int ZERO = 128;
    private static final int POSITIVE_BIAS = 193;
    private static final int NEGATIVE_BIAS = 62;
    private static final int NEGATIVE_TERMINATOR = 102;

    /** The sum of two numbers of nine base-100 digits fits in a {@code long}. */
    private static final int MAX_LONG_DIGITS = 9;

    /** Exceeds the length of any text, so an exponent that saturates here is out of range whatever the digits are. */
    private static final long EXPONENT_SATURATION = 1L << 40;

    private static final int MAX_QUOTED_BYTES = 64;

    private Decimals() {}

    /** Writes the payload of the number in {@code text} and returns the offset after it. */
    static int parseNumber(byte[] text, int offset, int length, byte[] target, int targetOffset) {
        int end = offset + length;
        int position = offset;
        boolean negative = length > 0 && text[position] == '-';
        if (negative || (length > 0 && text[position] == '+')) {
            position++;
        }
        int integerEnd = parseInteger(text, position, end, negative, target, targetOffset);
        return integerEnd >= 0 ? integerEnd : parseDecimal(text, offset, position, end, target, targetOffset);
    }

    /** Returns -1 unless the text is at most {@link #MAX_PRECISION} digits without a leading zero. */
    private static int parseInteger(
            byte[] text, int start, int end, boolean negative, byte[] target, int targetOffset) {
        int digitCount = end - start;
        if (digitCount == 0 || digitCount > MAX_PRECISION || text[start] == '0') {
            return -1;
        }
        target[targetOffset] = encodeExponent((digitCount - 1) >> 1, negative);
        int output = targetOffset + 1;
        int significantEnd = output;
        for (int position = start - (digitCount & 1); position < end; position += 2) {
            int tens = position < start ? 0 : text[position] - '0';
            int units = text[position + 1] - '0';
            if ((tens | units | (9 - tens) | (9 - units)) < 0) {
                return -1;
            }
            target[output++] = encodeDigit(tens * 10 + units, negative);
            significantEnd = (tens | units) == 0 ? significantEnd : output;
        }
        return writeTerminator(target, significantEnd, negative);
    }

    /** The text starts at {@code offset}, where it may have a sign. */
    private static int parseDecimal(
            byte[] text, int offset, int mantissaStart, int end, byte[] target, int targetOffset) {
        int length = end - offset;
        boolean negative = length > 0 && text[offset] == '-';
        int position = mantissaStart;
        int pointIndex = -1;
        int firstNonZero = -1;
        int lastNonZero = -1;
        for (; position < end; position++) {
            byte next = text[position];
            if (next >= '1' && next <= '9') {
                firstNonZero = firstNonZero < 0 ? position : firstNonZero;
                lastNonZero = position;
            } else if (next == '.' && pointIndex < 0) {
                pointIndex = position;
            } else if (next != '0') {
                break;
            }
        }
        if (position - mantissaStart == (pointIndex < 0 ? 0 : 1)) {
            throw createSyntaxError(text, offset, length);
        }
        long exponent = position < end ? parseExponent(text, offset, position, end) : 0;
        if (firstNonZero < 0) {
            target[targetOffset] = (byte) ZERO;
            return targetOffset + 1;
        }
        pointIndex = pointIndex < 0 ? position : pointIndex;
        exponent += pointIndex - firstNonZero - (firstNonZero < pointIndex ? 1 : 0);
        boolean spansPoint = firstNonZero < pointIndex && pointIndex < lastNonZero;
        checkRange(exponent, lastNonZero - firstNonZero + (spansPoint ? 0 : 1));

        int output = targetOffset;
        target[output++] = encodeExponent((int) exponent >> 1, negative);
        boolean isTensDigit = (exponent & 1) != 0;
        int tens = 0;
        for (int index = firstNonZero; index <= lastNonZero; index++) {
            if (index != pointIndex) {
                if (isTensDigit) {
                    tens = (text[index] - '0') * 10;
                } else {
                    target[output++] = encodeDigit(tens + text[index] - '0', negative);
                }
                isTensDigit = !isTensDigit;
            }
        }
        if (!isTensDigit) {
            target[output++] = encodeDigit(tens, negative);
        }
        return writeTerminator(target, output, negative);
    }

    private static long parseExponent(byte[] text, int offset, int markerIndex, int end) {
        int position = markerIndex + 1;
        boolean negative = position < end && text[position] == '-';
        if (negative || (position < end && text[position] == '+')) {
            position++;
        }
        if ((text[markerIndex] != 'e' && text[markerIndex] != 'E') || position == end) {
            throw createSyntaxError(text, offset, end - offset);
        }
        long exponent = 0;
        for (; position < end; position++) {
            if (text[position] < '0' || text[position] > '9') {
                throw createSyntaxError(text, offset, end - offset);
            }
            exponent = Math.min(exponent * 10 + (text[position] - '0'), EXPONENT_SATURATION);
        }
        return negative ? -exponent : exponent;
    }

    /** Writes the payload of {@code left + right}, or of {@code left - right}, and returns the offset after it. */
    static int addNumbers(Value left, Value right, boolean subtract, byte[] target, int targetOffset) {
        int highest = Math.max(getExponent(left), getExponent(right));
        int lowest = Math.min(getLowestExponent(left), getLowestExponent(right));
        // The slow path checks the range; here a carry cannot overflow and no digit is below the minimum.
        if (highest - lowest < MAX_LONG_DIGITS
                && 2 * (highest + 1) < MAX_DECIMAL_EXPONENT
                && 2 * lowest >= MIN_DECIMAL_EXPONENT) {
            long addend = getUnscaled(right, lowest);
            long sum = getUnscaled(left, lowest) + (subtract ? -addend : addend);
            return encodeUnscaled(sum, lowest, target, targetOffset);
        }
        BigDecimal addend = right.getDecimal();
        byte[] text = left.getDecimal()
                .add(subtract ? addend.negate() : addend)
                .toString()
                .getBytes(UTF_8);
        return parseNumber(text, 0, text.length, target, targetOffset);
    }

    /** Writes the payload of {@code unscaled} x 100^{@code exponent}, which is in range, and returns its end. */
    static int encodeUnscaled(long unscaled, int exponent, byte[] target, int targetOffset) {
        if (unscaled == 0) {
            target[targetOffset] = (byte) ZERO;
            return targetOffset + 1;
        }
        boolean negative = unscaled < 0;
        long remainder = unscaled;
        int lowest = exponent;
        for (; remainder % 100 == 0; remainder /= 100) {
            lowest++;
        }
        int digitCount = 0;
        for (long rest = remainder; rest != 0; rest /= 100) {
            digitCount++;
        }
        target[targetOffset] = encodeExponent(lowest + digitCount - 1, negative);
        for (int index = digitCount; index > 0; index--, remainder /= 100) {
            target[targetOffset + index] = encodeDigit(Math.abs((int) (remainder % 100)), negative);
        }
        return writeTerminator(target, targetOffset + digitCount + 1, negative);
    }

    static String formatNumber(Value number) {
        int exponent = getExponent(number);
        int digitCount = countDigits(number);
        StringBuilder text = new StringBuilder(isNegative(number) ? "-" : "");
        if (exponent < 0) {
            text.append("0.").repeat('0', -2 * (exponent + 1));
        } else if (digitCount == 0) {
            text.append('0');
        }
        for (int index = 0; index < digitCount; index++) {
            int digit = getDigit(number, index);
            int power = exponent - index;
            if (power == -1 && index > 0) {
                text.append('.');
            }
            if (index > 0 || power < 0 || digit >= 10) {
                text.append((char) ('0' + digit / 10));
            }
            if (power >= 0 || index < digitCount - 1 || digit % 10 != 0) {
                text.append((char) ('0' + digit % 10));
            }
        }
        text.repeat('0', 2 * Math.max(getLowestExponent(number), 0));
        return text.toString();
    }

    private static long getUnscaled(Value number, int exponent) {
        long magnitude = 0;
        for (int index = 0, digitCount = countDigits(number); index < digitCount; index++) {
            magnitude = magnitude * 100 + getDigit(number, index);
        }
        for (int power = getLowestExponent(number); power > exponent; power--) {
            magnitude *= 100;
        }
        return isNegative(number) ? -magnitude : magnitude;
    }

    private static boolean isNegative(Value number) {
        return (number.getArray()[number.getPayloadOffset()] & 0xFF) < ZERO;
    }

    private static int countDigits(Value number) {
        return number.getPayloadLength() - (isNegative(number) ? 2 : 1);
    }

    /** Returns the power of 100 of the first digit, or 0 for zero. */
    private static int getExponent(Value number) {
        if (number.getPayloadLength() == 1) {
            return 0;
        }
        int first = number.getArray()[number.getPayloadOffset()] & 0xFF;
        return first < ZERO ? NEGATIVE_BIAS - first : first - POSITIVE_BIAS;
    }

    /** Returns the power of 100 of the last digit, or 0 for zero. */
    private static int getLowestExponent(Value number) {
        return getExponent(number) - Math.max(countDigits(number) - 1, 0);
    }

    private static int getDigit(Value number, int index) {
        int encoded = number.getArray()[number.getPayloadOffset() + 1 + index];
        return isNegative(number) ? 101 - encoded : encoded - 1;
    }

    private static byte encodeExponent(int exponent, boolean negative) {
        return (byte) (negative ? NEGATIVE_BIAS - exponent : POSITIVE_BIAS + exponent);
    }

    private static byte encodeDigit(int digit, boolean negative) {
        return (byte) (negative ? 101 - digit : digit + 1);
    }

    private static int writeTerminator(byte[] target, int offset, boolean negative) {
        if (!negative) {
            return offset;
        }
        target[offset] = NEGATIVE_TERMINATOR;
        return offset + 1;
    }

    private static void checkRange(long decimalExponent, int precision) {
        if (decimalExponent > MAX_DECIMAL_EXPONENT) {
            throw new ValidationException(
                    "Number overflow. Attempting to store a number with magnitude larger than supported range");
        }
        if (decimalExponent < MIN_DECIMAL_EXPONENT) {
            throw new ValidationException(
                    "Number underflow. Attempting to store a number with magnitude smaller than supported range");
        }
        if (precision > MAX_PRECISION) {
            throw new ValidationException("Attempting to store more than 38 significant digits in a Number");
        }
    }

    private static ValidationException createSyntaxError(byte[] text, int offset, int length) {
        return new ValidationException("The parameter cannot be converted to a numeric value: "
                + new String(text, offset, Math.min(length, MAX_QUOTED_BYTES), UTF_8));
    }
}
