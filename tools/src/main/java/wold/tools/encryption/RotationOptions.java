package wold.tools.encryption;

import java.io.PrintWriter;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;

/** The options of the commands that wait for every node. */
final class RotationOptions {
    @Mixin
    ClusterFileOption cluster = new ClusterFileOption();

    @Option(
            names = "--timeout-seconds",
            paramLabel = "SECONDS",
            description = "How long to wait for the nodes. Default: a day.")
    int timeoutSeconds = 86_400;

    ClusterKeys connectToCluster(PrintWriter log) {
        if (timeoutSeconds < 1) {
            throw new CommandException("--timeout-seconds must be positive, got " + timeoutSeconds);
        }
        return new ClusterKeys(cluster.readFile(), log, Duration.ofSeconds(timeoutSeconds));
    }
}
