package wold.placement;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import wold.runtime.Disk;
import wold.runtime.StorageException;

/** Files that are written from offset 0, in memory. */
final class FakeDisk implements Disk {
    final SortedMap<String, byte[]> contentByName = new TreeMap<>();
    boolean isFailing;
    String unreadableName = "";

    @Override
    public List<String> listFiles() {
        return List.copyOf(contentByName.keySet());
    }

    @Override
    public File openFile(String name) {
        contentByName.putIfAbsent(name, new byte[0]);
        return new File() {
            @Override
            public long getSize() {
                return contentByName.get(name).length;
            }

            @Override
            public void read(ByteBuffer target, long offset) {
                if (name.equals(unreadableName)) {
                    throw new StorageException(StorageException.Kind.DEVICE_ERROR, "injected read failure");
                }
                target.put(contentByName.get(name));
            }

            @Override
            public void write(ByteBuffer source, long offset) {
                if (isFailing) {
                    throw StorageException.createDamage("injected write failure");
                }
                byte[] content = Arrays.copyOf(contentByName.get(name), (int) Math.max(getSize(), source.remaining()));
                source.get(content, 0, source.remaining());
                contentByName.put(name, content);
            }

            @Override
            public void truncate(long size) {
                contentByName.put(name, Arrays.copyOf(contentByName.get(name), (int) size));
            }

            @Override
            public void sync() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public void deleteFile(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void quarantineContents() {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getFreeBytes() {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {}
}
