package wold.runtime;

import org.jspecify.annotations.Nullable;

/** A {@link Disk} operation failed. One that escapes from a task stops the node. */
public final class StorageException extends RuntimeException {
    /** What the caller may conclude. */
    public enum Kind {
        /** No space is left. Part of the write may have happened, and it can be repeated later. */
        FULL,
        /** Stored bytes are missing, unreadable or fail their checksum. */
        CORRUPT,
        /** The device or the file system reported an error, such as EIO. The stored bytes may be intact. */
        DEVICE_ERROR,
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

    public static StorageException createDamage(String message) {
        return new StorageException(Kind.CORRUPT, message);
    }

    public Kind getKind() {
        return kind;
    }
}
