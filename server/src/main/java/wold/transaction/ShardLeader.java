package wold.transaction;

/** The roles and the tail state of a serving leader. It is built for one term and discarded whole when that ends. */
final class ShardLeader {
    private static final int SWEEP_MILLIS = 100;
    /** An idle shard's ledger expires by clock entries; they come this many times per retention period. */
    private static final int CLOCK_ENTRIES_PER_RETENTION = 60;

    private final LoopServices services;
    private final RequestRouter requests;
    private final ShardState state;
    private final LeaderLog log;
    private final CollectedReads collectedReads = new CollectedReads();
    private final TailItems items;
    private final Participant participant;
    private final Coordinator coordinator;
    private final TokenRequests tokenRequests;
    private final PlainWriter writer;
    private final ShardReader reader;

    ShardLeader(LoopServices services, RequestRouter requests, ShardState state, LeaderLog log) {
        this.services = services;
        this.requests = requests;
        this.state = state;
        this.log = log;
        TailTokens tokens = new TailTokens(state.getLedger(), log);
        items = new TailItems(state, log, collectedReads::recordWrite);
        participant = new Participant(services, state, log, items);
        coordinator = new Coordinator(services, log);
        tokenRequests = new TokenRequests(services, log, tokens, coordinator);
        writer = new PlainWriter(services, log, items, tokens);
        reader = new ShardReader(services, state.getStore(), log, items, collectedReads);
    }

    void startServing() {
        coordinator.recoverAttempts(state);
        sweep();
    }

    void stopServing() {
        log.stopServing();
        coordinator.stopServing();
    }

    void runDueWaiters() {
        log.runDueWaiters();
    }

    void runApplyWaiters() {
        log.runApplyWaiters();
    }

    int getMarkCount() {
        return items.getMarkCount();
    }

    long getOldestMarkMillis() {
        return participant.getOldestMarkMillis();
    }

    void handleMessage(int senderId, Message.LeaderMessage message, long arrivalMillis) {
        switch (message) {
            case Message.Call call ->
                handleRequest(
                        new Caller(
                                senderId,
                                call.loopIndex(),
                                call.requestId(),
                                call.sendCount(),
                                arrivalMillis + call.timeoutMillis()),
                        call.request());
            case Message.CoordinatorMessage fromCoordinator -> participant.handleMessage(senderId, fromCoordinator);
            case Message.ParticipantMessage fromParticipant -> coordinator.handleMessage(senderId, fromParticipant);
            case Message.OrphanRelease release -> participant.handleOrphanRelease(release);
        }
    }

    private void handleRequest(Caller caller, Request request) {
        if (services.timers.getNowMillis() > caller.deadlineMillis()) {
            return;
        }
        switch (request) {
            case Request.Submit submit -> tokenRequests.handleSubmit(caller, submit);
            case Request.Describe describe -> tokenRequests.handleDescribe(caller, describe.token());
            case Request.Revoke revoke -> tokenRequests.handleRevoke(caller, revoke.token());
            case Request.Write write -> writer.handleWrite(caller, write);
            case Request.DropTable drop -> writer.handleDropTable(caller, drop.tableId());
            case Request.Read read -> reader.handleRead(caller, read.selection());
            case Request.Collect collect -> reader.handleCollect(caller, collect);
            case Request.Validate validate -> reader.handleValidate(caller, validate);
            case Request.ReadShards(Request.Keys keys) ->
                new MultiShardKeyRead(
                                services, requests, keys, caller.deadlineMillis(), result -> log.reply(caller, result))
                        .startRound();
            case Request.ReadShards(Request.Range range) ->
                new MultiShardScan(
                                services, requests, range, caller.deadlineMillis(), result -> log.reply(caller, result))
                        .startRound();
        }
    }

    private void sweep() {
        if (!log.isServing()) {
            return;
        }
        participant.queryOrphans();
        collectedReads.removeExpired(services.timers.getNowMillis());
        long clockMillis = log.getClockMillis();
        if (state.getLedger().getRecordCount() > 0
                && log.isCommitted(log.getTailPosition().index())
                && clockMillis - state.getLedger().getClockMillis()
                        > services.settings.tokenRetentionMillis() / CLOCK_ENTRIES_PER_RETENTION) {
            log.appendCommand(new Command.AdvanceClock(clockMillis), false);
        }
        services.timers.schedule(SWEEP_MILLIS, this::sweep);
    }
}
