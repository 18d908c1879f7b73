package wold.tools.location;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileVisitOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import wold.storage.file.Directories;

/** A path of a file system, which several machines can share. */
public record FileLocation(Path path) implements Location {
    private static final int MAX_LISTING_DEPTH = 8;

    @Override
    public FileLocation resolve(String relativePath) {
        return new FileLocation(path.resolve(relativePath));
    }

    @Override
    public FileLocation getParent() {
        return new FileLocation(Objects.requireNonNullElse(path.getParent(), path.resolveSibling(".")));
    }

    @Override
    public String getName() {
        return path.toFile().getName();
    }

    @Override
    public boolean exists() {
        return Files.exists(path);
    }

    @Override
    public boolean isFile() {
        return Files.isRegularFile(path);
    }

    @Override
    public List<String> listNames() {
        if (Files.notExists(path)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(path)) {
            return entries.map(entry -> entry.toFile().getName()).sorted().toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list directory " + path, exception);
        }
    }

    @Override
    public List<Location> listFiles() {
        if (Files.notExists(path)) {
            return List.of();
        }
        try (Stream<Path> files = Files.find(
                path, MAX_LISTING_DEPTH, (_, attributes) -> attributes.isRegularFile(), FileVisitOption.FOLLOW_LINKS)) {
            return files.sorted().<Location>map(FileLocation::new).toList();
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot list directory " + path, exception);
        }
    }

    @Override
    public InputStream openInput() throws IOException {
        return Files.newInputStream(path);
    }

    @Override
    public NewFile createFile() throws IOException {
        FileChannel channel = FileChannel.open(
                path,
                Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        OutputStream output = Channels.newOutputStream(channel);
        return new NewFile() {
            @Override
            public OutputStream getOutput() {
                return output;
            }

            @Override
            public void commitFile() throws IOException {
                channel.force(true);
            }

            @Override
            public void close() throws IOException {
                channel.close();
            }
        };
    }

    @Override
    public void writeNewFile(byte[] content) {
        publishFile(content, temporaryFile -> Files.createLink(path, temporaryFile));
    }

    @Override
    public void writeFile(byte[] content) {
        publishFile(content, temporaryFile -> Files.move(temporaryFile, path, StandardCopyOption.ATOMIC_MOVE));
    }

    private interface Publication {
        void publishFile(Path temporaryFile) throws IOException;
    }

    private void publishFile(byte[] content, Publication publication) {
        try {
            // A temporary file is created with mode 600.
            Path temporaryFile = Files.createTempFile(path.resolveSibling("."), ".", ".tmp");
            try {
                Files.write(temporaryFile, content, StandardOpenOption.SYNC);
                publication.publishFile(temporaryFile);
            } finally {
                Files.deleteIfExists(temporaryFile);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
        getParent().sync();
    }

    @Override
    public void updateFile(UnaryOperator<byte[]> update) {
        // The replacement of the file would end a lock on it.
        try (FileChannel lock = FileChannel.open(
                path.resolveSibling("." + getName() + ".lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
            lockFile(lock);
            byte[] content = exists() ? Files.readAllBytes(path) : new byte[0];
            byte[] updated = update.apply(content);
            if (!Arrays.equals(updated, content)) {
                writeFile(updated);
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot write " + path, exception);
        }
    }

    @Override
    public Tail openTail() throws IOException {
        var file = new RandomAccessFile(path.toFile(), "rwd");
        try {
            lockFile(file.getChannel());
            long length = findLineStart(file, file.length());
            long lineStart = findLineStart(file, length - 1);
            byte[] line = new byte[Math.toIntExact(Math.max(0, length - 1 - lineStart))];
            file.seek(lineStart);
            file.readFully(line);
            return new FileTail(file, length, new String(line, StandardCharsets.UTF_8));
        } catch (IOException exception) {
            file.close();
            throw exception;
        }
    }

    /** It holds the lock of {@code file}. */
    private record FileTail(RandomAccessFile file, long getLength, String getLastLine) implements Tail {
        @Override
        public boolean isFull() {
            return false;
        }

        @Override
        public void appendLine(byte[] line) throws IOException {
            file.setLength(getLength);
            file.seek(getLength);
            file.write(line);
        }

        @Override
        public void close() throws IOException {
            file.close();
        }
    }

    /** Returns the offset after the last line feed before {@code endOffset}, or 0. */
    private static long findLineStart(RandomAccessFile file, long endOffset) throws IOException {
        byte[] block = new byte[4096];
        for (long blockEnd = endOffset; blockEnd > 0; blockEnd -= block.length) {
            int length = (int) Math.min(block.length, blockEnd);
            file.seek(blockEnd - length);
            file.readFully(block, 0, length);
            for (int index = length - 1; index >= 0; index--) {
                if (block[index] == '\n') {
                    return blockEnd - length + index + 1;
                }
            }
        }
        return 0;
    }

    private void lockFile(FileChannel channel) throws IOException {
        boolean isLocked;
        try {
            isLocked = channel.tryLock() != null;
        } catch (OverlappingFileLockException _) {
            isLocked = false;
        }
        if (!isLocked) {
            throw new FileAlreadyExistsException(path.toString(), null, "another writer has locked it");
        }
    }

    @Override
    public void deleteTree() {
        IoUtil.delete(path.toFile(), false);
    }

    @Override
    public void createDirectories() {
        try {
            Directories.createDirectories(
                    path, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot create output directory " + path, exception);
        }
    }

    @Override
    public void sync() {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot sync " + path, exception);
        }
    }

    @Override
    public String toString() {
        return path.toString();
    }
}
