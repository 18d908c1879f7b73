package wold.raft.log;

import java.util.List;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The durable state of a replica's pinned quorum.
 *
 * @param nodeIds the only quorum that the replica joins, with itself and in ascending order; empty without a pin
 * @param vouchedIds the partners for which the replica vouches
 * @param isReleasing whether it vouches no more, and waits until no partner does
 */
public record PinState(List<Integer> nodeIds, List<Integer> vouchedIds, boolean isReleasing) {
    public static final PinState NONE = createActive(List.of());

    public static PinState createActive(List<Integer> nodeIds) {
        return new PinState(nodeIds, List.of(), false);
    }

    /** Returns {@code nodeIds} until the release starts. */
    public List<Integer> getActiveIds() {
        return isReleasing ? List.of() : nodeIds;
    }

    public PinState withVouchedId(int nodeId) {
        return new PinState(
                nodeIds, Stream.concat(vouchedIds.stream(), Stream.of(nodeId)).toList(), false);
    }

    public PinState withRelease() {
        return new PinState(nodeIds, List.of(), true);
    }

    void writeTo(ByteWriter writer) {
        Configuration.writeNodeIds(writer, nodeIds);
        Configuration.writeNodeIds(writer, vouchedIds);
        writer.writeBoolean(isReleasing);
    }

    static PinState readFrom(ByteReader body) {
        return new PinState(Configuration.readNodeIds(body), Configuration.readNodeIds(body), body.readBoolean());
    }
}
