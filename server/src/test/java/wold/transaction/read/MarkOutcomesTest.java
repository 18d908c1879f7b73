package wold.transaction.read;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.transaction.read.MarkOutcomes.resolveMark;

import java.util.List;
import org.junit.jupiter.api.Test;
import wold.transaction.protocol.Command.Resolution;
import wold.transaction.protocol.Position;
import wold.transaction.protocol.Result;

class MarkOutcomesTest {
    private static final Position MARK_VOTE = new Position(1, 1, 10);
    private static final List<Position> HELD_VOTES = List.of(MARK_VOTE, new Position(2, 1, 20));

    @Test
    void includesAWriteOnlyAfterTheCommitOfTheHeldVotes() {
        assertThat(resolveMark(MARK_VOTE, HELD_VOTES, new Result.Votes(HELD_VOTES, true, null)))
                .isEqualTo(Resolution.INSTALLED);
        assertThat(resolveMark(MARK_VOTE, HELD_VOTES, new Result.Votes(HELD_VOTES, false, null)))
                .isEqualTo(Resolution.PENDING);
        assertThat(resolveMark(MARK_VOTE, HELD_VOTES, new Result.Votes(List.of(), true, null)))
                .isEqualTo(Resolution.RELEASED);
    }

    @Test
    void cannotTellIfAnyVoteWasCastAgain() {
        var committed = new Result.Votes(List.of(MARK_VOTE, new Position(2, 2, 20)), true, null);
        assertThat(resolveMark(MARK_VOTE, HELD_VOTES, committed)).isEqualTo(Resolution.PENDING);
    }

    @Test
    void cannotTellForTheMarkOfADuplicatePrepare() {
        assertThat(resolveMark(new Position(1, 1, 30), HELD_VOTES, new Result.Votes(HELD_VOTES, true, null)))
                .isEqualTo(Resolution.PENDING);
    }
}
