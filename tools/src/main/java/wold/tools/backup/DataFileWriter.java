package wold.tools.backup;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.Optional;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import wold.tools.encryption.FileCipher;
import wold.tools.location.Location;

/** Writes one gzipped file with a line {@code {"Item":...}} for each item. The first item creates the file. */
public final class DataFileWriter implements AutoCloseable {
    /** Starts the content of an encrypted file, to show that a manifest of its backup without a signature has lost that. Every JSON parser skips it. */
    static final int SIGNED_MANIFEST_MARK = ' ';

    private static final int BUFFER_BYTES = 64 << 10;
    private static final byte[] LINE_START = "{\"Item\":".getBytes(StandardCharsets.UTF_8);
    private static final byte[] LINE_END = "}\n".getBytes(StandardCharsets.UTF_8);

    private final MessageDigest md5 = DataFile.createMd5();
    private final String key;
    private final Location path;
    private final FileCipher cipher;
    private @Nullable OpenFile file;
    private long itemCount;

    private record OpenFile(Location.NewFile target, OutputStream output) {}

    public DataFileWriter(Location backupDirectory, String key, FileCipher cipher) {
        this.cipher = cipher;
        this.key = key;
        path = backupDirectory.resolve(key);
    }

    public void writeItem(ByteBuffer json) throws IOException {
        OutputStream output = startLine();
        output.write(LINE_START);
        output.write(json.array(), json.arrayOffset() + json.position(), json.remaining());
        output.write(LINE_END);
    }

    /** Writes a line of another form. */
    public void writeLine(byte[] json) throws IOException {
        OutputStream output = startLine();
        output.write(json);
        output.write('\n');
    }

    private OutputStream startLine() throws IOException {
        if (file == null) {
            file = createFile();
            if (cipher.signsManifests()) {
                file.output().write(SIGNED_MANIFEST_MARK);
            }
        }
        itemCount++;
        return file.output();
    }

    /** Commits the file, if there is one, and returns its line of the manifest. */
    public Optional<DataFile> finishFile() throws IOException {
        if (file == null) {
            return Optional.empty();
        }
        file.output().close();
        file.target().commitFile();
        return Optional.of(DataFile.createFrom(itemCount, md5.digest(), key));
    }

    private OpenFile createFile() throws IOException {
        Location.NewFile target = path.createFile();
        var gzip =
                new GZIPOutputStream(
                        cipher.createOutput(new DigestOutputStream(target.getOutput(), md5)), BUFFER_BYTES) {
                    {
                        def.setLevel(Deflater.BEST_SPEED);
                    }
                };
        return new OpenFile(target, new BufferedOutputStream(gzip, BUFFER_BYTES));
    }

    @Override
    public void close() throws IOException {
        if (file != null) {
            try (var _ = file.target()) {
                file.output().close();
            }
        }
    }
}
