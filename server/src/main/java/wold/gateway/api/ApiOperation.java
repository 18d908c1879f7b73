package wold.gateway.api;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import wold.gateway.api.admin.AccessKeyRequests;
import wold.gateway.api.admin.ResetDateFloorRequest;
import wold.gateway.api.backup.BackupRequests;
import wold.gateway.api.backup.ContinuousBackupsRequests;
import wold.gateway.api.backup.ExportRequests;
import wold.gateway.api.backup.ImportRequests;
import wold.gateway.api.backup.RestoreRequests;
import wold.gateway.api.backup.RunnerRequests;
import wold.gateway.api.item.BatchGetRequest;
import wold.gateway.api.item.BatchWriteRequest;
import wold.gateway.api.item.GetRequests;
import wold.gateway.api.item.RangeRequest;
import wold.gateway.api.item.TransactWriteRequest;
import wold.gateway.api.item.TransactionStatusRequests;
import wold.gateway.api.item.WriteItemRequest;
import wold.gateway.api.item.WriteKind;
import wold.gateway.api.stream.ArchiveRequests;
import wold.gateway.api.stream.DescribeStreamRequest;
import wold.gateway.api.stream.GetRecordsRequest;
import wold.gateway.api.stream.GetShardIteratorRequest;
import wold.gateway.api.stream.ListStreamsRequest;
import wold.gateway.api.stream.UpdateStreamRetentionRequest;
import wold.gateway.api.table.CreateTableRequest;
import wold.gateway.api.table.DeletedTableRequests;
import wold.gateway.api.table.PublishTablesRequest;
import wold.gateway.api.table.TableRequests;
import wold.gateway.api.table.TagRequests;
import wold.gateway.api.table.TimeToLiveRequests;
import wold.metadata.rights.Right;
import wold.metadata.rights.Rights;

/**
 * An operation of the API.
 *
 * @param sufficientRights a key needs one of them. {@link Tables} then checks each table, and a write each action.
 * @param preparer reads the request's members, validates them without any effect, and returns the task that executes
 *     the request. It runs again after a refresh of the catalog.
 */
record ApiOperation(String name, Access access, Rights sufficientRights, Function<Call, Runnable> preparer) {
    /** Every key that acts on a table may read its definition. */
    private static final Rights TABLE_RIGHTS = Rights.createFrom(
            Arrays.stream(Right.values()).filter(Right::namesTables).toArray(Right[]::new));

    /** What stops a key whose revocation the node's cached map lacks. */
    enum Fence {
        /** Each shard refuses the requests of an outdated map. */
        SHARDS,
        /** {@link Call} reads the current map before anything else. */
        CURRENT_MAP,
        /** The operation itself reads the current map, or demands the signature of the recovery authority. */
        NONE
    }

    /** Which requests a log has. */
    enum Logging {
        /** The access log has those that name a logged table. */
        BY_TABLE,
        /** The access log has all. */
        ALWAYS,
        /** Like ALWAYS, and {@link AuditedRequest} logs their bodies, except for the periodic ones with the Action REPORT. */
        AUDIT_UNLESS_REPORT,
        /** Like ALWAYS, and {@link AuditedRequest} logs their bodies. */
        AUDIT
    }

    /** What an operation does, which decides its fence and its logging. */
    enum Access {
        READ_ITEMS(Fence.SHARDS, Logging.BY_TABLE),
        WRITE_ITEMS(Fence.SHARDS, Logging.BY_TABLE),
        READ_TABLES(Fence.NONE, Logging.BY_TABLE),
        /** Status reports. */
        INSPECT(Fence.NONE, Logging.BY_TABLE),
        BACK_UP(Fence.CURRENT_MAP, Logging.ALWAYS),
        CHANGE_ARCHIVE(Fence.CURRENT_MAP, Logging.AUDIT_UNLESS_REPORT),
        LIST_KEYS(Fence.CURRENT_MAP, Logging.BY_TABLE),
        /** Changes tables, keys or nodes. */
        ADMINISTER(Fence.CURRENT_MAP, Logging.AUDIT),
        /** Founds or recovers a cluster, whose metadata group cannot serve. */
        RECOVER(Fence.NONE, Logging.AUDIT);

        final Fence fence;
        final Logging logging;

        Access(Fence fence, Logging logging) {
            this.fence = fence;
            this.logging = logging;
        }
    }

    ApiOperation(String name, Access access, Right requiredRight, Function<Call, Runnable> preparer) {
        this(name, access, Rights.createFrom(requiredRight), preparer);
    }

    /** Returns whether it only describes tables, keys, streams or the archive, so that it can be refused after it has run. */
    boolean isCatalogRead() {
        return access == Access.READ_TABLES
                || access == Access.LIST_KEYS
                || (access == Access.BACK_UP && name.startsWith("Describe"));
    }

    static List<ApiOperation> listOperations() {
        return List.of(
                new ApiOperation("TransactWriteItems", Access.WRITE_ITEMS, Rights.WRITE, TransactWriteRequest::new),
                new ApiOperation(
                        "PutItem", Access.WRITE_ITEMS, Right.PUT, call -> new WriteItemRequest(call, WriteKind.PUT)),
                new ApiOperation(
                        "UpdateItem",
                        Access.WRITE_ITEMS,
                        Right.UPDATE,
                        call -> new WriteItemRequest(call, WriteKind.UPDATE)),
                new ApiOperation(
                        "DeleteItem",
                        Access.WRITE_ITEMS,
                        Right.DELETE,
                        call -> new WriteItemRequest(call, WriteKind.DELETE)),
                new ApiOperation(
                        "BatchWriteItem",
                        Access.WRITE_ITEMS,
                        Rights.createFrom(Right.PUT, Right.DELETE),
                        BatchWriteRequest::new),
                new ApiOperation(
                        "CancelTransaction",
                        Access.WRITE_ITEMS,
                        Right.CANCEL_TRANSACTION,
                        TransactionStatusRequests::prepareCancel),
                new ApiOperation(
                        "DescribeTransaction",
                        Access.READ_ITEMS,
                        Right.DESCRIBE_TRANSACTION,
                        TransactionStatusRequests::prepareDescribe),
                new ApiOperation("GetItem", Access.READ_ITEMS, Right.GET, GetRequests::prepareGetItem),
                new ApiOperation("TransactGetItems", Access.READ_ITEMS, Right.GET, GetRequests::prepareTransactGet),
                new ApiOperation("BatchGetItem", Access.READ_ITEMS, Right.GET, BatchGetRequest::new),
                new ApiOperation("Query", Access.READ_ITEMS, Right.QUERY, RangeRequest::prepareQuery),
                new ApiOperation("Scan", Access.READ_ITEMS, Right.SCAN, RangeRequest::prepareScan),
                new ApiOperation("GetRecords", Access.READ_ITEMS, Right.STREAM, GetRecordsRequest::new),
                new ApiOperation("GetShardIterator", Access.READ_ITEMS, Right.STREAM, GetShardIteratorRequest::new),
                new ApiOperation("DescribeStream", Access.READ_TABLES, TABLE_RIGHTS, DescribeStreamRequest::new),
                new ApiOperation("ListStreams", Access.READ_TABLES, TABLE_RIGHTS, ListStreamsRequest::new),
                new ApiOperation(
                        "UpdateStreamRetention",
                        Access.ADMINISTER,
                        Right.MANAGE_CLUSTER,
                        UpdateStreamRetentionRequest::new),
                new ApiOperation("DescribeTable", Access.READ_TABLES, TABLE_RIGHTS, TableRequests::prepareDescribe),
                new ApiOperation("ListTables", Access.READ_TABLES, TABLE_RIGHTS, TableRequests::prepareList),
                new ApiOperation(
                        "DescribeTimeToLive", Access.READ_TABLES, TABLE_RIGHTS, TimeToLiveRequests::prepareDescribe),
                new ApiOperation(
                        "DescribeContinuousBackups",
                        Access.READ_TABLES,
                        TABLE_RIGHTS,
                        ContinuousBackupsRequests::prepareDescribe),
                new ApiOperation(
                        "UpdateContinuousBackups",
                        Access.ADMINISTER,
                        Right.UPDATE_CONTINUOUS_BACKUPS,
                        ContinuousBackupsRequests::prepareUpdate),
                new ApiOperation("CreateBackup", Access.ADMINISTER, Right.CREATE_BACKUP, BackupRequests::prepareCreate),
                new ApiOperation("DescribeBackup", Access.READ_TABLES, TABLE_RIGHTS, BackupRequests::prepareDescribe),
                new ApiOperation("ListBackups", Access.READ_TABLES, TABLE_RIGHTS, BackupRequests::prepareList),
                new ApiOperation("DeleteBackup", Access.ADMINISTER, Right.DELETE_BACKUP, BackupRequests::prepareDelete),
                new ApiOperation(
                        "RestoreTableFromBackup",
                        Access.ADMINISTER,
                        Right.RESTORE_BACKUP,
                        RestoreRequests::prepareFromBackup),
                new ApiOperation(
                        "RestoreTableToPointInTime",
                        Access.ADMINISTER,
                        Right.RESTORE_TO_TIME,
                        RestoreRequests::prepareToPointInTime),
                new ApiOperation(
                        "ExportTableToPointInTime",
                        Access.ADMINISTER,
                        Right.EXPORT_TABLE,
                        ExportRequests::prepareExport),
                new ApiOperation("DescribeExport", Access.READ_TABLES, TABLE_RIGHTS, ExportRequests::prepareDescribe),
                new ApiOperation("ListExports", Access.READ_TABLES, TABLE_RIGHTS, ExportRequests::prepareList),
                new ApiOperation("ImportTable", Access.ADMINISTER, Right.IMPORT_TABLE, ImportRequests::prepareImport),
                new ApiOperation("DescribeImport", Access.READ_TABLES, TABLE_RIGHTS, ImportRequests::prepareDescribe),
                new ApiOperation("ListImports", Access.READ_TABLES, TABLE_RIGHTS, ImportRequests::prepareList),
                new ApiOperation(
                        "ConfigureBackups", Access.ADMINISTER, Right.MANAGE_CLUSTER, RunnerRequests::prepareConfigure),
                new ApiOperation(
                        "DescribeBackupJobs",
                        Access.READ_TABLES,
                        Right.MANAGE_CLUSTER,
                        RunnerRequests::prepareDescribe),
                new ApiOperation(
                        "UpdateBackupRunner",
                        Access.CHANGE_ARCHIVE,
                        Right.MANAGE_CLUSTER,
                        RunnerRequests::prepareUpdate),
                new ApiOperation("FenceTimestamps", Access.BACK_UP, Right.BACKUP, ArchiveRequests::prepareFence),
                new ApiOperation("DescribeArchive", Access.BACK_UP, Right.BACKUP, ArchiveRequests::prepareDescribe),
                new ApiOperation("UpdateArchive", Access.CHANGE_ARCHIVE, Right.BACKUP, ArchiveRequests::prepareUpdate),
                new ApiOperation("ListTagsOfResource", Access.READ_TABLES, TABLE_RIGHTS, TagRequests::prepareList),
                new ApiOperation("TagResource", Access.ADMINISTER, Right.MANAGE_TABLES, TagRequests::prepareTag),
                new ApiOperation("UntagResource", Access.ADMINISTER, Right.MANAGE_TABLES, TagRequests::prepareUntag),
                new ApiOperation("CreateTable", Access.ADMINISTER, Right.MANAGE_TABLES, CreateTableRequest::new),
                new ApiOperation("UpdateTable", Access.ADMINISTER, Right.MANAGE_TABLES, TableRequests::prepareUpdate),
                new ApiOperation("DeleteTable", Access.ADMINISTER, Right.MANAGE_TABLES, TableRequests::prepareDelete),
                new ApiOperation(
                        "ListDeletedTables", Access.READ_TABLES, TABLE_RIGHTS, DeletedTableRequests::prepareList),
                new ApiOperation(
                        "UndeleteTable", Access.ADMINISTER, Right.MANAGE_TABLES, DeletedTableRequests::prepareUndelete),
                new ApiOperation(
                        "PurgeTable", Access.ADMINISTER, Right.MANAGE_TABLES, DeletedTableRequests::preparePurge),
                new ApiOperation(
                        "UpdateTimeToLive", Access.ADMINISTER, Right.MANAGE_TABLES, TimeToLiveRequests::prepareUpdate),
                new ApiOperation("PublishTables", Access.ADMINISTER, Right.MANAGE_TABLES, PublishTablesRequest::new),
                new ApiOperation("ResetDateFloor", Access.ADMINISTER, Right.MANAGE_CLUSTER, ResetDateFloorRequest::new),
                new ApiOperation(
                        "CreateAccessKey", Access.ADMINISTER, Right.MANAGE_KEYS, AccessKeyRequests::prepareCreate),
                new ApiOperation("ListAccessKeys", Access.LIST_KEYS, Right.MANAGE_KEYS, AccessKeyRequests::prepareList),
                new ApiOperation(
                        "DeleteAccessKey", Access.ADMINISTER, Right.MANAGE_KEYS, AccessKeyRequests::prepareDelete));
    }
}
