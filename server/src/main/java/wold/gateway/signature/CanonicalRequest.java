package wold.gateway.signature;

import io.netty.util.AsciiString;
import java.security.DigestException;
import java.security.MessageDigest;
import wold.codec.AsciiScans;
import wold.codec.ByteWriter;
import wold.item.Digest;

/** Builds the SigV4 canonical form of a {@code POST /} request and signs it. One thread reuses an instance. */
final class CanonicalRequest {
    static final AsciiString ALGORITHM = AsciiString.of("AWS4-HMAC-SHA256");
    static final int SIGNATURE_CHARS = 64;

    private static final AsciiString METHOD_PATH_AND_QUERY = AsciiString.of("POST\n/\n\n");

    private final MessageDigest sha256 = Digest.createSha256();
    private final ByteWriter text = new ByteWriter(1024);
    private final byte[] hashBuffer = new byte[SIGNATURE_CHARS / 2];
    private final byte[] hex = new byte[SIGNATURE_CHARS];

    void reset() {
        text.truncate(0);
        append(METHOD_PATH_AND_QUERY);
    }

    /** Adds a header in the order of {@code SignedHeaders}. The value is trimmed and its inner spaces collapsed. */
    void addHeader(AsciiString lowercaseName, AsciiString value) {
        append(lowercaseName).writeByte(':');
        byte[] array = value.array();
        int end = value.arrayOffset() + value.length();
        boolean firstWord = true;
        for (int start = value.arrayOffset(); start < end; ) {
            int wordEnd = AsciiScans.findBlank(array, start, end);
            if (wordEnd > start) {
                if (!firstWord) {
                    text.writeByte(' ');
                }
                text.writeRaw(array, start, wordEnd - start);
                firstWord = false;
            }
            start = wordEnd + 1;
        }
        text.writeByte('\n');
    }

    /** Returns the signature as lowercase hexadecimal digits, in an array that the next call overwrites. */
    byte[] sign(AsciiString signedHeaders, byte[] body, int offset, int length, AsciiString timestamp, SigningKey key) {
        text.writeByte('\n');
        append(signedHeaders).writeByte('\n');
        text.writeRaw(hashToHex(body, offset, length), 0, SIGNATURE_CHARS);
        byte[] requestHash = hashToHex(text.getArray(), 0, text.getLength());

        text.truncate(0);
        append(ALGORITHM).writeByte('\n');
        append(timestamp).writeByte('\n');
        text.writeRaw(key.getScope(), 0, key.getScope().length).writeByte('\n');
        text.writeRaw(requestHash, 0, SIGNATURE_CHARS);
        return encodeHex(key.sign(text.getArray(), text.getLength()));
    }

    private ByteWriter append(AsciiString value) {
        return text.writeRaw(value.array(), value.arrayOffset(), value.length());
    }

    private byte[] hashToHex(byte[] source, int offset, int length) {
        sha256.update(source, offset, length);
        try {
            sha256.digest(hashBuffer, 0, hashBuffer.length);
        } catch (DigestException e) {
            throw new AssertionError("a SHA-256 hash has " + hashBuffer.length + " bytes", e);
        }
        return encodeHex(hashBuffer);
    }

    private byte[] encodeHex(byte[] hash) {
        AsciiScans.encodeHex(hash, hex);
        return hex;
    }
}
