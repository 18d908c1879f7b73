package wold.runtime;

/** What a node's start has established about its disk, beyond the disk identity. */
public enum DiskTrust {
    /** The disk identity alone decides which replicas are current. */
    BY_IDENTITY,
    /** The operator passed {@code --trust-disk}: replicas that were current under an earlier identity still are. */
    TRUSTED,
    /** The marker names a later log position than the disk has, so every replica may have lost entries. */
    ROLLED_BACK
}
