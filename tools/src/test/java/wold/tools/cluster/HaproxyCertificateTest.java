package wold.tools.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs examples/haproxy/haproxy.cfg in front of a mock node, which is another frontend of the same process. */
@Timeout(120)
class HaproxyCertificateTest {
    @TempDir
    Path directory;

    @ParameterizedTest
    @CsvSource({"other.invalid, 503", "127.0.0.2, 503", "127.0.0.1, 200"})
    void acceptsOnlyCertificateOfBackendAddress(String certificateHost, int expectedStatus) throws IOException {
        int proxyPort = FreePorts.findRange(2);
        String backendAddress = "127.0.0.1:" + (proxyPort + 1);
        CertificateAuthority.createAuthority(directory, "test");
        CertificateAuthority.issueProxyCertificate(directory, certificateHost, directory);
        String config = Files.readString(Path.of("../examples/haproxy/haproxy.cfg"))
                .replaceFirst("bind :8443 .*", "bind 127.0.0.1:" + proxyPort)
                .replaceAll(" *server .* backup\n", "")
                .replace("10.0.1.1:8000", backendAddress)
                .replace("/etc/haproxy/wold", directory.toString());
        config += """
                frontend mock_node
                    bind %s ssl crt %s/certificate.pem
                    http-request return status 200
                """.formatted(backendAddress, directory);
        if (config.lines().anyMatch(line -> line.matches(" *(server|bind) .*") && !line.contains(" 127.0.0.1:"))) {
            throw new IllegalStateException("an address is not 127.0.0.1 in config=" + config);
        }
        Path configFile = Files.writeString(directory.resolve("haproxy.cfg"), config);
        Process haproxy = new ProcessBuilder("haproxy", "-db", "-n", "200", "-f", configFile.toString())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("haproxy.log").toFile())
                .start();
        try {
            ProcessPorts.waitUntilListeningOrExited(haproxy, proxyPort);
            var connection = (HttpURLConnection) URI.create("http://127.0.0.1:" + proxyPort + "/ready")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            assertThat(connection.getResponseCode()).isEqualTo(expectedStatus);
        } finally {
            haproxy.destroyForcibly().onExit().join();
        }
    }
}
