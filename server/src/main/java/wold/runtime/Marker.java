package wold.runtime;

/** Two numbers kept outside the disk. They survive a process crash, but not a reboot or a disk restore. */
public interface Marker {
    /**
     * Returns 0 if the marker is missing. From data format 3 on the identity is negated, so that an earlier release
     * starts as after a reboot when the operator has rolled back to it.
     */
    long getDiskIdentity();

    long getPosition();

    void write(long diskIdentity, long position);
}
