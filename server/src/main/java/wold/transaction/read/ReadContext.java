package wold.transaction.read;

import java.util.function.LongSupplier;
import java.util.function.Supplier;
import wold.load.AdmissionPolicy;
import wold.load.LoadControl;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.time.TimerWheel;
import wold.transaction.client.RequestRouter;
import wold.transaction.participant.CollectedReads;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.Vote;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.ItemVersions;
import wold.transaction.protocol.Request;
import wold.transaction.replica.ShardLeader;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** What the readers of one loop share. */
public record ReadContext(
        LoopContext loop,
        Router router,
        TimerWheel timers,
        LoadControl loadControl,
        AdmissionPolicy policy,
        RequestMemory memory,
        Supplier<TransactionSettings> settings,
        LongSupplier clusterTime,
        TailItems items,
        RequestRouter requests,
        ReadMemoryQueue memoryQueue) {
    ReadReservation createReservation(ShardLeader leader, Caller caller, Request.Selection selection) {
        return new ReadReservation(
                timers, memory, settings, memoryQueue, selection, result -> leader.sendReply(caller, result));
    }

    CollectedReads getCollectedReads(ShardLeader leader) {
        if (leader.collectedReads == null) {
            leader.collectedReads = new CollectedReads(timers, settings, clusterTime);
        }
        return leader.collectedReads;
    }

    ItemVersions.PendingWrite createPendingWrite(ShardLeader leader, byte[] key, Vote vote) {
        return new ItemVersions.PendingWrite(vote.getAttempt(), vote.getId(), items.getPendingValue(leader, key));
    }
}
