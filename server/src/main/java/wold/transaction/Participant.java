package wold.transaction;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import wold.runtime.PeerStatus;
import wold.transaction.Command.Resolution;

/**
 * A leader's role as the owner of items: it votes, resolves each vote once, and fences deposed coordinators. It never
 * releases a vote on its own timer.
 */
@SuppressWarnings("ReferenceEquality")
final class Participant {
    private static final int CHECK_MILLIS = 100;

    /** A vote in the tail state. It is its own timer task, and its fields are inline, to save cache misses. */
    private final class Vote extends ChainedTable.Entry<Vote> implements Runnable {
        final ShardLeader leader;
        final int attemptShard;
        final long attemptTerm;
        final long attemptIndex;
        final long term;
        final long index;
        final List<Reason> reasons;
        final long createdMillis;
        Resolution resolution = Resolution.PENDING;
        /** Null for a no vote, and once the store reflects the resolution. */
        @Nullable
        Mark mark;

        boolean dropped;
        int coordinatorId = PeerStatus.NO_NODE;
        int slotDelayMillis;
        int queryTargetId = PeerStatus.NO_NODE;
        long queryMillis;

        Vote(ShardLeader leader, Position attempt, long term, long index, List<Reason> reasons, long createdMillis) {
            super(hashVote(leader, attempt));
            this.leader = leader;
            attemptShard = attempt.shard();
            attemptTerm = attempt.term();
            attemptIndex = attempt.index();
            this.term = term;
            this.index = index;
            this.reasons = reasons;
            this.createdMillis = createdMillis;
        }

        Position getAttempt() {
            return new Position(attemptShard, attemptTerm, attemptIndex);
        }

        Position getId() {
            return new Position(leader.shard, term, index);
        }

        @Override
        public void run() {
            checkVote(this);
        }
    }

    private final LoopServices services;
    private final TailItems items;
    private final ChainedTable<Vote> votes = new ChainedTable<>();

    Participant(LoopServices services, TailItems items) {
        this.services = services;
        this.items = items;
    }

    void recoverVotes(ShardLeader leader) {
        // An inherited vote counts as old, so that its first check asks whether its Begin survived.
        long createdMillis = services.timers.getNowMillis() - services.settings.resendMillis();
        for (ShardState.StoredVote stored : leader.state.getVotes()) {
            Vote vote = new Vote(
                    leader, stored.vote.attempt(), stored.term, stored.index, stored.vote.reasons(), createdMillis);
            vote.resolution = stored.resolution;
            if (vote.resolution == Resolution.PENDING && vote.reasons.isEmpty()) {
                vote.mark = items.addMark(leader, ItemChange.decodeAll(stored.vote.changes()));
            }
            votes.addEntry(vote);
            services.timers.scheduleTask(0, vote);
        }
    }

    void handleMessage(ShardLeader leader, int senderId, Message.CoordinatorMessage message) {
        if (leader.isFenced(message.attempt().shard(), message.senderTerm())) {
            return;
        }
        switch (message) {
            case Message.Prepare prepare -> handlePrepare(leader, senderId, prepare);
            case Message.Resolve resolve -> handleResolve(leader, senderId, resolve);
            case Message.Query query -> handleQuery(leader, senderId, query);
        }
    }

    long prefetchSlots(ShardLeader leader, Message.CoordinatorMessage message) {
        long sum = votes.prefetchSlot(hashVote(leader, message.attempt()));
        if (message instanceof Message.Prepare prepare) {
            for (int index = 0; index < prepare.operations().size(); index++) {
                sum += items.prefetchItem(
                        leader, prepare.operations().get(index).key());
            }
        }
        return sum;
    }

    long prefetchVote(ShardLeader leader, Position attempt) {
        Vote vote = votes.getChain(hashVote(leader, attempt));
        return vote == null ? 0 : vote.createdMillis + (vote.mark == null ? 0 : vote.mark.createdNanos);
    }

    void handleOrphanRelease(ShardLeader leader, Message.OrphanRelease release) {
        Vote vote = findVote(leader, release.attempt());
        if (vote != null && vote.getId().equals(release.voteId())) {
            services.reachFaultPoint("participant.beforeOrphanRelease");
            resolveVote(vote, Resolution.RELEASED, true);
        }
    }

    private void handlePrepare(ShardLeader leader, int senderId, Message.Prepare prepare) {
        Vote voidVote = prepare.voidAttempt() == null ? null : findVote(leader, prepare.voidAttempt());
        if (voidVote != null) {
            resolveVote(voidVote, Resolution.RELEASED, false);
        }
        Vote vote = findVote(leader, prepare.attempt());
        if (vote == null) {
            if (!leader.isAcceptingWork()) {
                // Leadership is moving or the log is far ahead of the followers. The coordinator repeats the Prepare.
                services.sendMessage(
                        senderId,
                        prepare.attempt().shard(),
                        new Message.NotLeader(leader.shard, services.context.nodeId()));
                return;
            }
            vote = appendVote(leader, prepare);
        }
        if (vote == null) {
            items.loadItems(
                    leader,
                    prepare.operations().stream().map(Operation::key).toList(),
                    () -> handleMessage(leader, senderId, prepare));
            return;
        }
        vote.coordinatorId = senderId;
        if (prepare.released()) {
            resolveVote(vote, Resolution.RELEASED, false);
        }
        if (leader.isCommitted(vote.index)) {
            reportVote(vote, true);
        } else if (prepare.reportsTentative() || !vote.reasons.isEmpty()) {
            reportVote(vote, false);
        }
    }

    /** Returns null, having changed nothing, if an item must be loaded first. */
    private @Nullable Vote appendVote(ShardLeader leader, Message.Prepare prepare) {
        List<Operation> operations = prepare.operations();
        List<ItemChange> changes = new ArrayList<>(operations.size());
        List<Reason> reasons = new ArrayList<>(operations.size());
        for (int index = 0; index < operations.size(); index++) {
            TailItems.Effect effect = items.evaluateOperation(leader, operations.get(index));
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
                leader,
                prepare.attempt(),
                leader.term,
                leader.appendCommand(command, true),
                command.reasons(),
                services.timers.getNowMillis());
        leader.awaitCommit(() -> {
            services.reachFaultPoint("participant.afterVoteCommitted");
            reportVote(vote, true);
        });
        if (yes) {
            vote.mark = items.addMark(leader, changes);
        } else {
            vote.slotDelayMillis = assignSlot(leader, prepare, reasons);
        }
        votes.addEntry(vote);
        services.timers.scheduleTask(LeaderLog.CLEANUP_MILLIS, vote);
        services.reachFaultPoint("participant.afterVoteAppended");
        return vote;
    }

    private int assignSlot(ShardLeader leader, Message.Prepare prepare, List<Reason> reasons) {
        int delayMillis = 0;
        for (int index = 0; index < reasons.size(); index++) {
            if (reasons.get(index).code() == Reason.Code.CONFLICT) {
                byte[] key = prepare.operations().get(index).key();
                delayMillis = Math.max(
                        delayMillis,
                        services.contention.assignSlot(
                                new ItemKey(key),
                                items.getMarkNanos(leader, key),
                                prepare.retryTravelMillis(),
                                prepare.writerId()));
            }
        }
        return delayMillis;
    }

    private void reportVote(Vote vote, boolean durable) {
        services.sendMessage(
                vote.coordinatorId,
                vote.attemptShard,
                new Message.VoteReport(vote.getAttempt(), vote.getId(), durable, vote.reasons, vote.slotDelayMillis));
    }

    private void handleResolve(ShardLeader leader, int senderId, Message.Resolve resolve) {
        Position attempt = resolve.attempt();
        Vote vote = findVote(leader, attempt);
        if (vote != null) {
            // A vote under another id came from a duplicate Prepare after the committed vote was dropped.
            resolveVote(
                    vote,
                    vote.getId().equals(resolve.voteId()) ? Resolution.INSTALLED : Resolution.RELEASED,
                    resolve.drop());
            services.reachFaultPoint(
                    resolve.drop() ? "participant.afterFinalizeAppended" : "participant.afterResolveAppended");
        }
        if (resolve.drop() && resolve.voteId() != null) {
            if (vote == null) {
                // A deposed leader may lack the vote. It cannot commit this entry, so it cannot acknowledge.
                leader.appendCommand(new Command.AdvanceClock(leader.getClockMillis()), false);
            }
            leader.awaitCommit(() -> services.sendMessage(
                    senderId, attempt.shard(), new Message.FinalizeAcknowledgement(attempt, leader.shard)));
        }
    }

    private void resolveVote(Vote vote, Resolution resolution, boolean drop) {
        boolean wasPending = vote.resolution == Resolution.PENDING;
        if (wasPending) {
            vote.resolution = resolution;
        } else if (!drop) {
            return;
        }
        long index = vote.leader.appendCommand(new Command.Resolve(vote.index, vote.resolution, drop), false);
        if (drop) {
            vote.dropped = true;
            votes.removeEntry(vote);
        }
        if (wasPending && vote.mark != null) {
            if (resolution == Resolution.INSTALLED && vote.term == vote.leader.term) {
                services.contention.recordHold(vote.mark.createdNanos);
            }
            items.resolveMark(vote.mark, resolution, index);
        }
    }

    private void handleQuery(ShardLeader leader, int senderId, Message.Query query) {
        Position attempt = query.attempt();
        // Appended for every query: its commit also proves that this leader was current when it looked for the vote.
        leader.appendCommand(new Command.Fence(attempt.shard(), query.senderTerm()), true);
        leader.addFence(attempt.shard(), query.senderTerm());
        services.reachFaultPoint("participant.afterFenceAppended");
        Vote vote = findVote(leader, attempt);
        var answer = vote == null
                ? new Message.QueryAnswer(attempt, leader.shard, query.senderTerm(), null, List.of(), false)
                : new Message.QueryAnswer(
                        attempt,
                        leader.shard,
                        query.senderTerm(),
                        vote.getId(),
                        vote.reasons,
                        vote.resolution == Resolution.RELEASED);
        leader.awaitCommit(() -> services.sendMessage(senderId, attempt.shard(), answer));
    }

    /** Forgets what is finished, and asks the coordinator shard about a vote that is held for long. */
    private void checkVote(Vote vote) {
        if (vote.mark != null && items.removeIfApplied(vote.mark)) {
            vote.mark = null;
        }
        if (!vote.leader.isServing()) {
            votes.removeEntry(vote);
        } else if (!vote.dropped || vote.mark != null) {
            long nowMillis = services.timers.getNowMillis();
            if (!vote.dropped
                    && nowMillis - vote.createdMillis >= services.settings.resendMillis()
                    && services.isResendDue(
                            vote.attemptShard, vote.queryTargetId, vote.createdMillis, vote.queryMillis)) {
                var query = new Message.OrphanQuery(vote.getAttempt(), vote.getId());
                vote.queryTargetId = services.sendToShard(vote.attemptShard, query);
                vote.queryMillis = nowMillis;
            }
            services.timers.scheduleTask(CHECK_MILLIS, vote);
        }
    }

    private @Nullable Vote findVote(ShardLeader leader, Position attempt) {
        Vote vote = votes.getChain(hashVote(leader, attempt));
        while (vote != null
                && !(vote.attemptIndex == attempt.index()
                        && vote.attemptShard == attempt.shard()
                        && vote.attemptTerm == attempt.term()
                        && vote.leader == leader)) {
            vote = vote.next;
        }
        return vote;
    }

    private static int hashVote(ShardLeader leader, Position attempt) {
        return ChainedTable.mixBits(attempt.index() ^ (long) attempt.shard() << 24 ^ (long) leader.shard << 36);
    }
}
