package wold.tools.backup;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import tools.jackson.databind.node.ObjectNode;

/** What {@code manifest-summary.json} says about an export besides its files. {@code exportTime} is that of the items. */
public record ExportSummary(String tableArn, String tableId, String exportId, Instant startTime, Instant exportTime) {
    /** {@code exportKey} is the export's directory in its bucket. */
    ObjectNode createJson(String exportKey, List<DataFile> files) {
        return JsonFiles.MAPPER
                .createObjectNode()
                .put("version", "2020-06-30")
                .put("exportArn", tableArn + "/export/" + exportId)
                .put("startTime", startTime.toString())
                .put("endTime", Instant.now().truncatedTo(ChronoUnit.MILLIS).toString())
                .put("tableArn", tableArn)
                .put("tableId", tableId)
                .put("exportTime", exportTime.toString())
                .putNull("s3Bucket")
                .putNull("s3Prefix")
                .putNull("s3SseAlgorithm")
                .putNull("s3SseKmsKeyId")
                .put("manifestFilesS3Key", exportKey + "/" + BackupDirectory.FILE_LIST_NAME)
                .put("billedSizeBytes", 0)
                .put("itemCount", files.stream().mapToLong(DataFile::itemCount).sum())
                .put("outputFormat", "DYNAMODB_JSON");
    }
}
