package wold.simulation;

import static wold.simulation.Scheduler.MICROSECOND;
import static wold.simulation.Scheduler.MILLISECOND;
import static wold.simulation.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;
import wold.codec.ByteReader;
import wold.codec.ByteWriter;
import wold.raft.RaftMessage;
import wold.runtime.Network;
import wold.transaction.protocol.MessageCodec;
import wold.transport.Forwarder;
import wold.transport.FrameCursor;

/** Carries frames between machines, with the delays of their sites and whatever faults are active. */
public final class SimulatedNetwork {
    /** Older frames are lost. It bounds how late a duplicate can arrive, as signature expiry does for a real client. */
    public static final long MAX_FRAME_AGE_NANOS = 2 * SECOND;

    /** The highest id in a cluster with random faults. */
    public static final int MAX_NODE_ID = 32;

    /** The last of the failure detector's message types, which the trace omits. */
    public static final int PONG_TYPE = 1;

    private static final long IN_SITE_NANOS = 100 * MICROSECOND;
    private static final List<String> FAULT_POINT_BY_TYPE =
            IntStream.range(0, 256).mapToObj(type -> "message." + type).toList();

    /** Probabilities per frame. */
    public record Noise(double lossProbability, double duplicateProbability, double delayProbability) {
        public static final Noise NONE = new Noise(0, 0, 0);
    }

    /** Drops or delays single messages of a frame. */
    public interface MessageFilter {
        long PASS = 0;
        long DROP = -1;

        /** Returns {@link #PASS}, {@link #DROP} or an extra delay. */
        long getDelayNanos(SimulatedMachine sender, SimulatedMachine receiver, int type, int address);
    }

    /** Each one drops the frames from a sender to a receiver for which it holds, those in flight included. */
    public final List<BiPredicate<SimulatedMachine, SimulatedMachine>> partitions = new ArrayList<>();

    public final List<MessageFilter> filters = new ArrayList<>();
    public Noise noise = Noise.NONE;
    public long maxFrameAgeNanos = MAX_FRAME_AGE_NANOS;

    /**
     * The probability that a packet between sites is lost below TCP. Its frame and the later frames of its connection wait
     * for the retransmission, while those of other connections overtake them.
     */
    public double packetLossProbability;

    /** The mean extra delay of a frame between two nodes of a site. Each frame draws 0.5 to 1.5 times this. */
    public long inSiteDelayNanos;

    /** Whether a frame may ever be delivered twice. */
    public boolean hasDuplicates;

    /** A second machine with the id of a listed one. Each frame for that id goes to one of the two that its sender reaches. */
    public @Nullable SimulatedMachine duplicateMachine;

    /** Is told of each append, and each chunk of a snapshot. */
    @Nullable
    CatchUpTimer catchUpTimer;

    private final Scheduler scheduler;
    private final List<SimulatedMachine> machines;
    private final SimulationSettings settings;
    private final Long2LongHashMap lastArrivalNanosByLink = new Long2LongHashMap(-1);
    private final Long2LongHashMap stallEndNanosByConnection = new Long2LongHashMap(-1);
    private final ByteReader body = new ByteReader(new byte[0]);

    /** {@code machines} lists the machine with id {@code n} at index {@code n - 1}, and may grow. */
    SimulatedNetwork(Scheduler scheduler, List<SimulatedMachine> machines, SimulationSettings settings) {
        this.scheduler = scheduler;
        this.machines = machines;
        this.settings = settings;
    }

    /** Returns the network as one process sees it. {@code knownPeers} holds the nodes whose address it knows. */
    Network createEndpoint(SimulatedProcess process, BitSet knownPeers) {
        return new Network() {
            @Override
            public void sendFrame(int pool, int nodeId, byte[] array, int length) {
                if (process.isAlive() && knownPeers.get(nodeId)) {
                    filterFrame(process, selectReceiver(process.machine, nodeId), pool, Arrays.copyOf(array, length));
                }
            }

            @Override
            public void registerPeer(int nodeId, String address) {
                knownPeers.set(nodeId);
            }
        };
    }

    /** Returns the action that removes the filter. */
    public Runnable addFilter(MessageFilter filter) {
        filters.add(filter);
        return () -> filters.remove(filter);
    }

    /** The operating system of a machine whose process has died resets its connections. */
    void resetConnections(SimulatedMachine machine) {
        for (SimulatedMachine peer : machines) {
            if (peer.isRunning()) {
                reportConnectionFailure(machine, peer);
            }
        }
    }

    private SimulatedMachine selectReceiver(SimulatedMachine sender, int nodeId) {
        SimulatedMachine listed = machines.get(nodeId - 1);
        return duplicateMachine != null
                        && duplicateMachine.getId() == nodeId
                        && !isPartitioned(sender, duplicateMachine)
                        && (isPartitioned(sender, listed) || scheduler.random.nextBoolean())
                ? duplicateMachine
                : listed;
    }

    private void filterFrame(SimulatedProcess process, SimulatedMachine receiver, int pool, byte[] frame) {
        SimulatedMachine sender = process.machine;
        ByteWriter passed = filters.isEmpty() ? null : new ByteWriter(frame.length);
        int lastType = 0;
        int start = 0;
        for (var cursor = new FrameCursor(frame); cursor.advanceMessage(); ) {
            int end = cursor.wrapBody(body).getPosition() + body.getRemaining();
            lastType = cursor.getType();
            if (catchUpTimer != null
                    && lastType == RaftMessage.SNAPSHOT_CHUNK
                    && RaftMessage.readFrom(lastType, cursor.wrapBody(new ByteReader(frame)))
                            instanceof RaftMessage.SnapshotChunk chunk) {
                catchUpTimer.recordChunk(receiver.getId(), cursor.getAddress(), chunk, process.raftSettings);
            } else if (catchUpTimer != null && lastType == RaftMessage.APPEND) {
                catchUpTimer.recordAppend(
                        receiver.getId(),
                        cursor.getAddress(),
                        cursor.wrapBody(new ByteReader(frame)),
                        process.raftSettings);
            }
            long delayNanos = MessageFilter.PASS;
            for (int index = 0; index < filters.size() && delayNanos == MessageFilter.PASS; index++) {
                delayNanos = filters.get(index).getDelayNanos(sender, receiver, lastType, cursor.getAddress());
            }
            if (scheduler.isTracing() && lastType > PONG_TYPE) {
                traceMessage(sender, receiver, cursor, delayNanos);
            }
            if (delayNanos > 0) {
                transmitFrame(sender, receiver, pool, Arrays.copyOfRange(frame, start, end), delayNanos);
            } else if (delayNanos == MessageFilter.PASS && passed != null) {
                passed.writeRaw(frame, start, end - start);
            }
            start = end;
        }
        if (passed == null || passed.getLength() > 0) {
            sendWithNoise(sender, receiver, pool, passed == null ? frame : passed.toByteArray());
        }
        process.reachFaultPoint(FAULT_POINT_BY_TYPE.get(lastType));
    }

    private void traceMessage(SimulatedMachine sender, SimulatedMachine receiver, FrameCursor cursor, long delayNanos) {
        String content = HexFormat.of().formatHex(body.readRaw(Math.min(body.getRemaining(), 48)));
        String annotation =
                delayNanos < 0 || isPartitioned(sender, receiver) ? " dropped" : delayNanos > 0 ? " delayed" : "";
        scheduler.printTrace(() -> "%s>%s type=%d address=%d %s%s"
                .formatted(sender, receiver, cursor.getType(), cursor.getAddress(), content, annotation));
    }

    private void sendWithNoise(SimulatedMachine sender, SimulatedMachine receiver, int pool, byte[] frame) {
        scheduler.addToTraceHash(frame);
        if (scheduler.drawChance(noise.lossProbability())) {
            scheduler.printTrace(() -> sender + ">" + receiver + " frame lost");
            return;
        }
        transmitFrame(
                sender, receiver, pool, frame, scheduler.drawChance(noise.delayProbability()) ? drawLongDelay() : 0);
        if (scheduler.drawChance(noise.duplicateProbability())) {
            byte[] copy = copyRepeatableMessages(frame);
            if (copy.length > 0) {
                transmitFrame(sender, receiver, pool, copy, drawLongDelay());
            }
        }
    }

    /**
     * {@link wold.runtime.Network} delivers no frame twice, so a copy stands for a sender's resend. A gateway counts each transmission of a
     * call and its answer, so neither is copied, and no envelope, which may hold one.
     */
    private byte[] copyRepeatableMessages(byte[] frame) {
        var copy = new ByteWriter(frame.length);
        int start = 0;
        for (var cursor = new FrameCursor(frame); cursor.advanceMessage(); ) {
            int end = cursor.wrapBody(body).getPosition() + body.getRemaining();
            if (cursor.getType() != Forwarder.ENVELOPE && !MessageCodec.isCountedByGateway(cursor.getType())) {
                copy.writeRaw(frame, start, end - start);
            }
            start = end;
        }
        return copy.toByteArray();
    }

    public long drawLongDelay() {
        return scheduler.drawLogUniform(MILLISECOND, MAX_FRAME_AGE_NANOS);
    }

    /** Frames without an extra delay keep their order, as on one connection. */
    private void transmitFrame(
            SimulatedMachine sender, SimulatedMachine receiver, int pool, byte[] frame, long extraNanos) {
        if (isPartitioned(sender, receiver)) {
            return;
        }
        long sentNanos = scheduler.getNanos();
        long arrivalNanos = sentNanos + drawLatency(sender, receiver) + extraNanos;
        if (extraNanos == 0) {
            long link = (long) sender.getId() << Integer.SIZE | receiver.getId();
            arrivalNanos = Math.max(arrivalNanos, lastArrivalNanosByLink.get(link));
            lastArrivalNanosByLink.put(link, arrivalNanos);
            long connection = link << Byte.SIZE | (pool & 0xFF);
            if (sender.site != receiver.site && packetLossProbability > 0) {
                long resendNanos = drawRetransmissionDelay(2 * (arrivalNanos - sentNanos));
                stallEndNanosByConnection.put(
                        connection, Math.max(arrivalNanos + resendNanos, stallEndNanosByConnection.get(connection)));
            }
            arrivalNanos = Math.max(arrivalNanos, stallEndNanosByConnection.get(connection));
        }
        scheduler.scheduleTask(
                arrivalNanos - sentNanos, () -> deliverFrame(sender, receiver, frame, sentNanos, sentNanos));
    }

    /** The timeout doubles with each loss of the same packet. */
    private long drawRetransmissionDelay(long roundTripNanos) {
        long delayNanos = 0;
        while (delayNanos < MAX_FRAME_AGE_NANOS && scheduler.drawChance(packetLossProbability)) {
            delayNanos = 2 * delayNanos + roundTripNanos;
        }
        return delayNanos;
    }

    /** {@code ageOriginNanos} excludes the suspensions of the process in whose socket the frame waits. */
    private void deliverFrame(
            SimulatedMachine sender, SimulatedMachine receiver, byte[] frame, long sentNanos, long ageOriginNanos) {
        SimulatedProcess process = receiver.getProcess();
        if (isPartitioned(sender, receiver) || scheduler.getNanos() - ageOriginNanos > maxFrameAgeNanos) {
            return;
        }
        if (process == null) {
            if (receiver.isPoweredOn()) {
                reportConnectionFailure(receiver, sender);
            }
        } else if (process.getRemainingPauseNanos() > 0) {
            long laterOriginNanos = ageOriginNanos + process.getRemainingSuspensionNanos();
            // A successor has its own sockets, so only the network can have delayed a frame that reaches it.
            scheduler.scheduleTask(
                    process.getRemainingPauseNanos(),
                    () -> deliverFrame(
                            sender, receiver, frame, sentNanos, process.isAlive() ? laterOriginNanos : sentNanos));
        } else {
            process.receiveFrame(sender.getId(), frame);
        }
    }

    private void reportConnectionFailure(SimulatedMachine failed, SimulatedMachine observer) {
        scheduler.scheduleTask(drawLatency(failed, observer), () -> {
            SimulatedProcess process = observer.getProcess();
            if (process != null && !isPartitioned(failed, observer)) {
                process.receiveConnectionFailure(failed.getId());
            }
        });
    }

    private long drawLatency(SimulatedMachine sender, SimulatedMachine receiver) {
        long baseNanos = sender.site == receiver.site
                ? IN_SITE_NANOS
                : settings.siteDelayNanos().get(sender.site + receiver.site - 1);
        long extraNanos = sender.site == receiver.site && inSiteDelayNanos > 0
                ? inSiteDelayNanos / 2 + scheduler.random.nextLong(inSiteDelayNanos)
                : 0;
        return baseNanos + extraNanos + scheduler.random.nextLong(IN_SITE_NANOS + baseNanos / 16);
    }

    private boolean isPartitioned(SimulatedMachine sender, SimulatedMachine receiver) {
        for (int index = 0; index < partitions.size(); index++) {
            if (partitions.get(index).test(sender, receiver)) {
                return true;
            }
        }
        return false;
    }
}
