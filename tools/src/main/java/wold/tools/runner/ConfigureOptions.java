package wold.tools.runner;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import wold.metadata.BackupConfiguration;
import wold.tools.archive.ArchiveOptions;

/** The options of {@code wold backups configure}. */
final class ConfigureOptions {
    @Parameters(paramLabel = "DESTINATION", description = "s3://BUCKET/PREFIX, or a directory that all nodes share.")
    String destination = "";

    @Option(
            names = "--s3-endpoint",
            paramLabel = "URL",
            description = "The S3 server. Default: that of the nodes' AWS configuration.")
    String s3Endpoint = "";

    @Option(
            names = "--s3-region",
            paramLabel = "REGION",
            description = "Its region. Default: that of the nodes' AWS configuration.")
    String s3Region = "";

    @Option(
            names = "--bucket",
            paramLabel = "NAME",
            description = "A bucket for exports and imports. A trailing * matches any suffix.")
    List<String> buckets = new ArrayList<>();

    @Option(
            names = "--node",
            paramLabel = "NAME",
            description = "A node that may run the backups, in order of preference. Default: one in each site.")
    List<String> nodeNames = new ArrayList<>();

    @Option(names = "--no-encryption", description = "Write the backups in plaintext, without backup.key.")
    boolean isPlaintext;

    @Option(
            names = "--work-directory",
            paramLabel = "DIR",
            description = "Where a node merges the base and the changes. Default: its temporary directory.")
    String workDirectory = "";

    @Option(
            names = "--base-interval",
            paramLabel = "DURATION",
            converter = ArchiveOptions.DurationConverter.class,
            description = "The time between two bases. Default: 1d.")
    Duration baseInterval = Duration.ZERO;

    @Option(
            names = "--max-mib-per-second",
            paramLabel = "RATE",
            description = "The limit on the JSON of each backup, base or restore. Default: that of `wold backup`.")
    int maxMibPerSecond;

    @Option(
            names = "--skip-token-wait",
            description = "Let no restore or import wait until its tokens are too old to be resent.")
    boolean skipsTokenWait;

    BackupConfiguration createConfiguration() {
        return new BackupConfiguration(
                destination.replaceFirst("(?<=[^/:])/+$", ""),
                s3Endpoint,
                s3Region,
                !isPlaintext,
                buckets,
                nodeNames,
                workDirectory,
                (int) baseInterval.toSeconds(),
                maxMibPerSecond,
                skipsTokenWait);
    }
}
