package wold.raft.log;

import java.util.List;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * The durable state of a replica's pinned quorum.
 *
 * @param nodeIds the only quorum that the replica joins, with itself and in ascending order; empty without a pin
 * @param isReleasing whether it attests no more, and waits until no partner does
 */
public record PinState(List<Integer> nodeIds, boolean isReleasing) {
    public static final PinState NONE = createActive(List.of());

    public static PinState createActive(List<Integer> nodeIds) {
        return new PinState(nodeIds, false);
    }

    /** Returns {@code nodeIds} until the release starts. */
    public List<Integer> getActiveIds() {
        return isReleasing ? List.of() : nodeIds;
    }

    public PinState withRelease() {
        return new PinState(nodeIds, true);
    }

    void writeTo(ByteWriter writer) {
        Configuration.writeNodeIds(writer, nodeIds);
        writer.writeBoolean(isReleasing);
    }

    static PinState readFrom(ByteReader body) {
        return new PinState(Configuration.readNodeIds(body), body.readBoolean());
    }
}
