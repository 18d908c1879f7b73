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
 */
public record ShardSplit(
        int parent, int child, long splitHash, List<Integer> initialVoters, Phase phase, long timestamp, int ordinal) {
    /** Bounds the size of the map, and the futile splits of a shard with one large or busy partition. */
    public static final int MAX_SHARD_COUNT = 4096;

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

    public ShardSplit withProgress(Phase newPhase, long newTimestamp) {
        return new ShardSplit(parent, child, splitHash, initialVoters, newPhase, newTimestamp, ordinal);
    }

    public ShardSplit withOrdinal(int newOrdinal) {
        return new ShardSplit(parent, child, splitHash, initialVoters, phase, timestamp, newOrdinal);
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(parent).writeInt((int) splitHash).writeVarint(initialVoters.size());
        initialVoters.forEach(writer::writeVarint);
        writer.writeByte(phase.ordinal()).writeLong(timestamp).writeVarint(ordinal);
    }

    static ShardSplit readFrom(ByteReader reader, int child) {
        return new ShardSplit(
                reader.readVarint(),
                child,
                Integer.toUnsignedLong(reader.readInt()),
                Stream.generate(reader::readVarint).limit(reader.readCount()).toList(),
                reader.readEnum(Phase.values()),
                reader.readLong(),
                reader.readVarint());
    }
}
