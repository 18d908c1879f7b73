package wold.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;

class TableStatusTest {
    @ParameterizedTest
    @CsvSource({"ACTIVE, true", "UPDATING, true", "DELETING, false"})
    void findsATableWhoseStreamIsBeingChanged(String status, boolean isPresent) throws IOException {
        byte[] body = """
                {"Table":{"TableName":"accounts","TableStatus":"%s","KeySchema":[{"AttributeName":"k","KeyType":"HASH"}],
                "AttributeDefinitions":[{"AttributeName":"k","AttributeType":"S"}]}}""".formatted(status).getBytes(UTF_8);
        HttpServer server =
                HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", exchange -> {
                    try (exchange) {
                        exchange.getRequestBody().readAllBytes();
                        exchange.sendResponseHeaders(200, body.length);
                        exchange.getResponseBody().write(body);
                    }
                });
        server.start();
        var node = new ClusterFile.Node(
                1, "a0", "a", "http://127.0.0.1:" + server.getAddress().getPort(), null, null, false);

        try (var client =
                new AdminClient(new ClusterFile("key", "secret", "region", null, null, List.of(node), List.of()))) {
            assertThat(TableSchema.fetchSchema(new ClusterClient(client), "accounts")
                            .isPresent())
                    .isEqualTo(isPresent);
        } finally {
            server.stop(0);
        }
    }
}
