package wold.transaction.client;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.load.AdmissionPolicy;
import wold.load.Refusal;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.runtime.PeerStatus;
import wold.time.TimerWheel;
import wold.trace.SpanRecorder;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.NodeHooks;
import wold.transaction.loop.ResendPolicy;
import wold.transaction.loop.Watermarks;
import wold.transaction.protocol.Caller;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.PayloadSizes;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.protocol.Request;
import wold.transaction.protocol.Result;
import wold.transaction.support.ChainedTable;
import wold.transaction.support.TransactionSettings;

/** One loop's outstanding requests: sends each to its shard's leader, and again until it is answered or too late. */
public final class RequestRouter {
    /** The {@code startNanos} of a request that begins with its routing. */
    static final long NO_START = Long.MIN_VALUE;

    private static final int FIRST_CHECK_MILLIS = 90;
    private static final int CHECK_MILLIS = 40;
    private static final int RETRY_DELAY_MILLIS = 45;
    private static final int IMMEDIATE_REDIRECT_COUNT = 2;
    /** At this rate a loop iterates at least once per period, so polling is as prompt as a Watch and its answer. */
    private static final int MIN_NOTICES_PER_BUSY_TICK = 4;

    /** The share of the request timeout by which a scan may exceed it. The sum is below the 5 s for which a drain waits. */
    private static final int SCAN_GRACE_PERCENT = 125;

    private static final int MAX_TICK_MILLIS = 25;
    private static final int BLOCK_ID_BITS = 4;

    /** It is its own timer task. Ids are consecutive, so the table is walked in order. */
    private final class PendingRequest extends ChainedTable.Entry<PendingRequest> implements Runnable {
        final long id;
        int shard;

        @Nullable
        Request request;

        final long deadlineMillis;
        final long clusterMillis;
        final LongSupplier mapVersion;
        /** Null once the request is answered. */
        @Nullable
        BiConsumer<Result, @Nullable Position> callback;

        /** Null unless it is a transaction. */
        @Nullable
        RequestTrace trace;

        int timerId;
        int sendCount;
        int targetId = PeerStatus.NO_NODE;
        long sendNanos;
        /** Whether the last transmission has had no answer. */
        boolean outstanding;
        /** Whether a transmission before the last one may have been appended. */
        boolean mayHaveStarted;
        /** The transmissions that may have been appended, less those that a leader's write queue has refused. */
        int unrefusedCount;
        /** Whether a shard has refused it as WRONG_SHARD, after which each transmission looks up its owner. */
        boolean wasMisrouted;
        /** Whether it was sent to more than one shard. */
        boolean wasRerouted;
        /** Whether a leader has reported an attempt without an outcome for the token. */
        boolean hasUndecidedAttempt;

        @Nullable
        Result noticeResult;

        /** The positions of its notice for which a Watch is unanswered. */
        List<Position> uncommittedPositions = List.of();
        /** Whether the notice has further positions, which only the poller confirms. */
        boolean awaitsPoller;

        PendingRequest(
                long id,
                int shard,
                Request request,
                long deadlineMillis,
                long clusterMillis,
                LongSupplier mapVersion,
                BiConsumer<Result, @Nullable Position> callback) {
            super((int) id);
            this.id = id;
            this.shard = shard;
            this.request = request;
            this.deadlineMillis = deadlineMillis;
            this.clusterMillis = clusterMillis;
            this.mapVersion = mapVersion;
            this.callback = callback;
        }

        @Override
        public void run() {
            checkRequest(this);
        }
    }

    private final LoopContext context;
    private final TimerWheel timers;
    private final AdmissionPolicy policy;
    private final Watermarks watermarks;
    private final MessageSender sender;
    private final Supplier<TransactionSettings> settings;
    private final NodeHooks hooks;
    private final LongSupplier clusterTime;
    private final Router router;
    private final SpanRecorder spans;
    private final LeaderContacts contacts;
    private final ChainedTable<PendingRequest> requestsById = new ChainedTable<>();
    private final NoticePoller poller;
    /** Starts at random, so that a reply meant for an earlier process of this node matches nothing. */
    private long nextRequestId;

    /** Follows the median, so that a pause does not move it. */
    private double roundTripMillis;

    /** The blocks of consecutive ids that this iteration has read, modulo 64. */
    private long prefetchedBlockBits;

    private long noticeTickMillis;
    private int noticeCount;
    private int previousNoticeCount;

    /** Keeps the compiler from removing the prefetching reads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    public RequestRouter(
            LoopContext context,
            Router router,
            TimerWheel timers,
            AdmissionPolicy policy,
            Watermarks watermarks,
            MessageSender sender,
            Supplier<TransactionSettings> settings,
            NodeHooks hooks,
            LongSupplier clusterTime,
            SpanRecorder spans) {
        this.spans = spans;
        this.context = context;
        this.timers = timers;
        this.policy = policy;
        this.watermarks = watermarks;
        this.sender = sender;
        this.settings = settings;
        this.hooks = hooks;
        this.clusterTime = clusterTime;
        this.router = router;
        poller = new NoticePoller(this, watermarks, timers);
        contacts = new LeaderContacts(router);
        nextRequestId = context.random().nextLong();
    }

    public int getRoundTripMillis() {
        return (int) Math.round(roundTripMillis);
    }

    public void sendRequest(int shard, Request request, Consumer<Result> callback) {
        startRequest(shard, request, (result, _) -> callback.accept(result));
    }

    /** Like {@link #sendRequest}; the reply to a first pass also has the position at which it was evaluated. */
    public void startRequest(int shard, Request request, BiConsumer<Result, @Nullable Position> callback) {
        startRequest(shard, request, Caller.NO_MAP_VERSION, callback);
    }

    /** Starts a request on behalf of a caller with {@code mapVersion}. */
    public void startRequest(
            int shard, Request request, long mapVersion, BiConsumer<Result, @Nullable Position> callback) {
        startRequest(shard, request, clusterTime.getAsLong(), NO_START, () -> mapVersion, callback);
    }

    /** {@code arrivalMillis} is the cluster time from which a leader counts the request's age. */
    void startRequest(
            int shard,
            Request request,
            long arrivalMillis,
            long startNanos,
            LongSupplier mapVersion,
            BiConsumer<Result, @Nullable Position> callback) {
        RequestTrace trace = request instanceof Request.Submit submit
                ? new RequestTrace(
                        submit, startNanos == NO_START ? context.clock().getNanos() : startNanos)
                : null;
        Result refusal = findRefusal(shard, request);
        if (refusal != null) {
            if (trace != null) {
                trace.recordResult(
                        spans, router, nextRequestId++, refusal, context.clock().getNanos());
            }
            context.executor().execute(() -> callback.accept(refusal, null));
            return;
        }
        var pending = new PendingRequest(
                nextRequestId++,
                shard,
                request,
                timers.getNowMillis() + settings.get().requestTimeoutMillis(),
                arrivalMillis,
                mapVersion,
                callback);
        pending.trace = trace;
        requestsById.addEntry(pending);
        transmitRequest(pending);
        pending.timerId = timers.scheduleTask(FIRST_CHECK_MILLIS, pending);
    }

    public void handleReply(int senderId, long requestId, Result result, @Nullable Position position) {
        PendingRequest pending = findRequest(requestId);
        if (pending == null) {
            return;
        }
        if (result instanceof Result.Refused refused && refused.cause() == Result.Cause.WRONG_SHARD) {
            handleWrongShard(pending, refused);
            return;
        }
        contacts.recordAnswer(pending.shard, senderId, timers.getNowMillis());
        if (result instanceof Result.Refused refused
                && refused.cause() == Result.Cause.OLD_MAP
                && !(pending.request instanceof Request.Collect)) {
            // The next check resends it, with a newer map if that has arrived and still authorizes it.
            pending.outstanding = false;
            return;
        }
        // The queue refuses a transmission before its start, and each transmission arrives at most once.
        if (result instanceof Result.Refused refused && refused.refusal() == Refusal.WRITE_QUEUE) {
            pending.mayHaveStarted &= --pending.unrefusedCount > 0;
            // The other refusals are probably as late, and a further transmission would need one too.
            pending.sendNanos = context.clock().getNanos();
        }
        // Only a token's attempt or commit causes this refusal, and every further transmission would get it too.
        boolean isReplayRefusal = pending.request instanceof Request.Submit
                && result instanceof Result.Refused refused
                && refused.cause() == Result.Cause.TABLE_DELETED;
        if (isUnsettled(result) && !isReplayRefusal && pending.mayHaveStarted && isWrite(pending.request)) {
            // An earlier transmission of this request is running or may yet arrive, so this is not its answer.
            // A leader that has refused the request gets it again only after the resend interval.
            pending.outstanding &= result instanceof Result.Refused;
            pending.hasUndecidedAttempt |= result instanceof Result.InProgress;
        } else {
            completeRequest(pending, result, position);
        }
    }

    /** The next check resends the request. The owner has the record of any earlier transmission that applied. */
    private void handleWrongShard(PendingRequest pending, Result.Refused refusal) {
        hooks.refreshRanges.run();
        if (RequestOwners.findOwner(router.getRanges(), Objects.requireNonNull(pending.request))
                == RequestOwners.NO_OWNER) {
            completeRequest(pending, refusal, null);
            return;
        }
        pending.wasMisrouted = true;
        // A shard refuses all transmissions alike, but a late refusal says nothing about the one to another shard.
        pending.outstanding &= pending.wasRerouted && isWrite(pending.request);
    }

    private void rerouteRequest(PendingRequest pending) {
        Request request = RequestOwners.adaptRequest(router.getRanges(), Objects.requireNonNull(pending.request));
        int shard = RequestOwners.findOwner(router.getRanges(), request);
        pending.wasRerouted |= shard != pending.shard;
        pending.shard = shard;
        pending.request = request;
    }

    public void handleRetry(int senderId, Message.Retry retry) {
        PendingRequest pending = findRequest(retry.requestId());
        // A sender that still leads has committed the abandonment of an attempt.
        if (pending != null && retry.mayHaveStarted() && retry.leaderId() == senderId) {
            pending.hasUndecidedAttempt = true;
        }
        if (pending == null || !pending.outstanding || retry.sendCount() != pending.sendCount) {
            return;
        }
        pending.outstanding = false;
        pending.mayHaveStarted |= retry.mayHaveStarted();
        if (retry.leaderId() != PeerStatus.NO_NODE) {
            contacts.recordElectionEnd(pending.shard);
        }
        if (retry.leaderId() != senderId) {
            router.recordRedirect(pending.shard, senderId, retry.leaderId());
        }
        if (pending.sendCount <= IMMEDIATE_REDIRECT_COUNT && router.getTarget(pending.shard) != senderId) {
            resendIfDue(pending);
        } else {
            timers.scheduleTask(RETRY_DELAY_MILLIS, () -> resendIfDue(pending));
        }
    }

    public void handleNotice(int senderId, Message.Notice notice) {
        PendingRequest pending = findRequest(notice.requestId());
        // A refusal concerns one transmission only, which handleReply considers.
        if (pending == null || pending.noticeResult != null || isUnsettled(notice.result())) {
            return;
        }
        contacts.recordAnswer(pending.shard, senderId, timers.getNowMillis());
        pending.noticeResult = notice.result();
        if (pending.trace != null) {
            pending.trace.recordNotice(context.clock().getNanos());
        }
        pending.uncommittedPositions = new ArrayList<>();
        boolean isBusy = countNotice() >= MIN_NOTICES_PER_BUSY_TICK;
        List<Position> visiblePositions = new ArrayList<>(notice.positions().size());
        for (Position position : notice.positions()) {
            int replicaId = router.getSiteReplica(position.shard());
            boolean isVisible = replicaId == context.nodeId() && !notice.confirmsTerm();
            if (isVisible) {
                visiblePositions.add(position);
            }
            // An idle loop needs the answer to wake it.
            if (!isVisible || !isBusy) {
                pending.uncommittedPositions.add(position);
                sender.sendMessage(
                        replicaId,
                        position.shard(),
                        new Message.Watch(notice.requestId(), context.loopIndex(), position, notice.confirmsTerm()));
            }
        }
        if (!visiblePositions.isEmpty()) {
            pending.awaitsPoller = isBusy;
            poller.addNotice(pending.id, visiblePositions);
        }
    }

    /** If the request is answered, the Resolve that follows its durable votes answers the participant. */
    public void handleNoticeQuery(Message.NoticeQuery notice) {
        if (findRequest(notice.requestId()) != null) {
            Message.OutcomeQuery query = notice.query();
            sender.sendMessage(notice.participantId(), query.participantShard(), new Message.OutcomePending(query));
        }
    }

    /** Completes the requests whose notices this node's own replicas have confirmed. Called in every iteration. */
    public void pollNotices() {
        prefetchedBlockBits = 0;
        poller.pollNotices();
    }

    void handleLocalCommits(long requestId) {
        PendingRequest pending = findRequest(requestId);
        if (pending != null) {
            pending.awaitsPoller = false;
            pending.uncommittedPositions.removeIf(
                    position -> watermarks.isCommitted(position.shard(), position.term(), position.index()));
            completeIfCommitted(pending);
        }
    }

    boolean isPending(long requestId) {
        return findRequest(requestId) != null;
    }

    public void handleWatched(Message.Watched watched) {
        PendingRequest pending = findRequest(watched.requestId());
        if (pending != null
                && pending.noticeResult != null
                && pending.uncommittedPositions.remove(watched.position())) {
            completeIfCommitted(pending);
        }
    }

    private void completeIfCommitted(PendingRequest pending) {
        if (!pending.awaitsPoller && pending.uncommittedPositions.isEmpty()) {
            completeRequest(pending, Objects.requireNonNull(pending.noticeResult), null);
        }
    }

    /** Returns null if a majority is reachable, and the policy admits the request to {@code shard} and each participant. */
    private @Nullable Result findRefusal(int shard, Request request) {
        if (!router.canReachMajority()) {
            return new Result.Refused(Result.Cause.NO_MAJORITY);
        }
        // The last batch of a split ends a pause of its keys.
        if (policy.admitsAllShards() || request instanceof Request.Import) {
            return null;
        }
        Refusal refusal = policy.checkShard(shard);
        if (request instanceof Request.Submit submit) {
            for (int index = 0; refusal == null && index < submit.operations().size(); index++) {
                byte[] key = submit.operations().get(index).key();
                refusal = policy.checkShard(router.getRanges().getShardOfKey(key));
            }
        }
        return refusal == null ? null : new Result.Refused(refusal);
    }

    /** Counts a notice, and returns the count of the tick just before this one. */
    private int countNotice() {
        long nowMillis = timers.getNowMillis();
        if (nowMillis != noticeTickMillis) {
            previousNoticeCount = nowMillis - noticeTickMillis <= MAX_TICK_MILLIS ? noticeCount : 0;
            noticeCount = 0;
            noticeTickMillis = nowMillis;
        }
        noticeCount++;
        return previousNoticeCount;
    }

    private void checkRequest(PendingRequest pending) {
        if (pending.callback == null) {
            return;
        }
        boolean isOverdue = timers.getNowMillis() >= pending.deadlineMillis;
        if ((isOverdue && !isScanRunning(pending)) || !router.canReachMajority()) {
            completeRequest(pending, createTimeoutResult(pending), null);
            return;
        }
        if (!isOverdue) {
            resendIfDue(pending);
        }
        pending.timerId = timers.scheduleTask(CHECK_MILLIS, pending);
    }

    /**
     * Returns whether the leader may still answer an overdue scan of several shards. It starts no optional round after the
     * deadline, but the shortest page takes over twice as many messages in sequence as a read of one shard.
     */
    private boolean isScanRunning(PendingRequest pending) {
        return pending.request instanceof Request.ReadShards(Request.Range _)
                && pending.outstanding
                && router.getTarget(pending.shard) == pending.targetId
                && timers.getNowMillis() - pending.deadlineMillis
                        < settings.get().requestTimeoutMillis() * SCAN_GRACE_PERCENT / 100;
    }

    private void resendIfDue(PendingRequest pending) {
        if (pending.callback == null) {
            return;
        }
        if (pending.outstanding && router.getTarget(pending.shard) == pending.targetId) {
            // A later resend waits twice as long, since it adds to whatever queue is delaying the answer.
            long elapsedMillis = (long) getElapsedMillis(pending);
            // The first comparison spares most checks from reading the request, which has left the CPU cache.
            if (elapsedMillis < settings.get().resendMillis()
                    || elapsedMillis < getResendMillis(pending.request) * Math.min(pending.sendCount, 2L)) {
                return;
            }
            // A change of the target resends all of the shard's messages, which would slow a busy leader further.
            if (pending.sendCount > 1
                    && !contacts.hasAnsweredSince(pending.shard, timers.getNowMillis() - elapsedMillis)) {
                router.recordTimeout(pending.shard, pending.targetId);
            }
        }
        boolean mayHaveStarted = pending.mayHaveStarted || pending.outstanding;
        // Nothing deduplicates a write without a request id.
        if (!(mayHaveStarted && pending.request instanceof Request.Write write && write.requestId() == null)) {
            pending.mayHaveStarted = mayHaveStarted;
            transmitRequest(pending);
        } else if (!pending.outstanding) {
            completeRequest(pending, new Result.Unknown(), null);
        }
    }

    /** A read of several shards retries by itself, and a second copy would only double its work. */
    private int getResendMillis(@Nullable Request request) {
        if (request instanceof Request.Submit submit) {
            return Math.max(
                    settings.get().resendMillis(),
                    ResendPolicy.getTransferMillis(PayloadSizes.getOperationBytes(submit.operations())));
        }
        return request instanceof Request.ReadShards
                ? settings.get().requestTimeoutMillis() / 2
                : settings.get().resendMillis();
    }

    private void transmitRequest(PendingRequest pending) {
        if (pending.wasMisrouted) {
            rerouteRequest(pending);
        }
        contacts.addShard(pending.shard);
        pending.targetId = router.getTarget(pending.shard);
        if (pending.request instanceof Request.Submit
                && !contacts.tryAcquireTransmission(pending.shard, pending.targetId, timers.getNowMillis())) {
            // The request's next check tries again.
            pending.outstanding = false;
            return;
        }
        pending.sendNanos = context.clock().getNanos();
        if (pending.trace != null) {
            pending.trace.recordTransmission(pending.targetId, pending.sendNanos);
        }
        int timeoutMillis = (int) Math.max(0, pending.deadlineMillis - timers.getNowMillis());
        sender.sendMessage(
                pending.targetId,
                pending.shard,
                new Message.Call(
                        pending.id,
                        ++pending.sendCount,
                        context.loopIndex(),
                        timeoutMillis,
                        pending.clusterMillis,
                        pending.mapVersion.getAsLong(),
                        Objects.requireNonNull(pending.request)));
        pending.outstanding = pending.targetId != PeerStatus.NO_NODE;
        pending.unrefusedCount = pending.mayHaveStarted ? pending.unrefusedCount + 1 : 1;
    }

    private void completeRequest(PendingRequest pending, Result result, @Nullable Position position) {
        if (pending.mayHaveStarted
                && result instanceof Result.Cancelled cancelled
                && cancelled.hasDeletedTable()
                && isWrite(pending.request)) {
            // That rejection is not recorded, so another transmission can still apply after an undeletion.
            result = new Result.Refused(Result.Cause.TABLE_DELETED);
        }
        BiConsumer<Result, @Nullable Position> callback = Objects.requireNonNull(pending.callback);
        requestsById.removeEntry(pending);
        timers.cancelTask(pending.timerId, pending);
        if (pending.trace != null) {
            pending.trace.recordResult(
                    spans, router, pending.id, result, context.clock().getNanos());
            pending.trace = null;
        }
        // A delayed resend may still refer to the request, and must not keep its payload alive.
        pending.callback = null;
        pending.request = null;
        if (result instanceof Result.Committed) {
            double errorMillis = getElapsedMillis(pending) - roundTripMillis;
            roundTripMillis += roundTripMillis == 0
                    ? errorMillis
                    : Math.signum(errorMillis) * Math.max(0.1, roundTripMillis / 100);
        }
        callback.accept(
                result instanceof Result.Cancelled(List<Reason> reasons, int retryDelayMillis) && retryDelayMillis > 0
                        // A retry takes as long to reach the item as this request did, so the whole round trip counts.
                        ? new Result.Cancelled(
                                reasons, (int) Math.max(0, Math.round(retryDelayMillis - getElapsedMillis(pending))))
                        : result,
                position);
    }

    private double getElapsedMillis(PendingRequest pending) {
        return (context.clock().getNanos() - pending.sendNanos) / 1e6;
    }

    private @Nullable PendingRequest findRequest(long requestId) {
        prefetchBlock(requestId);
        PendingRequest pending = requestsById.getChain((int) requestId);
        while (pending != null && pending.id != requestId) {
            pending = pending.next;
        }
        return pending;
    }

    /** Answers arrive nearly in the order of their ids, so the first one reads the requests of the next ones too. */
    private void prefetchBlock(long requestId) {
        long blockBit = 1L << (requestId >> BLOCK_ID_BITS);
        if ((prefetchedBlockBits & blockBit) != 0) {
            return;
        }
        prefetchedBlockBits |= blockBit;
        for (int lowBits = 0; lowBits < 1 << BLOCK_ID_BITS; lowBits++) {
            PendingRequest pending = requestsById.getChain((int) requestId ^ lowBits);
            prefetchSum += pending == null ? 0 : pending.hash + pending.timerId;
        }
    }

    private Result createTimeoutResult(PendingRequest pending) {
        if (pending.shard >= router.getRanges().getGroupCount()) {
            // No shard can refuse a request for the child of a split that the range table lacks.
            hooks.refreshRanges.run();
        }
        if (!isWrite(pending.request) || !(pending.outstanding || pending.mayHaveStarted)) {
            return new Result.Refused(router.canReachMajority() ? Result.Cause.TIMEOUT : Result.Cause.NO_MAJORITY);
        }
        // The outcome of a token can be minutes old, and its replay lost, or unknown to a deposed leader.
        return pending.hasUndecidedAttempt
                        && (pending.request instanceof Request.Submit || pending.request instanceof Request.Revoke)
                ? new Result.InProgress()
                : new Result.Unknown();
    }

    private static boolean isUnsettled(Result result) {
        return result instanceof Result.Unknown
                || result instanceof Result.InProgress
                || result instanceof Result.Refused;
    }

    private static boolean isWrite(@Nullable Request request) {
        return switch (request) {
            case null -> false;
            case Request.Submit _,
                    Request.Revoke _,
                    Request.Write _,
                    Request.Broadcast _,
                    Request.DropTable _,
                    Request.RetireIds _,
                    Request.SetTableHidden _,
                    Request.FenceMap _,
                    Request.ChangeMap _,
                    Request.ResetDateFloor _ -> true;
            case Request.Describe _,
                    Request.Import _,
                    Request.FinishSplit _,
                    Request.Read _,
                    Request.EstimateSize _,
                    Request.Index _,
                    Request.Collect _,
                    Request.CollectFinalVote _,
                    Request.Inspect _,
                    Request.Validate _,
                    Request.ReadShards _ -> false;
        };
    }
}
