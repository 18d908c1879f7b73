package wold.tools.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;

/** Waits for the loopback port of a process that a test has started. */
final class ProcessPorts {
    private ProcessPorts() {}

    static void waitUntilListeningOrExited(Process process, int port) {
        if (!Polling.waitUntil(
                Duration.ofMinutes(1), Duration.ofMillis(50), () -> !process.isAlive() || isListening(port))) {
            throw new IllegalStateException("pid=" + process.pid() + " does not listen on port=" + port);
        }
    }

    private static boolean isListening(int port) {
        try (var _ = new Socket(InetAddress.getLoopbackAddress(), port)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
