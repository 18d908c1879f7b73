package wold.transaction;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.runtime.PeerStatus;
import wold.transaction.Command.Resolution;

/**
 * A leader's role as the owner of items: it votes, resolves each vote once, and fences deposed coordinators. It never
 * releases a vote on its own timer.
 */
final class Participant {
    /** A vote in the tail state. */
    private static final class Vote {
        final Position attempt;
        final Position id;
        final List<Reason> reasons;
        final long createdMillis;
        Resolution resolution = Resolution.PENDING;

        @Nullable
        Mark mark;

        int coordinatorId = PeerStatus.NO_NODE;
        int slotDelayMillis;

        Vote(Position attempt, Position id, List<Reason> reasons, long createdMillis) {
            this.attempt = attempt;
            this.id = id;
            this.reasons = reasons;
            this.createdMillis = createdMillis;
        }
    }

    private final LoopServices services;
    private final ShardState state;
    private final LeaderLog log;
    private final TailItems items;
    /** Oldest first. */
    private final Map<Position, Vote> votesByAttempt = new LinkedHashMap<>();
    /** The fences appended in this term; the older ones are in {@link #state}. */
    private final Long2LongHashMap fenceTermsByShard = new Long2LongHashMap(0);

    Participant(LoopServices services, ShardState state, LeaderLog log, TailItems items) {
        this.services = services;
        this.state = state;
        this.log = log;
        this.items = items;
        // An inherited vote counts as old, so that the first sweep asks whether its Begin survived.
        long createdMillis = services.timers.getNowMillis() - services.settings.resendMillis();
        for (ShardState.StoredVote stored : state.getVotes()) {
            Vote vote = new Vote(
                    stored.vote.attempt(),
                    new Position(log.shard, stored.term, stored.index),
                    stored.vote.reasons(),
                    createdMillis);
            vote.resolution = stored.resolution;
            if (vote.resolution == Resolution.PENDING && vote.reasons.isEmpty()) {
                vote.mark = items.addMark(ItemChange.decodeAll(stored.vote.changes()));
            }
            votesByAttempt.put(vote.attempt, vote);
        }
    }

    void handleMessage(int senderId, Message.CoordinatorMessage message) {
        if (message.senderTerm() < getFenceTerm(message.attempt().shard())) {
            return;
        }
        switch (message) {
            case Message.Prepare prepare -> handlePrepare(senderId, prepare);
            case Message.Resolve resolve -> handleResolve(senderId, resolve);
            case Message.Query query -> handleQuery(senderId, query);
        }
    }

    void handleOrphanRelease(Message.OrphanRelease release) {
        Vote vote = votesByAttempt.get(release.attempt());
        if (vote != null && vote.id.equals(release.voteId())) {
            services.reach("participant.beforeOrphanRelease");
            resolveVote(vote, Resolution.RELEASED, true);
        }
    }

    /** Asks the coordinator shards about votes that are held for long. */
    void queryOrphans() {
        long nowMillis = services.timers.getNowMillis();
        for (Vote vote : votesByAttempt.values()) {
            if (nowMillis - vote.createdMillis < services.settings.resendMillis()) {
                return;
            }
            services.sendToShard(vote.attempt.shard(), new Message.OrphanQuery(vote.attempt, vote.id));
        }
    }

    long getOldestMarkMillis() {
        for (Vote vote : votesByAttempt.values()) {
            if (vote.mark != null) {
                return services.timers.getNowMillis() - vote.createdMillis;
            }
        }
        return 0;
    }

    private void handlePrepare(int senderId, Message.Prepare prepare) {
        Vote voidVote = prepare.voidAttempt() == null ? null : votesByAttempt.get(prepare.voidAttempt());
        if (voidVote != null) {
            resolveVote(voidVote, Resolution.RELEASED, false);
        }
        Vote vote = votesByAttempt.get(prepare.attempt());
        if (vote == null) {
            if (!log.isAcceptingWork()) {
                // Leadership is moving or the log is far ahead of the followers. The coordinator repeats the Prepare.
                services.sendMessage(
                        senderId,
                        prepare.attempt().shard(),
                        new Message.NotLeader(log.shard, services.context.nodeId()));
                return;
            }
            vote = appendVote(prepare);
        }
        if (vote == null) {
            items.loadItems(
                    prepare.operations().stream().map(Operation::key).toList(), () -> handleMessage(senderId, prepare));
            return;
        }
        vote.coordinatorId = senderId;
        if (prepare.released()) {
            resolveVote(vote, Resolution.RELEASED, false);
        }
        if (log.isCommitted(vote.id.index())) {
            reportVote(vote, true);
        } else if (prepare.reportsTentative() || !vote.reasons.isEmpty()) {
            reportVote(vote, false);
        }
    }

    /** Returns null, having changed nothing, if an item must be loaded first. */
    private @Nullable Vote appendVote(Message.Prepare prepare) {
        List<Operation> operations = prepare.operations();
        List<ItemChange> changes = new ArrayList<>(operations.size());
        List<Reason> reasons = new ArrayList<>(operations.size());
        for (Operation operation : operations) {
            TailItems.Effect effect = items.evaluate(operation);
            if (effect == null) {
                return null;
            }
            reasons.add(effect.reason());
            if (effect.change() != null) {
                changes.add(effect.change());
            }
        }
        boolean yes = changes.size() == operations.size();
        var command = yes
                ? new Command.Vote(prepare.attempt(), List.of(), ItemChange.encodeAll(changes, services.scratch))
                : new Command.Vote(prepare.attempt(), reasons, ItemChange.NO_CHANGES);
        Vote vote = new Vote(
                prepare.attempt(),
                log.getPosition(log.appendCommand(command, true)),
                command.reasons(),
                services.timers.getNowMillis());
        votesByAttempt.put(vote.attempt, vote);
        if (yes) {
            vote.mark = items.addMark(changes);
        } else {
            vote.slotDelayMillis = assignSlot(operations, reasons);
        }
        log.awaitCommit(() -> {
            services.reach("participant.afterVoteCommitted");
            reportVote(vote, true);
        });
        services.reach("participant.afterVoteAppended");
        return vote;
    }

    private int assignSlot(List<Operation> operations, List<Reason> reasons) {
        int delayMillis = 0;
        for (int index = 0; index < reasons.size(); index++) {
            if (reasons.get(index).code() == Reason.Code.CONFLICT) {
                delayMillis = Math.max(
                        delayMillis,
                        services.contention.assignSlot(
                                new ItemKey(operations.get(index).key())));
            }
        }
        return delayMillis;
    }

    private void reportVote(Vote vote, boolean durable) {
        services.sendMessage(
                vote.coordinatorId,
                vote.attempt.shard(),
                new Message.VoteReport(vote.attempt, vote.id, durable, vote.reasons, vote.slotDelayMillis));
    }

    private void handleResolve(int senderId, Message.Resolve resolve) {
        Position attempt = resolve.attempt();
        Vote vote = votesByAttempt.get(attempt);
        if (vote != null) {
            // A vote under another id came from a duplicate Prepare after the committed vote was dropped.
            resolveVote(
                    vote,
                    vote.id.equals(resolve.voteId()) ? Resolution.INSTALLED : Resolution.RELEASED,
                    resolve.drop());
            services.reach(resolve.drop() ? "participant.afterFinalizeAppended" : "participant.afterResolveAppended");
        }
        if (resolve.drop() && resolve.voteId() != null) {
            if (vote == null) {
                // A deposed leader may lack the vote. It cannot commit this entry, so it cannot acknowledge.
                log.appendCommand(new Command.AdvanceClock(log.getClockMillis()), false);
            }
            log.awaitCommit(() -> services.sendMessage(
                    senderId, attempt.shard(), new Message.FinalizeAcknowledgement(attempt, log.shard)));
        }
    }

    private void resolveVote(Vote vote, Resolution resolution, boolean drop) {
        if (vote.resolution == Resolution.PENDING) {
            vote.resolution = resolution;
        } else if (!drop) {
            return;
        }
        log.appendCommand(new Command.Resolve(vote.id.index(), vote.resolution, drop), false);
        if (drop) {
            votesByAttempt.remove(vote.attempt);
        }
        Mark mark = vote.mark;
        if (mark != null) {
            vote.mark = null;
            if (resolution == Resolution.INSTALLED && vote.id.term() == log.term) {
                services.contention.recordHold(services.timers.getNowMillis() - vote.createdMillis);
            }
            items.clearMark(mark, resolution == Resolution.INSTALLED);
        }
    }

    private void handleQuery(int senderId, Message.Query query) {
        Position attempt = query.attempt();
        // Appended for every query: its commit also proves that this leader was current when it looked for the vote.
        log.appendCommand(new Command.Fence(attempt.shard(), query.senderTerm()), true);
        fenceTermsByShard.put(attempt.shard(), query.senderTerm());
        services.reach("participant.afterFenceAppended");
        Vote vote = votesByAttempt.get(attempt);
        var answer = vote == null
                ? new Message.QueryAnswer(attempt, log.shard, query.senderTerm(), null, List.of(), false)
                : new Message.QueryAnswer(
                        attempt,
                        log.shard,
                        query.senderTerm(),
                        vote.id,
                        vote.reasons,
                        vote.resolution == Resolution.RELEASED);
        log.awaitCommit(() -> services.sendMessage(senderId, attempt.shard(), answer));
    }

    private long getFenceTerm(int coordinatorShard) {
        return Math.max(fenceTermsByShard.get(coordinatorShard), state.getFenceTerm(coordinatorShard));
    }
}
