package wold.runtime;

/** What this build writes and accepts. docs/operations.md has the upgrade procedure. */
public final class Versions {
    public static final String RELEASE = "0.4.0";

    /** Covers everything in a data directory: files, log entries, rows and the cluster map. */
    public static final int DATA_FORMAT = 4;

    /** The oldest data format that a start converts. */
    public static final int MIN_DATA_FORMAT = 1;

    /** Covers the framing and every peer message of every package. Peers must have the same value. */
    public static final int PEER_PROTOCOL = 4;

    public static final String DESCRIPTION = "wold " + RELEASE + " (data format " + DATA_FORMAT
            + ", converts from format " + MIN_DATA_FORMAT + "; peer protocol " + PEER_PROTOCOL + ")";

    private Versions() {}
}
