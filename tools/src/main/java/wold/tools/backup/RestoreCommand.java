package wold.tools.backup;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import wold.item.TableDefinition;
import wold.item.TableDefinition.KeyAttribute;
import wold.tools.archive.ArchiveCut;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.CommandException;
import wold.tools.encryption.FileCipher;
import wold.tools.encryption.FileKeyOptions;
import wold.tools.location.Location;
import wold.tools.location.Locations;

@Command(
        name = "restore",
        description = "Create tables from a backup, an archive or a DynamoDB export. Run it again to resume.")
public final class RestoreCommand implements Runnable {
    private static final Pattern KEY_PATTERN = Pattern.compile("(.+):([SNB])", Pattern.CASE_INSENSITIVE);
    private static final int MAX_DELETE_ATTEMPTS = 100;

    @Mixin
    private ClusterFileOption cluster = new ClusterFileOption();

    @Mixin
    private FileKeyOptions keyOptions = new FileKeyOptions();

    @Mixin
    private RestoreOptions options = new RestoreOptions();

    @Mixin
    private Locations locations = new Locations();

    @Option(
            names = "--input",
            required = true,
            paramLabel = "DIR",
            description = "The backup, the archive or the export: a directory or s3://BUCKET/PREFIX.")
    String input = "";

    @Option(names = "--partition-key", paramLabel = "NAME:S|N|B", description = "For a DynamoDB export.")
    @Nullable
    String partitionKey;

    @Option(names = "--sort-key", paramLabel = "NAME:S|N|B", description = "For a DynamoDB export.")
    @Nullable
    String sortKey;

    @Option(
            names = "--to-time",
            paramLabel = "TIME",
            description = "For an archive: a time such as 2027-01-09T10:00:00Z, or latest.")
    @Nullable
    String toTime;

    @Option(
            names = "--work-directory",
            paramLabel = "DIR",
            description = "With --to-time: where to merge the base and the changes. Default: the temporary directory.")
    Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

    @Option(
            names = "--allow-inexact-tables",
            description =
                    "With --to-time: restore the exact items of a table although its settings or its existence at that time are unknown. It gets no time to live and no global index.")
    boolean allowsInexactTables;

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public void run() {
        if (options.concurrency < 1) {
            throw new CommandException("--concurrency must be positive, got " + options.concurrency);
        }
        if (partitionKey == null && sortKey != null) {
            throw new CommandException("--sort-key needs --partition-key");
        }
        List<KeyAttribute> keys = Stream.of(partitionKey, sortKey)
                .filter(Objects::nonNull)
                .map(RestoreCommand::parseKey)
                .toList();
        if (toTime != null && !keys.isEmpty()) {
            throw new CommandException(
                    "--partition-key is only for a DynamoDB export, and cannot be combined with --to-time");
        }
        if (toTime == null && allowsInexactTables) {
            throw new CommandException("--allow-inexact-tables needs --to-time");
        }
        FileCipher cipher = keyOptions.createCipher();
        Instant time = toTime == null ? null : parseTime(toTime);
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        try (var _ = locations) {
            Location inputDirectory = locations.parseLocation(input);
            if (toTime == null) {
                ArchiveCut.requireNoArchive(inputDirectory);
            }
            try (var client = new AdminClient(cluster.readFile())) {
                var restore = new Restore(
                        options, cipher, new ClusterClient(client), commandLine.getOut(), commandLine.getErr());
                if (toTime == null) {
                    restore.runRestore(TableExport.readExports(inputDirectory, keys, cipher), Duration.ZERO);
                } else {
                    restoreCut(
                            restore,
                            new ArchiveCut(
                                    inputDirectory,
                                    time,
                                    cipher,
                                    time == null ? restore.fetchStartedCutIds() : Set.of()));
                }
            }
        } catch (IOException exception) {
            throw new UncheckedIOException("cannot restore from " + input, exception);
        }
    }

    private void restoreCut(Restore restore, ArchiveCut cut) throws IOException {
        Path directory = Files.createTempDirectory(workDirectory, "wold-restore-");
        var shutdownHook = new ShutdownHook(() -> deleteWorkDirectory(directory));
        PrintWriter log = Objects.requireNonNull(spec).commandLine().getErr();
        if (allowsInexactTables) {
            cut.allowInexactTables();
        }
        if (cut.isResumed()) {
            log.printf(
                    "Resuming an earlier run, for which latest was %s. For a later time, first delete the tables NAME.restoring and NAME.restoring-ID.%n",
                    cut.getTime());
        }
        log.printf("Merging the base and the changes through %s in %s.%n", cut.getTime(), directory)
                .flush();
        try {
            List<TableExport> exports = cut.writeExports(
                    options.tableMappings.stream()
                            .map(mapping -> mapping.split(":", 2)[0])
                            .collect(Collectors.toSet()),
                    directory);
            cut.listWarnings().forEach(warning -> log.printf("%s%n", warning).flush());
            restore.runRestore(exports, Duration.ZERO);
        } finally {
            deleteWorkDirectory(directory);
            shutdownHook.close();
        }
    }

    /** Repeats the deletion, because the merge can still create files during a shutdown. */
    private static void deleteWorkDirectory(Path directory) {
        for (int attempt = 0; attempt < MAX_DELETE_ATTEMPTS && Files.exists(directory); attempt++) {
            IoUtil.delete(directory.toFile(), true);
        }
    }

    /** Returns null for the latest time. */
    private static @Nullable Instant parseTime(String text) {
        try {
            return text.equals("latest")
                    ? null
                    : Instant.ofEpochMilli(Instant.parse(text).toEpochMilli());
        } catch (DateTimeParseException | ArithmeticException _) {
            throw new CommandException(
                    "--to-time must be latest, or a time with its offset such as 2027-01-09T10:00:00Z, got \"" + text
                            + "\"");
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
