package wold.raft.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.ShardPlacement;

/**
 * The members of a group. It applies from the moment that its entry is appended.
 *
 * @param term the term of its entry; the {@link ShardPlacement#getInitialTerm} for the initial configuration
 * @param index the index of its entry; 0 for the initial configuration
 * @param voters node ids in ascending order
 * @param learners node ids in ascending order
 * @param exchangedVoters empty, or two voters of which one replaces the other. A quorum is then a majority both without
 *     the first and without the second (joint consensus), so it survives the loss of a site that holds the two.
 * @param placementVersion the {@link ShardPlacement#getVersion} that led to it; 0 for the initial configuration
 * @param diskEpochs what its leader knew, by node id, so that a new member refuses replaced disks too
 */
public record Configuration(
        long term,
        long index,
        List<Integer> voters,
        List<Integer> learners,
        List<Integer> exchangedVoters,
        long placementVersion,
        Map<Integer, DiskEpoch> diskEpochs) {
    public Configuration {
        voters = voters.stream().sorted().toList();
        learners = learners.stream().sorted().toList();
    }

    public Configuration(long term, long index, List<Integer> voters, List<Integer> learners) {
        this(term, index, voters, learners, List.of(), 0, Map.of());
    }

    public boolean isVoter(int nodeId) {
        return voters.contains(nodeId);
    }

    public boolean isMember(int nodeId) {
        return isVoter(nodeId) || learners.contains(nodeId);
    }

    /** Returns the voters, then the learners. */
    public List<Integer> getMembers() {
        return Stream.concat(voters.stream(), learners.stream()).toList();
    }

    /** Orders configurations as Raft orders logs: by term, then by index. */
    public boolean isNewerThan(Configuration other) {
        return isAfter(other.term, other.index);
    }

    public boolean isAfter(long otherTerm, long otherIndex) {
        return term != otherTerm ? term > otherTerm : index > otherIndex;
    }

    public static Configuration createInitial(long term, int[] voters) {
        return new Configuration(term, 0, Arrays.stream(voters).boxed().toList(), List.of());
    }

    /** Half weights for the exchanged voters make a majority by weight the joint quorum. */
    public int getWeight(int nodeId) {
        return exchangedVoters.contains(nodeId) ? 1 : isVoter(nodeId) ? 2 : 0;
    }

    public int getQuorumWeight() {
        return (2 * voters.size() - exchangedVoters.size()) / 2 + 1;
    }

    /** Returns whether {@code nodeIds} are a quorum that needs each of them, and includes no exchanged voter. */
    public boolean isMinimalQuorum(List<Integer> nodeIds) {
        return nodeIds.stream().allMatch(id -> getWeight(id) == 2) && nodeIds.size() == (getQuorumWeight() + 1) / 2;
    }

    /**
     * Returns whether {@code nodeIds} can have committed entries that no other member has seen. Half of the weight
     * suffices: it is a majority of a next configuration without one voter, unless one site would hold that majority.
     *
     * @param getSite returns a negative number for a node of an unknown site
     */
    public boolean canCommitAlone(Set<Integer> nodeIds, IntUnaryOperator getSite) {
        int weight = nodeIds.stream().mapToInt(this::getWeight).sum();
        int[] sites = nodeIds.stream()
                .filter(this::isVoter)
                .mapToInt(getSite::applyAsInt)
                .distinct()
                .toArray();
        boolean isOneSite = sites.length == 1 && sites[0] >= 0;
        return weight >= getQuorumWeight() - (isOneSite ? 0 : 1);
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(term).writeVarint(index);
        if (!diskEpochs.isEmpty()) {
            // An empty list in place of the voters announces the epochs, which data formats 1 and 2 lack.
            writeNodeIds(writer, List.of());
            DiskEpoch.writeEpochs(writer, diskEpochs);
        }
        writeNodeIds(writer, voters);
        writeNodeIds(writer, learners);
        writeNodeIds(writer, exchangedVoters);
        if (index > 0) {
            writer.writeVarint(placementVersion);
        }
    }

    public static Configuration readFrom(ByteReader reader) {
        long term = reader.readVarlong();
        long index = reader.readVarlong();
        List<Integer> voters = readNodeIds(reader);
        Map<Integer, DiskEpoch> diskEpochs = Map.of();
        if (voters.isEmpty()) {
            diskEpochs = DiskEpoch.readEpochs(reader);
            voters = readNodeIds(reader);
        }
        return new Configuration(
                term,
                index,
                voters,
                readNodeIds(reader),
                readNodeIds(reader),
                index > 0 ? reader.readVarlong() : 0,
                diskEpochs);
    }

    public static void writeNodeIds(ByteWriter writer, List<Integer> nodeIds) {
        writer.writeVarint(nodeIds.size());
        nodeIds.forEach(writer::writeVarint);
    }

    public static List<Integer> readNodeIds(ByteReader reader) {
        var nodeIds = new ArrayList<Integer>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            nodeIds.add(reader.readVarint());
        }
        return nodeIds;
    }
}
