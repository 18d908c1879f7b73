package wold.simulation.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;
import static wold.simulation.index.MemberTable.formatAction;
import static wold.simulation.index.MemberTable.formatKey;
import static wold.simulation.index.MemberTable.formatTransaction;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import wold.item.ConflictMode;
import wold.simulation.Scenario;
import wold.simulation.index.MemberTable;

/** The marks of condition checks do not keep an expired item alive. */
class CheckedItemExpiryTest {
    private final Scenario scenario = new Scenario();
    private final MemberTable table = new MemberTable(scenario);

    @ParameterizedTest
    @EnumSource
    void deletesAnExpiredItemThatIsCheckedContinuously(ConflictMode mode) {
        table.createWithoutIndex();
        table.sendSuccessfulRequest("UpdateTable", "'ConflictMode':'" + mode.name() + "'");
        long expirySeconds = scenario.cluster.maxWallMillisBySite[Scenario.SITE_A] / 1_000 - 60;
        table.sendSuccessfulRequest("PutItem", "'Item':{'k':{'S':'a'},'expiry':{'N':'" + expirySeconds + "'}}");
        String check = formatTransaction(formatAction(
                "ConditionCheck", formatKey("a") + ",'ConditionExpression':'attribute_not_exists(frozen)'"));
        for (int delayMillis = 0; delayMillis < 30_000; delayMillis += 20) {
            scenario.scheduler.scheduleTask(delayMillis * MILLISECOND, () -> {
                var _ = table.api.startRequest("TransactWriteItems", check, 0);
            });
        }
        table.sendSuccessfulRequest(
                "UpdateTimeToLive", "'TimeToLiveSpecification':{'Enabled':true,'AttributeName':'expiry'}");

        scenario.scheduler.runFor(25 * SECOND);

        assertThat(table.sendSuccessfulRequest("GetItem", formatKey("a"))).hasToString("{}");
    }
}
