package wold.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static wold.storage.FaultyDisk.SECTOR_BYTES;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import wold.runtime.DiskTrust;
import wold.storage.environment.StorageSettings;
import wold.storage.wal.SyncedSequenceFile;

/** After a reboot, a start must tell a torn last frame from a damaged one, although most frames have only one sync. */
class LastFrameTest {
    private static final StorageSettings SETTINGS = StorageTestNode.SETTINGS.withTrustDisk(true);

    @TempDir
    Path root;

    private SplittableRandom random = new SplittableRandom(0);
    private int recordCount;
    private String lastText = "";

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("wold.seedCount", 24));
    }

    @Test
    void syncsOncePerFrameOnlyFromVersion6On() {
        try (StorageTestNode node = startNode()) {
            assertThat(measureSyncsPerFrame(node)).isEqualTo(2);
            node.storage.activateVersion6();
            assertThat(measureSyncsPerFrame(node)).isEqualTo(1);
        }
        try (StorageTestNode node = startNode()) {
            assertThat(measureSyncsPerFrame(node)).isEqualTo(1);
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void trustsTheDiskAfterRepeatedPowerLosses(int seed) throws IOException {
        writeRandomHistory(seed);
        for (int lossCount = 0; lossCount < 4; lossCount++) {
            Map<Path, byte[]> oldFiles;
            try (StorageTestNode node = startNode()) {
                assertThat(node.storage.getDiskTrust()).isEqualTo(DiskTrust.TRUSTED);
                assertThat(node.getReplayedTexts()).contains(lastText);
                commitRandomRecords(node, random.nextInt(4));
                oldFiles = readLogFiles();
                node.crashPoint = "storage.frameWritten";
                assertThatThrownBy(() -> node.commitRecords(createText())).isInstanceOf(StorageTestNode.Crash.class);
            }
            tearWrites(oldFiles);
            if (random.nextBoolean()) {
                // The frame of a start overwrites the torn one, and is torn too.
                oldFiles = readLogFiles();
                Path sequenceFile = root.resolve("data/state").resolve(SyncedSequenceFile.NAME);
                byte[] sequence = Files.readAllBytes(sequenceFile);
                startNode().close();
                Files.write(sequenceFile, sequence);
                tearWrites(oldFiles);
            }
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsAnAcknowledgedFrameOrReportsItsLossAfterAnyDamage(int seed) throws IOException {
        writeRandomHistory(seed);
        Map<Path, byte[]> oldFiles;
        try (StorageTestNode node = startNode()) {
            commitRandomRecords(node, random.nextInt(1, 20));
            oldFiles = readLogFiles();
            lastText = createText();
            node.commitRecords(lastText);
        }
        for (var file : readLogFiles().entrySet()) {
            byte[] oldContent = oldFiles.get(file.getKey());
            int firstOffset = oldContent == null ? -1 : Arrays.mismatch(oldContent, file.getValue());
            if (firstOffset >= 0) {
                Files.write(file.getKey(), damageFrame(file.getValue(), firstOffset & -SECTOR_BYTES));
            }
        }
        Files.delete(root.resolve("marker"));

        try (StorageTestNode node = startNode()) {
            assertThat(node.storage.getDiskTrust() == DiskTrust.TRUSTED)
                    .isEqualTo(node.getReplayedTexts().contains(lastText));
        }
    }

    private byte[] damageFrame(byte[] content, int frameOffset) {
        int startOffset = frameOffset + (random.nextBoolean() ? 0 : random.nextInt(lastText.length()));
        int endOffset = random.nextBoolean() ? content.length : random.nextInt(startOffset, content.length) + 1;
        switch (random.nextInt(5)) {
            case 0 -> content[startOffset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            case 1 -> Arrays.fill(content, startOffset, endOffset, (byte) 0);
            case 2 ->
                IntStream.range(startOffset, endOffset).forEach(offset -> content[offset] = (byte) random.nextInt());
            // A misdirected write brings a valid stamp of an earlier frame.
            case 3 ->
                System.arraycopy(content, frameOffset == 0 ? SECTOR_BYTES : 0, content, frameOffset, SECTOR_BYTES);
            default -> {
                return Arrays.copyOf(content, startOffset);
            }
        }
        return content;
    }

    /** Undoes random sectors of the writes since {@code oldFiles}, and reboots. */
    private void tearWrites(Map<Path, byte[]> oldFiles) throws IOException {
        double lossProbability = random.nextDouble();
        for (var file : oldFiles.entrySet()) {
            byte[] content = Files.readAllBytes(file.getKey());
            byte[] oldContent = Arrays.copyOf(file.getValue(), content.length);
            for (int offset = 0; offset < content.length; offset += SECTOR_BYTES) {
                if (random.nextDouble() < lossProbability) {
                    System.arraycopy(oldContent, offset, content, offset, SECTOR_BYTES);
                }
            }
            Files.write(file.getKey(), content);
        }
        Files.delete(root.resolve("marker"));
    }

    /** Leaves new, recycled and grown segments, some of them with frames of cluster version 5. */
    private void writeRandomHistory(int seed) {
        random = new SplittableRandom(seed);
        for (int remainingStarts = random.nextInt(4); remainingStarts >= 0; remainingStarts--) {
            try (StorageTestNode node = startNode()) {
                commitRandomRecords(node, random.nextInt(10));
                if (remainingStarts == 0 || random.nextBoolean()) {
                    node.storage.activateVersion6();
                }
                for (int remaining = random.nextInt(4); remaining >= 0; remaining--) {
                    node.completeCheckpoint();
                    commitRandomRecords(node, random.nextInt(1, 12));
                }
            }
        }
    }

    private void commitRandomRecords(StorageTestNode node, int count) {
        for (int index = 0; index < count; index++) {
            lastText = createText();
            node.commitRecords(lastText);
        }
    }

    private String createText() {
        return recordCount++ + "x".repeat(1 << random.nextInt(11));
    }

    /** Returns the median, which omits the first frame of each segment, and the rest of one with frames of version 5. */
    private static long measureSyncsPerFrame(StorageTestNode node) {
        List<Long> syncCounts = new ArrayList<>();
        for (int index = 0; index < 200; index++) {
            long syncCount = node.disk.syncCount;
            node.commitRecords("x".repeat(100));
            syncCounts.add(node.disk.syncCount - syncCount);
        }
        return syncCounts.stream().sorted().toList().get(syncCounts.size() / 2);
    }

    private StorageTestNode startNode() {
        return new StorageTestNode(root, SETTINGS, "cluster", 1, random.nextLong());
    }

    private Map<Path, byte[]> readLogFiles() throws IOException {
        Map<Path, byte[]> contentByPath = new TreeMap<>();
        try (Stream<Path> paths = Files.list(root.resolve("data/state"))) {
            for (Path path : paths.toList()) {
                if (path.getFileName().toString().startsWith("log-")) {
                    contentByPath.put(path, Files.readAllBytes(path));
                }
            }
        }
        return contentByPath;
    }
}
