package wold.node.recovery;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.Position;
import wold.transaction.replica.AttemptRecords.Begin;
import wold.transaction.replica.AttemptRecords.Vote;
import wold.transaction.replica.LostEntries;

/**
 * A transaction that a recovery may leave partly applied.
 *
 * @param tokenDigest null if no Begin survives, in which case {@code parts} can lack participants
 * @param knownCommitted whether a surviving Decision or installed vote proves that it had committed
 */
public record PartialTransaction(
        Position attempt, @Nullable String tokenDigest, boolean knownCommitted, List<Part> parts) {
    /** Whether a participant has the transaction's writes after the recovery. */
    public enum Status {
        APPLIED,
        NOT_APPLIED,
        UNKNOWN
    }

    /** {@code items} describes the written keys, if they survive. */
    public record Part(int shard, Status status, List<String> items) {}

    /** Returns nothing if the surviving records prove that all or none of {@code attempt} applies, as its token reports. */
    static Optional<PartialTransaction> classifyAttempt(
            Position attempt,
            @Nullable Begin begin,
            SortedMap<Integer, Vote> votesByShard,
            LostEntries lostEntries,
            Predicate<Position> precedesEarlierReset) {
        boolean hasInstalledVote =
                votesByShard.values().stream().anyMatch(vote -> vote.resolution() == Resolution.INSTALLED);
        if (begin == null) {
            // The coordinator releases the pending votes of an attempt that it does not know.
            List<Part> parts = votesByShard.entrySet().stream()
                    .map(entry -> createUndecidedPart(entry.getKey(), entry.getValue(), Status.NOT_APPLIED))
                    .toList();
            return Optional.of(new PartialTransaction(attempt, null, hasInstalledVote, parts));
        }
        if (begin.decided()) {
            List<Part> parts = begin.voteIds().stream()
                    .map(id -> createCommittedPart(
                            id,
                            votesByShard.get(id.shard()),
                            begin.ended(),
                            lostEntries,
                            precedesEarlierReset.test(id)))
                    .toList();
            return parts.stream().allMatch(part -> part.status == Status.APPLIED)
                    ? Optional.empty()
                    : Optional.of(new PartialTransaction(attempt, begin.tokenDigest(), true, parts));
        }
        if (votesByShard.size() == begin.shards().size()
                && votesByShard.values().stream().noneMatch(Vote::dropped)) {
            return Optional.empty();
        }
        // An intact coordinator may have counted a vote before it was lost. A new one abandons the attempt.
        Status pendingStatus = lostEntries.isReset(attempt.shard()) ? Status.NOT_APPLIED : Status.UNKNOWN;
        List<Part> parts = begin.shards().stream()
                .map(shard -> createUndecidedPart(shard, votesByShard.get(shard), pendingStatus))
                .toList();
        return parts.size() == 1 || parts.stream().allMatch(part -> part.status == Status.APPLIED)
                ? Optional.empty()
                : Optional.of(new PartialTransaction(attempt, begin.tokenDigest(), hasInstalledVote, parts));
    }

    private static Part createCommittedPart(
            Position voteId,
            @Nullable Vote vote,
            boolean isEnded,
            LostEntries lostEntries,
            boolean precedesEarlierReset) {
        if (vote == null && precedesEarlierReset) {
            // That reset may have lost the vote, and its log end is no longer known.
            return new Part(voteId.shard(), Status.UNKNOWN, List.of());
        }
        boolean isOrphan =
                isEnded && vote != null && vote.id().equals(voteId) && vote.resolution() == Resolution.PENDING;
        return new Part(
                voteId.shard(),
                isOrphan || lostEntries.isLost(voteId) ? Status.NOT_APPLIED : Status.APPLIED,
                vote == null ? List.of() : vote.items());
    }

    /** A missing vote was never cast, is lost, or was installed and dropped after a Decision that is lost. */
    private static Part createUndecidedPart(int shard, @Nullable Vote vote, Status pendingStatus) {
        if (vote == null) {
            return new Part(shard, Status.UNKNOWN, List.of());
        }
        Status status = switch (vote.resolution()) {
            case PENDING -> pendingStatus;
            case INSTALLED -> Status.APPLIED;
            case RELEASED -> Status.NOT_APPLIED;
        };
        return new Part(shard, status, vote.items());
    }
}
