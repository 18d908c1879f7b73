package wold.raft.log;

import wold.raft.membership.Configuration;
import wold.runtime.ByteReader;
import wold.runtime.ByteWriter;

/**
 * What a replica must remember besides its log, even after its removal.
 *
 * @param diskIdentity the disk identity under which the replica is known to be current, or 0
 * @param removalConfiguration the committed configuration with which the replica last discarded its log, or the initial
 *     one. The replica supports no candidate whose log ends before it, as the discarded log would not have.
 */
public record HardState(
        long term, int votedFor, long diskIdentity, boolean isRemoved, Configuration removalConfiguration) {
    public static final int NO_VOTE = 0;
    /** The replica may have voted in this term and forgotten for whom. */
    public static final int UNKNOWN_VOTE = -1;

    public HardState withVote(long newTerm, int newVotedFor) {
        return new HardState(newTerm, newVotedFor, diskIdentity, isRemoved, removalConfiguration);
    }

    public HardState withDiskIdentity(long newDiskIdentity) {
        return new HardState(term, votedFor, newDiskIdentity, isRemoved, removalConfiguration);
    }

    public HardState withRemoval(boolean newIsRemoved, Configuration configuration) {
        return new HardState(term, votedFor, 0, newIsRemoved, configuration);
    }

    public boolean isBeforeRemoval(long lastTerm, long lastIndex) {
        return lastTerm < removalConfiguration.term() || lastIndex < removalConfiguration.index();
    }

    void writeTo(ByteWriter writer) {
        writer.writeVarint(term).writeInt(votedFor).writeLong(diskIdentity).writeBoolean(isRemoved);
        removalConfiguration.writeTo(writer);
    }

    static HardState readFrom(ByteReader body) {
        return new HardState(
                body.readVarlong(), body.readInt(), body.readLong(), body.readBoolean(), Configuration.readFrom(body));
    }
}
