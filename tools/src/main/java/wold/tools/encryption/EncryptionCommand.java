package wold.tools.encryption;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import wold.node.admin.EncryptionReport;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.MasterKeyFile;

@Command(name = "encryption", description = "Show and rotate the keys of the nodes' files.")
public final class EncryptionCommand {
    private static final String ROW_FORMAT = "%-8s %-17s %-10s %-21s %s%n";

    @Spec
    @Nullable
    CommandSpec spec;

    @Command(name = "add-key", description = "Put a new key at the start of a key file, which is created if needed.")
    void addKey(@Parameters(paramLabel = "FILE", description = "A file of master keys or backup keys.") Path file) {
        getCommandLine()
                .getOut()
                .println("Added the key with id=" + MasterKeyFile.addKey(file).getId() + " to " + file);
    }

    @Command(
            name = "status",
            description = "Show each node's keys. The exit status is 0 only if no node has plaintext.")
    int showStatus(@Mixin ClusterFileOption cluster) {
        try (var keys = new ClusterKeys(cluster.readFile(), getCommandLine().getErr(), Duration.ZERO)) {
            List<String> failures = keys.fetchReports();
            return printStatus(keys.copyReports(), failures) ? 0 : 1;
        }
    }

    @Command(
            name = "rotate",
            description = "Make every node read its master keys again, and rewrite its files under a new data key.")
    void rotateKeys(@Mixin RotationOptions options) {
        try (ClusterKeys keys = options.connectToCluster(getCommandLine().getErr())) {
            keys.runForAllMembers(() -> {
                keys.reloadMasterKeys();
                getCommandLine().getOut().println("Every node now uses the first of its master keys.");
                keys.rotateDataKeys();
            });
            var _ = printStatus(keys.copyReports(), List.of());
        }
    }

    /** Returns whether no plaintext remains. */
    private boolean printStatus(Map<String, EncryptionReport> reportByName, List<String> failures) {
        PrintWriter output = getCommandLine().getOut();
        output.printf(ROW_FORMAT, "node", "master key", "data keys", "last purge", "plaintext");
        reportByName.forEach((name, report) -> output.printf(
                ROW_FORMAT,
                name,
                report.keys().masterKeyId().isEmpty() ? "none" : report.keys().masterKeyId(),
                report.keys().oldestKeyVersion() + "-" + report.keys().keyVersion(),
                report.keys().purgeWallMillis() == 0
                        ? "never"
                        : Instant.ofEpochSecond(report.keys().purgeWallMillis() / 1000),
                describePlaintext(report)));
        failures.forEach(output::println);
        long nodeCount = failures.size()
                + reportByName.values().stream()
                        .filter(report -> report.keys().hasPlaintext() || report.quarantinedStateCount() > 0)
                        .count();
        output.println(nodeCount == 0 ? "No plaintext remains." : "Nodes that may have plaintext: " + nodeCount);
        return nodeCount == 0;
    }

    private static String describePlaintext(EncryptionReport report) {
        if (report.keys().masterKeyId().isEmpty()) {
            return "all files";
        }
        if (!report.keys().hasPlaintext()) {
            return report.quarantinedStateCount() > 0 ? "possibly in damaged directories" : "none";
        }
        return report.keys().rewrittenVersion() < report.keys().keyVersion()
                        || report.keys().keyHolders().isEmpty()
                ? "being rewritten, " + report.keys().outdatedFileCount() + " files left"
                : "in " + String.join(", ", report.keys().keyHolders());
    }

    private CommandLine getCommandLine() {
        return Objects.requireNonNull(spec).commandLine();
    }
}
