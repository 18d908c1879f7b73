package wold.storage;

import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.runtime.LoopContext;
import wold.runtime.ScratchFile;
import wold.runtime.StorageException;
import wold.storage.environment.StorageContext;

/** A {@link ScratchFile} in the data directory. Only the maintenance executor uses {@code file}. */
final class DiskScratchFile implements ScratchFile {
    private static final Logger LOG = LoggerFactory.getLogger(DiskScratchFile.class);
    private static final String NAME_PREFIX = "scratch-";
    private static final int NO_FILE = Integer.MAX_VALUE;

    private final StorageContext context;
    private final Disk disk;
    private final LoopContext loop;
    private final String name;
    private Disk.@Nullable File file;

    /** A lower bound of the key versions in the file. */
    private volatile int keyVersion = NO_FILE;

    /** Blocks. The file of loop 0 deletes those of an earlier process, whose loop count may differ. */
    DiskScratchFile(StorageContext context, LoopContext loop) {
        this.context = context;
        this.disk = context.environment().disk();
        this.loop = loop;
        this.name = NAME_PREFIX + loop.loopIndex();
        if (loop.loopIndex() == 0) {
            disk.listFiles().stream()
                    .filter(other -> other.startsWith(NAME_PREFIX))
                    .forEach(disk::deleteFile);
        }
    }

    @Override
    public long getFreeDiskBytes() {
        return context.monitor().getFreeBytes() - context.settings().reserveBytes();
    }

    @Override
    public void writeBytes(long offset, byte[] bytes, Runnable onWritten) {
        submitOperation(
                () -> {
                    keyVersion = Math.min(keyVersion, RecordCipher.readKeyVersion(bytes, 0));
                    if (file == null) {
                        file = disk.openFile(name);
                    }
                    file.write(ByteBuffer.wrap(bytes), offset);
                },
                onWritten);
    }

    @Override
    public void readBytes(long offset, int length, Consumer<byte[]> onRead) {
        byte[] bytes = new byte[length];
        submitOperation(
                () -> {
                    if (file != null && offset + length <= file.getSize()) {
                        file.read(ByteBuffer.wrap(bytes), offset);
                    }
                },
                () -> onRead.accept(bytes));
    }

    @Override
    public void deleteFile() {
        submitOperation(
                () -> {
                    closeFile();
                    keyVersion = NO_FILE;
                    disk.deleteFile(name);
                },
                () -> {});
    }

    /** Any thread may call it. */
    boolean isInUse() {
        return keyVersion != NO_FILE;
    }

    /** Any thread may call it. */
    boolean isOutdated() {
        return keyVersion < context.getCipher().getKeyVersion();
    }

    /** Also called once the executors have stopped. */
    void closeFile() {
        Disk.File openFile = file;
        file = null;
        if (openFile != null) {
            openFile.close();
        }
    }

    private void submitOperation(Runnable operation, Runnable onFinished) {
        context.environment().maintenanceExecutor().execute(() -> {
            try {
                operation.run();
            } catch (StorageException e) {
                LOG.warn("cannot use file={}: {}", name, e.getMessage());
            }
            loop.executor().execute(onFinished);
        });
    }
}
