package wold.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static wold.storage.file.FileDisk.performOperation;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;

/** Positional reads and writes, through the page cache or past it. */
final class ChannelFile implements Disk.File {
    private final Path path;
    private final FileChannel channel;
    private final FileChannel directChannel;

    /** Without {@code directOption}, uncached writes use the page cache too. */
    ChannelFile(Path path, @Nullable OpenOption directOption) throws IOException {
        this.path = path;
        this.channel = FileChannel.open(path, CREATE, READ, WRITE);
        this.directChannel = directOption == null ? channel : FileChannel.open(path, READ, WRITE, directOption);
    }

    @Override
    public long getSize() {
        return performOperation("measure", path, channel::size);
    }

    @Override
    public void read(ByteBuffer target, long offset) {
        performOperation("read", path, () -> {
            for (long origin = offset - target.position(); target.hasRemaining(); ) {
                if (channel.read(target, origin + target.position()) < 0) {
                    throw new EOFException("offset=" + (origin + target.position()) + " is past the end");
                }
            }
            return target;
        });
    }

    @Override
    public void write(ByteBuffer source, long offset) {
        writeFully(channel, source, offset);
    }

    @Override
    public void writeUncached(ByteBuffer source, long offset) {
        writeFully((offset | source.remaining()) % Disk.BLOCK_BYTES == 0 ? directChannel : channel, source, offset);
    }

    private void writeFully(FileChannel target, ByteBuffer source, long offset) {
        performOperation("write", path, () -> {
            for (long origin = offset - source.position(); source.hasRemaining(); ) {
                target.write(source, origin + source.position());
            }
            return source;
        });
    }

    @Override
    public void sync() {
        performOperation("sync", path, () -> {
            channel.force(false);
            return path;
        });
    }

    @Override
    public void close() {
        performOperation("close", path, () -> {
            directChannel.close();
            channel.close();

            return path;
        });
    }
}
