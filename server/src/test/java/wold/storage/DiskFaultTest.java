package wold.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import wold.codec.DecodingException;
import wold.runtime.DiskTrust;
import wold.runtime.KeyRange;
import wold.runtime.LoopStorage.Pressure;
import wold.runtime.Row;
import wold.runtime.ShardStore;
import wold.runtime.StorageException;
import wold.runtime.Versions;
import wold.storage.engine.RowCursor;
import wold.storage.environment.StorageSettings;
import wold.storage.file.MappedMarker;
import wold.storage.format.EngineLayout;
import wold.storage.format.Envelope;

class DiskFaultTest {
    private static final byte[] KEY = {0, 0, 0, 2, 7};
    private static final String LARGE_RECORD = "x".repeat(900);

    @TempDir
    Path root;

    private int startCount;
    private long diskIdentity;

    @Test
    void keepsIdentityAndRecordsAfterProcessCrash() {
        runNode(node -> node.commitRecords("first", LARGE_RECORD, LARGE_RECORD, "last"));
        assertIdentityKept("first", LARGE_RECORD, LARGE_RECORD, "last");
    }

    @Test
    void replacesIdentityButKeepsDataWithoutMarker() throws IOException {
        runNode(node -> node.commitRecords("first"));
        Files.delete(root.resolve("marker"));
        assertIdentityReplaced("first");
        assertIdentityKept("first");
    }

    @Test
    void trustsDiskOnlyIfNoMarkerProvesItOld() throws IOException {
        runNode(node -> node.commitRecords("first"));
        saveCopy("data");
        runNode(node -> node.commitRecords("second"));
        StorageSettings settings = StorageTestNode.SETTINGS.withTrustDisk(true);
        Files.delete(root.resolve("marker"));
        try (StorageTestNode node = new StorageTestNode(root, settings, "cluster", 1, 100)) {
            assertThat(node.getDiskIdentity()).isEqualTo(diskIdentity);
            assertThat(node.storage.getDiskTrust()).isEqualTo(DiskTrust.TRUSTED);
        }
        restoreCopy("data");
        try (StorageTestNode node = new StorageTestNode(root, settings, "cluster", 1, 101)) {
            assertThat(node.getDiskIdentity()).isNotEqualTo(diskIdentity);
            assertThat(node.storage.getDiskTrust()).isEqualTo(DiskTrust.ROLLED_BACK);
        }
        Files.move(root.resolve("data"), root.resolve("emptied"));
        try (StorageTestNode node = new StorageTestNode(root, settings, "cluster", 1, 102)) {
            assertThat(node.storage.getDiskTrust()).isEqualTo(DiskTrust.BY_IDENTITY);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsARollbackUntilTheReplicasOfEveryLoopHaveStoredIt(boolean isRebooted) throws IOException {
        try (StorageTestNode node = new StorageTestNode(root, StorageTestNode.SETTINGS, "cluster", 2, 1)) {
            node.commitRecords("first", "damaged-frame");
        }
        flipBit("damaged-frame", 0);

        List<DiskTrust> trusts = new ArrayList<>();
        for (int startedLoopCount : new int[] {0, 1, 2, 0}) {
            if (isRebooted) {
                Files.delete(root.resolve("marker"));
            }
            try (StorageTestNode node =
                    new StorageTestNode(root, StorageTestNode.SETTINGS, "cluster", 2, 100 + trusts.size())) {
                trusts.add(node.storage.getDiskTrust());
                for (int loopIndex = 0; loopIndex < startedLoopCount; loopIndex++) {
                    node.storage.recordReplicasStarted(loopIndex);
                }
                node.commitRecords("later");
            }
        }

        assertThat(trusts)
                .containsExactly(
                        DiskTrust.ROLLED_BACK, DiskTrust.ROLLED_BACK, DiskTrust.ROLLED_BACK, DiskTrust.BY_IDENTITY);
    }

    @Test
    void trustsDiskWhoseMarkerIsOfAStartOnAnEmptyDirectory() throws IOException {
        runNode(node -> node.commitRecords("first"));
        Files.move(root.resolve("data"), root.resolve("copy"));
        runNode(_ -> {});
        restoreCopy("data");
        assertTrustedStart(DiskTrust.TRUSTED);
    }

    @Test
    void doesNotTrustACopyWhoseOriginalHasRunUnderAnotherIdentity() throws IOException {
        runNode(node -> node.commitRecords("first"));
        saveCopy("data");
        Files.delete(root.resolve("marker"));
        runNode(node -> node.commitRecords("second"));
        restoreCopy("data");
        assertTrustedStart(DiskTrust.BY_IDENTITY);
    }

    /** The offset selects the body or the header. */
    @ParameterizedTest
    @ValueSource(ints = {0, -20})
    void doesNotTrustADamagedLastFrameAfterAReboot(int offset) throws IOException {
        runNode(node -> node.commitRecords("first", "damaged-frame"));
        flipBit("damaged-frame", offset);
        Files.delete(root.resolve("marker"));
        assertTrustedStart(DiskTrust.ROLLED_BACK);
    }

    @Test
    void doesNotTrustADamagedLastFrameAfterAPowerLoss() throws IOException {
        List<String> unsyncedNames = new ArrayList<>();
        runNode(node -> {
            node.commitRecords("first", "damaged-frame");
            unsyncedNames.addAll(node.disk.unsyncedNames);
        });
        for (String name : unsyncedNames) {
            Files.write(root.resolve("data/state").resolve(name), new byte[0]);
        }
        flipBit("damaged-frame", 0);
        Files.delete(root.resolve("marker"));
        assertTrustedStart(DiskTrust.ROLLED_BACK);
    }

    @ParameterizedTest
    @CsvSource({"512, false", "512, true", "2147483647, false", "2147483647, true"})
    void reportsAZeroedLastFrameAsLostAfterAReboot(int zeroedBytes, boolean trustDisk) throws IOException {
        String text = "zeroed-frame";
        runNode(node -> node.commitRecords("first", text));
        int blockBytes = StorageTestNode.SETTINGS.logBlockBytes();
        damageFile(text, (content, index) -> {
            int frameOffset = index & -blockBytes;
            Arrays.fill(
                    content, frameOffset, frameOffset + Math.min(zeroedBytes, content.length - frameOffset), (byte) 0);
        });
        Files.delete(root.resolve("marker"));

        StorageSettings settings = StorageTestNode.SETTINGS.withTrustDisk(trustDisk);
        try (StorageTestNode node = new StorageTestNode(root, settings, "cluster", 1, 100)) {
            assertThat(node.getReplayedTexts()).containsExactly("first");
            assertThat(node.storage.getDiskTrust()).isEqualTo(DiskTrust.ROLLED_BACK);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trustsATornFrameThatWasNeverAcknowledged(boolean isRebooted) throws IOException {
        runNode(node -> {
            node.commitRecords("first");
            node.crashPoint = "storage.frameWritten";
            assertThatThrownBy(() -> node.commitRecords("torn-frame")).isInstanceOf(StorageTestNode.Crash.class);
        });
        flipBit("torn-frame", 0);
        if (isRebooted) {
            Files.delete(root.resolve("marker"));
        }

        assertTrustedStart(DiskTrust.TRUSTED);
    }

    @Test
    void markerOfAnUpgradeContradictsAnOldCopyOnlyForThisRelease() throws IOException {
        runNode(node -> node.commitRecords("first"));
        Path ownerFile = root.resolve("data/state/owner");
        byte[] owner = Files.readAllBytes(ownerFile);
        Files.write(
                ownerFile,
                Envelope.appendChecksum(Envelope.begin(2).writeRaw(owner, 1, owner.length - 1 - Integer.BYTES)));
        saveCopy("data");
        runNode(node -> node.commitRecords("after the upgrade"));
        restoreCopy("data");

        try (Arena arena = Arena.ofConfined()) {
            assertThat(MappedMarker.open(root.resolve("marker"), arena).getDiskIdentity())
                    .as("the identity that an earlier release reads")
                    .isNotEqualTo(diskIdentity);
        }
        runNode(node -> assertThat(node.storage.getDiskTrust()).isEqualTo(DiskTrust.ROLLED_BACK));
    }

    @Test
    void replacesIdentityOfOldCopy() throws IOException {
        runNode(node -> node.commitRecords("first"));
        saveCopy("data");
        runNode(node -> node.commitRecords("second"));
        restoreCopy("data");
        assertIdentityReplaced("first");
    }

    @Test
    void replacesIdentityOfEmptiedDisk() throws IOException {
        runNode(node -> node.commitRecords("first"));
        Files.move(root.resolve("data"), root.resolve("removed"));
        assertIdentityReplaced();
    }

    @Test
    void dropsTornFrameThatWasNeverAcknowledged() throws IOException {
        runNode(node -> {
            node.commitRecords("first");
            node.crashPoint = "storage.frameWritten";
            assertThatThrownBy(() -> node.commitRecords("torn-frame")).isInstanceOf(StorageTestNode.Crash.class);
        });
        flipBit("torn-frame", 0);
        assertIdentityKept("first");
        runNode(node -> node.commitRecords("second"));
        assertIdentityKept("first", "second");
    }

    @Test
    void replacesIdentityIfLastAcknowledgedFrameIsDamaged() throws IOException {
        runNode(node -> node.commitRecords("first", "damaged-frame"));
        flipBit("damaged-frame", 0);
        assertIdentityReplaced("first");
    }

    /** The offset selects the body or the header, and the padding whether the frame starts the last segment. */
    @ParameterizedTest
    @CsvSource({"0,0", "-20,0", "0,1000", "-20,1000"})
    void quarantinesLogThatIsDamagedBeforeItsEnd(int offset, int paddingBytes) throws IOException {
        runNode(node -> {
            node.runSteps(100);
            node.commitRecords("first", "middle" + "x".repeat(paddingBytes), "last");
        });
        flipBit("middle", offset);
        Files.delete(root.resolve("marker"));
        assertQuarantined();
    }

    @Test
    void quarantinesLogWithMissingSegment() throws IOException {
        runNode(node -> {
            for (int i = 0; i < 8; i++) {
                node.runSteps(100);
                node.commitRecords(LARGE_RECORD);
            }
        });
        Files.delete(root.resolve("data/state/log-000001"));
        assertQuarantined();
    }

    @Test
    void quarantinesMissingStore() throws IOException {
        runNode(node -> node.commitRecords("first"));
        deleteStore();
        assertQuarantined();
    }

    @Test
    void quarantinesStoreOlderThanRecycledLog() throws IOException {
        runNode(node -> node.commitRecords("first"));
        copyStore("data/state", "copy");
        runNode(node -> {
            for (int i = 0; i < 30; i++) {
                node.commitRecords(LARGE_RECORD, LARGE_RECORD);
                node.completeCheckpoint();
            }
            assertThat(node.disk.listFiles())
                    .filteredOn(name -> name.startsWith("log-"))
                    .as("segments are recycled")
                    .hasSizeLessThan(6);
        });
        deleteStore();
        copyStore("copy", "data/state");
        assertQuarantined();
    }

    @Test
    void quarantinesStoreThatLacksInstall() throws IOException {
        runNode(node -> node.commitRecords("first"));
        copyStore("data/state", "copy");
        runNode(node -> installSnapshot(node, 0, 1));
        deleteStore();
        copyStore("copy", "data/state");
        assertQuarantined();
    }

    @Test
    void stopsOnDamagedRowAndQuarantinesAtNextStart() throws IOException {
        runNode(node -> {
            node.getStore(0).put(KEY, "x".repeat(100_000).getBytes(ISO_8859_1));
            node.getStore(1).put(KEY, "stored-value".getBytes(ISO_8859_1));
            node.completeCheckpoint();
        });
        flipBit("stored-value", 0);
        runNode(node -> {
            assertThat(node.getStore(1).get(KEY)).isSameAs(ShardStore.NOT_CACHED);
            assertThatThrownBy(() -> node.readRows(1))
                    .isInstanceOf(StorageException.class)
                    .hasMessageContaining("checksum");
        });
        assertQuarantined();
    }

    @Test
    void keepsAllDataOrReplacesIdentityAfterAnyDamageToOneFile() throws IOException {
        runNode(node -> {
            node.getStore(0).put(KEY, new byte[] {1});
            node.completeCheckpoint();
            installSnapshot(node, 0, 1);
        });
        Path original = Files.move(root.resolve("data"), root.resolve("original"));
        Path originalMarker = root.resolve("marker");
        long originalIdentity = diskIdentity;
        List<Path> files = listTree(original).stream()
                .filter(path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                .sorted()
                .toList();
        SplittableRandom random = new SplittableRandom(1);
        for (int trial = 0; trial < files.size() * Integer.getInteger("wold.seedCount", 4); trial++) {
            Path trialRoot = Files.createDirectory(root.resolve("trial" + trial));
            copyTree(original, trialRoot.resolve("data"));
            Files.copy(originalMarker, trialRoot.resolve("marker"));
            Path file = trialRoot.resolve("data").resolve(original.relativize(files.get(trial % files.size())));
            byte[] content = Files.readAllBytes(file);
            int index = random.nextInt(content.length);
            content[index] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            switch (trial / files.size()) {
                case 0 -> Files.delete(file);
                case 1 -> Files.write(file, Arrays.copyOf(content, index));
                default -> Files.write(file, content);
            }
            try (StorageTestNode node = new StorageTestNode(trialRoot, 1000 + trial)) {
                if (node.getDiskIdentity() == originalIdentity) {
                    for (int shard = 0; shard < 2; shard++) {
                        assertThat(node.readRows(shard))
                                .as("%s", file)
                                .extracting(Row::value)
                                .containsExactly(new byte[] {1});
                    }
                }
            } catch (StorageException e) {
                try (StorageTestNode node = new StorageTestNode(trialRoot, 0)) {
                    assertThat(node.getDiskIdentity())
                            .as("%s after %s", file, e)
                            .isNotEqualTo(originalIdentity);
                }
            }
        }
    }

    @Test
    void stopsOnFailedSyncAndReplacesIdentity() {
        runNode(node -> {
            node.runSteps(100);
            node.disk.isSyncFailing = true;
            assertThatThrownBy(() -> node.commitRecords("first")).hasMessageContaining("cannot sync log frame");
            node.runSteps(100);
            assertThat(node.isSynced()).isFalse();
        });
        assertIdentityReplaced("first");
    }

    @Test
    void keepsDataIfSyncsFailDuringStart() {
        runNode(node -> node.commitRecords("first"));
        assertThatThrownBy(() -> new StorageTestNode(root, StorageTestNode.SETTINGS, "cluster", 1, 100, disk -> {
                    disk.isSyncFailing = true;
                    disk.syncFailureKind = StorageException.Kind.DEVICE_ERROR;
                }))
                .isInstanceOf(StorageException.class);
        assertThat(root.resolve("data/damaged")).doesNotExist();
        assertIdentityKept("first");
    }

    @Test
    void refusesWritesWhileReserveIsInUse() {
        runNode(node -> {
            node.disk.freeBytes = StorageTestNode.SETTINGS.reserveBytes() - 1;
            node.runUntil(() -> node.getLoop(0).getPressure() == Pressure.DISK_FULL);
            node.commitRecords("accepted");
            node.disk.freeBytes = Long.MAX_VALUE;
            node.runUntil(() -> node.getLoop(0).getPressure() == Pressure.NONE);
        });
        assertIdentityKept("accepted");
    }

    @Test
    void resumesLogWhenSpaceReturns() {
        runNode(node -> {
            node.disk.areFilesFull = true;
            node.writeRecord(0, LARGE_RECORD.getBytes(ISO_8859_1));
            node.runSteps(500);
            assertThat(node.isSynced()).isFalse();
            assertThat(node.getLoop(0).getPressure()).isEqualTo(Pressure.DISK_FULL);
            node.disk.areFilesFull = false;
            node.runUntil(() -> node.getLoop(0).getPressure() == Pressure.NONE);
            node.commitRecords("second");
        });
        assertIdentityKept(LARGE_RECORD, "second");
    }

    @Test
    void boundsMemoryAndResumesCheckpointWhenSpaceReturns() {
        runNode(node -> {
            node.disk.isEngineFull = true;
            node.getStore(0).put(KEY, new byte[(int) StorageTestNode.SETTINGS.getWriteBufferBytes()]);
            node.runUntil(() -> node.getLoop(0).getPressure() == Pressure.DISK_FULL);
            node.writeRecord(0, new byte[1]);
            node.runSteps(500);
            assertThat(node.isSynced()).as("the log is paused").isFalse();
            node.disk.isEngineFull = false;
            node.runUntil(() -> node.isSynced() && node.getLoop(0).getPressure() == Pressure.NONE);
        });
        runNode(node -> assertThat(node.readRows(0)).hasSize(1));
    }

    @ParameterizedTest
    @CsvSource({"storage.chunkWritten,1", "storage.installWritten,1", "storage.installSynced,2"})
    void installsAtomicallyAcrossCrash(String crashPoint, byte expectedValue) {
        runNode(node -> {
            node.getStore(1).put(KEY, new byte[] {1});
            node.completeCheckpoint();
            node.getStore(0).put(KEY, new byte[] {2});
            node.crashPoint = crashPoint;
            assertThatThrownBy(() -> installSnapshot(node, 0, 1)).isInstanceOf(StorageTestNode.Crash.class);
        });
        runNode(node ->
                assertThat(node.readRows(1)).extracting(Row::value).containsExactly(new byte[] {expectedValue}));
        assertThat(countShardRows()).isEqualTo(1);
    }

    @Test
    void reclaimsReplacedStoreVersionAndDiscardedTable() {
        runNode(node -> {
            node.getStore(0).put(KEY, new byte[1]);
            node.getStore(0).put(new byte[] {0, 0, 0, 3}, new byte[1]);
            node.getStore(1).put(KEY, new byte[1]);
            installSnapshot(node, 2, 1);
            node.getStore(0).discardRange(new KeyRange(new byte[] {0, 0, 0, 2}, new byte[] {0, 0, 0, 3}));
            node.completeCheckpoint();
            assertThat(node.readRows(0)).extracting(Row::key).containsExactly(new byte[] {0, 0, 0, 3});
        });
        assertThat(countShardRows()).isEqualTo(1);
    }

    @Test
    void refusesDamagedSnapshotChunk() {
        runNode(node -> {
            node.getStore(0).put(KEY, new byte[1]);
            byte[] chunk = readChunk(node, 0);
            chunk[3] ^= 1;
            assertThatThrownBy(() -> node.getStore(1).beginInstall().writeChunk(chunk, () -> {}))
                    .isInstanceOf(DecodingException.class);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"storage.checkpointFrozen", "storage.checkpointCommitted"})
    void keepsLogUntilCheckpointIsDurable(String crashPoint) {
        runNode(node -> {
            node.commitRecords("first", "second");
            node.getStore(0).put(KEY, new byte[1]);
            node.crashPoint = crashPoint;
            assertThatThrownBy(node::completeCheckpoint).isInstanceOf(StorageTestNode.Crash.class);
        });
        boolean isCommitted = crashPoint.endsWith("Committed");
        runNode(node -> {
            assertThat(node.readRows(0)).hasSize(isCommitted ? 1 : 0);
            assertThat(node.getReplayedTexts().contains("first")).isNotEqualTo(isCommitted);
        });
    }

    @Test
    void delaysFirstCheckpointAfterReplayingLog() {
        runNode(node -> {
            node.crashPoint = "storage.checkpointFrozen";
            assertThatThrownBy(() -> {
                        node.commitRecords("x".repeat(100_000));
                        node.runSteps(500);
                    })
                    .isInstanceOf(StorageTestNode.Crash.class);
        });
        runNode(node -> {
            node.runSteps(500);
            assertThat(node.storage.getStatistics().checkpointCount()).isZero();
            node.advanceClock(StorageTestNode.SETTINGS.checkpointIntervalNanos() / 6);
            node.runUntil(() -> node.storage.getStatistics().checkpointCount() == 1);
        });
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner", "manifest-", "log-"})
    void quarantinesDiskWithBadBlockAtStart(String filePrefix) {
        runNode(node -> node.commitRecords("first"));
        try (StorageTestNode node = new StorageTestNode(
                root, StorageTestNode.SETTINGS, "cluster", 1, 100, disk -> disk.unreadablePrefix = filePrefix)) {
            assertThat(node.getDiskIdentity()).isNotEqualTo(diskIdentity);
            assertThat(node.getReplayedTexts()).isEmpty();
        }
        assertThat(root.resolve("data/damaged/log-000000")).exists();
    }

    @ParameterizedTest
    @ValueSource(strings = {"owner", "manifest-", "log-"})
    void keepsDataIfReadsFailDuringStart(String filePrefix) {
        runNode(node -> node.commitRecords("first"));
        assertThatThrownBy(() -> new StorageTestNode(root, StorageTestNode.SETTINGS, "cluster", 1, 100, disk -> {
                    disk.unreadablePrefix = filePrefix;
                    disk.readFailureKind = StorageException.Kind.DEVICE_ERROR;
                }))
                .isInstanceOf(StorageException.class);
        assertThat(root.resolve("data/damaged")).doesNotExist();
        assertIdentityKept("first");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 7})
    void refusesUnknownDataFormatWithoutChangingTheDisk(int dataFormat) throws IOException {
        runNode(node -> node.commitRecords("first"));
        Path ownerFile = root.resolve("data/state/owner");
        byte[] original = Files.readAllBytes(ownerFile);
        assertThat((int) original[0]).isEqualTo(Versions.DATA_FORMAT);
        Files.write(ownerFile, Envelope.appendChecksum(Envelope.begin(dataFormat)));
        assertThatThrownBy(() -> new StorageTestNode(root, 0))
                .hasMessageContainingAll("data format=" + dataFormat, Versions.RELEASE);
        Files.write(ownerFile, original);
        assertIdentityKept("first");
    }

    @Test
    void refusesLockedOrForeignDirectory() {
        runNode(_ -> assertThatThrownBy(() -> new StorageTestNode(root, 0))
                .hasMessageContaining("locked by another running node"));
        assertThatThrownBy(() -> new StorageTestNode(root, StorageTestNode.SETTINGS, "other", 1, 0))
                .hasMessageContaining("belongs to nodeId=1 of cluster=cluster");
        assertIdentityKept();
    }

    @Test
    void reportsTheLogThatAStartWouldReplay() {
        runNode(node -> {
            node.commitRecords("a".repeat(10_000));
            assertThat(node.storage.getStatistics().replaySize().byteCount()).isBetween(10_000L, 12_000L);
        });
        runNode(node -> {
            assertThat(node.storage.getStatistics().replaySize().byteCount()).isBetween(10_000L, 12_000L);
            node.completeCheckpoint();
            assertThat(node.storage.getStatistics().replaySize().byteCount()).isLessThan(2_000);
        });
    }

    @Test
    void reportsTheGrowthOfTheLogUntilWritesHaveStopped() {
        runNode(node -> {
            node.advanceClock(TimeUnit.SECONDS.toNanos(10));
            node.commitRecords("a".repeat(10_000));
            assertThat(node.storage.getStatistics().replaySize().bytesPerSecond())
                    .isBetween(900L, 1_200L);
            for (int count = 0; count < 2; count++) {
                node.commitRecords("b");
                node.completeCheckpoint();
            }
            assertThat(node.storage.getStatistics().replaySize().bytesPerSecond())
                    .isZero();
        });
    }

    @Test
    void refusesLoweredMemoryUntilTheLogIsShort() {
        StorageSettings lowered = StorageTestNode.SETTINGS.withMaxReplayBytes(8192);
        String record = "a".repeat(10_000);
        runNode(node -> node.commitRecords(record));
        assertThatThrownBy(() -> new StorageTestNode(root, lowered, "cluster", 1, 0))
                .isInstanceOf(IllegalStateException.class)
                .hasMessageContainingAll("memory_mib was lowered", "maxReplayBytes=8192");
        assertIdentityKept(record);
        runNode(StorageTestNode::completeCheckpoint);
        try (StorageTestNode node = new StorageTestNode(root, lowered, "cluster", 1, 0)) {
            assertThat(node.getDiskIdentity()).isEqualTo(diskIdentity);
            node.writeRecord(0, record.getBytes(UTF_8));
            node.crashPoint = "storage.checkpointFrozen";
            assertThatThrownBy(node::completeCheckpoint).isInstanceOf(StorageTestNode.Crash.class);
        }
        // A long log under an unchanged setting is never refused.
        try (StorageTestNode node = new StorageTestNode(root, lowered, "cluster", 1, 0)) {
            assertThat(node.getReplayedTexts()).containsExactly(record);
        }
    }

    @Test
    void splitsTheRecordsOfACheckpointIntoBatches() {
        String record = "a".repeat(StorageTestNode.SETTINGS.getRewriteBatchBytes());
        List<Long> batches = new ArrayList<>();
        runNode(node -> {
            node.onCheckpoint = () -> {
                for (int i = 0; i < 3; i++) {
                    node.getLoop(0).beginRecord(0).writeRaw(record.getBytes(UTF_8), 0, record.length());
                    batches.add(node.getLoop(0).endRecord());
                }
            };
            node.commitRecords("last before the checkpoint");
            node.completeCheckpoint();
        });
        assertThat(batches).containsExactly(2L, 3L, 4L);
        assertIdentityKept("last before the checkpoint", record, record, record);
    }

    private void runNode(Consumer<StorageTestNode> action) {
        try (StorageTestNode node = new StorageTestNode(root, ++startCount)) {
            diskIdentity = node.getDiskIdentity();
            if (node.storage.getDiskTrust() == DiskTrust.ROLLED_BACK) {
                node.storage.recordReplicasStarted(0);
                node.runSteps(100);
            }
            action.accept(node);
        }
    }

    private void assertTrustedStart(DiskTrust expectedTrust) {
        StorageSettings settings = StorageTestNode.SETTINGS.withTrustDisk(true);
        try (StorageTestNode node = new StorageTestNode(root, settings, "cluster", 1, 100)) {
            assertThat(node.storage.getDiskTrust()).isEqualTo(expectedTrust);
        }
    }

    private void assertIdentityKept(String... expectedRecords) {
        long oldIdentity = diskIdentity;
        runNode(node -> assertThat(node.getReplayedTexts()).containsExactly(expectedRecords));
        assertThat(diskIdentity).isEqualTo(oldIdentity);
    }

    private void assertIdentityReplaced(String... expectedRecords) {
        long oldIdentity = diskIdentity;
        runNode(node -> assertThat(node.getReplayedTexts()).containsExactly(expectedRecords));
        assertThat(diskIdentity).isNotEqualTo(oldIdentity);
    }

    private void assertQuarantined() {
        assertIdentityReplaced();
        assertThat(root.resolve("data/damaged/log-000000")).exists();
        assertThat(countShardRows()).isZero();
    }

    /** Counts the rows of all store versions. */
    private long countShardRows() {
        try (StorageTestNode node = new StorageTestNode(root, 0)) {
            long rowCount = 0;
            for (int shard = 0; shard < 3; shard++) {
                KeyRange range =
                        new KeyRange(EngineLayout.createPrefix(shard, 0), EngineLayout.createPrefix(shard + 1, 0));
                try (RowCursor cursor = node.getEngine().openCursor(range, false)) {
                    rowCount += Stream.generate(cursor::readRow)
                            .takeWhile(row -> row != null)
                            .count();
                }
            }
            return rowCount;
        }
    }

    private void copyStore(String source, String target) throws IOException {
        for (Path file : listStoreFiles(source)) {
            Files.copy(file, Files.createDirectories(root.resolve(target)).resolve(file.getFileName()));
        }
    }

    private void deleteStore() throws IOException {
        for (Path file : listStoreFiles("data/state")) {
            Files.delete(file);
        }
    }

    private List<Path> listStoreFiles(String directory) throws IOException {
        return listTree(root.resolve(directory)).stream()
                .filter(path -> path.getFileName().toString().matches("(rows|manifest)-.*"))
                .toList();
    }

    private static byte[] readChunk(StorageTestNode node, int shard) {
        List<byte[]> chunks = new ArrayList<>();
        ShardStore.SnapshotReader reader = node.getStore(shard).openSnapshot();
        reader.readChunk(Integer.MAX_VALUE, chunks::add);
        node.runUntil(() -> !chunks.isEmpty());
        reader.close();
        return chunks.getFirst();
    }

    private static void installSnapshot(StorageTestNode node, int sourceShard, int targetShard) {
        AtomicBoolean isInstalled = new AtomicBoolean();
        ShardStore.SnapshotWriter writer = node.getStore(targetShard).beginInstall();
        writer.writeChunk(readChunk(node, sourceShard), () -> writer.commit(() -> isInstalled.set(true)));
        node.runUntil(isInstalled::get);
    }

    /** Flips one bit at {@code offset} from the only occurrence of {@code text} in the data directory. */
    private void flipBit(String text, int offset) throws IOException {
        damageFile(text, (content, index) -> content[index + offset] ^= 1);
    }

    /** Passes the content of the only file that contains {@code text}, and the index of the text, to {@code mutator}. */
    private void damageFile(String text, ObjIntConsumer<byte[]> mutator) throws IOException {
        int matchCount = 0;
        for (Path file : listTree(root.resolve("data"))) {
            byte[] content = Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
            int index = new String(content, ISO_8859_1).indexOf(text);
            if (index >= 0) {
                mutator.accept(content, index);
                Files.write(file, content);
                matchCount++;
            }
        }
        assertThat(matchCount).isEqualTo(1);
    }

    private void saveCopy(String directory) throws IOException {
        copyTree(root.resolve(directory), root.resolve("copy"));
    }

    private static void copyTree(Path source, Path target) throws IOException {
        for (Path path : listTree(source)) {
            Files.copy(path, target.resolve(source.relativize(path)));
        }
    }

    private void restoreCopy(String directory) throws IOException {
        Files.move(root.resolve(directory), root.resolve("removed"));
        Files.move(root.resolve("copy"), root.resolve(directory));
    }

    private static List<Path> listTree(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        }
    }
}
