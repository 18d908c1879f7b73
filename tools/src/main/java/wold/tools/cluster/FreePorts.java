package wold.tools.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports for a temporary cluster, below the range that the kernel gives to outgoing connections. */
public final class FreePorts {
    private static final int FIRST_PORT = 20_000;
    private static final int LAST_PORT = 32_000;
    private static final int MAX_ATTEMPTS = 100;

    /** A UDP socket with a port's number is that port's lock among processes, and does not obstruct its TCP listener. */
    private static final Queue<DatagramSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

    private FreePorts() {}

    /** Returns the first of {@code portCount} consecutive ports that are free. No process gets them again until this one ends. */
    public static int findRange(int portCount) {
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPTS, FIRST_PORT, LAST_PORT - portCount)
                .filter(firstPort -> tryReserveRange(firstPort, portCount))
                .findFirst()
                .orElseThrow(() -> new CommandException("cannot find " + portCount + " free ports"));
    }

    static boolean tryReserveRange(int firstPort, int portCount) {
        if (!IntStream.range(firstPort, firstPort + portCount).allMatch(FreePorts::isFree)) {
            return false;
        }
        List<DatagramSocket> sockets = new ArrayList<>();
        try {
            for (int port = firstPort; port < firstPort + portCount; port++) {
                sockets.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
            }
        } catch (IOException _) {
            sockets.forEach(DatagramSocket::close);
            return false;
        }
        RESERVATIONS.addAll(sockets);
        return true;
    }

    static boolean isListening(int port) {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException exception) {
            return false;
        }
    }
}
