package wold.raft.election;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.RaftMessage.Ballot;
import wold.raft.log.Configuration;
import wold.raft.log.HardState;
import wold.raft.log.RaftLog;
import wold.raft.recovery.Recovery;
import wold.raft.replication.Progress;

/**
 * Campaigns and votes. Voters that have lost the leader start a pre-vote in preference order. A candidate keeps
 * collecting the votes of its term while it runs the pre-vote for the next, so slow disks cannot prevent a result.
 */
public final class Election {
    /** Voters notice a failure at slightly different times, so the first repeats of a request come quickly. */
    private static final int QUICK_REQUEST_COUNT = 12;

    private static final int SLOW_RETRY_FACTOR = 8;
    private static final int MAX_BACKOFF_EXPONENT = 3;

    /** The candidate's vote, a voter's vote and the leader's first entry, plus slack. */
    private static final int SYNCS_PER_ELECTION = 4;
    /** The stagger intervals by which a voter that is not slow precedes a slow one. */
    private static final int LOW_PRIORITY_STAGGER_COUNT = 2;

    /**
     * After a restart of all nodes, a new JVM leaves the first election to its preferred voters for this many heartbeat
     * intervals. Their starts differ by seconds, and cold leaders are slow to move (journal/restart.md).
     */
    private static final int START_SKEW_HEARTBEATS = 5;

    private final RaftLoop loop;
    private final RaftGroup group;
    private @Nullable Map<Integer, Ballot> preVotes;
    private @Nullable Map<Integer, Ballot> votes;
    private long campaignNanos;
    private long lowPriorityUntilNanos;
    private long requestNanos;
    private long nextLogTailNanos;

    private int requestCount;
    private int leaderlessTermCount;
    private boolean hasYielded;
    private int yieldTargetId;
    private long yieldExpiryNanos;

    public Election(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
    }

    public boolean isCampaigning() {
        return preVotes != null || votes != null;
    }

    public void cancelCampaign() {
        preVotes = null;
        votes = null;
        hasYielded = false;
        lowPriorityUntilNanos = 0;
        nextLogTailNanos = 0;
    }

    public void onLeaderFound() {
        cancelCampaign();
        leaderlessTermCount = 0;
    }

    public void onTermChanged() {
        cancelCampaign();
        long timeoutNanos = getStaggerNanos() << Math.min(leaderlessTermCount++, MAX_BACKOFF_EXPONENT);
        campaignNanos = loop.nowNanos + timeoutNanos + loop.context.random().nextLong(timeoutNanos);
        group.requestTicks();
    }

    /**
     * Waits one stagger interval for each live voter that is preferred, other than {@code lostLeaderId}. A slow replica
     * then campaigns with low priority at first. A longer wait would only delay the election if all voters are slow.
     */
    public void scheduleCampaign(int lostLeaderId) {
        int precedingCount = 0;
        for (int nodeId : group.getConfiguration().voters()) {
            if (nodeId != loop.nodeId
                    && nodeId != lostLeaderId
                    && isPreferred(nodeId)
                    && !loop.getPeer(nodeId).isSuspected()) {
                precedingCount++;
            }
        }
        campaignNanos = loop.nowNanos + precedingCount * getStaggerNanos();
        if (lostLeaderId == NO_NODE
                && loop.isWarmingUp
                && group.getConfiguration().voters().stream().anyMatch(this::isPreferred)) {
            campaignNanos += Math.max(0, START_SKEW_HEARTBEATS * loop.settings.heartbeatNanos() - loop.nowNanos);
        }
        // Every loop is slow while it starts, so its lag does not cancel a first election.
        boolean isSlow = lostLeaderId != NO_NODE && loop.delay.isSlowCandidate();
        lowPriorityUntilNanos = isSlow ? campaignNanos + LOW_PRIORITY_STAGGER_COUNT * getStaggerNanos() : 0;
        group.requestTicks();
    }

    public void tick() {
        group.requestTicks();
        if (!canCampaign()) {
            return;
        }
        if (preVotes == null && loop.nowNanos >= campaignNanos && group.storage.isSynced()) {
            startPreVote();
        } else if (isCampaigning() && loop.nowNanos >= requestNanos) {
            sendRequests();
        }
    }

    /** Waits for a repeated order until the entries are acknowledged, so that the old leader can still report their commit. */
    public void handleTimeoutNow(RaftMessage.TimeoutNow order) {
        if (order.term() == group.getTerm()
                && group.follower.getMatchIndex() >= order.lastIndex()
                && group.storage.isSynced()
                && canCampaign()) {
            loop.delay.recordReceivedLeader(loop.nowNanos);
            startElection();
        }
    }

    public void handleVoteRequest(int candidateId, Ballot request) {
        if (!group.diskFence.acceptSender(candidateId, request.diskEpoch())) {
            return;
        }
        if (request.isPreVote() && candidateId == group.getLeaderId() && request.term() >= group.getTerm()) {
            group.clearLeader();
        }
        if (request.isPreVote() && group.getLeader() != null) {
            group.answerFormerMember(candidateId);
            Progress member = group.getLeader().findMember(candidateId);
            if (member != null) {
                member.sendHeartbeat();
            }
        }
        if (group.getRecovery() != null && !canVote()) {
            // An old disk may name only members that are gone. The candidate's answer has the current ones.
            group.getRecovery().sendQuery(candidateId);
        }
        if (!canVote() || (request.isPreVote() && group.getLeaderId() != NO_NODE)) {
            return;
        }
        if (!group.observeTerm(request.term())) {
            group.sendMessage(candidateId, new RaftMessage.TermNotice(group.getTerm()));
            return;
        }
        if (request.isPreVote() && (isVoteInProgress() || (request.isLowPriority() && !loop.delay.isSlowCandidate()))) {
            return;
        }
        int order = group.log.compareEnd(request.lastTerm(), request.lastIndex());
        boolean isEligible =
                order <= 0 && !group.storage.getHardState().isBeforeRemoval(request.lastTerm(), request.lastIndex());
        if (isEligible && request.isPreVote()) {
            if (wouldSplitPinnedVote(candidateId, order < 0)) {
                return;
            }
            group.sendMessage(candidateId, new RaftMessage.VoteReply(createBallot(true, request.nonce())));
            yieldToCandidate(candidateId, order < 0);
        } else if (isEligible) {
            grantVote(candidateId, request);
        } else if (request.isPreVote() && order > 0 && canSendLogTail(candidateId, request)) {
            sendLogTail(candidateId, request);
            yieldToCandidate(candidateId, false);
        } else if (request.isPreVote() && order > 0 && votes == null && canCampaign()) {
            // The candidate has lost the leader and its log is behind, so its request amounts to a granted pre-vote.
            if (preVotes == null) {
                startPreVote();
            }
            countBallot(candidateId, request);
        }
    }

    /** Both logs are prefixes of the log of this term's leader, so the tail equals a delayed append of that leader. */
    public void handleLogTail(int voterId, RaftMessage.LogTail tail) {
        var span = new ByteReader(tail.span());
        long previousIndex = span.readVarlong();
        if (preVotes != null
                && tail.ballot().term() == group.getTerm()
                && tail.ballot().nonce() == loop.nonce
                && group.diskFence.acceptSender(voterId, tail.ballot().diskEpoch())
                && group.log.hasPosition(span.readVarlong(), previousIndex)) {
            long oldLastIndex = group.log.getLastIndex();
            // Replay resets the log to a span that starts before the checkpoint, so a span must reach the log's end.
            if (group.log.mergeRuns(previousIndex, span, group.getCommitIndex()) > oldLastIndex) {
                group.storage.writeSpan(tail.span(), 0, tail.span().length);
            }
            countBallot(voterId, tail.ballot());
        }
    }

    /** A voter that was silent may have been restored from a memory snapshot, with a vote that it has since forgotten. */
    public void handleVoteReply(int voterId, Ballot reply) {
        if (reply.term() == group.getTerm()
                && reply.nonce() == loop.nonce
                && (reply.isPreVote() || !loop.rollbackDetector.isAwaitingEcho(voterId))
                && group.diskFence.acceptSender(voterId, reply.diskEpoch())) {
            countBallot(voterId, reply);
        }
    }

    /**
     * A granted pre-vote ends the term. On a slow node it would overtake a vote that waits for its sync, or answer a
     * request that was queued before the sender learned of this candidate, so that no term would elect a leader.
     */
    private boolean isVoteInProgress() {
        return !group.storage.isSynced() || (votes != null && loop.nowNanos < campaignNanos);
    }

    /**
     * A failed leader's last entries often reach only some voters. If they decided the elections, the leaders would be
     * split between two sites until transfers had gathered them (journal/failover.md).
     */
    private boolean canSendLogTail(int candidateId, Ballot request) {
        RaftLog log = group.log;
        return isPreferred(candidateId)
                && (!hasYielded || loop.nowNanos < campaignNanos)
                && !group.isRecovering()
                && !request.isRecovering()
                && request.lastTerm() == group.getTerm()
                && log.hasPosition(group.getTerm(), request.lastIndex())
                && group.getConfigurationIndex() <= request.lastIndex()
                && !log.exceedsByteCount(request.lastIndex(), log.getLastIndex(), loop.settings.maxAppendBytes());
    }

    /** A request is repeated several times per round trip, and a tail for each copy would delay the votes behind them. */
    private void sendLogTail(int candidateId, Ballot request) {
        if (loop.nowNanos >= nextLogTailNanos) {
            nextLogTailNanos = loop.nowNanos + loop.getPeer(candidateId).getReplyTimeoutNanos() * 3 / 4;
            var span = new ByteWriter(0);
            group.log.writeSpan(span, request.lastIndex(), group.log.getLastIndex());
            group.sendMessage(
                    candidateId, new RaftMessage.LogTail(createBallot(true, request.nonce()), span.toByteArray()));
        }
    }

    private void yieldToCandidate(int candidateId, boolean isCandidateAhead) {
        // Yielding avoids a split vote. It happens once per term, because the candidate may be unable to win.
        if (!hasYielded && (preVotes == null || isLowPriority() || isCandidateAhead || isPreferred(candidateId))) {
            hasYielded = true;
            yieldTargetId = candidateId;
            yieldExpiryNanos = loop.nowNanos + getStaggerNanos();
            preVotes = null;
            campaignNanos = Math.max(campaignNanos, loop.nowNanos + getStaggerNanos());
        }
    }

    /**
     * A pinned quorum elects only with all of its votes. When a partner returns, all others wait for its pre-vote, so it briefly
     * supports only one candidate, which can be itself.
     */
    private boolean wouldSplitPinnedVote(int candidateId, boolean isCandidateAhead) {
        if (!group.storage.isPinned()) {
            return false;
        }
        return hasYielded
                ? candidateId != yieldTargetId && loop.nowNanos < yieldExpiryNanos
                : preVotes != null
                        && requestCount < QUICK_REQUEST_COUNT
                        && !isCandidateAhead
                        && !isPreferred(candidateId);
    }

    private void grantVote(int candidateId, Ballot request) {
        group.quorumPin.observeVote(candidateId);
        HardState hardState = group.storage.getHardState();
        if (hardState.votedFor() == HardState.NO_VOTE) {
            group.storage.writeHardState(hardState.withVote(group.getTerm(), candidateId));
            preVotes = null;
            campaignNanos = Math.max(campaignNanos, loop.nowNanos + getStaggerNanos());
        } else if (hardState.votedFor() != candidateId) {
            return;
        }
        var reply = new RaftMessage.VoteReply(createBallot(false, request.nonce()));
        Recovery recovery = group.getRecovery();
        runAfterVoteSync(() -> {
            loop.reachFaultPoint("raft.beforeVoteReply");
            // A recovery that has started during the sync invalidates the ballot.
            if (group.getRecovery() == null || group.getRecovery().equals(recovery)) {
                group.sendMessage(candidateId, reply);
            }
        });
    }

    private void startPreVote() {
        preVotes = new TreeMap<>(Map.of(loop.nodeId, createBallot(true, loop.nonce)));
        requestCount = 0;
        sendRequests();
    }

    private void startElection() {
        long term = group.getTerm() + 1;
        loop.electionCount++;
        group.enterTerm(term, loop.nodeId);
        runAfterVoteSync(() -> {
            if (group.getTerm() == term
                    && group.getLeaderId() == NO_NODE
                    && group.isReady()
                    && canVote()
                    && group.storage.getHardState().votedFor() == loop.nodeId) {
                loop.reachFaultPoint("raft.beforeVoteRequest");
                votes = new TreeMap<>(Map.of(loop.nodeId, createBallot(false, loop.nonce)));
                requestCount = 0;
                sendRequests();
            }
        });
    }

    /** Extends the timeout by the duration of this sync and of the syncs that the election still needs on other nodes. */
    private void runAfterVoteSync(Runnable action) {
        long startNanos = loop.nowNanos;
        long term = group.getTerm();
        boolean isWritePending = !group.storage.isSynced();
        loop.syncQueue.runAfterSync(() -> {
            if (isWritePending && group.getTerm() == term) {
                campaignNanos += Math.min(
                        SYNCS_PER_ELECTION * (loop.nowNanos - startNanos), loop.settings.electionTimeoutNanos());
            }
            action.run();
        });
    }

    private void sendRequests() {
        boolean isQuick = preVotes != null && requestCount++ < QUICK_REQUEST_COUNT;
        requestNanos = loop.nowNanos + loop.settings.retryNanos() * (isQuick ? 1 : SLOW_RETRY_FACTOR);
        for (int nodeId : group.getConfiguration().voters()) {
            if (votes != null && !votes.containsKey(nodeId)) {
                group.sendMessage(nodeId, new RaftMessage.VoteRequest(createBallot(false, loop.nonce)));
            }
            if (preVotes != null && !preVotes.containsKey(nodeId)) {
                group.sendMessage(nodeId, new RaftMessage.VoteRequest(createBallot(true, loop.nonce)));
            }
        }
    }

    private void countBallot(int voterId, Ballot ballot) {
        Map<Integer, Ballot> ballots = ballot.isPreVote() ? preVotes : votes;
        if (ballots == null) {
            return;
        }
        ballots.put(voterId, ballot);
        if (!ballot.isPreVote()) {
            group.quorumPin.observeVote(voterId);
        }
        if (hasWon(ballots) && ballot.isPreVote()) {
            startElection();
        } else if (hasWon(ballots)) {
            group.transitionToLeader(ballots);
        } else if (ballot.isIncomplete() && hasIncompleteQuorum(ballots)) {
            // These voters are asked again, since one of them may return with its own disk.
            ballots.entrySet()
                    .removeIf(entry ->
                            entry.getKey() != loop.nodeId && entry.getValue().isIncomplete());
        }
    }

    /** A recovering replica may have lost committed entries, so its vote counts only if every voter agrees, or all that attest for it. */
    private boolean hasWon(Map<Integer, Ballot> ballots) {
        Configuration configuration = group.getConfiguration();
        int regularWeight = 0;
        for (int nodeId : configuration.voters()) {
            regularWeight += isRegularVote(ballots, nodeId) ? configuration.getWeight(nodeId) : 0;
        }
        return (ballots.keySet().containsAll(configuration.voters()) && !hasIncompleteQuorum(ballots))
                || (isRegularVote(ballots, loop.nodeId) && regularWeight >= configuration.getQuorumWeight());
    }

    /** The partners that have attested for a recovering voter hold every entry that it may have lost. */
    private static boolean isRegularVote(Map<Integer, Ballot> ballots, int nodeId) {
        Ballot ballot = ballots.get(nodeId);
        if (ballot == null || !ballot.isRecovering()) {
            return ballot != null;
        }
        return !ballot.attestingIds().isEmpty()
                && ballot.attestingIds().stream()
                        .map(ballots::get)
                        .allMatch(other -> other != null && !other.isRecovering());
    }

    /** A voter's recovery has checked this only for the newest configuration, and this candidate's may be older. */
    private boolean hasIncompleteQuorum(Map<Integer, Ballot> ballots) {
        Set<Integer> incompleteIds = ballots.entrySet().stream()
                .filter(entry -> entry.getValue().isIncomplete())
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        return group.getConfiguration().canCommitAlone(incompleteIds, loop.placement::getSite);
    }

    private Ballot createBallot(boolean isPreVote, long nonce) {
        return new Ballot(
                isPreVote,
                group.getTerm(),
                nonce,
                group.isRecovering(),
                group.storage.getHardState().isIncomplete(),
                isLowPriority(),
                group.log.getLastTerm(),
                group.log.getLastIndex(),
                group.diskFence.getOwnEpoch(),
                group.getRecovery() == null ? List.of() : group.getRecovery().getAttestingIds());
    }

    private boolean isLowPriority() {
        return loop.nowNanos < lowPriorityUntilNanos;
    }

    private boolean canVote() {
        return group.getRecovery() == null || group.getRecovery().hasAdoptedTerm();
    }

    private boolean canCampaign() {
        return canVote()
                && !loop.isShuttingDown
                && !loop.isDiskStalled
                && !group.storage.getHardState().isBeforeRemoval(group.log.getLastTerm(), group.log.getLastIndex());
    }

    /** Returns whether the voter {@code nodeId} should campaign before this replica. */
    private boolean isPreferred(int nodeId) {
        int rank = loop.placement.getLeaderRank(group.shard, nodeId);
        int ownRank = loop.placement.getLeaderRank(group.shard, loop.nodeId);
        return !group.getConfiguration().isVoter(loop.nodeId)
                || rank < ownRank
                || (rank == ownRank && nodeId < loop.nodeId);
    }

    /** Returns the time in which another voter's campaign would have reached this replica. */
    private long getStaggerNanos() {
        long staggerNanos = loop.settings.retryNanos();
        for (int nodeId : group.getConfiguration().voters()) {
            if (nodeId != loop.nodeId) {
                staggerNanos = Math.max(staggerNanos, loop.getPeer(nodeId).getReplyTimeoutNanos());
            }
        }
        return staggerNanos;
    }
}
