package wold.tools;

import java.io.UncheckedIOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import wold.node.StartupException;
import wold.runtime.Versions;
import wold.tools.backup.BackupCommand;
import wold.tools.backup.RestoreCommand;
import wold.tools.bench.BenchCommand;
import wold.tools.cluster.CommandException;
import wold.tools.command.CertificateCommand;
import wold.tools.command.ClusterCommand;
import wold.tools.command.DemoCommand;
import wold.tools.command.DeployCommand;
import wold.tools.command.DevCommand;
import wold.tools.command.KeyCommand;
import wold.tools.command.ServerCommand;
import wold.tools.command.SettingCommand;
import wold.tools.command.ShardCommand;
import wold.tools.command.SiteCommand;
import wold.tools.command.StatusPageCommand;
import wold.tools.command.StreamCommand;
import wold.tools.command.TableCommand;
import wold.tools.command.TransactionCommand;
import wold.tools.encryption.EncryptionCommand;
import wold.tools.encryption.PurgeCommand;
import wold.tools.runner.BackupsCommand;
import wold.tools.trace.TraceCommand;

/** The command line. The {@code wold} script chooses the JVM, and handles the commands that the footer lists. */
@Command(
        name = "wold",
        description = "A transactional key-value store for three sites, with the DynamoDB API.",
        footer = {
            "  java         Run a Java program with the client library and the AWS SDK.",
            "In a source checkout:",
            "  build        Build the program if its sources have changed.",
            "  test         Run every test and check.",
            "  simulate     Run the deterministic simulator.",
            "  check        Check the guarantees on a local cluster under faults.",
            "  release      Build the release archive."
        })
public final class Main {
    private static final List<Class<?>> COMMANDS = List.of(
            DemoCommand.class,
            DevCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            DeployCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            BackupsCommand.class,
            BenchCommand.class,
            StatusPageCommand.class,
            TraceCommand.class,
            SiteCommand.class,
            SettingCommand.class,
            ShardCommand.class,
            TableCommand.class,
            TransactionCommand.class,
            StreamCommand.class,
            KeyCommand.class,
            EncryptionCommand.class,
            PurgeCommand.class,
            CertificateCommand.class);

    private Main() {}

    public static void main(String[] arguments) {
        // Reflection on the other commands would delay a node's start.
        List<Class<?>> namedCommands = COMMANDS.stream()
                .filter(type -> arguments.length > 0
                        && type.getAnnotation(Command.class).name().equals(arguments[0]))
                .toList();
        System.exit(createCommandLine(namedCommands.isEmpty() ? COMMANDS : namedCommands)
                .execute(arguments));
    }

    public static CommandLine createCommandLine() {
        return createCommandLine(COMMANDS);
    }

    private static CommandLine createCommandLine(List<Class<?>> commands) {
        var commandLine = new CommandLine(new Main());
        commands.forEach(commandLine::addSubcommand);
        commandLine
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setPosixClusteredShortOptionsAllowed(false)
                .setExecutionExceptionHandler(Main::reportFailure);
        addHelpOption(commandLine);
        commandLine
                .getCommandSpec()
                .version(Versions.DESCRIPTION)
                .addOption(CommandLine.Model.OptionSpec.builder("--version")
                        .versionHelp(true)
                        .description("Show the release and the cluster versions that it supports.")
                        .build());
        return commandLine;
    }

    private static void addHelpOption(CommandLine command) {
        if (command.getCommandSpec().findOption("--help") == null) {
            command.getCommandSpec()
                    .addOption(CommandLine.Model.OptionSpec.builder("-h", "--help")
                            .usageHelp(true)
                            .description("Show this help.")
                            .build());
        }
        command.getSubcommands().values().forEach(Main::addHelpOption);
    }

    private static int reportFailure(Exception exception, CommandLine command, CommandLine.ParseResult unused)
            throws Exception {
        String message = switch (exception) {
            case CommandException _, StartupException _ -> exception.getMessage();
            case UncheckedIOException _ -> CommandException.describeFailure(exception);
            default -> throw exception;
        };
        command.getErr().println("wold: " + message);
        return 1;
    }
}
