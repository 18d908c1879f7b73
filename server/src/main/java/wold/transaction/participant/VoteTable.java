package wold.transaction.participant;

import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.SweepList;

/** Finds the votes that are not yet dropped by their attempts, which are keys of {@link ShardLeader#marks}. */
public final class VoteTable {
    private VoteTable() {}

    public static int hashAttempt(Position attempt) {
        return ChainedTable.mixBits(attempt.index() ^ (long) attempt.shard() << 20);
    }

    static @Nullable Vote findVote(ShardLeader leader, Position attempt) {
        SweepList<Mark> marks = leader.marks;
        for (boolean found = marks.seekKey(hashAttempt(attempt)); found; found = marks.seekOlderKey()) {
            if (marks.getKeyElement() instanceof Vote vote
                    && vote.attemptIndex == attempt.index()
                    && vote.attemptShard == attempt.shard()
                    && vote.attemptTerm == attempt.term()
                    && !vote.dropped) {
                return vote;
            }
        }
        return null;
    }

    /** The newest mark of {@code leader} must be its vote for {@code attempt}. */
    static void addVote(ShardLeader leader, Position attempt) {
        // ItemMarks ignores a key whose value has no flag.
        leader.marks.addKey(hashAttempt(attempt), 0);
    }

    /** The only way to remove a vote, so that {@link ShardLeader#retainsVotesAfter} knows of every removal. */
    static void dropVote(Vote vote) {
        vote.dropped = true;
        vote.leader.highestDroppedVoteIndex = Math.max(vote.leader.highestDroppedVoteIndex, vote.index);
    }
}
