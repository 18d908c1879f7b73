import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import wold.node.process.Listener;
import wold.node.config.LoopTiming;
import wold.node.process.LoopThread;
import wold.node.process.SystemClock;
import wold.runtime.FaultInjector;
import wold.runtime.LoopContext;
import wold.tools.cluster.FreePorts;
import wold.transport.LoopTransport;
import wold.transport.Transport;
import wold.transport.TransportSettings;
import wold.transport.netty.InjectedConditions;
import wold.transport.netty.PeerIdentity;
import wold.transport.netty.TcpNetwork;
import wold.transport.netty.TcpSettings;

/** Two one-loop nodes on loopback. One sends Poisson requests, and the other answers each with its timestamp. */
public final class LoopBenchmark {
    private static final int REQUEST = 16;
    private static final int REPLY = 17;

    private static final class Peer implements LoopThread.Work {
        final LoopThread loop;
        final TcpNetwork network;
        final LoopTransport outbox;
        final Recorder roundTripNanos = new Recorder(4);
        final String address;

        Peer(int nodeId, long periodMicros, long delayMillis) {
            loop = new LoopThread("loop-" + nodeId, new LoopTiming(periodMicros * 1000, 0, 0, 0, 0, 0), () -> periodMicros * 1000);
            int port = FreePorts.findRange(1);
            address = "127.0.0.1:" + port;
            var conditions = new InjectedConditions(delayMillis == 0 ? Map.of() : Map.of("site", delayMillis * 1_000_000));
            var settings = new TcpSettings("benchmark", new PeerIdentity(nodeId, "node", "site", address), null, conditions);
            network = new TcpNetwork(settings, List.of(loop.getEventLoop()));
            var context = new LoopContext(nodeId, 0, 1, new SystemClock(), new SplittableRandom(), loop, FaultInjector.NONE);
            Transport transport = new Transport(List.of(context), network, TransportSettings.DEFAULT);
            network.setReceiver(transport);
            outbox = transport.getLoop(0);
            outbox.setHandler((senderId, _, type, body) -> {
                if (type == REQUEST) {
                    outbox.beginMessage(senderId, 0, REPLY).writeLong(body.readLong());
                    outbox.endMessage();
                } else {
                    roundTripNanos.recordValue(System.nanoTime() - body.readLong());
                }
            });
            loop.start(this);
            var socketAddress = new InetSocketAddress(InetAddress.getLoopbackAddress(), port);
            Listener.bindSocket(loop.getEventLoop(), socketAddress, network::acceptConnection);
        }

        long getCpuNanos() {
            return CompletableFuture.supplyAsync(ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime, loop).join();
        }

        @Override
        public void start() {}

        @Override
        public void tick(long lagNanos) {}

        @Override
        public void finishIteration() {
            outbox.flush();
        }
    }

    public static void main(String[] arguments) {
        runCase("warm-up", 0, 0, 50_000, 200);
        for (int round = 0; round < 3; round++) {
            for (int rate : new int[] {1000, 20_000}) {
                for (int periodMicros : new int[] {0, 200, 400, 1000}) {
                    runCase("pacing", periodMicros, 0, rate, 200);
                }
            }
            runCase("delay", 400, 20, 1000, 200);
            runCase("bulk", 400, 40, 3000, 100_000);
        }
    }

    private static void runCase(String name, int periodMicros, int delayMillis, int rate, int bodyBytes) {
        Peer sender = new Peer(1, periodMicros, delayMillis);
        Peer receiver = new Peer(2, periodMicros, delayMillis);
        sender.network.registerPeer(2, receiver.address);
        sendRequests(sender, rate, bodyBytes, 0.5);
        sender.roundTripNanos.reset();
        long startCpuNanos = sender.getCpuNanos() + receiver.getCpuNanos();
        sendRequests(sender, rate, bodyBytes, 2);
        Histogram roundTrips = sender.roundTripNanos.getIntervalHistogram();
        long cpuNanos = sender.getCpuNanos() + receiver.getCpuNanos() - startCpuNanos;
        System.out.printf(
                "%s rate=%d period_us=%d cpu_us=%.1f min_ms=%.3f p50_ms=%.3f mb_per_s=%.0f%n",
                name, rate, periodMicros, cpuNanos / 1e3 / roundTrips.getTotalCount(), roundTrips.getMinValue() / 1e6,
                roundTrips.getValueAtPercentile(50) / 1e6, roundTrips.getTotalCount() * bodyBytes / 2e6);
        sender.loop.stop();
        receiver.loop.stop();
    }

    private static void sendRequests(Peer sender, int rate, int bodyBytes, double seconds) {
        byte[] body = new byte[bodyBytes];
        SplittableRandom random = new SplittableRandom();
        long endNanos = System.nanoTime() + (long) (seconds * 1e9);
        for (long dueNanos = System.nanoTime(); dueNanos < endNanos; dueNanos += (long) (random.nextExponential() * 1e9 / rate)) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
            long postNanos = System.nanoTime();
            sender.loop.execute(() -> {
                sender.outbox.beginMessage(2, 0, REQUEST).writeLong(postNanos).writeRaw(body, 0, body.length);
                sender.outbox.endMessage();
            });
        }
    }
}
