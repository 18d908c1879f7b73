package wold.storage.engine;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The files of the shards that are compacted together. A reader pins a version of the list, and a file is deleted once
 * no pinned or current version has it. Any thread but a loop may call it.
 */
final class Partition {
    private final FileDirectory directory;
    private final List<Version> versions = new ArrayList<>();
    private volatile Version currentVersion;

    /** An immutable list of files, from the oldest to the newest. */
    final class Version implements AutoCloseable {
        final List<LiveFile> files;
        private int referenceCount = 1;

        private Version(List<LiveFile> files) {
            this.files = List.copyOf(files);
        }

        @Override
        public void close() {
            releaseVersion(this);
        }
    }

    Partition(FileDirectory directory, List<LiveFile> files) {
        this.directory = directory;
        this.currentVersion = new Version(files);
        versions.add(currentVersion);
    }

    /** The caller may read the files only on the executor that commits changes. */
    List<LiveFile> getFiles() {
        return currentVersion.files;
    }

    synchronized Version pinVersion() {
        Version version = currentVersion;
        version.referenceCount++;
        return version;
    }

    synchronized void replaceFiles(List<LiveFile> files) {
        Version oldVersion = currentVersion;
        currentVersion = new Version(files);
        versions.add(currentVersion);
        releaseVersion(oldVersion);
    }

    private synchronized void releaseVersion(Version version) {
        if (--version.referenceCount > 0) {
            return;
        }
        versions.remove(version);
        Set<SortedFile> usedFiles = new HashSet<>();
        versions.forEach(other -> other.files.forEach(live -> usedFiles.add(live.file())));
        for (LiveFile live : version.files) {
            if (!usedFiles.contains(live.file())) {
                directory.indexCache.evictFile(live.file());
                directory.scheduleDeletion(live.file().getName());
            }
        }
    }
}
