package wold.raft.recovery;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wold.codec.ByteReader;
import wold.raft.RaftGroup;
import wold.raft.RaftHost;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.RaftMessage.PinQuery;
import wold.raft.RaftMessage.PinReply;
import wold.raft.RaftSettings;
import wold.raft.log.Configuration;
import wold.raft.log.PinState;

/**
 * Lets a replica recover while other voters are absent. If the remaining voters, its partners, are exactly a quorum and reach none
 * of the others, it pins that quorum, and then joins no other. The partners then attest for it ({@link PinAttestation}), so the
 * absent voters know nothing that its recovery needs. A pin restricts only its own replica.
 *
 * <p>The transitions are unpinned, pinned, releasing, unpinned. The last one needs every partner's reply, or the proof of an election
 * without this replica, so that they no longer all attest for it. A recovery suspends the pin, and keeps it only if every partner
 * attests. A lost partner therefore stops a pinned replica even after the absent voters have returned (journal/pinned-quorums.md).
 *
 * <p>The pin is a quorum at every step of the replacement of an absent voter, so it lasts until the last step has committed.
 */
public final class QuorumPin {
    /** The election timeouts of absence before a pin. In a shorter outage, a change of the partition is likelier than a reboot. */
    private static final int TIMEOUTS_BEFORE_PIN = 6;

    /** The election timeouts from the last {@link #pinForShutdown} in which the process ends. */
    private static final int TIMEOUTS_PER_SHUTDOWN = 2;

    private static final long NO_TIME = -1;

    /** A partner's query, which named {@code nodeIds} as the only voters that it reaches. */
    private record Agreement(List<Integer> nodeIds, boolean isStopping, long arrivalNanos) {}

    private final RaftLoop loop;
    private final RaftGroup group;
    private final PinAttestation attestation;
    private final OutageTimer outageTimer;

    /** Each partner's last valid reply to {@code nonce}. */
    private final Map<Integer, PinReply> repliesByNodeId = new TreeMap<>();

    private final Map<Integer, Agreement> agreementsByNodeId = new TreeMap<>();

    /** The nodes that an {@code AbsenceNotice} has named. */
    private final Set<Integer> noticedIds = new TreeSet<>();

    /** The quorum that the queries with {@code nonce} have named. */
    private List<Integer> queriedIds = List.of();

    private long nonce;
    private long queryNanos;
    private long shutdownStartNanos;
    private long shutdownExpiryNanos;

    /** Whether a partner waits for this replica's agreement, or for it to attest. */
    private boolean isQueryRequested;

    /** Whether a node outside the pin has led or campaigned since it was set. This replica's configuration may not list that node. */
    private boolean hasOutsideRequest;

    /** Whether a learner or an exchanged voter has campaigned since the last leader. It may have a later configuration. */
    private boolean hasOutsideCandidate;

    /** Since when the release has been both needed and possible, or {@code NO_TIME}. */
    private long releaseDelayStartNanos = NO_TIME;

    /** Until this time, a node that the configuration does not list as a voter may lead, although the pin has dropped its messages. */
    private long unlistedLeaderExpiryNanos;

    public QuorumPin(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.nonce = loop.nonce;
        this.attestation = new PinAttestation(group);
        this.outageTimer = new OutageTimer(group);
    }

    public static long getTimeoutNanos(RaftSettings settings) {
        return TIMEOUTS_BEFORE_PIN * settings.electionTimeoutNanos();
    }

    /** Returns the pinned quorum if this replica attests for {@code nodeId}, and otherwise nothing. A recovering one may lack its own commits. */
    public List<Integer> getAttestedPin(int nodeId) {
        return group.isRecovering() ? List.of() : attestation.getAttestedPin(nodeId);
    }

    /** Returns whether the end of the recovery will make this replica attest for every partner, except those that are suspected or have reported no pin. */
    boolean isReadyToAttest() {
        attestation.attestIfCaughtUp();
        return listPartners(getState().getActiveIds()).stream().allMatch(id -> {
            PinReply reply = repliesByNodeId.get(id);
            return !attestation.getAttestedPin(id).isEmpty()
                    || isSuspected(id)
                    || (reply != null && reply.nodeIds().isEmpty());
        });
    }

    /** Returns a partner without which a quorum could serve but for the pin, or {@code NO_NODE}. */
    public int findBlockingPartner() {
        if (!group.storage.isPinned() || !hasReachableVoterOutside(getState().nodeIds())) {
            return NO_NODE;
        }
        return listPartners(getState().nodeIds()).stream()
                .filter(this::isSuspected)
                .findFirst()
                .orElse(NO_NODE);
    }

    /**
     * Pins the quorum after one election timeout of absence, which a pause does not reach, and lets the partners release their
     * own pins. Returns whether to wait for that, or for a partner to attest.
     */
    public boolean pinForShutdown() {
        if (!isStopping()) {
            // The earlier replies do not show that a partner knows of the shutdown.
            invalidateReplies();
            shutdownStartNanos = loop.nowNanos;
        }
        shutdownExpiryNanos = loop.nowNanos + TIMEOUTS_PER_SHUTDOWN * loop.settings.electionTimeoutNanos();
        if (!group.isReady()) {
            return false;
        }
        List<Integer> partnerIds = listPartners(findQuorumToQuery());
        if (partnerIds.stream().anyMatch(this::isSuspected)) {
            return false;
        }
        return getState().isReleasing()
                || !partnerIds.stream().allMatch(this::isReadyForShutdown)
                || (partnerIds.isEmpty() && isNeededByMove());
    }

    /** Returns whether a partner is shutting down. A change of the voters could end the attestation that its next start needs. */
    public boolean hasStoppingPartner() {
        return agreementsByNodeId.values().stream()
                .anyMatch(agreement -> agreement.isStopping()
                        && loop.nowNanos - agreement.arrivalNanos() < loop.settings.electionTimeoutNanos());
    }

    /** Returns whether a recovery has yet to decide on the stored pin. It stays stored, because {@code --trust-disk} can end that recovery. */
    public boolean isSuspended() {
        return group.getRecovery() != null && !group.getRecovery().hasAdoptedTerm();
    }

    public void stopAttesting() {
        attestation.stopAttesting();
        invalidateAttestingReplies();
    }

    /** Must follow each change of the voters. */
    public void observeVoters() {
        attestation.observeVoters();
        invalidateAttestingReplies();
    }

    /** Must precede the handling of a vote or a vote request, other than a pre-vote. */
    public void observeVote(int senderId) {
        attestation.observeVote(senderId);
    }

    public void runMaintenance() {
        if (isSuspended()) {
            if (isStopping() && loop.nowNanos >= queryNanos) {
                sendQueries();
            }
            return;
        }
        updateStoredOutage();
        boolean lacksAgreement = pinIfDue();
        if (!group.storage.isPinned() && !lacksAgreement && !isQueryRequested && !isStopping()) {
            return;
        }
        startReleaseIfDue();
        finishReleaseIfConfirmed();
        if (loop.nowNanos >= queryNanos) {
            sendQueries();
        }
    }

    /** Returns whether to handle a message of {@code type} from a node outside the pin. It does not advance {@code body}. */
    public boolean acceptOutsideMessage(int senderId, int type, ByteReader body) {
        if (readLeaderTerm(type, body) > group.getTerm()) {
            // A partner took part in that election with a node outside the pin, and has stopped attesting.
            replaceState(PinState.NONE);
            loop.reachFaultPoint("raft.afterPinRelease");
            return true;
        }
        boolean isUnlisted = !group.getConfiguration().isVoter(senderId);
        hasOutsideRequest |= type == RaftMessage.APPEND
                || (type == RaftMessage.VOTE_REQUEST
                        && !group.getConfiguration().isMember(senderId));
        hasOutsideCandidate |= type == RaftMessage.VOTE_REQUEST
                && (isUnlisted || group.getConfiguration().exchangedVoters().contains(senderId));
        if (type == RaftMessage.APPEND && isUnlisted) {
            unlistedLeaderExpiryNanos = loop.nowNanos + loop.settings.electionTimeoutNanos();
        }
        return switch (type) {
            case RaftMessage.APPEND,
                    RaftMessage.SNAPSHOT_CHUNK,
                    RaftMessage.VOTE_REQUEST,
                    RaftMessage.VOTE_REPLY,
                    RaftMessage.LOG_TAIL,
                    RaftMessage.TIMEOUT_NOW -> false;
            // The term of a notice would hide the proof of an election without this replica.
            case RaftMessage.ACKNOWLEDGEMENT, RaftMessage.TERM_NOTICE -> !group.isVoterOutsidePin(senderId);
            default -> true;
        };
    }

    public void handleQuery(int senderId, PinQuery query) {
        boolean isRelease = query.nodeIds().isEmpty();
        if (isRelease) {
            attestation.stopAttesting(senderId);
            agreementsByNodeId.remove(senderId);
            invalidateAttestingReplies();
        }
        // A partner that stops can attest no more. One that releases its pin reaches another voter, unless it knows of
        // this shutdown. The release of a suspended pin would only end the attestation that its recovery needs.
        if ((query.isStopping() || (isRelease && !isStopping() && !isSuspended()))
                && getState().getActiveIds().contains(senderId)) {
            replaceState(getState().withRelease());
            sendQueries();
        }
        if (!isRelease) {
            if (!group.isReady() || group.isRecovering()) {
                // The log's position would prove nothing, and a refusal would stop the sender from attesting.
                return;
            }
            handleProposal(senderId, query);
            if (pinIfDue() && !query.isStopping() && !isStopping()) {
                // A reply without a pin would tell a recovering sender that it need not wait to attest for this
                // replica.
                return;
            }
        }
        var reply = new PinReply(
                query.nonce(),
                getState().getActiveIds(),
                !getAttestedPin(senderId).isEmpty(),
                group.getTerm(),
                group.log.getLastTerm(),
                group.log.getLastIndex(),
                // A node without a replica stores no current epoch.
                group.isReady() ? group.diskFence.getOwnEpoch() : PinReply.NO_REPLICA);
        loop.syncQueue.runAfterSync(() -> group.sendMessage(senderId, reply));
    }

    public void handleReply(int senderId, PinReply reply) {
        if (reply.nonce() != nonce
                || !queriedIds.contains(senderId)
                || (reply.diskEpoch() != PinReply.NO_REPLICA
                        && !group.diskFence.acceptSender(senderId, reply.diskEpoch()))) {
            return;
        }
        repliesByNodeId.put(senderId, reply);
        if (getState().isReleasing()) {
            finishReleaseIfConfirmed();
        } else if (canPrepareAttesting()) {
            attestation.handleReply(senderId, reply);
        }
    }

    /** A partner that recovers may discard its pin, so its earlier replies are invalid. */
    public void onTermQuery(int senderId) {
        if (group.isRecovering()) {
            // This replica's answer does not attest, so the end of its recovery must not either.
            attestation.stopAttesting(senderId);
        }
        if (queriedIds.contains(senderId)) {
            invalidateAttestingReplies();
        }
        if (!group.getConfiguration().isVoter(senderId)) {
            sendAbsenceNotices(senderId);
        }
    }

    /** The target of a move continues the measurement of an absence, so that moves do not postpone the pin. */
    public void handleAbsenceNotice(int nodeId, long absenceNanos) {
        if (nodeId != loop.nodeId) {
            loop.getPeer(nodeId).inheritAbsence(absenceNanos);
            noticedIds.add(nodeId);
        }
    }

    /** Keeps an inherited absence until this replica is a voter. Before it has the log, its configuration can lack the absent node. */
    public void monitorNoticedNodes() {
        if (noticedIds.isEmpty()) {
            return;
        }
        noticedIds.forEach(loop::getPeer);
        if (group.isRemoved()
                || (group.isReady()
                        && !group.isRecovering()
                        && group.getConfiguration().isVoter(loop.nodeId))) {
            noticedIds.clear();
        }
    }

    public void discardPin() {
        outageTimer.discardOutage();
        if (group.storage.isPinned()) {
            replaceState(PinState.NONE);
        }
    }

    /** Makes {@code nodeId} stop attesting for this replica. The reply has no valid nonce. */
    void sendRelease(int nodeId) {
        group.sendMessage(nodeId, new PinQuery(nonce - 1, List.of(), false));
    }

    void pinQuorum(List<Integer> nodeIds) {
        replaceState(PinState.createActive(nodeIds));
        if (!nodeIds.contains(group.getLeaderId())) {
            // This cancels the pending acknowledgements, which would otherwise count once a recovery has finished.
            group.follower.resetTermState();
            if (group.getLeaderId() != NO_NODE) {
                group.clearLeader();
            }
        }
        loop.reachFaultPoint("raft.afterPin");
    }

    private void sendAbsenceNotices(int learnerId) {
        for (int nodeId : group.getConfiguration().voters()) {
            if (isSuspected(nodeId)) {
                // After a restart, only the pin shows the duration of the absence.
                long minNanos = group.isOutsidePin(nodeId) && !isStopping() ? getTimeoutNanos(loop.settings) : 0;
                long absenceNanos = Math.max(minNanos, loop.getPeer(nodeId).getAbsenceNanos());
                group.sendMessage(learnerId, new RaftMessage.AbsenceNotice(nodeId, absenceNanos));
            }
        }
    }

    /** Returns a term in which the message proves that a leader was elected, or 0. */
    private static long readLeaderTerm(int type, ByteReader body) {
        ByteReader copy =
                new ByteReader(body.getArray()).wrap(body.getArray(), body.getPosition(), body.getRemaining());
        return switch (type) {
            case RaftMessage.APPEND -> copy.readVarlong();
            case RaftMessage.VOTE_REQUEST -> RaftMessage.Ballot.readFrom(copy).lastTerm();
            default -> 0;
        };
    }

    private void handleProposal(int senderId, PinQuery query) {
        if (hasReachableVoterOutside(query.nodeIds()) && !group.storage.isPinned()) {
            // Only the sender's link has failed. It handles this as a partner's release, whose reply is of no use here.
            sendRelease(senderId);
            return;
        }
        agreementsByNodeId.put(senderId, new Agreement(query.nodeIds(), query.isStopping(), loop.nowNanos));
        if (getAttestedPin(senderId).isEmpty()) {
            isQueryRequested = true;
            queryNanos = 0;
        }
    }

    private boolean isStopping() {
        return loop.nowNanos < shutdownExpiryNanos;
    }

    /** A recovery that its partners have attested for knows the term, so its log is comparable with theirs. */
    private boolean canPrepareAttesting() {
        return group.getRecovery() == null
                || !group.getRecovery().getAttestingIds().isEmpty();
    }

    /** Returns whether a pin is due, but cannot be set yet. */
    private boolean pinIfDue() {
        if (group.storage.isPinned() || !isPinDue()) {
            return false;
        }
        if (group.isRecovering() || !hasEveryAgreement(findMinimalQuorum(0))) {
            return true;
        }
        pinQuorum(findMinimalQuorum(0));
        // The partners attest only after this query.
        sendQueries();
        return false;
    }

    /**
     * Until a configuration has committed, a partner may lack it, and could then form no quorum with its new voter. A learner campaigns
     * whenever a leader is lost. Both delay the release by one election timeout, in which partners that are able to commit do so.
     */
    private void startReleaseIfDue() {
        List<Integer> pinnedIds = getState().getActiveIds();
        hasOutsideCandidate &= group.getLeaderId() == NO_NODE;
        // A partner that is down could not complete the release.
        if (pinnedIds.isEmpty()
                || !(hasOutsideRequest || hasOutsideCandidate || hasReachableVoterOutside(pinnedIds))
                || listPartners(pinnedIds).stream().anyMatch(id -> !loop.placement.isRemoved(id) && isSuspected(id))) {
            releaseDelayStartNanos = NO_TIME;
            return;
        }
        if (releaseDelayStartNanos == NO_TIME) {
            releaseDelayStartNanos = loop.nowNanos;
        }
        if (hasOutsideRequest
                || !attestation.isMinimalQuorum(pinnedIds)
                || (hasReachableVoterOutside(pinnedIds) && group.isConfigurationCommitted())
                || loop.nowNanos - releaseDelayStartNanos >= loop.settings.electionTimeoutNanos()) {
            replaceState(getState().withRelease());
        }
    }

    /** Returns the only quorum that has remained for an election timeout, or nothing. */
    private List<Integer> findQuorumToPin() {
        return loop.maxSuspicionNanos < loop.settings.electionTimeoutNanos() || loop.storage.isLogSpaceLow()
                ? List.of()
                : findMinimalQuorum(loop.settings.electionTimeoutNanos());
    }

    private void updateStoredOutage() {
        List<Integer> storedIds = group.storage.getOutage().remainingIds();
        if (storedIds.isEmpty()) {
            outageTimer.storeOutage(findQuorumToPin());
        } else if (hasReachableVoterOutside(storedIds)) {
            outageTimer.discardOutage();
        }
    }

    private boolean isPinDue() {
        List<Integer> nodeIds = findQuorumToPin();
        return !nodeIds.isEmpty()
                && (isStopping()
                        || outageTimer.hasOldOutage(nodeIds)
                        || startedInPinnedOutage(nodeIds)
                        || !findMinimalQuorum(getTimeoutNanos(loop.settings)).isEmpty());
    }

    /** This loop did not monitor the absent voters before the outage, as after a start or a move, so only a partner's pin shows how long they have been away. */
    private boolean startedInPinnedOutage(List<Integer> nodeIds) {
        return group.getConfiguration().voters().stream()
                        .allMatch(id -> nodeIds.contains(id)
                                || loop.peerStatus.getIncarnation(id) == 0
                                || loop.getPeer(id).isAbsentSinceMonitoringStart())
                && listPartners(nodeIds).stream().anyMatch(id -> {
                    Agreement agreement = agreementsByNodeId.get(id);
                    return getAttestedPin(id).equals(nodeIds) && agreement != null && !agreement.isStopping();
                });
    }

    private boolean hasEveryAgreement(List<Integer> nodeIds) {
        // An agreement may have to wait for the next maintenance.
        long maxAgeNanos =
                loop.settings.heartbeatNanos() + RaftHost.RETRIES_PER_MAINTENANCE * loop.settings.retryNanos();
        return listPartners(nodeIds).stream()
                .map(agreementsByNodeId::get)
                .allMatch(agreement -> agreement != null
                        && agreement.nodeIds().equals(nodeIds)
                        && !agreement.isStopping()
                        && loop.nowNanos - agreement.arrivalNanos() <= maxAgeNanos);
    }

    /** Returns whether the partner does not depend on this process, and attests unless it cannot or need not. */
    private boolean isReadyForShutdown(int partnerId) {
        Agreement agreement = agreementsByNodeId.get(partnerId);
        PinReply reply = repliesByNodeId.get(partnerId);
        if (reply == null || !reply.nodeIds().isEmpty()) {
            return false;
        }
        return reply.isAttesting()
                || group.isRecovering()
                || loop.storage.isLogSpaceLow()
                || (agreement != null && agreement.isStopping());
    }

    /**
     * Returns whether a move needs this replica for its quorum while a voter is absent. It can pin only after that move. A learner
     * waits for a promotion that the leader appended before it learned of the shutdown.
     */
    private boolean isNeededByMove() {
        Configuration configuration = group.getConfiguration();
        int missingWeight = configuration.getQuorumWeight() - sumReachableWeightOutside(List.of(loop.nodeId));
        if (configuration.isVoter(loop.nodeId)) {
            return !configuration.exchangedVoters().isEmpty()
                    && missingWeight > 0
                    && missingWeight <= configuration.getWeight(loop.nodeId);
        }
        return missingWeight >= 0 && loop.nowNanos - shutdownStartNanos < loop.settings.heartbeatNanos();
    }

    private List<Integer> findQuorumToQuery() {
        return group.storage.isPinned() ? getState().nodeIds() : findMinimalQuorum(0);
    }

    /** Returns the unsuspected voters if they are exactly a quorum, and the others have been absent for {@code minAbsenceNanos}. */
    private List<Integer> findMinimalQuorum(long minAbsenceNanos) {
        Configuration configuration = group.getConfiguration();
        if (hasUnlistedLeader() || !configuration.isVoter(loop.nodeId)) {
            return List.of();
        }
        List<Integer> presentIds = configuration.voters().stream()
                .filter(id -> id == loop.nodeId || !loop.getPeer(id).isAbsentFor(minAbsenceNanos))
                .toList();
        // One exchanged voter completes no quorum without the other.
        List<Integer> ignoredIds =
                presentIds.containsAll(configuration.exchangedVoters()) ? List.of() : configuration.exchangedVoters();
        List<Integer> remainingIds =
                presentIds.stream().filter(id -> !ignoredIds.contains(id)).toList();
        return attestation.isMinimalQuorum(remainingIds)
                        && remainingIds.stream().noneMatch(this::isSuspected)
                ? remainingIds
                : List.of();
    }

    /** Such a leader shows that the configuration is outdated, and a pin would abort the catch-up that replaces it. */
    private boolean hasUnlistedLeader() {
        return group.getLeaderId() == NO_NODE
                ? loop.nowNanos < unlistedLeaderExpiryNanos
                : !group.getConfiguration().isVoter(group.getLeaderId());
    }

    /** One exchanged voter does not count beside a minimal quorum, since it can replace none of its members. */
    private boolean hasReachableVoterOutside(List<Integer> nodeIds) {
        return sumReachableWeightOutside(nodeIds) > (attestation.isMinimalQuorum(nodeIds) ? 1 : 0);
    }

    /** A new process suspects no peer at first, so a voter must also have answered. */
    private int sumReachableWeightOutside(List<Integer> nodeIds) {
        Configuration configuration = group.getConfiguration();
        return configuration.voters().stream()
                .filter(id -> !nodeIds.contains(id) && !isSuspected(id) && loop.peerStatus.getIncarnation(id) != 0)
                .mapToInt(configuration::getWeight)
                .sum();
    }

    private void finishReleaseIfConfirmed() {
        if (getState().isReleasing()
                && listPartners(getState().nodeIds()).stream()
                        .allMatch(id -> repliesByNodeId.containsKey(id) || loop.placement.isRemoved(id))) {
            replaceState(PinState.NONE);
            loop.reachFaultPoint("raft.afterPinRelease");
        }
    }

    void sendQueries() {
        boolean isReleasing = getState().isReleasing();
        if (!canPrepareAttesting() && !isReleasing && !isStopping()) {
            return;
        }
        List<Integer> nodeIds = findQuorumToQuery();
        if (!nodeIds.equals(queriedIds)) {
            invalidateReplies();
            queriedIds = nodeIds;
        }
        List<Integer> partnerIds = listPartners(nodeIds);
        // Without a quorum, the next query is due as soon as a partner returns.
        boolean isSettled = !isReleasing
                && !isStopping()
                && !partnerIds.isEmpty()
                && partnerIds.stream().allMatch(this::isSettledWith);
        isQueryRequested = false;
        queryNanos =
                loop.nowNanos + (isSettled ? loop.settings.electionTimeoutNanos() : loop.settings.heartbeatNanos() / 4);
        var query = new PinQuery(nonce, isReleasing ? List.of() : nodeIds, isStopping());
        loop.syncQueue.runAfterSync(() -> partnerIds.forEach(id -> group.sendMessage(id, query)));
    }

    private boolean isSettledWith(int partnerId) {
        PinReply reply = repliesByNodeId.get(partnerId);
        return reply != null
                && reply.isAttesting()
                && (reply.nodeIds().isEmpty()
                        || !attestation.getAttestedPin(partnerId).isEmpty());
    }

    private void replaceState(PinState state) {
        group.storage.writePinState(state);
        hasOutsideRequest = false;
        hasOutsideCandidate = false;
        releaseDelayStartNanos = NO_TIME;
        invalidateReplies();
    }

    /** During a release, the replies are confirmations, and nothing invalidates those. */
    private void invalidateAttestingReplies() {
        if (!getState().isReleasing()) {
            invalidateReplies();
        }
    }

    private void invalidateReplies() {
        nonce++;
        repliesByNodeId.clear();
        attestation.discardReplies();
        queryNanos = 0;
    }

    private PinState getState() {
        return group.storage.getPinState();
    }

    private List<Integer> listPartners(List<Integer> nodeIds) {
        return nodeIds.stream().filter(id -> id != loop.nodeId).toList();
    }

    private boolean isSuspected(int nodeId) {
        return nodeId != loop.nodeId && loop.getPeer(nodeId).isSuspected();
    }
}
