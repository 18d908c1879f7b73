package wold.transaction.participant;

import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Position;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.ChainedTable;

/** The votes of a loop's leaders that are not yet dropped, by attempt. */
@SuppressWarnings("ReferenceEquality")
final class VoteTable {
    private final ChainedTable<Vote> votes = new ChainedTable<>();

    @Nullable
    Vote findVote(ShardLeader leader, Position attempt) {
        Vote vote = votes.getChain(Vote.computeHash(leader, attempt));
        while (vote != null
                && !(vote.attemptIndex == attempt.index()
                        && vote.attemptShard == attempt.shard()
                        && vote.attemptTerm == attempt.term()
                        && vote.leader == leader)) {
            vote = vote.next;
        }
        return vote;
    }

    void addVote(Vote vote) {
        votes.addEntry(vote);
    }

    /** The only way to remove a vote, so that {@link ShardLeader#retainsVotesAfter} knows of every removal. */
    void dropVote(Vote vote) {
        vote.dropped = true;
        votes.removeEntry(vote);
        vote.leader.highestDroppedVoteIndex = Math.max(vote.leader.highestDroppedVoteIndex, vote.index);
    }

    void queuePrefetch(ShardLeader leader, Position attempt) {
        votes.queuePrefetch(Vote.computeHash(leader, attempt));
    }

    long prefetchQueued() {
        return votes.prefetchQueued();
    }
}
