package wold.gateway.api;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.gateway.json.Violations;
import wold.item.ConflictMode;
import wold.item.RestorePoint;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.placement.map.MapStatus;

/** PublishTables, the last step of a restore: it gives staging tables their final names and settings, all or none. */
final class PublishTablesRequest implements Runnable {
    /** More than the cluster map can hold. */
    private static final int MAX_TABLE_COUNT = 100_000;

    private final Call call;
    private final Map<String, UnaryOperator<TableDefinition>> changeByStagingName = new LinkedHashMap<>();

    private record Publication(
            String stagingName,
            String name,
            boolean deletionProtected,
            @Nullable String timeToLiveAttribute,
            ConflictMode conflictMode,
            RestorePoint restorePoint) {
        TableDefinition applyTo(TableDefinition table) {
            return table.withPublishedName(name, restorePoint)
                    .withSettings(deletionProtected, timeToLiveAttribute, conflictMode);
        }
    }

    PublishTablesRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        List<Publication> publications = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (!name.equals("Tables")) {
                throw json.createUnsupportedError();
            }
            publications = Parameters.readList(json, MAX_TABLE_COUNT, this::readPublication);
        }
        for (Publication publication : Parameters.require(publications, "Tables")) {
            if (changeByStagingName.put(publication.stagingName(), publication::applyTo) != null) {
                throw new ValidationException("Tables has StagingTableName=" + publication.stagingName() + " twice");
            }
        }
    }

    private Publication readPublication(JsonReader json) {
        json.beginObject();
        String stagingName = null;
        String tableName = null;
        boolean deletionProtected = false;
        String timeToLiveAttribute = null;
        ConflictMode conflictMode = ConflictMode.EXCLUSIVE;
        UUID lineageId = null;
        Integer epoch = null;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "StagingTableName" -> stagingName = json.readString();
                case "TableName" -> tableName = json.readString();
                case "DeletionProtectionEnabled" -> deletionProtected = json.readBoolean();
                case "TimeToLiveAttributeName" -> timeToLiveAttribute = CreateTableRequest.readAttributeName(json);
                case "ConflictMode" -> conflictMode = json.readEnum(ConflictMode.values());
                case "LineageId" -> lineageId = parseLineageId(json.readString());
                case "Epoch" -> epoch = json.readInt(1, Integer.MAX_VALUE);
                default -> throw json.createUnsupportedError();
            }
        }
        stagingName = Tables.parseName(Parameters.require(stagingName, "StagingTableName"));
        tableName = Tables.parseName(tableName);
        // A node with an old catalog still serves the old name, so a table that clients use must not be renamed.
        if (!TableDefinition.isStagingName(stagingName) || TableDefinition.isStagingName(tableName)) {
            throw new ValidationException(
                    "StagingTableName=%s must end with .restoring- and 16 hexadecimal digits, and TableName=%s must not"
                            .formatted(stagingName, tableName));
        }
        RestorePoint restorePoint = RestorePoint.NONE;
        if (lineageId != null
                && lineageId.getMostSignificantBits()
                        == call.getContext().catalog().getClusterId()) {
            restorePoint =
                    new RestorePoint((int) lineageId.getLeastSignificantBits(), Parameters.require(epoch, "Epoch"), 0);
        }
        return new Publication(
                stagingName, tableName, deletionProtected, timeToLiveAttribute, conflictMode, restorePoint);
    }

    /** The halves of the id are those of a cluster and of a table. */
    private static UUID parseLineageId(String text) {
        if (!text.matches("[0-9a-f]{8}(-[0-9a-f]{4}){2}-0000-0000[0-7][0-9a-f]{7}")) {
            throw Violations.createError("LineageId", text, "be the LineageId of a table description");
        }
        return UUID.fromString(text);
    }

    @Override
    public void run() {
        call.getCatalog()
                .publishTables(
                        changeByStagingName,
                        status -> call.sendResponse(
                                status == MapStatus.OK
                                        ? Response.EMPTY_JSON
                                        : Failures.describeStatus(status, "A table of the request", "")));
    }
}
