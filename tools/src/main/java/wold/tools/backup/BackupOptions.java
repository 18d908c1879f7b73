package wold.tools.backup;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What one {@link Backup} reads, and how fast. */
public final class BackupOptions {
    static final int DEFAULT_MIB_PER_SECOND_PER_NODE = 16;

    @Option(names = "--table", paramLabel = "NAME", description = "A table to include. Default: all tables.")
    public List<String> tableNames = new ArrayList<>();

    @Option(
            names = "--max-mib-per-second",
            paramLabel = "RATE",
            description = "The limit on uncompressed JSON. Default: " + DEFAULT_MIB_PER_SECOND_PER_NODE
                    + " for each node with followers, divided among the workers.")
    public @Nullable Double maxMibPerSecond;

    @Option(names = "--concurrency", paramLabel = "COUNT", description = "Shards to read at a time. Default: 32.")
    public int concurrency = 32;

    @Option(
            names = "--lease-seconds",
            paramLabel = "SECONDS",
            description = "How long the cluster keeps the snapshot while no worker runs. Default: 60.")
    public int leaseSeconds = 60;

    @Option(names = "--workers", paramLabel = "COUNT", description = "The machines that share the work. Default: 1.")
    public int workerCount = 1;

    @Option(names = "--worker-index", paramLabel = "INDEX", description = "This machine's part, from 0.")
    public int workerIndex;

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "A new name for the backup, the same for all workers. Default: a random one.")
    public @Nullable String name;
}
