package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.SECOND;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.simulation.Scenario;
import wold.simulation.SimulatedMachine;
import wold.simulation.SimulatedNetwork;
import wold.simulation.SimulatedNetwork.MessageFilter;
import wold.simulation.index.MemberTable;

/** A leader gets no further cluster maps, and so keeps scanning for expired items. */
class ExpiryFenceTest {
    private static final int ITEM_COUNT = 12;

    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletesItsItemsUnlessExpiryWasDisabled(boolean isDisabled) {
        table.createWithoutIndex();
        setExpiry(true);
        long expirySeconds = scenario.cluster.maxWallMillisBySite[Scenario.SITE_A] / 1_000 + 8;
        for (int index = 0; index < ITEM_COUNT; index++) {
            table.sendSuccessfulRequest(
                    "PutItem", "'Item':{'k':{'S':'%d'},'expiry':{'N':'%d'}}".formatted(index, expirySeconds));
        }
        SimulatedMachine outdatedLeader = scenario.getLeader(Scenario.NEIGHBOR_SHARD);
        table.api.fixedLoop = Objects.requireNonNull(
                        scenario.getLeader(Scenario.REMOTE_SHARD).getProcess())
                .loops
                .getFirst();
        Runnable passMaps =
                scenario.cluster.network.addFilter((sender, receiver, type, _) -> !receiver.equals(outdatedLeader)
                                || type <= SimulatedNetwork.PONG_TYPE
                                || Scenario.isRaftMessage(type)
                                || type == Scenario.CALL
                        ? MessageFilter.PASS
                        : MessageFilter.DROP);

        if (isDisabled) {
            setExpiry(false);
        }
        scenario.scheduler.runFor(30 * SECOND);

        assertThat(Objects.requireNonNull(outdatedLeader.getProcess()).loops)
                .allMatch(loop -> loop.getNodeLoop().getMembership().getMap().tables().values().stream()
                        .anyMatch(known -> known.timeToLiveAttribute() != null));
        passMaps.run();
        assertThat(table.readItems("Scan", "'ConsistentRead':true")).hasSize(isDisabled ? ITEM_COUNT : 0);
    }

    private void setExpiry(boolean isEnabled) {
        table.sendSuccessfulRequest(
                "UpdateTimeToLive",
                "'TimeToLiveSpecification':{'Enabled':%b,'AttributeName':'expiry'}".formatted(isEnabled));
    }
}
