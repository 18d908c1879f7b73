package wold.storage.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.runtime.KeyRange;

/**
 * The files of the shards that are compacted together. A reader pins a version of the list, and a file is deleted once
 * no pinned or current version has it. Any thread but a loop may call it.
 */
final class Partition {
    private static final int MAX_EMPTY_RANGE_COUNT = 256;

    private final FileDirectory directory;
    private final List<Version> versions = new ArrayList<>();
    private volatile Version currentVersion;

    /** An immutable list of files, from the oldest to the newest. */
    final class Version implements AutoCloseable {
        final List<LiveFile> files;
        private final ArrayDeque<KeyRange> recentEmptyRanges = new ArrayDeque<>();
        private volatile List<KeyRange> sortedEmptyRanges = List.of();
        private int referenceCount = 1;

        private Version(List<LiveFile> files) {
            this.files = List.copyOf(files);
        }

        /** Records that no key in {@code range} has a value in this version. */
        synchronized void addEmptyRange(KeyRange range) {
            if (recentEmptyRanges.size() == MAX_EMPTY_RANGE_COUNT) {
                recentEmptyRanges.removeFirst();
            }
            recentEmptyRanges.addLast(range);
            sortedEmptyRanges = recentEmptyRanges.stream()
                    .sorted(Comparator.comparing(KeyRange::start, Arrays::compareUnsigned))
                    .toList();
        }

        /** Returns the parts of {@code range} that are not known to be empty, in ascending order. */
        List<KeyRange> excludeEmptyRanges(KeyRange range) {
            return LiveFile.subtractRanges(range, sortedEmptyRanges);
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
        if (files.equals(currentVersion.files)) {
            return;
        }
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
        Map<SortedFile, Long> unusedBytesByFile = new HashMap<>();
        versions.forEach(other ->
                other.files.forEach(live -> unusedBytesByFile.merge(live.file(), live.getUnusedBytes(), Math::min)));
        for (LiveFile live : version.files) {
            Long unusedBytes = unusedBytesByFile.get(live.file());
            if (unusedBytes == null) {
                directory.indexCache.evictFile(live.file());
                directory.scheduleDeletion(live.file().getName());
            } else if (unusedBytes > live.getUnusedBytes()) {
                directory.scheduleDeallocation(live.file().getName(), live.getUnusedBytes(), unusedBytes);
            }
        }
    }
}
