package wold.tools.backup;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.FileKeyOptions;

@Command(name = "restore", description = "Create tables from a backup or a DynamoDB export. Run it again to resume.")
public final class RestoreCommand implements Runnable {
    private static final Pattern KEY_PATTERN = Pattern.compile("(.+):([SNB])", Pattern.CASE_INSENSITIVE);

    @Mixin
    private ClusterFileOption cluster = new ClusterFileOption();

    @Mixin
    private FileKeyOptions keyOptions = new FileKeyOptions();

    FileCipher cipher = FileCipher.PLAINTEXT;

    @Option(names = "--input", required = true, paramLabel = "DIR", description = "The backup or the export.")
    Path inputDirectory = Path.of("");

    @Option(names = "--table", paramLabel = "NAME[:NEW_NAME]", description = "A table to restore. Default: all tables.")
    List<String> tableMappings = new ArrayList<>();

    @Option(names = "--partition-key", paramLabel = "NAME:S|N|B", description = "For a DynamoDB export.")
    @Nullable
    String partitionKey;

    @Option(names = "--sort-key", paramLabel = "NAME:S|N|B", description = "For a DynamoDB export.")
    @Nullable
    String sortKey;

    @Option(
            names = "--max-mib-per-second",
            paramLabel = "RATE",
            description = "The limit on uncompressed JSON. Default: none.")
    double maxMibPerSecond = Double.POSITIVE_INFINITY;

    @Option(names = "--concurrency", paramLabel = "COUNT", description = "Transactions in flight. Default: 128.")
    int concurrency = 128;

    @Option(
            names = "--skip-token-wait",
            description =
                    "Do not wait until the backup's tokens are too old to be resent. Safe if the backup is over 22 minutes old, in the cluster that was backed up, or in a cluster that its clients do not call. Can be ignored for 22 minutes after an upgrade, or after 1,024 table deletions.")
    boolean skipsTokenWait;

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public void run() {
        if (concurrency < 1) {
            throw new CommandException("--concurrency must be positive, got " + concurrency);
        }
        if (partitionKey == null && sortKey != null) {
            throw new CommandException("--sort-key needs --partition-key");
        }
        List<KeyAttribute> keys = Stream.of(partitionKey, sortKey)
                .filter(Objects::nonNull)
                .map(RestoreCommand::parseKey)
                .toList();
        List<TableExport> exports = TableExport.readExports(inputDirectory, keys);
        cipher = keyOptions.createCipher();
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        try (var client = new AdminClient(cluster.readFile())) {
            commandLine
                    .getOut()
                    .println(new Restore(this, new ClusterClient(client), commandLine.getErr()).runRestore(exports));
        }
    }

    private static KeyAttribute parseKey(String text) {
        Matcher matcher = KEY_PATTERN.matcher(text);
        if (!matcher.matches()) {
            throw new CommandException("expected a key as NAME:S, NAME:N or NAME:B, got \"" + text + "\"");
        }
        return new KeyAttribute(
                matcher.group(1),
                TableDefinition.KeyType.valueOf(matcher.group(2).toUpperCase(Locale.ROOT)));
    }
}
