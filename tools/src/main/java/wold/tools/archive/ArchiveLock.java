package wold.tools.archive;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import wold.tools.cluster.CommandException;
import wold.tools.location.FileLocation;
import wold.tools.location.Location;

/**
 * How an archiver keeps its files from those of another. A command locks a directory, as release 0.5.0 does. A bucket has no locks, and
 * a paused runner would keep its lock, so those never use a name twice, and write every shared file conditionally.
 */
record ArchiveLock(@Nullable FileChannel channel) implements AutoCloseable {
    static final String FILE_NAME = "lock";
    static final ArchiveLock NONE = new ArchiveLock(null);

    private static final SecureRandom RANDOM = new SecureRandom();

    static ArchiveLock lockIfDirectory(Location archive) throws IOException {
        if (!(archive instanceof FileLocation directory)) {
            return NONE;
        }
        FileChannel channel = FileChannel.open(
                directory.path().resolve(FILE_NAME), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        if (channel.tryLock() == null) {
            channel.close();
            throw new CommandException("another `backup --continuous` is writing to " + archive);
        }
        return new ArchiveLock(channel);
    }

    /** Returns what makes the name of a new base or change file unique, or an empty string under a lock. */
    String createNameSuffix() {
        return channel != null ? "" : "-" + HexFormat.of().toHexDigits(RANDOM.nextLong());
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }
}
