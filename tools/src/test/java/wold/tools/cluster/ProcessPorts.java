package wold.tools.cluster;

import java.time.Duration;

/** Waits for the loopback port of a process that a test has started. */
final class ProcessPorts {
    private ProcessPorts() {}

    static void waitUntilListeningOrExited(Process process, int port) {
        if (!Polling.waitUntil(
                Duration.ofMinutes(1),
                Duration.ofMillis(50),
                () -> !process.isAlive() || FreePorts.isListening(port))) {
            throw new IllegalStateException("pid=" + process.pid() + " does not listen on port=" + port);
        }
    }
}
