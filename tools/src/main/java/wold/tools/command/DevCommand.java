package wold.tools.command;

import java.io.IOException;
import java.nio.file.Files;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.IoUtil;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import wold.tools.cluster.ClusterDirectory;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.DevelopmentCluster;

@Command(
        name = "dev",
        description = "Run a cluster for tests in one process, with fixed credentials and temporary data.")
public final class DevCommand implements Callable<Integer> {
    private static final int MAX_DELETION_ATTEMPTS = 100;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description =
                    "The loopback port for clients, or 0 for a free one. The next port is used too. Default: ${DEFAULT-VALUE}.")
    int port = 8000;

    @Override
    public Integer call() throws IOException, InterruptedException {
        var directory = new ClusterDirectory(Files.createTempDirectory("wold-dev"));
        var exitStatus = new AtomicInteger(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            // The running nodes can create a file in a directory that is being emptied.
            for (int attempt = 0; attempt < MAX_DELETION_ATTEMPTS && Files.exists(directory.getPath()); attempt++) {
                IoUtil.delete(directory.getPath().toFile(), true);
            }
            // The nodes' own hooks would wait for a node to take over their leaders.
            Runtime.getRuntime().halt(exitStatus.get());
        }));
        ClusterFile file = DevelopmentCluster.startCluster(directory, port);
        exitStatus.set(0);
        System.out.printf(
                """
                AWS_ENDPOINT_URL=%s
                AWS_REGION=%s
                AWS_ACCESS_KEY_ID=%s
                AWS_SECRET_ACCESS_KEY=%s
                WOLD_CLUSTER_FILE=%s
                # Ready. Ctrl-C stops Wold and deletes its data.
                """,
                file.nodes().getFirst().endpoint(),
                file.region(),
                file.accessKeyId(),
                file.secretAccessKey(),
                directory.getClusterFilePath());
        Thread.currentThread().join();
        return 0;
    }
}
