package wold.transaction.coordinator;

import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.PeerStatus;
import wold.time.TimerWheel;
import wold.transaction.loop.MessageSender;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;

/** A coordinator's knowledge of one participant of an attempt. */
final class Part {
    /** After the first Prepare, it moves backwards only from PREPARED to WITHHELD. */
    enum State {
        /** Its Prepare waits for the tentative vote of an earlier participant with a hot item. */
        WITHHELD,
        /** It has reported no vote to this leader. */
        PREPARED,
        TENTATIVE,
        /** In recovery: Query is answered, which makes the absence of a vote durable too. */
        DURABLE,
        /** It has acknowledged the Finalize of a commit. */
        FINALIZED
    }

    final int shard;

    long voteTerm;
    /** 0 while there is no vote. */
    long voteIndex;
    /** The snapshot epoch that was reported with the vote. */
    int epoch;
    /** That of the vote, or the commit timestamp if an earlier leader appended the Decision. */
    long timestamp;
    /** That of the vote. If an earlier leader appended the Decision, the first part has the sum. */
    int recordCount;
    /** Empty for a yes vote. */
    List<Reason> reasons = List.of();

    List<Integer> writeUnits = List.of();
    State state = State.PREPARED;
    /** The {@code tailPosition} of its latest DelegationRequest. */
    @Nullable
    Position requestPosition;

    /** The number of final Prepares that it has found stale. */
    byte staleCount;

    /** Whether its DelegationRequest was declined. */
    boolean delegationDeclined;
    /** Whether it marks hot items, and so votes after the earlier such participants and reports its tentative vote. */
    boolean hot;
    /** The size of its items that the coordinator has accepted; see {@link Message.Prepare}. */
    int allowedBytes;
    /** {@link #allowedBytes} without a margin for growth. */
    int reportedBytes;

    int lastTargetId = PeerStatus.NO_NODE;
    long lastSendMillis;

    Part(int shard) {
        this.shard = shard;
    }

    boolean isDurable() {
        return state == State.DURABLE || state == State.FINALIZED;
    }

    long prefetchFields() {
        return voteTerm + shard + reasons.size();
    }

    @Nullable
    Position getVoteId() {
        return voteIndex == 0 ? null : new Position(shard, voteTerm, voteIndex);
    }

    /** Records where and when {@code message} was sent, for the {@link wold.transaction.loop.ResendPolicy}. */
    void sendMessage(MessageSender sender, TimerWheel timers, Message message) {
        lastTargetId = sender.sendToShard(shard, message);
        lastSendMillis = timers.getNowMillis();
    }

    void setVoteId(@Nullable Position voteId) {
        voteTerm = voteId == null ? 0 : voteId.term();
        voteIndex = voteId == null ? 0 : voteId.index();
    }
}
