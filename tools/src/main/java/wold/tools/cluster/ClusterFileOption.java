package wold.tools.cluster;

import java.nio.file.Path;
import java.util.Map;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Names the cluster and the credentials of a command, which never appear on the command line. */
public final class ClusterFileOption {
    @Option(names = "--cluster", required = true, paramLabel = "FILE", description = "The cluster.json file.")
    public Path path = Path.of("");

    public ClusterFile readFile() {
        return ClusterFile.read(path);
    }

    public JsonNode callCluster(String operation, Map<String, ?> request) {
        try (AdminClient client = new AdminClient(readFile())) {
            return client.callCluster(operation, request);
        }
    }

    public void printResponse(String operation, Map<String, ?> request) {
        System.out.println(callCluster(operation, request).toPrettyString());
    }
}
