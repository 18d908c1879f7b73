package wold.gateway.api.table;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import wold.catalog.Catalog;
import wold.gateway.api.ApiError;
import wold.gateway.api.ApiException;
import wold.gateway.api.Call;
import wold.gateway.api.Failures;
import wold.gateway.api.RefusedChanges;
import wold.gateway.api.TableNames;
import wold.gateway.api.TableSizes;
import wold.gateway.api.Tables;
import wold.gateway.api.parameter.Parameters;
import wold.gateway.http.Response;
import wold.gateway.json.JsonReader;
import wold.item.ConflictMode;
import wold.item.IndexStatus;
import wold.item.StreamDefinition;
import wold.item.TableDefinition;
import wold.item.ValidationException;
import wold.metadata.BackupCommand;
import wold.metadata.BackupJob;
import wold.metadata.DeletedTables;
import wold.metadata.MapStatus;
import wold.metadata.TableUpdate;
import wold.metadata.TagBudget;
import wold.metadata.rights.Right;
import wold.transaction.client.Database;

/** DescribeTable, ListTables, UpdateTable and DeleteTable. */
public final class TableRequests {
    private static final int MAX_LIST_COUNT = 100;

    private TableRequests() {}

    public static Runnable prepareDescribe(Call call) {
        String name = readTableName(call);
        TableSizes sizes = call.getContext().sizes();
        return () -> {
            TableDefinition cachedTable = call.getContext().catalog().getTable(name);
            if (cachedTable != null) {
                // Overlaps the sample's round trip with that of the catalog's refresh.
                sizes.estimateSizes(cachedTable, _ -> {});
            }
            call.refreshCatalog(() -> findRestore(call, name)
                    .ifPresentOrElse(
                            job -> JobTables.respondWithTarget(call, "Table", job),
                            () -> passCachedTable(
                                    call,
                                    name,
                                    table -> sizes.estimateSizes(
                                            table, estimates -> respondWithTable(call, "Table", table, estimates)))));
        };
    }

    /** Returns the restore or import for which the missing table {@code name} is reserved. The runner sees only real tables. */
    private static Optional<BackupJob> findRestore(Call call, String name) {
        Catalog catalog = call.getContext().catalog();
        return catalog.getBackups()
                .findReservation(name)
                .filter(_ -> catalog.getTable(name) == null
                        && !call.getAccessKey()
                                .id()
                                .equals(catalog.getBackups().runner().getKeyId()));
    }

    public static Runnable prepareList(Call call) {
        JsonReader json = call.getJson();
        String startName = "";
        int limit = MAX_LIST_COUNT;
        for (String name; (name = json.nextMember()) != null; ) {
            switch (name) {
                case "ExclusiveStartTableName" -> startName = readStartName(call);
                case "Limit" -> limit = json.readInt(1, MAX_LIST_COUNT);
                default -> throw json.createUnsupportedError();
            }
        }
        return createListTask(call, startName, limit);
    }

    private static String readStartName(Call call) {
        JsonReader json = call.getJson();
        int offset = json.findNextToken();
        String name = json.readString();
        call.getContext()
                .tables()
                .listViolations(name, true)
                .forEach(clause -> json.addViolation(offset, null, name, clause));
        return TableNames.extractName(name);
    }

    private static Runnable createListTask(Call call, String startName, int limit) {
        Catalog catalog = call.getContext().catalog();
        return () -> call.refreshCatalog(() -> call.respondWithObject(json -> {
            List<String> names = Stream.concat(
                            catalog.getTables().stream(),
                            catalog.getBackups().jobs().stream()
                                    .filter(BackupJob::reservesName)
                                    .map(BackupJob::table))
                    .map(TableDefinition::name)
                    .sorted()
                    .distinct()
                    .filter(name -> name.compareTo(startName) > 0)
                    .filter(call.getAccessKey().rights()::coversTable)
                    .toList();
            json.writeArrayPropertyStart("TableNames");
            names.stream().limit(limit).forEach(json::writeString);
            json.writeEndArray();
            if (names.size() > limit) {
                json.writeStringProperty("LastEvaluatedTableName", names.get(limit - 1));
            }
        }));
    }

    public static Runnable prepareUpdate(Call call) {
        JsonReader json = call.getJson();
        var settings = new Object() {
            @Nullable
            Boolean deletionProtected;

            @Nullable
            ConflictMode conflictMode;

            List<IndexUpdate> indexes = List.of();

            List<KeyDefinitions.Attribute<TableDefinition.KeyType>> types = List.of();
            boolean isEmpty = true;
        };
        var sharedSettings = new TableSettings();
        TableTarget target = TableTarget.readRequest(call, name -> {
            settings.isEmpty = false;
            switch (name) {
                case "DeletionProtectionEnabled" -> settings.deletionProtected = json.readBoolean();
                case "ConflictMode" -> settings.conflictMode = json.readEnum(ConflictMode.values());
                case "GlobalSecondaryIndexUpdates" -> settings.indexes = IndexUpdate.readUpdates(json);
                case "AttributeDefinitions" -> settings.types = KeyDefinitions.readTypes(json);
                default -> sharedSettings.readSetting(json, name);
            }
        });
        if (settings.isEmpty) {
            throw new ValidationException(
                    "At least one of DeletionProtectionEnabled, ConflictMode or another table setting is required");
        }
        TableUpdate otherUpdate = sharedSettings.createUpdate(call, settings.deletionProtected, settings.conflictMode);
        StreamSpecification stream = sharedSettings.getStream(target.name());
        if (!settings.indexes.isEmpty() && stream != null) {
            throw new ValidationException("One UpdateTable request cannot change both a global index and the stream");
        }
        Consumer<TableDefinition> onUpdated = table -> {
            Runnable respond = () -> respondWithUpdate(call, table, !settings.indexes.isEmpty());
            if (sharedSettings.enablesAccessLog()) {
                call.fenceShards(respond);
            } else {
                respond.run();
            }
        };
        if (!settings.indexes.isEmpty()) {
            return () -> readTableToChange(
                    call,
                    target,
                    table -> updateIndex(
                            call,
                            table,
                            () -> IndexUpdate.resolveUpdates(settings.indexes, table, settings.types, otherUpdate),
                            onUpdated));
        }
        TableUpdate update = stream == null ? otherUpdate : new TableUpdate.StreamChange(stream.view(), otherUpdate);
        return () -> updateTable(call, target, update, onUpdated);
    }

    private static void refuseIndexUpdate(
            Call call, TableDefinition table, Response refusal, Consumer<TableDefinition> onUpdated) {
        RefusedChanges.refuseChange(call, ApiError.findType(refusal), () -> call.sendResponse(refusal), tableId -> {
            // The attempt can have applied after this one read the table.
            TableDefinition current = call.getContext().catalog().getTable(table.name());
            if (current != null && current.id() == tableId) {
                onUpdated.accept(current);
            } else {
                call.sendResponse(Failures.REPEATED_CALL);
            }
        });
    }

    private static void updateIndex(
            Call call,
            TableDefinition table,
            Supplier<TableUpdate> resolveUpdate,
            Consumer<TableDefinition> onUpdated) {
        TableUpdate update;
        try {
            update = resolveUpdate.get();
        } catch (ApiException e) {
            refuseIndexUpdate(call, table, e.toResponse(), onUpdated);
            return;
        } catch (ValidationException e) {
            refuseIndexUpdate(call, table, ApiError.VALIDATION.toResponse(e.getMessage()), onUpdated);
            return;
        }
        call.getCatalog().updateTable(table, update, onUpdated, status -> {
            if (status == MapStatus.ALREADY_EXISTS) {
                call.sendResponse(ApiError.RESOURCE_IN_USE.toResponse(
                        "The indexes of table " + table.name() + " changed during this request"));
            } else if (status != MapStatus.OK) {
                respondWithFailure(call, status, table.name());
            }
        });
    }

    public static Runnable prepareDelete(Call call) {
        TableTarget target = TableTarget.readRequest(call);
        BackupJob restore = findRestore(call, target.name()).orElse(null);
        if (restore != null && target.tableId() == null) {
            return () -> cancelRestore(call, restore);
        }
        return () -> readTableToChange(
                call,
                target,
                table -> call.getCatalog().deleteTable(table, status -> {
                    if (status == MapStatus.OK) {
                        respondWithDeletion(call, table);
                    } else {
                        respondWithFailure(call, status, target.name());
                    }
                }),
                tableId -> replayDeletion(call, target.name(), tableId));
    }

    private static void cancelRestore(Call call, BackupJob job) {
        call.getCatalog().changeBackups(new BackupCommand.DeleteJob(job.id()), status -> {
            if (status == MapStatus.OK) {
                JobTables.respondWithTarget(call, "TableDescription", job.withState(BackupJob.State.DELETING));
            } else {
                respondWithFailure(call, status, job.table().name());
            }
        });
    }

    private static void respondWithDeletion(Call call, TableDefinition table) {
        // A concurrent update may have cleared the protection after this call's read.
        TableDefinition deleted = table.withSettings(false, table.timeToLiveAttribute(), table.conflictMode())
                .withState(table.id(), TableDefinition.State.DELETING)
                .withIndexes(List.of());
        respondWithTable(call, "TableDescription", deleted, Map.of());
    }

    /** Only the name of a purged table is still known. */
    private static void replayDeletion(Call call, String name, int tableId) {
        TableDefinition current = call.getContext().catalog().getTable(name);
        if (current != null && current.id() == tableId && !current.isActive()) {
            // The deletion may be unfinished.
            call.sendResponse(Failures.REPEATED_CALL);
            return;
        }
        call.getContext().catalog().getDeletedTables().entries().stream()
                .map(DeletedTables.Entry::table)
                .filter(table -> table.id() == tableId)
                .findFirst()
                .ifPresentOrElse(
                        table -> respondWithDeletion(call, table),
                        () -> call.respondWithObject(json -> json.writeObjectPropertyStart("TableDescription")
                                .writeStringProperty("TableName", name)
                                .writeStringProperty(
                                        "TableArn", call.getContext().tables().formatArn(name))
                                .writeStringProperty("TableStatus", "DELETING")
                                .writeEndObject()));
    }

    static String readTableName(Call call) {
        return call.getContext().tables().resolveName(Parameters.readOnlyString(call.getJson(), "TableName"));
    }

    /** Passes the table's current definition to {@code onFound}, or responds with an error. */
    static void readTable(Call call, String name, Consumer<TableDefinition> onFound) {
        call.refreshCatalog(() -> passCachedTable(call, name, onFound));
    }

    private static void readTableToChange(Call call, TableTarget target, Consumer<TableDefinition> onFound) {
        readTableToChange(call, target, onFound, _ -> call.sendResponse(Failures.REPEATED_CALL));
    }

    /**
     * A request can wait in a paused node or in the network while its client repeats it elsewhere, and then creates a table of that name.
     * If the table is missing, {@code onApplied} is as in {@link RefusedChanges#refuseChange}.
     */
    private static void readTableToChange(
            Call call, TableTarget target, Consumer<TableDefinition> onFound, IntConsumer onApplied) {
        call.refreshCatalog(() -> {
            TableDefinition table = call.getContext().catalog().getTable(target.name());
            if (table == null || !target.matchesTable(table)) {
                RefusedChanges.refuseChange(
                        call,
                        ApiError.RESOURCE_NOT_FOUND,
                        () -> call.sendResponse(
                                Failures.describeStatus(MapStatus.NOT_FOUND, target.formatSubject(), "")),
                        onApplied);
            } else if (target.tableId() == null && call.getRequestTime().mayPrecedeActivation(table.history())) {
                // An SDK can use up its retries within the second of the creation's date.
                Database database = call.getContext().database();
                database.scheduleResend(
                        table.history().getMillisUntilLaterDate(database.getClusterMillis()),
                        () -> call.sendResponse(Failures.NEWER_TABLE));
            } else {
                onFound.accept(table);
            }
        });
    }

    /** Changes the table and passes its new definition to {@code onUpdated}, or responds with an error. */
    static void updateTable(Call call, TableTarget target, TableUpdate update, Consumer<TableDefinition> onUpdated) {

        readTableToChange(
                call,
                target,
                table -> call.getCatalog().updateTable(table, update, onUpdated, status -> {
                    if (status != MapStatus.OK && update instanceof TableUpdate.StreamChange change) {
                        respondWithStreamFailure(call, status, table, change);
                    } else if (status != MapStatus.OK) {
                        respondWithFailure(call, status, target.name());
                    }
                }));
    }

    private static void respondWithStreamFailure(
            Call call, MapStatus status, TableDefinition table, TableUpdate.StreamChange change) {
        if (status == MapStatus.ALREADY_EXISTS) {
            // A call recorded at cluster version 4 has one status for two errors, so its error is unknown.
            respondWithFailure(call, MapStatus.REPEATED, table.name());
        } else if (status == MapStatus.STREAM_UNCHANGED) {
            call.sendResponse(ApiError.VALIDATION.toResponse(
                    (change.view() == null ? "Table has no stream to disable" : "Table already has an enabled stream")
                            + ": TableName: " + table.name()));
        } else {
            respondWithFailure(call, status, table.name());
        }
    }

    private static void passCachedTable(Call call, String name, Consumer<TableDefinition> onFound) {
        TableDefinition table = call.getContext().catalog().getTable(name);
        if (table == null) {
            respondWithFailure(call, MapStatus.NOT_FOUND, name);
        } else {
            onFound.accept(table);
        }
    }

    /** The error's type depends only on {@code status}, which every attempt of a call shares. */
    static void respondWithFailure(Call call, MapStatus status, String name) {
        TableDefinition table = call.getContext().catalog().getTable(name);
        if (status == MapStatus.IN_TRANSITION && table != null && !table.isActive()) {
            call.sendResponse(ApiError.RESOURCE_IN_USE.toResponse(Tables.describeInactiveTable(table)));
            return;
        }
        if (status == MapStatus.ALREADY_EXISTS) {
            call.sendResponse(ApiError.RESOURCE_IN_USE.toResponse("Table already exists: " + name));
            return;
        }
        String limitNote = status == MapStatus.LIMIT_EXCEEDED
                ? ". The tags of all tables may have " + TagBudget.MAX_BYTES + " bytes of it"
                : "";
        call.sendResponse(Failures.describeStatus(
                status,
                "Table: " + name + limitNote,
                "it is protected against deletion. Disable deletion protection with UpdateTable first"));
    }

    /** As in DynamoDB, the response to a change of indexes says UPDATING, and an index that is not yet readable is empty. */
    private static void respondWithUpdate(Call call, TableDefinition table, boolean changesIndexes) {
        Map<Integer, TableSizes.Size> sizes = table.indexes().stream()
                .filter(index -> index.status().state() == IndexStatus.State.BACKFILLING)
                .collect(Collectors.toMap(index -> index.getKeySpaceId(table.id()), _ -> new TableSizes.Size(0, 0)));
        respondWithTable(call, "TableDescription", table, sizes, changesIndexes ? "UPDATING" : "ACTIVE");
    }

    static void respondWithTable(
            Call call, String memberName, TableDefinition table, Map<Integer, TableSizes.Size> sizesByKeySpace) {
        respondWithTable(call, memberName, table, sizesByKeySpace, "ACTIVE");
    }

    private static void respondWithTable(
            Call call,
            String memberName,
            TableDefinition table,
            Map<Integer, TableSizes.Size> sizesByKeySpace,
            String activeStatus) {
        String tableArn = call.getContext().tables().formatArn(table.name());
        Optional<StreamDefinition> stream =
                call.getContext().catalog().getStreams().findLatestStream(table.id());
        // Until every shard has opened the stream, a write can lack a record.
        boolean isStreamChanging = stream.filter(StreamDefinition::isChanging).isPresent();
        call.respondWithObject(json -> {
            json.writeObjectPropertyStart(memberName)
                    .writeStringProperty("TableArn", tableArn)
                    .writeStringProperty(
                            "TableStatus",
                            switch (table.state()) {
                                case ACTIVE -> isStreamChanging ? "UPDATING" : activeStatus;
                                case DELETING, PURGING -> "DELETING";
                                case CREATING, UNDELETING, REPLACING -> "CREATING";
                            });
            TableDescriptions.writeDefinition(
                    json,
                    call.getAccessKey().rights().hasRight(Right.SCAN) ? table : table.withoutDuplicateKeys(),
                    tableArn,
                    sizesByKeySpace);
            JobTables.writeCompletedRestore(json, call, table);
            stream.ifPresent(latest -> StreamSpecification.writeMembers(json, call, latest));
            json.writeEndObject();
        });
    }
}
