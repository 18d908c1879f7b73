package wold.tools.encryption;

import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;
import wold.node.admin.EncryptionReport;
import wold.time.RetentionPolicy;

@Command(name = "purge", description = "Remove deleted and overwritten items from every file of every node.")
public final class PurgeCommand implements Runnable {
    @Mixin
    RotationOptions options = new RotationOptions();

    @Spec
    @Nullable
    CommandSpec spec;

    @Override
    public void run() {
        CommandLine commandLine = Objects.requireNonNull(spec).commandLine();
        Instant startTime = Instant.ofEpochSecond(Instant.now().getEpochSecond());
        try (ClusterKeys keys = options.connectToCluster(commandLine.getErr())) {
            List<String> retentions = new ArrayList<>();
            keys.runForAllMembers(() -> {
                keys.waitForEarlierWrites();
                // A retention that ends during the rotation can leave a copy in the new files.
                retentions.clear();
                retentions.addAll(listRetentions(keys.copyReports().values()));
                keys.rotateDataKeys();
            });
            keys.copyReports().values().stream()
                    .flatMap(report -> report.keys().keyHolders().stream())
                    .distinct()
                    .forEach(holder -> retentions.add(holder + ", until their records expire"));
            List<String> removedNames = keys.listRemovedNames();
            PrintWriter output = commandLine.getOut();
            output.printf(
                    "Purged what was deleted before %s from %d nodes.%n",
                    startTime, keys.copyReports().size());
            output.println(
                    retentions.isEmpty()
                            ? "No retention holds a copy."
                            : "These retentions can still hold a copy; purge again after they end:\n  "
                                    + String.join("\n  ", retentions));
            output.println("Not purged: backups, archives and copies of disks"
                    + (removedNames.isEmpty()
                            ? "."
                            : ", and the disks of the removed nodes " + String.join(", ", removedNames) + "."));
        }
    }

    private static List<String> listRetentions(Collection<EncryptionReport> reports) {
        List<EncryptionReport.Replica> replicas =
                reports.stream().flatMap(report -> report.replicas().stream()).toList();
        List<String> retentions = new ArrayList<>();
        if (replicas.stream().anyMatch(replica -> replica.tokenOutcomeCount() > 0)) {
            retentions.add("token outcomes, for " + RetentionPolicy.RESEND_WINDOW.toMinutes()
                    + " minutes after a write whose response had the item");
        }
        reports.stream()
                .flatMap(report -> report.deletedTables().stream())
                .distinct()
                .forEach(name -> retentions.add("deleted table " + name + ", for a day or until `wold table purge`"));
        reports.stream()
                .flatMap(report -> report.indexesWithDuplicateKey().stream())
                .distinct()
                .forEach(
                        name -> retentions.add("one key of the failed index " + name + ", until the index is deleted"));
        if (replicas.stream().anyMatch(EncryptionReport.Replica::hasBackupSnapshot)) {
            retentions.add("the snapshot of a running backup");
        }
        return retentions;
    }
}
