package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.replica.ShardLeader;

/**
 * A client can have an outcome, and its next write can arrive, before Resolve has cleared the marks. That write overlaps
 * no transaction, so it is evaluated after the Resolve. No safety rule depends on this.
 */
final class ResolutionWaits {
    private final LoopServices services;
    private final TailItems items;

    ResolutionWaits(LoopServices services, TailItems items) {
        this.services = services;
        this.items = items;
    }

    /** Returns false if the conflicts of {@code operations} are to be reported. Otherwise it runs {@code retry} later. */
    boolean awaitResolution(ShardLeader leader, List<Operation> operations, Runnable retry) {
        Vote vote = findAwaitedVote(leader, operations);
        if (vote == null) {
            return false;
        }
        int requestBytes = PayloadSizes.getOperationBytes(operations);
        if (services.admission.checkVoteMemory(services.memory.getWriteBudget(requestBytes)) != null) {
            return false;
        }
        if (vote.waitingWriters == null) {
            vote.waitingWriters = new ArrayList<>();
            vote.addReader(() -> services.context.executor().execute(() -> resumeWriters(vote)));
            services.timers.scheduleTask(services.settings.markWaitMillis() / 2, () -> resumeWriters(vote));
        }
        services.memory.reserveWrite(requestBytes);
        vote.waitingWriters.add(() -> {
            services.memory.releaseWrite(requestBytes);
            retry.run();
        });
        return true;
    }

    private static void resumeWriters(Vote vote) {
        List<Runnable> writers = vote.waitingWriters;
        vote.waitingWriters = null;
        vote.hasWriterWaitEnded = true;
        if (writers != null) {
            writers.forEach(Runnable::run);
        }
    }

    /** Returns null if any conflict is with a running attempt, or on an item for which other writers have retry slots. */
    private @Nullable Vote findAwaitedVote(ShardLeader leader, List<Operation> operations) {
        Vote awaitedVote = null;
        for (Operation operation : operations) {
            if (items.findConflictingMark(leader, operation) instanceof Vote vote) {
                Contention hotItem = services.contention.findHotItem(operation.key());
                if (!isResolveExpected(vote) || (hotItem != null && services.contention.hasRetrySlots(hotItem))) {
                    return null;
                }
                awaitedVote = vote;
            }
        }
        return awaitedVote;
    }

    /** After a notice, the next write and the acknowledgement that makes the vote durable can arrive in either order. */
    private boolean isResolveExpected(Vote vote) {
        long ageMillis = (services.markClock.getNanos() - vote.createdNanos) / 1_000_000;
        return vote.isPending()
                && services.router.hasOneLeaderSite()
                && !vote.hasWriterWaitEnded
                && ageMillis < services.settings.resendMillis()
                && (vote.leader.isCommitted(vote.index)
                        || (vote.usesNotice && 2 * ageMillis >= services.contention.computeHoldMillis()));
    }
}
