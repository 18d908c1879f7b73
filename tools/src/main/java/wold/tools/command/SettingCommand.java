package wold.tools.command;

import java.util.Comparator;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import wold.node.monitoring.NodeReport;
import wold.tools.cluster.AdminClient;
import wold.tools.cluster.ClusterFileOption;
import wold.tools.cluster.ClusterStatus;
import wold.tools.cluster.CommandException;

@Command(name = "setting", description = "Show and change the settings of a running cluster.")
public final class SettingCommand {
    @Command(name = "list", description = "Show the values that the cluster uses.")
    void listSettings(@Mixin ClusterFileOption cluster) {
        try (var client = new AdminClient(cluster.readFile())) {
            ClusterStatus status = ClusterStatus.fetchStatus(client);
            status.listReports().stream()
                    .max(Comparator.comparingLong(NodeReport::mapVersion))
                    .map(NodeReport::settings)
                    .orElseThrow(() -> new CommandException("no node reports its settings. " + status.formatSummary()))
                    .values()
                    .forEach((name, value) -> System.out.println(name + " = " + value));
            status.listSettingDifferences().forEach(System.err::println);
        }
    }

    @Command(name = "set", description = "Change a setting on all nodes, without a restart.")
    void updateSetting(
            @Mixin ClusterFileOption cluster,
            @Parameters(paramLabel = "NAME") String name,
            @Parameters(paramLabel = "VALUE") int value) {
        cluster.callCluster("UpdateSetting", Map.of("Name", name, "Value", value));
        System.out.println(name + " = " + value);
    }
}
