package wold.raft.recovery;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.log.Configuration;
import wold.raft.log.DiskEpoch;
import wold.raft.log.HardState;
import wold.runtime.Generations;

/**
 * Returns a replica to its quorums after it may have lost votes and acknowledged entries. It first adopts the highest term
 * of all other members as one in which it has voted. It then catches up with a leader of at least that term, through
 * the last index that this leader had after the query, or wins an election with every voter.
 *
 * <p>The partners of a {@link QuorumPin} that all attest for the replica take the place of all other members. So does a quorum
 * that has confirmed its leader since the query, if the replica gives up the next term too. With that term, the
 * replies of all voters also take the place of absent learners.
 *
 * <p>After its partners have attested for it, a follower finishes only once it can then attest for them too. The shard would otherwise serve
 * while the crash of one of them could still stop it until the absent voters return.
 *
 * <p>The replies prove nothing if half of the voters are incomplete, because those alone may have elected a
 * leader and committed entries. The replica then adopts no term, and so neither votes nor counts in a quorum.
 */
public final class Recovery {
    private static final int RETRIES_PER_QUERY = 6;

    private final RaftLoop loop;
    private final RaftGroup group;
    private final long nonce;
    private final Map<Integer, RaftMessage.TermReply> repliesByNodeId = new TreeMap<>();
    /** The newest configuration known from the log or from any reply. */
    private Configuration configuration;

    private List<Integer> attestingIds = List.of();
    private long highestTerm;
    /** The term of a leader's conclusive reply to this replica as a voter, or 0. */
    private long confirmedTerm;

    private long targetTerm;
    private long targetIndex;
    private long queryNanos;
    /** In {@code attestingTerm}, the recovery waits until this time to attest for its partners. */
    private long attestingDeadlineNanos;

    private long attestingTerm;
    private boolean hasAdoptedTerm;
    private boolean isQuorumLost;
    private boolean isAwaitingBootstrap;
    private boolean isFinishing;

    public Recovery(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.nonce = loop.context.random().nextLong();
        this.configuration = group.storage.getHardState().removalConfiguration();
    }

    public boolean hasAdoptedTerm() {
        return hasAdoptedTerm;
    }

    public List<Integer> getAttestingIds() {
        return attestingIds;
    }

    public boolean isQuorumLost() {
        return isQuorumLost;
    }

    /** Returns whether every member is empty. Only an operator knows whether the shard is new or has lost all disks. */
    public boolean isAwaitingBootstrap() {
        return isAwaitingBootstrap;
    }

    /** Applies an operator's statement that the cluster is new. Has no effect unless {@link #isAwaitingBootstrap}. */
    public void bootstrapShard() {
        if (isAwaitingBootstrap) {
            joinFirstElection();
        }
    }

    /** Returns a member whose term is still missing, preferably a suspected one, or {@code NO_NODE}. */
    public int getAwaitedNodeId() {
        int result = NO_NODE;
        for (int nodeId : configuration.getMembers()) {
            if (isAwaited(nodeId) && (result == NO_NODE || loop.getPeer(nodeId).isSuspected())) {
                result = nodeId;
            }
        }
        return result;
    }

    public void tick() {
        group.requestTicks();
        if (!attestingIds.isEmpty()) {
            finishIfCaughtUp();
        }
        if (loop.nowNanos < queryNanos) {
            return;
        }
        boolean needsOperator = isQuorumLost || isAwaitingBootstrap;
        queryNanos = loop.nowNanos
                + (needsOperator ? loop.settings.heartbeatNanos() : RETRIES_PER_QUERY * loop.settings.retryNanos());
        observeConfiguration(group.getConfiguration());
        if (canSkipLearners()) {
            // A learner that was promoted in a lost entry can be a candidate, but only after two voters' pre-votes.
            highestTerm++;
            adoptTerm();
        }
        for (int nodeId : configuration.getMembers()) {
            boolean blocksSkip = blocksSkip(nodeId);
            if (blocksSkip) {
                group.quorumPin.sendRelease(nodeId);
            }
            if ((needsOperator ? nodeId != loop.nodeId : isAwaited(nodeId) || blocksSkip)
                    && nodeId != group.getLeaderId()) {
                sendQuery(nodeId);
            }
        }
        if (group.getLeaderId() != NO_NODE && (!hasAdoptedTerm || targetTerm != group.getTerm())) {
            sendQuery(group.getLeaderId());
        }
    }

    public void sendQuery(int nodeId) {
        group.sendMessage(nodeId, group.diskFence.createTermQuery(nonce));
    }

    public void handleReply(int senderId, RaftMessage.TermReply reply) {
        if (reply.nonce() != nonce) {
            return;
        }
        if (reply.leaderLastIndex() > 0
                && (reply.term() > targetTerm || (reply.term() == targetTerm && reply.isConclusive()))) {
            targetTerm = reply.term();
            targetIndex = reply.leaderLastIndex();
        }
        if (!hasAdoptedTerm) {
            observeConfiguration(group.getConfiguration());
            observeConfiguration(reply.configuration());
            repliesByNodeId.put(senderId, reply);
            highestTerm = Math.max(highestTerm, reply.term());
            discardOutdatedReplies();
            boolean isVoter = reply.configuration().isVoter(loop.nodeId);
            if (reply.isConclusive() && isVoter) {
                confirmedTerm = Math.max(confirmedTerm, reply.term());
            }
            if ((reply.isConclusive() && !isVoter) || !listAttestingPartners().isEmpty()) {
                adoptTerm();
            } else if (getAwaitedNodeId() == NO_NODE) {
                evaluateReplies();
            } else if (canSkipMembers()) {
                // A candidate needs a quorum's pre-votes in the preceding term, so no vote of this replica was in a
                // later one.
                highestTerm = Math.max(highestTerm, confirmedTerm + 1);
                adoptTerm();
            }
        }
        finishIfCaughtUp();
    }

    public void finishIfCaughtUp() {
        // The current term is at least the adopted one.
        if (isFinishing
                || !hasAdoptedTerm
                || targetIndex == 0
                || targetTerm != group.getTerm()
                || group.follower.getMatchIndex() < targetIndex
                || (!attestingIds.isEmpty() && !group.quorumPin.isReadyToAttest() && canWaitToAttest())) {
            return;
        }
        isFinishing = true;
        writeDiskIdentity();
        loop.syncQueue.runAfterSync(() -> {
            if (equals(group.getRecovery())) {
                loop.reachFaultPoint("raft.afterRecovery");
                group.finishRecovery();
                if (group.isReady() && group.follower.getMatchIndex() > 0) {
                    group.follower.acknowledgeThrough(0);
                }
            }
        });
    }

    /** The record precedes the leader's first entry, so it is durable before that entry is committed. */
    public void finishAsLeader() {
        writeDiskIdentity();
        group.finishRecovery();
        if (!attestingIds.isEmpty()) {
            // A reply from before the election does not let this replica attest.
            group.quorumPin.sendQueries();
        }
    }

    /** The recovery then discards any pin. A quorum includes a partner of each, so those partners do not all attest. */
    private boolean canSkipMembers() {
        return hasConfirmingQuorum()
                && repliesByNodeId.values().stream()
                        .allMatch(reply -> reply.attestedPin().isEmpty());
    }

    /** Returns whether the attestation of {@code nodeId} has not sufficed to adopt a term, and prevents the skip of absent members. */
    private boolean blocksSkip(int nodeId) {
        RaftMessage.TermReply reply = repliesByNodeId.get(nodeId);
        return !hasAdoptedTerm && reply != null && !reply.attestedPin().isEmpty() && hasConfirmingQuorum();
    }

    private boolean hasConfirmingQuorum() {
        return confirmedTerm > 0
                && repliesByNodeId.keySet().stream()
                                .mapToInt(configuration::getWeight)
                                .sum()
                        >= configuration.getQuorumWeight();
    }

    /**
     * Every quorum of a configuration next to these voters includes two of them, of which at most one has lost state. The timeout
     * saves the election if the learner returns soon.
     */
    private boolean canSkipLearners() {
        List<Integer> awaitedIds =
                configuration.getMembers().stream().filter(this::isAwaited).toList();
        long firstTerm = Generations.getFirstTerm(Generations.getGeneration(group.getTerm()));
        return !awaitedIds.isEmpty()
                && configuration.isVoter(loop.nodeId)
                && !group.storage.getHardState().isIncomplete()
                && awaitedIds.stream()
                        .allMatch(id -> !configuration.isVoter(id)
                                && loop.getPeer(id).isAbsentFor(loop.settings.electionTimeoutNanos()))
                && configuration.voters().stream()
                        .filter(id -> id != loop.nodeId)
                        .map(repliesByNodeId::get)
                        .allMatch(reply -> reply != null
                                && !reply.isIncomplete()
                                && reply.term() > firstTerm
                                && reply.configuration().voters().equals(configuration.voters())
                                && reply.configuration().exchangedVoters().equals(configuration.exchangedVoters()))
                && !Generations.isLaterGeneration(highestTerm, group.getTerm());
    }

    private boolean isAwaited(int nodeId) {
        return !hasAdoptedTerm && nodeId != loop.nodeId && !repliesByNodeId.containsKey(nodeId);
    }

    private void observeConfiguration(Configuration observed) {
        if (!hasAdoptedTerm && observed.isNewerThan(configuration)) {
            restartQueries(observed);
        }
    }

    private void restartQueries(Configuration newConfiguration) {
        configuration = newConfiguration;
        repliesByNodeId.clear();
        isAwaitingBootstrap = false;
        isQuorumLost = false;
        queryNanos = loop.nowNanos;
    }

    /** Runs once every other member has replied. */
    private void evaluateReplies() {
        isAwaitingBootstrap = false;
        long newestTerm = Math.max(highestTerm, group.getTerm());
        if (Generations.isLaterGeneration(newestTerm, group.getTerm()) && !group.observeTerm(newestTerm)) {
            return;
        }
        HardState hardState = group.storage.getHardState();
        if (newestTerm == Generations.getFirstTerm(Generations.getGeneration(newestTerm))
                && newestTerm == configuration.term()) {
            // No member has campaigned in this generation, so this replica has acknowledged nothing that it could lack.
            // The first election needs every voter, so all of them take this branch before the first commit.
            isQuorumLost = false;
            isAwaitingBootstrap =
                    configuration.index() == 0 && hardState.isIncomplete() && !loop.placement.isCopy(group.shard);
            if (!isAwaitingBootstrap) {
                joinFirstElection();
            }
            return;
        }
        var incompleteIds = new TreeSet<Integer>();
        if (hardState.isIncomplete()) {
            incompleteIds.add(loop.nodeId);
        }
        for (var entry : repliesByNodeId.entrySet()) {
            RaftMessage.TermReply reply = entry.getValue();
            if (reply.isIncomplete() || Generations.isLaterGeneration(newestTerm, reply.term())) {

                incompleteIds.add(entry.getKey());
            }
        }
        isQuorumLost = configuration.canCommitAlone(incompleteIds, loop.placement::getSite);
        if (!isQuorumLost) {
            adoptTerm();
        } else if (isConfigurationLost()) {
            // Its holder has lost its disk since it replied. The members' own configurations decide, as after a
            // restart.
            restartQueries(hardState.removalConfiguration());
        }
    }

    private boolean isConfigurationLost() {
        return configuration.isNewerThan(group.getConfiguration())
                && configuration.isNewerThan(group.storage.getHardState().removalConfiguration())
                && repliesByNodeId.values().stream()
                        .allMatch(reply -> configuration.isNewerThan(reply.configuration()));
    }

    /** Either the reply is old, or its sender has an old disk and learns that now. It is asked again in both cases. */
    private void discardOutdatedReplies() {
        for (var entry : new TreeMap<>(repliesByNodeId).entrySet()) {
            int nodeId = entry.getKey();
            // That sender would ignore the notice, and its reply makes this replica obsolete.
            boolean isSuperseded = group.log.getLastIndex() > 0
                    && Generations.isLaterGeneration(entry.getValue().term(), group.getTerm());
            if (!isSuperseded
                    && group.storage.getDiskEpoch(nodeId).recovered()
                            > entry.getValue()
                                    .diskEpochs()
                                    .getOrDefault(nodeId, DiskEpoch.NONE)
                                    .recovered()
                    && !entry.getValue().isIncomplete()) {
                repliesByNodeId.remove(nodeId);
                group.diskFence.sendKnownEpoch(nodeId);
            }
        }
    }

    private void joinFirstElection() {
        group.storage.writeHardState(
                group.storage.getHardState().withRemoval(false, configuration).withDiskIdentity(HardState.UNPROVEN));
        adoptTerm();
    }

    /** Returns the pinned quorum whose other members all attest for this replica, or nothing. */
    private List<Integer> findAttestedPin() {
        return repliesByNodeId.values().stream()
                .map(RaftMessage.TermReply::attestedPin)
                .filter(pin -> !pin.isEmpty() && pin.stream().allMatch(id -> id == loop.nodeId || hasAttested(id, pin)))
                .findFirst()
                .orElse(List.of());
    }

    private boolean hasAttested(int nodeId, List<Integer> pin) {
        RaftMessage.TermReply reply = repliesByNodeId.get(nodeId);
        return reply != null
                && reply.attestedPin().equals(pin)
                && Generations.getGeneration(reply.term()) == Generations.getGeneration(group.getTerm());
    }

    /** A replica that is known to have lost entries asks every member, since one may know that a partner has lost some too. */
    private List<Integer> listAttestingPartners() {
        return group.storage.getHardState().isIncomplete()
                ? List.of()
                : findAttestedPin().stream().filter(id -> id != loop.nodeId).toList();
    }

    private void adoptTerm() {
        attestingIds = listAttestingPartners();
        List<Integer> pin = findAttestedPin();
        if (!pin.isEmpty()) {
            group.quorumPin.pinQuorum(pin);
            loop.reachFaultPoint("raft.afterAttestedRecovery");
        } else {
            group.quorumPin.discardPin();
        }
        isAwaitingBootstrap = false;
        hasAdoptedTerm = true;
        isQuorumLost = false;
        group.adoptTerm(highestTerm);
        if (!attestingIds.isEmpty()) {
            group.quorumPin.sendQueries();
        }
        if (group.getLeaderId() == NO_NODE) {
            group.election.scheduleCampaign(NO_NODE);
        }
        loop.reachFaultPoint("raft.afterTermAdoption");
    }

    /** The first call in each term starts the timeout. Only a lost message or an unresponsive partner reaches it. */
    private boolean canWaitToAttest() {
        if (attestingTerm != group.getTerm()) {
            attestingTerm = group.getTerm();
            attestingDeadlineNanos = loop.nowNanos + loop.settings.heartbeatNanos();
        }
        return loop.nowNanos < attestingDeadlineNanos;
    }

    private void writeDiskIdentity() {
        group.diskFence.recordRecovery();
        group.storage.writeDiskIdentity(loop.storage.getDiskIdentity());
    }
}
