package wold.transaction;

import java.util.List;
import java.util.Objects;
import org.agrona.collections.Int2ObjectHashMap;
import wold.raft.Replica;
import wold.raft.StateMachine;
import wold.routing.Router;
import wold.runtime.ByteReader;
import wold.runtime.LoopContext;
import wold.runtime.LoopStorage;
import wold.runtime.MessageHandler;
import wold.runtime.Outbox;
import wold.runtime.PeerStatus;
import wold.runtime.ShardStore;

/** The commit protocol on one loop: its shards' state machines, and the requests of its gateway. */
public final class TransactionHost implements StateMachine.Factory, MessageHandler {
    private final LoopServices services;
    private final RequestRouter requests;
    private final Database database;
    private final Int2ObjectHashMap<ShardReplica> replicasByShard = new Int2ObjectHashMap<>();

    public TransactionHost(
            LoopContext context, Outbox outbox, Router router, LoopStorage storage, TransactionSettings settings) {
        services = new LoopServices(context, outbox, router, storage, settings);
        requests = new RequestRouter(services);
        database = new RoutedDatabase(services, requests);
    }

    public Database getDatabase() {
        return database;
    }

    public void tick() {
        services.timers.tick();
    }

    /** Reports how long input has waited for this loop. Admission control refuses new writes while that is long. */
    public void recordLoopLag(long nanos) {
        services.admission.recordLoopLag(nanos);
    }

    @Override
    public StateMachine createStateMachine(Replica replica, ShardStore store) {
        int shard = replica.getShard();
        var stateMachine =
                new ShardReplica(services, requests, replica, store, closed -> replicasByShard.remove(shard, closed));
        replicasByShard.put(shard, stateMachine);
        return stateMachine;
    }

    @Override
    public void handleMessage(int senderId, int address, int type, ByteReader body) {
        switch (MessageCodec.readMessage(type, body)) {
            case Message.LeaderMessage message -> {
                ShardReplica replica = replicasByShard.get(address);
                if (replica == null) {
                    services.redirectMessage(senderId, address, message, PeerStatus.NO_NODE);
                } else {
                    replica.handleMessage(senderId, message, services.timers.getNowMillis());
                }
            }
            case Message.Watch watch -> {
                ShardReplica replica = replicasByShard.get(address);
                if (replica != null) {
                    replica.addWatch(senderId, watch);
                }
            }
            case Message.NotLeader notLeader -> handleNotLeader(senderId, notLeader);
            case Message.Reply reply -> requests.handleReply(senderId, reply.requestId(), reply.result(), null);
            case Message.Collected collected ->
                requests.handleReply(senderId, collected.requestId(), collected.result(), collected.position());
            case Message.Retry retry -> requests.handleRetry(senderId, retry);
            case Message.Notice notice -> requests.handleNotice(notice);
            case Message.Watched watched -> requests.handleWatched(watched);
        }
    }

    public TransactionStatistics getStatistics() {
        List<ShardState> states =
                replicasByShard.values().stream().map(ShardReplica::getState).toList();
        List<ShardLeader> leaders = replicasByShard.values().stream()
                .map(ShardReplica::getLeader)
                .filter(Objects::nonNull)
                .toList();
        return new TransactionStatistics(
                leaders.stream().mapToLong(ShardLeader::getMarkCount).sum(),
                leaders.stream()
                        .mapToLong(ShardLeader::getOldestMarkMillis)
                        .max()
                        .orElse(0),
                states.stream().mapToLong(state -> state.getVotes().size()).sum(),
                states.stream().mapToLong(state -> state.getAttempts().size()).sum(),
                states.stream()
                        .mapToLong(state -> state.getLedger().getRecordCount())
                        .sum(),
                services.ledgerPages.getUsedBytes(),
                services.committedCount,
                services.declinedCount,
                services.conflictCount,
                services.voidCount,
                services.admission.getRefusedCount(),
                services.contention.listContendedKeys());
    }

    private void handleNotLeader(int senderId, Message.NotLeader notLeader) {
        if (notLeader.leaderId() != senderId) {
            services.router.recordRedirect(notLeader.shard(), senderId, notLeader.leaderId());
        }
        services.recordTurnedAway(notLeader.shard());
    }
}
