package wold.storage.wal;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wold.crypto.RecordCipher;
import wold.runtime.Disk;
import wold.storage.environment.StorageContext;
import wold.storage.environment.StorageSettings;

/**
 * The log's files: a chain of live segments, and spares that are newly filled or hold obsolete frames. A file's first
 * frame gives its position in the chain, so recycling needs no rename. A segment is outdated if it may hold frames under
 * an earlier key. Any thread may call it.
 */
public final class LogSegments {
    private static final String PREFIX = "log-";
    private static final int FILL_BYTES = 1 << 20;
    private static final int SIZE_DOUBLING_COUNT = 6;

    final RecordCipher cipher;
    final SyncedSequenceFile syncedSequenceFile;
    final SectorStamps stamps;

    private final Disk disk;
    private final StorageSettings settings;
    private final ByteBuffer emptySectors;
    private final List<Link> chain = new ArrayList<>();
    private final List<Disk.File> spares = new ArrayList<>();
    private final Map<Disk.File, String> nameByFile = new HashMap<>();
    private final Map<Disk.File, Integer> keyVersionByFile = new HashMap<>();
    private final Map<Disk.File, Integer> stampedBytesByFile = new HashMap<>();
    private int nextFileNumber;

    /** A live segment. */
    public record Link(Disk.File file, long firstSequence) {}

    /** Opens every segment as a spare. */
    public LogSegments(StorageContext context) {
        this.disk = context.environment().disk();
        this.syncedSequenceFile =
                new SyncedSequenceFile(disk, context.settings().logBlockBytes());
        this.settings = context.settings();
        this.cipher = context.getCipher();
        this.stamps = new SectorStamps(disk.getSectorBytes());
        this.emptySectors = context.environment()
                .allocator()
                .apply(Math.min(settings.maxSegmentBytes(), FILL_BYTES))
                .asByteBuffer();
        for (String name : disk.listFiles()) {
            if (name.matches(PREFIX + "[0-9]{6,9}")) {
                addSpare(disk.openFile(name), name, context.keyring().getState().rewrittenVersion());
                nextFileNumber = Math.max(nextFileNumber, Integer.parseInt(name.substring(PREFIX.length())) + 1);
            }
        }
    }

    public synchronized List<Disk.File> listSpares() {
        return List.copyOf(spares);
    }

    public synchronized boolean hasSpare() {
        return !spares.isEmpty();
    }

    synchronized void appendLink(Link link) {
        spares.remove(link.file());
        chain.add(link);
    }

    /** Appends the best spare to the chain and returns it, or returns null if there is none. */
    synchronized Disk.@Nullable File appendSpare(long firstSequence) {
        Disk.File file = spares.stream()
                .max(Comparator.comparing((Disk.File spare) -> !isOutdated(spare))
                        .thenComparingLong(Disk.File::getSize))
                .orElse(null);
        if (file != null) {
            appendLink(new Link(file, firstSequence));
        }
        return file;
    }

    /** Returns a size up to which every sector of {@code file} is known to have a durable stamp. */
    synchronized int getStampedBytes(Disk.File file) {
        return stampedBytesByFile.getOrDefault(file, 0);
    }

    synchronized void setStampedBytes(Disk.File file, int stampedBytes) {
        stampedBytesByFile.put(file, stampedBytes);
    }

    /** Turns the segments that end before frame {@code sequence} into spares. */
    public synchronized void recycleBefore(long sequence) {
        while (chain.size() > 1 && chain.get(1).firstSequence() <= sequence) {
            spares.add(chain.removeFirst().file());
        }
    }

    /** Fills a new spare, so that a sync into it changes no file metadata. Blocks; one caller at a time. */
    public void createSpare() {
        int size = settings.maxSegmentBytes() >> Math.max(0, SIZE_DOUBLING_COUNT - nextFileNumber);
        String name = String.format(Locale.ROOT, "%s%06d", PREFIX, nextFileNumber);
        Disk.File file = disk.openFile(name);
        boolean isFilled = false;
        try {
            for (long offset = 0; offset < size; offset += emptySectors.capacity()) {
                emptySectors.clear().limit((int) Math.min(emptySectors.capacity(), size - offset));
                stamps.writeStamps(emptySectors, offset, SectorStamps.NO_FRAME_TAG);
                file.writeUncached(emptySectors, offset);
                // Small steps, so that a log sync never queues behind a whole segment.
                file.sync();
            }
            isFilled = true;
        } finally {
            if (!isFilled) {
                file.close();
            }
        }
        nextFileNumber++;
        setStampedBytes(file, size);
        addSpare(file, name, cipher.getKeyVersion());
    }

    private synchronized void addSpare(Disk.File file, String name, int keyVersion) {
        keyVersionByFile.put(file, keyVersion);
        nameByFile.put(file, name);
        spares.add(file);
    }

    /** Deletes a spare, unless it is the only one. Blocks. */
    public void deleteSurplusSpare() {
        deleteSpare(_ -> true, disk::deleteFile);
    }

    /** Creates a current spare or passes the name of an outdated one to {@code deleter}, and returns false if neither is needed. Blocks; one caller at a time. */
    public boolean replaceOutdatedSpare(Consumer<String> deleter) {
        if (hasCurrentSpare()) {
            return deleteSpare(this::isOutdated, deleter);
        }
        createSpare();
        return true;
    }

    public synchronized boolean canReplaceOutdatedTail() {
        return isOutdated(chain.getLast().file()) && hasCurrentSpare();
    }

    public synchronized boolean hasOutdatedSegment() {
        return keyVersionByFile.keySet().stream().anyMatch(this::isOutdated);
    }

    private synchronized boolean hasCurrentSpare() {
        return !spares.stream().allMatch(this::isOutdated);
    }

    private synchronized boolean isOutdated(Disk.File file) {
        return Objects.requireNonNull(keyVersionByFile.get(file)) < cipher.getKeyVersion();
    }

    private boolean deleteSpare(Predicate<Disk.File> isSelected, Consumer<String> deleter) {
        Disk.File file;
        String name;
        synchronized (this) {
            file = spares.stream().filter(isSelected).findFirst().orElse(null);
            if (file == null || spares.size() < 2) {
                return false;
            }
            spares.remove(file);
            keyVersionByFile.remove(file);
            stampedBytesByFile.remove(file);
            name = Objects.requireNonNull(nameByFile.remove(file));
        }
        file.close();
        deleter.accept(name);
        return true;
    }

    public synchronized void close() {
        chain.forEach(link -> link.file().close());
        spares.forEach(Disk.File::close);
        syncedSequenceFile.closeFile();
    }
}
