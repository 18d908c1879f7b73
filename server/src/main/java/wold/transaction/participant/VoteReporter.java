package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Message;
import wold.transaction.replica.ShardLeader;

/**
 * Reports votes to their coordinators. A vote is cold in the CPU cache when it becomes durable, so those of one loop
 * iteration are read together, before the iteration's messages leave.
 */
public final class VoteReporter {
    private final LoopServices services;
    private final List<ShardLeader> dueLeaders = new ArrayList<>();

    public VoteReporter(LoopServices services) {
        this.services = services;
    }

    void sendReport(Vote vote, boolean durable) {
        services.sender.sendMessage(
                vote.coordinatorId,
                vote.attemptShard,
                new Message.VoteReport(
                        vote.getAttempt(),
                        vote.getId(),
                        durable,
                        vote.reasons,
                        vote.slotDelayMillis,
                        vote.hotItem != null,
                        vote.leader.getEpoch(vote.index)));
    }

    /** {@code vote} must be its leader's newest. */
    void reportWhenDurable(Vote vote) {
        ShardLeader leader = vote.leader;
        if (leader.lastTentativeVote == null) {
            leader.firstTentativeVote = vote;
            leader.firstTentativeIndex = vote.index;
        } else {
            leader.lastTentativeVote.nextTentative = vote;
            leader.lastTentativeVote.nextTentativeIndex = vote.index;
        }
        leader.lastTentativeVote = vote;
    }

    public void onProgress(ShardLeader leader) {
        if (leader.isCommitted(leader.firstTentativeIndex)) {
            dueLeaders.add(leader);
        }
    }

    /** Returns whether any report was due. */
    public boolean sendDueReports() {
        if (dueLeaders.isEmpty()) {
            return false;
        }
        long sum = 0;
        for (int index = 0; index < dueLeaders.size(); index++) {
            Vote vote = dueLeaders.get(index).firstTentativeVote;
            sum += vote == null ? 0 : vote.prefetchFields();
        }
        services.prefetchSum += sum;
        for (int index = 0; index < dueLeaders.size(); index++) {
            reportDurableVotes(dueLeaders.get(index));
        }
        dueLeaders.clear();
        return true;
    }

    private void reportDurableVotes(ShardLeader leader) {
        while (leader.isServing()
                && leader.firstTentativeVote != null
                && leader.isCommitted(leader.firstTentativeIndex)) {
            Vote vote = leader.firstTentativeVote;
            leader.firstTentativeVote = vote.nextTentative;
            leader.firstTentativeIndex = vote.nextTentativeIndex;
            if (vote.nextTentative == null) {
                leader.lastTentativeVote = null;
            }
            // A vote in the old generation would otherwise keep its successors alive through young collections.
            vote.nextTentative = null;
            services.reachFaultPoint("participant.afterVoteCommitted");
            sendReport(vote, true);
        }
    }
}
