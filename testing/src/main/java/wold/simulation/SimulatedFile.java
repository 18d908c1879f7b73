package wold.simulation;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.BitUtil;

/** A file's bytes as the page cache has them, with what is needed to undo the writes since the last sync. */
final class SimulatedFile {
    private record Overwrite(int offset, byte[] previousBytes) {}

    private final List<Overwrite> unsyncedWrites = new ArrayList<>();
    private final int atomicBytes;
    private byte[] bytes = new byte[0];
    private int size;
    private int syncedSize;

    /** A write tears only at multiples of {@code atomicBytes} from its start. */
    SimulatedFile(int atomicBytes) {
        this.atomicBytes = atomicBytes;
    }

    int getSize() {
        return size;
    }

    void readBytes(ByteBuffer target, int offset) {
        target.put(bytes, offset, target.remaining());
    }

    void writeBytes(ByteBuffer source, int offset, int length) {
        if (offset + length > bytes.length) {
            bytes = Arrays.copyOf(bytes, Math.max(offset + length, 2 * bytes.length));
        }
        unsyncedWrites.add(new Overwrite(offset, Arrays.copyOfRange(bytes, offset, offset + length)));
        source.get(bytes, offset, length);
        size = Math.max(size, offset + length);
    }

    void syncWrites() {
        unsyncedWrites.clear();
        syncedSize = size;
    }

    /** Loses all, none or random byte ranges of the unsynced writes, and returns whether there were any. */
    boolean tearUnsyncedWrites(SplittableRandom random) {
        if (unsyncedWrites.isEmpty()) {
            return false;
        }
        double lossProbability = random.nextInt(4) / 3.0;
        for (Overwrite write : unsyncedWrites.reversed()) {
            byte[] previous = write.previousBytes();
            for (int start = 0; start < previous.length; ) {
                int length = Math.min(
                        previous.length - start,
                        BitUtil.align(1 + random.nextInt(previous.length - start), atomicBytes));
                if (random.nextDouble() < lossProbability) {
                    System.arraycopy(previous, start, bytes, write.offset() + start, length);
                }
                start += length;
            }
        }
        truncateTo(random.nextBoolean() ? size : random.nextInt(syncedSize, size + 1));
        return true;
    }

    /** Flips a bit, zeroes a range or truncates the file, within the part that holds data. */
    void corruptBytes(SplittableRandom random) {
        int dataSize = size;
        while (dataSize > 0 && bytes[dataSize - 1] == 0) {
            dataSize--;
        }
        if (dataSize == 0) {
            return;
        }
        int offset = random.nextInt(dataSize);
        switch (random.nextInt(3)) {
            case 0 -> bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 1 -> Arrays.fill(bytes, offset, random.nextInt(offset, size) + 1, (byte) 0);
            default -> truncateTo(offset);
        }
    }

    SimulatedFile createCopy() {
        var copy = new SimulatedFile(atomicBytes);
        copy.bytes = bytes.clone();
        copy.size = size;
        copy.syncedSize = syncedSize;
        copy.unsyncedWrites.addAll(unsyncedWrites);
        return copy;
    }

    void truncateTo(int newSize) {
        Arrays.fill(bytes, newSize, size, (byte) 0);
        size = newSize;
        syncWrites();
    }
}
