package wold.tools.command;

import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;

/** Names the cluster and the credentials of a command, which never appear on the command line. */
final class ClusterFileOption {
    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster.json file.")
    Path path = Path.of("");

    ClusterFile readFile() {
        return ClusterFile.read(path);
    }

    JsonNode callCluster(String operation, Map<String, ?> request) {
        try (AdminClient client = new AdminClient(readFile())) {
            return client.callCluster(operation, request);
        }
    }

    void printResponse(String operation, Map<String, ?> request) {
        System.out.println(callCluster(operation, request).toPrettyString());
    }
}
