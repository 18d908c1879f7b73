package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import wold.simulation.Scenario;
import wold.simulation.Scheduler;
import wold.simulation.SimulatedApi;

/** Changes that wait on one loop share a write of the cluster map. Each response describes its own change. */
class ConcurrentTableChangeTest {
    private static final String TABLE = "{'TableName':'orders'}";
    private static final String EXPIRY =
            "{'TableName':'orders','TimeToLiveSpecification':{'Enabled':%s,'AttributeName':'%s'}}";
    private static final String PROTECTION = "{'TableName':'orders','DeletionProtectionEnabled':%s}";

    private final Scenario scenario = new Scenario();
    private final SimulatedApi api = new SimulatedApi(scenario.cluster);

    @Test
    void refusesAnExpiryAttributeThatItSkipped() {
        startMapWrite();
        var enabling = api.startRequest("UpdateTimeToLive", EXPIRY.formatted(true, "new"), 0);
        scenario.scheduler.runFor(Scheduler.MILLISECOND);
        api.sendSuccessfulRequest("UpdateTimeToLive", EXPIRY.formatted(false, "old"));
        assertThat(api.sendRequest("DescribeTimeToLive", TABLE).toString()).contains("DISABLED");
        assertThat(SimulatedApi.getErrorType(api.awaitResponse("UpdateTimeToLive", enabling)))
                .isEqualTo("ValidationException");
    }

    @Test
    void returnsTheSettingsOfItsOwnUpdate() {
        startMapWrite();
        var protecting = api.startRequest("UpdateTable", PROTECTION.formatted(true), 0);
        scenario.scheduler.runFor(Scheduler.MILLISECOND);
        api.sendSuccessfulRequest("UpdateTable", PROTECTION.formatted(false));
        assertThat(api.awaitResponse("UpdateTable", protecting)
                        .requiredAt("/TableDescription/DeletionProtectionEnabled")
                        .asBoolean())
                .isTrue();
    }

    @Test
    void confirmsACreationWhoseTableIsDeletedBeforeTheResponse() {
        var creation = api.startRequest("CreateTable", SimulatedApi.formatDefinition("orders"), 0);
        scenario.scheduler.runFor(100 * Scheduler.MILLISECOND);
        api.sendSuccessfulRequest("DeleteTable", TABLE);
        assertThat(api.awaitResponse("CreateTable", creation)
                        .at("/TableDescription/TableStatus")
                        .asString(""))
                .isEqualTo("ACTIVE");
    }

    @Test
    void describesNoDeletedTableAsProtected() {
        api.fixedLoop = scenario.cluster.listLoops().getFirst();
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));
        api.sendSuccessfulRequest("UpdateTable", PROTECTION.formatted(true));
        var _ = api.startRequest("UpdateTable", PROTECTION.formatted(false), 0);
        scenario.scheduler.runFor(Scheduler.MILLISECOND);
        assertThat(api.sendSuccessfulRequest("DeleteTable", TABLE)
                        .requiredAt("/TableDescription/DeletionProtectionEnabled")
                        .asBoolean())
                .isFalse();
    }

    /** The next requests wait for this one's read, and then for its write. */
    private void startMapWrite() {
        api.fixedLoop = scenario.cluster.listLoops().getFirst();
        api.sendSuccessfulRequest("CreateTable", SimulatedApi.formatDefinition("orders"));
        api.sendSuccessfulRequest("UpdateTimeToLive", EXPIRY.formatted(true, "old"));
        var _ = api.startRequest("CreateTable", SimulatedApi.formatDefinition("other"), 0);
        scenario.scheduler.runFor(Scheduler.MILLISECOND);
        var _ = api.startRequest("UpdateTable", PROTECTION.formatted(false), 0);
        scenario.scheduler.runFor(Scheduler.MILLISECOND);
    }
}
