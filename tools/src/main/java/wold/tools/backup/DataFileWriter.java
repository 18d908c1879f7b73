package wold.tools.backup;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** Writes one gzipped file with a line {@code {"Item":...}} for each item. */
final class DataFileWriter implements AutoCloseable {
    private static final int BUFFER_BYTES = 64 << 10;
    private static final byte[] LINE_START = "{\"Item\":".getBytes(StandardCharsets.UTF_8);
    private static final byte[] LINE_END = "}\n".getBytes(StandardCharsets.UTF_8);

    private final MessageDigest md5 = DataFile.createMd5();
    private final String key;
    private final FileChannel channel;
    private final GZIPOutputStream gzip;
    private final OutputStream output;
    private long itemCount;

    DataFileWriter(Path backupDirectory, String key) throws IOException {
        this.key = key;
        channel =
                FileChannel.open(backupDirectory.resolve(key), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
        gzip = new GZIPOutputStream(new DigestOutputStream(Channels.newOutputStream(channel), md5), BUFFER_BYTES) {
            {
                def.setLevel(Deflater.BEST_SPEED);
            }
        };
        output = new BufferedOutputStream(gzip, BUFFER_BYTES);
    }

    void writeItem(ByteBuffer json) throws IOException {
        output.write(LINE_START);
        output.write(json.array(), json.arrayOffset() + json.position(), json.remaining());
        output.write(LINE_END);
        itemCount++;
    }

    /** Syncs the file, and returns its line of the manifest. */
    DataFile finishFile() throws IOException {
        output.flush();
        gzip.finish();
        channel.force(true);
        return DataFile.createFrom(itemCount, md5.digest(), key);
    }

    @Override
    public void close() throws IOException {
        output.close();
    }
}
