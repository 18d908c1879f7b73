package wold.transport.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A sender and a receiver, joined by sockets that model Reno over one queue with a round trip of 40 ms. It checks that every
 * byte arrives in order.
 */
final class ModelLink {
    private static final int PACKET_BYTES = 1448;
    private static final int ROUND_TRIP_MILLIS = 40;

    private record SentFrame(ByteBuffer undelivered, long sendMillis) {}

    final RetransmissionRate rate = new RetransmissionRate(null, 0);
    final StripeSender sender;
    final List<Long> latenciesMillis = new ArrayList<>();
    double lossRate;
    double packetsPerMilli = 1_000;
    boolean refusesDials;
    int stripeCount;
    long sentBytes;
    double queueMillis;

    private final SplittableRandom random = new SplittableRandom(1);
    private final Map<Long, List<Runnable>> tasksByMillis = new HashMap<>();
    private final ArrayDeque<SentFrame> sentFrames = new ArrayDeque<>();
    private final StripeReceiver receiver = new StripeReceiver(this::receiveBytes);
    private final ModelSocket primary = new ModelSocket();
    private long nowMillis;

    ModelLink(StripePolicy policy) {
        sender = new StripeSender(policy, rate, primary, this::dialStripe, 0);
    }

    long getNanos() {
        return nowMillis * 1_000_000;
    }

    /** Resets {@code latenciesMillis} and {@code sentBytes} first. */
    void sendFrames(int frameBytes, int intervalMillis, int durationMillis) {
        latenciesMillis.clear();
        sentBytes = 0;
        for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis++, nowMillis++) {
            tasksByMillis.getOrDefault(nowMillis, List.of()).forEach(Runnable::run);
            tasksByMillis.remove(nowMillis);
            if (elapsedMillis % intervalMillis == 0 && !sender.isQueueFull()) {
                sendFrame(new byte[frameBytes]);
            }
            sender.sendPieces(getNanos());
            queueMillis = Math.max(0, queueMillis - 1);
        }
    }

    long getLatencyMillis(double quantile) {
        return latenciesMillis.stream().sorted().toList().get((int) (quantile * (latenciesMillis.size() - 1)));
    }

    private void sendFrame(byte[] frame) {
        random.nextBytes(frame);
        sentFrames.add(new SentFrame(ByteBuffer.wrap(frame), nowMillis));
        if (sender.beginDirectFrame(frame.length, getNanos())) {
            primary.transmitBytes(
                    frame.length, () -> receiver.receiveDirectFrame(frame.length, () -> receiveBytes(frame)));
        } else {
            sender.queueFrame(frame);
        }
    }

    private void receiveBytes(byte[] bytes) {
        for (int offset = 0; offset < bytes.length; ) {
            ByteBuffer expected = sentFrames.element().undelivered();
            int count = Math.min(expected.remaining(), bytes.length - offset);
            assertThat(ByteBuffer.wrap(bytes, offset, count)).isEqualTo(expected.slice(expected.position(), count));
            offset += count;
            if (!expected.position(expected.position() + count).hasRemaining()) {
                latenciesMillis.add(nowMillis - sentFrames.remove().sendMillis());
            }
        }
    }

    private boolean dialStripe() {
        var socket = new ModelSocket();
        scheduleTask(nowMillis + 3 * ROUND_TRIP_MILLIS, () -> {
            if (refusesDials) {
                assertThat(sender.removeStripe(socket, getNanos())).isFalse();
            } else {
                stripeCount++;
                sender.addStripe(socket, getNanos());
            }
        });
        return true;
    }

    private void scheduleTask(long dueMillis, Runnable task) {
        tasksByMillis.computeIfAbsent(dueMillis, _ -> new ArrayList<>()).add(task);
    }

    private final class ModelSocket implements StripeSocket {
        private final ArrayDeque<Runnable> unsentPackets = new ArrayDeque<>();
        private double windowPackets = INITIAL_WINDOW_PACKETS;
        private long unacknowledgedPackets;
        private long retransmissionCount;
        private long arrivalMillis;
        private double roundTripMillis = ROUND_TRIP_MILLIS;

        @Override
        public State readState() {
            return new State(
                    unacknowledgedPackets,
                    (long) windowPackets - unacknowledgedPackets,
                    retransmissionCount,
                    0,
                    PACKET_BYTES,
                    (long) (roundTripMillis * 1000));
        }

        @Override
        public void writePiece(byte[] piece) {
            transmitBytes(piece.length, () -> receiver.receivePiece(piece));
        }

        void transmitBytes(int length, Runnable delivery) {
            sentBytes += length;
            for (int remaining = length; remaining > 0; remaining -= PACKET_BYTES) {
                unsentPackets.add(remaining <= PACKET_BYTES ? delivery : () -> {});
            }
            sendPackets();
        }

        private void sendPackets() {
            for (; !unsentPackets.isEmpty() && unacknowledgedPackets < (long) windowPackets; unacknowledgedPackets++) {
                queueMillis += 1 / packetsPerMilli;
                double sampleMillis = ROUND_TRIP_MILLIS + queueMillis;
                long delayMillis = (long) queueMillis + ROUND_TRIP_MILLIS / 2;
                boolean growsWindow = 2 * (unacknowledgedPackets + 1) >= windowPackets;
                for (; random.nextDouble() < lossRate; delayMillis += 2 * ROUND_TRIP_MILLIS) {
                    retransmissionCount++;
                    windowPackets = Math.max(2, windowPackets / 2);
                }
                arrivalMillis = Math.max(arrivalMillis, nowMillis + delayMillis);
                scheduleTask(arrivalMillis, unsentPackets.remove());
                scheduleTask(arrivalMillis + ROUND_TRIP_MILLIS / 2, () -> {
                    unacknowledgedPackets--;
                    roundTripMillis += (sampleMillis - roundTripMillis) / 8;
                    if (growsWindow) {
                        windowPackets += retransmissionCount == 0 ? 1 : 1 / windowPackets;
                    }
                    sendPackets();
                });
            }
        }
    }
}
