package wold.tools.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds loopback ports for a temporary cluster, below the range that the kernel gives to outgoing connections. */
public final class FreePorts {
    private static final int FIRST_PORT = 20_000;
    private static final int LAST_PORT = 32_000;
    private static final int MAX_ATTEMPTS = 100;

    private FreePorts() {}

    /** Returns the first of {@code portCount} consecutive ports that are free at this moment. */
    public static int findRange(int portCount) {
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPTS, FIRST_PORT, LAST_PORT - portCount)
                .filter(firstPort ->
                        IntStream.range(firstPort, firstPort + portCount).allMatch(FreePorts::isFree))
                .findFirst()
                .orElseThrow(() -> new CommandException("cannot find " + portCount + " free ports"));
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
