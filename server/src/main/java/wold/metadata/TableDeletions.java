package wold.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.IndexDefinition;
import wold.item.RestorePoint;
import wold.item.TableDefinition;

/**
 * The last deletion of each recently deleted table name, from which the next table of that name gets its {@link RestorePoint}.
 *
 * @param count the number of the last deletion
 * @param evictedNumber the number of the last deletion whose tombstone was evicted, or 0
 * @param tombstones oldest first
 * @param predecessors stored from format 5 on, like {@code removedIndexes}
 */
public record TableDeletions(
        int count,
        int evictedNumber,
        List<Tombstone> tombstones,
        TablePredecessors predecessors,
        RemovedIndexes removedIndexes) {

    public static final TableDeletions NONE =
            new TableDeletions(0, 0, List.of(), TablePredecessors.NONE, RemovedIndexes.NONE);

    /** For a map of a release before 0.3.0, which may have deleted a table of any name without a tombstone. */
    static final TableDeletions UNRECORDED =
            new TableDeletions(1, 1, List.of(), TablePredecessors.NONE, RemovedIndexes.NONE);

    static final int MAX_TOMBSTONE_COUNT = 1_024;

    /** Exceeds the deletions that a recovery can lose. */
    private static final int RECOVERY_GAP = 1 << 16;

    /**
     * A deleted table.
     *
     * @param tableUuidHigh the high half of its {@link TableDefinition#computeUuid}
     * @param previousNumber at least the number of the preceding deletion of that name
     */
    public record Tombstone(long nameHash, long tableUuidHigh, int legacyTableId, int number, int previousNumber) {
        boolean isOfTable(@Nullable UUID tableId) {
            return tableId != null && tableId.getMostSignificantBits() == tableUuidHigh;
        }
    }

    /** No client writes a staging table, so it needs no tombstone. */
    public TableDeletions withDeletion(TableDefinition table) {
        if (TableDefinition.isStagingName(table.name())) {
            return this;
        }
        Tombstone previous = findTombstone(table.name());
        List<Tombstone> kept = new ArrayList<>(tombstones);
        kept.remove(previous);
        kept.add(new Tombstone(
                previous.nameHash(),
                table.computeUuid().getMostSignificantBits(),
                table.history().legacyTableId(),
                count + 1,
                previous.number()));
        // Only the names from before an upgrade have a legacy id, so their number is bounded.
        List<Tombstone> evictable = kept.stream()
                .filter(tombstone -> tombstone.legacyTableId() == 0)
                .toList();
        TablePredecessors newPredecessors = predecessors.withTable(table, count + 1);
        RemovedIndexes newRemovedIndexes = removedIndexes.withIndexes(table, table.indexes());
        if (evictable.size() <= MAX_TOMBSTONE_COUNT) {
            return new TableDeletions(count + 1, evictedNumber, List.copyOf(kept), newPredecessors, newRemovedIndexes);
        }
        kept.remove(evictable.getFirst());
        return new TableDeletions(
                count + 1, evictable.getFirst().number(), List.copyOf(kept), newPredecessors, newRemovedIndexes);
    }

    public TableDeletions withoutPredecessorsThrough(int deletionNumber) {
        return new TableDeletions(
                count, evictedNumber, tombstones, predecessors.withoutEntriesThrough(deletionNumber), removedIndexes);
    }

    /** Records the indexes that {@code table} has and {@code changed} lacks. */
    public TableDeletions withRemovedIndexes(TableDefinition table, TableDefinition changed) {
        List<IndexDefinition> removed = table.indexes().stream()
                .filter(index -> changed.findIndex(index.name()) == null)
                .toList();
        return new TableDeletions(
                count, evictedNumber, tombstones, predecessors, removedIndexes.withIndexes(table, removed));
    }

    /** Makes the next deletion follow every ledger record, including those that have the count of a lost map. */
    public TableDeletions withRecoveryGap() {
        return new TableDeletions(count + RECOVERY_GAP, evictedNumber, tombstones, predecessors, removedIndexes);
    }

    /** Returns the {@link wold.item.TableHistory#legacyTableId} for the next table of this name. */
    public int findLegacyTableId(String name) {
        return findTombstone(name).legacyTableId();
    }

    /** The table's items are those of {@code sourceTableId} in the snapshot of {@code epoch}. */
    public RestorePoint createPointForRestoredTable(String name, @Nullable UUID sourceTableId, int epoch) {
        Tombstone last = findTombstone(name);
        return new RestorePoint(last.number(), last.previousNumber(), last.isOfTable(sourceTableId) ? epoch : 0);
    }

    /** A name without a tombstone may have had an evicted one, of an unknown table. */
    private Tombstone findTombstone(String name) {
        long nameHash = TablePredecessors.hashName(name);
        return tombstones.stream()
                .filter(tombstone -> tombstone.nameHash() == nameHash)
                .findFirst()
                .orElse(new Tombstone(nameHash, 0, 0, evictedNumber, evictedNumber));
    }

    void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeList(
                writer.writeVarint(count).writeVarint(evictedNumber),
                tombstones,
                (target, tombstone) -> target.writeLong(tombstone.nameHash())
                        .writeLong(tombstone.tableUuidHigh())
                        .writeVarint(tombstone.legacyTableId())
                        .writeVarint(tombstone.number())
                        .writeVarint(tombstone.previousNumber()));
        predecessors.writeTo(writer);
        removedIndexes.writeTo(writer);
    }

    static TableDeletions readFrom(ByteReader reader, int formatVersion) {
        int count = reader.readVarint();
        int evictedNumber = reader.readVarint();
        skipClusterTime(reader, formatVersion);
        List<Tombstone> tombstones = ClusterMapCodec.readList(reader, source -> {
            var tombstone = new Tombstone(
                    source.readLong(),
                    source.readLong(),
                    source.readVarint(),
                    source.readVarint(),
                    source.readVarint());
            skipClusterTime(source, formatVersion);
            return tombstone;
        });
        return new TableDeletions(
                count,
                evictedNumber,
                tombstones,
                formatVersion < 5 ? TablePredecessors.NONE : TablePredecessors.readFrom(reader),
                formatVersion < 5 ? RemovedIndexes.NONE : RemovedIndexes.readFrom(reader));
    }

    private static void skipClusterTime(ByteReader reader, int formatVersion) {
        if (formatVersion == 3) {
            reader.readVarlong();
        }
    }
}
