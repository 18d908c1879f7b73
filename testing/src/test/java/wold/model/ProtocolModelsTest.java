package wold.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.EnumSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Short seeded searches of each model. The searches with a disabled rule show that they can find a violation. */
class ProtocolModelsTest {
    @Test
    void findsNoViolationOfTheCommitProtocol() {
        assertThat(TransactionModel.searchRandomly("all rules", EnumSet.allOf(TransactionModel.Rule.class), 20_000))
                .isTrue();
    }

    @ParameterizedTest
    @EnumSource(names = {"COMMIT_VOTE_ID", "NO_COMMIT_AFTER_RELEASE", "NO_TIMEOUT_AFTER_FINAL"})
    void findsAViolationWithoutACommitRule(TransactionModel.Rule rule) {
        assertThat(TransactionModel.searchRandomly("without " + rule, EnumSet.complementOf(EnumSet.of(rule)), 500))
                .isFalse();
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.MATCH_ALL,
            names = {"(TIMESTAMP|RECORD|PEER)_.*", "(?!PEER_REJECT_CASCADES|PEER_ORPHAN_).*"})
    void findsAViolationWithoutATimestampOrRecordRule(TransactionModel.Rule rule) {
        var rules = EnumSet.complementOf(EnumSet.of(rule));
        assertThat(LongStream.range(0, 20_000).anyMatch(seed -> TransactionModel.runSchedule(seed, rules) != null))
                .isTrue();
    }

    /** The long search finds these seeds. */
    @ParameterizedTest
    @CsvSource({"PEER_REJECT_CASCADES, 9035", "PEER_ORPHAN_RELEASE_CONFIRMS_TERM, 60905"})
    void findsAViolationWithoutARareRecordRule(TransactionModel.Rule rule, long seed) {
        assertThat(TransactionModel.runSchedule(seed, EnumSet.allOf(TransactionModel.Rule.class)))
                .isNull();
        assertThat(TransactionModel.runSchedule(seed, EnumSet.complementOf(EnumSet.of(rule))))
                .isNotNull();
    }

    @Test
    void findsNoViolationOfTheReadProtocol() {
        assertThat(ReadModel.searchSchedules("all rules", EnumSet.allOf(ReadModel.Rule.class), 30_000))
                .isFalse();
    }

    /** The two excluded rules need over 50,000 schedules, and are left to the long search. */
    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"SECOND_PASS_UNDISCLOSED_INSTALL", "SECOND_PASS_AT_LAST_AGENT"})
    void findsAViolationWithoutAReadRule(ReadModel.Rule rule) {
        assertThat(ReadModel.searchSchedules("without " + rule, EnumSet.complementOf(EnumSet.of(rule)), 1_000_000))
                .isTrue();
    }

    @Test
    void findsNoViolationOfReplicaRecovery() {
        var rules = EnumSet.allOf(ReplicaModel.Rule.class);
        assertThat(ReplicaModel.searchEveryOperation("all rules", rules, 20_000))
                .isTrue();
        assertThat(ReplicaModel.runScenarios("all rules", rules)).isTrue();
    }

    @Test
    void findsNoViolationAfterSuccessiveChangesOfTheVoters() {
        var rules = EnumSet.allOf(ReplicaModel.Rule.class);
        for (long seed = 0; seed < 5_000; seed++) {
            assertThatCode(new SynchronousSchedule(seed, 3, rules)::runSchedule)
                    .as("seed=%d", seed)
                    .doesNotThrowAnyException();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void findsNoViolationAfterChangesOfTheVotersUnderAPin(int voterCount) {
        var rules = EnumSet.allOf(ReplicaModel.Rule.class);
        for (long seed = 0; seed < 2_000; seed++) {
            assertThatCode(new SynchronousSchedule(seed, voterCount, rules)::runScheduleAfterPin)
                    .as("seed=%d", seed)
                    .doesNotThrowAnyException();
        }
    }

    @Test
    void findsAViolationIfAttestingOutlastsItsQuorum() {
        var rules = EnumSet.complementOf(EnumSet.of(ReplicaModel.Rule.ATTESTING_NEEDS_A_QUORUM));
        assertThatCode(() -> LongStream.range(0, 2_000)
                        .forEach(seed -> new SynchronousSchedule(seed, 3, rules).runScheduleAfterPin()))
                .hasMessageStartingWith("partners attest wrongly");
    }

    @ParameterizedTest
    @EnumSource(names = {"MARKER_CHECK", "INCOMPLETE_QUORUM_WAITS"})
    void findsAViolationWithoutARecoveryRule(ReplicaModel.Rule rule) {
        assertThat(ReplicaModel.searchRandomly(
                        "without " + rule, ReplicaModel.Operation.NONE, EnumSet.complementOf(EnumSet.of(rule)), 500))
                .isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"RESET_NEEDS_A_LOST_QUORUM", "RESET_FROM_THE_NEWEST_LOG"})
    void findsAViolationWithoutAResetRule(ReplicaModel.Rule rule) {
        assertThat(ReplicaModel.searchRandomly(
                        "without " + rule, ReplicaModel.Operation.RESETS, EnumSet.complementOf(EnumSet.of(rule)), 500))
                .isFalse();
    }

    @ParameterizedTest
    @EnumSource(
            names = {
                "HALF_OF_THE_WEIGHT_IS_LOST",
                "BOOTSTRAP_NEEDS_AN_ORDER",
                "RESET_IN_AN_UNUSED_GENERATION",
                "LEADER_COUNTS_AFTER_SYNC",
                "SERVE_AFTER_SYNC",
                "VOTER_CHANGE_ENDS_ATTESTING",
                "ATTESTING_SURVIVES_A_REPLACEMENT",
                "SKIP_ENDS_PARTIAL_ATTESTING",
                "OUTSIDE_VOTE_ENDS_ATTESTING",
                "ATTEST_IN_THE_PARTNERS_TERM",
                "ATTEST_AFTER_RECOVERY",
                "TERM_QUERY_ENDS_PREPARED_ATTESTING",
                "SKIP_ADOPTS_THE_NEXT_TERM",
                "LEARNER_SKIP_ADOPTS_THE_NEXT_TERM",
                "SKIP_NEEDS_A_QUORUM_WITHOUT_ATTESTING"
            })
    void failsAScenarioWithoutARecoveryRule(ReplicaModel.Rule rule) {
        assertThat(ReplicaModel.runScenarios("without " + rule, EnumSet.complementOf(EnumSet.of(rule))))
                .isFalse();
    }

    /** The other rules of a pin need more schedules, and are left to the long search. */
    @ParameterizedTest
    @EnumSource(
            names = {
                "PIN_EXCLUDES_SENDERS",
                "ATTEST_AFTER_LOG",
                "ATTEST_AFTER_TERM",
                "RELEASE_NEEDS_EVERY_PARTNER",
                "RECOVERY_DISCARDS_PIN",
                "ATTESTED_RECOVERY_RESTORES_PIN"
            })
    void findsAViolationWithoutAPinRule(ReplicaModel.Rule rule) {
        var rules = EnumSet.complementOf(EnumSet.of(rule));
        assertThat(LongStream.range(0, 20_000)
                        .anyMatch(seed -> ReplicaModel.runSchedule(seed, ReplicaModel.Operation.PINS, rules) != null))
                .isTrue();
    }
}
