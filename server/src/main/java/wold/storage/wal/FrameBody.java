package wold.storage.wal;

import static wold.crypto.RecordCipher.HEADER_BYTES;
import static wold.crypto.RecordCipher.OVERHEAD_BYTES;

import java.nio.ByteBuffer;
import java.util.List;
import wold.codec.ByteWriter;
import wold.crypto.RecordCipher;
import wold.storage.format.FrameHeader;

/** Converts between a frame's batches and its sealed records, each of which is encrypted while it is in the CPU's cache. */
final class FrameBody {
    static final int DAMAGED = -1;

    private static final int RECORD_BYTES = 64 << 10;
    private static final int PAYLOAD_BYTES = RECORD_BYTES - OVERHEAD_BYTES;

    private final RecordCipher cipher;
    private final byte[] record = new byte[RECORD_BYTES];

    FrameBody(RecordCipher cipher) {
        this.cipher = cipher;
    }

    /** The last record is never full, so a truncated body does not open. */
    static int computeSealedBytes(int plaintextBytes) {
        return plaintextBytes + (plaintextBytes / PAYLOAD_BYTES + 1) * OVERHEAD_BYTES;
    }

    void sealBatches(List<ByteWriter> batches, long sequence, ByteBuffer target) {
        long context = getFirstContext(sequence);
        int payloadBytes = 0;
        for (ByteWriter batch : batches) {
            for (int offset = 0; offset < batch.getLength(); ) {
                int length = Math.min(batch.getLength() - offset, PAYLOAD_BYTES - payloadBytes);
                System.arraycopy(batch.getArray(), offset, record, HEADER_BYTES + payloadBytes, length);
                offset += length;
                payloadBytes += length;
                if (payloadBytes == PAYLOAD_BYTES) {
                    appendRecord(payloadBytes, context++, target);
                    payloadBytes = 0;
                }
            }
        }
        appendRecord(payloadBytes, context, target);
    }

    /** Moves the plaintext to the start of {@code frame}, over its header, and returns its length or {@link #DAMAGED}. */
    static int openBody(RecordCipher cipher, FrameHeader header, byte[] frame) {
        if (header.format() == FrameHeader.Format.UNSEALED) {
            System.arraycopy(frame, FrameHeader.BYTES, frame, 0, header.bodyBytes());
            int checksum = FrameHeader.computeChecksum(ByteBuffer.wrap(frame), 0, header.bodyBytes());
            return cipher.acceptsUnsealedFiles() && checksum == header.bodyChecksum() ? header.bodyBytes() : DAMAGED;
        }
        long context = getFirstContext(header.sequence());
        int plaintextBytes = 0;
        for (int offset = 0; offset <= header.bodyBytes(); offset += RECORD_BYTES) {
            int recordBytes = Math.min(RECORD_BYTES, header.bodyBytes() - offset);
            if (!cipher.openRecord(frame, FrameHeader.BYTES + offset, recordBytes, context++)) {
                return DAMAGED;
            }
            System.arraycopy(
                    frame,
                    FrameHeader.BYTES + offset + HEADER_BYTES,
                    frame,
                    plaintextBytes,
                    recordBytes - OVERHEAD_BYTES);
            plaintextBytes += recordBytes - OVERHEAD_BYTES;
        }
        return plaintextBytes;
    }

    private void appendRecord(int payloadBytes, long context, ByteBuffer target) {
        cipher.sealRecord(record, 0, payloadBytes + OVERHEAD_BYTES, context);
        target.put(record, 0, payloadBytes + OVERHEAD_BYTES);
    }

    /** The sign bit tells frames from the records of other files. */
    private static long getFirstContext(long sequence) {
        return Long.MIN_VALUE | (sequence << Short.SIZE);
    }
}
