package wold.storage.format;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/** A version byte, a body, and a CRC32C of both. */
public final class Envelope {
    private Envelope() {}

    /** Returns the writer to which the caller appends the body before {@link #appendChecksum}. */
    public static ByteWriter begin(int version) {
        return new ByteWriter(64).writeByte(version);
    }

    public static byte[] appendChecksum(ByteWriter writer) {
        return writer.writeInt(FrameHeader.computeChecksum(ByteBuffer.wrap(writer.getArray()), 0, writer.getLength()))
                .toByteArray();
    }

    /** Returns the body, or null if the checksum does not match. */
    public static @Nullable ByteReader open(byte[] sealed, String formatName, int version) {
        ByteReader body = openAnyVersion(sealed);
        if (body != null) {
            checkVersion(formatName, Byte.toUnsignedInt(sealed[0]), version);
        }
        return body;
    }

    /** Like {@link #open}, for a caller that checks the version in {@code sealed[0]} itself. */
    public static @Nullable ByteReader openAnyVersion(byte[] sealed) {
        int length = sealed.length - Integer.BYTES;
        ByteBuffer buffer = ByteBuffer.wrap(sealed);
        if (length < 1 || buffer.getInt(length) != FrameHeader.computeChecksum(buffer, 0, length)) {
            return null;
        }

        return new ByteReader(sealed).wrap(sealed, 1, length - 1);
    }

    /** Intact data of another version is refused, never treated as damage. */
    static void checkVersion(String formatName, long actual, long expected) {
        if (actual != expected) {
            throw new IllegalStateException(
                    "the " + formatName + " has format version=" + actual + ", but this build reads only " + expected);
        }
    }
}
