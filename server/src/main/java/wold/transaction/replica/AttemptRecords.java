package wold.transaction.replica;

import java.util.List;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.Position;

/**
 * The result of an {@link AttemptScan}, as of the end of the replica's log.
 *
 * @param truncated whether matching records are omitted
 */
public record AttemptRecords(List<Begin> begins, List<Vote> votes, boolean truncated) {
    /**
     * An attempt at its coordinator.
     *
     * @param tokenDigest in hexadecimal
     * @param shards the participants, in ascending order
     * @param voteIds one for each of {@code shards} if the attempt has committed, and otherwise none
     */
    public record Begin(
            Position attempt,
            String tokenDigest,
            List<Integer> shards,
            boolean decided,
            List<Position> voteIds,
            boolean ended) {}

    /** {@code items} describes the written keys, unless the replica no longer has them. */
    public record Vote(Position attempt, Position id, Resolution resolution, boolean dropped, List<String> items) {}
}
