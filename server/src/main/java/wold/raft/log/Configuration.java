package wold.raft.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import wold.raft.ShardPlacement;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

/**
 * The members of a group. It applies from the moment that its entry is appended.
 *
 * @param term the term of its entry; 0 for the initial configuration
 * @param index the index of its entry; 0 for the initial configuration
 * @param voters node ids in ascending order
 * @param learners node ids in ascending order
 * @param exchangedVoters empty, or two voters of which one replaces the other. A quorum is then a majority both without
 *     the first and without the second (joint consensus), so it survives the loss of a site that holds the two.
 * @param placementVersion the {@link ShardPlacement#getVersion} that led to it; 0 for the initial configuration
 */
public record Configuration(
        long term,
        long index,
        List<Integer> voters,
        List<Integer> learners,
        List<Integer> exchangedVoters,
        long placementVersion) {
    public Configuration {
        voters = voters.stream().sorted().toList();
        learners = learners.stream().sorted().toList();
    }

    public Configuration(long term, long index, List<Integer> voters, List<Integer> learners) {
        this(term, index, voters, learners, List.of(), 0);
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

    public static Configuration createInitial(int[] voters) {
        return new Configuration(0, 0, Arrays.stream(voters).boxed().toList(), List.of());
    }

    /** Half weights for the exchanged voters make a majority by weight the joint quorum. */
    public int getWeight(int nodeId) {
        return exchangedVoters.contains(nodeId) ? 1 : isVoter(nodeId) ? 2 : 0;
    }

    public int getQuorumWeight() {
        return (2 * voters.size() - exchangedVoters.size()) / 2 + 1;
    }

    public void writeTo(ByteWriter writer) {
        writer.writeVarint(term).writeVarint(index);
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
        return new Configuration(
                term,
                index,
                readNodeIds(reader),
                readNodeIds(reader),
                readNodeIds(reader),
                index > 0 ? reader.readVarlong() : 0);
    }

    private static void writeNodeIds(ByteWriter writer, List<Integer> nodeIds) {
        writer.writeVarint(nodeIds.size());
        nodeIds.forEach(writer::writeVarint);
    }

    private static List<Integer> readNodeIds(ByteReader reader) {
        var nodeIds = new ArrayList<Integer>();
        for (int remaining = reader.readCount(); remaining > 0; remaining--) {
            nodeIds.add(reader.readVarint());
        }
        return nodeIds;
    }
}
