package wold.storage.file;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static wold.storage.file.FileDisk.performOperation;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;
import wold.runtime.StorageException;

/** Positional reads and writes, through the page cache or past it. */
final class ChannelFile implements Disk.File {
    private static final int TRANSFER_BYTES = 512 << 10;

    /** Direct I/O needs aligned native memory. */
    private static final ThreadLocal<ByteBuffer> TRANSFER_BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(TRANSFER_BYTES + Disk.BLOCK_BYTES).alignedSlice(Disk.BLOCK_BYTES));

    private final Path path;
    private final DirectoryIdentity directory;
    private final FileChannel channel;
    private final FileChannel directChannel;
    private final ReadRetrier retrier;

    /** Without {@code directOption}, uncached writes use the page cache too. */
    ChannelFile(Path path, DirectoryIdentity directory, @Nullable OpenOption directOption, ReadRetrier retrier)
            throws IOException {
        this.retrier = retrier;
        this.path = path;
        this.directory = directory;
        this.channel = FileChannel.open(path, CREATE, READ, WRITE);
        this.directChannel = directOption == null ? channel : FileChannel.open(path, READ, WRITE, directOption);
    }

    @Override
    public long getSize() {
        return performOperation("measure", path, channel::size);
    }

    @Override
    public void read(ByteBuffer target, long offset) {
        readFully(channel, target, offset);
    }

    @Override
    public void prefetchRange(long offset, int length) {
        ReadAhead.startRead(channel, offset, length);
    }

    @Override
    public void readUncached(ByteBuffer target, long offset) {
        if (!isAligned(target, offset)) {
            read(target, offset);
        }
        for (long origin = offset - target.position(); target.hasRemaining(); ) {
            ByteBuffer transfer = TRANSFER_BUFFER.get().clear().limit(Math.min(TRANSFER_BYTES, target.remaining()));
            readFully(directChannel, transfer, origin + target.position());
            target.put(transfer.flip());
        }
    }

    private void readFully(FileChannel source, ByteBuffer target, long offset) {
        long origin = offset - target.position();
        try {
            readRemaining(source, target, origin);
        } catch (IOException e) {
            retrier.retryRead("path=" + path + " at offset=" + offset, e, () -> readRemaining(source, target, origin));
        }
    }

    /** {@code origin} is the file offset that corresponds to position 0 of {@code target}. */
    private ByteBuffer readRemaining(FileChannel source, ByteBuffer target, long origin) throws IOException {
        while (target.hasRemaining()) {
            if (source.read(target, origin + target.position()) < 0) {
                throw StorageException.createDamage(
                        "path=" + path + " ends before offset=" + (origin + target.limit()));
            }
        }
        return target;
    }

    @Override
    public void write(ByteBuffer source, long offset) {
        writeFully(channel, source, offset);
    }

    @Override
    public void writeUncached(ByteBuffer source, long offset) {
        if (!isAligned(source, offset)) {
            write(source, offset);
        } else if (source.isDirect()) {
            writeFully(directChannel, source, offset);
        }
        for (long origin = offset - source.position(); source.hasRemaining(); ) {
            int position = source.position();
            int length = Math.min(TRANSFER_BYTES, source.remaining());
            ByteBuffer transfer = TRANSFER_BUFFER.get().clear().limit(length).put(0, source, position, length);
            writeFully(directChannel, transfer, origin + position);
            source.position(position + length);
        }
    }

    @Override
    public void truncate(long size) {
        performOperation("truncate", path, () -> channel.truncate(size));
    }

    @Override
    public boolean deallocateRange(long offset, long length) {
        directory.checkUnchanged();
        return SparseFiles.punchHole(path, offset, length);
    }

    private static boolean isAligned(ByteBuffer buffer, long offset) {
        return (offset | buffer.remaining()) % Disk.BLOCK_BYTES == 0;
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
