package wold.transaction.participant;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;
import wold.transaction.contention.ContentionTracker.Contention;
import wold.transaction.contention.ItemKey;
import wold.transaction.loop.LoopServices;
import wold.transaction.protocol.Command;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.ItemChange;
import wold.transaction.protocol.Message;
import wold.transaction.protocol.Operation;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Reason;
import wold.transaction.replica.ShardLeader;
import wold.transaction.replica.ShardState;
import wold.transaction.support.ChainedTable;

/**
 * A leader's role as the owner of items: it votes, resolves each vote once, and fences deposed coordinators. It never
 * releases a vote on its own timer.
 */
@SuppressWarnings("ReferenceEquality")
public final class Participant {
    private static final int CLOCK_MICROS_MASK = (1 << 28) - 1;
    /** A longer one was measured across a pause, or by another leader's clock. */
    private static final int MAX_DEFERRAL_MICROS = 500_000;

    private final LoopServices services;
    private final TailItems items;
    private final VoteReporter reporter;
    private final ChainedTable<Vote> votes = new ChainedTable<>();
    private final LongArrayList droppedIndexes = new LongArrayList();

    public Participant(LoopServices services, TailItems items, VoteReporter reporter) {
        this.services = services;
        this.items = items;
        this.reporter = reporter;
    }

    public void recoverVotes(ShardLeader leader) {
        long nowNanos = services.markClock.getNanos();
        for (ShardState.StoredVote stored : leader.state.listVotes()) {
            Vote vote = new Vote(
                    leader,
                    stored.vote().attempt(),
                    stored.term(),
                    stored.index(),
                    stored.vote().reasons(),
                    nowNanos);
            vote.resolution = stored.resolution();
            items.addMark(vote, ItemChange.decodeAll(stored.vote().changes()));
            votes.addEntry(vote);
        }
    }

    /** Reads what {@link #sweepMarks} needs for the first {@code count} of {@code marks}. */
    public long prefetchRemoval(Mark[] marks, int count) {
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += marks[index].prefetchFields();
        }
        for (int index = 0; index < count; index++) {
            sum += marks[index].prefetchItems() + votes.prefetchSlot(marks[index].hash);
        }
        for (int index = 0; index < count; index++) {
            sum += items.prefetchRemoval(marks[index]);
        }
        return sum;
    }

    /** Forgets the marks that the store reflects, and drops the votes of decided attempts with one entry. */
    public void sweepMarks(ShardLeader leader) {
        leader.marks.sweepElements(this::removeIfFinished);
        if (!droppedIndexes.isEmpty()) {
            leader.appendCommand(new Command.DropVotes(droppedIndexes.toLongArray()), false);
            droppedIndexes.clear();
            services.reachFaultPoint("participant.afterDropAppended");
        }
    }

    /** The leader's term has ended. */
    public void abandonMarks(ShardLeader leader) {
        leader.marks.markAllAged();
        leader.marks.sweepElements(mark -> {
            items.removeItems(mark);
            if (mark instanceof Vote vote) {
                votes.removeEntry(vote);
            }
            return true;
        });
    }

    public void handleMessage(ShardLeader leader, int senderId, Message.CoordinatorMessage message) {
        if (leader.isFenced(message.attempt().shard(), message.senderTerm())) {
            return;
        }
        switch (message) {
            case Message.Prepare prepare -> handlePrepare(leader, senderId, prepare);
            case Message.Resolve resolve -> handleResolve(leader, senderId, resolve);
            case Message.ConditionalCommit commit -> handleConditionalCommit(leader, commit);
            case Message.Query query -> handleQuery(leader, senderId, query);
        }
    }

    public void announceVote(ShardLeader leader, Position attempt) {
        leader.announceAppend();
        votes.announceLookup(Vote.computeHash(leader, attempt));
    }

    public long prefetchAnnounced() {
        return votes.prefetchAnnounced() + items.prefetchAnnounced();
    }

    public void handleOrphanRelease(ShardLeader leader, Message.OrphanRelease release) {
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
        boolean isRepeated = vote != null;
        if (vote == null) {
            if (!leader.isAcceptingWork()) {
                // Leadership is moving or the log is far ahead of the followers. The coordinator repeats the Prepare.
                services.sendMessage(
                        senderId,
                        prepare.attempt().shard(),
                        new Message.NotLeader(leader.shard, services.context.nodeId()));
                return;
            }
            Contention hotItem = null;
            for (int index = 0; hotItem == null && index < prepare.operations().size(); index++) {
                byte[] key = prepare.operations().get(index).key();
                hotItem = services.contention.findHotItem(key);
                if (hotItem != null && shouldDefer(prepare, hotItem, items.findMark(leader, key))) {
                    var deferral = new Message.Deferral(prepare.attempt(), leader.shard, getClockMicros());
                    services.sendMessage(senderId, prepare.attempt().shard(), deferral);
                    return;
                }
            }
            vote = appendVote(leader, prepare, hotItem);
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
            reporter.sendReport(vote, true);
        } else if (!vote.reasons.isEmpty()
                || (prepare.reportsTentative()
                        && (isRepeated || leader.collectedReads == null || !leader.collectedReads.omitsReport(vote)))) {
            vote.reportedTentative = true;
            reporter.sendReport(vote, false);
        }
    }

    private boolean shouldDefer(Message.Prepare prepare, Contention hotItem, @Nullable Mark mark) {
        return prepare.deferralMicros() == Message.Prepare.MAY_DEFER
                && services.contention.shouldDefer(
                        hotItem, mark == null ? OptionalLong.empty() : OptionalLong.of(mark.createdNanos));
    }

    private int getClockMicros() {
        return ((int) (services.markClock.getNanos() / 1_000) & CLOCK_MICROS_MASK) | 1;
    }

    /** Returns 0 if {@code prepare} answers no Deferral. */
    private double measureDeferralMillis(Message.Prepare prepare) {
        int micros = (getClockMicros() - prepare.deferralMicros()) & CLOCK_MICROS_MASK;
        return prepare.deferralMicros() % 2 == 1 && micros <= MAX_DEFERRAL_MICROS ? micros / 1e3 : 0;
    }

    /** Returns null, having changed nothing, if an item must be loaded first. */
    private @Nullable Vote appendVote(ShardLeader leader, Message.Prepare prepare, @Nullable Contention hotItem) {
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
        long index = yes
                ? leader.appendYesVote(prepare.attempt(), changes)
                : leader.appendCommand(new Command.Vote(prepare.attempt(), reasons, ItemChange.NO_CHANGES), true);
        Vote vote = new Vote(
                leader,
                prepare.attempt(),
                leader.term,
                index,
                yes ? List.of() : reasons,
                services.markClock.getNanos());
        items.addMark(vote, yes ? changes : List.of());
        vote.hotItem = hotItem;
        double deferralMillis = hotItem == null ? 0 : measureDeferralMillis(prepare);
        if (deferralMillis > 0) {
            services.contention.recordDeferral(deferralMillis);
        }
        if (!yes) {
            vote.slotDelayMillis = assignSlot(leader, prepare, reasons, deferralMillis, hotItem);
        }
        votes.addEntry(vote);
        reporter.reportWhenDurable(vote);
        services.reachFaultPoint("participant.afterVoteAppended");
        return vote;
    }

    private int assignSlot(
            ShardLeader leader,
            Message.Prepare prepare,
            List<Reason> reasons,
            double deferralMillis,
            @Nullable Contention hotItem) {
        int delayMillis = 0;
        for (int index = 0; index < reasons.size(); index++) {
            if (reasons.get(index).code() == Reason.Code.CONFLICT) {
                byte[] key = prepare.operations().get(index).key();
                delayMillis = Math.max(
                        delayMillis,
                        services.contention.assignSlot(
                                new ItemKey(key),
                                Objects.requireNonNull(items.findMark(leader, key)).createdNanos,
                                prepare.retryTravelMillis(),
                                prepare.writerId(),
                                deferralMillis,
                                hotItem));
            }
        }
        return delayMillis;
    }

    private void handleResolve(ShardLeader leader, int senderId, Message.Resolve resolve) {
        Position attempt = resolve.attempt();
        Vote vote = findVote(leader, attempt);
        if (vote != null) {
            vote.coordinatorId = senderId;
            // A vote under another id came from a duplicate Prepare after the committed vote was dropped.
            if (vote.getId().equals(resolve.voteId())) {
                installVote(vote, resolve.epoch(), resolve.drop());
            } else {
                resolveVote(vote, Resolution.RELEASED, resolve.drop());
            }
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

    private void handleConditionalCommit(ShardLeader leader, Message.ConditionalCommit commit) {
        Vote vote = findVote(leader, commit.attempt());
        // A vote under another id may replace one that a failover lost, and then the attempt can still commit with it.
        if (vote != null && vote.getId().equals(commit.voteId())) {
            leader.awaitCommit(vote.index, () -> installConditionally(vote, commit));
        }
    }

    private void installConditionally(Vote vote, Message.ConditionalCommit commit) {
        installVote(vote, commit.epoch(), false);
        services.reachFaultPoint("participant.afterConditionalInstall");
    }

    /** {@code epoch} is the highest snapshot epoch among the attempt's votes. */
    private void installVote(Vote vote, int epoch, boolean drop) {
        if (epoch != 0 && vote.isPending()) {
            vote.leader.snapshot.prepareInstall(vote.index, vote.items, epoch);
        }
        resolveVote(vote, Resolution.INSTALLED, drop);
    }

    private void resolveVote(Vote vote, Resolution resolution, boolean drop) {
        boolean wasPending = vote.isPending();
        if (!wasPending && !drop) {
            return;
        }
        long index = vote.leader.appendCommand(new Command.Resolve(vote.index, resolution, drop), false);
        if (drop) {
            vote.dropped = true;
            votes.removeEntry(vote);
        }
        if (wasPending) {
            if (resolution == Resolution.INSTALLED && vote.term == vote.leader.term) {
                services.contention.recordHold(vote.hotItem, vote.createdNanos);
            }
            items.resolveMark(vote, resolution, index);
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
                ? new Message.QueryAnswer(attempt, leader.shard, query.senderTerm(), null, List.of(), false, 0)
                : new Message.QueryAnswer(
                        attempt,
                        leader.shard,
                        query.senderTerm(),
                        vote.getId(),
                        vote.reasons,
                        vote.resolution == Resolution.RELEASED,
                        leader.getEpoch(vote.index));
        leader.awaitCommit(() -> services.sendMessage(senderId, attempt.shard(), answer));
    }

    private boolean removeIfFinished(Mark mark) {
        boolean isApplied = !mark.isPending() && mark.leader.isApplied(mark.resolvedIndex);
        if (isApplied) {
            items.removeItems(mark);
        }
        if (!(mark instanceof Vote vote)) {
            return isApplied;
        }
        if (isApplied && !vote.watermarkQueued) {
            vote.watermarkQueued = true;
            services.watermarkSender.queueReport(vote.coordinatorId);
        }
        if (vote.dropped) {
            return isApplied;
        }
        if (isApplied && vote.attemptIndex <= services.watermarks.getDecidedIndex(vote.attemptShard)) {
            votes.removeEntry(vote);
            droppedIndexes.addLong(vote.index);
            return true;
        }
        queryIfOverdue(vote);
        return false;
    }

    /** Asks the coordinator shard about a vote that is held for long. An inherited mark may have lost its Begin. */
    private void queryIfOverdue(Vote vote) {
        long nowMillis = services.timers.getNowMillis();
        long createdMillis = vote.createdNanos / 1_000_000;
        boolean isOverdue = vote.isPending()
                ? vote.term < vote.leader.term || nowMillis - createdMillis >= services.settings.resendMillis()
                : nowMillis - createdMillis >= services.settings.getWatermarkWaitMillis();
        if (isOverdue && services.isResendDue(vote.attemptShard, vote.queryTargetId, createdMillis, vote.queryMillis)) {
            var query = new Message.OrphanQuery(vote.getAttempt(), vote.getId());
            vote.queryTargetId = services.sendToShard(vote.attemptShard, query);
            vote.queryMillis = nowMillis;
        }
    }

    private @Nullable Vote findVote(ShardLeader leader, Position attempt) {
        Vote vote = votes.getChain(Vote.computeHash(leader, attempt));
        while (vote != null
                && !(vote.attemptIndex == attempt.index()
                        && vote.attemptShard == attempt.shard()
                        && vote.attemptTerm == attempt.term()
                        && vote.leader == leader)) {
            vote = vote.next;
        }
        return vote;
    }
}
