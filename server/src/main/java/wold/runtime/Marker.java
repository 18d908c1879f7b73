package wold.runtime;

/** Two numbers kept outside the disk. They survive a process crash, but not a reboot or a disk restore. */
public interface Marker {
    /**
     * Returns 0 if the marker is missing. From data format 3 on the identity is negated, so that the marker does not
     * contradict a data directory of an earlier format to which the operator has rolled back.
     */
    long getDiskIdentity();

    long getPosition();

    void write(long diskIdentity, long position);
}
