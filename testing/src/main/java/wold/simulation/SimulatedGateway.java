package wold.simulation;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import wold.gateway.Gateway;
import wold.gateway.GatewayExtensions;
import wold.gateway.GatewaySettings;
import wold.gateway.GatewayStatistics;
import wold.gateway.api.ArnScope;
import wold.gateway.http.ArrivalContext;
import wold.gateway.http.HttpMemory;
import wold.node.NodeLoop;
import wold.time.ArrivalBound;
import wold.time.ClusterClock;

/** One loop's production {@link Gateway}, with the kernel's accept queue and socket buffers. */
public final class SimulatedGateway {
    static final String REGION = "simulation";
    private static final long HTTP_MEMORY_BYTES = 64 << 20;
    private static final int MAX_READS_PER_ITERATION = 8;

    private final SimulatedLoop loop;
    private final Gateway gateway;
    private final ClusterClock clusterClock;
    private final ArrivalBound acceptBound;
    private final ArrayDeque<SimulatedSocket> acceptQueue = new ArrayDeque<>();
    private final List<SimulatedSocket> sockets = new ArrayList<>();

    SimulatedGateway(SimulatedLoop loop) {
        NodeLoop node = loop.getNodeLoop();
        this.loop = loop;
        clusterClock = node.getTransactions().getClusterClock();
        acceptBound = new ArrivalBound(clusterClock.getMillis());
        gateway = new Gateway(
                node.getContext(),
                new ArrivalContext(
                        clusterClock,
                        loop.process.cluster.settings.transaction().getMaxRequestAgeMillis(),
                        channel -> ((SimulatedSocket) channel).countUnreadBytes()),
                _ -> 0,
                node.getDatabase(),
                node.getCatalog(),
                node.getLoadControl().getPolicy(),
                new ArnScope(REGION, ArnScope.DEFAULT_ACCOUNT_ID),
                GatewayExtensions.NONE,
                GatewaySettings.DEFAULT,
                new HttpMemory(HTTP_MEMORY_BYTES, 1),
                (lines, callback) -> loop.process.cluster.accessLogSink.writeLines(lines, callback),
                loop.process.pendingLines);
    }

    Optional<SimulatedSocket> findIdleSocket() {
        return sockets.stream().filter(SimulatedSocket::isIdle).findFirst();
    }

    public GatewayStatistics getStatistics() {
        return gateway.getStatistics();
    }

    public SimulatedSocket openSocket() {
        acceptQueue.add(new SimulatedSocket(loop));
        return acceptQueue.getLast();
    }

    void tick() {
        acceptBound.recordQueueLength(clusterClock.getMillis(), acceptQueue.size());
        gateway.tick();
    }

    /** Accepts connections, reads requests and sends responses. Rethrows the errors that Netty's pipeline catches. */
    void serveSockets() {
        Thread thread = Thread.currentThread();
        Thread.UncaughtExceptionHandler previousHandler = thread.getUncaughtExceptionHandler();
        var errors = new ArrayList<Error>();
        thread.setUncaughtExceptionHandler((_, error) -> errors.add((Error) error));
        try {
            readSockets();
            gateway.flush();
        } finally {
            thread.setUncaughtExceptionHandler(previousHandler);
        }
        if (!errors.isEmpty()) {
            throw errors.getFirst();
        }
        sockets.forEach(SimulatedSocket::deliverOutput);
        sockets.removeIf(socket -> !socket.isOpen());
    }

    /** A starved loop accepts and reads one socket per iteration. */
    private void readSockets() {
        int maxCount = loop.process.machine.maxIterationNanos > 0 ? 1 : MAX_READS_PER_ITERATION;
        for (int count = 0; count < maxCount && !acceptQueue.isEmpty(); count++) {
            sockets.add(acceptQueue.remove());
            sockets.getLast().pipeline().addLast(gateway.createChannelInitializer(null, acceptBound.getMillis()));
            acceptBound.recordConsumption(1);
        }
        int readCount = 0;
        for (SimulatedSocket socket : sockets) {
            if (readCount < maxCount && loop.process.isAlive() && socket.readInput()) {
                readCount++;
            }
        }
    }
}
