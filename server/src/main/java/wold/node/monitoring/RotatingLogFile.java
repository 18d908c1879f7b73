package wold.node.monitoring;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import wold.storage.file.Directories;

/** Appends to {@code access-0.jsonl}, and renames a full file to the next index. It never truncates one. One thread uses an instance. */
final class RotatingLogFile {
    private static final int FILE_COUNT = 8;

    private final Path directory;
    private final long maxFileBytes;
    private FileChannel channel;
    private long fileBytes;
    private boolean needsNewline;
    private boolean hasFailed;

    RotatingLogFile(Path directory, long maxTotalBytes) throws IOException {
        this.directory = directory;
        maxFileBytes = Math.max(1, maxTotalBytes / FILE_COUNT);
        channel = openFile();
    }

    /** Returns whether the next append closes the descriptor, after which the earlier lines can no longer be synced. */
    boolean needsReopening() {
        return hasFailed || fileBytes >= maxFileBytes;
    }

    void appendLines(byte[] lines) throws IOException {
        try {
            if (needsReopening()) {
                channel.close();
                if (Files.exists(getFile(0)) && Files.size(getFile(0)) >= maxFileBytes) {
                    rotateFiles();
                }
                channel = openFile();
                hasFailed = false;
            }
            if (needsNewline) {
                writeBytes(new byte[] {'\n'});
                needsNewline = false;
            }
            writeBytes(lines);
        } catch (IOException exception) {
            hasFailed = true;
            throw exception;
        }
    }

    /** Uses the descriptor that has written the lines, because a later one need not report their failure. */
    void sync() throws IOException {
        try {
            channel.force(false);
        } catch (IOException exception) {
            hasFailed = true;
            throw exception;
        }
    }

    private void writeBytes(byte[] bytes) throws IOException {
        for (ByteBuffer remainder = ByteBuffer.wrap(bytes); remainder.hasRemaining(); ) {
            fileBytes += channel.write(remainder);
        }
    }

    /** Shifts only the files below the first free index, so that the repetition of a failed rotation deletes no further file. */
    private void rotateFiles() throws IOException {
        int freeIndex = 1;
        while (freeIndex < FILE_COUNT - 1 && !Files.notExists(getFile(freeIndex), NOFOLLOW_LINKS)) {
            freeIndex++;
        }
        for (int index = freeIndex; index > 0; index--) {
            Files.move(getFile(index - 1), getFile(index), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private FileChannel openFile() throws IOException {
        Directories.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        FileChannel opened = FileChannel.open(getFile(0), StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        try {
            Directories.syncDirectory(directory);
            needsNewline = endsWithinLine(getFile(0));
            fileBytes = opened.size();
            return opened;
        } catch (IOException exception) {
            opened.close();
            throw exception;
        }
    }

    /** A kill, a power loss or a full disk can interrupt a write. */
    private static boolean endsWithinLine(Path file) throws IOException {
        try (FileChannel reader = FileChannel.open(file)) {
            ByteBuffer lastByte = ByteBuffer.allocate(1);
            return reader.size() > 0 && reader.read(lastByte, reader.size() - 1) == 1 && lastByte.get(0) != '\n';
        }
    }

    private Path getFile(int fileIndex) {
        return directory.resolve("access-" + fileIndex + ".jsonl");
    }
}
