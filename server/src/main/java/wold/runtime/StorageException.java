package wold.runtime;

import org.jspecify.annotations.Nullable;

/** A {@link Disk} or {@link KeyValueEngine} operation failed. One that escapes from a task stops the node. */
public final class StorageException extends RuntimeException {
    /** What the caller may conclude. */
    public enum Kind {
        /** No space is left. Part of the write may have happened, and it can be repeated later. */
        FULL,
        /** Stored bytes are missing or fail their checksum. */
        CORRUPT,
        /** Any other failure. */
        FAILED
    }

    private final Kind kind;

    public StorageException(Kind kind, String message) {
        this(kind, message, null);
    }

    public StorageException(Kind kind, String message, @Nullable Throwable cause) {
        super(message, cause);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
