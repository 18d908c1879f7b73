package wold.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static wold.storage.file.FileDisk.perform;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;

/** A file whose block-aligned writes from native memory bypass the page cache. One thread at a time writes it. */
final class ChannelFile implements Disk.File {
    private final Path path;
    private final FileChannel channel;
    private final int blockBytes;
    private @Nullable FileChannel directChannel;

    ChannelFile(Path path) throws IOException {
        this.path = path;
        this.channel = FileChannel.open(path, CREATE, READ, WRITE);
        this.blockBytes = (int) Files.getFileStore(path).getBlockSize();
    }

    @Override
    public long getSize() {
        return perform("measure", path, channel::size);
    }

    @Override
    public void read(ByteBuffer target, long offset) {
        perform("read", path, () -> {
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
        perform("write", path, () -> {
            for (long origin = offset - source.position(); source.hasRemaining(); ) {
                long position = origin + source.position();
                chooseChannel(source, position).write(source, position);
            }
            return source;
        });
    }

    private FileChannel chooseChannel(ByteBuffer source, long position) throws IOException {
        if (!source.isDirect()
                || (position | source.remaining() | source.alignmentOffset(source.position(), blockBytes)) % blockBytes
                        != 0) {
            return channel;
        }
        if (directChannel == null) {
            directChannel = FileChannel.open(path, WRITE, ExtendedOpenOption.DIRECT);
        }
        return directChannel;
    }

    @Override
    public void sync() {
        perform("sync", path, () -> {
            channel.force(false);
            return path;
        });
    }

    @Override
    public void close() {
        perform("close", path, () -> {
            channel.close();
            if (directChannel != null) {
                directChannel.close();
            }
            return path;
        });
    }
}
