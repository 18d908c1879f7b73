package wold.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.runtime.PeerStatus;

class FailureDetectorTest {
    private final TransportPair pair = new TransportPair();

    @BeforeEach
    void establishMonitoring() {
        pair.advanceMillis(1000, this::assertNeitherSuspects);
    }

    @Test
    void suspectsSilentPeerAfterAbout300MillisUntilItAnswers() {
        pair.second.paused = true;
        pair.advanceMillis(240, this::assertNeitherSuspects);
        pair.advanceMillis(100, pair.first::suspectsPeer);
        assertThat(pair.first.suspectsPeer()).isTrue();
        pair.second.paused = false;
        pair.advanceMillis(30, pair.first::suspectsPeer);
        assertThat(pair.first.suspectsPeer()).isFalse();
    }

    @Test
    void learnsFromPongsWhetherThePeerDeclinesForwarding() {
        for (boolean declinesForwarding : new boolean[] {true, false}) {
            pair.second.transport.declineForwardingWhile(() -> declinesForwarding);
            pair.advanceMillis(200, this::assertNeitherSuspects);
            assertThat(pair.first.transport.declinesForwarding(2)).isEqualTo(declinesForwarding);
            assertThat(pair.second.transport.declinesForwarding(1)).isFalse();
        }
    }

    @Test
    void limitsRoundTripWhoseFirstSampleSpansPause() {
        var monitor = new PeerMonitor(2, TransportSettings.DEFAULT);
        monitor.recordPong(9_000_000_000L, 0, 1);
        assertThat(monitor.roundTripNanos).isEqualTo(TransportSettings.DEFAULT.suspicionTimeoutNanos());
    }

    @Test
    void toleratesGrowingStallsAndIsQuickAgainAfterThem() {
        for (int stallMillis : new int[] {200, 400, 900, 1800}) {
            pair.second.paused = true;
            pair.advanceMillis(stallMillis, this::assertNeitherSuspects);
            pair.second.paused = false;
            pair.advanceMillis(200, this::assertNeitherSuspects);
        }
        pair.advanceMillis(10_200, this::assertNeitherSuspects);
        pair.second.paused = true;
        pair.advanceMillis(340, pair.first::suspectsPeer);
        assertThat(pair.first.suspectsPeer()).isTrue();
    }

    @Test
    void keepsTheShortTimeoutAfterAnOutage() {
        pair.second.paused = true;
        pair.advanceMillis(3000, pair.first::suspectsPeer);
        pair.second.paused = false;
        pair.advanceMillis(500, pair.first::suspectsPeer);
        pair.second.paused = true;
        pair.advanceMillis(340, pair.first::suspectsPeer);
        assertThat(pair.first.suspectsPeer()).isTrue();
    }

    @Test
    void keepsTheShortTimeoutAfterTheBacklogOfAnOutage() {
        for (int stallMillis : new int[] {3000, 200}) {
            pair.second.paused = true;
            pair.advanceMillis(stallMillis, pair.first::suspectsPeer);
            pair.second.paused = false;
            pair.advanceMillis(400, pair.first::suspectsPeer);
        }
        assertThat(pair.first.suspectsPeer()).isFalse();
        pair.second.paused = true;
        pair.advanceMillis(340, pair.first::suspectsPeer);
        assertThat(pair.first.suspectsPeer()).isTrue();
    }

    @Test
    void starvedNodeSuspectsSilentPeerWithinFiveIterations() {
        pair.second.paused = true;
        for (int iteration = 0; iteration < 5; iteration++) {
            pair.first.paused = true;
            pair.advanceMillis(500, pair.first::suspectsPeer);
            pair.first.paused = false;
            pair.advanceMillis(5);
        }
        assertThat(pair.first.suspectsPeer()).isTrue();
    }

    @Test
    void suspectsNobodyAfterOwnPause() {
        pair.first.paused = true;
        pair.second.paused = true;
        pair.advanceMillis(3000, this::assertNeitherSuspects);
        pair.first.paused = false;
        pair.advanceMillis(100, this::assertNeitherSuspects);
        pair.second.paused = false;
        pair.advanceMillis(1000, this::assertNeitherSuspects);
    }

    @Test
    void keepsTheWallReadingDespiteProbesThatWaitedDuringOwnPause() {
        pair.first.paused = true;
        pair.advanceMillis(2_000, pair.second::suspectsPeer);
        pair.second.paused = true;
        pair.advanceMillis(18_000);
        pair.first.paused = false;
        pair.advanceMillis(100);
        // Both nodes' wall clocks equal the monotonic clock.
        assertThat(pair.first.transport.getPeerStatus().getWallReadings())
                .map(PeerStatus.WallReading::offsetMillis)
                .containsExactly(0L);
    }

    /** The receiver's own clock changes a reading by at most the probe's delay, which is 20 ms on this link. */
    @ParameterizedTest
    @CsvSource({"1000,980", "-1000,-1020"})
    void readsTheWallClockOfThePeer(long peerOffsetMillis, long minOffsetMillis) {
        pair.second.wallOffsetMillis = peerOffsetMillis;
        pair.advanceMillis(3_000, this::assertNeitherSuspects);

        assertThat(pair.first.transport.getPeerStatus().getWallReadings())
                .singleElement()
                .satisfies(reading -> assertThat(reading.offsetMillis()).isBetween(minOffsetMillis, peerOffsetMillis));
    }

    @Test
    void addsTheDelayOfAProbeToItsWallReading() {
        pair.first.paused = true;
        pair.advanceMillis(200);
        pair.second.paused = true;
        pair.advanceMillis(1_500);
        pair.first.paused = false;
        pair.advanceMillis(100);

        assertThat(pair.first.transport.getPeerStatus().getWallReadings())
                .map(PeerStatus.WallReading::offsetMillis)
                .containsExactly(0L);
    }

    @Test
    void bothSidesDetectOneWayLoss() {
        pair.first.outboundLost = true;
        pair.advanceMillis(600, () -> {
            pair.first.suspectsPeer();
            pair.second.suspectsPeer();
            pair.second.sendMessage(1, 0, new byte[0]);
        });
        assertThat(pair.first.suspectsPeer()).isTrue();
        assertThat(pair.second.suspectsPeer()).isTrue();
    }

    @Test
    void suspectsAtOnceAfterConnectionFailureDespitePongsInFlight() {
        pair.advanceMillis(30, this::assertNeitherSuspects);
        pair.second.paused = true;
        pair.first.transport.onConnectionFailed(2);
        pair.advanceMillis(5);
        pair.advanceMillis(200, () -> assertThat(pair.first.suspectsPeer()).isTrue());
    }

    @Test
    void measuresRoundTripAndNoticesRestart() {
        assertThat(pair.first.transport.getPeerStatus().getRoundTripNanos(2)).isEqualTo(40 * TransportPair.MILLISECOND);
        long oldIncarnation = pair.first.transport.getPeerStatus().getIncarnation(2);
        pair.second = pair.new Endpoint(2, 1, 3);
        pair.advanceMillis(200, pair.first::suspectsPeer);
        assertThat(pair.first.transport.getPeerStatus().getIncarnation(2))
                .isNotEqualTo(oldIncarnation)
                .isEqualTo(pair.second.transport.getPeerStatus().getIncarnation(2));
    }

    @Test
    void pingsLessWhileDataArrivesAndSuspectsAsQuickly() {
        Runnable sendData = () -> {
            pair.first.suspectsPeer();
            pair.second.sendMessage(1, 0, new byte[0]);
        };
        pair.advanceMillis(6000, sendData);
        int initialCount = pair.first.probeFrameCount;
        pair.advanceMillis(3000, sendData);
        assertThat(pair.first.probeFrameCount - initialCount).isEqualTo(20);
        pair.second.paused = true;
        pair.advanceMillis(240, this::assertNeitherSuspects);
        pair.advanceMillis(60, pair.first::suspectsPeer);
        assertThat(pair.first.suspectsPeer()).isTrue();
    }

    @Test
    void pingsRarelyAndThenNeverWithoutQueries() {
        int initialCount = pair.first.probeFrameCount;
        pair.advanceMillis(6000);
        int idleCount = pair.first.probeFrameCount;
        assertThat(idleCount - initialCount).isBetween(4, 14);
        pair.second.paused = true;
        pair.advanceMillis(6000);
        assertThat(pair.first.probeFrameCount).isEqualTo(idleCount);
        assertThat(pair.first.suspectsPeer()).isFalse();
    }

    private void assertNeitherSuspects() {
        assertThat(pair.first.suspectsPeer()).isFalse();
        assertThat(pair.second.suspectsPeer()).isFalse();
    }
}
