package wold.transaction.loop;

import wold.routing.Router;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.transaction.packing.SubmitPacker;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.MessageCodec;

/** Sends a loop's messages to nodes and to the leaders of shards. */
public final class MessageSender {
    private final MessageCodec codec;
    private final SubmitPacker packer;
    private final Router router;
    private final NodeHooks hooks;

    public MessageSender(Outbox outbox, SubmitPacker packer, Router router, NodeHooks hooks) {
        this.packer = packer;
        this.hooks = hooks;
        codec = new MessageCodec(outbox);
        this.router = router;
    }

    /** Sends to the loop that owns {@code address}, a shard or a loop index. A message to no node is lost. */
    public void sendMessage(int nodeId, int address, Message message) {
        if (nodeId != PeerStatus.NO_NODE
                && !(message instanceof Message.Call call && trySendPacked(nodeId, address, call))) {
            codec.sendMessage(nodeId, address, message);
        }
    }

    private boolean trySendPacked(int nodeId, int shard, Message.Call call) {
        return !router.isInOwnSite(nodeId)
                && hooks.isVersion6Active.getAsBoolean()
                && packer.trySendCall(nodeId, shard, call);
    }

    /** Sends to the presumed leader of {@code shard}, and returns that node. */
    public int sendToShard(int shard, Message message) {
        int nodeId = router.getTarget(shard);
        // No shard can refuse a message to the child of a split that the range table lacks.
        if (nodeId == PeerStatus.NO_NODE && shard >= router.getRanges().getGroupCount()) {
            hooks.refreshRanges.run();
        }
        sendMessage(nodeId, shard, message);
        return nodeId;
    }

    /** Tells the sender of {@code message} that this node does not serve {@code shard}. */
    public void redirectMessage(int senderId, int shard, Message.LeaderMessage message, int leaderId) {
        Message notLeader = new Message.NotLeader(shard, leaderId);
        switch (message) {
            case Message.Call call ->
                sendMessage(
                        senderId,
                        call.loopIndex(),
                        new Message.Retry(call.requestId(), call.sendCount(), leaderId, false));
            case Message.CoordinatorMessage fromCoordinator ->
                sendMessage(senderId, fromCoordinator.attempt().shard(), notLeader);
            case Message.ParticipantMessage fromParticipant ->
                sendMessage(senderId, fromParticipant.participantShard(), notLeader);
            case Message.PeerVote vote -> sendMessage(senderId, vote.shard(), notLeader);
            case Message.OrphanRelease release ->
                sendMessage(senderId, release.attempt().shard(), notLeader);
        }
    }
}
