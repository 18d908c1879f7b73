package wold.simulation.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static wold.simulation.Scenario.SITE_A;
import static wold.simulation.Scenario.SITE_B;
import static wold.simulation.Scenario.SITE_C;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.item.HashRange;
import wold.node.Node;
import wold.node.recovery.ResetPlan;
import wold.node.recovery.RowCopy;
import wold.node.recovery.ShardReset;
import wold.placement.MapReset;
import wold.raft.recovery.ResetOrder;
import wold.raft.recovery.ResetResult;
import wold.simulation.Scenario;
import wold.simulation.SimulatedCluster;
import wold.simulation.SimulatedDisk;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.fault.SplitDriver;

/** {@code cluster recover} when the surviving replicas and the map are in different phases of a split. */
class SplitLossTest {
    private static final int PARENT = 0;
    private static final int METADATA_SHARD = 1;
    private static final int CHILD = 2;

    private final SplitLossFixture fixture = new SplitLossFixture(1);
    private final Scenario scenario = fixture.scenario;
    private final SimulatedCluster cluster = fixture.cluster;
    private final List<String> keys = fixture.writeItems(30);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void copiesTheRowsOfALostGrandchildFromItsGrandparent(boolean isChildIntact) {
        fixture.addNodes(2);
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = createImages();
        SimulatedMachine source = findHolder(PARENT, SITE_C);
        fixture.splitShard(fixture.splitShard(PARENT));
        assertThat(fixture.listHolders(CHILD)).doesNotContain(source);
        List<SimulatedMachine> survivors = isChildIntact
                ? fixture.listHolders(CHILD)
                : List.of(findHolder(CHILD, SITE_C), findHolder(METADATA_SHARD, SITE_C));

        loseDisks(cluster.listMachines(
                machine -> !survivors.contains(machine) && !machine.equals(findHolder(METADATA_SHARD, SITE_C))));
        source.disk.restoreImage(imageByMachine.get(source));
        scenario.scheduler.runFor(20 * SECOND);
        ResetPlan plan = fixture.recoverCluster();

        fixture.assertServed(keys);
        assertThat(plan.emptyShards()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1,false", "1,true", "3,false", "3,true"})
    void restoresTheSplitsThatNoSurvivingMapHas(int splitCount, boolean losesSites) {
        fixture.addNodes(3);
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = createImages();
        List.of(PARENT, CHILD, PARENT).subList(0, splitCount).forEach(fixture::splitShard);
        fixture.writeItems(20);
        List<SimulatedMachine> metadataHolders = fixture.listHolders(METADATA_SHARD);

        cluster.machines.forEach(Scenario::killMachine);
        for (SimulatedMachine machine : cluster.machines) {
            SimulatedDisk.Image image = machine.disk.createImage();
            SplitLossFixture.replaceMapFiles(image, imageByMachine.get(machine));
            machine.disk.restoreImage(image);
        }
        loseDisks(cluster.listMachines(
                machine -> metadataHolders.contains(machine) || (losesSites && machine.site != SITE_C)));
        scenario.scheduler.runFor(SECOND);
        cluster.machines.forEach(SimulatedMachine::startProcess);
        scenario.scheduler.runFor(20 * SECOND);
        assertThat(fixture.getRanges().getSplits()).isEmpty();
        fixture.recoverCluster();

        fixture.assertServed(fixture.writeByKey.keySet());
        assertThat(fixture.getRanges().getDataShardCount()).isEqualTo(1 + splitCount);
    }

    @Test
    void startsAnEmptyChildIfTheLostDisksOfItsParentReturnDuringTheRecovery() {
        fixture.addNodes(1);
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = createImages();
        fixture.splitShard(PARENT);
        SimulatedMachine source = findHolder(PARENT, SITE_C);
        List<SimulatedMachine> parentHolders = fixture.listHolders(PARENT);
        loseDisks(listSeparateChildHolders());
        List<Runnable> remountActions = loseDisks(parentHolders);
        source.disk.restoreImage(imageByMachine.get(source));
        scenario.scheduler.runFor(20 * SECOND);

        ResetPlan plan = fixture.driver.createPlan();
        assertThat(plan.emptyShards()).isEmpty();
        remountActions.forEach(Runnable::run);
        scenario.scheduler.runFor(5 * SECOND);
        var reset = new ShardReset(
                source.getProcess().getNode().getMap().accessKeys().get("simulation"), plan.mapReset());
        List<ResetOrder> parentOrders =
                plan.orders().stream().filter(order -> order.shard() == PARENT).toList();
        assertThat(fixture.driver.sendOrders(source, parentOrders, reset)).containsExactly(ResetResult.MAJORITY_INTACT);
        scenario.scheduler.runFor(5 * SECOND);
        ResetPlan secondPlan = fixture.recoverCluster();

        fixture.assertServed(
                keys.stream().filter(key -> findOwner(key) == PARENT).toList());
        assertThat(secondPlan.emptyShards()).containsExactly(CHILD);
    }

    @Test
    void copiesTheRowsOfALostChildFromTheOnlySurvivingReplicaOfItsParent() {
        assertRowsOfALostChildSurvive(false);
    }

    @Test
    void copiesTheRowsOfALostChildFromAShorterLogOfItsParent() {
        assertRowsOfALostChildSurvive(true);
    }

    /** The parent's replica in site c is from before the split. With {@code keepsLongerLog}, its current one in site a survives too. */
    private void assertRowsOfALostChildSurvive(boolean keepsLongerLog) {
        fixture.addNodes(1);
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = createImages();
        fixture.splitShard(PARENT);
        SimulatedMachine source = findHolder(PARENT, SITE_C);
        List<SimulatedMachine> lostMachines = new ArrayList<>(listSeparateChildHolders());
        lostMachines.addAll(fixture.listHolders(PARENT));
        if (keepsLongerLog) {
            lostMachines.remove(findHolder(PARENT, Scenario.SITE_A));
        }
        loseDisks(lostMachines);
        source.disk.restoreImage(imageByMachine.get(source));
        scenario.scheduler.runFor(20 * SECOND);

        assertThat(fixture.recoverCluster().emptyShards()).doesNotContain(CHILD);
        fixture.assertServed(keys);
    }

    @Test
    void copiesTheRowsOfALostGrandchildFromAShorterLogOfItsGrandparent() {
        fixture.addNodes(2);
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = createImages();
        SimulatedMachine donor = findHolder(PARENT, SITE_C);
        int grandchild = fixture.splitShard(fixture.splitShard(PARENT));
        List<SimulatedMachine> survivors =
                List.of(findHolder(PARENT, SITE_A), findHolder(CHILD, SITE_A), findHolder(METADATA_SHARD, SITE_A));
        assertThat(fixture.listHolders(grandchild)).doesNotContainAnyElementsOf(survivors);
        loseDisks(cluster.listMachines(machine -> !survivors.contains(machine)));
        donor.disk.restoreImage(imageByMachine.get(donor));
        scenario.scheduler.runFor(20 * SECOND);

        assertThat(fixture.recoverCluster().rowCopies())
                .extracting(RowCopy::child)
                .containsExactly(grandchild);
        fixture.assertServed(keys);
    }

    @Test
    void keepsTheNewerRowsOfTheParentAndPassesRowsOnToALostGrandchild() {
        fixture.addNodes(2);
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = createImages();
        SimulatedMachine donor = findHolder(PARENT, SITE_C);
        fixture.splitShard(fixture.splitShard(PARENT));
        List<String> expectedKeys = new ArrayList<>(keys);
        fixture.writeItems(20).stream().filter(key -> findOwner(key) == PARENT).forEach(expectedKeys::add);
        List<SimulatedMachine> survivors = List.of(findHolder(PARENT, SITE_A), findHolder(METADATA_SHARD, SITE_A));
        loseDisks(cluster.listMachines(machine -> !survivors.contains(machine)));
        donor.disk.restoreImage(imageByMachine.get(donor));
        scenario.scheduler.runFor(20 * SECOND);

        ResetPlan plan = fixture.recoverCluster();

        assertThat(plan.rowCopies()).extracting(RowCopy::child).containsExactly(CHILD);
        assertThat(plan.emptyShards()).isEmpty();
        assertThat(expectedKeys).hasSizeGreaterThan(keys.size());
        fixture.assertServed(expectedKeys);
    }

    @Test
    void copiesTheRowsOfALostChildFromAFormerVoterOfItsParent() {
        fixture.splitShard(PARENT);
        SimulatedMachine donor = findHolder(CHILD, SITE_C);
        SimulatedDisk.Image image = donor.disk.createImage();
        fixture.addNodes(2);
        int grandchild = fixture.splitShard(CHILD);
        assertThat(fixture.listHolders(CHILD)).doesNotContain(donor);

        ResetPlan plan = recoverLostChild(CHILD, grandchild, donor, image);

        assertThat(plan.incompleteShards()).isEmpty();
        fixture.assertServed(keys);
    }

    @Test
    @ExpectedToFail(
            value = "an intact parent has its former voter erase the rows before a recovery starts",
            withExceptions = AssertionError.class)
    void copiesTheRowsOfALostChildFromAFormerVoterOfAnIntactParent() {
        fixture.splitShard(PARENT);
        SimulatedMachine donor = findHolder(CHILD, SITE_C);
        SimulatedDisk.Image image = donor.disk.createImage();
        fixture.addNodes(2);
        int grandchild = fixture.splitShard(CHILD);
        List<SimulatedMachine> lostMachines = cluster.listMachines(machine ->
                machine.equals(donor) || fixture.listHolders(grandchild).contains(machine));
        if (fixture.listHolders(CHILD).stream().anyMatch(lostMachines::contains)) {
            throw new IllegalStateException("lostMachines=" + lostMachines + " include a voter of the parent");
        }
        loseDisks(lostMachines);
        donor.disk.restoreImage(image);
        scenario.scheduler.runFor(20 * SECOND);

        assertThat(fixture.recoverCluster().emptyShards()).doesNotContain(grandchild);
    }

    /** The donor's disk is from before an earlier recovery. */
    @Test
    void copiesTheRowsOfALostChildFromAnObsoleteReplicaOfItsParent() {
        fixture.addNodes(1);
        SimulatedMachine donor = findHolder(PARENT, SITE_C);
        SimulatedDisk.Image image = donor.disk.createImage();
        loseDisks(List.of(findHolder(PARENT, SITE_B), donor));
        scenario.scheduler.runFor(20 * SECOND);
        assertThat(fixture.recoverCluster().listShards()).contains(PARENT);
        scenario.scheduler.runFor(20 * SECOND);
        fixture.splitShard(PARENT);

        ResetPlan plan = recoverLostChild(PARENT, CHILD, donor, image);

        assertThat(plan.incompleteShards()).isEmpty();
        fixture.assertServed(keys);
    }

    /** The donor's disk is from a time when it had the first batch of the child's rows, but not the range. */
    @Test
    void reportsAnIncompleteGrandchildWhoseDonorHasOnlyAPartialCopy() {
        fixture.addNodes(2);
        Runnable resumeFirstBatch = dropCalls(CHILD);
        SplitDriver.startSplit(cluster.listLoops().getFirst(), PARENT);
        scenario.scheduler.runFor(15 * SECOND);
        List<Runnable> resumeActions = new ArrayList<>();
        cluster.faultPoints.armFault(
                (_, name, _) -> name.equals("split.afterBatchAppended"), _ -> resumeActions.add(dropCalls(CHILD)));
        resumeFirstBatch.run();
        scenario.waitUntil("the child has a batch", () -> !resumeActions.isEmpty());
        scenario.scheduler.runFor(SECOND);
        SimulatedMachine donor = findHolder(CHILD, SITE_C);
        SimulatedDisk.Image image = donor.disk.createImage();
        resumeActions.forEach(Runnable::run);
        SplitDriver.awaitSplits(cluster);
        int grandchild = fixture.splitShard(CHILD);

        ResetPlan plan = recoverLostChild(CHILD, grandchild, donor, image);

        assertThat(plan.incompleteShards()).containsExactly(grandchild);
        fixture.assertServed(keys);
    }

    /** Loses every disk of {@code child}, and all but one of {@code parent}, and gives {@code donor} its old {@code image}. */
    private ResetPlan recoverLostChild(int parent, int child, SimulatedMachine donor, SimulatedDisk.Image image) {
        SimulatedMachine survivor = findHolder(parent, donor.site == SITE_A ? SITE_B : SITE_A);
        assertThat(fixture.listHolders(child)).doesNotContain(survivor);
        List<SimulatedMachine> holders = new ArrayList<>(fixture.listHolders(child));
        holders.addAll(fixture.listHolders(parent));
        holders.add(donor);
        loseDisks(cluster.listMachines(machine -> holders.contains(machine) && !machine.equals(survivor)));
        donor.disk.restoreImage(image);
        scenario.scheduler.runFor(20 * SECOND);

        ResetPlan plan = fixture.recoverCluster();

        assertThat(plan.rowCopies())
                .extracting(RowCopy::child, copy -> copy.donor().nodeId())
                .containsExactly(tuple(child, donor.getId()));
        return plan;
    }

    /** The only survivor has restarted from a checkpoint that precedes the split. */
    @Test
    void copiesTheRowsOfALostChildFromALogWhoseSplitIsNotApplied() {
        fixture.addNodes(1);
        Runnable resumeCopy = dropCalls(CHILD);
        SplitDriver.startSplit(cluster.listLoops().getFirst(), PARENT);
        scenario.scheduler.runFor(15 * SECOND);
        SimulatedMachine donor = findHolder(PARENT, SITE_C);
        assertThat(listSeparateChildHolders()).isNotEmpty();
        resumeCopy.run();
        scenario.waitUntil(
                "the donor has discarded the rows",
                () -> scenario.simulation.inspector.listReplicas(PARENT).stream()
                        .allMatch(replica -> replica.loop()
                                .getNodeLoop()
                                .getTransactions()
                                .findState(PARENT)
                                .getSplits()
                                .hasDiscardedHash(HashRange.HASH_COUNT - 1)));
        Scenario.killMachine(donor);
        loseDisks(cluster.listMachines(machine -> !machine.equals(donor)));
        scenario.scheduler.runFor(SECOND);
        donor.startProcess();
        scenario.scheduler.runFor(20 * SECOND);

        assertThat(fixture.recoverCluster().rowCopies())
                .extracting(RowCopy::child)
                .containsExactly(CHILD);
        fixture.assertServed(keys);
    }

    /** {@code stepCount} counts the child's reset, the first batch of its copy, and the whole copy. All nodes then restart. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void completesAnInterruptedCopyFromAShorterLog(int stepCount) {
        RowCopy copy = resetLostChild();
        if (stepCount == 2) {
            int[] batchCount = {0};
            cluster.faultPoints.armFault((_, name, _) -> name.equals("split.afterBatchAppended"), _ -> batchCount[0]++);
            assertThat(fixture.driver.pollCopy(copy)).containsExactly(ResetResult.PENDING);
            scenario.waitUntil("the child has a batch", () -> batchCount[0] > 0);
        } else if (stepCount == 3) {
            assertThat(fixture.driver.executeCopy(copy)).isEmpty();
        }
        cluster.machines.forEach(machine -> machine.killProcess(MILLISECOND));
        scenario.scheduler.runFor(20 * SECOND);

        ResetPlan plan = fixture.recoverCluster();

        assertThat(plan.waitingShards()).isEqualTo(stepCount == 3 ? List.of() : List.of(CHILD));
        assertThat(plan.incompleteShards()).isEmpty();
        fixture.assertServed(keys);
    }

    @Test
    void reportsAnIncompleteChildIfItsDonorIsLostDuringTheRecovery() {
        RowCopy copy = resetLostChild();
        loseDisks(
                cluster.listMachines(machine -> machine.getId() == copy.donor().nodeId()));
        scenario.scheduler.runFor(20 * SECOND);
        assertThat(fixture.driver.executeCopy(copy)).containsExactly(ResetResult.DONOR_CHANGED);

        assertThat(fixture.recoverCluster().incompleteShards()).containsExactly(CHILD);
        fixture.assertServed(
                keys.stream().filter(key -> findOwner(key) == PARENT).toList());
    }

    @Test
    @ExpectedToFail(
            value = "an intact parent catches its old replica up, which discards the rows before a recovery starts",
            withExceptions = AssertionError.class)
    void copiesTheRowsOfALostChildFromAnOldReplicaOfAnIntactParent() {
        loseChild(List.of(SITE_C));

        assertThat(fixture.recoverCluster().emptyShards()).doesNotContain(CHILD);
    }

    /** A fix must also make SimulatedDisk keep the files that it quarantines. */
    @Test
    @ExpectedToFail(value = "a recovery reads no quarantined state", withExceptions = AssertionError.class)
    void restartsAShardFromAQuarantinedState() {
        SimulatedMachine damaged = findHolder(PARENT, SITE_C);
        loseDisks(List.of(findHolder(PARENT, SITE_A), findHolder(PARENT, SITE_B)));
        damaged.killProcess(MILLISECOND);
        damaged.disk.loseFile("owner");
        scenario.scheduler.runFor(20 * SECOND);
        if (damaged.disk.isDamaged()) {
            throw new IllegalStateException(damaged + " has not quarantined its disk");
        }

        assertThat(fixture.driver.createPlan().emptyShards()).doesNotContain(PARENT);
    }

    /** The reset of the metadata group can add that child. */
    @Test
    void delaysTheOrderForAnUnknownChildUntilTheNodeHasReadTheMap() {
        SimulatedMachine machine = findHolder(PARENT, SITE_C);
        Node node = machine.getProcess().getNode();
        var reset = new ShardReset(node.getMap().accessKeys().get("simulation"), MapReset.DEFAULT);
        List<Integer> voters = fixture.listHolders(PARENT).stream()
                .map(SimulatedMachine::getId)
                .toList();
        List<ResetOrder> orders = List.of(new ResetOrder(CHILD, 1, machine.getId(), voters));
        Runnable endIsolation = cluster.isolateSite(SITE_C);
        var isolatedResult = node.resetShards(orders, reset);
        scenario.waitUntil("the isolated node answers", isolatedResult::isDone);
        endIsolation.run();
        scenario.scheduler.runFor(10 * SECOND);
        var connectedResult = node.resetShards(orders, reset);
        scenario.waitUntil("the connected node answers", connectedResult::isDone);

        assertThat(isolatedResult).isCompletedWithValue(List.of(Map.entry(CHILD, ResetResult.PENDING)));
        assertThat(connectedResult.exceptionNow()).hasMessageContaining("is not below groupCount");
    }

    /** Executes the orders that precede the child's copy, and returns that copy. */
    private RowCopy resetLostChild() {
        loseChild(List.of(SITE_B, SITE_C));
        ResetPlan plan = fixture.driver.createPlan();
        ResetPlan.Stage stage = plan.listDataStages().getFirst();
        plan.orders().forEach(order -> cluster.timestamps.recordReset(order.shard(), order.generation()));
        fixture.driver.executeOrders(plan, stage.orders()::contains);
        scenario.scheduler.runFor(5 * SECOND);
        return stage.rowCopies().getFirst();
    }

    /** The parent loses its disks in {@code sites}, and that in site c is restored from before the split. */
    private void loseChild(List<Integer> sites) {
        fixture.addNodes(1);
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = createImages();
        fixture.splitShard(PARENT);
        SimulatedMachine donor = findHolder(PARENT, SITE_C);
        List<SimulatedMachine> lostMachines = new ArrayList<>(listSeparateChildHolders());
        sites.forEach(site -> lostMachines.add(findHolder(PARENT, site)));
        loseDisks(lostMachines);
        donor.disk.restoreImage(imageByMachine.get(donor));
        scenario.scheduler.runFor(20 * SECOND);
    }

    /** The parent's leader survives, and repeats its last request of the split: to the child, or to the metadata group. */
    @ParameterizedTest
    @CsvSource({"split.afterActivation," + CHILD, "split.beforeFinish," + METADATA_SHARD})
    void copiesAChildAgainThatIsLostBeforeTheMapHasTheEndOfItsSplit(String faultPoint, int calledShard) {
        fixture.addNodes(1);
        // The child moves to the new nodes while its first batch waits.
        Runnable resumeCopy = dropCalls(CHILD);
        SplitDriver.startSplit(cluster.listLoops().getFirst(), PARENT);
        scenario.scheduler.runFor(15 * SECOND);
        List<SimulatedMachine> lostMachines = new ArrayList<>(listSeparateChildHolders());
        if (calledShard == METADATA_SHARD) {
            lostMachines.addAll(fixture.listHolders(METADATA_SHARD));
        }
        List<Runnable> resumeActions = new ArrayList<>();
        cluster.faultPoints.armFault(
                (_, name, _) -> name.equals(faultPoint), _ -> resumeActions.add(dropCalls(calledShard)));
        resumeCopy.run();
        scenario.waitUntil("a node reaches " + faultPoint, () -> !resumeActions.isEmpty());
        scenario.scheduler.runFor(SECOND);

        loseDisks(lostMachines);
        scenario.scheduler.runFor(20 * SECOND);
        resumeActions.forEach(Runnable::run);
        ResetPlan plan = fixture.recoverCluster();

        fixture.assertServed(keys);
        assertThat(plan.emptyShards()).doesNotContain(CHILD);
    }

    private Map<SimulatedMachine, SimulatedDisk.Image> createImages() {
        Map<SimulatedMachine, SimulatedDisk.Image> imageByMachine = new LinkedHashMap<>();
        cluster.machines.forEach(machine -> imageByMachine.put(machine, machine.disk.createImage()));
        return imageByMachine;
    }

    private Runnable dropCalls(int shard) {
        return cluster.network.addFilter((_, _, type, address) ->
                address == shard && type == Scenario.CALL ? MessageFilter.DROP : MessageFilter.PASS);
    }

    private List<SimulatedMachine> listSeparateChildHolders() {
        List<SimulatedMachine> holders = fixture.listHolders(CHILD);
        assertThat(holders).doesNotContainAnyElementsOf(fixture.listHolders(PARENT));
        return holders;
    }

    private int findOwner(String key) {
        return fixture.getRanges().getShardOfKey(scenario.client.model.getEncodedKey(key));
    }

    private SimulatedMachine findHolder(int shard, int site) {
        return fixture.listHolders(shard).stream()
                .filter(Scenario.selectSite(site))
                .findFirst()
                .orElseThrow();
    }

    /** Returns the actions that mount the disks again. */
    private static List<Runnable> loseDisks(List<SimulatedMachine> machines) {
        List<Runnable> remountActions = new ArrayList<>();
        machines.forEach(machine -> remountActions.add(machine.unmountDisk(true, MILLISECOND)));
        return remountActions;
    }
}
