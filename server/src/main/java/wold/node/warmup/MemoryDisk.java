package wold.node.warmup;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import wold.runtime.Disk;
import wold.runtime.Marker;

/** The disk and the marker of a shadow node, on the heap. It loses nothing when that node restarts. */
final class MemoryDisk implements Disk, Marker {
    private final Map<String, File> filesByName = new TreeMap<>();

    private long diskIdentity;
    private long position;

    @Override
    public List<String> listFiles() {
        return List.copyOf(filesByName.keySet());
    }

    @Override
    public File openFile(String name) {
        return filesByName.computeIfAbsent(name, _ -> new MemoryFile());
    }

    @Override
    public void deleteFile(String name) {
        filesByName.remove(name);
    }

    @Override
    public void quarantineContents() {
        filesByName.clear();
    }

    @Override
    public long getFreeBytes() {
        return Long.MAX_VALUE;
    }

    @Override
    public void close() {}

    @Override
    public long getDiskIdentity() {
        return diskIdentity;
    }

    @Override
    public long getPosition() {
        return position;
    }

    @Override
    public void write(long newDiskIdentity, long newPosition) {
        diskIdentity = newDiskIdentity;
        position = newPosition;
    }

    private static final class MemoryFile implements File {
        private byte[] content = {};

        @Override
        public long getSize() {
            return content.length;
        }

        @Override
        public void read(ByteBuffer target, long offset) {
            target.put(content, Math.toIntExact(offset), target.remaining());
        }

        @Override
        public void write(ByteBuffer source, long offset) {
            int endOffset = Math.toIntExact(offset + source.remaining());
            if (endOffset > content.length) {
                content = Arrays.copyOf(content, endOffset);
            }
            source.get(content, (int) offset, source.remaining());
        }

        @Override
        public void truncate(long size) {
            content = Arrays.copyOf(content, Math.toIntExact(size));
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
