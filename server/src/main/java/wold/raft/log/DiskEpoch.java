package wold.raft.log;

import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;

/**
 * Orders the disks on which one member has held a replica. Each recovery claims a higher upper half, and
 * a replica with a leader increments the lower half, so that copies of its disk become outdated.
 *
 * @param claimed the highest epoch of the member. Only that disk counts in a quorum
 * @param recovered the highest epoch in which it was current. An earlier disk may lack acknowledged entries
 */
public record DiskEpoch(long claimed, long recovered) {
    public static final DiskEpoch NONE = new DiskEpoch(0, 0);

    /** The lower half is random, so two disks that know the same epoch claim different ones. */
    public DiskEpoch claimNext(RandomGenerator random) {
        long count = (claimed >>> Integer.SIZE) + 1;
        return new DiskEpoch(count << Integer.SIZE | random.nextInt(Integer.MAX_VALUE), recovered);
    }

    public boolean exceeds(DiskEpoch other) {
        return claimed > other.claimed || recovered > other.recovered;
    }

    /** Returns whether {@code epoch} belongs to the recovery that produced {@code recovered}. */
    boolean isRenewedBy(DiskEpoch epoch) {
        return epoch.claimed >>> Integer.SIZE == recovered >>> Integer.SIZE;
    }

    DiskEpoch mergeWith(DiskEpoch other) {
        return new DiskEpoch(Math.max(claimed, other.claimed), Math.max(recovered, other.recovered));
    }

    public static void writeEpochs(ByteWriter writer, Map<Integer, DiskEpoch> epochsByNodeId) {
        writer.writeVarint(epochsByNodeId.size());
        epochsByNodeId.forEach((nodeId, epoch) ->
                writer.writeVarint(nodeId).writeVarint(epoch.claimed).writeVarint(epoch.recovered));
    }

    public static Map<Integer, DiskEpoch> readEpochs(ByteReader reader) {
        var epochsByNodeId = new TreeMap<Integer, DiskEpoch>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            epochsByNodeId.put(reader.readVarint(), new DiskEpoch(reader.readVarlong(), reader.readVarlong()));
        }
        return epochsByNodeId;
    }
}
