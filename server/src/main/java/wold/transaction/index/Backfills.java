package wold.transaction.index;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import wold.item.IndexSchema;
import wold.load.LoadControl;
import wold.routing.Router;
import wold.runtime.LoopStorage;
import wold.time.TimerWheel;
import wold.transaction.client.RequestRouter;
import wold.transaction.participant.TailItems;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Result;
import wold.transaction.replica.ShardLeader;

/** Runs the backfills of the shards that one loop leads, a few pages at a time, at the {@link BackfillPace}. */
public final class Backfills {
    private static final int MAX_CONCURRENT_PAGES = 4;
    private static final int CLEANUP_MILLIS = 10_000;
    private static final int RETRY_MILLIS = 200;
    private static final int POLL_MILLIS = 5;

    private record Id(int shard, int indexId) {}

    private final Router router;
    private final TimerWheel timers;
    private final LoadControl loadControl;
    private final RequestRouter requests;
    private final LoopStorage storage;
    private final Map<Id, ShardBackfill> backfillsById = new HashMap<>();
    private final ArrayDeque<ShardBackfill> queue = new ArrayDeque<>();
    private final List<ShardBackfill> running = new ArrayList<>();
    private final BackfillPace pace = new BackfillPace();
    private boolean isPollScheduled;

    public Backfills(
            Router router, TimerWheel timers, LoadControl loadControl, RequestRouter requests, LoopStorage storage) {
        this.router = router;
        this.timers = timers;
        this.loadControl = loadControl;
        this.requests = requests;
        this.storage = storage;
    }

    /** The controller repeats the request, which is how a new leader resumes. */
    void handleRequest(ShardLeader leader, Caller caller, IndexSchema index) {
        if (!leader.isAcceptingWork()) {
            leader.requestRetry(caller, false);
            return;
        }
        leader.requireIndex(index);
        var created = new ShardBackfill(router, pace, requests, leader, index);
        if (created.isCancelled()) {
            leader.sendReply(caller, new Result.Refused(Result.Cause.TABLE_DELETED));
            return;
        }
        var id = new Id(leader.shard, index.getDefinition().id());
        ShardBackfill backfill =
                backfillsById.merge(id, created, (existing, _) -> existing.isCancelled() ? created : existing);
        if (backfill.equals(created)) {
            // Earlier votes may lack the index, so the scan must see their writes.
            TailItems.awaitPendingVotes(
                    leader, index.getTableSchema().getKeySpaceId(), () -> startAfterApply(leader, id, created));
        }
        leader.replyAfterCommit(caller, new Result.Index(backfill.getProgress()));
    }

    private void startAfterApply(ShardLeader leader, Id id, ShardBackfill backfill) {
        long index = leader.getTailPosition().index();
        timers.repeatUntil(RETRY_MILLIS, () -> {
            boolean isDue = !leader.isServing() || leader.isApplied(index);
            if (isDue) {
                enqueueBackfill(backfill);
            }
            return isDue;
        });
        timers.repeatUntil(CLEANUP_MILLIS, () -> {
            boolean isUnused = backfill.isCancelled() || backfill.getProgress().remainingHashCount() == 0;
            if (isUnused) {
                backfillsById.remove(id, backfill);
                startPages();
            }
            return isUnused;
        });
    }

    private void enqueueBackfill(ShardBackfill backfill) {
        running.remove(backfill);
        queue.add(backfill);
        startPages();
    }

    private void startPages() {
        // A store that is replaced never completes its scans.
        running.removeIf(ShardBackfill::isCancelled);
        while (running.size() < MAX_CONCURRENT_PAGES && !queue.isEmpty() && pace.isPageDue(timers.getNowMillis())) {
            ShardBackfill backfill = queue.remove();
            if (backfill.hasWork()) {
                running.add(backfill);
                pace.startPage(timers.getNowMillis(), isLoopDelayed());
                backfill.copyPage(isComplete -> finishPage(backfill, isComplete));
            }
        }
        if (!isPollScheduled && running.size() < MAX_CONCURRENT_PAGES && !queue.isEmpty()) {
            isPollScheduled = true;
            timers.scheduleTask(POLL_MILLIS, () -> {
                isPollScheduled = false;
                startPages();
            });
        }
    }

    private boolean isLoopDelayed() {
        return loadControl.getBackgroundQueue().isYielding()
                || loadControl.isSaturated()
                || storage.isCheckpointUrgent();
    }

    /** An incomplete page keeps its slot during the backoff, so that refusals slow the whole loop's backfill. */
    private void finishPage(ShardBackfill backfill, boolean isComplete) {
        if (isComplete) {
            enqueueBackfill(backfill);
        } else {
            timers.scheduleTask(RETRY_MILLIS, () -> enqueueBackfill(backfill));
        }
    }
}
