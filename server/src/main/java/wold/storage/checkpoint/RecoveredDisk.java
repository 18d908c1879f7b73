package wold.storage.checkpoint;

import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import wold.runtime.Disk;
import wold.runtime.DiskTrust;
import wold.runtime.LoopContext;
import wold.runtime.Marker;
import wold.runtime.StorageException;
import wold.runtime.Versions;
import wold.storage.engine.Engine;
import wold.storage.engine.Format1Converter;
import wold.storage.engine.StoreMetadata;
import wold.storage.engine.StoreMetadata.Checkpoint;
import wold.storage.environment.OwnerFile;
import wold.storage.environment.StorageContext;
import wold.storage.environment.StorageSettings;
import wold.storage.format.FrameHeader;
import wold.storage.wal.FrameWriter;
import wold.storage.wal.LogSegments;
import wold.storage.wal.RecoveredLog;
import wold.storage.wal.SyncedSequenceFile;
import wold.storage.wal.WriteAheadLog;

/** A store and a log that belong together, under an identity that the marker covers. */
public record RecoveredDisk(
        Engine engine,
        LogSegments segments,
        RecoveredLog recoveredLog,
        WriteAheadLog log,
        Map<Integer, Integer> liveStoreVersions,
        long installCount,
        DiskTrust trust) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveredDisk.class);
    /** The other bits of a disk identity are those of its lineage. */
    private static final long RANDOM_IDENTITY_MASK = (1L << 40) - 1;

    /** Opens the disk. If it is empty or damaged, quarantines what it holds and formats it first. */
    public static RecoveredDisk open(StorageContext context, String clusterId, LoopContext loop) {
        Disk disk = context.environment().disk();
        try {
            OwnerFile.Content owner = OwnerFile.readContent(disk, clusterId, loop.nodeId());
            context.keyring().loadFile();
            if (owner != null) {
                if (owner.dataFormat() == 1) {
                    Format1Converter.convertStore(context);
                }
                if (owner.dataFormat() < Versions.DATA_FORMAT) {
                    // From here on, an earlier release refuses the directory.
                    OwnerFile.write(disk, clusterId, loop.nodeId(), owner.lineage());
                }
                disk.deleteFormat1Store();
                return recover(context, owner.lineage(), loop.random(), false);
            }
            if (!disk.listFiles().isEmpty()) {
                LOGGER.error("The disk has no valid owner file; quarantining its data to catch up from peers");
            }
        } catch (StorageException e) {
            if (!isDamage(e)) {
                throw e;
            }
            LOGGER.error("The disk is damaged; quarantining its data to catch up from peers: {}", e.getMessage());
        }
        disk.quarantineContents();
        context.keyring().createFile(context.clock().getWallMillis());
        long newLineage = createRandomId(loop.random());
        formatDisk(context, newLineage, createIdentity(newLineage, loop.random()));
        context.faults().reachFaultPoint("storage.diskFormatted");
        OwnerFile.write(disk, clusterId, loop.nodeId(), newLineage);
        return recover(context, newLineage, loop.random(), true);
    }

    /** A device error may be transient, and the disk may hold the last copy of a commit. */
    private static boolean isDamage(StorageException failure) {
        return switch (failure.getKind()) {
            case CORRUPT -> true;
            case FULL, DEVICE_ERROR -> false;
            case FAILED -> failure.getCause() instanceof StorageException cause && isDamage(cause);
        };
    }

    private static void formatDisk(StorageContext context, long lineage, long diskIdentity) {
        try (Engine engine = Engine.createStore(context, StoreMetadata.createInitial(lineage))) {
            engine.completeRecovery(engine.getMetadata());
        }
        LogSegments segments = new LogSegments(context);
        try {
            segments.createSpare();
            FrameWriter.Tail tail = new FrameWriter.Tail(segments.listSpares().getFirst(), 0, 0, false);
            new FrameWriter(context, segments, tail, lineage, diskIdentity).writeFrame(List.of(), 0);
        } finally {
            segments.close();
        }
    }

    private static RecoveredDisk recover(
            StorageContext context, long lineage, RandomGenerator random, boolean isFormatted) {
        LogSegments segments = new LogSegments(context);
        Engine engine = null;
        try {
            engine = Engine.openStore(context);
            StoreMetadata metadata = engine.getMetadata();
            if (metadata.lineage() != lineage) {
                throw StorageException.createDamage("the store was not created with lineage=" + lineage);
            }
            Checkpoint checkpoint = metadata.checkpoint();
            long installCount = metadata.installCount();
            RecoveredLog recoveredLog = RecoveredLog.recover(
                    segments,
                    lineage,
                    checkpoint.replaySequence(),
                    context.settings().logBlockBytes());
            FrameHeader last = recoveredLog.lastHeader();
            if (last.sequence() < checkpoint.requiredSequence() || installCount < last.installCount()) {
                throw StorageException.createDamage(
                        "the log ends at sequence=%d with installCount=%d, but the store has %s and installCount=%d"
                                .formatted(last.sequence(), last.installCount(), checkpoint, installCount));
            }
            checkReplayLimit(metadata.maxReplayBytes(), context.settings(), recoveredLog.totalBytes());
            engine.completeRecovery(
                    metadata.withMaxReplayBytes(context.settings().maxReplayBytes()));
            context.keyring().applySettings(context.clock().getWallMillis());
            Map<Integer, Integer> liveStoreVersions = metadata.liveStoreVersions();

            boolean isRolledBack = lacksSyncedFrames(context, recoveredLog);
            boolean isCurrent = !isRolledBack && isCurrent(context, last);
            long diskIdentity = isCurrent ? last.diskIdentity() : createIdentity(lineage, random);
            DiskTrust trust = isRolledBack ? DiskTrust.ROLLED_BACK : DiskTrust.BY_IDENTITY;
            if (isCurrent && !isFormatted && context.settings().trustDisk()) {
                trust = DiskTrust.TRUSTED;
            }
            FrameWriter frameWriter = new FrameWriter(context, segments, recoveredLog.getTail(), lineage, diskIdentity);
            if (isRolledBack) {
                frameWriter.recordRollback();
            }
            // This frame makes the identity durable before the marker names it, and overwrites a torn tail.
            long lastSequence = frameWriter.writeFrame(List.of(), installCount).sequence();
            WriteAheadLog log = new WriteAheadLog(context, frameWriter, lastSequence, installCount);
            return new RecoveredDisk(engine, segments, recoveredLog, log, liveStoreVersions, installCount, trust);
        } catch (StorageException | IllegalStateException e) {
            segments.close();
            if (engine != null) {
                engine.close();
            }
            throw e;
        }
    }

    /** The log is replayed into the heap, so a log that a larger heap has written may not fit. */
    private static void checkReplayLimit(long previousLimitBytes, StorageSettings settings, long logBytes) {
        if (settings.maxReplayBytes() < previousLimitBytes && logBytes > settings.maxReplayBytes()) {
            throw new IllegalStateException(
                    ("memory_mib was lowered, and the heap can now replay maxReplayBytes=%d, but "
                                    + "the log has logBytes=%d. Start with the previous memory_mib, stop writes for two "
                                    + "minutes, and then lower it.")
                            .formatted(settings.maxReplayBytes(), logBytes));
        }
    }

    private static boolean lacksSyncedFrames(StorageContext context, RecoveredLog log) {
        FrameHeader last = log.lastHeader();
        if (log.mayLackSyncedFrame()) {
            LOGGER.warn(
                    "Replacing diskIdentity={} at sequence={}, because the next frame is damaged and may have been synced",
                    last.diskIdentity(),
                    last.sequence());
            return true;
        }
        Marker marker = context.environment().marker();
        // A marker with another identity may stem from a run on another directory, after which this disk is complete.
        long syncedSequence = Math.max(
                Math.abs(marker.getDiskIdentity()) == last.diskIdentity() ? marker.getPosition() : 0,
                SyncedSequenceFile.readSequence(context.environment().disk()));
        if (syncedSequence > last.sequence()) {
            LOGGER.warn(
                    "Replacing diskIdentity={} at sequence={}, because sequence={} was synced",
                    last.diskIdentity(),
                    last.sequence(),
                    syncedSequence);
        }
        return syncedSequence > last.sequence();
    }

    private static boolean isCurrent(StorageContext context, FrameHeader last) {
        long markerIdentity = Math.abs(context.environment().marker().getDiskIdentity());
        boolean isOtherCopy = markerIdentity != 0 && ((markerIdentity ^ last.lineage()) & ~RANDOM_IDENTITY_MASK) == 0;
        if (markerIdentity == last.diskIdentity() || (context.settings().trustDisk() && !isOtherCopy)) {
            return true;
        }
        LOGGER.warn(
                "Replacing diskIdentity={} at sequence={}, because the marker {}",
                last.diskIdentity(),
                last.sequence(),
                markerIdentity == 0 ? "is missing" : "has diskIdentity=" + markerIdentity);
        return false;
    }

    private static long createIdentity(long lineage, RandomGenerator random) {
        return (lineage & ~RANDOM_IDENTITY_MASK) | random.nextLong(1, RANDOM_IDENTITY_MASK);
    }

    private static long createRandomId(RandomGenerator random) {
        return random.nextLong(1, Long.MAX_VALUE);
    }
}
