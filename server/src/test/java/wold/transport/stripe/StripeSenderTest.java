package wold.transport.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StripeSenderTest {
    /** With one frame each 2 ms, this is 100 Mbit/s. */
    private static final int FRAME_BYTES = 25_000;

    private final ModelLink link = new ModelLink(StripePolicy.DATA);

    @Test
    void keepsAReserveOfStripesForUnderTwoPercentOfAHealthyLink() {
        link.sendFrames(FRAME_BYTES, 2, 12_000);
        link.sendFrames(FRAME_BYTES, 2, 1_000);
        assertThat(link.sentBytes).isLessThan(510L * FRAME_BYTES);
        assertThat(link.stripeCount).isBetween(250, 300);
        assertThat(link.getLatencyMillis(1)).isEqualTo(20);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.0001, 0.001, 0.01})
    void deliversMostFramesWithoutARetransmissionDelay(double lossRate) {
        link.sendFrames(FRAME_BYTES, 2, 2_000);
        link.lossRate = lossRate;
        link.sendFrames(FRAME_BYTES, 2, 2_000);
        assertThat(link.getLatencyMillis(1)).isLessThan(700);

        link.sendFrames(FRAME_BYTES, 2, 5_000);

        assertThat(link.latenciesMillis).hasSizeGreaterThan(2_400);
        assertThat(link.getLatencyMillis(0.7)).isLessThan(30);
        assertThat(link.sentBytes).isLessThan(2_500L * FRAME_BYTES * 8 / 5);
        assertThat(link.rate.isUnusable(link.getNanos())).isFalse();
    }

    @Test
    void busyLinkReportsACollapseWithinASecondOfAHeavyLoss() {
        link.sendFrames(FRAME_BYTES, 2, 12_000);
        link.lossRate = 0.04;
        link.sendFrames(FRAME_BYTES, 2, 1_000);
        assertThat(link.rate.hasCollapsed(link.getNanos())).isFalse();
        link.lossRate = 0.36;
        link.sendFrames(FRAME_BYTES, 2, 800);
        assertThat(link.rate.hasCollapsed(link.getNanos())).isTrue();
    }

    /** A loss of 20% in each direction causes these retransmissions. A silent peer is suspected within 300 ms. */
    @Test
    @ExpectedToFail(
            value = "A collapse needs 150 ms of retransmissions, which begin only after their timeouts",
            withExceptions = AssertionError.class)
    void busyLinkReportsACollapseAsSoonAsASilentPeerIsSuspected() {
        link.sendFrames(FRAME_BYTES, 2, 12_000);
        link.lossRate = 0.36;
        link.sendFrames(FRAME_BYTES, 2, 300);
        assertThat(link.rate.hasCollapsed(link.getNanos())).isTrue();
    }

    @Test
    void burstThatOverflowsAQueueIsNoCollapse() {
        var rate = new RetransmissionRate(null, 0);
        for (long millis = 0; millis < 21_000; millis++) {
            rate.recordPackets(millis * 1_000_000, millis < 20_000 ? 10 : 20, millis < 20_000 ? 0 : 8);
            assertThat(rate.hasCollapsed(millis * 1_000_000)).isFalse();
        }
    }

    @Test
    void idleLinkWithStandbyStripesCarriesASuddenLoadAtOnce() {
        for (int check = 0; check < 20; check++) {
            link.sender.openStripes(100);
            link.sendFrames(50, 500, 500);
        }
        assertThat(link.stripeCount).isEqualTo(100);
        link.sendFrames(FRAME_BYTES, 2, 1_000);
        assertThat(link.getLatencyMillis(1)).isLessThan(30);
    }

    @Test
    void returnsToThePrimaryConnectionAfterTheLoss() {
        link.lossRate = 0.01;
        link.sendFrames(2_500, 2, 3_000);
        link.lossRate = 0;
        link.sendFrames(2_500, 2, 40_000);
        link.sendFrames(2_500, 2, 1_000);
        assertThat(link.stripeCount).isPositive();
        assertThat(link.sentBytes).isLessThan(510L * 2_500);
    }

    @Test
    void deliversFramesIfNoStripeConnects() {
        link.refusesDials = true;
        link.lossRate = 0.02;
        link.sendFrames(2_000, 50, 20_000);
        assertThat(link.latenciesMillis).hasSizeGreaterThan(390);
    }

    @Test
    void keepsTheNetworkQueueShortAndBoundsItsOwnWhenTheLinkIsFull() {
        link.lossRate = 0.001;
        link.packetsPerMilli = 3;
        link.sendFrames(FRAME_BYTES, 2, 10_001);
        for (int step = 0; step < 250; step++) {
            assertThat(link.queueMillis).isLessThan(60);
            link.sendFrames(FRAME_BYTES, 2, 20);
        }
        link.sendFrames(40 * FRAME_BYTES, 1, 2);
        assertThat(link.sender.isQueueFull()).isTrue();
    }

    @Test
    void probesFindALinkUnusableOnlyDuringHeavyLoss() {
        var probes = new ModelLink(StripePolicy.PROBES);
        probes.lossRate = 0.04;
        for (int step = 0; step < 600; step++) {
            probes.sendFrames(50, 25, 100);
            assertThat(probes.rate.isUnusable(probes.getNanos())).isFalse();
        }
        // At 20% in each direction, this share of the packets or their acknowledgements is lost.
        probes.lossRate = 0.36;
        probes.sendFrames(50, 25, 2_000);
        for (int step = 0; step < 100; step++) {
            assertThat(probes.rate.isUnusable(probes.getNanos())).isTrue();
            probes.sendFrames(50, 50, 100);
        }
        probes.lossRate = 0;
        probes.sendFrames(50, 50, 3_000);
        assertThat(probes.rate.isUnusable(probes.getNanos())).isFalse();
    }
}
