package wold.runtime;

/** Two numbers kept outside the disk. They survive a process crash, but not a reboot or a disk restore. */
public interface Marker {
    /** Returns 0 if the marker is missing. */
    long getDiskIdentity();

    long getPosition();

    void write(long diskIdentity, long position);
}
