package wold.tools.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.agrona.IoUtil;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import wold.tools.bench.BenchCommand;
import wold.tools.cluster.FreePorts;
import wold.tools.cluster.LocalCluster;
import wold.tools.cluster.LocalClusterOptions;

@Command(name = "demo", description = "Start three sites, run purchases, audit them, and stop.")
public final class DemoCommand implements Callable<Integer> {
    private static final int NODE_MEMORY_MIB = 1024;
    private static final int PORT_COUNT = 6;
    private static final int RATE_PER_CORE = 100;
    private static final int MAX_RATE = 2000;

    @Override
    public Integer call() throws IOException {
        Path directory = Files.createTempDirectory("wold-demo");
        LocalCluster cluster = LocalCluster.create(
                directory,
                LocalClusterOptions.DEFAULT
                        .withBasePort(FreePorts.findRange(PORT_COUNT))
                        .withNodesPerSite(1)
                        .withLoopCount(1)
                        .withShardCount(LocalClusterOptions.AUTOMATIC)
                        .withMemoryMib(NODE_MEMORY_MIB));
        // A hook also covers Ctrl-C, which does not reach the nodes.
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            cluster.close();
            IoUtil.delete(directory.toFile(), true);
        }));
        System.out.println("Starting three sites with round trips of 40, 60 and 80 ms.");
        cluster.startNodes(false);
        int rate = Math.min(MAX_RATE, RATE_PER_CORE * Runtime.getRuntime().availableProcessors());
        return new CommandLine(new BenchCommand())
                .execute(
                        "--cluster=" + cluster.getClusterFilePath(),
                        "--rate=" + rate,
                        "--seconds=10",
                        "--warmup-seconds=5",
                        "--members=10000",
                        "--merchants=2000");
    }
}
