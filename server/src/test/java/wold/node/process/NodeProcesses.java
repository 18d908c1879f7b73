package wold.node.process;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Runs one founder of a cluster in its own JVM. */
final class NodeProcesses {
    private NodeProcesses() {}

    /** {@code mainClass} gets the node's configuration file as its argument. */
    static Process startProcess(Path directory, Class<?> mainClass, String... commandPrefix) throws IOException {
        String member = formatMember(1);
        Files.writeString(directory.resolve("cluster.toml"), """
                cluster_id = "node-process"
                region = "us-east-1"
                access_key_id = "KEY"
                secret_access_key = "secret"
                shards = 4
                founders = [{ %s }, { %s }, { %s }]
                """.formatted(member, formatMember(2), formatMember(3)));
        Path nodeFile = Files.writeString(directory.resolve("node.toml"), """
                cluster_file = "cluster.toml"
                data_directory = "data"
                marker_directory = "."
                loops = 2
                memory_mib = 512
                warm_up = false
                """ + member.replace(", ", "\n"));
        List<String> command = new ArrayList<>(List.of(commandPrefix));
        Collections.addAll(
                command,
                System.getProperty("java.home") + "/bin/java",
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName(),
                nodeFile.toString());
        return new ProcessBuilder(command).redirectErrorStream(true).start();
    }

    /** No other test uses this loopback address, so its ports stay free. */
    private static String formatMember(int nodeId) throws IOException {
        InetAddress host = InetAddress.ofLiteral("127.0.26." + nodeId);
        try (var peerSocket = new ServerSocket(0, 1, host);
                var clientSocket = new ServerSocket(0, 1, host)) {
            return "id = %1$d, name = \"n%1$d\", site = \"s%1$d\", peer_address = \"%2$s:%3$d\", endpoint = \"http://%2$s:%4$d\""
                    .formatted(nodeId, host.getHostAddress(), peerSocket.getLocalPort(), clientSocket.getLocalPort());
        }
    }
}
