package wold.storage.environment;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import wold.runtime.Disk;
import wold.runtime.Row;

/** Measures how long the running operations of a disk have blocked. The wait for a free thread does not count. */
public final class StallDetectingDisk implements Disk {
    private final Disk delegate;
    private final Set<Operation> runningOperations = ConcurrentHashMap.newKeySet();
    private volatile long stallNanos;

    private static final class Operation {
        long ageNanos;
    }

    public StallDetectingDisk(Disk delegate) {
        this.delegate = delegate;
    }

    /** Returns the age of the oldest running operation at the last poll. Any thread may call it. */
    public long getStallNanos() {
        return stallNanos;
    }

    /** One thread calls it every {@code intervalNanos}. It reads no clock, so a pause of the process is no stall. */
    public void pollOperations(long intervalNanos) {
        long maxAgeNanos = 0;
        for (Operation operation : runningOperations) {
            operation.ageNanos += intervalNanos;
            maxAgeNanos = Math.max(maxAgeNanos, operation.ageNanos);
        }
        stallNanos = maxAgeNanos;
    }

    private <T> T callOperation(Supplier<T> body) {
        Operation operation = new Operation();
        runningOperations.add(operation);
        try {
            return body.get();
        } finally {
            runningOperations.remove(operation);
        }
    }

    private void runOperation(Runnable body) {
        callOperation(() -> {
            body.run();
            return body;
        });
    }

    @Override
    public List<String> listFiles() {
        return callOperation(delegate::listFiles);
    }

    @Override
    public File openFile(String name) {
        return new MeasuredFile(callOperation(() -> delegate.openFile(name)));
    }

    @Override
    public int getSectorBytes() {
        return delegate.getSectorBytes();
    }

    @Override
    public long getMaxOpenFileCount() {
        return delegate.getMaxOpenFileCount();
    }

    @Override
    public File openFileWithoutSync(String name) {
        return new MeasuredFile(callOperation(() -> delegate.openFileWithoutSync(name)));
    }

    @Override
    public void deleteFile(String name) {
        runOperation(() -> delegate.deleteFile(name));
    }

    @Override
    public void readFormat1Store(Consumer<Row> consumer) {
        delegate.readFormat1Store(consumer);
    }

    @Override
    public void deleteFormat1Store() {
        delegate.deleteFormat1Store();
    }

    @Override
    public void quarantineContents() {
        delegate.quarantineContents();
    }

    @Override
    public long getFreeBytes() {
        return callOperation(delegate::getFreeBytes);
    }

    @Override
    public void close() {
        delegate.close();
    }

    private final class MeasuredFile implements File {
        private final File file;

        MeasuredFile(File file) {
            this.file = file;
        }

        @Override
        public long getSize() {
            return callOperation(file::getSize);
        }

        @Override
        public void read(ByteBuffer target, long offset) {
            runOperation(() -> file.read(target, offset));
        }

        @Override
        public void readUncached(ByteBuffer target, long offset) {
            runOperation(() -> file.readUncached(target, offset));
        }

        @Override
        public void prefetchRange(long offset, int length) {
            runOperation(() -> file.prefetchRange(offset, length));
        }

        @Override
        public void write(ByteBuffer source, long offset) {
            runOperation(() -> file.write(source, offset));
        }

        @Override
        public void writeUncached(ByteBuffer source, long offset) {
            runOperation(() -> file.writeUncached(source, offset));
        }

        @Override
        public void truncate(long size) {
            runOperation(() -> file.truncate(size));
        }

        @Override
        public boolean deallocateRange(long offset, long length) {
            return callOperation(() -> file.deallocateRange(offset, length));
        }

        @Override
        public void sync() {
            runOperation(file::sync);
        }

        @Override
        public void close() {
            runOperation(file::close);
        }
    }
}
