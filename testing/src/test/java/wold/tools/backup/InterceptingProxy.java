package wold.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.AdminClient.Response;

/** The only node of a cluster file. It forwards requests to a real cluster, after a test has delayed or answered them. */
final class InterceptingProxy implements AutoCloseable {
    interface Interceptor {
        /** Returns nothing to have the request forwarded. */
        Optional<Response> interceptRequest(String operation, String body) throws InterruptedException;
    }

    final Path clusterFile;
    private final HttpServer server =
            HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

    InterceptingProxy(AdminClient client, Path directory, Interceptor interceptor) throws IOException {
        clusterFile = Files.writeString(Files.createTempFile(directory, "proxy", ".json"), """
                {"access_key_id": "proxy", "secret_access_key": "proxy", "region": "us-east-1",
                 "nodes": [{"id": 1, "name": "a0", "site": "a", "endpoint": "http://127.0.0.1:%d"}]}
                """.formatted(
                        server.getAddress().getPort()));
        server.setExecutor(executor);
        server.createContext("/", exchange -> {
            try (exchange) {
                String operation =
                        exchange.getRequestHeaders().getFirst("x-amz-target").replaceFirst(".*\\.", "");
                byte[] body = exchange.getRequestBody().readAllBytes();
                Optional<Response> answer = interceptor.interceptRequest(operation, new String(body, UTF_8));
                Response response = answer.isPresent()
                        ? answer.get()
                        : client.sendRequest(
                                client.getClusterFile().nodes().getFirst(),
                                operation,
                                body,
                                AdminClient.OPERATION_TIMEOUT);
                exchange.sendResponseHeaders(response.statusCode(), response.body().length);
                exchange.getResponseBody().write(response.body());
            } catch (InterruptedException _) {
                Thread.currentThread().interrupt();
            }
        });
        server.start();
    }

    /** Returns an error that ends the command if {@code isRefused}. */
    static Optional<Response> refuseIf(boolean isRefused) {
        return isRefused
                ? Optional.of(new Response(400, "{\"__type\":\"AccessDeniedException\"}".getBytes(UTF_8)))
                : Optional.empty();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.close();
    }
}
