package wold.tools.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import software.amazon.awssdk.core.exception.SdkException;
import wold.client.stream.StreamConnection;
import wold.client.stream.StreamPosition;
import wold.client.stream.StreamTransaction;
import wold.client.stream.TransactionReader;
import wold.item.StreamView;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFile;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;
import wold.tools.cluster.PrivateFiles;

@Command(name = "stream", description = "Enable and read the streams of tables.")
public final class StreamCommand {
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    @Command(name = "enable", description = "Start a table's stream.")
    void enableStream(
            @Mixin ClusterFileOption cluster,
            @Parameters(paramLabel = "TABLE") String table,
            @Option(
                            names = "--view",
                            defaultValue = "NEW_AND_OLD_IMAGES",
                            paramLabel = "VIEW",
                            description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
                    StreamView view) {
        updateStream(cluster, table, Map.of("StreamEnabled", true, "StreamViewType", view.name()));
    }

    @Command(name = "disable", description = "End a table's stream. Its records stay for the retention.")
    void disableStream(@Mixin ClusterFileOption cluster, @Parameters(paramLabel = "TABLE") String table) {
        updateStream(cluster, table, Map.of("StreamEnabled", false));
    }

    @Command(
            name = "retention",
            description = "Show or set the retention of all streams. Shortening it deletes records.")
    void updateRetention(
            @Mixin ClusterFileOption cluster,
            @Option(names = "--seconds", paramLabel = "N", description = "From 60 to 604800.") @Nullable
                    Integer seconds) {
        if (seconds != null) {
            cluster.callCluster("UpdateStreamRetention", Map.of("RetentionSeconds", seconds));
        }
        System.out.println("Stream records are kept for "
                + cluster.callCluster("ListStreams", Map.of("Limit", 1)).path("RetentionSeconds") + " seconds.");
    }

    @Command(
            name = "read",
            description =
                    "Print whole transactions in timestamp order, one JSON object per line, until a stream is disabled.")
    void readTransactions(
            @Mixin ClusterFileOption cluster,
            @Parameters(paramLabel = "TABLE", arity = "1..*", description = "A name, or the ARN of a stream.")
                    List<String> tables,
            @Option(
                            names = "--position-file",
                            paramLabel = "FILE",
                            description =
                                    "Continue from the position in FILE if that exists, and save it there every second.")
                    @Nullable
                    Path positionFile,
            @Option(
                            names = "--latest",
                            description = "Without a saved position, start now and not at the oldest record.")
                    boolean startsAtLatest,
            @Option(
                            names = "--idle-seconds",
                            paramLabel = "N",
                            description = "Exit once every shard has confirmed N seconds without a transaction.")
                    @Nullable
                    Integer idleSeconds,
            @Option(names = "--site", paramLabel = "SITE", description = "The site to prefer. Default: the first.")
                    @Nullable
                    String site)
            throws InterruptedException {
        ClusterFile file = cluster.readFile();
        try (var client = new AdminClient(file)) {
            StreamConnection connection = client.connectToStreams(
                    Objects.requireNonNullElse(site, file.listSites().getFirst()));
            try (TransactionReader reader = positionFile != null && Files.exists(positionFile)
                    ? TransactionReader.resumeReader(
                            connection,
                            tables,
                            StreamPosition.parseText(
                                    Files.readString(positionFile).strip()))
                    : TransactionReader.openReader(
                            connection,
                            tables,
                            startsAtLatest ? TransactionReader.Start.LATEST : TransactionReader.Start.OLDEST)) {
                printTransactions(reader, positionFile, idleSeconds);
            }
        } catch (IOException | SdkException | IllegalArgumentException e) {
            throw new CommandException("cannot read the streams of " + tables + ": " + e.getMessage(), e);
        }
    }

    private static void updateStream(ClusterFileOption cluster, String table, Map<String, ?> specification) {
        System.out.println(
                cluster.callCluster("UpdateTable", Map.of("TableName", table, "StreamSpecification", specification))
                        .at("/TableDescription/LatestStreamArn")
                        .asString());
    }

    private static void printTransactions(
            TransactionReader reader, @Nullable Path positionFile, @Nullable Integer idleSeconds)
            throws IOException, InterruptedException {
        var output = new TransactionOutput();
        savePosition(reader, output, positionFile);
        long savedNanos = System.nanoTime();
        long idleStartNanos = savedNanos;
        while (!reader.isEnded()
                && (idleSeconds == null
                        || !reader.hasDeliveredThrough(idleStartNanos + TimeUnit.SECONDS.toNanos(idleSeconds)))) {
            List<StreamTransaction> transactions = reader.pollTransactions(POLL_TIMEOUT);
            for (StreamTransaction transaction : transactions) {
                output.writeTransaction(transaction);
            }
            output.flushLines();
            // The time for which a slow consumer blocks the output is not idle.
            if (!transactions.isEmpty()) {
                idleStartNanos = System.nanoTime();
            }
            if (System.nanoTime() - savedNanos >= TimeUnit.SECONDS.toNanos(1)) {
                savePosition(reader, output, positionFile);
                savedNanos = System.nanoTime();
            }
        }
        savePosition(reader, output, positionFile);
    }

    private static void savePosition(TransactionReader reader, TransactionOutput output, @Nullable Path positionFile)
            throws IOException {
        if (positionFile != null) {
            output.syncLines();
            PrivateFiles.writeText(positionFile.toAbsolutePath(), reader.getPosition() + "\n");
        }
    }
}
