package wold.runtime;

/** The cluster versions from {@code min} to {@code max}, both included. */
public record VersionRange(int min, int max) {
    public boolean containsVersion(int version) {
        return min <= version && version <= max;
    }

    @Override
    public String toString() {
        return min == max ? "cluster version " + min : "cluster versions " + min + " to " + max;
    }
}
