package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static wold.raft.recovery.DiskEvidence.ReplicaClass.CURRENT;
import static wold.raft.recovery.DiskEvidence.ReplicaClass.INCOMPLETE;
import static wold.raft.recovery.DiskEvidence.ReplicaClass.TRUSTED;
import static wold.raft.recovery.DiskEvidence.ReplicaClass.UNPROVEN;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import wold.raft.log.CommitWitness.Position;
import wold.raft.log.DiskEpoch;
import wold.raft.log.HardState;
import wold.raft.recovery.DiskEvidence.ClockGap;
import wold.raft.recovery.DiskEvidence.LaterEpoch;
import wold.raft.recovery.DiskEvidence.LoadedState;
import wold.raft.recovery.DiskEvidence.Observation;
import wold.raft.recovery.DiskEvidence.ProcessStart;
import wold.raft.recovery.DiskEvidence.ReplicaClass;
import wold.runtime.DiskTrust;

class DiskEvidenceTest {
    private static final long DISK_IDENTITY = 7;

    static Stream<Arguments> listCases() {
        var witnessed = new Position(2, 20);
        return Stream.of(
                arguments(new ProcessStart(DiskTrust.BY_IDENTITY), CURRENT, UNPROVEN),
                arguments(new ProcessStart(DiskTrust.TRUSTED), TRUSTED, TRUSTED),
                arguments(new ProcessStart(DiskTrust.ROLLED_BACK), INCOMPLETE, INCOMPLETE),
                arguments(new LoadedState(10, 10, witnessed, witnessed), CURRENT, UNPROVEN),
                arguments(new LoadedState(10, 11, witnessed, witnessed), INCOMPLETE, INCOMPLETE),
                arguments(new LoadedState(10, 10, new Position(2, 19), witnessed), INCOMPLETE, INCOMPLETE),
                arguments(new LoadedState(10, 10, new Position(1, 30), witnessed), INCOMPLETE, INCOMPLETE),
                arguments(new LaterEpoch(new DiskEpoch(5, 5), new DiskEpoch(6, 5)), UNPROVEN, UNPROVEN),
                arguments(new LaterEpoch(new DiskEpoch(5, 5), new DiskEpoch(6, 6)), INCOMPLETE, INCOMPLETE),
                arguments(new ClockGap(), UNPROVEN, UNPROVEN));
    }

    @ParameterizedTest
    @MethodSource("listCases")
    void classifiesEachObservation(
            Observation observation, ReplicaClass expectedWithMarker, ReplicaClass expectedAfterReboot) {
        assertThat(Stream.of(DISK_IDENTITY, DISK_IDENTITY + 1, HardState.UNPROVEN, HardState.INCOMPLETE))
                .map(storedIdentity ->
                        DiskEvidence.classifyReplica(new DiskEvidence(storedIdentity, DISK_IDENTITY, observation)))
                .containsExactly(expectedWithMarker, expectedAfterReboot, expectedAfterReboot, INCOMPLETE);
    }
}
