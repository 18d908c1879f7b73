package wold.transaction.read;

import wold.transaction.client.RequestRouter;
import wold.transaction.loop.LoopServices;
import wold.transaction.participant.CollectedReads;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;

/** What the readers of one loop share. */
record ReadContext(LoopServices services, TailItems items, RequestRouter requests, ReadMemoryQueue memoryQueue) {
    ReadReservation createReservation(ShardLeader leader, Caller caller, Request.Selection selection) {
        return new ReadReservation(services, memoryQueue, selection, result -> leader.sendReply(caller, result));
    }

    CollectedReads getCollectedReads(ShardLeader leader) {
        if (leader.collectedReads == null) {
            leader.collectedReads = new CollectedReads(services);
        }
        return leader.collectedReads;
    }

    ItemVersions.PendingWrite createPendingWrite(ShardLeader leader, byte[] key, Vote vote) {
        return new ItemVersions.PendingWrite(vote.getAttempt(), vote.getId(), items.getPendingValue(leader, key));
    }
}
