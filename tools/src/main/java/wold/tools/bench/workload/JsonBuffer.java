package wold.tools.bench.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.random.RandomGenerator;
import wold.item.KeySchema;

/** A reusable buffer for request bodies. Everything appended is ASCII that needs no escaping. */
final class JsonBuffer {
    private static final HexFormat HEX = HexFormat.of();

    private byte[] bytes = new byte[8192];
    private int length;

    /** Returns a JSON fragment that is written with {@code '} in place of {@code "}. */
    static byte[] createFragment(String template) {
        return template.replace('\'', '"').getBytes(US_ASCII);
    }

    JsonBuffer append(byte[] fragment) {
        reserveBytes(fragment.length);
        System.arraycopy(fragment, 0, bytes, length, fragment.length);
        length += fragment.length;
        return this;
    }

    JsonBuffer append(char character) {
        reserveBytes(1);
        bytes[length++] = (byte) character;
        return this;
    }

    JsonBuffer appendNumber(long value) {
        if (value < 0) {
            append('-');
        }
        long magnitude = Math.abs(value);
        int digitCount = 1;
        for (long rest = magnitude / 10; rest > 0; rest /= 10) {
            digitCount++;
        }
        return appendDigits(magnitude, digitCount);
    }

    /** Appends a non-negative {@code value}, padded with zeros to {@code digitCount} digits. */
    JsonBuffer appendDigits(long value, int digitCount) {
        reserveBytes(digitCount);
        long rest = value;
        for (int index = length + digitCount - 1; index >= length; index--, rest /= 10) {
            bytes[index] = (byte) ('0' + rest % 10);
        }
        length += digitCount;
        return this;
    }

    JsonBuffer appendUuid(long high, long low) {
        appendHex(high >>> 32, 8).append('-').appendHex(high >>> 16, 4).append('-');
        appendHex(high, 4).append('-').appendHex(low >>> 48, 4).append('-');
        return appendHex(low, 12);
    }

    JsonBuffer appendBase64(byte[] value) {
        return append(Base64.getEncoder().encode(value));
    }

    JsonBuffer appendRandomBase64(int byteCount, RandomGenerator random) {
        byte[] value = new byte[byteCount];
        random.nextBytes(value);
        return appendBase64(value);
    }

    /** Returns the hash of the content as a partition key of type string, and empties the buffer. */
    int takePartitionHash() {
        int hash = KeySchema.hashPartitionKey(bytes, 0, length);
        length = 0;
        return hash;
    }

    /** Returns the content and empties the buffer. */
    byte[] takeBytes() {
        byte[] content = Arrays.copyOf(bytes, length);
        length = 0;
        return content;
    }

    private JsonBuffer appendHex(long value, int digitCount) {
        reserveBytes(digitCount);
        for (int shift = 4 * (digitCount - 1); shift >= 0; shift -= 4) {
            bytes[length++] = (byte) HEX.toLowHexDigit((int) (value >>> shift));
        }
        return this;
    }

    private void reserveBytes(int byteCount) {
        if (length + byteCount > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
        }
    }
}
