package wold.storage.engine;

import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.runtime.Disk;

/** Provides files that are open only while they are in use, have unsynced writes, or are among the most recently used. Any thread but a loop may call it. */
final class OpenFileCache {
    private final Disk disk;
    private final long maxIdleFileCount;

    /** The open files that may be closed, least recently used first. Its monitor guards the state of all files. */
    private final SequencedSet<CachedFile> idleFiles = new LinkedHashSet<>();

    OpenFileCache(Disk disk, long maxIdleFileCount) {
        this.maxIdleFileCount = maxIdleFileCount;
        this.disk = disk;
    }

    /** Like {@link Disk#openFileWithoutSync}. */
    Disk.File openFile(String name) {
        var file = new CachedFile(name);
        file.useHandle(_ -> {});
        return file;
    }

    private final class CachedFile implements Disk.File {
        private final String name;
        private Disk.@Nullable File handle;
        private int useCount;

        /** Only a sync of the descriptor that has written is certain to report a failed write. */
        private volatile boolean hasUnsyncedWrites;

        CachedFile(String name) {
            this.name = name;
        }

        @Override
        public long getSize() {
            Disk.File file = acquireHandle();
            try {
                return file.getSize();
            } finally {
                releaseHandle();
            }
        }

        @Override
        public void read(ByteBuffer target, long offset) {
            useHandle(file -> file.read(target, offset));
        }

        @Override
        public void prefetchRange(long offset, int length) {
            useHandle(file -> file.prefetchRange(offset, length));
        }

        @Override
        public void readUncached(ByteBuffer target, long offset) {
            useHandle(file -> file.readUncached(target, offset));
        }

        @Override
        public void write(ByteBuffer source, long offset) {
            changeFile(file -> file.write(source, offset));
        }

        @Override
        public void writeUncached(ByteBuffer source, long offset) {
            changeFile(file -> file.writeUncached(source, offset));
        }

        @Override
        public void truncate(long size) {
            changeFile(file -> file.truncate(size));
        }

        @Override
        public boolean deallocateRange(long offset, long length) {
            Disk.File file = acquireHandle();
            try {
                return file.deallocateRange(offset, length);
            } finally {
                releaseHandle();
            }
        }

        @Override
        public void sync() {
            useHandle(file -> {
                file.sync();
                hasUnsyncedWrites = false;
            });
        }

        @Override
        public void close() {
            synchronized (idleFiles) {
                idleFiles.remove(this);
                if (handle != null) {
                    handle.close();
                    handle = null;
                }
            }
        }

        private void changeFile(Consumer<Disk.File> operation) {
            useHandle(file -> {
                hasUnsyncedWrites = true;
                operation.accept(file);
            });
        }

        private void useHandle(Consumer<Disk.File> operation) {
            Disk.File file = acquireHandle();
            try {
                operation.accept(file);
            } finally {
                releaseHandle();
            }
        }

        private Disk.File acquireHandle() {
            synchronized (idleFiles) {
                if (handle == null) {
                    handle = disk.openFileWithoutSync(name);
                }
                idleFiles.remove(this);
                useCount++;
                return handle;
            }
        }

        private void releaseHandle() {
            synchronized (idleFiles) {
                if (--useCount == 0 && handle != null && !hasUnsyncedWrites) {
                    idleFiles.add(this);
                }
                if (idleFiles.size() > maxIdleFileCount) {
                    idleFiles.getFirst().close();
                }
            }
        }
    }
}
