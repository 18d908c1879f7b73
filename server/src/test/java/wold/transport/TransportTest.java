package wold.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import wold.codec.ByteWriter;
import wold.codec.DecodingException;
import wold.runtime.Outbox;
import wold.transport.TransportPair.Delivery;

class TransportTest {
    private final TransportPair pair = new TransportPair();

    @Test
    void sendsOneFramePerFlushAndDeliversEachMessageToAddressedLoop() {
        for (int address : new int[] {0, 4, 5, 65_535}) {
            pair.first.sendMessage(2, address, new byte[] {7});
        }
        pair.advanceMillis(30);
        assertThat(pair.first.dataFrameCount).isEqualTo(1);
        assertThat(pair.second.deliveries)
                .extracting(Delivery::senderId, Delivery::address, Delivery::loopIndex)
                .containsExactly(tuple(1, 0, 0), tuple(1, 65_535, 0), tuple(1, 4, 1), tuple(1, 5, 2));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 65_534, 65_535, 65_536, 3_000_000})
    void preservesBodyOfAnyLengthAndFollowingMessage(int length) {
        byte[] body = new byte[length];
        new Random(length).nextBytes(body);
        pair.first.sendMessage(2, 0, body);
        pair.first.sendMessage(2, 0, new byte[] {9});
        pair.advanceMillis(30);
        assertThat(pair.second.deliveries).extracting(Delivery::body).containsExactly(body, new byte[] {9});
    }

    @Test
    void sendsContactMessageOfAnyLoopOnTheProbeConnection() {
        pair.first.transport.getLoop(1).beginMessage(2, 1, Outbox.CONTACT_TYPE);
        pair.first.transport.getLoop(1).endMessage();
        pair.advanceMillis(40);
        assertThat(pair.first.dataFrameCount).isZero();
        assertThat(pair.second.deliveries)
                .extracting(Delivery::type, Delivery::loopIndex)
                .containsExactly(tuple(Outbox.CONTACT_TYPE, 1));
    }

    @Test
    void deliversLocalMessagesLaterAndWithoutNetwork() {
        pair.first.sendMessage(1, 0, new byte[0]);
        pair.first.sendMessage(1, 1, new byte[0]);
        assertThat(pair.first.deliveries).isEmpty();
        pair.first.transport.getLoop(0).deliverLocalMessages();
        assertThat(pair.first.deliveries).extracting(Delivery::loopIndex).containsExactly(0);
        pair.advanceMillis(10);
        assertThat(pair.first.deliveries).extracting(Delivery::loopIndex).containsExactly(0, 1);
        assertThat(pair.first.dataFrameCount).isZero();
    }

    @Test
    void dropsWholeFrameWhoseLastMessageIsTruncated() {
        byte[] frame = createFrame(10, 10);
        pair.second.transport.receiveFrame(1, Arrays.copyOf(frame, frame.length - 1));
        pair.advanceMillis(5);
        assertThat(pair.second.deliveries).isEmpty();
        assertThat(pair.second.transport.getCounters().malformedMessages().sum())
                .isEqualTo(1);
    }

    @Test
    void survivesMalformedMessageFromPeerButNotFromOwnNode() {
        pair.second.transport.getLoop(0).setHandler((_, _, _, body) -> body.readLong());
        pair.first.sendMessage(2, 0, new byte[3]);
        pair.advanceMillis(30);
        assertThat(pair.second.transport.getCounters().malformedMessages().sum())
                .isEqualTo(1);
        pair.second.sendMessage(2, 0, new byte[3]);
        assertThatThrownBy(() -> pair.advanceMillis(5)).isInstanceOf(DecodingException.class);
    }

    @Test
    void deliversOrCountsEveryMutatedFrame() {
        Random random = new Random(1);
        for (int i = 0; i < 2000; i++) {
            byte[] frame = createFrame(random.nextInt(30), random.nextInt(30));
            frame[random.nextInt(frame.length)] = (byte) random.nextInt(256);
            long before = pair.second.deliveries.size()
                    + pair.second.transport.getCounters().malformedMessages().sum();
            pair.second.transport.receiveFrame(1, frame);
            pair.advanceMillis(5);
            assertThat(pair.second.deliveries.size()
                            + pair.second
                                    .transport
                                    .getCounters()
                                    .malformedMessages()
                                    .sum())
                    .isGreaterThan(before);
        }
    }

    @Test
    void dropsFramesAboveInboxLimit() {
        byte[] frame = createFrame(1 << 20);
        for (int i = 0; i < 200; i++) {
            pair.second.transport.receiveFrame(1, frame);
        }
        assertThat(pair.second.transport.getCounters().droppedFrames().sum()).isEqualTo(72);
    }

    private static byte[] createFrame(int... bodyLengths) {
        ByteWriter frame = new ByteWriter(64);
        for (int bodyLength : bodyLengths) {
            int offset = frame.getLength();
            FrameCursor.beginMessage(frame, 0, 16);
            frame.writeRaw(new byte[bodyLength], 0, bodyLength);
            FrameCursor.endMessage(frame, offset, 0);
        }
        return frame.toByteArray();
    }
}
