package wold.gateway.api.table;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.ConflictMode;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.MapStatus;
import wold.metadata.TablePublication;

/** PublishTables, the last step of a restore: it gives staging tables their final names and settings, all or none. */
public final class PublishTablesRequest implements Runnable {
    /** More than the cluster map can hold. */
    private static final int MAX_TABLE_COUNT = 100_000;

    private final Call call;
    private final List<TablePublication> publications;

    public PublishTablesRequest(Call call) {
        this.call = call;
        JsonReader json = call.getJson();
        List<TablePublication> tables = null;
        for (String name; (name = json.nextMember()) != null; ) {
            if (!name.equals("Tables")) {
                throw json.createUnsupportedError();
            }
            tables = Parameters.readList(
                    json,
                    MAX_TABLE_COUNT,
                    element -> readPublication(element, call.getContext().tables()));
        }
        publications = Parameters.require(tables, "Tables");
        Set<String> stagingNames = new HashSet<>();
        for (TablePublication publication : publications) {
            if (!stagingNames.add(publication.stagingName())) {
                throw new ValidationException("Tables has StagingTableName=" + publication.stagingName() + " twice");
            }
        }
    }

    private static TablePublication readPublication(JsonReader json, Tables tables) {
        json.beginObject();
        String stagingName = null;
        String tableName = null;
        boolean deletionProtected = false;
        String timeToLiveAttribute = null;
        ConflictMode conflictMode = ConflictMode.EXCLUSIVE;
        UUID stagingTableId = null;
        UUID sourceTableId = null;
        UUID replacedTableId = null;
        Integer epoch = null;

        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "StagingTableName" -> stagingName = json.readString();
                case "TableName" -> tableName = json.readString();
                case "DeletionProtectionEnabled" -> deletionProtected = json.readBoolean();
                case "TimeToLiveAttributeName" -> timeToLiveAttribute = CreateTableRequest.readAttributeName(json);
                case "ConflictMode" -> conflictMode = json.readEnum(ConflictMode.values());
                case "StagingTableId" -> stagingTableId = TableTarget.parseTableId(name, json.readString());
                case "SourceTableId" -> sourceTableId = TableTarget.parseTableId(name, json.readString());
                case "ReplacedTableId" -> replacedTableId = TableTarget.parseTableId(name, json.readString());
                case "SkipResendCheck" -> json.readBoolean();
                case "Epoch" -> epoch = json.readInt(0, Integer.MAX_VALUE);
                default -> throw json.createUnsupportedError();
            }
        }
        stagingName = tables.resolveName(Parameters.require(stagingName, "StagingTableName"));
        tableName = tables.resolveName(tableName);
        // A node with an old catalog still serves the old name, so a table that clients use must not be renamed.
        if (!TableDefinition.isStagingName(stagingName) || TableDefinition.isStagingName(tableName)) {
            throw new ValidationException(
                    "StagingTableName=%s must end with .restoring- and 16 hexadecimal digits, and TableName=%s must not"
                            .formatted(stagingName, tableName));
        }
        return new TablePublication(
                stagingName,
                stagingTableId,
                tableName,
                deletionProtected,
                timeToLiveAttribute,
                conflictMode,
                sourceTableId,
                sourceTableId == null ? 0 : Parameters.require(epoch, "Epoch"),
                replacedTableId);
    }

    @Override
    public void run() {
        call.getCatalog()
                .publishTables(
                        publications,
                        status -> call.sendResponse(
                                status == MapStatus.OK
                                        ? Response.EMPTY_JSON
                                        : Failures.describeStatus(status, "A table of the request", "")));
    }
}
