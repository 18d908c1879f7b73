package wold.model;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Executable model of the parallel form of the commit protocol. Shard 0 coordinates; shards 1 and 2 own one item each.
 * Every transaction writes both items, on the condition that item 1 has no plain write. {@link RecordSteps} has the
 * steps of hot items.
 *
 * <p>Encodings: an item value is its write history, one decimal digit per write (the token, or PLAIN_WRITER);
 * attemptId = 100 * token + 10 * term + ordinal; voteId = 10 * term + ordinal. A revocation is stored as an attempt
 * with ordinal 0, which has its outcome and its End from the start.
 *
 * <p>The network is a set that only grows, so an action that needs received messages tests for their presence.
 */
@SuppressWarnings("ReferenceEquality")
public class TransactionModel {
    static final int COORDINATOR = 0;
    static final int[] PARTICIPANTS = {1, 2};
    static final int[] HOT_SHARD_SETS = {0, 0, 0b010, 0b100, 0b110, 0b110};
    static final int PLAIN_WRITER = 9;
    static final int MAX_VOTES_PER_ATTEMPT_AND_TERM = 2;
    static final int MAX_CLOCK_SKEW = 8;
    static final int MAX_SCHEDULE_STEPS = 160;
    static final int MAX_SETUP_STEPS = 40;
    static final int MAX_QUIESCENCE_ROUNDS = 6;
    static final int MAX_QUIESCENCE_ROUNDS_WITH_RECORDS = 12;
    static final int MAX_FRONTIER_SIZE = 6_000_000;

    enum Rule {
        // Rules that the protocol states.
        FENCE,
        COMMIT_VOTE_ID,
        KEEP_VOTE_UNTIL_FINALIZE,
        NO_COMMIT_AFTER_RELEASE,
        OUTCOME_AFTER_BEGIN_COMMITS,
        RELEASED_VOTE_IS_ABANDONED,
        FINALIZE_AFTER_DECISION_COMMITS,
        END_AFTER_ACKNOWLEDGEMENTS,
        NO_COMMITTED_NOTICE_AFTER_RELEASE,
        NO_ABANDON_AFTER_NOTICE,
        NO_RELEASE_AFTER_COMMITTED_NOTICE,
        NOTICE_BEGIN_POSITION,
        ORPHAN_RELEASE,
        ORPHAN_TERM_CHECK,
        ORPHAN_DECISION_COMMITTED,
        ORPHAN_VOTE_ID,
        READ_WAITS_FOR_MARK,
        READ_CONFIRMS_TERM,
        READ_WAITS_FOR_COMMIT,
        SECOND_PASS_COMPARISON,
        SECOND_PASS_MARK_CHECK,
        FIRST_PASS_AT_LEADER,
        // Rules that the first draft of the protocol omitted or left ambiguous.
        RESOLVE_ONCE,
        FINALIZE_ALWAYS_APPENDS,
        EXPIRY_AFTER_END,
        ONLY_BEGIN_TERM_RELEASES,
        NO_NOTICE_AFTER_DECISION,
        READ_WAITS_FOR_RESOLVE_ENTRY,
        SECOND_PASS_AFTER_BARRIER,
        // Rules that were added with CancelTransaction and with a first pass that returns tail values.
        REVOKED_REPLY_AFTER_COMMIT,
        REVOKED_REPLAY_AFTER_COMMIT,
        NO_REVOKE_WHILE_RUNNING,
        NO_BEGIN_AFTER_REVOKE,
        FIRST_PASS_WAITS_FOR_MARK,
        SECOND_PASS_SAME_TERM,
        // Rules that were added with watermarks.
        DECIDED_WATERMARK_IS_COMMITTED,
        RESOLVED_WATERMARK_IS_COMMITTED,
        WATERMARK_DROPS_RESOLVED_ONLY,
        // Rules of records.
        RECORD_AFTER_BEGIN_COMMITS,
        RECORD_AFTER_DURABLE_VOTES,
        RECORD_NOT_AFTER_RELEASE,
        RECORD_ENDS_TIMEOUT,
        RECORD_RELEASE_NEEDS_DURABLE_NO,
        RECORD_OBEYS_FENCE,
        RECORD_OBEYS_MARK,
        RECORD_SAME_TERM,
        RECORD_NO_LATER_DROP,
        RECORD_EXCLUDES_VOTES,
        RECORD_EXCLUDES_PLAIN_WRITES,
        RECORD_PREPARED_AFTER_COMMIT,
        RECORD_PREPARED_IN_ORDER,
        RECORD_QUERY_AFTER_EVALUATION,
        RECORD_FINALIZE_AFTER_EVALUATION,
        RECORD_HOLDS_WATERMARK,
        RECORD_READ_WAITS_FOR_INHERITED,
        // Rules of records with peers.
        PEER_YES_BEFORE_INSTALL,
        PEER_ORDER_KEY,
        PEER_READ_WAITS_FOR_MARK,
        PEER_INHERITED_IS_NOT_REJECTED,
        PEER_REJECT_REPORTED_AFTER_COMMIT,
        PEER_REJECT_CASCADES,
        PEER_RELEASE_NEEDS_DURABLE_NO,
        PEER_RELEASE_AFTER_EVALUATION,
        PEER_IGNORES_LATE_VOTE,
        PEER_ORPHAN_RELEASE_CONFIRMS_TERM,
        PEER_RECORD_KEEPS_PEERS,
        // Rules that were added with the last agent.
        FINAL_AFTER_BEGIN_COMMITS,
        FINAL_AFTER_DURABLE_VOTES,
        NO_FINAL_AFTER_RELEASE,
        NO_TIMEOUT_AFTER_FINAL,
        FINAL_RELEASE_NEEDS_DURABLE_NO,
        FINAL_SAME_TERM,
        FINAL_NO_LATER_DROP,
        FINAL_COUNTS_FINALIZE_DROPS,
        FINAL_COUNTS_ORDINARY_DROPS,
        FINAL_KEEPS_VOTE,
        FINAL_OBEYS_FENCE,
        FINAL_OBEYS_MARK,
        DEFERRED_SHARD_VOTES,
        // Rules of commit timestamps.
        TIMESTAMP_EXCEEDS_LOG,
        TIMESTAMP_IS_MAXIMUM,
        TIMESTAMP_IGNORES_LOST_VOTES,
        TIMESTAMP_ADVANCES_AT_INSTALL,
        TIMESTAMP_IN_RECORD,
        TIMESTAMP_IGNORES_LOST_ENTRIES,
        TIMESTAMP_RESOLVED_BELOW_RECORD,
        TIMESTAMP_IN_FINAL_PREPARE,
        TIMESTAMP_IN_DECISION,
        TIMESTAMP_RESOLVED_BELOW_PENDING_VOTE,
        TIMESTAMP_RESOLVED_IS_COMMITTED
    }

    enum ReaderMode {
        NONE,
        SINGLE,
        DOUBLE_COLLECT
    }

    /**
     * With {@code isReduced}, shard 2 never fails over, and a shard that has no failover left commits each entry at
     * once. A later commit would only delay messages, which the network already does. {@code hotShards} is the bit set of
     * the participants that request records. With {@code maxDeferrals} of 0, no attempt has a last agent. {@code clockSeed} selects the
     * reading of each leader's clock; if it is 0, no leader logs its clock without a write.
     */
    record Bounds(
            String name,
            int tokenCount,
            int maxAttempts,
            int maxCoordinatorFailovers,
            int maxParticipantFailovers,
            int maxNotices,
            boolean hasPlainWrite,
            boolean hasExpiry,
            ReaderMode reader,
            boolean isReduced,
            boolean hasRevoke,
            int maxDeferrals,
            int hotShards,
            long clockSeed) {
        boolean isHot(int shard) {
            return (hotShards & 1 << shard) != 0;
        }
    }

    static final List<Bounds> EXHAUSTIVE_BOUNDS = List.of(
            new Bounds("recovery", 1, 1, 2, 0, 1, true, true, ReaderMode.NONE, true, false, 0, 0, 0),
            new Bounds("notice", 1, 1, 0, 1, 2, true, true, ReaderMode.NONE, true, false, 0, 0, 0),
            new Bounds("read", 1, 1, 0, 1, 0, true, false, ReaderMode.SINGLE, true, false, 0, 0, 0),
            new Bounds("collect", 1, 1, 0, 1, 0, false, false, ReaderMode.DOUBLE_COLLECT, true, false, 0, 0, 0),
            new Bounds("resend", 1, 2, 0, 0, 1, false, false, ReaderMode.NONE, true, false, 0, 0, 0),
            new Bounds("conflict", 2, 2, 0, 0, 0, false, false, ReaderMode.NONE, true, false, 0, 0, 0),
            new Bounds("failover", 1, 1, 1, 1, 1, false, false, ReaderMode.NONE, true, false, 0, 0, 0),
            new Bounds("resend-recovery", 1, 2, 1, 0, 0, false, false, ReaderMode.NONE, true, false, 0, 0, 0),
            new Bounds("revoke", 1, 1, 2, 0, 1, false, true, ReaderMode.NONE, true, true, 0, 0, 0),
            new Bounds("revoke-resend", 1, 2, 1, 0, 0, false, false, ReaderMode.NONE, true, true, 0, 0, 0),
            new Bounds("final-notice", 1, 1, 0, 1, 1, true, true, ReaderMode.NONE, true, false, 1, 0, 0),
            new Bounds("final-recovery", 1, 1, 1, 0, 1, true, true, ReaderMode.NONE, true, true, 2, 0, 0),
            new Bounds("final-read", 1, 1, 0, 1, 0, false, false, ReaderMode.SINGLE, true, false, 1, 0, 0),
            new Bounds("final-collect", 1, 1, 0, 1, 0, false, false, ReaderMode.DOUBLE_COLLECT, true, false, 1, 0, 0),
            new Bounds("final-failover", 1, 1, 1, 1, 0, false, false, ReaderMode.NONE, true, false, 1, 0, 0),
            new Bounds("final-resend", 1, 2, 0, 0, 0, false, false, ReaderMode.NONE, true, false, 1, 0, 0),
            new Bounds("final-conflict", 2, 2, 0, 0, 0, false, false, ReaderMode.NONE, true, false, 1, 0, 0),
            new Bounds("record-recovery", 1, 1, 1, 0, 0, true, true, ReaderMode.NONE, true, false, 0, 0b010, 0),
            new Bounds("peer-recovery", 1, 1, 1, 0, 0, true, true, ReaderMode.NONE, true, false, 0, 0b110, 0));

    enum Outcome {
        UNDECIDED,
        COMMITTED,
        CANCELLED,
        ABANDONED,
        REVOKED
    }

    enum Reason {
        NO_VOTE,
        YES,
        CONFLICT,
        CONDITION_FAILED
    }

    enum Resolution {
        UNRESOLVED,
        INSTALLED,
        RELEASED
    }

    /** The outcome of an attempt with the reason and vote id of each participant. */
    record Result(Outcome outcome, Reason reason1, Reason reason2, int voteId1, int voteId2, int timestamp) {
        static final Result UNDECIDED = new Result(Outcome.UNDECIDED, Reason.NO_VOTE, Reason.NO_VOTE, 0, 0, 0);
        static final Result ABANDONED = new Result(Outcome.ABANDONED, Reason.NO_VOTE, Reason.NO_VOTE, 0, 0, 0);
        static final Result REVOKED = new Result(Outcome.REVOKED, Reason.NO_VOTE, Reason.NO_VOTE, 0, 0, 0);

        static Result combineVotes(Vote first, Vote second) {
            boolean isUnanimous = first.reason == Reason.YES && second.reason == Reason.YES;
            return new Result(
                    isUnanimous ? Outcome.COMMITTED : Outcome.CANCELLED,
                    first.reason,
                    second.reason,
                    first.voteId,
                    second.voteId,
                    Math.max(first.timestamp, second.timestamp));
        }

        Result withTimestamp(int newTimestamp) {
            return new Result(outcome, reason1, reason2, voteId1, voteId2, newTimestamp);
        }

        int getVoteId(int shard) {
            return shard == 1 ? voteId1 : voteId2;
        }

        boolean isSameReply(Result other) {
            return outcome == other.outcome && reason1 == other.reason1 && reason2 == other.reason2;
        }

        long computeHash() {
            return mixHash(
                    hashFields(outcome.ordinal(), reason1.ordinal(), reason2.ordinal(), voteId1, voteId2), timestamp);
        }

        @Override
        public String toString() {
            return voteId1 == 0
                    ? outcome.name()
                    : "%s(%s:%d,%s:%d)".formatted(outcome, reason1, voteId1, reason2, voteId2);
        }
    }

    record Vote(int attemptId, int voteId, Reason reason, long baseValue, Resolution resolution, int timestamp) {
        static final Vote ABSENT = new Vote(0, 0, Reason.NO_VOTE, 0, Resolution.UNRESOLVED, 0);

        boolean isPending() {
            return reason == Reason.YES && resolution == Resolution.UNRESOLVED;
        }

        long computeHash() {
            return mixHash(hashFields(attemptId, voteId, reason.ordinal(), baseValue, resolution.ordinal()), timestamp);
        }
    }

    /** An operation in the log that has no resolution. A record without a peer has an {@code orderKey} too. */
    record LoggedRecord(int attemptId, int voteId, int orderKey, boolean hasPeer, int timestamp) {}

    record Attempt(int attemptId, Result result, boolean hasEnd) {}

    // Messages are sent by the coordinator (Request), by a participant, or are observations for the invariants.
    sealed interface Message {}

    sealed interface Request extends Message {
        int term();

        int attemptId();
    }

    record Prepare(int term, int attemptId) implements Request {}

    record FinalPrepare(int term, int attemptId, Deferral deferral, int timestamp) implements Request {}

    record Commit(int term, int attemptId, Result result) implements Request {}

    /** {@code orderKey} is 0 without a peer. */
    record RecordOperation(int term, int attemptId, Deferral deferral, int orderKey, int timestamp)
            implements Request {}

    record Release(int term, int attemptId) implements Request {}

    record Finalize(int term, int attemptId, Result result) implements Request {}

    record Query(int term, int attemptId) implements Request {}

    record OrphanRelease(int term, int attemptId, int shard, int voteId) implements Request {}
    /** Answers a Prepare with the tail position of a leader that has no vote. See {@link DropTracker} for the index. */
    record Deferral(int shard, int attemptId, int term, int index) implements Message {}

    record TentativeVote(int shard, Vote vote) implements Message {}

    record DurableVote(int shard, Vote vote) implements Message {}

    record PeerVote(int shard, Vote vote) implements Message {}
    /** The leader of {@code term} has appended a record. */
    record AppendedRecord(int shard, int term, int attemptId, int voteId) implements Message {}
    /** The leader of {@code term} has evaluated a record, and keeps {@code vote} in its memory. */
    record PreparedRecord(int shard, int term, Vote vote) implements Message {}

    record QueryReply(int shard, int term, int attemptId, Vote vote) implements Message {}

    record FinalizeAcknowledgement(int shard, int attemptId) implements Message {}

    record Notice(int attemptId, Result result) implements Message {}
    /** The Begin (voteId 0) or Vote entry is in the committed log, whether or not its leader knows. */
    record CommittedPosition(int shard, int attemptId, int voteId) implements Message {}

    record ClientReply(int attemptId, Result result) implements Message {}

    record PlainWriteReply() implements Message {}

    record ReadReply(int shard, long value) implements Message {}

    static long hashMessage(Message message) {
        return switch (message) {
            case Prepare(int term, int attemptId) -> hashFields(1, term, attemptId, 0, 0);
            case Commit(int term, int attemptId, Result result) ->
                hashFields(2, term, attemptId, result.computeHash(), 0);
            case Release(int term, int attemptId) -> hashFields(3, term, attemptId, 0, 0);
            case Finalize(int term, int attemptId, Result result) ->
                hashFields(4, term, attemptId, result.computeHash(), 0);
            case Query(int term, int attemptId) -> hashFields(5, term, attemptId, 0, 0);
            case OrphanRelease(int term, int attemptId, int shard, int voteId) ->
                hashFields(6, term, attemptId, shard, voteId);
            case TentativeVote(int shard, Vote vote) -> hashFields(7, shard, vote.computeHash(), 0, 0);
            case DurableVote(int shard, Vote vote) -> hashFields(8, shard, vote.computeHash(), 0, 0);
            case QueryReply(int shard, int term, int attemptId, Vote vote) ->
                hashFields(9, shard, term, attemptId, vote.computeHash());
            case FinalizeAcknowledgement(int shard, int attemptId) -> hashFields(10, shard, attemptId, 0, 0);
            case Notice(int attemptId, Result result) -> hashFields(11, attemptId, result.computeHash(), 0, 0);
            case CommittedPosition(int shard, int attemptId, int voteId) -> hashFields(12, shard, attemptId, voteId, 0);
            case ClientReply(int attemptId, Result result) -> hashFields(13, attemptId, result.computeHash(), 0, 0);
            case PlainWriteReply() -> hashFields(14, 0, 0, 0, 0);
            case ReadReply(int shard, long value) -> hashFields(15, shard, value, 0, 0);
            case RecordOperation operation ->
                hashFields(
                        16, operation.term, hashMessage(operation.deferral), operation.orderKey, operation.timestamp);
            case PeerVote(int shard, Vote vote) -> hashFields(19, shard, vote.computeHash(), 0, 0);
            case AppendedRecord(int shard, int term, int attemptId, int voteId) ->
                hashFields(20, shard, term, attemptId, voteId);
            case PreparedRecord(int shard, int term, Vote vote) -> hashFields(21, shard, term, vote.computeHash(), 0);
            case Deferral(int shard, int attemptId, int term, int index) ->
                hashFields(17, shard, attemptId, term, index);
            case FinalPrepare(int term, int attemptId, Deferral deferral, int timestamp) ->
                hashFields(18, term, attemptId, hashMessage(deferral), timestamp);
        };
    }

    /** The highest timestamp in a log prefix, and the commit timestamp of each write of the item, in order. */
    record Timestamps(int last, List<Integer> writes) {
        Timestamps advanceTo(int timestamp) {
            return new Timestamps(Math.max(last, timestamp), writes);
        }

        Timestamps addWrite(int timestamp) {
            return new Timestamps(last, appendElement(writes, timestamp));
        }
    }

    /** The state machine of a shard after a log prefix. {@code markOwner} is an attemptId, or 0 if unmarked. */
    record ShardState(
            long value,
            int markOwner,
            int fenceTerm,
            List<Vote> votes,
            List<Attempt> attempts,
            Timestamps timestamps,
            List<LoggedRecord> records) {
        static final ShardState INITIAL =
                new ShardState(0, 0, 0, List.of(), List.of(), new Timestamps(0, List.of()), List.of());

        Vote findVote(int attemptId) {
            for (Vote vote : votes) if (vote.attemptId == attemptId) return vote;
            return null;
        }

        Attempt findAttempt(int attemptId) {
            for (Attempt attempt : attempts) if (attempt.attemptId == attemptId) return attempt;
            return null;
        }

        LoggedRecord findRecord(int attemptId) {
            for (LoggedRecord logged : records) if (logged.attemptId == attemptId) return logged;
            return null;
        }

        Reason evaluateCondition() {
            return countWrites(value, PLAIN_WRITER) > 0 ? Reason.CONDITION_FAILED : Reason.YES;
        }

        ShardState setRecords(List<LoggedRecord> newRecords) {
            return new ShardState(value, markOwner, fenceTerm, votes, attempts, timestamps, newRecords);
        }

        ShardState setItem(long newValue, int newMarkOwner) {
            return new ShardState(newValue, newMarkOwner, fenceTerm, votes, attempts, timestamps, records);
        }

        ShardState setTimestamps(Timestamps newTimestamps) {
            return new ShardState(value, markOwner, fenceTerm, votes, attempts, newTimestamps, records);
        }

        ShardState setFence(int term) {
            return new ShardState(value, markOwner, Math.max(term, fenceTerm), votes, attempts, timestamps, records);
        }

        /** Replaces the vote for {@code attemptId}; a null {@code vote} removes it. */
        ShardState setVote(int attemptId, Vote vote) {
            var newVotes = new ArrayList<>(votes);
            newVotes.removeIf(existing -> existing.attemptId == attemptId);
            if (vote != null) newVotes.add(vote);
            newVotes.sort(Comparator.comparingInt(Vote::attemptId));
            return new ShardState(value, markOwner, fenceTerm, List.copyOf(newVotes), attempts, timestamps, records);
        }

        /** Replaces the record of {@code attemptId}; a null {@code attempt} removes it. */
        ShardState setAttempt(int attemptId, Attempt attempt) {
            var newAttempts = new ArrayList<>(attempts);
            newAttempts.removeIf(existing -> existing.attemptId == attemptId);
            if (attempt != null) newAttempts.add(attempt);
            newAttempts.sort(Comparator.comparingInt(Attempt::attemptId));
            return new ShardState(value, markOwner, fenceTerm, votes, List.copyOf(newAttempts), timestamps, records);
        }

        long computeHash() {
            long hash = hashFields(value, markOwner, fenceTerm, timestamps.last, timestamps.writes.hashCode());
            for (Vote vote : votes) hash = mixHash(hash, vote.computeHash());
            for (LoggedRecord logged : records)
                hash = hashFields(
                        hash,
                        logged.attemptId,
                        logged.voteId,
                        logged.hasPeer ? logged.orderKey : -logged.orderKey,
                        logged.timestamp);
            for (Attempt attempt : attempts)
                hash = hashFields(hash, attempt.attemptId, attempt.result.computeHash(), attempt.hasEnd ? 1 : 0, 0);
            return hash;
        }
    }

    /** An uncommitted log entry: the state after it, and the messages that are sent when it commits. */
    record Entry(ShardState state, List<Message> outputs) {}

    record Leader(ShardState committed, List<Entry> suffix, long hash) {
        static Leader createLeader(ShardState committed, List<Entry> suffix) {
            long hash = committed.computeHash();
            for (Entry entry : suffix) {
                long outputHash = 0;
                for (Message output : entry.outputs) outputHash += hashMessage(output);
                hash = hashFields(hash, entry.state.computeHash(), outputHash, 0, 0);
            }
            return new Leader(committed, suffix, hash);
        }

        ShardState getTail() {
            return suffix.isEmpty() ? committed : suffix.getLast().state;
        }
    }

    /**
     * A participant leader's volatile state. Log indexes matter only in relation to deferrals, so an index here is the
     * number of deferrals that this leader had sent before. A vote that is absent from the map has index 0.
     */
    record DropTracker(int deferralCount, Map<Integer, Integer> voteIndexByAttempt, int highestDroppedIndex) {
        static final DropTracker INITIAL = new DropTracker(0, Map.of(), 0);

        DropTracker addDeferral() {
            return new DropTracker(deferralCount + 1, voteIndexByAttempt, highestDroppedIndex);
        }

        DropTracker addVote(int attemptId) {
            if (deferralCount == highestDroppedIndex) return this;
            var indexes = new HashMap<>(voteIndexByAttempt);
            indexes.put(attemptId, deferralCount);
            return new DropTracker(deferralCount, Map.copyOf(indexes), highestDroppedIndex);
        }

        DropTracker dropVote(int attemptId) {
            Integer index = voteIndexByAttempt.get(attemptId);
            if (index == null) return this;
            var indexes = new HashMap<>(voteIndexByAttempt);
            indexes.values().removeIf(other -> other <= index);
            return new DropTracker(deferralCount, Map.copyOf(indexes), index);
        }

        long computeHash() {
            long indexHash = 0;
            for (var entry : voteIndexByAttempt.entrySet()) indexHash += mixHash(entry.getKey(), entry.getValue());
            return hashFields(deferralCount, indexHash, highestDroppedIndex, 0, 0);
        }
    }

    /** One shard's part of a read. {@code passCount} is 0 before the request arrives, 1 after, 2 once answered. */
    record ReadProgress(int passCount, int term, int awaitedAttemptId, long firstValue) {
        static final ReadProgress INITIAL = new ReadProgress(0, 0, 0, 0);
    }

    sealed interface Action {}

    record Submit(int term, int token) implements Action {}

    record Revoke(int term, int token) implements Action {}
    /** Answers a submit or a cancel of a token that the tail holds as revoked. */
    record ReplayRevocation(int term, int attemptId) implements Action {}

    record Deliver(int shard, int term, Request request) implements Action {}

    record CommitEntry(int shard) implements Action {}

    record Failover(int shard, int retainedCount) implements Action {}

    record ReleaseEarly(int term, int attemptId) implements Action {}

    record Abandon(int term, int attemptId) implements Action {}

    record SendNotice(int attemptId, Result result) implements Action {}

    record SendRecord(RecordOperation operation) implements Action {}

    record PrepareRecord(int shard, int term, int attemptId) implements Action {}

    record RejectRecord(int shard, int term, int attemptId) implements Action {}

    record DeliverPeerVote(int shard, int term, Vote vote) implements Action {}

    record Defer(int shard, int term, int attemptId) implements Action {}

    record SendFinalPrepare(FinalPrepare prepare) implements Action {}

    record Decide(int term, int attemptId, Result result) implements Action {}

    record AppendEnd(int term, int attemptId) implements Action {}

    record DropVote(int shard, int term, int attemptId) implements Action {}

    record Expire(int token) implements Action {}

    record WritePlain(int term) implements Action {}

    record AdvanceTimestamp(int shard, int term) implements Action {}

    record StartRead(int shard, int term) implements Action {}

    record ReadFollower(int shard, long value) implements Action {}

    record FinishRead(int shard, int term) implements Action {}

    static final class InvariantViolation extends RuntimeException {
        @SuppressWarnings("AnnotateFormatMethod") // The model runs without a class path.
        InvariantViolation(String format, Object... arguments) {
            super(format.formatted(arguments), null, false, false);
        }
    }

    /** The global state. Arrays are copied on write, so {@link #copyState} is shallow. */
    static final class ModelState implements Cloneable {
        final Bounds bounds;
        final Set<Rule> rules;
        /** Indexed by shard, then by term - 1. Only the last leader of a shard can commit. */
        Leader[][] leaders = new Leader[3][];
        /** Keyed by 10 * shard + term. */
        Map<Integer, DropTracker> dropTrackers = Map.of();

        Message[] network = {};
        long[] messageHashes = {};
        ReadProgress[] reads = {ReadProgress.INITIAL, ReadProgress.INITIAL, ReadProgress.INITIAL};
        /** Bit set of the writers that were reported committed before the read started; -1 before it starts. */
        int requiredWriters = -1;

        /** The highest resolved timestamp that each shard has published. */
        int[] resolvedTimestamps = new int[3];

        int expiredTokens;
        int attemptCount;
        boolean isPlainWriteSubmitted;
        boolean isQuiescing;

        ModelState(Bounds bounds, Set<Rule> rules) {
            this.bounds = bounds;
            this.rules = rules;
            Arrays.setAll(leaders, _ -> new Leader[] {Leader.createLeader(ShardState.INITIAL, List.of())});
        }

        ModelState copyState() {
            try {
                return (ModelState) clone();
            } catch (CloneNotSupportedException exception) {
                throw new AssertionError(exception);
            }
        }

        long computeHash() {
            long networkHash = 0;
            for (long messageHash : messageHashes) networkHash += messageHash;
            for (var entry : dropTrackers.entrySet())
                networkHash += mixHash(entry.getKey(), entry.getValue().computeHash());
            long hash = hashFields(
                    networkHash, requiredWriters, expiredTokens, attemptCount, isPlainWriteSubmitted ? 1 : 0);
            for (int shard = 0; shard < leaders.length; shard++) {
                for (Leader leader : leaders[shard]) hash = mixHash(hash, leader.hash + shard);
                ReadProgress read = reads[shard];
                hash = hashFields(hash, read.passCount, read.term, read.awaitedAttemptId, read.firstValue);
            }
            return hash;
        }

        boolean isEnabled(Rule rule) {
            return rules.contains(rule);
        }

        // Network and replicated logs.

        boolean wasSent(Message message) {
            long hash = hashMessage(message);
            for (long messageHash : messageHashes) if (messageHash == hash) return true;
            return false;
        }

        int countMessages(Predicate<Message> predicate) {
            int count = 0;
            for (Message message : network) if (predicate.test(message)) count++;
            return count;
        }

        void sendMessage(Message message) {
            if (wasSent(message)) return;
            network = Arrays.copyOf(network, network.length + 1);
            network[network.length - 1] = message;
            messageHashes = Arrays.copyOf(messageHashes, network.length);
            messageHashes[network.length - 1] = hashMessage(message);
        }

        int getCurrentTerm(int shard) {
            return leaders[shard].length;
        }

        Leader getLeader(int shard, int term) {
            return leaders[shard][term - 1];
        }

        DropTracker getDropTracker(int shard, int term) {
            return dropTrackers.getOrDefault(10 * shard + term, DropTracker.INITIAL);
        }

        void setDropTracker(int shard, int term, DropTracker tracker) {
            if (tracker == getDropTracker(shard, term)) return;
            var trackers = new HashMap<>(dropTrackers);
            trackers.put(10 * shard + term, tracker);
            dropTrackers = Map.copyOf(trackers);
        }

        ShardState getCommittedState(int shard) {
            return getLeader(shard, getCurrentTerm(shard)).committed;
        }

        void setLeader(int shard, int term, ShardState committed, List<Entry> suffix) {
            leaders = leaders.clone();
            leaders[shard] = Arrays.copyOf(leaders[shard], Math.max(term, leaders[shard].length));
            leaders[shard][term - 1] = Leader.createLeader(committed, suffix);
        }

        /** An entry that changes no state is merged into the previous entry, which keeps the state space finite. */
        void appendEntry(int shard, int term, ShardState state, Message... outputs) {
            Leader leader = getLeader(shard, term);
            boolean isCurrent = term == getCurrentTerm(shard);
            if (state.equals(leader.getTail())) {
                if (isCurrent) for (Message output : outputs) sendAfterTailCommits(shard, term, output);
            } else if (isCurrent) {
                setLeader(
                        shard,
                        term,
                        leader.committed,
                        appendElement(leader.suffix, new Entry(state, List.of(outputs))));
            } else {
                setLeader(shard, term, leader.committed, List.of(new Entry(state, List.of())));
            }
        }

        /** A deposed leader with an empty suffix also sends {@code message}: all of its entries have committed. */
        void sendAfterTailCommits(int shard, int term, Message message) {
            Leader leader = getLeader(shard, term);
            if (leader.suffix.isEmpty()) {
                sendMessage(message);
            } else if (term == getCurrentTerm(shard)
                    && !wasSent(message)
                    && leader.suffix.stream().noneMatch(entry -> entry.outputs.contains(message))) {
                var suffix = new ArrayList<>(leader.suffix);
                Entry last = suffix.removeLast();
                suffix.add(new Entry(last.state, appendElement(last.outputs, message)));
                setLeader(shard, term, leader.committed, List.copyOf(suffix));
            }
        }

        void commitEntry(int shard) {
            Leader leader = getLeader(shard, getCurrentTerm(shard));
            Entry entry = leader.suffix.getFirst();
            checkCommittedTransition(shard, leader.committed, entry.state);
            setLeader(
                    shard,
                    getCurrentTerm(shard),
                    entry.state,
                    List.copyOf(leader.suffix.subList(1, leader.suffix.size())));
            entry.outputs.forEach(this::sendMessage);
        }

        void commitSuffix(int shard) {
            while (!getLeader(shard, getCurrentTerm(shard)).suffix.isEmpty()) commitEntry(shard);
        }

        /** The new leader commits the first {@code retainedCount} entries of the suffix before it serves. */
        void electLeader(int shard, int retainedCount) {
            int oldTerm = getCurrentTerm(shard);
            Leader oldLeader = getLeader(shard, oldTerm);
            ShardState state = oldLeader.committed;
            for (Entry entry : oldLeader.suffix.subList(0, retainedCount)) {
                checkCommittedTransition(shard, state, entry.state);
                state = entry.state;
                for (Message output : entry.outputs) {
                    if (output instanceof CommittedPosition || (shard != COORDINATOR && output instanceof ClientReply))
                        sendMessage(output);
                }
            }
            if (!oldLeader.suffix.isEmpty()) {
                setLeader(shard, oldTerm, oldLeader.committed, List.of(new Entry(oldLeader.getTail(), List.of())));
            }
            setLeader(shard, oldTerm + 1, state, List.of());
            if (shard == COORDINATOR) listRetransmissions().forEach(this::sendMessage);
        }

        // Coordinator.

        List<Request> listRetransmissions() {
            int term = getCurrentTerm(COORDINATOR);
            var requests = new ArrayList<Request>();
            for (Attempt attempt : getCommittedState(COORDINATOR).attempts) {
                int attemptId = attempt.attemptId;
                if (attempt.result.outcome == Outcome.UNDECIDED) {
                    requests.add(
                            getBeginTerm(attemptId) == term
                                    ? new Prepare(term, attemptId)
                                    : new Query(term, attemptId));
                } else if (!attempt.hasEnd) {
                    requests.add(new Finalize(term, attemptId, attempt.result));
                }
            }
            return requests;
        }

        void beginAttempt(int term, int token) {
            int baseId = 100 * token + 10 * term;
            int attemptId = baseId
                    + 1
                    + countMessages(
                            message -> message instanceof Prepare prepare && prepare.attemptId / 10 == baseId / 10);
            attemptCount++;
            ShardState tail = getLeader(COORDINATOR, term).getTail();
            appendEntry(
                    COORDINATOR,
                    term,
                    tail.setAttempt(attemptId, new Attempt(attemptId, Result.UNDECIDED, false)),
                    new CommittedPosition(COORDINATOR, attemptId, 0));
            sendMessage(new Prepare(term, attemptId));
        }

        void revokeToken(int term, int token) {
            int attemptId = 100 * token + 10 * term;
            var reply = new ClientReply(attemptId, Result.REVOKED);
            ShardState tail = getLeader(COORDINATOR, term).getTail();
            appendEntry(
                    COORDINATOR, term, tail.setAttempt(attemptId, new Attempt(attemptId, Result.REVOKED, true)), reply);
            if (!isEnabled(Rule.REVOKED_REPLY_AFTER_COMMIT)) sendMessage(reply);
        }

        void replayRevocation(int term, int attemptId) {
            var reply = new ClientReply(attemptId, Result.REVOKED);
            if (isEnabled(Rule.REVOKED_REPLAY_AFTER_COMMIT)) sendAfterTailCommits(COORDINATOR, term, reply);
            else sendMessage(reply);
        }

        void decideAttempt(int term, int attemptId, Result result) {
            var finalize = new Finalize(term, attemptId, result);
            ShardState tail = getLeader(COORDINATOR, term).getTail();
            Result stored = isEnabled(Rule.TIMESTAMP_IN_DECISION) ? result : result.withTimestamp(0);
            appendEntry(COORDINATOR, term, tail.setAttempt(attemptId, new Attempt(attemptId, stored, false)), finalize);
            if (!isEnabled(Rule.FINALIZE_AFTER_DECISION_COMMITS)) sendMessage(finalize);
            if (result.outcome != Outcome.ABANDONED) sendMessage(new ClientReply(attemptId, result));
            sendMessage(
                    result.outcome == Outcome.COMMITTED
                            ? new Commit(term, attemptId, result)
                            : new Release(term, attemptId));
        }

        List<Vote> listVotes(int shard, int attemptId, boolean requiresDurable) {
            var votes = new ArrayList<Vote>(2);
            for (Message message : network) {
                Vote vote = requiresDurable
                        ? message instanceof DurableVote durable && durable.shard == shard ? durable.vote : null
                        : message instanceof TentativeVote tentative && tentative.shard == shard
                                ? tentative.vote
                                : null;
                if (vote != null && vote.attemptId == attemptId) votes.add(vote);
            }
            return votes;
        }

        List<Result> listResults(int attemptId, boolean requiresDurable) {
            var results = new ArrayList<Result>(2);
            for (Vote first : listVotes(1, attemptId, requiresDurable)) {
                for (Vote second : listVotes(2, attemptId, requiresDurable))
                    results.add(
                            Result.combineVotes(first, second).withTimestamp(computeCommitTimestamp(first, second)));
            }
            return results;
        }

        int computeCommitTimestamp(Vote first, Vote second) {
            int timestamp = isEnabled(Rule.TIMESTAMP_IS_MAXIMUM)
                    ? Math.max(first.timestamp, second.timestamp)
                    : first.timestamp;
            if (!isEnabled(Rule.TIMESTAMP_IGNORES_LOST_VOTES)) {
                for (Vote vote : listVotes(1, first.attemptId, false)) timestamp = Math.max(timestamp, vote.timestamp);
            }
            return timestamp;
        }

        void addDecisionActions(List<Action> actions, int term, int attemptId) {
            boolean wasReleased = wasSent(new Release(term, attemptId));
            if (getBeginTerm(attemptId) == term) {
                boolean isBeginCommitted =
                        getLeader(COORDINATOR, term).committed.findAttempt(attemptId) != null;
                if (!isBeginCommitted && isEnabled(Rule.OUTCOME_AFTER_BEGIN_COMMITS)) return;
                for (Result result : listResults(attemptId, true)) {
                    boolean isAbandoned = result.outcome == Outcome.COMMITTED
                            && wasReleased
                            && isEnabled(Rule.NO_COMMIT_AFTER_RELEASE);
                    actions.add(new Decide(term, attemptId, isAbandoned ? Result.ABANDONED : result));
                }
                if (!isEnabled(Rule.DEFERRED_SHARD_VOTES))
                    addCancellationsWithoutDeferredVote(actions, term, attemptId);
                return;
            }
            var replies = new ArrayList<QueryReply>();
            for (Message message : network) {
                if (message instanceof QueryReply reply && reply.term == term && reply.attemptId == attemptId)
                    replies.add(reply);
            }
            for (QueryReply first : replies) {
                if (first.vote.equals(Vote.ABSENT)) {
                    actions.add(new Decide(term, attemptId, Result.ABANDONED));
                    continue;
                }
                for (QueryReply second : replies) {
                    if (first.shard != 1 || second.shard != 2 || second.vote.equals(Vote.ABSENT)) continue;
                    Result result = Result.combineVotes(first.vote, second.vote);
                    boolean hasReleasedVote = isEnabled(Rule.RELEASED_VOTE_IS_ABANDONED)
                            && (first.vote.resolution == Resolution.RELEASED
                                    || second.vote.resolution == Resolution.RELEASED);
                    boolean isAbandoned = result.outcome == Outcome.COMMITTED && (hasReleasedVote || wasReleased);
                    actions.add(new Decide(term, attemptId, isAbandoned ? Result.ABANDONED : result));
                }
            }
        }

        /** The mutation of DEFERRED_SHARD_VOTES: a durable no cancels the attempt, and the deferred shard is never prepared. */
        void addCancellationsWithoutDeferredVote(List<Action> actions, int term, int attemptId) {
            for (Message message : network) {
                if (!(message instanceof Deferral deferral) || deferral.attemptId != attemptId || deferral.shard != 2)
                    continue;
                for (Vote vote : listVotes(1, attemptId, true)) {
                    if (vote.reason != Reason.YES)
                        actions.add(new Decide(
                                term,
                                attemptId,
                                new Result(Outcome.CANCELLED, vote.reason, Reason.YES, vote.voteId, 0, 0)));
                }
            }
        }

        /** Any deferral may be echoed, also one that a late copy of Prepare caused. */
        void addFinalPrepareActions(List<Action> actions, int term, int attemptId) {
            if (wasSent(new Release(term, attemptId)) && isEnabled(Rule.NO_FINAL_AFTER_RELEASE)) return;
            if (getLeader(COORDINATOR, term).committed.findAttempt(attemptId) == null
                    && isEnabled(Rule.FINAL_AFTER_BEGIN_COMMITS)) return;
            for (Message message : network) {
                if (!(message instanceof Deferral deferral) || deferral.attemptId != attemptId) continue;
                for (Vote vote : listVotes(3 - deferral.shard, attemptId, isEnabled(Rule.FINAL_AFTER_DURABLE_VOTES))) {
                    if (vote.reason == Reason.YES)
                        actions.add(new SendFinalPrepare(new FinalPrepare(term, attemptId, deferral, vote.timestamp)));
                }
            }
        }

        void addTimeoutActions(List<Action> actions, int term, int attemptId) {
            boolean isBeginTerm = getBeginTerm(attemptId) == term;
            if (!isBeginTerm && isEnabled(Rule.ONLY_BEGIN_TERM_RELEASES)) return;
            boolean hasNotice = false;
            boolean hasCommittedNotice = false;
            boolean hasRecord = false;
            boolean hasDurableNo = false;
            boolean hasFinalPrepare = false;
            boolean hasTentativeNo = false;
            for (Message message : network) {
                if (isBeginTerm && message instanceof Notice notice && notice.attemptId == attemptId) {
                    hasNotice = true;
                    hasCommittedNotice |= notice.result.outcome == Outcome.COMMITTED;
                }
                hasRecord |= message instanceof RecordOperation operation
                        && operation.term == term
                        && operation.attemptId == attemptId;
                hasFinalPrepare |= message instanceof FinalPrepare prepare
                        && prepare.term == term
                        && prepare.attemptId == attemptId;
                hasTentativeNo |= message instanceof TentativeVote(int _, Vote vote)
                        && vote.attemptId == attemptId
                        && vote.reason != Reason.YES;
                hasDurableNo |= message instanceof DurableVote(int _, Vote vote)
                        && vote.attemptId == attemptId
                        && vote.reason != Reason.YES;
            }
            if (!wasSent(new Release(term, attemptId))) {
                boolean isBound = (hasCommittedNotice && isEnabled(Rule.NO_RELEASE_AFTER_COMMITTED_NOTICE))
                        || (hasRecord
                                && isEnabled(
                                        hasTentativeNo
                                                ? Rule.RECORD_RELEASE_NEEDS_DURABLE_NO
                                                : Rule.RECORD_ENDS_TIMEOUT))
                        || (hasFinalPrepare
                                && isEnabled(
                                        hasTentativeNo
                                                ? Rule.FINAL_RELEASE_NEEDS_DURABLE_NO
                                                : Rule.NO_TIMEOUT_AFTER_FINAL));
                if (!isBound || hasDurableNo) actions.add(new ReleaseEarly(term, attemptId));
            } else if (!hasNotice || !isEnabled(Rule.NO_ABANDON_AFTER_NOTICE)) {
                actions.add(new Abandon(term, attemptId));
            }
        }

        void addNoticeActions(List<Action> actions, int term, int attemptId) {
            if (countMessages(message -> message instanceof Notice) >= bounds.maxNotices) return;
            boolean isCommitExcluded =
                    wasSent(new Release(term, attemptId)) && isEnabled(Rule.NO_COMMITTED_NOTICE_AFTER_RELEASE);
            for (Result result : listResults(attemptId, false)) {
                if (result.outcome != Outcome.COMMITTED || !isCommitExcluded)
                    actions.add(new SendNotice(attemptId, result));
            }
        }

        void addCoordinatorActions(List<Action> actions, int term) {
            Leader leader = getLeader(COORDINATOR, term);
            int blockedTokens = expiredTokens;
            int irrevocableTokens = expiredTokens;
            for (Attempt attempt : leader.getTail().attempts) {
                int attemptId = attempt.attemptId;
                Outcome outcome = attempt.result.outcome;
                if (outcome != Outcome.ABANDONED
                        && (outcome != Outcome.REVOKED || isEnabled(Rule.NO_BEGIN_AFTER_REVOKE))) {
                    blockedTokens |= 1 << getToken(attemptId);
                }
                if (outcome != Outcome.ABANDONED
                        && (outcome != Outcome.UNDECIDED || isEnabled(Rule.NO_REVOKE_WHILE_RUNNING))) {
                    irrevocableTokens |= 1 << getToken(attemptId);
                }
                if (outcome == Outcome.REVOKED && !isQuiescing) actions.add(new ReplayRevocation(term, attemptId));
                if (outcome == Outcome.UNDECIDED) addDecisionActions(actions, term, attemptId);
                if (outcome == Outcome.UNDECIDED && !isQuiescing) addTimeoutActions(actions, term, attemptId);
                if (outcome == Outcome.UNDECIDED && getBeginTerm(attemptId) == term) {
                    if (bounds.maxDeferrals > 0 && !hasSentPeerRecord(attemptId))
                        addFinalPrepareActions(actions, term, attemptId);
                    getRecordSteps().addSendActions(actions, term, attemptId);
                }
                if (!isQuiescing
                        && getBeginTerm(attemptId) == term
                        && (outcome == Outcome.UNDECIDED || !isEnabled(Rule.NO_NOTICE_AFTER_DECISION))) {
                    addNoticeActions(actions, term, attemptId);
                }
                if (outcome == Outcome.UNDECIDED
                        || term != getCurrentTerm(COORDINATOR)
                        || !attempt.equals(leader.committed.findAttempt(attemptId))) continue;
                boolean isAcknowledged = outcome != Outcome.COMMITTED
                        || !isEnabled(Rule.END_AFTER_ACKNOWLEDGEMENTS)
                        || (isKnownResolved(1, attempt) && isKnownResolved(2, attempt));
                if (!attempt.hasEnd && isAcknowledged) actions.add(new AppendEnd(term, attemptId));
                if (bounds.hasExpiry
                        && !isQuiescing
                        && outcome != Outcome.ABANDONED
                        && (attempt.hasEnd || !isEnabled(Rule.EXPIRY_AFTER_END))) {
                    actions.add(new Expire(getToken(attemptId)));
                }
            }
            for (int token = 1;
                    token <= bounds.tokenCount && attemptCount < bounds.maxAttempts && !isQuiescing;
                    token++) {
                if ((blockedTokens & 1 << token) == 0) actions.add(new Submit(term, token));
            }
            for (int token = 1; token <= bounds.tokenCount && bounds.hasRevoke && !isQuiescing; token++) {
                if ((irrevocableTokens & 1 << token) == 0) actions.add(new Revoke(term, token));
            }
        }

        RecordSteps getRecordSteps() {
            return new RecordSteps(this);
        }

        boolean hasSentPeerRecord(int attemptId) {
            return countMessages(message -> message instanceof RecordOperation sent
                            && sent.attemptId == attemptId
                            && sent.orderKey != 0)
                    > 0;
        }

        // A watermark states a fact about committed state that stays true, so the actions that use one read that state.
        boolean isKnownResolved(int shard, Attempt attempt) {
            if (wasSent(new FinalizeAcknowledgement(shard, attempt.attemptId))) return true;
            Leader leader = getLeader(shard, getCurrentTerm(shard));
            ShardState state = isEnabled(Rule.RESOLVED_WATERMARK_IS_COMMITTED) ? leader.committed : leader.getTail();
            Vote vote = state.findVote(attempt.attemptId);
            return !isQuiescing
                    && (state.findRecord(attempt.attemptId) == null || !isEnabled(Rule.RECORD_HOLDS_WATERMARK))
                    && (vote == null || vote.voteId != attempt.result.getVoteId(shard) || !vote.isPending());
        }

        /** Also true if another entry has taken the index of the attempt's Begin. */
        boolean isBelowDecidedWatermark(int attemptId) {
            int term = getCurrentTerm(COORDINATOR);
            Leader leader = getLeader(COORDINATOR, term);
            if (leader.getTail().findAttempt(attemptId) == null) return true;
            Attempt attempt = (isEnabled(Rule.DECIDED_WATERMARK_IS_COMMITTED) ? leader.committed : leader.getTail())
                    .findAttempt(attemptId);
            return attempt != null && attempt.result.outcome != Outcome.UNDECIDED;
        }

        /** Removes the ledger entry of {@code token}. The ten minutes have passed, so clients no longer resend it. */
        void expireToken(int token) {
            int term = getCurrentTerm(COORDINATOR);
            ShardState state = getLeader(COORDINATOR, term).getTail();
            for (Attempt attempt : state.attempts) {
                if (getToken(attempt.attemptId) == token) state = state.setAttempt(attempt.attemptId, null);
            }
            expiredTokens |= 1 << token;
            appendEntry(COORDINATOR, term, state);
        }

        boolean isOrphan(int term, int attemptId) {
            if (!isEnabled(Rule.ORPHAN_RELEASE)
                    || (term < getBeginTerm(attemptId) && isEnabled(Rule.ORPHAN_TERM_CHECK))) return false;
            Leader leader = getLeader(COORDINATOR, term);
            Attempt tailAttempt = leader.getTail().findAttempt(attemptId);
            if (tailAttempt == null || tailAttempt.hasEnd) return true;
            Attempt attempt = (isEnabled(Rule.ORPHAN_DECISION_COMMITTED) ? leader.committed : leader.getTail())
                    .findAttempt(attemptId);
            return attempt != null
                    && (attempt.result.outcome == Outcome.CANCELLED || attempt.result.outcome == Outcome.ABANDONED);
        }

        /** Sends every orphan answer and gateway reply as early as permitted; network delay covers all later times. */
        void sendDerivedMessages() {
            for (Message message : network) {
                if (message instanceof TentativeVote(int shard, Vote vote)) {
                    sendOrphanReleases(shard, vote.attemptId, vote.voteId);
                } else if (message instanceof AppendedRecord appended) {
                    sendOrphanReleases(appended.shard, appended.attemptId, appended.voteId);
                } else if (message instanceof Notice(int attemptId, Result result)
                        && (wasSent(new CommittedPosition(COORDINATOR, attemptId, 0))
                                || !isEnabled(Rule.NOTICE_BEGIN_POSITION))
                        && wasSent(new CommittedPosition(1, attemptId, result.voteId1))
                        && wasSent(new CommittedPosition(2, attemptId, result.voteId2))) {
                    sendMessage(new ClientReply(attemptId, result));
                }
            }
        }

        void sendOrphanReleases(int shard, int attemptId, int voteId) {
            for (int term = 1; term <= getCurrentTerm(COORDINATOR); term++)
                if (isOrphan(term, attemptId)) sendMessage(new OrphanRelease(term, attemptId, shard, voteId));
        }

        // Participant.

        void handleRequest(int shard, int term, Request request) {
            ShardState tail = getLeader(shard, term).getTail();
            Rule fenceRule = switch (request) {
                case FinalPrepare _ -> Rule.FINAL_OBEYS_FENCE;
                case RecordOperation _ -> Rule.RECORD_OBEYS_FENCE;
                default -> Rule.FENCE;
            };
            if (request.term() < tail.fenceTerm && isEnabled(fenceRule)) return;
            int attemptId = request.attemptId();
            if (tail.findRecord(attemptId) != null && getRecordSteps().handleRequest(shard, term, request)) return;
            Vote vote = tail.findVote(attemptId);
            switch (request) {
                case Prepare _ -> handlePrepare(shard, term, attemptId, false, 0);
                case FinalPrepare prepare ->
                    handlePrepare(
                            shard,
                            term,
                            attemptId,
                            isFirstVote(term, prepare.deferral, Rule.FINAL_SAME_TERM, Rule.FINAL_NO_LATER_DROP),
                            isEnabled(Rule.TIMESTAMP_IN_FINAL_PREPARE) ? prepare.timestamp : 0);
                case Commit commit -> appendEntry(shard, term, resolveVote(shard, tail, vote, commit.result));
                case RecordOperation operation -> getRecordSteps().appendRecord(shard, term, operation);
                case Release _ -> appendEntry(shard, term, resolveVote(shard, tail, vote, Result.ABANDONED));
                case Finalize finalize -> {
                    var acknowledgement = new FinalizeAcknowledgement(shard, attemptId);
                    if (isEnabled(Rule.FINAL_COUNTS_FINALIZE_DROPS)) recordDrop(shard, term, attemptId);
                    ShardState state =
                            resolveVote(shard, tail, vote, finalize.result).setVote(attemptId, null);
                    if (finalize.result.outcome != Outcome.COMMITTED) {
                        appendEntry(shard, term, state);
                    } else if (vote == null && !isEnabled(Rule.FINALIZE_ALWAYS_APPENDS)) {
                        sendAfterTailCommits(shard, term, acknowledgement);
                    } else {
                        appendEntry(shard, term, state, acknowledgement);
                    }
                }
                case Query query ->
                    appendEntry(
                            shard,
                            term,
                            tail.setFence(query.term),
                            new QueryReply(shard, query.term, attemptId, vote == null ? Vote.ABSENT : vote));
                case OrphanRelease orphan -> {
                    if (vote != null
                            && orphan.shard == shard
                            && (vote.voteId == orphan.voteId || !isEnabled(Rule.ORPHAN_VOTE_ID))) {
                        recordDrop(shard, term, attemptId);
                        appendEntry(
                                shard,
                                term,
                                resolveVote(shard, tail, vote, Result.ABANDONED).setVote(attemptId, null));
                    }
                }
            }
        }

        void recordDrop(int shard, int term, int attemptId) {
            setDropTracker(shard, term, getDropTracker(shard, term).dropVote(attemptId));
        }

        /** Returns whether the leader of {@code term} would still hold any vote that was cast since {@code deferral}. */
        boolean isFirstVote(int term, Deferral deferral, Rule termRule, Rule dropRule) {
            return (deferral.term == term || !isEnabled(termRule))
                    && (getDropTracker(deferral.shard, term).highestDroppedIndex <= deferral.index
                            || !isEnabled(dropRule));
        }

        /** With {@code isLastAgent}, a yes vote is followed at once by the entry that installs it. */
        void handlePrepare(int shard, int term, int attemptId, boolean isLastAgent, int minTimestamp) {
            Leader leader = getLeader(shard, term);
            ShardState tail = leader.getTail();
            Vote existing = tail.findVote(attemptId);
            if (existing != null) {
                Vote committedVote = leader.committed.findVote(attemptId);
                if (committedVote != null && committedVote.voteId == existing.voteId) {
                    sendMessage(new DurableVote(
                            shard,
                            new Vote(
                                    attemptId,
                                    existing.voteId,
                                    existing.reason,
                                    existing.baseValue,
                                    Resolution.UNRESOLVED,
                                    existing.timestamp)));
                }
                return;
            }
            boolean hasConflict = (tail.markOwner != 0 && (!isLastAgent || isEnabled(Rule.FINAL_OBEYS_MARK)))
                    || (!tail.records.isEmpty() && isEnabled(Rule.RECORD_EXCLUDES_VOTES));
            appendVote(
                    shard,
                    term,
                    attemptId,
                    hasConflict ? Reason.CONFLICT : tail.evaluateCondition(),
                    isLastAgent,
                    minTimestamp);
        }

        /** Returns 0 if the leader has reached the bound on its votes and records for the attempt. */
        int assignVoteId(int shard, int term, int attemptId) {
            int lastVoteId = 10 * term;
            for (Message message : network) {
                int voteId = switch (message) {
                    case TentativeVote sent
                    when sent.shard == shard && sent.vote.attemptId == attemptId -> sent.vote.voteId;
                    case AppendedRecord sent when sent.shard == shard && sent.attemptId == attemptId -> sent.voteId;
                    default -> 0;
                };
                if (voteId / 10 == term) lastVoteId = Math.max(lastVoteId, voteId);
            }
            return lastVoteId % 10 >= MAX_VOTES_PER_ATTEMPT_AND_TERM && !isQuiescing ? 0 : lastVoteId + 1;
        }

        void appendVote(int shard, int term, int attemptId, Reason reason, boolean isLastAgent, int minTimestamp) {
            ShardState tail = getLeader(shard, term).getTail();
            int voteId = assignVoteId(shard, term, attemptId);
            if (voteId == 0) return;
            int timestamp = reason == Reason.YES ? Math.max(minTimestamp, computeNextTimestamp(shard, term)) : 0;
            var vote = new Vote(attemptId, voteId, reason, tail.value, Resolution.UNRESOLVED, timestamp);
            ShardState state = tail.setVote(attemptId, vote)
                    .setTimestamps(tail.timestamps.advanceTo(timestamp))
                    .setItem(tail.value, reason == Reason.YES ? attemptId : tail.markOwner);
            var position = new CommittedPosition(shard, attemptId, vote.voteId);
            if (isLastAgent || isEnabled(Rule.FINAL_COUNTS_ORDINARY_DROPS))
                setDropTracker(shard, term, getDropTracker(shard, term).addVote(attemptId));
            if (isLastAgent && reason == Reason.YES) {
                // The commit of this vote is the commit point, so it is checked like a reply.
                Result result = Result.combineVotes(vote, vote);
                appendEntry(
                        shard, term, state, new DurableVote(shard, vote), position, new ClientReply(attemptId, result));
                ShardState installed = resolveVote(shard, state, vote, result);
                appendEntry(
                        shard, term, isEnabled(Rule.FINAL_KEEPS_VOTE) ? installed : installed.setVote(attemptId, null));
                if (!isEnabled(Rule.FINAL_KEEPS_VOTE)) recordDrop(shard, term, attemptId);
            } else {
                appendEntry(shard, term, state, new DurableVote(shard, vote), position);
            }
            sendMessage(new TentativeVote(shard, vote));
        }

        ShardState resolveVote(int shard, ShardState state, Vote vote, Result result) {
            if (vote == null || vote.reason != Reason.YES || (!vote.isPending() && isEnabled(Rule.RESOLVE_ONCE)))
                return state;
            boolean shouldInstall = result.outcome == Outcome.COMMITTED
                    && (result.getVoteId(shard) == vote.voteId || !isEnabled(Rule.COMMIT_VOTE_ID));
            var resolved = new Vote(
                    vote.attemptId,
                    vote.voteId,
                    vote.reason,
                    vote.baseValue,
                    shouldInstall ? Resolution.INSTALLED : Resolution.RELEASED,
                    vote.timestamp);
            Timestamps timestamps = shouldInstall ? state.timestamps.addWrite(result.timestamp) : state.timestamps;
            if (shouldInstall && isEnabled(Rule.TIMESTAMP_ADVANCES_AT_INSTALL))
                timestamps = timestamps.advanceTo(result.timestamp);
            return state.setTimestamps(timestamps)
                    .setItem(shouldInstall ? vote.baseValue * 10 + getToken(vote.attemptId) : state.value, 0)
                    .setVote(vote.attemptId, isEnabled(Rule.KEEP_VOTE_UNTIL_FINALIZE) ? resolved : null);
        }

        // Timestamps.

        /** The clocks of different leaders are unrelated, so a successor's can be behind. */
        int readClock(int shard, int term) {
            return 1 + Math.floorMod(hashFields(bounds.clockSeed, shard, term, 0, 0), MAX_CLOCK_SKEW);
        }

        /** Returns the reading of the leader's clock after an idle period. */
        int readLaterClock(int shard, int term) {
            return readClock(shard, term) + MAX_CLOCK_SKEW / 2;
        }

        int computeNextTimestamp(int shard, int term) {
            boolean exceedsLog = term == 1 || isEnabled(Rule.TIMESTAMP_EXCEEDS_LOG);
            return Math.max(
                    readClock(shard, term), exceedsLog ? getLeader(shard, term).getTail().timestamps.last + 1 : 0);
        }

        void publishResolvedTimestamp(int shard, ShardState state) {
            int timestamp = state.markOwner != 0 && isEnabled(Rule.TIMESTAMP_RESOLVED_BELOW_PENDING_VOTE)
                    ? state.findVote(state.markOwner).timestamp - 1
                    : state.timestamps.last;
            for (LoggedRecord logged : state.records)
                if (isEnabled(Rule.TIMESTAMP_RESOLVED_BELOW_RECORD))
                    timestamp = Math.min(timestamp, logged.timestamp - 1);
            if (timestamp <= resolvedTimestamps[shard]) return;
            resolvedTimestamps = resolvedTimestamps.clone();
            resolvedTimestamps[shard] = timestamp;
        }

        // Reader. A term is confirmed if its leader is current when the request arrives, which is the earliest time.

        boolean canConfirmTerm(int shard, int term) {
            return term == getCurrentTerm(shard) || !isEnabled(Rule.READ_CONFIRMS_TERM);
        }

        /** Returns the attempt whose vote or prepared record marks the item for readers, or 0. */
        int getMarkOwner(int shard, int term) {
            ShardState tail = getLeader(shard, term).getTail();
            for (LoggedRecord logged : tail.records) {
                if (getRecordSteps().findPreparedVote(shard, term, logged) != null
                        && isEnabled(Rule.PEER_READ_WAITS_FOR_MARK)) return logged.attemptId;
            }
            return tail.markOwner;
        }

        void addReadActions(List<Action> actions, int shard) {
            ReadProgress read = reads[shard];
            boolean isSingle = bounds.reader == ReaderMode.SINGLE;
            if (isSingle && read.passCount == 1) {
                boolean isResolved =
                        read.awaitedAttemptId == 0 || getMarkOwner(shard, read.term) != read.awaitedAttemptId;
                if ((isResolved || !isEnabled(Rule.READ_WAITS_FOR_MARK))
                        && !getRecordSteps().blocksReads(shard, read.term))
                    actions.add(new FinishRead(shard, read.term));
                return;
            }
            if (!isSingle && read.passCount == 0 && !isEnabled(Rule.FIRST_PASS_AT_LEADER)) {
                // A follower returns any committed prefix of the history, without a mark check or a term confirmation.
                for (long value = getCommittedState(shard).value; value > 0; value /= 10)
                    actions.add(new ReadFollower(shard, value));
                actions.add(new ReadFollower(shard, 0));
                return;
            }
            for (int term = 1; term <= getCurrentTerm(shard); term++) {
                ShardState tail = getLeader(shard, term).getTail();
                boolean isUnmarked =
                        getMarkOwner(shard, term) == 0 && !getRecordSteps().blocksReads(shard, term);
                // The first pass confirms nothing, so a deposed leader can answer it from a tail that never commits.
                boolean canStart = isSingle
                        ? requiredWriters < 0 && canConfirmTerm(shard, term)
                        : isUnmarked || !isEnabled(Rule.FIRST_PASS_WAITS_FOR_MARK);
                if (read.passCount == 0 && canStart) actions.add(new StartRead(shard, term));
                if (!isSingle
                        && read.passCount == 1
                        && canConfirmTerm(shard, term)
                        && (read.term == term || read.term == 0 || !isEnabled(Rule.SECOND_PASS_SAME_TERM))
                        && (reads[3 - shard].passCount > 0 || !isEnabled(Rule.SECOND_PASS_AFTER_BARRIER))
                        && (isUnmarked || !isEnabled(Rule.SECOND_PASS_MARK_CHECK))
                        && (getHistoryLength(tail.value) <= getHistoryLength(read.firstValue)
                                || !isEnabled(Rule.SECOND_PASS_COMPARISON))) {
                    actions.add(new FinishRead(shard, term));
                }
            }
        }

        void setReadProgress(int shard, ReadProgress progress) {
            reads = reads.clone();
            reads[shard] = progress;
            if (requiredWriters >= 0) return;
            requiredWriters = wasSent(new PlainWriteReply()) ? 1 << PLAIN_WRITER : 0;
            for (Message message : network) {
                if (message instanceof ClientReply reply && reply.result.outcome == Outcome.COMMITTED)
                    requiredWriters |= 1 << getToken(reply.attemptId);
            }
        }

        void finishRead(int shard, int term) {
            Leader leader = getLeader(shard, term);
            var reply = new ReadReply(
                    shard, bounds.reader == ReaderMode.SINGLE ? leader.getTail().value : reads[shard].firstValue);
            setReadProgress(shard, new ReadProgress(2, 0, 0, 0));
            boolean isLastWriteCommitted = reply.value == leader.committed.value;
            if (!isEnabled(Rule.READ_WAITS_FOR_COMMIT)
                    || (isLastWriteCommitted && !isEnabled(Rule.READ_WAITS_FOR_RESOLVE_ENTRY))) {
                sendMessage(reply);
            } else {
                sendAfterTailCommits(shard, term, reply);
            }
        }

        // Transitions.

        boolean canFailOver(int shard) {
            if (shard == COORDINATOR) return getCurrentTerm(shard) <= bounds.maxCoordinatorFailovers;
            return (shard == 1 || !bounds.isReduced)
                    && getCurrentTerm(1) + getCurrentTerm(2) - 2 < bounds.maxParticipantFailovers;
        }

        List<Action> listActions() {
            var actions = new ArrayList<Action>(64);
            boolean canDefer = countMessages(message -> message instanceof Deferral) < bounds.maxDeferrals;
            for (int term = 1; term <= getCurrentTerm(COORDINATOR); term++) addCoordinatorActions(actions, term);
            for (int shard = 0; shard < leaders.length; shard++) {
                int suffixLength =
                        getLeader(shard, getCurrentTerm(shard)).suffix.size();
                if (suffixLength > 0) actions.add(new CommitEntry(shard));
                for (int count = 0; canFailOver(shard) && count <= suffixLength; count++)
                    actions.add(new Failover(shard, count));
            }
            for (int shard : PARTICIPANTS) {
                if (bounds.reader != ReaderMode.NONE) addReadActions(actions, shard);
                for (int term = 1; term <= getCurrentTerm(shard); term++) {
                    ShardState tail = getLeader(shard, term).getTail();
                    for (Message message : network) {
                        if (message instanceof Request request && canHaveEffect(shard, tail, request))
                            actions.add(new Deliver(shard, term, request));
                        if (message instanceof Prepare prepare
                                && (canDefer || (bounds.isHot(shard) && !hasDeferred(shard, term, prepare.attemptId)))
                                && tail.findRecord(prepare.attemptId) == null
                                && prepare.term >= tail.fenceTerm
                                && tail.findVote(prepare.attemptId) == null) {
                            actions.add(new Defer(shard, term, prepare.attemptId));
                        }
                    }
                    for (Vote vote : tail.votes) {
                        if ((!vote.isPending() || !isEnabled(Rule.WATERMARK_DROPS_RESOLVED_ONLY))
                                && isBelowDecidedWatermark(vote.attemptId)) {
                            actions.add(new DropVote(shard, term, vote.attemptId));
                        }
                    }
                    getRecordSteps().addParticipantActions(actions, shard, term);
                    if (shard == 1
                            && bounds.hasPlainWrite
                            && !isPlainWriteSubmitted
                            && tail.markOwner == 0
                            && (tail.records.isEmpty() || !isEnabled(Rule.RECORD_EXCLUDES_PLAIN_WRITES)))
                        actions.add(new WritePlain(term));
                    if (bounds.clockSeed != 0 && readLaterClock(shard, term) > tail.timestamps.last)
                        actions.add(new AdvanceTimestamp(shard, term));
                }
            }
            return actions;
        }

        boolean hasDeferred(int shard, int term, int attemptId) {
            return countMessages(message -> message instanceof Deferral sent
                            && sent.shard == shard
                            && sent.term == term
                            && sent.attemptId == attemptId)
                    > 0;
        }

        /** Excludes deliveries that {@link #handleRequest} would ignore. Affects only the speed of the search. */
        boolean canHaveEffect(int shard, ShardState tail, Request request) {
            boolean hasEntry =
                    tail.findVote(request.attemptId()) != null || tail.findRecord(request.attemptId()) != null;
            return switch (request) {
                case Prepare _, Query _, Finalize _ -> true;
                case FinalPrepare prepare -> prepare.deferral.shard == shard;
                case RecordOperation operation -> operation.deferral.shard == shard && !hasEntry;
                case Commit _, Release _ -> hasEntry;
                case OrphanRelease orphan -> orphan.shard == shard && hasEntry;
            };
        }

        /** Returns the successor, or this instance if {@code action} changes nothing. */
        ModelState applyAction(Action action) {
            ModelState next = copyState();
            next.executeAction(action);
            if (next.leaders == leaders && next.network == network && next.reads == reads) return this;
            for (int shard = 0; shard < leaders.length; shard++)
                if (bounds.isReduced && !next.canFailOver(shard)) next.commitSuffix(shard);
            next.sendDerivedMessages();
            next.checkInvariants();
            return next;
        }

        void executeAction(Action action) {
            switch (action) {
                case Submit(int term, int token) -> beginAttempt(term, token);
                case Revoke(int term, int token) -> revokeToken(term, token);
                case ReplayRevocation(int term, int attemptId) -> replayRevocation(term, attemptId);
                case Deliver(int shard, int term, Request request) -> handleRequest(shard, term, request);
                case CommitEntry(int shard) -> commitEntry(shard);
                case Failover(int shard, int retainedCount) -> electLeader(shard, retainedCount);
                case ReleaseEarly(int term, int attemptId) -> sendMessage(new Release(term, attemptId));
                case Abandon(int term, int attemptId) -> decideAttempt(term, attemptId, Result.ABANDONED);
                case SendNotice(int attemptId, Result result) -> sendMessage(new Notice(attemptId, result));
                case SendRecord(RecordOperation operation) -> sendMessage(operation);
                case PrepareRecord(int shard, int term, int attemptId) ->
                    getRecordSteps().prepareRecord(shard, term, attemptId);
                case RejectRecord(int shard, int term, int attemptId) ->
                    getRecordSteps().rejectRecord(shard, term, attemptId);
                case DeliverPeerVote(int shard, int term, Vote vote) ->
                    getRecordSteps().handlePeerVote(shard, term, vote);
                case Defer(int shard, int term, int attemptId) -> {
                    sendMessage(new Deferral(shard, attemptId, term, getDropTracker(shard, term).deferralCount));
                    setDropTracker(shard, term, getDropTracker(shard, term).addDeferral());
                }
                case SendFinalPrepare(FinalPrepare prepare) -> sendMessage(prepare);
                case Decide(int term, int attemptId, Result result) -> decideAttempt(term, attemptId, result);
                case AppendEnd(int term, int attemptId) -> {
                    ShardState tail = getLeader(COORDINATOR, term).getTail();
                    appendEntry(
                            COORDINATOR,
                            term,
                            tail.setAttempt(
                                    attemptId, new Attempt(attemptId, tail.findAttempt(attemptId).result, true)));
                }
                case DropVote(int shard, int term, int attemptId) -> {
                    recordDrop(shard, term, attemptId);
                    ShardState tail = getLeader(shard, term).getTail();
                    appendEntry(
                            shard,
                            term,
                            resolveVote(shard, tail, tail.findVote(attemptId), Result.ABANDONED)
                                    .setVote(attemptId, null));
                }
                case Expire(int token) -> expireToken(token);
                case WritePlain(int term) -> {
                    ShardState tail = getLeader(1, term).getTail();
                    isPlainWriteSubmitted = true;
                    int timestamp = computeNextTimestamp(1, term);
                    ShardState state = tail.setItem(tail.value * 10 + PLAIN_WRITER, 0)
                            .setTimestamps(tail.timestamps.advanceTo(timestamp).addWrite(timestamp));
                    appendEntry(1, term, state, new PlainWriteReply());
                }
                case AdvanceTimestamp(int shard, int term) -> {
                    ShardState tail = getLeader(shard, term).getTail();
                    ShardState state = tail.setTimestamps(tail.timestamps.advanceTo(readLaterClock(shard, term)));
                    appendEntry(shard, term, state);
                    if (!isEnabled(Rule.TIMESTAMP_RESOLVED_IS_COMMITTED)) publishResolvedTimestamp(shard, state);
                }
                case StartRead(int shard, int term) -> {
                    ShardState tail = getLeader(shard, term).getTail();
                    setReadProgress(shard, new ReadProgress(1, term, getMarkOwner(shard, term), tail.value));
                }
                case ReadFollower(int shard, long value) -> setReadProgress(shard, new ReadProgress(1, 0, 0, value));
                case FinishRead(int shard, int term) -> finishRead(shard, term);
            }
        }

        // Invariants.

        void checkCommittedTransition(int shard, ShardState before, ShardState after) {
            if (after.value != before.value && after.value / 10 != before.value) {
                throw new InvariantViolation(
                        "lost update: shard=%d, history changed from %d to %d", shard, before.value, after.value);
            }
            for (Vote vote : after.votes) {
                boolean isNew = before.findVote(vote.attemptId) == null;
                if ((isNew && vote.reason != Reason.CONFLICT && vote.baseValue != before.value)
                        || (vote.isPending() && vote.baseValue != after.value)) {
                    throw new InvariantViolation(
                            "condition on a value that is not the committed one: shard=%d, %s, value=%d",
                            shard, vote, after.value);
                }
            }
            if (after.value != before.value) checkCommitTimestamp(shard, before, after);
            publishResolvedTimestamp(shard, after);
        }

        void checkCommitTimestamp(int shard, ShardState before, ShardState after) {
            int timestamp = after.timestamps.writes.getLast();
            if (before.value != 0 && timestamp <= before.timestamps.writes.getLast()) {
                throw new InvariantViolation(
                        "timestamps of an item do not rise: shard=%d, %s", shard, after.timestamps);
            }
            if (timestamp <= resolvedTimestamps[shard]) {
                throw new InvariantViolation(
                        "commit at timestamp=%d after resolvedTimestamp=%d: shard=%d",
                        timestamp, resolvedTimestamps[shard], shard);
            }
            ShardState other = getCommittedState(3 - shard);
            for (long history = other.value; history > 0; history /= 10) {
                int otherTimestamp = other.timestamps.writes.get(getHistoryLength(history) - 1);
                if (history % 10 == after.value % 10 && otherTimestamp != timestamp) {
                    throw new InvariantViolation(
                            "token=%d has timestamps=%d and %d", history % 10, timestamp, otherTimestamp);
                }
            }
        }

        void checkInvariants() {
            Result[] replyByToken = new Result[bounds.tokenCount + 1];
            long[] readValues = {-1, -1, -1};
            for (Message message : network) {
                if (message instanceof ClientReply reply) {
                    Result previous = replyByToken[getToken(reply.attemptId)];
                    if (previous != null && !previous.isSameReply(reply.result)) {
                        throw new InvariantViolation("different replies for one token: %s and %s", previous, reply);
                    }
                    replyByToken[getToken(reply.attemptId)] = reply.result;
                    checkReply(reply);
                } else if (message instanceof ReadReply(int shard, long value)) {
                    readValues[shard] = value;
                    checkRead(shard, value);
                } else if (message instanceof PreparedRecord prepared) {
                    getRecordSteps().checkStableVote(prepared);
                }
            }
            for (int token = 1; token <= bounds.tokenCount; token++) {
                boolean isCommitted = replyByToken[token] != null && replyByToken[token].outcome == Outcome.COMMITTED;
                for (int shard : PARTICIPANTS) {
                    int writeCount =
                            countWrites(getLeader(shard, getCurrentTerm(shard)).getTail().value, token);
                    if (writeCount > 1 || (writeCount == 1 && !isCommitted && !hasUncommittedFinalVote(shard, token))) {
                        throw new InvariantViolation(
                                "excess application: token=%d, shard=%d, writeCount=%d, reply=%s",
                                token, shard, writeCount, replyByToken[token]);
                    }
                }
                if (readValues[1] >= 0
                        && readValues[2] >= 0
                        && countWrites(readValues[1], token) != countWrites(readValues[2], token)) {
                    throw new InvariantViolation(
                            "fractured read: token=%d, values=%d and %d", token, readValues[1], readValues[2]);
                }
            }
            long firstHistory = removePlainWrite(getCommittedState(1).value);
            long secondHistory = getCommittedState(2).value;
            if (!isPrefix(firstHistory, secondHistory) && !isPrefix(secondHistory, firstHistory)) {
                throw new InvariantViolation(
                        "different commit orders: histories=%d and %d", firstHistory, secondHistory);
            }
        }

        boolean hasUncommittedFinalVote(int shard, int token) {
            return getLeader(shard, getCurrentTerm(shard)).suffix.stream()
                    .flatMap(entry -> entry.outputs.stream())
                    .anyMatch(output -> output instanceof ClientReply reply && getToken(reply.attemptId) == token);
        }

        void checkReply(ClientReply reply) {
            int token = getToken(reply.attemptId);
            Attempt attempt = getCommittedState(COORDINATOR).findAttempt(reply.attemptId);
            boolean isLost = attempt == null
                    && (expiredTokens & 1 << token) == 0
                    && getLeader(COORDINATOR, getCurrentTerm(COORDINATOR))
                                    .getTail()
                                    .findAttempt(reply.attemptId)
                            == null;
            if (isLost
                    || (attempt != null
                            && attempt.result.outcome != Outcome.UNDECIDED
                            && !attempt.result.isSameReply(reply.result))) {
                throw new InvariantViolation("reply differs from the ledger: %s, ledger=%s", reply, attempt);
            }
            if (reply.result.outcome != Outcome.COMMITTED) return;
            for (int shard : PARTICIPANTS) {
                ShardState state = getCommittedState(shard);
                if (countWrites(state.value, token) == 0
                        && state.markOwner != reply.attemptId
                        && state.findRecord(reply.attemptId) == null) {
                    throw new InvariantViolation(
                            "atomicity: %s, but shard=%d has neither the write, its mark nor its record", reply, shard);
                }
            }
        }

        void checkRead(int shard, long value) {
            if (!isPrefix(value, getCommittedState(shard).value)) {
                throw new InvariantViolation(
                        "uncommitted read: shard=%d, value=%d, committed=%d",
                        shard, value, getCommittedState(shard).value);
            }
            for (int writer = 1; writer <= PLAIN_WRITER; writer++) {
                if ((requiredWriters & 1 << writer) != 0
                        && countWrites(value, writer) == 0
                        && (writer != PLAIN_WRITER || shard == 1)) {
                    throw new InvariantViolation(
                            "stale read: shard=%d, value=%d, expected writer=%d", shard, value, writer);
                }
            }
        }

        /** Loses every message in flight, then runs only retransmissions, without faults or timeouts, to quiescence. */
        void checkLiveness() {
            ModelState state = copyState();
            state.isQuiescing = true;
            state.network = new Message[0];
            state.messageHashes = new long[0];
            for (Message message : network) {
                // These record sender state or observations. They are not delivered again.
                if (message instanceof Release
                        || message instanceof Notice
                        || message instanceof TentativeVote
                        || message instanceof AppendedRecord
                        || message instanceof PreparedRecord
                        || message instanceof CommittedPosition
                        || message instanceof ClientReply) state.sendMessage(message);
            }
            int maxRoundCount = bounds.hotShards == 0 ? MAX_QUIESCENCE_ROUNDS : MAX_QUIESCENCE_ROUNDS_WITH_RECORDS;
            for (int round = 0; round < maxRoundCount; round++) {
                state.commitAllEntries();
                if (state.isQuiescent()) return;
                state.runRetransmissionRound();
            }
            throw new InvariantViolation(
                    "no quiescence after %d rounds: %s, %s, %s",
                    maxRoundCount,
                    state.getCommittedState(0).attempts,
                    state.getCommittedState(1),
                    state.getCommittedState(2));
        }

        void runRetransmissionRound() {
            int term = getCurrentTerm(COORDINATOR);
            List<Request> requests = listRetransmissions();
            // Finalize is repeated only for a committed outcome.
            requests.removeIf(
                    request -> request instanceof Finalize finalize && finalize.result.outcome != Outcome.COMMITTED);
            for (int shard : PARTICIPANTS) {
                getRecordSteps().runRequiredSteps(shard);
                for (Request request : requests) handleRequest(shard, getCurrentTerm(shard), request);
                for (Vote vote : getCommittedState(shard).votes) {
                    if (isOrphan(term, vote.attemptId))
                        handleRequest(
                                shard,
                                getCurrentTerm(shard),
                                new OrphanRelease(term, vote.attemptId, shard, vote.voteId));
                }
            }
            commitAllEntries();
            var actions = new ArrayList<Action>();
            addCoordinatorActions(actions, term);
            var decidedAttemptIds = new HashSet<Integer>();
            for (Action action : actions) {
                if (!(action instanceof Decide decide) || decidedAttemptIds.add(decide.attemptId))
                    executeAction(action);
            }
        }

        void commitAllEntries() {
            for (int shard = 0; shard < leaders.length; shard++) commitSuffix(shard);
            for (Message message : network) if (message instanceof Notice) sendDerivedMessages();
            checkInvariants();
        }

        boolean isQuiescent() {
            for (int shard : PARTICIPANTS) {
                if (getCommittedState(shard).markOwner != 0
                        || !getCommittedState(shard).records.isEmpty()
                        || !getCommittedState(shard).votes.isEmpty()) return false;
            }
            return getCommittedState(COORDINATOR).attempts.stream().allMatch(Attempt::hasEnd);
        }
    }

    static int getToken(int attemptId) {
        return attemptId / 100;
    }

    static int getBeginTerm(int attemptId) {
        return attemptId / 10 % 10;
    }

    static int countWrites(long history, int writer) {
        int count = 0;
        for (; history > 0; history /= 10) if (history % 10 == writer) count++;
        return count;
    }

    /** Stands for the log index of the last write: the second pass compares positions, not values. */
    static int getHistoryLength(long history) {
        return history == 0 ? 0 : 1 + getHistoryLength(history / 10);
    }

    static long removePlainWrite(long history) {
        if (history == 0) return 0;
        return history % 10 == PLAIN_WRITER ? history / 10 : removePlainWrite(history / 10) * 10 + history % 10;
    }

    static boolean isPrefix(long prefix, long history) {
        while (history > prefix) history /= 10;
        return history == prefix;
    }

    static <T> List<T> appendElement(List<T> list, T element) {
        var result = new ArrayList<>(list);
        result.add(element);
        return List.copyOf(result);
    }

    static long mixHash(long hash, long field) {
        long mixed = (hash ^ hash >>> 31) * 0xBF58476D1CE4E5B9L + field + 0x9E3779B97F4A7C15L;
        mixed = (mixed ^ mixed >>> 29) * 0x94D049BB133111EBL;
        return mixed ^ mixed >>> 32;
    }

    static long hashFields(long first, long second, long third, long fourth, long fifth) {
        return mixHash(mixHash(mixHash(mixHash(mixHash(1, first), second), third), fourth), fifth);
    }

    // Search.

    record Counterexample(Bounds bounds, List<Action> actions, String violation, OptionalLong seed) {}

    /** The seed selects the bounds and a weight for each action type, message type and shard. */
    static Counterexample runSchedule(long seed, Set<Rule> rules) {
        var random = new SplittableRandom(seed);
        int tokenCount = 1 + random.nextInt(3);
        int hotShards = HOT_SHARD_SETS[(int) (seed % HOT_SHARD_SETS.length)];
        var bounds = new Bounds(
                "random",
                tokenCount,
                tokenCount + random.nextInt(3),
                random.nextInt(4),
                random.nextInt(4),
                random.nextInt(4),
                random.nextInt(3) == 0,
                random.nextBoolean(),
                ReaderMode.values()[random.nextInt(3)],
                false,
                random.nextInt(3) == 0,
                hotShards == 0 || random.nextInt(4) == 0 ? random.nextInt(7) : 0,
                hotShards,
                seed);
        var state = new ModelState(bounds, rules);
        var trace = new ArrayList<Action>();
        long weightSeed = random.nextLong();
        int stepCount = 10 + random.nextInt(MAX_SCHEDULE_STEPS - 9);
        int setupStepCount = hotShards == 0 ? 0 : random.nextInt(MAX_SETUP_STEPS);
        try {
            for (int step = 0; step < stepCount; step++) {
                if (random.nextInt(25) == 0) weightSeed = random.nextLong();
                List<Action> actions = state.listActions();
                if (step < setupStepCount) actions.removeIf(action -> preventsRecords(bounds, action));
                int[] weights = new int[actions.size()];
                int totalWeight = 0;
                for (int index = 0; index < weights.length; index++) {
                    weights[index] = computeWeight(weightSeed, actions.get(index));
                    totalWeight += weights[index];
                }
                ModelState next = state;
                while (next == state && totalWeight > 0) {
                    int index = 0;
                    for (int remainder = random.nextInt(totalWeight); remainder >= weights[index]; index++)
                        remainder -= weights[index];
                    totalWeight -= weights[index];
                    weights[index] = 0;
                    trace.add(actions.get(index));
                    next = state.applyAction(actions.get(index));
                    if (next == state) trace.removeLast();
                }
                if (next == state && step >= setupStepCount) break;
                state = next;
            }
            state.checkLiveness();
            return null;
        } catch (InvariantViolation violation) {
            return new Counterexample(bounds, trace, violation.getMessage(), OptionalLong.of(seed));
        }
    }

    /** A schedule with hot items omits these actions at first, so that it reaches several records of one item. */
    static boolean preventsRecords(Bounds bounds, Action action) {
        return switch (action) {
            case Deliver(int shard, int _, Prepare _) -> bounds.isHot(shard);
            case ReleaseEarly _, RejectRecord _, Revoke _, Failover _, StartRead _, WritePlain _ -> true;
            default -> false;
        };
    }

    static int computeWeight(long weightSeed, Action action) {
        long category = switch (action) {
            case Deliver deliver -> deliver.request.getClass().getName().hashCode() + deliver.shard;
            case CommitEntry commit -> commit.shard;
            default -> action.getClass().getName().hashCode();
        };
        int weight = 1 << (2 * Math.floorMod(mixHash(weightSeed, category), 4));
        return action instanceof Failover
                        || action instanceof RejectRecord
                        || action instanceof ReleaseEarly
                        || action instanceof Revoke
                        || action instanceof AdvanceTimestamp
                ? weight
                : 6 * weight;
    }

    /** Returns the violation that {@code actions} cause, skipping actions that are not enabled, or null. */
    static String replayActions(Bounds bounds, Set<Rule> rules, List<Action> actions) {
        var state = new ModelState(bounds, rules);
        try {
            for (Action action : actions) if (state.listActions().contains(action)) state = state.applyAction(action);
            state.checkLiveness();
            return null;
        } catch (InvariantViolation violation) {
            return violation.getMessage();
        }
    }

    static boolean searchRandomly(String label, Set<Rule> rules, long scheduleCount) {
        var search = new RandomSearch<Counterexample, Action>(
                seed -> runSchedule(seed, rules),
                Counterexample::actions,
                (failure, actions) -> Optional.ofNullable(replayActions(failure.bounds, rules, actions))
                        .map(violation -> new Counterexample(failure.bounds, actions, violation, failure.seed)));
        Optional<Counterexample> result = search.findShortestCounterexample(scheduleCount);
        if (result.isPresent()) {
            Counterexample shortest = result.get();
            printCounterexample(label + ", seed=" + shortest.seed.orElseThrow(), shortest);
            return false;
        }
        System.out.printf("%s: no violation, scheduleCount=%d%n", label, scheduleCount);
        return true;
    }

    /** A concurrent open-addressing set of 64-bit state hashes. */
    static final class VisitedSet {
        static final int CAPACITY = 1 << 28;
        final AtomicLongArray slots = new AtomicLongArray(CAPACITY);

        boolean addHash(long hash) {
            for (int index = (int) (hash >>> 36); ; index = index + 1 & CAPACITY - 1) {
                long existing = slots.get(index);
                if (existing == 0) existing = slots.compareAndExchange(index, 0, hash);
                if (existing == 0 || existing == hash) return existing == 0;
            }
        }
    }

    /** The actions that lead to a state, last action first. */
    record Trace(Action action, Trace previous) {}

    record SearchNode(ModelState state, Trace trace) {}

    /** Breadth-first search that checks safety and liveness in every state. Returns false on a violation. */
    static boolean searchExhaustively(Bounds bounds, Set<Rule> rules, Duration timeout) {
        Instant deadline = Instant.now().plus(timeout);
        var visited = new VisitedSet();
        var failure = new AtomicReference<Counterexample>();
        List<SearchNode> frontier = List.of(new SearchNode(new ModelState(bounds, rules), null));
        long stateCount = 1;
        int depth = 0;
        for (;
                !frontier.isEmpty() && Instant.now().isBefore(deadline) && frontier.size() < MAX_FRONTIER_SIZE;
                depth++) {
            frontier = frontier.parallelStream()
                    .<SearchNode>mapMulti((node, successors) -> {
                        for (Action action : node.state.listActions()) {
                            try {
                                ModelState next = node.state.applyAction(action);
                                if (next == node.state || !visited.addHash(next.computeHash())) continue;
                                next.checkLiveness();
                                successors.accept(new SearchNode(next, new Trace(action, node.trace)));
                            } catch (InvariantViolation violation) {
                                List<Action> actions = Stream.iterate(
                                                new Trace(action, node.trace), Objects::nonNull, Trace::previous)
                                        .map(Trace::action)
                                        .toList()
                                        .reversed();
                                failure.compareAndSet(
                                        null,
                                        new Counterexample(
                                                bounds, actions, violation.getMessage(), OptionalLong.empty()));
                            }
                        }
                    })
                    .toList();
            stateCount += frontier.size();
            if (failure.get() != null) {
                printCounterexample(bounds.name, failure.get());
                return false;
            }
        }
        System.out.printf(
                "%s: no violation, %s, stateCount=%d, depth=%d%n",
                bounds, frontier.isEmpty() ? "complete" : "INCOMPLETE", stateCount, depth);
        return true;
    }

    static void printCounterexample(String label, Counterexample counterexample) {
        System.out.printf(
                "%s: VIOLATION stepCount=%d: %s%n", label, counterexample.actions.size(), counterexample.violation);
        counterexample.actions.forEach(action -> System.out.println("    " + action));
    }

    static Set<Rule> selectRules(Stream<String> disabledNames) {
        Set<Rule> rules = EnumSet.allOf(Rule.class);
        disabledNames.map(Rule::valueOf).forEach(rules::remove);
        return rules;
    }

    public static void main(String[] arguments) {
        switch (arguments.length < 2 ? "" : arguments[0]) {
            case "random" -> {
                boolean hasPassed = searchRandomly(
                        "random", selectRules(Arrays.stream(arguments).skip(2)), Long.parseLong(arguments[1]));
                System.exit(hasPassed ? 0 : 1);
            }
            case "mutations" -> {
                for (Rule rule : Rule.values()) {
                    if (arguments.length > 2 && !rule.name().matches(arguments[2])) continue;
                    searchRandomly(
                            "without " + rule, selectRules(Stream.of(rule.name())), Long.parseLong(arguments[1]));
                }
            }
            case "exhaustive" -> {
                for (Bounds bounds : EXHAUSTIVE_BOUNDS) {
                    if (arguments.length > 2 && !bounds.name.matches(arguments[2])) continue;
                    Duration timeout = Duration.ofSeconds(Long.parseLong(arguments[1]));
                    if (!searchExhaustively(
                            bounds, selectRules(Arrays.stream(arguments).skip(3)), timeout)) System.exit(1);
                }
            }
            default -> {
                System.err.println(
                        "usage: random SCHEDULE_COUNT [DISABLED_RULE...] | mutations SCHEDULE_COUNT [RULE_REGEX]"
                                + " | exhaustive TIMEOUT_SECONDS [BOUNDS_REGEX [DISABLED_RULE...]]");
                System.exit(2);
            }
        }
    }
}
