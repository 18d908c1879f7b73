package wold.storage.file;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import wold.runtime.StorageException;

/** Detects that a path names another directory than before, as after a mount, a rename or a changed link. */
final class DirectoryIdentity implements AutoCloseable {
    private final Path directory;
    private final Object fileKey;

    /** Prevents the reuse of the inode number. */
    private final FileChannel channel;

    DirectoryIdentity(Path directory) throws IOException {
        this.directory = directory;
        this.fileKey = readFileKey();
        this.channel = FileChannel.open(directory, READ);
    }

    void checkUnchanged() {
        if (!fileKey.equals(FileDisk.performOperation("identify", directory, this::readFileKey))) {
            throw new StorageException(
                    StorageException.Kind.FAILED,
                    "directory=" + directory
                            + " was replaced, as by a late mount, while this node ran; restart the node");
        }
    }

    private Object readFileKey() throws IOException {
        return Files.readAttributes(directory, BasicFileAttributes.class).fileKey();
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
