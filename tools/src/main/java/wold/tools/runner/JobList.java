package wold.tools.runner;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import wold.metadata.BackupConfiguration;
import wold.metadata.BackupJob;
import wold.node.admin.OperatorApi;
import wold.tools.backup.ClusterClient;

/** A response of DescribeBackupJobs. {@code recoveryPeriodInDays} is the longest of all tables, or 0, and {@code failure} the runner's. */
record JobList(@Nullable BackupConfiguration configuration, int recoveryPeriodInDays, String failure, List<Job> jobs) {
    /** A {@link BackupJob}. Only a list of the unfinished jobs has {@code table}. */
    record Job(
            String id,
            BackupJob.Kind kind,
            BackupJob.State state,
            String tableName,
            long startMillis,
            Map<String, String> parameters,
            BackupJob.Progress progress,
            JsonNode table) {
        String getParameter(String name) {
            return parameters.getOrDefault(name, "");
        }
    }

    static JobList fetchUnfinished(ClusterClient cluster) {
        return OperatorApi.MAPPER.treeToValue(
                cluster.callOperation("DescribeBackupJobs", Map.of("UnfinishedOnly", true)), JobList.class);
    }
}
