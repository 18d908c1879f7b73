package wold.tools.location;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * A file or a directory of a backup, in a file system or in an S3 bucket. Any thread may use it.
 *
 * <p>A missing file causes {@link java.nio.file.NoSuchFileException}, and a failed condition of a write {@link
 * java.nio.file.FileAlreadyExistsException}. Methods without a checked exception wrap those in {@link java.io.UncheckedIOException}.
 */
public sealed interface Location permits FileLocation, S3Location {
    /** The content of a new file. Closing it before {@link #commitFile} leaves a partial file or none. */
    interface NewFile extends Closeable {
        OutputStream getOutput();

        /** Makes the content durable. A directory needs {@link Location#sync} too. */
        void commitFile() throws IOException;
    }

    /** The end of a file of lines, without a partial last line. */
    interface Tail extends Closeable {
        long getLength();

        /** Returns it without its line feed. */
        String getLastLine();

        /** Returns whether the file takes no further line, because an append costs as much as the whole file. */
        boolean isFull();

        /** Appends durably, unless another writer has appended since this was opened. */
        void appendLine(byte[] line) throws IOException;
    }

    Location resolve(String relativePath);

    Location getParent();

    String getName();

    /** In a bucket, only files exist. */
    boolean exists();

    boolean isFile();

    /** Returns the names of the files and directories in this directory, sorted; none if it does not exist. */
    List<String> listNames();

    /** Returns the files below this directory, at any depth, sorted. */
    List<Location> listFiles();

    InputStream openInput() throws IOException;

    /** Fails if the file exists, at the latest in {@link NewFile#commitFile}. */
    NewFile createFile() throws IOException;

    /** Writes the file atomically and durably. Fails if it exists. */
    void writeNewFile(byte[] content);

    /** Writes or replaces the file atomically and durably. */
    void writeFile(byte[] content);

    /** Like {@link #writeFile}, but fails if another update intervenes. {@code update} gets no bytes for a missing file, and can return its argument. */
    void updateFile(UnaryOperator<byte[]> update);

    /** The file must have a complete line. */
    Tail openTail() throws IOException;

    /** Deletes this file, or this directory with its content, if it exists. */
    void deleteTree();

    /** Only their owner can read the directories that this creates. */
    void createDirectories();

    /** Makes this file, or the entries of this directory, durable. */
    void sync();
}
