package wold.tools.encryption;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static wold.crypto.RecordCipher.HEADER_BYTES;
import static wold.crypto.RecordCipher.OVERHEAD_BYTES;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.crypto.MasterKey;
import wold.crypto.RecordCipher;
import wold.tools.cluster.CommandException;
import wold.tools.location.Location;

/**
 * Encrypts the files of a backup. A file is {@link #MAGIC}, the key's id, a random first context (8 bytes) and sealed records
 * of 64 KiB with consecutive contexts. The last record is shorter, so a truncated file does not open.
 *
 * @param keys the first one encrypts, and any one may decrypt; empty for plaintext files
 * @param signsManifests whether new manifests get a signature, and new data files the mark that demands one
 */
public record FileCipher(List<MasterKey> keys, boolean signsManifests) {
    public static final FileCipher PLAINTEXT = new FileCipher(List.of());

    private static final String MAGIC = "WOLDENC1";
    private static final int RECORD_BYTES = 64 << 10;
    private static final SecureRandom RANDOM = new SecureRandom();

    public FileCipher(List<MasterKey> keys) {
        this(keys, !keys.isEmpty());
    }

    /** Returns a cipher that writes the files of release 0.4.0. */
    public FileCipher withoutSignatures() {
        return new FileCipher(keys, false);
    }

    /** Returns the id of the key that encrypts, or null for plaintext files. */
    public @Nullable String getKeyId() {
        return keys.isEmpty() ? null : keys.getFirst().getId();
    }

    /** Returns the id of the key that has encrypted {@code file}, or null if it is plaintext. */
    public static @Nullable String readKeyId(Location file) throws IOException {
        try (InputStream input = file.openInput()) {
            return readKeyId(input);
        }
    }

    private static @Nullable String readKeyId(InputStream input) throws IOException {
        String header = new String(input.readNBytes(MAGIC.length() + MasterKey.ID_CHARS), ISO_8859_1);
        return header.matches(MAGIC + "[0-9a-f]+") ? header.substring(MAGIC.length()) : null;
    }

    /** The file is complete once the result is closed, which leaves {@code output} open for its sync. */
    public OutputStream createOutput(OutputStream output) throws IOException {
        if (keys.isEmpty()) {
            return new BufferedOutputStream(output) {
                @Override
                public void close() throws IOException {
                    flush();
                }
            };
        }
        long context = RANDOM.nextLong();
        output.write((MAGIC + keys.getFirst().getId()).getBytes(ISO_8859_1));
        output.write(ByteBuffer.allocate(Long.BYTES).putLong(context).array());
        return new SealingOutput(output, keys.getFirst().createCipher(RANDOM), context);
    }

    /** This method and the stream throw {@link CommandException} for a file of another key, or a damaged one. */
    public InputStream openInput(Location file) throws IOException {
        InputStream input = new BufferedInputStream(file.openInput());
        try {
            input.mark(MAGIC.length() + MasterKey.ID_CHARS);
            String id = readKeyId(input);
            if (id == null) {
                if (!keys.isEmpty()) {
                    throw new CommandException(file + " is not encrypted; if that is expected, omit the key");
                }
                input.reset();
                return input;
            }
            MasterKey key = requireKey(file, id);
            return new OpeningInput(file, input, key.createCipher(RANDOM), new DataInputStream(input).readLong());
        } catch (IOException | CommandException exception) {
            input.close();
            throw exception;
        }
    }

    /** Returns the key with {@code id}, which {@code file} needs. */
    MasterKey requireKey(Location file, String id) {
        return keys.stream()
                .filter(candidate -> candidate.getId().equals(id))
                .findFirst()
                .orElseThrow(() -> new CommandException(file
                        + " belongs to a backup that is encrypted under the key with id=" + id
                        + (keys.isEmpty() ? "; pass --key-file or --key-command" : ", but the keys have ids=" + keys)));
    }

    private static final class SealingOutput extends OutputStream {
        private final OutputStream output;
        private final RecordCipher cipher;
        private final byte[] record = new byte[RECORD_BYTES];
        private final ByteBuffer payload = ByteBuffer.wrap(record).slice(HEADER_BYTES, RECORD_BYTES - OVERHEAD_BYTES);
        private long context;
        private boolean isClosed;

        SealingOutput(OutputStream output, RecordCipher cipher, long context) {
            this.output = output;
            this.cipher = cipher;
            this.context = context;
        }

        @Override
        public void write(int value) throws IOException {
            write(new byte[] {(byte) value}, 0, 1);
        }

        @Override
        public void write(byte[] source, int offset, int length) throws IOException {
            for (int position = offset; position < offset + length; ) {
                int byteCount = Math.min(offset + length - position, payload.remaining());
                payload.put(source, position, byteCount);
                position += byteCount;
                if (!payload.hasRemaining()) {
                    writeRecord();
                }
            }
        }

        @Override
        public void close() throws IOException {
            if (!isClosed) {
                isClosed = true;
                writeRecord();
            }
        }

        private void writeRecord() throws IOException {
            cipher.sealRecord(record, 0, payload.position() + OVERHEAD_BYTES, context++);
            output.write(record, 0, payload.position() + OVERHEAD_BYTES);
            payload.clear();
        }
    }

    private static final class OpeningInput extends InputStream {
        private final Location file;
        private final InputStream input;
        private final RecordCipher cipher;
        private final byte[] record = new byte[RECORD_BYTES];
        private ByteBuffer payload = ByteBuffer.allocate(0);
        private int recordBytes = RECORD_BYTES;
        private long context;

        OpeningInput(Location file, InputStream input, RecordCipher cipher, long context) {
            this.file = file;
            this.input = input;
            this.cipher = cipher;
            this.context = context;
        }

        @Override
        public int read() throws IOException {
            return available() == 0 ? -1 : Byte.toUnsignedInt(payload.get());
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            int byteCount = Math.min(length, available());
            payload.get(target, offset, byteCount);
            return byteCount == 0 && length > 0 ? -1 : byteCount;
        }

        /** Reads the next record if the last one is used up. */
        @Override
        public int available() throws IOException {
            if (!payload.hasRemaining() && recordBytes == RECORD_BYTES) {
                recordBytes = input.readNBytes(record, 0, RECORD_BYTES);
                if (!cipher.openRecord(record, 0, recordBytes, context++)) {
                    throw new CommandException(file + " is damaged or truncated: a record fails authentication");
                }
                payload = ByteBuffer.wrap(record, HEADER_BYTES, recordBytes - OVERHEAD_BYTES);
            }
            return payload.remaining();
        }

        @Override
        public void close() throws IOException {
            input.close();
        }
    }
}
