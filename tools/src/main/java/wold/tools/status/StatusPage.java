package wold.tools.status;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Executors;
import tools.jackson.databind.json.JsonMapper;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.CommandException;

/**
 * Serves the status page. It shows item keys, which are users' data, so it runs with an admin key on the operator's
 * machine, listens on loopback only, and lives under a random path that other users and web pages cannot guess.
 */
public final class StatusPage implements AutoCloseable {
    public static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);

    private final Path clusterFilePath;
    private final String basePath = "/" + UUID.randomUUID() + "/";
    private final TrafficHistory history = new TrafficHistory();
    private final HttpServer server;
    private AdminClient client;
    private volatile byte[] modelJson = new byte[0];

    /** A {@code port} of 0 takes any free one. */
    public StatusPage(Path clusterFilePath, int port) {
        this.clusterFilePath = clusterFilePath;
        client = new AdminClient(ClusterFile.read(clusterFilePath));
        takeSample();
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0);
        } catch (IOException | IllegalArgumentException exception) {
            throw new CommandException("cannot listen on port=" + port + ": " + exception.getMessage(), exception);
        }
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext(basePath, this::handleRequest);
        server.start();
    }

    public String getUrl() {
        return "http://127.0.0.1:" + server.getAddress().getPort() + basePath;
    }

    /** Asks every node of the cluster file, which it reads again, for its state. */
    public void takeSample() {
        ClusterFile file = ClusterFile.read(clusterFilePath);
        if (!file.equals(client.getClusterFile())) {
            client.close();
            client = new AdminClient(file);
        }
        // The nodes that answer do so at once, whereas the call also waits for those that do not.
        long timeMillis = System.currentTimeMillis();
        ClusterStatus status = ClusterStatus.fetchStatus(client);
        history.addReports(timeMillis, status.listReports());
        modelJson = JsonMapper.shared().writeValueAsBytes(PageModel.createFrom(status, history.listSamples()));
    }

    @Override
    public void close() {
        server.stop(0);
        client.close();
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            switch (exchange.getRequestURI().getPath().substring(basePath.length())) {
                case "" -> sendResponse(exchange, "text/html", readResource("index.html"));
                case "status.css" -> sendResponse(exchange, "text/css", readResource("status.css"));
                case "status.js" -> sendResponse(exchange, "text/javascript", readResource("status.js"));
                case "status.json" -> sendResponse(exchange, "application/json", modelJson);
                default -> exchange.sendResponseHeaders(404, -1);
            }
        }
    }

    private static void sendResponse(HttpExchange exchange, String contentType, byte[] body) throws IOException {
        exchange.getResponseHeaders().set("Content-Type", contentType + "; charset=utf-8");
        exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
    }

    private static byte[] readResource(String name) throws IOException {
        try (InputStream input = Objects.requireNonNull(StatusPage.class.getResourceAsStream(name), name)) {
            return input.readAllBytes();
        }
    }
}
