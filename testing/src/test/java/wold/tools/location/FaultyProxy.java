package wold.tools.location;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** Forwards TCP connections on loopback, and closes them on request. */
public final class FaultyProxy implements AutoCloseable {
    private record Truncation(String requestText, long responseBytes) {}

    private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    private final AtomicReference<Truncation> nextTruncation = new AtomicReference<>();
    private final AtomicInteger truncationCount = new AtomicInteger();
    private volatile boolean isReachable = true;

    public FaultyProxy(int targetPort) throws IOException {
        Thread.ofVirtual().start(() -> {
            try {
                while (true) {
                    Socket client = listener.accept();
                    Thread.ofVirtual().start(() -> forwardConnection(client, targetPort));
                }
            } catch (IOException _) {
                // The proxy is closed.
            }
        });
    }

    public int getPort() {
        return listener.getLocalPort();
    }

    public void setReachable(boolean newValue) {
        isReachable = newValue;
    }

    /** Closes the connection after {@code responseBytes} of the response to the next request that contains {@code requestText}. */
    void truncateResponse(String requestText, long responseBytes) {
        nextTruncation.set(new Truncation(requestText, responseBytes));
    }

    int getTruncationCount() {
        return truncationCount.get();
    }

    @Override
    public void close() throws IOException {
        listener.close();
    }

    private void forwardConnection(Socket client, int targetPort) {
        var truncation = new AtomicReference<Truncation>();
        try (client;
                var server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
            Thread.ofVirtual().start(() -> forwardRequests(client, server, truncation));
            byte[] buffer = new byte[16 << 10];
            long forwardedBytes = 0;
            for (int length; (length = server.getInputStream().read(buffer)) > 0; ) {
                boolean isInterim =
                        new String(buffer, 0, length, StandardCharsets.ISO_8859_1).startsWith("HTTP/1.1 100");
                if (truncation.get() != null
                        && !isInterim
                        && (forwardedBytes += length) > truncation.get().responseBytes()) {
                    truncationCount.incrementAndGet();
                    return;
                }
                client.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }

    private void forwardRequests(Socket client, Socket server, AtomicReference<Truncation> truncation) {
        try (server) {
            byte[] buffer = new byte[16 << 10];
            for (int length; (length = client.getInputStream().read(buffer)) > 0 && isReachable; ) {
                Truncation next = nextTruncation.get();
                if (next != null
                        && new String(buffer, 0, length, StandardCharsets.ISO_8859_1).contains(next.requestText())) {
                    truncation.set(nextTruncation.getAndSet(null));
                }
                server.getOutputStream().write(buffer, 0, length);
            }
        } catch (IOException _) {
            // One side has closed the connection.
        }
    }
}
