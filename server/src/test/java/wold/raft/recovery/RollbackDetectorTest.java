package wold.raft.recovery;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.time.Clock;

class RollbackDetectorTest {
    private final TestProcess local = new TestProcess(1);
    private final TestProcess peer = new TestProcess(2);

    @BeforeEach
    void exchangeStamps() {
        local.sendStamp(peer);
        peer.sendStamp(local);
    }

    @Test
    void detectsAClockThatStopped() {
        peer.nowMillis += 3_000;
        peer.sendStamp(local);
        peer.sendStamp(local);
        local.sendStamp(peer);

        assertThat(local.detector.getRollbackCount()).isOne();
        assertThat(peer.detector.getRollbackCount()).isZero();
    }

    @Test
    void detectsAStampOfALostExecutionAlthoughTheClockWasAdvanced() {
        var lostExecution = new TestProcess(local.nodeId);
        lostExecution.nowMillis = 5_000;
        peer.nowMillis = 5_000;
        lostExecution.sendStamp(peer);
        local.nowMillis = 60_000;
        peer.nowMillis = 60_000;
        exchangeStamps();

        assertThat(local.detector.getRollbackCount()).isOne();
    }

    @Test
    void detectsAClockThatStoppedAfterADelayedStampOfAnEarlierProcess() {
        deliverStampOfEarlierProcess();

        peer.nowMillis += 3_000;
        peer.sendStamp(local);

        assertThat(local.detector.getRollbackCount()).isOne();
    }

    @Test
    void ignoresAPauseAndClockDrift() {
        local.nowMillis += 992_000;
        peer.nowMillis += 1_008_000;
        peer.sendStamp(local);
        exchangeStamps();

        assertThat(local.detector.getRollbackCount()).isZero();
        assertThat(peer.detector.getRollbackCount()).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 3_000})
    void awaitsAnEchoAfterASilenceDespiteADelayedStampOfAnEarlierProcess(int arrivalMillis) {
        local.nowMillis = arrivalMillis;
        deliverStampOfEarlierProcess();
        local.nowMillis = 3_000;
        peer.nowMillis = 3_000;
        assertThat(local.detector.isAwaitingEcho(peer.nodeId)).isTrue();

        exchangeStamps();
        assertThat(local.detector.isAwaitingEcho(peer.nodeId)).isFalse();
    }

    private void deliverStampOfEarlierProcess() {
        var writer = new ByteWriter(0);
        new RollbackDetector(peer, 99).writeStamp(local.nodeId, writer);
        local.detector.handleStamp(peer.nodeId, new ByteReader(writer.toByteArray()));
    }

    private static final class TestProcess implements Clock {
        final int nodeId;
        final RollbackDetector detector;
        long nowMillis;

        TestProcess(int nodeId) {
            this.nodeId = nodeId;
            this.detector = new RollbackDetector(this, nodeId);
        }

        void sendStamp(TestProcess target) {
            var writer = new ByteWriter(0);
            detector.writeStamp(target.nodeId, writer);
            target.detector.handleStamp(nodeId, new ByteReader(writer.toByteArray()));
        }

        @Override
        public long getNanos() {
            return MILLISECONDS.toNanos(nowMillis);
        }

        @Override
        public long getWallMillis() {
            return 0;
        }
    }
}
