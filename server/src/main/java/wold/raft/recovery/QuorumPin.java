package wold.raft.recovery;

import static wold.runtime.PeerStatus.NO_NODE;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import wold.raft.RaftGroup;
import wold.raft.RaftLoop;
import wold.raft.RaftMessage;
import wold.raft.RaftMessage.PinQuery;
import wold.raft.RaftMessage.PinReply;
import wold.raft.RaftSettings;
import wold.raft.log.Configuration;
import wold.raft.log.PinState;
import wold.raft.replication.Peer;

/**
 * Lets a replica recover while other voters are absent. If the remaining voters are exactly a quorum, each of these partners
 * pins it, and then joins no other quorum. A replica vouches for a partner once it has the term and the log that the
 * partner had while both were pinned. The absent voters then know nothing that the partner's recovery needs.
 *
 * <p>The transitions are unpinned, pinned, releasing, unpinned. The last one needs every partner's reply, so that none still
 * vouches for this replica. A recovery suspends the pin, and keeps it only if every partner vouches. A lost partner therefore
 * stops the shard even after the absent voters have returned (journal/pinned-quorums.md).
 */
public final class QuorumPin {
    /** The election timeouts of absence before a pin. In a shorter outage, a change of the partition is likelier than a reboot. */
    private static final int TIMEOUTS_BEFORE_PIN = 6;

    private final RaftLoop loop;
    private final RaftGroup group;

    /** Each partner's first valid reply to {@code nonce}. A follower under load might never reach the latest one's position. */
    private final Map<Integer, PinReply> repliesByNodeId = new TreeMap<>();

    /** Not stored, so that no disk from an earlier time vouches for a partner. */
    private final Set<Integer> vouchedIds = new TreeSet<>();

    private long nonce;
    private long queryNanos;

    /** Whether a node outside the pin has led or campaigned since it was set. This replica's configuration may not list that node. */
    private boolean hasOutsideRequest;

    /** Until this time, a node that the configuration does not list as a voter may lead, although the pin has dropped its messages. */
    private long unlistedLeaderExpiryNanos;

    public QuorumPin(RaftGroup group) {
        this.loop = group.loop;
        this.group = group;
        this.nonce = loop.nonce;
    }

    public static long getTimeoutNanos(RaftSettings settings) {
        return TIMEOUTS_BEFORE_PIN * settings.electionTimeoutNanos();
    }

    /** Returns the pinned quorum if this replica vouches for {@code nodeId}, and otherwise nothing. */
    public List<Integer> getVouchedPin(int nodeId) {
        return vouchedIds.contains(nodeId) ? getState().nodeIds() : List.of();
    }

    /** Returns a partner without which a quorum could serve but for the pin, or {@code NO_NODE}. */
    public int findBlockingPartner() {
        if (!group.storage.isPinned() || !hasOtherReachableVoter()) {
            return NO_NODE;
        }
        return listPartners().stream().filter(this::isSuspected).findFirst().orElse(NO_NODE);
    }

    /** Pins the quorum after one election timeout of absence, which a pause does not reach. Returns whether to wait for that, or for a partner to vouch. */
    public boolean pinForShutdown() {
        if (!group.isReady() || group.isRecovering()) {
            return false;
        }
        pinIfMinimal(loop.settings.electionTimeoutNanos());
        if (!group.storage.isPinned()) {
            return !findMinimalQuorum(0).isEmpty();
        }
        return !getState().getActiveIds().isEmpty()
                && listPartners().stream().noneMatch(this::isSuspected)
                && !listPartners().stream().allMatch(this::isVouchedBy);
    }

    /** Returns whether a recovery has yet to decide on the stored pin. It stays stored, because {@code --trust-disk} can end that recovery. */
    public boolean isSuspended() {
        return group.getRecovery() != null && !group.getRecovery().hasAdoptedTerm();
    }

    public void stopVouching() {
        vouchedIds.clear();
        invalidateReplies();
    }

    public void runMaintenance() {
        if (isSuspended()) {
            return;
        }
        if (!group.storage.isPinned()) {
            long timeoutNanos = getTimeoutNanos(loop.settings);
            if (loop.maxSuspicionNanos >= timeoutNanos) {
                pinIfMinimal(timeoutNanos);
            }
            return;
        }
        // A partner that is down may need this replica to vouch, and could not complete the release anyway.
        if (!getState().isReleasing()
                && (hasOutsideRequest || hasOtherReachableVoter())
                && listPartners().stream().allMatch(id -> loop.placement.isRemoved(id) || !isSuspected(id))) {
            replaceState(getState().withRelease());
        }
        finishReleaseIfConfirmed();
        if (loop.nowNanos >= queryNanos && (getState().isReleasing() || !group.isRecovering())) {
            sendQueries();
        }
    }

    /** Returns whether to handle a message of {@code type} from a node outside the pin. */
    public boolean acceptOutsideMessage(int senderId, int type) {
        boolean isUnlisted = !group.getConfiguration().isVoter(senderId);
        hasOutsideRequest |= type == RaftMessage.APPEND || (type == RaftMessage.VOTE_REQUEST && isUnlisted);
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
            case RaftMessage.ACKNOWLEDGEMENT -> !group.isVoterOutsidePin(senderId);
            default -> true;
        };
    }

    public void handleQuery(int senderId, PinQuery query) {
        if (query.nodeIds().isEmpty()) {
            if (getState().getActiveIds().contains(senderId)) {
                replaceState(getState().withRelease());
                sendQueries();
            }
        } else if (!group.isReady() || group.isRecovering()) {
            // The log's position would prove nothing, and a refusal would stop the sender from vouching.
            return;
        } else {
            pinIfMinimal(loop.settings.electionTimeoutNanos());
            if (getVouchedPin(senderId).isEmpty()) {
                queryNanos = 0;
            }
        }
        var reply = new PinReply(
                query.nonce(),
                getState().getActiveIds(),
                !getVouchedPin(senderId).isEmpty(),
                group.getTerm(),
                group.log.getLastTerm(),
                group.log.getLastIndex(),
                // A node without a replica stores no current epoch.
                group.isReady() ? group.diskFence.getOwnEpoch() : PinReply.NO_REPLICA);
        loop.syncQueue.runAfterSync(() -> group.sendMessage(senderId, reply));
    }

    public void handleReply(int senderId, PinReply reply) {
        PinState state = getState();
        if (reply.nonce() != nonce
                || !state.nodeIds().contains(senderId)
                || (reply.diskEpoch() != PinReply.NO_REPLICA
                        && !group.diskFence.acceptSender(senderId, reply.diskEpoch()))) {
            return;
        }
        if (state.isReleasing()) {
            repliesByNodeId.put(senderId, reply);
            finishReleaseIfConfirmed();
        } else if (reply.nodeIds().equals(state.nodeIds())) {
            vouchIfCaughtUp(senderId, reply);
        } else if (vouchedIds.contains(senderId)) {
            // The partner is releasing its pin.
            replaceState(state.withRelease());
        }
    }

    /** A partner that recovers may discard its pin, so its earlier replies are invalid. */
    public void onTermQuery(int senderId) {
        if (getState().getActiveIds().contains(senderId)) {
            invalidateReplies();
        }
    }

    public void discardPin() {
        if (group.storage.isPinned()) {
            replaceState(PinState.NONE);
        }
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

    private void vouchIfCaughtUp(int partnerId, PinReply reply) {
        if (!vouchedIds.contains(partnerId)) {
            if (!hasReached(repliesByNodeId.computeIfAbsent(partnerId, _ -> reply)) && !hasReached(reply)) {
                return;
            }
            vouchedIds.add(partnerId);
        }
        repliesByNodeId.put(partnerId, reply);
    }

    private boolean hasReached(PinReply reply) {
        return group.getTerm() >= reply.term() && group.log.compareEnd(reply.lastTerm(), reply.lastIndex()) >= 0;
    }

    private boolean isVouchedBy(int partnerId) {
        PinReply reply = repliesByNodeId.get(partnerId);
        return reply != null && reply.isVouching();
    }

    private void pinIfMinimal(long minAbsenceNanos) {
        List<Integer> nodeIds = findMinimalQuorum(minAbsenceNanos);
        if (!nodeIds.isEmpty()) {
            pinQuorum(nodeIds);
        }
    }

    /** Returns the unsuspected voters if they are exactly a quorum, and the others have been absent for {@code minAbsenceNanos}. */
    private List<Integer> findMinimalQuorum(long minAbsenceNanos) {
        Configuration configuration = group.getConfiguration();
        if (group.storage.isPinned()
                || group.isRecovering()
                || hasUnlistedLeader()
                || loop.storage.isLogSpaceLow()
                || !configuration.isVoter(loop.nodeId)
                || !configuration.exchangedVoters().isEmpty()) {
            return List.of();
        }
        List<Integer> remainingIds = configuration.voters().stream()
                .filter(id -> id == loop.nodeId || !isAbsent(loop.getPeer(id), minAbsenceNanos))
                .toList();
        return remainingIds.size() == configuration.voters().size() / 2 + 1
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

    private static boolean isAbsent(Peer peer, long minAbsenceNanos) {
        return peer.isSuspected() && peer.getStableNanos() >= minAbsenceNanos;
    }

    /** A new process suspects no peer at first, so the voter must also have answered. */
    private boolean hasOtherReachableVoter() {
        return group.getConfiguration().voters().stream()
                .anyMatch(id -> !getState().nodeIds().contains(id)
                        && !isSuspected(id)
                        && loop.peerStatus.getIncarnation(id) != 0);
    }

    private void finishReleaseIfConfirmed() {
        if (getState().isReleasing()
                && listPartners().stream()
                        .allMatch(id -> repliesByNodeId.containsKey(id) || loop.placement.isRemoved(id))) {
            replaceState(PinState.NONE);
            loop.reachFaultPoint("raft.afterPinRelease");
        }
    }

    private void sendQueries() {
        List<Integer> partnerIds = listPartners();
        boolean isSettled =
                vouchedIds.containsAll(partnerIds) && partnerIds.stream().allMatch(this::isVouchedBy);
        queryNanos =
                loop.nowNanos + (isSettled ? loop.settings.electionTimeoutNanos() : loop.settings.heartbeatNanos() / 4);
        var query = new PinQuery(nonce, getState().getActiveIds());
        loop.syncQueue.runAfterSync(() -> partnerIds.forEach(id -> group.sendMessage(id, query)));
    }

    private void replaceState(PinState state) {
        group.storage.writePinState(state);
        hasOutsideRequest = false;
        stopVouching();
    }

    private void invalidateReplies() {
        nonce++;
        repliesByNodeId.clear();
        queryNanos = 0;
    }

    private PinState getState() {
        return group.storage.getPinState();
    }

    private List<Integer> listPartners() {
        return getState().nodeIds().stream().filter(id -> id != loop.nodeId).toList();
    }

    private boolean isSuspected(int nodeId) {
        return nodeId != loop.nodeId && loop.getPeer(nodeId).isSuspected();
    }
}
