package wold.simulation;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import wold.runtime.Disk;
import wold.runtime.StorageException;

/** One machine's data directory. It outlives the processes that use it. */
public final class SimulatedDisk implements Disk {
    static final String INJECTED_FAULT_MESSAGE = "injected disk fault";

    /** The reserve of a simulated node. */
    public static final long RESERVE_BYTES = 1 << 20;

    static final int SECTOR_BYTES = 64;

    /** How much space is left. */
    public enum Space {
        AMPLE,
        /** Below the node's reserve; writes still succeed. */
        LOW,
        EXHAUSTED
    }

    /** The contents as a power loss at the time of the copy would have left them. */
    public record Image(Map<String, SimulatedFile> files, boolean isFormatted) {}

    public Space space = Space.AMPLE;

    /** What {@link Space#LOW} reports. */
    public long lowFreeBytes;

    public boolean failNextSync;
    long totalWrittenBytes;

    /** Whether a node has completed its start on the current contents. */
    boolean isFormatted;

    private final Scheduler scheduler;
    private final Consumer<String> operationListener;
    private final Map<String, SimulatedFile> files = new TreeMap<>();

    private boolean damaged;

    /** {@code operationListener} runs before or after each blocking operation, and may crash or block the caller. */
    SimulatedDisk(Scheduler scheduler, Consumer<String> operationListener) {
        this.scheduler = scheduler;
        this.operationListener = operationListener;
    }

    @Override
    public List<String> listFiles() {
        return List.copyOf(files.keySet());
    }

    @Override
    public File openFile(String name) {
        if (!files.containsKey(name)) {
            reachOperation("disk.create");
            checkFreeSpace();
        }
        // Only the log relies on atomic sectors, so any other file tears at any byte.
        return new OpenFile(
                files.computeIfAbsent(name, _ -> new SimulatedFile(name.startsWith("log-") ? SECTOR_BYTES : 1)));
    }

    @Override
    public int getSectorBytes() {
        return SECTOR_BYTES;
    }

    @Override
    public void deleteFile(String name) {
        reachOperation("disk.delete");
        files.remove(name);
    }

    @Override
    public void quarantineContents() {
        if (isFormatted && !damaged) {
            throw new SimulationFailure("the node discarded a disk that was never damaged");
        }
        scheduler.addCoverage("disk.quarantine", isFormatted ? 1 : 0);
        eraseContents();
    }

    @Override
    public long getFreeBytes() {
        return switch (space) {
            case AMPLE -> Long.MAX_VALUE / 2;
            case LOW -> lowFreeBytes;
            case EXHAUSTED -> 0;
        };
    }

    @Override
    public void close() {}

    void handlePowerLoss() {
        for (SimulatedFile file : files.values()) {
            scheduler.addCoverage("disk.tornFile", file.tearUnsyncedWrites(scheduler.random) ? 1 : 0);
        }
    }

    public void eraseContents() {
        files.clear();

        damaged = false;
        isFormatted = false;
    }

    public Image createImage() {
        var image = new Image(new TreeMap<>(), isFormatted);
        files.forEach((name, file) -> image.files().put(name, file.createCopy()));
        image.files().values().forEach(file -> file.tearUnsyncedWrites(scheduler.random));

        return image;
    }

    public void restoreImage(Image image) {
        files.clear();
        image.files().forEach((name, file) -> files.put(name, file.createCopy()));

        isFormatted = image.isFormatted();
    }

    /** Continues on a copy. The returned action brings the original files back, with their handles and unsynced writes. */
    Runnable saveContents() {
        Map<String, SimulatedFile> originals = Map.copyOf(files);
        files.replaceAll((_, file) -> file.createCopy());
        return () -> {
            files.clear();
            files.putAll(originals);
        };
    }

    /** Damages or removes one file, or removes all files of the store. */
    public void corruptContents() {
        damaged = true;
        int kind = scheduler.random.nextInt(8);
        List<String> storeNames = listFiles().stream()
                .filter(name -> name.matches("(rows|manifest)-.*"))
                .toList();
        List<String> otherNames =
                listFiles().stream().filter(name -> !storeNames.contains(name)).toList();
        if (kind == 0 || otherNames.isEmpty()) {
            storeNames.forEach(files::remove);
        } else if (kind <= 2 && !storeNames.isEmpty()) {
            Objects.requireNonNull(files.get(scheduler.drawElement(storeNames))).corruptBytes(scheduler.random);
        } else if (kind == 3) {
            files.remove(scheduler.drawElement(listFiles()));
        } else {
            Objects.requireNonNull(files.get(scheduler.drawElement(otherNames))).corruptBytes(scheduler.random);
        }
    }

    /** Removes the file {@code name} as a fault, so that the node may quarantine the disk. */
    public void loseFile(String name) {
        damaged = true;
        Objects.requireNonNull(files.remove(name), name);
    }

    public boolean isDamaged() {
        return damaged;
    }

    void reachOperation(String name) {
        operationListener.accept(name);
    }

    private void reachSync(String name, Runnable dropDirtyPages) {
        reachOperation(name);
        if (failNextSync) {
            failNextSync = false;
            dropDirtyPages.run();
            throw createFault(StorageException.Kind.FAILED);
        }
    }

    void checkFreeSpace() {
        if (space == Space.EXHAUSTED) {
            throw createFault(StorageException.Kind.FULL);
        }
    }

    StorageException createFault(StorageException.Kind kind) {
        scheduler.recordEvent("disk.error." + kind, "");
        return new StorageException(kind, INJECTED_FAULT_MESSAGE);
    }

    private final class OpenFile implements File {
        private final SimulatedFile file;

        OpenFile(SimulatedFile file) {
            this.file = file;
        }

        @Override
        public long getSize() {
            return file.getSize();
        }

        @Override
        public void read(ByteBuffer target, long offset) {
            reachOperation("disk.read");
            if (offset + target.remaining() > file.getSize()) {
                throw new SimulationFailure("read at offset=" + offset + " passes size=" + file.getSize());
            }
            file.readBytes(target, Math.toIntExact(offset));
        }

        @Override
        public void write(ByteBuffer source, long offset) {
            reachOperation("disk.write");
            int length = source.remaining();
            totalWrittenBytes += length;
            if (space == Space.EXHAUSTED && length > 0 && offset + length > file.getSize()) {
                file.writeBytes(source, Math.toIntExact(offset), scheduler.random.nextInt(length));
                checkFreeSpace();
            }
            file.writeBytes(source, Math.toIntExact(offset), length);
        }

        @Override
        public void truncate(long size) {
            file.truncateTo(Math.toIntExact(size));
        }

        @Override
        public boolean deallocateRange(long offset, long length) {
            reachOperation("disk.deallocate");
            if (offset < file.getSize()) {
                scheduler.addCoverage("disk.deallocatedRange", 1);
                int byteCount = Math.toIntExact(Math.min(length, file.getSize() - offset));
                file.writeBytes(ByteBuffer.allocate(byteCount), Math.toIntExact(offset), byteCount);
            }
            return true;
        }

        @Override
        public void sync() {
            // Linux drops the dirty pages that it could not write, and reports that to the syncs of their own file.
            reachSync("disk.beforeSync", () -> file.tearUnsyncedWrites(scheduler.random));
            file.syncWrites();
            reachOperation("disk.afterSync");
        }

        @Override
        public void close() {}
    }
}
