package wold.raft.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.raft.FakeStorage;
import wold.raft.RaftMessage;
import wold.raft.RaftSettings;
import wold.raft.ReplicaStatus.WaitReason;
import wold.raft.TestCluster;
import wold.raft.TestNode;
import wold.raft.log.CommitWitness;
import wold.runtime.DiskTrust;

/** Node 1 is absent, so node 2 leads. The state machines check that no commit is lost. */
class QuorumPinTest extends OutageFixture {
    @Test
    void commitsAfterEachSurvivorRebootsInTurn() {
        startOutage();
        for (int nodeId : new int[] {2, 3, 3, 2}) {
            rebootNode(nodeId);
            assertCommit();
        }
    }

    @Test
    void commitsAfterARebootWithThreeOfFiveVoters() {
        cluster = TestCluster.startCluster(5, 5, 1, RaftSettings.DEFAULT);
        cluster.getNode(4).crash();
        startOutage();
        for (int nodeId : new int[] {2, 3, 5}) {
            rebootNode(nodeId);
            assertCommit();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void commitsAfterAnOrderlyRebootEarlyInAnOutage(int nodeId) {
        cluster.getNode(1).crash();
        cluster.runFor(2_000);
        TestNode node = cluster.getNode(nodeId);
        node.host.beginShutdown();
        cluster.runUntil(2_000, () -> node.host.getLeaderCount() == 0);
        cluster.runUntil(4_500, () -> node.host.pinQuorumsForShutdown() == 0);
        rebootNode(nodeId);
        assertCommit();
    }

    @Test
    void pinsNothingInAShutdownWithoutAnOutage() {
        assertThat(cluster.getNode(2).host.pinQuorumsForShutdown()).isZero();
        cluster.getNode(1).crash();
        assertCommit();
    }

    @Test
    void keepsThePinAfterACheckpointAndAProcessRestart() {
        startOutage();
        TestNode partner = cluster.getNode(3);
        cluster.getNode(2).crash();
        partner.runIteration(partner.storage::startCheckpoint);
        cluster.runFor(1_000);
        partner.crash();
        partner.start();
        cluster.getNode(1).start();
        assertWaits(3, WaitReason.PINNED_PARTNER, 2);
    }

    /** With {@code startsRecovery}, the node first runs without the option. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void trustedDiskKeepsItsPin(boolean startsRecovery) {
        startOutage();
        TestNode node = cluster.getNode(2);
        cluster.getNode(3).crash();
        if (startsRecovery) {
            rebootNode(2);
            cluster.runFor(2_000);
        }
        node.crash();
        node.diskTrust = DiskTrust.TRUSTED;
        node.start();
        cluster.getNode(1).start();
        assertWaits(2, WaitReason.PINNED_PARTNER, 3);
    }

    @Test
    void pinsNothingInAShutdownDuringAShortAbsence() {
        cluster.isolatedNodeIds.add(3);
        cluster.runFor(1_000);
        for (int pollCount = 0; pollCount < 30; pollCount++) {
            assertThat(cluster.getNode(2).host.pinQuorumsForShutdown()).isOne();
            cluster.runFor(100);
        }
        cluster.getNode(2).crash();
        cluster.isolatedNodeIds.clear();
        assertCommit();
    }

    @Test
    void waitsAfterACrashBeforeThePin() {
        cluster.getNode(1).crash();
        cluster.runFor(20_000);
        rebootNode(2);
        assertWaits(2, WaitReason.TERM_OF_MEMBER, 1);
    }

    @Test
    void waitsAfterBothSurvivorsReboot() {
        startOutage();
        cluster.getNode(3).crash();
        rebootNode(2);
        rebootNode(3);
        assertWaits(2, WaitReason.TERM_OF_MEMBER, 1);
    }

    @Test
    void waitsWithAnEmptyDisk() {
        startOutage();
        cluster.getNode(2).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(2).start();
        assertWaits(2, WaitReason.TERM_OF_MEMBER, 1);
    }

    @Test
    void doesNotAttestWithoutThePartnersEntries() {
        cluster.isLost = envelope -> envelope.targetId() == 3 && envelope.type() == RaftMessage.APPEND;
        assertCommit();
        cluster.getNode(1).crash();
        cluster.runFor(PIN_MILLIS);
        rebootNode(2);
        assertWaits(2, WaitReason.TERM_OF_MEMBER, 1);
    }

    /** Node 3 has its partner's term and log, but could lack commits that it made without that partner. */
    @Test
    void doesNotAttestWhileItRecovers() {
        rebootNode2WhileNode3Recovers();
        assertWaits(2, WaitReason.TERM_OF_MEMBER, 1);
    }

    @Test
    void doesNotAttestForAPartnerThatRebootedDuringItsRecovery() {
        rebootNode2WhileNode3Recovers();
        // No message about pins corrects node 3, and it exchanges no vote with node 1.
        cluster.isLost = envelope -> envelope.type() == RaftMessage.PIN_QUERY
                || (envelope.type() == RaftMessage.VOTE_REQUEST && envelope.senderId() != 2);
        cluster.getNode(1).start();
        cluster.runUntil(10_000, () -> !getGroup(3).isRecovering());

        assertThat(getGroup(2).storage.isPinned()).isFalse();
        assertThat(getGroup(3).quorumPin.getAttestedPin(2)).isEmpty();
    }

    private void rebootNode2WhileNode3Recovers() {
        startOutage();
        cluster.runFor(1_000);
        cluster.isLost =
                envelope -> envelope.type() == RaftMessage.APPEND || envelope.type() == RaftMessage.VOTE_REQUEST;
        rebootNode(3);
        cluster.runFor(1_000);
        rebootNode(2);
    }

    /** The partner would still attest for a copy of this disk that lacks the commits. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void formsNoQuorumWithTheReturningVoterWhileThePartnerIsAway(boolean reboots) {
        startOutage();
        if (reboots) {
            // Only the recovery can then restore the pin.
            cluster.isLost = envelope -> envelope.type() == RaftMessage.PIN_QUERY;
            rebootNode(2);
            assertCommit();
        }
        cluster.getNode(3).crash();
        cluster.runFor(2_000);
        cluster.getNode(1).start();
        assertWaits(2, WaitReason.PINNED_PARTNER, 3);
    }

    @Test
    void sendsNoEntryToTheReturningVoterBeforeThePartnerHasConfirmedTheRelease() {
        startOutage();
        long lastIndex = cluster.getNode(2).getStatus(0).lastIndex();
        var appendCount = new AtomicInteger();
        cluster.isLost = envelope -> {
            if (envelope.targetId() == 1 && envelope.type() == RaftMessage.APPEND) {
                appendCount.incrementAndGet();
            }
            return envelope.type() == RaftMessage.PIN_QUERY;
        };
        cluster.getNode(1).start();
        assertCommit();
        assertThat(cluster.getNode(1).getStatus(0).lastIndex()).isLessThan(lastIndex);
        assertThat(appendCount).hasValue(0);
    }

    @Test
    void restoresThePinOnACopyFromBeforeIt() {
        cluster.getNode(1).crash();
        cluster.runFor(29_500);
        TestNode node = cluster.getNode(2);
        FakeStorage.Disk copiedDisk = node.disk.copy();
        byte[] copiedWitness = node.witness.encodeRecords();
        cluster.runFor(2_500);

        cluster.isLost = envelope -> envelope.type() == RaftMessage.PIN_QUERY;
        node.replaceDisk(copiedDisk);
        node.witness = CommitWitness.decodeRecords(1, copiedWitness);
        rebootNode(2);
        assertCommit();
        cluster.getNode(3).crash();
        cluster.runFor(2_000);
        cluster.getNode(1).start();

        assertWaits(2, WaitReason.PINNED_PARTNER, 3);
    }

    @Test
    void survivesTheLossOfThePartnerSoonAfterTheVoterHasReturned() {
        startOutage();
        cluster.getNode(1).start();
        cluster.runFor(300);
        cluster.getNode(3).crash();
        assertCommit();
    }

    @Test
    void partnerWithAnEmptyDiskEndsTheWait() {
        startOutage();
        cluster.getNode(3).replaceDisk(new FakeStorage.Disk());
        cluster.getNode(1).start();
        cluster.getNode(3).start();
        assertCommit();
    }

    @Test
    void replacesTheAbsentVoterAndThenSurvivesTheLossOfThePartner() {
        startOutage();
        cluster.desiredVoters = new int[] {2, 3, 4};
        cluster.runUntil(10_000, cluster::hasConverged);
        cluster.getNode(3).crash();
        assertCommit();
    }

    /** Node 3 alone pins a quorum, and misses the replacement of node 1. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void releasesThePinForAVoterThatItsConfigurationLacks(boolean isCandidate) {
        cluster.isolatedNodeIds.add(1);
        // The partner's agreement arrives, and its replies do not.
        cluster.isLost = envelope ->
                (envelope.senderId() == 3 || envelope.targetId() == 3) && envelope.type() != RaftMessage.PIN_QUERY;
        cluster.runFor(6_000);
        assertThat(cluster.getNode(3).host.pinQuorumsForShutdown()).isOne();
        cluster.runFor(1_000);
        assertThat(getGroup(3).storage.isPinned()).isTrue();
        cluster.getNode(3).crash();
        cluster.isolatedNodeIds.clear();
        cluster.isLost = _ -> false;
        cluster.desiredVoters = new int[] {2, 3, 4};
        cluster.leaderPreference = List.of(4, 2, 3, 1);
        cluster.runUntil(
                20_000,
                () -> cluster.isEveryShardServedBy(4) && cluster.getNode(1).getStatus(0) == null);
        cluster.getNode(1).crash();
        if (isCandidate) {
            rebootNode(2);
        }
        cluster.getNode(3).start();
        cluster.runUntil(5_000, cluster::hasConverged);
    }

    /** Neither a new term nor the partner's objection ends this pin. */
    @Test
    void releasesThePinForAnUnlistedLeaderOfTheKnownTerm() {
        cluster.getNode(3).crash();
        cluster.desiredVoters = new int[] {2, 3, 4};
        cluster.leaderPreference = List.of(4, 2, 3, 1);
        cluster.runUntil(
                20_000,
                () -> cluster.isEveryShardServedBy(4) && cluster.getNode(1).getStatus(0) == null);
        cluster.getNode(1).crash();
        cluster.isLost = envelope -> envelope.senderId() == 4 && envelope.targetId() == 3;
        cluster.getNode(3).start();
        cluster.runFor(1_000);
        pinInTermOf(4, 3, List.of(2, 3));

        cluster.isLost = envelope -> envelope.type() == RaftMessage.PIN_QUERY && envelope.senderId() == 2;

        cluster.runUntil(5_000, cluster::hasConverged);
    }

    /** The log of node 5 ends where the voters are 1 to 5, of which exactly a quorum remains. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void installsASnapshotFromALeaderThatItsConfigurationLacks(boolean pinsBeforeContact) {
        moveVotersWithoutNode5();
        cluster.isLost = envelope -> envelope.type() == RaftMessage.SNAPSHOT_CHUNK
                || (pinsBeforeContact && envelope.senderId() == 7 && envelope.targetId() == 5);
        cluster.getNode(5).start();
        cluster.runFor(PIN_MILLIS);
        var queryCount = new AtomicInteger();
        if (pinsBeforeContact) {
            // Its partners agree only while they reach neither node 7 nor node 8.
            pinInTermOf(7, 5, List.of(3, 4, 5));
        }
        cluster.isLost = envelope -> {
            if (envelope.type() == RaftMessage.PIN_QUERY) {
                queryCount.incrementAndGet();
            }
            return envelope.type() == RaftMessage.SNAPSHOT_CHUNK;
        };
        cluster.runFor(5_000);
        queryCount.set(0);
        cluster.runFor(PIN_MILLIS);
        assertThat(queryCount).hasValue(0);

        cluster.isLost = _ -> false;
        cluster.runUntil(15_000, cluster::hasConverged);
    }

    /** Nodes 3 and 4 reach neither node 7 nor node 8, so they agree to a new pin as soon as node 5 has released its own. */
    @Test
    void pinsNoSecondTimeBeforeTheNextAppendOfAnUnlistedLeader() {
        moveVotersWithoutNode5();
        Predicate<TestCluster.Envelope> isChunkOrVote = envelope ->
                envelope.type() == RaftMessage.SNAPSHOT_CHUNK || envelope.type() == RaftMessage.VOTE_REQUEST;
        cluster.isLost = isChunkOrVote.or(envelope -> envelope.senderId() == 7 && envelope.targetId() == 5);
        cluster.getNode(5).start();
        cluster.runFor(PIN_MILLIS);
        cluster.brokenLinks.addAll(List.of(List.of(3, 7), List.of(3, 8), List.of(4, 7), List.of(4, 8)));
        cluster.runUntil(2_000, () -> getGroup(5).storage.isPinned());
        pinInTermOf(7, 5, List.of(3, 4, 5));

        cluster.isLost = isChunkOrVote;
        cluster.runUntil(3_000, () -> getGroup(5).getLeaderId() == 7);

        assertThat(getGroup(5).storage.isPinned()).isFalse();
    }

    private void moveVotersWithoutNode5() {
        cluster = TestCluster.startCluster(5, 8, 1, TestCluster.SMALL_SETTINGS);
        cluster.getNode(5).crash();
        cluster.desiredVoters = new int[] {3, 4, 5, 7, 8};
        cluster.leaderPreference = List.of(7, 8, 3, 4, 5, 6, 1, 2);
        cluster.runUntil(
                20_000,
                () -> cluster.isEveryShardServedBy(7)
                        && cluster.getNode(1).getStatus(0) == null
                        && cluster.getNode(2).getStatus(0) == null);
        cluster.getNode(1).crash();
        cluster.getNode(2).crash();
        cluster.runUnderLoad(5_000);
    }

    /** A later term would end the pin at once. */
    private void pinInTermOf(int leaderId, int nodeId, List<Integer> pinnedIds) {
        cluster.getNode(nodeId).runIteration(() -> {
            assertThat(getGroup(nodeId).observeTerm(getGroup(leaderId).getTerm()))
                    .isTrue();
            getGroup(nodeId).quorumPin.pinQuorum(pinnedIds);
        });
    }
}
