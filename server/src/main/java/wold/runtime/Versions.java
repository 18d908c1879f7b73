package wold.runtime;

/**
 * What this build writes and accepts. A cluster version covers every peer message and everything in a data directory.
 * docs/contributors/formats.md has the rules for changing either. No field is a compile-time constant, so that a test can build the next
 * release by replacing this class.
 */
public final class Versions {
    private record Build(String release, VersionRange supported, int minDataFormat) {}

    private static final Build BUILD = new Build("0.6.0", new VersionRange(5, 6), 1);

    public static final String RELEASE = BUILD.release();

    /** The cluster versions that this build can write. */
    public static final VersionRange SUPPORTED = BUILD.supported();

    /** The cluster version of a new or converted data directory. */
    public static final int DATA_FORMAT = SUPPORTED.min();

    /** The lowest cluster version of a data directory that a start accepts. */
    public static final int MIN_DATA_FORMAT = BUILD.minDataFormat();

    public static final String DESCRIPTION =
            "wold " + RELEASE + " (" + SUPPORTED + "; opens data from version " + MIN_DATA_FORMAT + ")";

    private Versions() {}
}
