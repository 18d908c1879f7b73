package wold.storage.file;

import static java.nio.file.StandardOpenOption.READ;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** Durable changes of directories. */
public final class Directories {
    private Directories() {}

    /** Like {@link Files#createDirectories}, and syncs the parent of each directory that it creates. */
    public static Path createDirectories(Path directory, FileAttribute<?>... attributes) throws IOException {
        Path parent = directory.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectories(parent, attributes);
            // A repeated call would not sync the parent of a directory that a failed call has left.
            if (!Files.isReadable(parent)) {
                throw new AccessDeniedException(
                        parent.toString(), null, "needs read and write permission, to sync a new directory in it");
            }
            Files.createDirectories(directory, attributes);
            syncDirectory(parent);
        }
        return directory;
    }

    public static Path syncDirectory(Path directory) throws IOException {
        try (FileChannel channel = FileChannel.open(directory, READ)) {
            channel.force(true);
        }
        return directory;
    }
}
