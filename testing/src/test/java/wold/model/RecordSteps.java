package wold.model;

import static wold.model.TransactionModel.COORDINATOR;
import static wold.model.TransactionModel.appendElement;

import java.util.List;
import wold.model.TransactionModel.Action;
import wold.model.TransactionModel.AppendedRecord;
import wold.model.TransactionModel.ClientReply;
import wold.model.TransactionModel.Commit;
import wold.model.TransactionModel.Deferral;
import wold.model.TransactionModel.DeliverPeerVote;
import wold.model.TransactionModel.DurableVote;
import wold.model.TransactionModel.FinalPrepare;
import wold.model.TransactionModel.Finalize;
import wold.model.TransactionModel.FinalizeAcknowledgement;
import wold.model.TransactionModel.InvariantViolation;
import wold.model.TransactionModel.Leader;
import wold.model.TransactionModel.LoggedRecord;
import wold.model.TransactionModel.Message;
import wold.model.TransactionModel.ModelState;
import wold.model.TransactionModel.OrphanRelease;
import wold.model.TransactionModel.Outcome;
import wold.model.TransactionModel.PeerVote;
import wold.model.TransactionModel.Prepare;
import wold.model.TransactionModel.PrepareRecord;
import wold.model.TransactionModel.PreparedRecord;
import wold.model.TransactionModel.Query;
import wold.model.TransactionModel.QueryReply;
import wold.model.TransactionModel.Reason;
import wold.model.TransactionModel.RecordOperation;
import wold.model.TransactionModel.RejectRecord;
import wold.model.TransactionModel.Release;
import wold.model.TransactionModel.Request;
import wold.model.TransactionModel.Resolution;
import wold.model.TransactionModel.Result;
import wold.model.TransactionModel.Rule;
import wold.model.TransactionModel.SendRecord;
import wold.model.TransactionModel.ShardState;
import wold.model.TransactionModel.Vote;

/**
 * The steps of {@link TransactionModel} for hot items. A {@link Deferral} is the request for a record. A Prepare can
 * arrive at any time and conflicts with every record, which covers the conflict window and the vote after a stale position.
 * {@link RecordOrderModel} has the rules that need transactions with different items.
 */
record RecordSteps(ModelState model) {
    // Coordinator.

    /** A further Record may echo another position. */
    void addSendActions(List<Action> actions, int term, int attemptId) {
        if (model.wasSent(new Release(term, attemptId)) && model.isEnabled(Rule.RECORD_NOT_AFTER_RELEASE)) return;
        if (model.getLeader(COORDINATOR, term).committed().findAttempt(attemptId) == null
                && model.isEnabled(Rule.RECORD_AFTER_BEGIN_COMMITS)) return;
        boolean isFirst = model.countMessages(message -> message instanceof Request sent
                        && (sent instanceof FinalPrepare || sent instanceof RecordOperation)
                        && sent.attemptId() == attemptId)
                == 0;
        boolean hasPeers = model.hasSentPeerRecord(attemptId);
        for (Message message : model.network) {
            if (!(message instanceof Deferral request) || !requestsRecord(request, attemptId)) continue;
            for (Vote vote :
                    model.listVotes(3 - request.shard(), attemptId, model.isEnabled(Rule.RECORD_AFTER_DURABLE_VOTES))) {
                if (vote.reason() == Reason.YES && !(hasPeers && model.isEnabled(Rule.PEER_RECORD_KEEPS_PEERS)))
                    actions.add(new SendRecord(new RecordOperation(term, attemptId, request, 0, vote.timestamp())));
            }
            int peerRequestCount = model.countMessages(other -> other instanceof Deferral peer
                    && requestsRecord(peer, attemptId)
                    && peer.shard() != request.shard());
            if (hasPeers || (isFirst && peerRequestCount > 0))
                actions.add(new SendRecord(new RecordOperation(term, attemptId, request, readOrderKey(attemptId), 0)));
        }
    }

    /** The keys of two attempts are in any order, or equal. */
    private int readOrderKey(int attemptId) {
        return model.readClock(COORDINATOR, attemptId);
    }

    private boolean requestsRecord(Deferral deferral, int attemptId) {
        return deferral.attemptId() == attemptId && model.bounds.isHot(deferral.shard());
    }

    // Participant.

    /** The leader must have neither a vote nor a record of the attempt, or else {@code operation} changes nothing. */
    void appendRecord(int shard, int term, RecordOperation operation) {
        int attemptId = operation.attemptId();
        ShardState tail = model.getLeader(shard, term).getTail();
        int voteId = model.assignVoteId(shard, term, attemptId);
        if (tail.findVote(attemptId) != null || voteId == 0) return;
        int lastKey =
                tail.records().stream().mapToInt(LoggedRecord::orderKey).max().orElse(0);
        if (!model.isFirstVote(term, operation.deferral(), Rule.RECORD_SAME_TERM, Rule.RECORD_NO_LATER_DROP)) return;
        boolean hasPeer = operation.orderKey() != 0;
        int orderKey = hasPeer ? operation.orderKey() : lastKey;
        if ((tail.markOwner() != 0 && model.isEnabled(Rule.RECORD_OBEYS_MARK))
                || (hasPeer && orderKey <= lastKey && model.isEnabled(Rule.PEER_ORDER_KEY))) {
            model.appendVote(shard, term, attemptId, Reason.CONFLICT, false, 0);
            return;
        }
        int timestamp = Math.max(
                model.isEnabled(Rule.TIMESTAMP_IN_RECORD) ? operation.timestamp() : 0,
                model.computeNextTimestamp(shard, term));
        var logged = new LoggedRecord(attemptId, voteId, orderKey, hasPeer, timestamp);
        model.setDropTracker(shard, term, model.getDropTracker(shard, term).addVote(attemptId));
        model.appendEntry(
                shard,
                term,
                tail.setRecords(appendElement(tail.records(), logged))
                        .setTimestamps(tail.timestamps().advanceTo(timestamp)));
        model.sendMessage(new AppendedRecord(shard, term, attemptId, voteId));
    }

    void addParticipantActions(List<Action> actions, int shard, int term) {
        for (LoggedRecord logged : model.getLeader(shard, term).getTail().records()) {
            int attemptId = logged.attemptId();
            if (findPreparedVote(shard, term, logged) != null) {
                addPeerVoteActions(actions, shard, term, attemptId);
                continue;
            }
            if (canPrepare(shard, term, logged)) actions.add(new PrepareRecord(shard, term, attemptId));
            if (!isInherited(term, logged) || !model.isEnabled(Rule.PEER_INHERITED_IS_NOT_REJECTED))
                actions.add(new RejectRecord(shard, term, attemptId));
        }
    }

    private void addPeerVoteActions(List<Action> actions, int shard, int term, int attemptId) {
        for (Message message : model.network) {
            Vote vote = switch (message) {
                case PeerVote sent when sent.shard() != shard -> sent.vote();
                case DurableVote sent
                when sent.shard() != shard
                        && sent.vote().reason() != Reason.YES
                        && !model.isEnabled(Rule.PEER_IGNORES_LATE_VOTE) -> sent.vote();
                default -> Vote.ABSENT;
            };
            if (vote.attemptId() == attemptId) actions.add(new DeliverPeerVote(shard, term, vote));
        }
    }

    private boolean canPrepare(int shard, int term, LoggedRecord logged) {
        Leader leader = model.getLeader(shard, term);
        return (leader.getTail().records().getFirst().equals(logged) || !model.isEnabled(Rule.RECORD_PREPARED_IN_ORDER))
                && (leader.committed().findRecord(logged.attemptId()) != null
                        || !model.isEnabled(Rule.RECORD_PREPARED_AFTER_COMMIT));
    }

    /** The vote is durable without an entry, since every later leader computes it again. */
    void prepareRecord(int shard, int term, int attemptId) {
        ShardState tail = model.getLeader(shard, term).getTail();
        LoggedRecord logged = tail.findRecord(attemptId);
        Reason reason = tail.evaluateCondition();
        int timestamp = model.isEnabled(Rule.TIMESTAMP_IGNORES_LOST_ENTRIES)
                ? logged.timestamp()
                : Math.max(logged.timestamp(), tail.timestamps().last() + 1);
        var vote = new Vote(
                attemptId,
                logged.voteId(),
                reason,
                tail.value(),
                Resolution.UNRESOLVED,
                reason == Reason.YES ? timestamp : 0);
        model.sendMessage(new PreparedRecord(shard, term, vote));
        model.sendMessage(new DurableVote(shard, vote));
        if (logged.hasPeer()) model.sendMessage(new PeerVote(shard, vote));
        if (reason != Reason.YES) model.appendEntry(shard, term, resolveRecord(shard, tail, vote, Result.ABANDONED));
        else if (!logged.hasPeer() || !model.isEnabled(Rule.PEER_YES_BEFORE_INSTALL))
            installVote(shard, term, vote, vote);
    }

    /** Replaces the record by an ordinary no vote. Later records go first, so that each prefix of the log is valid. */
    void rejectRecord(int shard, int term, int attemptId) {
        ShardState tail = model.getLeader(shard, term).getTail();
        LoggedRecord last = tail.records().getLast();
        if (last.attemptId() != attemptId && model.isEnabled(Rule.PEER_REJECT_CASCADES)) {
            rejectRecord(shard, term, last.attemptId());
            rejectRecord(shard, term, attemptId);
            return;
        }
        model.appendEntry(shard, term, removeRecord(tail, attemptId));
        model.appendVote(shard, term, attemptId, Reason.CONFLICT, false, 0);
        Vote vote = model.getLeader(shard, term).getTail().findVote(attemptId);
        if (!model.isEnabled(Rule.PEER_REJECT_REPORTED_AFTER_COMMIT) && vote != null)
            model.sendMessage(new DurableVote(shard, vote));
        if (!model.isEnabled(Rule.PEER_RELEASE_NEEDS_DURABLE_NO) && vote != null)
            model.sendMessage(new PeerVote(shard, vote));
    }

    void handlePeerVote(int shard, int term, Vote peerVote) {
        ShardState tail = model.getLeader(shard, term).getTail();
        Vote vote = findPreparedVote(shard, term, tail.findRecord(peerVote.attemptId()));
        if (peerVote.reason() == Reason.YES) installVote(shard, term, vote, peerVote);
        else model.appendEntry(shard, term, resolveRecord(shard, tail, vote, Result.ABANDONED));
    }

    /** Readers and later records can see the install, so it is checked like a reply. */
    private void installVote(int shard, int term, Vote vote, Vote peerVote) {
        Result result = Result.combineVotes(vote, vote).withTimestamp(Math.max(vote.timestamp(), peerVote.timestamp()));
        model.appendEntry(
                shard, term, resolveRecord(shard, model.getLeader(shard, term).getTail(), vote, result));
        model.sendMessage(new ClientReply(vote.attemptId(), result));
    }

    /** Handles a request for an attempt with a record. Returns false to treat the attempt as one without a vote. */
    boolean handleRequest(int shard, int term, Request request) {
        ShardState tail = model.getLeader(shard, term).getTail();
        int attemptId = request.attemptId();
        LoggedRecord logged = tail.findRecord(attemptId);
        Vote vote = findPreparedVote(shard, term, logged);
        switch (request) {
            case Prepare _, FinalPrepare _, RecordOperation _ -> {
                if (vote != null) model.sendMessage(new DurableVote(shard, vote));
            }
            case Query query -> {
                if (vote == null && !model.isEnabled(Rule.RECORD_QUERY_AFTER_EVALUATION)) return false;
                Message[] replies = vote == null
                        ? new Message[0]
                        : new Message[] {new QueryReply(shard, query.term(), attemptId, vote)};
                model.appendEntry(shard, term, tail.setFence(query.term()), replies);
            }
            case Commit commit -> {
                if (vote != null) model.appendEntry(shard, term, resolveRecord(shard, tail, vote, commit.result()));
            }
            case Release _ -> {
                if (vote == null && !model.isEnabled(Rule.PEER_RELEASE_AFTER_EVALUATION))
                    vote = new Vote(attemptId, logged.voteId(), Reason.YES, tail.value(), Resolution.UNRESOLVED, 0);
                if (vote != null) model.appendEntry(shard, term, resolveRecord(shard, tail, vote, Result.ABANDONED));
            }
            case Finalize finalize
            when finalize.result().outcome() == Outcome.COMMITTED -> {
                if (vote == null) return model.isEnabled(Rule.RECORD_FINALIZE_AFTER_EVALUATION);
                model.recordDrop(shard, term, attemptId);
                model.appendEntry(
                        shard,
                        term,
                        resolveRecord(shard, tail, vote, finalize.result()).setVote(attemptId, null),
                        new FinalizeAcknowledgement(shard, attemptId));
            }
            case Finalize _ -> dropRecord(shard, term, attemptId);
            case OrphanRelease orphan -> {
                // It also follows the End of a commit, whose install only a deposed leader can lack.
                boolean isConfirmed =
                        term == model.getCurrentTerm(shard) || !model.isEnabled(Rule.PEER_ORPHAN_RELEASE_CONFIRMS_TERM);
                if (orphan.shard() == shard && orphan.voteId() == logged.voteId() && isConfirmed)
                    dropRecord(shard, term, attemptId);
            }
        }
        return true;
    }

    private void dropRecord(int shard, int term, int attemptId) {
        model.recordDrop(shard, term, attemptId);
        model.appendEntry(shard, term, removeRecord(model.getLeader(shard, term).getTail(), attemptId));
    }

    /** Replaces the record by {@code vote}, which is resolved according to {@code result}. */
    private ShardState resolveRecord(int shard, ShardState state, Vote vote, Result result) {
        ShardState voted = removeRecord(state, vote.attemptId()).setVote(vote.attemptId(), vote);
        return model.resolveVote(shard, voted, vote, result);
    }

    private static ShardState removeRecord(ShardState state, int attemptId) {
        return state.setRecords(state.records().stream()
                .filter(logged -> logged.attemptId() != attemptId)
                .toList());
    }

    /** Returns null unless the leader of {@code term} has evaluated {@code logged}. */
    Vote findPreparedVote(int shard, int term, LoggedRecord logged) {
        for (Message message : model.network) {
            if (message instanceof PreparedRecord prepared
                    && prepared.shard() == shard
                    && prepared.term() == term
                    && prepared.vote().attemptId() == logged.attemptId()
                    && prepared.vote().voteId() == logged.voteId()) return prepared.vote();
        }
        return null;
    }

    private static boolean isInherited(int term, LoggedRecord logged) {
        return logged.voteId() / 10 < term;
    }

    /** An earlier leader may have prepared an inherited record, so its attempt may have been reported. */
    boolean blocksReads(int shard, int term) {
        return model.isEnabled(Rule.RECORD_READ_WAITS_FOR_INHERITED)
                && model.getLeader(shard, term).getTail().records().stream()
                        .anyMatch(logged -> isInherited(term, logged));
    }

    // Invariants and liveness.

    void checkStableVote(PreparedRecord prepared) {
        Vote expected = prepared.vote();
        for (Vote vote : model.listVotes(prepared.shard(), expected.attemptId(), true)) {
            if (vote.voteId() == expected.voteId() && !vote.equals(expected))
                throw new InvariantViolation("a record has two durable votes: %s and %s", expected, vote);
        }
    }

    /** Takes the steps that the current leader cannot omit. A record waits only for an inherited one. */
    void runRequiredSteps(int shard) {
        int term = model.getCurrentTerm(shard);
        for (LoggedRecord committed : model.getCommittedState(shard).records()) {
            int attemptId = committed.attemptId();
            LoggedRecord logged = model.getLeader(shard, term).getTail().findRecord(attemptId);
            if (logged == null) continue;
            if (model.isOrphan(model.getCurrentTerm(COORDINATOR), attemptId)) dropRecord(shard, term, attemptId);
            else if (findPreparedVote(shard, term, logged) == null) {
                if (canPrepare(shard, term, logged)) prepareRecord(shard, term, attemptId);
                else if (!isInherited(
                        term, model.getLeader(shard, term).getTail().records().getFirst()))
                    rejectRecord(shard, term, attemptId);
            }
        }
    }
}
