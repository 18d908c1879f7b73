package wold.tools.backup;

import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** What one {@link Restore} does with its input. */
public final class RestoreOptions {
    @Option(names = "--table", paramLabel = "NAME[:NEW_NAME]", description = "A table to restore. Default: all tables.")
    public List<String> tableMappings = new ArrayList<>();

    @Option(
            names = "--max-mib-per-second",
            paramLabel = "RATE",
            description = "The limit on uncompressed JSON. Default: none.")
    public double maxMibPerSecond = Double.POSITIVE_INFINITY;

    @Option(names = "--concurrency", paramLabel = "COUNT", description = "Transactions in flight. Default: 128.")
    public int concurrency = 128;

    @Option(
            names = "--skip-token-wait",
            description =
                    "Do not wait until the backup's tokens are too old to be resent. Safe if the backup is over 22 minutes old, in the cluster that was backed up, or in a cluster that its clients do not call.")
    public boolean skipsTokenWait;

    @Option(
            names = "--replace",
            description = "Swap the restored tables for the live ones in one step. Those become deleted tables.")
    public boolean replacesTables;

    @Option(
            names = "--stage-only",
            description =
                    "Load the staging tables for inspection, and stop. Repeat the command without it to publish them.")
    public boolean stagesOnly;

    @Option(
            names = "--omit-sse",
            description =
                    "Restore tables without their SSESpecification, which a cluster without a master key refuses.")
    public boolean omitsEncryptionSetting;
}
