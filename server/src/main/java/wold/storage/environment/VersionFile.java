package wold.storage.environment;

import wold.runtime.Disk;

/**
 * An empty file whose name holds a finalized cluster version. All nodes create it at the same moment, so it must not be a write
 * that a power loss can tear.
 */
public final class VersionFile {
    private static final String NAME_PREFIX = "cluster-version-";

    private VersionFile() {}

    public static void writeVersion(Disk disk, int version) {
        disk.openFile(NAME_PREFIX + version).close();
    }

    /** Returns the highest version, or 0. */
    public static int readVersion(Disk disk) {
        return disk.listFiles().stream()
                .filter(name -> name.matches(NAME_PREFIX + "[0-9]{1,9}"))
                .mapToInt(name -> Integer.parseInt(name.substring(NAME_PREFIX.length())))
                .max()
                .orElse(0);
    }
}
