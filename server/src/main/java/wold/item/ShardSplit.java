package wold.item;

import java.util.List;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The transfer of the hashes from {@code splitHash} on from {@code parent} to the new group {@code child} (docs/contributors/splits.md).
 *
 * @param initialVoters the child's first configuration
 * @param timestamp separates the parent's stream records from the child's; 0 before the publication, and the wall-clock milliseconds of an abandonment
 * @param ordinal the child's, from its publication on
 * @param generation the one in which the child is founded. A recovery can lose a split, whose child id the next split reuses
 * @param sourceShard the shard that sends the rows and ends the split: the parent, unless a recovery has found them only on an earlier ancestor.
 *     It is the child if no leader has them; see {@link #awaitsDonor}
 */
public record ShardSplit(
        int parent,
        int child,
        long splitHash,
        List<Integer> initialVoters,
        Phase phase,
        long timestamp,
        int ordinal,
        int generation,
        int sourceShard) {
    /** Bounds the size of the map, and the futile splits of a shard with one large or busy partition. */
    public static final int MAX_SHARD_COUNT = 4096;

    /** Returns a split in its first phase. */
    public static ShardSplit createCopying(
            int parent, int child, long splitHash, List<Integer> initialVoters, int generation) {
        return new ShardSplit(parent, child, splitHash, initialVoters, Phase.COPYING, 0, 0, generation, parent);
    }

    /** The ordinals are stored. */
    public enum Phase {
        /** The range table gives the child no range. Only this phase can lead to ABANDONED. */
        COPYING,
        /** All voters of the child have been current, and the parent may give up the range. */
        COPIED,
        /** The parent has given up the range, and keeps its rows. */
        PUBLISHED,
        /** The child needs nothing more from the parent. */
        FINISHED,
        /** The parent keeps the range. The child's replicas are deleted, and its id is never used again. */
        ABANDONED
    }

    public boolean isPublished() {
        return phase == Phase.PUBLISHED || phase == Phase.FINISHED;
    }

    public boolean isUnfinished() {
        return phase != Phase.FINISHED && phase != Phase.ABANDONED;
    }

    /** Returns whether a recovery copies the child's rows from a replica that does not lead. The child then ends the split itself. */
    public boolean awaitsDonor() {
        return phase == Phase.PUBLISHED && sourceShard == child;
    }

    public ShardSplit withProgress(Phase newPhase, long newTimestamp) {
        return new ShardSplit(
                parent, child, splitHash, initialVoters, newPhase, newTimestamp, ordinal, generation, sourceShard);
    }

    public ShardSplit withOrdinal(int newOrdinal) {
        return new ShardSplit(
                parent, child, splitHash, initialVoters, phase, timestamp, newOrdinal, generation, sourceShard);
    }

    public ShardSplit withSourceShard(int shard) {
        return new ShardSplit(parent, child, splitHash, initialVoters, phase, timestamp, ordinal, generation, shard);
    }

    /** Omits the child's id. */
    public void writeTo(ByteWriter writer) {
        writer.writeVarint(parent).writeInt((int) splitHash).writeVarint(initialVoters.size());
        initialVoters.forEach(writer::writeVarint);
        writer.writeByte(phase.ordinal()).writeLong(timestamp).writeVarint(ordinal);
        writer.writeVarint(generation).writeVarint(sourceShard);
    }

    public static ShardSplit readFrom(ByteReader reader, int child, int formatVersion) {
        int parent = reader.readVarint();
        return new ShardSplit(
                parent,
                child,
                Integer.toUnsignedLong(reader.readInt()),
                Stream.generate(reader::readVarint).limit(reader.readCount()).toList(),
                reader.readEnum(Phase.values()),
                reader.readLong(),
                reader.readVarint(),
                formatVersion >= 5 ? reader.readVarint() : 0,
                formatVersion >= 5 ? reader.readVarint() : parent);
    }
}
