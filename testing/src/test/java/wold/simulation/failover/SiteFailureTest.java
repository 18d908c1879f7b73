package wold.simulation.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scenario.REMOTE_SHARD;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.SECOND;

import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.load.Refusal;
import wold.simulation.RecordingClient.Write;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedOperator;
import wold.simulation.load.FullDiskTest;
import wold.transaction.protocol.Result;

class SiteFailureTest {
    private final Scenario scenario = new Scenario();
    private final SimulatedCluster cluster = scenario.cluster;
    private final String key = scenario.createKey(REMOTE_SHARD);
    private final Write write = scenario.createTransaction(key);

    @AfterEach
    void auditCluster() {
        scenario.finishScenario();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void waitsForTheOnlyCurrentSiteWhenAnotherReturnsWithOldOrEmptyDisks(boolean emptiesDisks) {
        Runnable healSiteC = cluster.isolateSite(SITE_C);
        List<SimulatedMachine> siteB = cluster.listSite(SITE_B);
        var images = siteB.stream().map(machine -> machine.disk.createImage()).toList();
        scenario.commitWrite(SITE_A, write);
        cluster.listMachines(machine -> machine.site != SITE_C).forEach(Scenario::killMachine);
        for (int index = 0; index < siteB.size(); index++) {
            if (emptiesDisks) {
                siteB.get(index).disk.eraseContents();
            } else {
                siteB.get(index).disk.restoreImage(images.get(index));
            }
        }
        healSiteC.run();
        siteB.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(20 * SECOND);
        assertThat(scenario.readOnce(SITE_C, key)).isNotInstanceOf(Result.Items.class);
        assertThat(scenario.sendOnce(SITE_B, write)).isNotInstanceOf(Result.Committed.class);
        cluster.listSite(SITE_A).forEach(SimulatedMachine::startProcess);
        scenario.commitWrite(SITE_C, write);
        scenario.assertApplied(key, write);
    }

    @ParameterizedTest
    @ValueSource(ints = {SITE_A, SITE_B, SITE_C})
    void keepsCommitWhenTheClientsSiteIsDestroyedAtTheReply(int site) {
        scenario.sendUntilFault(
                site, write, "client.committed", _ -> cluster.listSite(site).forEach(SimulatedMachine::destroyMachine));
        scenario.assertApplied(key, write);
    }

    @Test
    void refusesWritesAndReadsInAnIsolatedLeaderSite() {
        cluster.isolateSite(SITE_A);
        scenario.scheduler.runFor(3 * SECOND);
        var refusal = new Result.Refused(Result.Cause.NO_MAJORITY);
        assertThat(scenario.sendOnce(SITE_A, write)).isEqualTo(refusal);
        Write majorityWrite = scenario.createTransaction(key);
        scenario.commitWrite(SITE_B, majorityWrite);
        assertThat(scenario.readOnce(SITE_A, key)).isEqualTo(refusal);
        scenario.assertApplied(key, majorityWrite);
    }

    @Test
    void readsSeveralShardsWhenAQuorumTakesLongerThanAResend() {
        List<String> keys = List.of(key, scenario.createKey(Scenario.NEIGHBOR_SHARD));
        cluster.network.addFilter(
                (sender, receiver, _, _) -> sender.site == receiver.site ? 0 : 210 * Scheduler.MILLISECOND);
        scenario.simulation.repeatUntil(
                Result.Items.class,
                Scenario.selectSite(SITE_A),
                (loop, answer) -> scenario.client.readItems(loop, keys, false, answer));
        assertThat(scenario.client.getLastSeen(key).isAbsent()).isTrue();
    }

    @Test
    void electsALeaderWhenAnOldDiskKnowsOnlyMembersThatAreGone() {
        String movedKey = scenario.createKey(Scenario.NEIGHBOR_SHARD);
        Write movedWrite = scenario.createTransaction(movedKey);
        SimulatedMachine restored = cluster.listSite(SITE_C).getFirst();
        SimulatedDisk.Image image = restored.disk.createImage();
        var operator = new SimulatedOperator(cluster, scenario.simulation.inspector);
        operator.removeNode(cluster.listSite(SITE_A).getFirst());
        operator.removeNode(cluster.listSite(SITE_B).getFirst());
        scenario.waitUntil("both nodes are removed", operator.getLeavingMachines()::isEmpty);
        scenario.commitWrite(SITE_A, movedWrite);
        cluster.machines.forEach(machine -> machine.cutPower(SECOND));
        restored.disk.restoreImage(image);
        scenario.assertApplied(movedKey, movedWrite);
    }

    @Test
    void refusesReadThroughANodeThatTheIsolatedLeaderDoesNotKnow() {
        cluster.isolateSite(SITE_A);
        SimulatedMachine joining = cluster.addMachine(SITE_A);
        joining.startProcess();
        Result result = cluster.awaitResult(
                () -> "no answer for key=" + key,
                answer -> cluster.connectClient(
                        Scheduler.MILLISECOND,
                        joining::equals,
                        loop -> scenario.client.readItems(loop, List.of(key), false, answer)));
        assertThat(result).isEqualTo(new Result.Refused(Result.Cause.NO_MAJORITY));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, FullDiskTest.MOST_OF_RESERVE_BYTES})
    void refusesWritesOnFullDisksAndResumesWhenSpaceReturns(long freeBytes) {
        cluster.machines.forEach(machine -> machine.disk.lowFreeBytes = freeBytes);
        cluster.machines.forEach(machine -> machine.disk.space = SimulatedDisk.Space.LOW);
        scenario.scheduler.runFor(3 * SECOND);
        assertThat(scenario.sendOnce(SITE_B, write)).isEqualTo(new Result.Refused(Refusal.DISK_FULL));
        scenario.assertApplied(key);
        cluster.machines.forEach(machine -> machine.disk.space = SimulatedDisk.Space.AMPLE);
        scenario.commitWrite(SITE_B, write);
    }
}
