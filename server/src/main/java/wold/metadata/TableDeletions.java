package wold.metadata;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.item.Digest;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.time.ClusterClock;

/**
 * The last deletion of each recently deleted table name, from which the next table of that name gets its {@link RestorePoint}.
 *
 * @param count the number of the last deletion
 * @param evictedNumber the number of the last deletion whose tombstone was evicted, or 0
 * @param evictedMillis a cluster time that follows each deletion without a tombstone, if {@code evictedNumber} is positive
 * @param tombstones oldest first
 */
public record TableDeletions(int count, int evictedNumber, long evictedMillis, List<Tombstone> tombstones) {
    /**
     * The ten minutes in which a client may resend a write, ten for which that request's signature can be valid, and two
     * that cover the drift of monotonic clocks and the rest of a ledger record's lifetime.
     */
    public static final Duration RESEND_WINDOW = Duration.ofMinutes(22);

    /** The {@code evictedMillis} of an upgraded cluster until its controller has recorded a time. */
    private static final long UNKNOWN_MILLIS = Long.MAX_VALUE;

    static final TableDeletions NONE = new TableDeletions(0, 0, 0, List.of());

    /** For a map of a release before 0.3.0, which may have deleted a table of any name without a tombstone. */
    static final TableDeletions UNRECORDED = new TableDeletions(1, 1, UNKNOWN_MILLIS, List.of());

    static final int MAX_TOMBSTONE_COUNT = 1_024;

    /** Separates the ids from names' hashes from the ids of tables. */
    private static final int MIN_HASH_ID = 1 << 30;

    /** Exceeds the deletions that a recovery can lose. */
    private static final int RECOVERY_GAP = 1 << 16;

    /**
     * A deleted table.
     *
     * @param tableUuidHigh the high half of its {@link TableDefinition#computeUuid}
     * @param previousNumber at least the number of the preceding deletion of that name
     */
    public record Tombstone(
            long nameHash,
            long tableUuidHigh,
            int originalTableId,
            int number,
            int previousNumber,
            long clusterMillis) {
        Tombstone withMaxTime(long maxMillis) {
            return new Tombstone(
                    nameHash,
                    tableUuidHigh,
                    originalTableId,
                    number,
                    previousNumber,
                    Math.min(clusterMillis, maxMillis));
        }

        boolean isOfTable(@Nullable UUID tableId) {
            return tableId != null && tableId.getMostSignificantBits() == tableUuidHigh;
        }
    }

    /** No client writes a staging table, so it needs no tombstone. */
    public TableDeletions withDeletion(TableDefinition table, long clusterMillis) {
        if (TableDefinition.isStagingName(table.name())) {
            return this;
        }
        Tombstone previous = findTombstone(table.name());
        List<Tombstone> kept = new ArrayList<>(tombstones);
        kept.remove(previous);
        kept.add(new Tombstone(
                previous.nameHash(),
                table.computeUuid().getMostSignificantBits(),
                table.getOriginalId(),
                count + 1,
                previous.number(),
                clusterMillis));
        if (kept.size() <= MAX_TOMBSTONE_COUNT) {
            return new TableDeletions(count + 1, evictedNumber, evictedMillis, List.copyOf(kept));
        }
        Tombstone evicted = kept.removeFirst();
        return new TableDeletions(
                count + 1, evicted.number(), Math.max(evictedMillis, evicted.clusterMillis()), List.copyOf(kept));
    }

    public boolean lacksUpgradeTime() {
        return evictedMillis == UNKNOWN_MILLIS;
    }

    /** Records that an earlier release's deletions precede {@code clusterMillis}, unless a time is recorded. */
    public TableDeletions withUpgradeTime(long clusterMillis) {
        return lacksUpgradeTime() ? new TableDeletions(count, evictedNumber, clusterMillis, tombstones) : this;
    }

    /** Returns whether clients may still resend writes to a deleted table that has no tombstone. */
    public boolean mayLackRecentDeletion(long clusterMillis) {
        return lacksUpgradeTime()
                || (evictedNumber > 0
                        && ClusterClock.getElapsedMillis(evictedMillis, clusterMillis) < RESEND_WINDOW.toMillis());
    }

    /**
     * Returns whether a table that is restored as {@code name} may have plain writes whose resends it cannot find in the ledger.
     * Only a backup of the last deleted table of that name is known to have the original id in its tombstone.
     */
    public boolean mayLackOriginalId(String name, @Nullable UUID sourceTableId, long clusterMillis) {
        return mayLackRecentDeletion(clusterMillis) && !findTombstone(name).isOfTable(sourceTableId);
    }

    /**
     * Makes the next deletion follow every ledger record, including those that have the count of a lost map. Cluster time
     * continues from {@code clusterMillis}, which can precede the recorded times.
     */
    public TableDeletions withRecoveryGap(long clusterMillis) {
        return new TableDeletions(
                count + RECOVERY_GAP,
                evictedNumber,
                Math.min(evictedMillis, clusterMillis),
                tombstones.stream()
                        .map(tombstone -> tombstone.withMaxTime(clusterMillis))
                        .toList());
    }

    public RestorePoint createPointForNewTable(String name, Collection<TableDefinition> tables) {
        return new RestorePoint(selectOriginalId(findTombstone(name), tables), 0, 0, 0);
    }

    /** The table's items are those of {@code sourceTableId} in the snapshot of {@code epoch}. */
    public RestorePoint createPointForRestoredTable(
            String name, @Nullable UUID sourceTableId, int epoch, Collection<TableDefinition> tables) {
        Tombstone last = findTombstone(name);
        return new RestorePoint(
                selectOriginalId(last, tables),
                last.number(),
                last.previousNumber(),
                last.isOfTable(sourceTableId) ? epoch : 0);
    }

    /**
     * A name without a tombstone gets its id from its hash, and so gets the same one after an eviction. Returns 0, for the
     * table's own id, if another name has that id.
     */
    private int selectOriginalId(Tombstone last, Collection<TableDefinition> tables) {
        if (last.originalTableId() != 0) {
            return last.originalTableId();
        }
        int hashId = (int) (last.nameHash() & (MIN_HASH_ID - 1)) | MIN_HASH_ID;
        boolean isUsed = tables.stream().anyMatch(table -> table.getOriginalId() == hashId)
                || tombstones.stream().anyMatch(tombstone -> tombstone.originalTableId() == hashId);
        return isUsed ? 0 : hashId;
    }

    /** A name without a tombstone may have had an evicted one, of an unknown table. */
    private Tombstone findTombstone(String name) {
        byte[] encodedName = name.getBytes(StandardCharsets.UTF_8);
        long nameHash = Digest.compute(encodedName, 0, encodedName.length).high();
        return tombstones.stream()
                .filter(tombstone -> tombstone.nameHash() == nameHash)
                .findFirst()
                .orElse(new Tombstone(nameHash, 0, 0, evictedNumber, evictedNumber, evictedMillis));
    }

    void writeTo(ByteWriter writer) {
        ClusterMapCodec.writeList(
                writer.writeVarint(count).writeVarint(evictedNumber).writeVarint(evictedMillis),
                tombstones,
                (target, tombstone) -> target.writeLong(tombstone.nameHash())
                        .writeLong(tombstone.tableUuidHigh())
                        .writeVarint(tombstone.originalTableId())
                        .writeVarint(tombstone.number())
                        .writeVarint(tombstone.previousNumber())
                        .writeVarint(tombstone.clusterMillis()));
    }

    static TableDeletions readFrom(ByteReader reader) {
        return new TableDeletions(
                reader.readVarint(),
                reader.readVarint(),
                reader.readVarlong(),
                ClusterMapCodec.readList(
                        reader,
                        source -> new Tombstone(
                                source.readLong(),
                                source.readLong(),
                                source.readVarint(),
                                source.readVarint(),
                                source.readVarint(),
                                source.readVarlong())));
    }
}
