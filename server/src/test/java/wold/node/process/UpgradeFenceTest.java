package wold.node.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import wold.metadata.AccessKey;
import wold.metadata.ClusterMap;
import wold.metadata.Upgrade;
import wold.routing.Topologies;
import wold.time.Clock;

class UpgradeFenceTest {
    static final int ADDED_ID = 100_000;

    private static final ClusterMap BOOTSTRAP_MAP = ClusterMap.createBootstrap(
            Topologies.createTopology(1, 4, 3), new AccessKey("key", "secret", true, true, false));
    private static final int FOUNDER_ID =
            BOOTSTRAP_MAP.topology().getNodes().getFirst().getId();
    private static final int OTHER_FOUNDER_ID =
            BOOTSTRAP_MAP.topology().getNodes().getLast().getId();

    private static final class ManualClock implements Clock {
        long nanos;

        @Override
        public long getNanos() {
            return nanos;
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    }

    static UpgradeFence createFence(int nodeId, LongSupplier upgradeId) {
        return new UpgradeFence(nodeId, () -> createMap(upgradeId.getAsLong()), true, new ManualClock());
    }

    private static ClusterMap createMap(long upgradeId) {
        return BOOTSTRAP_MAP.withVersion(5).withUpgrade(new Upgrade(upgradeId, ADDED_ID - 1));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void acceptsAnUnlistedPeerAfterTheTimeoutOnlyInTheFirstUpgrade(boolean hasWitnessedUpgrade) {
        var clock = new ManualClock();
        var fence = new UpgradeFence(FOUNDER_ID, () -> createMap(Upgrade.PENDING_ID), hasWitnessedUpgrade, clock);
        assertThat(fence.findConflict(OTHER_FOUNDER_ID, 100)).isNull();
        assertThat(fence.findConflict(ADDED_ID, Upgrade.UNKNOWN_ID)).isNull();
        assertThat(fence.findConflict(ADDED_ID, Upgrade.PENDING_ID)).isNull();
        assertThat(fence.findConflict(ADDED_ID, 100)).contains("earlier release");
        clock.nanos = UpgradeFence.MEMBER_TIMEOUT_NANOS;
        assertThat(fence.findConflict(ADDED_ID, 100) != null).isEqualTo(hasWitnessedUpgrade);
    }

    @Test
    void acceptsEveryPeerWithoutAStoredMap() {
        var fence = new UpgradeFence(FOUNDER_ID, () -> BOOTSTRAP_MAP, true, new ManualClock());
        assertThat(fence.getUpgradeId()).isEqualTo(Upgrade.UNKNOWN_ID);
        assertThat(fence.findConflict(ADDED_ID, 100)).isNull();
    }

    @Test
    void refusesEveryPeerOnlyOnceAFounderHasALaterUpgrade() {
        UpgradeFence fence = createFence(ADDED_ID, () -> 100);
        assertThat(fence.findConflict(FOUNDER_ID, 50)).contains("rolled back");
        assertThat(fence.findConflict(ADDED_ID + 1, 200)).contains("rolled back");
        assertThat(fence.findConflict(ADDED_ID + 2, 100)).isNull();
        assertThat(fence.findConflict(FOUNDER_ID, 200)).contains("rolled back");
        assertThat(fence.findConflict(ADDED_ID + 2, 100)).contains("rolled back");
    }

    @Test
    @ExpectedToFail("H94: a node on a copy from before the upgrade equals one that was rolled back")
    void acceptsAReplacementNodeAfterARestoreFromACopyWithoutARollback() {
        var clock = new ManualClock();
        var fence = new UpgradeFence(FOUNDER_ID, () -> createMap(Upgrade.PENDING_ID), true, clock);
        clock.nanos = 100 * UpgradeFence.MEMBER_TIMEOUT_NANOS;
        assertThat(fence.findConflict(ADDED_ID, 100)).isNull();
    }

    @Test
    @ExpectedToFail("L70: a rolled-back node equals one that is upgraded late")
    void refusesOtherAddedNodesBeforeTheSecondUpgradeHasAnId() {
        UpgradeFence fence = createFence(ADDED_ID, () -> 100);
        var _ = fence.findConflict(FOUNDER_ID, Upgrade.PENDING_ID);
        assertThat(fence.findConflict(ADDED_ID + 1, 100)).isNotNull();
    }
}
