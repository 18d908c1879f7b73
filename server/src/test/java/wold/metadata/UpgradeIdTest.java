package wold.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.placement.MapReset;
import wold.routing.Topologies;

class UpgradeIdTest {
    @ParameterizedTest
    @CsvSource({"100, 100", Upgrade.PENDING_ID + ", " + Upgrade.UNKNOWN_ID})
    void assignsNoNewIdAfterARecovery(long upgradeId, long expectedId) {
        ClusterMap map = ClusterMap.createBootstrap(
                        Topologies.createTopology(1, 1, 3), new AccessKey("id", "secret", true, true))
                .withUpgrade(new Upgrade(upgradeId, 3));

        assertThat(MapReset.DEFAULT
                        .applyTo(map, "id")
                        .upgrade()
                        .withAssignedId(200)
                        .id())
                .isEqualTo(expectedId);
    }
}
