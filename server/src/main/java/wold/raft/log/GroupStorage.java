package wold.raft.log;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.Invariants;
import wold.runtime.KeyRange;
import wold.runtime.LoopStorage;
import wold.runtime.OffHeapBlock;
import wold.runtime.ShardStore;

/** The formats of one group's WAL records and of its row in the store. The first byte of each names its format. */
public final class GroupStorage {
    private static final int HARD_STATE_RECORD = 1;
    private static final int SPAN_RECORD = 2;
    private static final int DISK_EPOCHS_RECORD = 3;
    private static final int SPAN_PART_RECORD = 4;
    private static final int PIN_RECORD = 5;
    private static final int OUTAGE_RECORD = 6;
    private static final int ROW_VERSION = 2;
    private static final byte[] ROW_KEY = new byte[5];

    /** The log position that the other rows of the store reflect. No entry after {@code deletionIndex} deleted one. */
    public record AppliedState(long term, long index, long deletionIndex, Configuration configuration) {}

    private final LoopStorage storage;
    private final SyncQueue syncQueue;
    private final CommitWitness witness;
    private final int shard;
    private final RaftLog log;
    private final DiskEpochTable diskEpochs = new DiskEpochTable();
    private final List<OffHeapBlock> replayedParts = new ArrayList<>();
    private HardState hardState;
    private PinState pinState = PinState.NONE;
    private Outage outage = Outage.NONE;

    /** Spares the hot path the load of {@code pinState}. */
    private boolean isPinned;

    private boolean hasUnwrittenEpochs;
    private long lastBatch;
    /** A committed position that is durable once {@code witnessBatch} is synced, or index 0. */
    private long witnessIndex;

    private long witnessTerm;
    private long witnessBatch;

    public GroupStorage(
            LoopStorage storage,
            SyncQueue syncQueue,
            CommitWitness witness,
            int shard,
            RaftLog log,
            Configuration initialConfiguration) {
        this.storage = storage;
        this.syncQueue = syncQueue;
        this.witness = witness;
        this.shard = shard;
        this.log = log;
        this.hardState = new HardState(0, HardState.NO_VOTE, HardState.INCOMPLETE, false, initialConfiguration);
    }

    public HardState getHardState() {
        return hardState;
    }

    public ShardStore getStore() {
        return storage.getStore(shard);
    }

    public long getLastBatch() {
        return lastBatch;
    }

    public boolean isSynced() {
        return syncQueue.isSynced(lastBatch);
    }

    public void writeHardState(HardState newHardState) {
        boolean changesVote = newHardState.votedFor() != hardState.votedFor()
                && hardState.votedFor() != HardState.NO_VOTE
                && newHardState.votedFor() != HardState.UNKNOWN_VOTE;
        if (newHardState.term() < hardState.term() || (newHardState.term() == hardState.term() && changesVote)) {
            throw Invariants.createViolation(
                    "shard=%d must not lower its term or vote twice in it: from %s to %s",
                    shard, hardState, newHardState);
        }
        hardState = newHardState;
        hardState.writeTo(storage.beginRecord(shard).writeByte(HARD_STATE_RECORD));
        endRecord();
    }

    public void writeDiskIdentity(long diskIdentity) {
        writeHardState(hardState.withDiskIdentity(diskIdentity));
    }

    public PinState getPinState() {
        return pinState;
    }

    public boolean isPinned() {
        return isPinned;
    }

    public void writePinState(PinState newPinState) {
        setPinState(newPinState);
        pinState.writeTo(storage.beginRecord(shard).writeByte(PIN_RECORD));
        endRecord();
    }

    private void setPinState(PinState newPinState) {
        pinState = newPinState;
        isPinned = !newPinState.nodeIds().isEmpty();
    }

    public Outage getOutage() {
        return outage;
    }

    public void writeOutage(Outage newOutage) {
        outage = newOutage;
        outage.writeTo(storage.beginRecord(shard).writeByte(OUTAGE_RECORD));
        endRecord();
    }

    public DiskEpoch getDiskEpoch(int nodeId) {
        return diskEpochs.getEpoch(nodeId);
    }

    public Map<Integer, DiskEpoch> copyDiskEpochs() {
        return diskEpochs.copyEpochs();
    }

    /** Ignores the components of {@code epoch} that are not above the recorded ones. */
    public void raiseDiskEpoch(int nodeId, DiskEpoch epoch) {
        mergeDiskEpoch(nodeId, epoch);
        if (hasUnwrittenEpochs) {
            writeDiskEpochs();
        }
    }

    /**
     * Like {@link #raiseDiskEpoch}, but a renewal stays in memory while the log's space is low, because its records would
     * fill the log. No member waits for that record.
     */
    public void observeDiskEpoch(int nodeId, DiskEpoch epoch) {
        DiskEpoch knownEpoch = getDiskEpoch(nodeId);
        if (storage.isLogSpaceLow() && knownEpoch.isRenewedBy(epoch)) {
            mergeDiskEpoch(nodeId, epoch);
        } else if (epoch.exceeds(knownEpoch)) {
            raiseDiskEpoch(nodeId, epoch);
        }
    }

    public void writeDeferredEpochs() {
        if (hasUnwrittenEpochs && !storage.isLogSpaceLow()) {
            writeDiskEpochs();
        }
    }

    private void mergeDiskEpoch(int nodeId, DiskEpoch epoch) {
        if (epoch.exceeds(getDiskEpoch(nodeId))) {
            diskEpochs.putEpoch(nodeId, epoch.mergeWith(getDiskEpoch(nodeId)));
            hasUnwrittenEpochs = true;
        }
    }

    public void writeDiskEpochs() {
        hasUnwrittenEpochs = false;
        DiskEpoch.writeEpochs(storage.beginRecord(shard).writeByte(DISK_EPOCHS_RECORD), copyDiskEpochs());
        endRecord();
    }

    /** Passes the position of an earlier call to the witness once it is synced, since a commit can precede the local sync. */
    public void updateWitness(long commitIndex) {
        if (syncQueue.isSynced(witnessBatch)) {
            witness.recordPosition(shard, witnessTerm, witnessIndex);
            witnessTerm = log.getTerm(commitIndex);
            witnessIndex = commitIndex;
            witnessBatch = lastBatch;
        }
    }

    public void writeEntries(long previousIndex, long endIndex) {
        log.writeSpan(storage.beginRecord(shard).writeByte(SPAN_RECORD), previousIndex, endIndex);
        endRecord();
    }

    /** Like {@link #writeEntries}, in records of about {@code maxPartBytes}, of which a replay applies all or none. */
    public void writeEntriesInParts(long previousIndex, long endIndex, int maxPartBytes) {
        if (!log.exceedsByteCount(previousIndex, endIndex, maxPartBytes)) {
            writeEntries(previousIndex, endIndex);
            return;
        }
        for (long index = previousIndex; index < endIndex; ) {
            long partEnd = log.findSpanEnd(index, endIndex, maxPartBytes);
            ByteWriter record = storage.beginRecord(shard).writeByte(SPAN_PART_RECORD);
            log.writeSpan(
                    record.writeBoolean(index == previousIndex).writeBoolean(partEnd == endIndex), index, partEnd);
            endRecord();
            index = partEnd;
        }
    }

    /** Discards the parts whose last one a crash has prevented. */
    public void discardReplayedParts() {
        replayedParts.forEach(OffHeapBlock::release);
        replayedParts.clear();
    }

    /** Writes a span as it arrived in an append message. */
    public void writeSpan(byte[] message, int offset, int length) {
        storage.beginRecord(shard).writeByte(SPAN_RECORD).writeRaw(message, offset, length);
        endRecord();
    }

    public void replayRecord(ByteReader body, long maxHeapBytes) {
        int format = body.readByte();
        switch (format) {
            case HARD_STATE_RECORD -> {
                hardState = HardState.readFrom(body);
                if (hardState.isRemoved()) {
                    log.reset(0, 0);
                }
            }
            case DISK_EPOCHS_RECORD -> DiskEpoch.readEpochs(body).forEach(diskEpochs::putEpoch);
            case PIN_RECORD -> setPinState(PinState.readFrom(body));
            case OUTAGE_RECORD -> outage = Outage.readFrom(body);
            case SPAN_RECORD -> replaySpan(body, maxHeapBytes);
            case SPAN_PART_RECORD -> replayPart(body, maxHeapBytes);
            default -> throw new DecodingException("unknown raft record format=" + format + ", shard=" + shard);
        }
    }

    /** The first part can reset the log, so applying it without the others would lose entries. */
    private void replayPart(ByteReader body, long maxHeapBytes) {
        if (body.readBoolean()) {
            discardReplayedParts();
        }
        boolean isLast = body.readBoolean();
        replayedParts.add(new OffHeapBlock(body.getArray(), body.getPosition(), body.getRemaining()));
        if (isLast) {
            replayedParts.forEach(part -> replaySpan(new ByteReader(part.takeBytes()), maxHeapBytes));
            replayedParts.clear();
        }
    }

    private void replaySpan(ByteReader span, long maxHeapBytes) {
        long previousIndex = span.readVarlong();
        long previousTerm = span.readVarlong();
        // A span that does not connect follows a checkpoint, a snapshot or lost records.
        if (!log.hasPosition(previousTerm, previousIndex)) {
            log.reset(previousTerm, previousIndex);
        }
        log.mergeRuns(previousIndex, span, 0);
        // No entry can be compacted until a leader has committed it again, and all of them may exceed the heap.
        log.evictEntries(maxHeapBytes);
    }

    public void writeRow(AppliedState state) {
        ByteWriter writer = new ByteWriter(64).writeByte(ROW_VERSION);
        writer.writeVarint(state.term()).writeVarint(state.index()).writeVarint(state.deletionIndex());
        state.configuration().writeTo(writer);
        getStore().put(ROW_KEY, writer.toByteArray());
    }

    /** Passes null if the store is empty. */
    public void readRow(Consumer<@Nullable AppliedState> onRead) {
        var range = new KeyRange(ROW_KEY, KeyRange.getSuccessor(ROW_KEY));
        getStore()
                .scan(
                        range,
                        false,
                        1,
                        Integer.MAX_VALUE,
                        rows -> onRead.accept(
                                rows.isEmpty()
                                        ? null
                                        : decodeRow(rows.getFirst().value())));
    }

    private AppliedState decodeRow(byte[] value) {
        var reader = new ByteReader(value);
        int version = reader.readByte();
        if (version < 1 || version > ROW_VERSION) {
            throw new DecodingException("unknown raft row version=" + version + ", shard=" + shard);
        }
        return new AppliedState(
                reader.readVarlong(),
                reader.readVarlong(),
                version == 1 ? 0 : reader.readVarlong(),
                Configuration.readFrom(reader));
    }

    private void endRecord() {
        lastBatch = storage.endRecord();
        syncQueue.recordWrite(lastBatch);
    }
}
