package wold.transaction;

import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteWriter;
import wold.ledger.LedgerPagePool;
import wold.load.AdmissionPolicy;
import wold.load.LoadControl;
import wold.routing.Router;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.Outbox;
import wold.time.ClusterClock;
import wold.time.TimerWheel;
import wold.trace.BusyKeys;
import wold.trace.SpanRecorder;
import wold.transaction.backup.SnapshotHost;
import wold.transaction.client.RequestRouter;
import wold.transaction.contention.ConflictModes;
import wold.transaction.contention.ConflictWindows;
import wold.transaction.contention.ContentionTracker;
import wold.transaction.coordinator.AttemptDecider;
import wold.transaction.coordinator.AttemptFinisher;
import wold.transaction.coordinator.AttemptTable;
import wold.transaction.coordinator.Coordinator;
import wold.transaction.coordinator.EntryPredictor;
import wold.transaction.coordinator.PrepareSender;
import wold.transaction.coordinator.TokenRequests;
import wold.transaction.index.Backfills;
import wold.transaction.index.EntryWriter;
import wold.transaction.index.IndexRequests;
import wold.transaction.loop.Admission;
import wold.transaction.loop.CommitWatches;
import wold.transaction.loop.MessageSender;
import wold.transaction.loop.NodeHooks;
import wold.transaction.loop.OutcomeCounters;
import wold.transaction.loop.ResendPolicy;
import wold.transaction.loop.WatermarkSender;
import wold.transaction.loop.Watermarks;
import wold.transaction.packing.SubmitPacker;
import wold.transaction.participant.HotItemPolicy;
import wold.transaction.participant.IndexChanges;
import wold.transaction.participant.MarkWaiters;
import wold.transaction.participant.OutcomeQueries;
import wold.transaction.participant.Participant;
import wold.transaction.participant.PlainAttempts;
import wold.transaction.participant.PlainWriter;
import wold.transaction.participant.RecordResolver;
import wold.transaction.participant.RecordScheduler;
import wold.transaction.participant.Recorder;
import wold.transaction.participant.TailItems;
import wold.transaction.participant.VoteAdmission;
import wold.transaction.participant.VoteReporter;
import wold.transaction.participant.VoteResolver;
import wold.transaction.participant.VoteSweeper;
import wold.transaction.participant.Voter;
import wold.transaction.participant.WriteSetEvaluator;
import wold.transaction.read.ReadContext;
import wold.transaction.read.ReadMemoryQueue;
import wold.transaction.read.ShardReader;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.TailTokens;
import wold.transaction.stream.StreamHost;
import wold.transaction.stream.StreamRouter;
import wold.transaction.support.BatchClock;
import wold.transaction.support.RequestMemory;
import wold.transaction.support.TransactionSettings;

/** Creates the components of one loop, each with its own dependencies. Only {@link TransactionHost} refers to it. */
final class LoopAssembly {
    final LoopContext context;
    final Router router;
    final TimerWheel timers;
    final ClusterClock clusterClock;
    final LedgerPagePool ledgerPages;
    final BatchClock markClock;
    final ContentionTracker contention;
    final ConflictWindows windows;
    final LoadControl loadControl;
    final Admission admission;
    final Watermarks watermarks;
    final RequestMemory memory;
    final ConflictModes conflictModes;
    final CommitWatches watches;
    final WatermarkSender watermarkSender;
    final ByteWriter scratch;
    final SubmitPacker submitPacker;
    final MessageSender sender;
    final ResendPolicy resends;
    final OutcomeCounters outcomes;
    final Supplier<TransactionSettings> settings;
    final NodeHooks hooks;
    final LongSupplier clusterTime;
    final SpanRecorder spans;
    final BusyKeys busyKeys = new BusyKeys();
    final RequestRouter requests;
    final SnapshotHost snapshots;
    final StreamHost streams;
    final LeaderRoles roles;
    final MessagePrefetcher prefetcher;
    /** Its timeouts follow the measured round trip and the loop's lag. */
    TransactionSettings currentSettings;

    LoopAssembly(
            LoopContext context,
            Outbox outbox,
            Router router,
            LoopStorage storage,
            LoadControl loadControl,
            Watermarks watermarks,
            RequestMemory nodeMemory,
            ClusterClock clusterClock,
            TransactionSettings initialSettings,
            IntFunction<SnapshotHost.@Nullable LocalReplica> findReplica) {
        this.context = context;
        this.router = router;
        this.loadControl = loadControl;
        this.watermarks = watermarks;
        this.clusterClock = clusterClock;
        currentSettings = initialSettings;
        settings = () -> currentSettings;
        hooks = new NodeHooks();
        timers = new TimerWheel(context.clock());
        markClock = new BatchClock(context.clock());
        clusterTime = () -> timers.getNowMillis() + clusterClock.getOffsetMillis();
        ledgerPages = new LedgerPagePool(nodeMemory.getLedgerMemory(), storage::allocateMemory);
        memory = nodeMemory.createView();
        scratch = new ByteWriter(256);
        AdmissionPolicy policy = loadControl.getPolicy();
        submitPacker = new SubmitPacker(context, outbox);
        sender = new MessageSender(outbox, submitPacker, router, hooks);
        resends = new ResendPolicy(router, timers, settings);
        outcomes = new OutcomeCounters();
        conflictModes = new ConflictModes();
        contention = new ContentionTracker(timers, context.random(), initialSettings.hotConflictCount());
        windows = new ConflictWindows(markClock);
        admission = new Admission(
                router,
                timers,
                clusterClock,
                ledgerPages,
                loadControl,
                policy,
                memory,
                sender,
                outcomes,
                settings,
                clusterTime,
                storage);
        watches = new CommitWatches(sender);
        watermarkSender = new WatermarkSender(context, router, timers, watermarks, sender, hooks);

        spans = new SpanRecorder(context.clock());
        requests = new RequestRouter(
                context, router, timers, policy, watermarks, sender, settings, hooks, clusterTime, spans);
        snapshots = new SnapshotHost(
                context, router, timers, loadControl, admission, memory, settings, hooks, outbox, findReplica);
        streams = new StreamHost(
                timers,
                outbox,
                new StreamRouter(context, router, timers, clusterClock.getTimestampClock(), outbox),
                loadControl.getBackgroundQueue(),
                findReplica);

        var tokens = new TailTokens(timers, policy, admission, settings);
        var items = new TailItems(context, timers, markClock, admission, memory, conflictModes);
        var indexChanges = new IndexChanges();
        var waiters = new MarkWaiters(context, timers, admission, memory);
        var writeSets = new WriteSetEvaluator(timers, contention, windows, memory, conflictModes, items, indexChanges);
        var hotItems = new HotItemPolicy(context, contention, windows, conflictModes, items);
        var outcomeQueries = new OutcomeQueries(
                context, router, timers, markClock, admission, watermarks, memory, sender, items, windows);
        var reporter = new VoteReporter(context, timers, sender, spans, storage.getSyncHistory());
        var records = new RecordScheduler(
                context,
                memory,
                items,
                writeSets,
                new RecordResolver(context, sender, scratch, windows, items, tokens, writeSets, reporter));
        var resolver = new VoteResolver(context, sender, items, records);
        var recorder = new Recorder(context, admission, memory, indexChanges, records);
        var voter = new Voter(
                context,
                markClock,
                new VoteAdmission(policy, admission, memory, sender, items, writeSets),
                memory,
                sender,
                items,
                reporter,
                resolver,
                hotItems,
                writeSets,
                outcomeQueries,
                waiters,
                windows,
                recorder);
        var voteSweeper =
                new VoteSweeper(context, timers, watermarks, watermarkSender, sender, resends, settings, items);
        var participant = new Participant(
                context,
                markClock,
                admission,
                memory,
                sender,
                items,
                resolver,
                voter,
                records,
                voteSweeper,
                outcomeQueries);

        var attempts = new AttemptTable(context.random().nextLong());
        var prepares = new PrepareSender(context, timers, markClock, sender);
        var finisher =
                new AttemptFinisher(context, timers, watermarks, watermarkSender, sender, resends, settings, attempts);
        var decider = new AttemptDecider(
                context,
                router,
                timers,
                markClock,
                admission,
                memory,
                scratch,
                sender,
                outcomes,
                prepares,
                finisher,
                indexChanges,
                spans);
        var coordinator = new Coordinator(
                context, router, timers, admission, memory, sender, resends, settings, hooks, attempts, prepares,
                finisher, decider);
        var tokenRequests = new TokenRequests(
                router,
                timers,
                admission,
                memory,
                scratch,
                tokens,
                coordinator,
                new EntryPredictor(router, admission, memory, scratch, requests, indexChanges));
        var writer = new PlainWriter(
                context,
                router,
                admission,
                memory,
                scratch,
                items,
                tokens,
                writeSets,
                hotItems,
                outcomeQueries,
                new PlainAttempts(context, router, timers, admission, scratch, items, waiters, voter, coordinator),
                waiters,
                recorder);

        var memoryQueue = new ReadMemoryQueue(timers, policy, memory);
        var readContext = new ReadContext(
                context,
                router,
                timers,
                loadControl,
                policy,
                memory,
                settings,
                clusterTime,
                items,
                requests,
                memoryQueue);
        var reader = new ShardReader(context, timers, policy, admission, sender, readContext);

        var shardSweeper = new ShardSweeper(timers, memory, participant, coordinator);
        roles = new LeaderRoles(
                context,
                router,
                timers,
                admission,
                watermarkSender,
                hooks,
                markClock,
                busyKeys,
                snapshots.getCutBarrier(),
                (replica, state) -> new ShardLeader(
                        replica,
                        context,
                        router,
                        timers,
                        clusterClock,
                        markClock,
                        admission,
                        memory,
                        scratch,
                        sender,
                        hooks,
                        state,
                        due -> shardSweeper.scheduleSweep(due, ShardSweeper.SWEEP_MILLIS)),
                leader -> new ShardClockWriter(router, clusterClock, ledgerPages, settings, leader),
                reporter,
                participant,
                coordinator,
                tokenRequests,
                writer,
                reader,
                shardSweeper,
                new IndexRequests(
                        memory,
                        items,
                        indexChanges,
                        new EntryWriter(context, timers, admission, scratch, items),
                        new Backfills(router, timers, loadControl, requests, storage)));
        prefetcher = new MessagePrefetcher(contention, items, attempts);
    }
}
