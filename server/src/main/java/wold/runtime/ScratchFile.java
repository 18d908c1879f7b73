package wold.runtime;

import java.util.function.Consumer;

/**
 * A loop's file for data that may be lost: it is never synced, and does not outlive the process. Operations run in
 * order beside the loop, and call back on it. They report no failure, so the caller must verify what it reads.
 */
public interface ScratchFile {
    /** Omits the reserve below which the node refuses writes. */
    long getFreeDiskBytes();

    /** {@code bytes} are one sealed record. */
    void writeBytes(long offset, byte[] bytes, Runnable onWritten);

    void readBytes(long offset, int length, Consumer<byte[]> onRead);

    /** Frees the disk space. A later write creates the file again. */
    void deleteFile();
}
